package stream

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestTimeoutsDoublePastASecondOnlyWhileTheWayIsCongested(t *testing.T) {
	n, a, _, ea, _ := opened(t)
	n.cut()
	a.congestion = longQueue
	a.send(ea, "x")
	n.run(50 * time.Second)
	wantTimes(t, "gaps", gaps(n.sent(a, isData)), 500*ms, time.Second, 2*time.Second, 4*time.Second, 8*time.Second, 16*time.Second, 16*time.Second)
	a.congestion, n.log = 16*ms, nil // a host that is only starved
	if n.run(time.Second); len(n.sent(a, isData)) != 1 {
		t.Errorf("%d retransmissions in the second after the congestion, want 1", len(n.sent(a, isData)))
	}
}

func TestAStreamLearnsARoundTripOfSeconds(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	n.route = func(datagram) []time.Duration { return []time.Duration{1500 * ms} }
	a.congestion = ms
	a.send(ea, strings.Repeat("x", MaxMessage))
	n.run(20 * time.Second)
	before := a.host.Stats.Retransmitted
	if n.run(time.Minute); a.host.Stats.Retransmitted != before {
		t.Errorf("after 20 s it still retransmits: %d more", a.host.Stats.Retransmitted-before)
	}
	b.want(eb, strings.Repeat("x", MaxMessage))
}

func TestACongestedStreamStillTimesOut(t *testing.T) {
	n, a, _, ea, _ := opened(t)
	n.cut()
	a.congestion = longQueue
	a.send(ea, "x")
	if n.run(14 * time.Minute); ea.err != nil {
		t.Fatalf("it ended early, with %v", ea.err)
	}
	if n.run(2 * time.Minute); !errors.Is(ea.err, ErrTimeout) {
		t.Errorf("after 16 minutes the error is %v", ea.err)
	}
}

func TestLittleIsHeldBehindALongQueue(t *testing.T) {
	const messages = 1000
	n, a, b, ea, eb := opened(t)
	a.congestion = longQueue
	b.with(eb, (*Stream).Pause)
	sent := 0
	a.onWritable = func(s *Stream) {
		for ; sent < messages && !s.Full(); sent++ {
			a.queue(s, []string{strings.Repeat("x", 1000)})
		}
	}
	a.with(ea, a.onWritable)
	if n.run(10 * time.Second); a.ep.segments > smallBacklog+1 || b.ep.segments > smallBacklog {
		t.Fatalf("the sender holds %d segments, and the paused receiver %d", a.ep.segments, b.ep.segments)
	}
	b.with(eb, (*Stream).Unpause)
	if n.run(time.Second); len(eb.messages) != messages {
		t.Errorf("%d of %d messages were delivered", len(eb.messages), messages)
	}
}

func TestCongestionDoesNotSlowAStreamThatIsRead(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	a.congestion = longQueue
	a.send(ea, strings.Repeat("x", MaxMessage))
	n.run(30 * ms)
	b.want(eb, strings.Repeat("x", MaxMessage))
}

func TestAChokedStreamRefusesNothingBelowItsLimit(t *testing.T) {
	n, a, _, ea, _ := opened(t)
	n.cut()
	a.congestion = longQueue
	a.send(ea, strings.Repeat("x", MaxMessage))
	a.move()
	a.send(ea, "x", strings.Repeat("x", MaxMessage))
	a.with(ea, func(s *Stream) {
		if err := s.Send(nil); !errors.Is(err, ErrFull) {
			t.Errorf("past the limit, Send returned %v", err)
		}
	})
}

// fill sends messages for as long as the stream is not full, and then calls done.
func fill(x *node, e *end, messages int, done func(*Stream)) {
	x.onWritable = func(s *Stream) {
		for ; messages > 0 && !s.Full(); messages-- {
			x.queue(s, []string{strings.Repeat("x", 1000)})
		}
		if messages == 0 {
			done(s)
		}
	}
	x.with(e, x.onWritable)
}

func TestCongestedEndsThatBothWriteBeforeTheyReadGetOn(t *testing.T) {
	const messages = 3000 // within the window and the send buffer
	for _, delay := range []time.Duration{0, ms, longQueue} {
		n, a, b, ea, eb := opened(t)
		a.congestion, b.congestion = delay, delay
		a.with(ea, (*Stream).Pause)
		b.with(eb, (*Stream).Pause)
		fill(a, ea, messages, (*Stream).Unpause)
		fill(b, eb, messages, (*Stream).Unpause)
		if n.run(time.Second); len(ea.messages) != messages || len(eb.messages) != messages {
			t.Errorf("with a delay of %v, %d and %d of %d messages came", delay, len(ea.messages), len(eb.messages), messages)
		}
	}
}

// The reader may be waiting for something that the writer does afterwards.
func TestCongestionOnlyDelaysAStreamsLimits(t *testing.T) {
	for _, delay := range []time.Duration{ms, longQueue} {
		n, a, b, ea, eb := opened(t)
		a.congestion = delay
		b.with(eb, (*Stream).Pause)
		written := false
		fill(a, ea, 3000, func(*Stream) { written = true })
		if n.run(maxCongestedTimeout + 2*time.Second); !written {
			t.Errorf("with a delay of %v, the writer still waits", delay)
		}
	}
}

func TestMessagesShareASegmentWhileAnEarlierOneIsInALongQueue(t *testing.T) {
	n, a, _, ea, eb := opened(t)
	n.route = func(datagram) []time.Duration { return []time.Duration{200 * ms} }
	a.congestion, n.log = longQueue, nil
	a.send(ea, "first")
	n.run(150 * ms)
	for range 10 {
		a.send(ea, "next")
		n.run(10 * ms)
	}
	n.run(time.Second)
	if packets := len(n.sent(a, isData)); packets != 2 || len(eb.messages) != 11 {
		t.Errorf("%d messages came, in %d packets", len(eb.messages), packets)
	}
}
