package agent

import (
	"fmt"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// Senders' flights are over before any echo comes, and their other peers are prompt, so they see no sign of congestion
// themselves.
func TestRetriesDoNotKeepOneRacksBloatedLinkFull(t *testing.T) {
	for seed := uint64(1); seed <= 6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, seed, bottleneck{streams: 2, share: 0.125, load: 0.5, queue: time.Second})
			c.run(2 * time.Second)
			if n := c.retries(); n > 0 {
				t.Fatalf("%d retries before the burst", n)
			}
			c.flood(300 * time.Millisecond)
			c.run(10 * time.Second)
			before := c.retries()
			c.slowest = 0
			c.run(2 * time.Second)
			if n := c.retries() - before; n > 0 || c.slowest > 100*time.Millisecond {
				t.Errorf("10 s after the burst, 2 s had %d retries, and a question waited for %v", n, c.slowest)
			}
		})
	}
}

func TestOnlyALastingQueueThatTwoHostsMeetIsAJam(t *testing.T) {
	const ms = time.Millisecond
	type arrival struct {
		after, took time.Duration
		from        addr.Locator
	}
	for name, c := range map[string]struct {
		arrivals []arrival
		wait     time.Duration
		jammed   bool
	}{
		"a queue":            {[]arrival{{0, 300 * ms, hostA}, {600 * ms, 300 * ms, hostB}}, 0, true},
		"one slow host":      {[]arrival{{0, 300 * ms, hostB}, {600 * ms, 300 * ms, hostB}}, 0, false},
		"the end of a pause": {[]arrival{{0, 900 * ms, hostA}, {ms, 300 * ms, hostB}}, 0, false},
		"a queue that ended": {[]arrival{{0, 300 * ms, hostA}, {600 * ms, 300 * ms, hostB}, {ms, ms, hostA}}, 0, false},
		"a queue long ago":   {[]arrival{{0, 300 * ms, hostA}, {600 * ms, 300 * ms, hostB}}, 4100 * ms, false},
	} {
		r := newRig(t)
		arrive := func(a arrival) {
			r.run(a.after)
			number := uint64(r.now.Add(-a.took).UnixNano())
			r.inject(a.from, hostC, &wire.Data{Flags: wire.FlagBare, Dst: peer.ID, Src: third, Origin: a.from, Number: number})
		}
		arrive(arrival{0, time.Second, hostB}) // a stranger's packet shows nothing
		for _, a := range c.arrivals {
			arrive(a)
		}
		r.run(c.wait)
		var said []bool
		r.watch(func(from, _ addr.Locator, m *wire.Data) bool {
			if from == hostC {
				said = append(said, m.Jammed)
			}
			return false
		})
		r.say("x")
		if r.run(10 * ms); len(said) == 0 || said[0] != c.jammed {
			t.Errorf("after %s, the host's packets said %v, want %v", name, said, c.jammed)
		}
	}
}
