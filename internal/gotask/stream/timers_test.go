package stream

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
)

func gaps(times []time.Duration) (between []time.Duration) {
	for i := 1; i < len(times); i++ {
		between = append(between, times[i]-times[i-1])
	}
	return between
}

func wantTimes(t *testing.T, what string, got []time.Duration, want ...time.Duration) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("%s: %v, want %v", what, got, want)
	}
}

func TestRetransmissionDoublesFrom200msTo1s(t *testing.T) {
	t.Run("hello", func(t *testing.T) {
		n, a, b := pair(t)
		n.cut()
		a.dial(b.id, "hello")
		n.run(4 * time.Second)
		wantTimes(t, "gaps", gaps(n.sent(a, func(*packet) bool { return true })), 200*ms, 400*ms, 800*ms, time.Second, time.Second)
	})
	t.Run("opening", func(t *testing.T) {
		n, a, b := pair(t)
		n.dropIf(func(d datagram) bool { return isData(&d.packet) })
		a.dial(b.id, "hello")
		n.run(4 * time.Second)
		wantTimes(t, "gaps", gaps(n.sent(a, isData)), 200*ms, 400*ms, 800*ms, time.Second, time.Second)
	})
	t.Run("open, with a round trip of 2 ms", func(t *testing.T) {
		n, a, _, ea, _ := opened(t)
		n.cut()
		a.send(ea, "hello")
		n.run(4 * time.Second)
		wantTimes(t, "gaps", gaps(n.sent(a, isData)), 202*ms, 404*ms, 808*ms, time.Second, time.Second)
	})
}

func TestNoTimerResendsAnOvertakenSegmentEarly(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	n.dropIf(func(d datagram) bool { return d.packet.seq == 1 && !isAgain(&d.packet) })
	for _, m := range []string{"1", "2", "3", "4", "5"} {
		a.send(ea, m)
	}
	n.run(time.Second)
	wantTimes(t, "retransmissions", n.sent(a, isAgain), 10*time.Second+202*ms)
	b.want(eb, "1", "2", "3", "4", "5")
}

func TestSelectiveAcknowledgementRepairsOnlyTheGap(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	n.dropIf(func(d datagram) bool { return (d.packet.seq == 30 || d.packet.seq == 33) && !isAgain(&d.packet) })
	big := strings.Repeat("x", 300_000)
	a.send(ea, big)
	n.run(100 * ms)
	b.want(eb, big)
	if s := a.host.Stats; s.Retransmitted != 2 || s.Timeouts != 0 || s.Spurious != 0 {
		t.Errorf("want 2 retransmissions and no timeout: %+v", s)
	}
	if s := a.ep.Stream(ea.id); s.threshold == window {
		t.Error("the loss did not shrink the congestion window")
	}
}

func TestPathChangeCausesNoRetransmission(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	b.echo()
	var want []string
	for i := range 100 {
		switch i {
		case 40: // a detour, along which packets are doubled too
			n.route = func(datagram) []time.Duration { return []time.Duration{12 * ms, 13 * ms} }
		case 45:
			n.heal()
		}
		want = append(want, strings.Repeat("m", 30*i))
		a.send(ea, want[i])
		n.run(2500 * time.Microsecond)
	}
	n.run(time.Second)
	a.want(ea, want...)
	b.want(eb, want...)
	if got := a.host.Stats.Retransmitted + b.host.Stats.Retransmitted; got != 0 {
		t.Errorf("%d retransmissions", got)
	}
}

func TestAcknowledgementsRideOrWait40ms(t *testing.T) {
	n, a, b, ea, _ := opened(t)
	a.send(ea, "one way")
	n.run(time.Second)
	wantTimes(t, "the receiver's acks", n.sent(b, isAck), 10*time.Second+41*ms)

	n.log = nil
	b.echo()
	a.send(ea, "echo after a quiet spell")
	n.run(30 * ms)
	a.send(ea, "echo in a conversation")
	n.run(time.Second)
	wantTimes(t, "the echo's acks", n.sent(b, isAck))
	wantTimes(t, "the sender's acks", n.sent(a, isAck), 11*time.Second+2*ms, 11*time.Second+72*ms)
}

func TestQuietSpellIsOver40ms(t *testing.T) {
	for quiet, wait := range map[time.Duration]time.Duration{39 * ms: 40 * ms, 41 * ms: 0} {
		n, a, b, ea, _ := opened(t)
		b.echo()
		a.send(ea, "first")
		n.run(quiet)
		n.log = nil
		a.send(ea, "second")
		n.run(time.Second)
		wantTimes(t, "the ack after "+quiet.String(), n.sent(a, isAck), 10*time.Second+quiet+2*ms+wait)
	}
}

func TestARepliesAcknowledgementWaitsUpTo120msForTheTasksTimer(t *testing.T) {
	for until, wait := range map[time.Duration]time.Duration{-5 * ms: 0, 70 * ms: 70 * ms, 120 * ms: 120 * ms, 121 * ms: 0} {
		n, a, b, ea, _ := opened(t)
		b.echo()
		replied := n.elapsed + 2*ms
		a.timer = replied + until
		a.send(ea, "echo")
		n.run(time.Second)
		wantTimes(t, "the ack with a timer in "+until.String(), n.sent(a, isAck), replied+wait)
		wantTimes(t, "retransmissions", n.sent(b, isAgain))
	}
}

func TestHeldAcknowledgementsDoNotPutOffRetransmission(t *testing.T) {
	n, a, b, ea, _ := opened(t)
	b.echo()
	for range 50 {
		a.timer = n.elapsed + 100*ms
		a.send(ea, "echo")
		n.run(300 * ms)
	}
	n.log = nil
	n.dropIf(func(d datagram) bool { return d.from == b.id && isData(&d.packet) })
	a.send(ea, "its echo is lost")
	n.run(400 * ms)
	if between := gaps(n.sent(b, isData)); len(between) != 1 || between[0] < minTimeout || between[0] > minTimeout+2*ms {
		t.Errorf("the echo was sent again after %v", between)
	}
}

