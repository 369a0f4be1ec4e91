package stream

import (
	"errors"
	"testing"
	"time"

	"perch.example/perch/addr"
)

// scan dials addresses that nobody has.
func scan(x *node, n int) {
	x.do(func() {
		for i := range n {
			s, err := x.ep.Dial(addr.ID(1000 + i))
			if err != nil {
				x.net.t.Fatalf("%v", err)
			}
			x.ends[s.id] = &end{id: s.id, key: s.key}
		}
	})
}

func TestUnansweredHellosAreRepeatedWithinTheTasksShare(t *testing.T) {
	n, a, _ := pair(t)
	n.cut()
	scan(a, 10_000)
	n.run(10 * time.Second)
	if got := a.host.Stats.Retransmitted; got < 4500 || got > 5500 {
		t.Errorf("%d hellos were repeated in 10 s, want about 500 a second", got)
	}
}

func TestAnswersPayForMoreHellos(t *testing.T) {
	const streams = 10_000
	n, a, b := pair(t)
	n.cut()
	a.do(func() {
		for range streams {
			if _, err := a.ep.Dial(b.id); err != nil {
				t.Fatal(err)
			}
		}
	})
	n.run(3 * time.Second)
	n.heal()
	if n.run(1100 * ms); b.host.Stats.Accepted != streams {
		t.Errorf("%d of %d streams opened a second after the cut", b.host.Stats.Accepted, streams)
	}
}

func TestOpeningsThatWaitForTheirTurnStillTimeOut(t *testing.T) {
	n, a, _ := pair(t)
	n.route = func(datagram) []time.Duration { n.log = nil; return nil }
	scan(a, 1500)
	if n.run(12 * time.Minute); a.host.Stats.Failed != 0 {
		t.Fatalf("%d openings were given up early", a.host.Stats.Failed)
	}
	n.run(6 * time.Minute)
	for _, e := range a.ends {
		if !errors.Is(e.err, ErrTimeout) {
			t.Fatalf("an opening ended with %v", e.err)
		}
	}
	if a.host.Stats.Failed != 1500 {
		t.Errorf("%d of 1500 openings have been given up", a.host.Stats.Failed)
	}
}

func TestATickFiresFewTimers(t *testing.T) {
	const streams = 2000
	n, a, b := pair(t)
	a.do(func() {
		for range streams {
			if _, err := a.ep.Dial(b.id); err != nil {
				t.Fatal(err)
			}
		}
	})
	n.run(time.Second)
	n.cut()
	a.do(func() {
		for s := range a.ep.Streams() {
			if err := s.Send([]byte("x")); err != nil {
				t.Fatal(err)
			}
		}
	})
	n.elapsed += time.Second
	if a.do(a.ep.Tick); a.host.Stats.Retransmitted > 256 {
		t.Errorf("one tick resent %d segments", a.host.Stats.Retransmitted)
	}
	if n.run(ms); a.host.Stats.Retransmitted != streams {
		t.Errorf("the next ticks brought that to %d of %d", a.host.Stats.Retransmitted, streams)
	}
}