// Were held acknowledgements no measure at all, a path that had become slower would time out for ever.
func TestHeldAcknowledgementsStillShowASlowerPath(t *testing.T) {
	n, a, b, ea, _ := opened(t)
	b.echo()
	for oneWay := ms; oneWay <= 150*ms; oneWay += ms {
		n.route = func(datagram) []time.Duration { return []time.Duration{oneWay} }
		a.timer = n.elapsed + 2*oneWay + 100*ms
		a.send(ea, "echo")
		n.run(time.Second)
	}
	wantTimes(t, "retransmissions", n.sent(b, isAgain))
}

func TestIdleStreamIsSilent(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	a.wantIdle()
	b.wantIdle()
	if n.run(24 * time.Hour); len(n.log) > 0 {
		t.Errorf("%d packets from an idle stream", len(n.log))
	}
	a.send(ea, "still here")
	n.run(ms)
	b.want(eb, "still here")
}

func TestFrozenTimeDoesNotCount(t *testing.T) {
	for name, carry := range map[string]bool{"thawed": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			n, a, _, ea, _ := opened(t)
			n.cut()
			a.send(ea, "lost")
			n.run(150 * ms)
			a.freeze()
			if n.run(time.Hour); carry {
				a.carry()
			}
			a.thaw()
			thawed := n.elapsed
			n.run(100 * ms)
			if got := n.sent(a, isAgain); len(got) != 1 || (got[0]-thawed).Round(time.Microsecond) != 52*ms {
				t.Errorf("thawed at %v and retransmitted at %v, want 52 ms later", thawed, got)
			}
		})
	}
}

func TestCheckpointHoldsNoClockReading(t *testing.T) {
	save := func(start time.Duration) []byte {
		n, a, b := pair(t)
		n.run(start)
		b.echo()
		a.dial(b.id, strings.Repeat("x", 50_000))
		n.run(7 * ms)
		a.freeze()
		return a.ep.AppendCheckpoint(nil)
	}
	if !slices.Equal(save(time.Second), save(100*time.Hour)) {
		t.Error("the same events at another time give another checkpoint")
	}
}

func TestSenderRecoversAtOnceAfterItsPeersFreeze(t *testing.T) {
	n, a, b, ea, _ := opened(t)
	b.echo()
	b.freeze()
	for range 500 {
		a.send(ea, strings.Repeat("x", 100))
		n.run(10 * ms)
	}
	b.carry()
	b.thaw()
	if n.run(15 * ms); len(ea.messages) != 500 {
		t.Errorf("%d of 500 echoes within 15 ms of the thaw", len(ea.messages))
	}
	if s := a.ep.Stream(ea.id); s.threshold != window || s.rtt.timeout(0) > minTimeout+3*ackDelay {
		t.Errorf("the freeze left a threshold of %d and a timeout of %v", s.threshold, s.rtt.timeout(0))
	}
}

func TestPartition(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	n.cut()
	a.send(ea, "patient")
	n.run(14 * time.Minute)
	n.heal()
	n.run(time.Second + ms)
	b.want(eb, "patient")

	n.run(time.Second)
	n.cut()
	a.send(ea, "too long")
	if n.run(16 * time.Minute); !errors.Is(ea.err, ErrTimeout) {
		t.Errorf("after 16 minutes the error is %v", ea.err)
	}
	a.wantIdle()
}

func TestPausedHostDoesNotTimeOut(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	n.cut()
	a.send(ea, "patient")
	n.elapsed += 5 * time.Hour // no timer runs meanwhile
	n.heal()
	n.run(time.Second)
	b.want(eb, "patient")
}

func TestPausedReaderStopsTheSender(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	b.with(eb, (*Stream).Pause)
	sent, msg := 0, make([]byte, 10_000)
	a.onWritable = func(s *Stream) {
		for sent < 1000 && s.Send(msg) == nil {
			sent++
		}
	}
	a.with(ea, a.onWritable)
	n.run(time.Second)
	n.log = nil
	n.run(time.Hour)
	if ea.err != nil || len(eb.messages) > 0 || b.ep.segments != window || sent*len(msg) > window*segmentSize+sendBuffer+len(msg) {
		t.Fatalf("error %v, %d sent, %d delivered, %d segments waiting", ea.err, sent, len(eb.messages), b.ep.segments)
	}
	if probes := gaps(n.sent(a, isAck)); slices.Min(probes) < minTimeout || slices.Max(probes) > maxTimeout {
		t.Errorf("probes are %v to %v apart", slices.Min(probes), slices.Max(probes))
	}

	n.cut() // so the word that the window has opened is lost
	b.with(eb, (*Stream).Unpause)
	n.run(ms)
	n.heal()
	if n.run(3 * time.Second); len(eb.messages) != 1000 || a.host.Stats.Retransmitted != 0 {
		t.Errorf("%d of 1000 delivered, with %d retransmissions", len(eb.messages), a.host.Stats.Retransmitted)
	}
}

func TestSlowStartBeginsAtTenSegments(t *testing.T) {
	n, a, _, ea, _ := opened(t)
	for range 2 { // and begins again after a quiet spell
		n.log = nil
		a.send(ea, strings.Repeat("x", MaxMessage))
		for _, want := range []int{10, 30, 70} {
			if got := len(n.sent(a, isData)); got != want {
				t.Fatalf("%d segments sent, want %d", got, want)
			}
			n.run(2 * ms)
		}
		n.run(time.Second)
	}
}
