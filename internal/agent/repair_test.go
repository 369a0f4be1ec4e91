package agent

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

var tcpHeader = string([]byte{12: 5 << 4, 13: 0x10, 19: 0})

// segment returns the payload of a TCP segment, which with no text is a bare acknowledgement.
func segment(text string) string { return string([]byte{4: tcp, 5: 64}) + tcpHeader + text }

// message returns that of a stream's packet with data.
func message(text string) string { return "\x0a" + text }

// loseFirst loses so many copies of the packets that end in a text.
func (r *rig) loseFirst(copies int, text string) {
	r.watch(func(_, _ addr.Locator, m *wire.Data) bool {
		if strings.HasSuffix(string(m.Payload), text) {
			copies--
			return copies >= 0
		}
		return false
	})
}

func (r *rig) heard(task addr.Mapping, text string) int {
	return strings.Count(string(r.hosts[task.Locator].guests[task.ID].state), text)
}

func (r *rig) both(count func(Stats) uint64) uint64 {
	return count(r.hosts[hostA].Stats()) + count(r.hosts[hostC].Stats())
}

func repairs(s Stats) uint64 { return s.Repairs }

// trustingRig has exchanged enough that no packet asks for an echo, and that both hosts may repair a few.
func trustingRig(t *testing.T) *rig {
	r := newRig(t)
	for range 200 {
		r.say("x")
		r.reply("x")
		r.run(latency)
	}
	r.run(20 * time.Millisecond)
	return r
}

func TestALostPacketComesAgainLongBeforeItsTransportWouldSendIt(t *testing.T) {
	for _, wrap := range []func(string) string{segment, message} {
		for _, lost := range []string{"first", "second", "last"} {
			for copies := 1; copies <= 2; copies++ {
				r := trustingRig(t)
				r.loseFirst(copies, lost)
				for _, text := range []string{"first", "second", "last"} {
					r.say(wrap(text))
				}
				r.run(20 * time.Millisecond)
				early := r.heard(mover, lost)
				r.run(2 * time.Second)
				s := r.hosts[hostC].Stats()
				got := fmt.Sprint(early, r.heard(mover, lost), s.Repairs, s.Silences, s.Awaited)
				if want := fmt.Sprint(1, 1, copies, 0, 0); got != want {
					t.Errorf("%q: got %s, want %s", wrap(lost), got, want)
				}
			}
		}
	}
}

func TestALostReplyOrAcknowledgementComesAgain(t *testing.T) {
	for request, reply := range map[string]string{message("request"): message("reply"), segment("request"): segment("")} {
		r := trustingRig(t)
		r.loseFirst(1, reply)
		for range 2 { // the second receipt must not cover the first request
			r.say(request)
			r.run(time.Millisecond)
			r.reply(reply)
		}
		r.run(10 * time.Millisecond)
		if requests, replies := r.heard(mover, request), r.heard(peer, reply); requests != 2 || replies != 2 {
			t.Errorf("%q came %d times, and its reply %d", request, requests, replies)
		}
	}
}

func TestReceiptsAddLittleToAHealthyPath(t *testing.T) {
	for name, c := range map[string]struct {
		request, reply string
		burst          int
		lone           uint64 // receipts for each exchange
	}{
		"a stream's exchange":                     {message("request"), message("reply"), 1, 0},
		"TCP's, whose last acknowledgement waits": {segment("request"), segment("reply"), 1, 1},
		"a burst and its acknowledgement":         {segment("data"), segment(""), wire.ReceiptSpan, 0},
	} {
		r := newRig(t)
		for range 10 {
			for range c.burst {
				r.say(c.request)
			}
			r.run(time.Millisecond)
			r.reply(c.reply)
			r.run(200 * time.Millisecond)
		}
		if lone := r.both(func(s Stats) uint64 { return s.Echoes }); lone != 10*c.lone || r.both(repairs) != 0 {
			t.Errorf("%s: ten took %d lone receipts and %d repairs", name, lone, r.both(repairs))
		}
	}
}

// More loss than that is congestion, which copies would feed and transports must see.
func TestRepairsAreASmallShareOfPackets(t *testing.T) {
	const packets = 4000
	r, n := trustingRig(t), 0
	r.watch(func(from, _ addr.Locator, _ *wire.Data) bool {
		n++
		return from == hostC && n%3 == 0
	})
	for range packets {
		r.say(segment("data"))
		r.run(time.Millisecond)
	}
	if n := r.both(repairs); n == 0 || n > packets/14 {
		t.Errorf("%d packets took %d repairs", packets, n)
	}
}

// TCP sends after 0.2, 0.6, 1.4, 3 and 6.2 s, and then sleeps until 12.6 s.
func TestTCPResumesSoonAfterAnOutageThoughItSleeps(t *testing.T) {
	r := trustingRig(t)
	r.watch(func(_, _ addr.Locator, _ *wire.Data) bool { return true })
	for i := range 30 {
		r.say(segment(fmt.Sprintf("<%d>", i)))
	}
	r.run(7 * time.Second)
	if n := r.both(repairs); n > 2+7 {
		t.Errorf("7 s of silence took %d probes", n)
	}
	r.watch(func(_, _ addr.Locator, _ *wire.Data) bool { return false })
	r.run(1100 * time.Millisecond)
	for i := range 30 {
		if n := r.heard(mover, fmt.Sprintf("<%d>", i)); n != 1 {
			t.Errorf("segment %d came %d times", i, n)
		}
	}
}

func TestNothingIsKeptForEverForADeadPeer(t *testing.T) {
	r := trustingRig(t)
	delete(r.hosts, hostA)
	for range 5000 {
		r.say(segment("data"))
	}
	c := r.hosts[hostC]
	if n := c.Stats().Awaited; n == 0 || n > 512 {
		t.Fatalf("%d packets are kept", n)
	}
	for end := r.now.Add(125 * time.Second); r.now.Before(end); r.now = r.now.Add(10 * time.Millisecond) {
		c.Tick(r.now)
	}
	if s := c.Stats(); s.Awaited+s.Kept != 0 {
		t.Errorf("%d packets are still kept", s.Awaited+s.Kept)
	}
}

// inward returns the payload of an outsider's segment, with timestamps.
func inward(text string) string {
	header := [wire.OutsideHeader + 32]byte{4: wire.OutsideMark, 6: tcp, 7: byte(wire.Inward)}
	copy(header[wire.OutsideHeader+12:], "\x80\x10\x00\x00\x00\x00\x00\x00"+timestamps)
	return string(header[:]) + text
}

const timestamps = "\x01\x01\x08\x0a"

func TestAnOutsidersRepairedSegmentShowsNoOldClock(t *testing.T) {
	r := trustingRig(t)
	r.loseFirst(1, "lost")
	r.say(inward("lost"))
	r.say(inward("next"))
	r.run(50 * time.Millisecond)
	if lost, timed := r.heard(mover, "lost"), r.heard(mover, timestamps); lost != 1 || timed != 1 {
		t.Errorf("it came %d times, and %d segments had timestamps", lost, timed)
	}
}

func TestAnOutsidersSegmentIsRepairedThoughThousandsOvertakeIt(t *testing.T) {
	r := trustingRig(t)
	r.loseFirst(1, "lost")
	r.say(inward("lost"))
	for range 10_000 {
		r.say("x")
	}
	for range 10 {
		r.say(inward("next"))
		r.run(10 * time.Millisecond)
	}
	if n := r.heard(mover, "lost"); n != 1 {
		t.Errorf("it came %d times", n)
	}
}

// A probe takes its packet out of the registry and puts it back, and by then others may have filled the lane's.
func TestALonePacketIsProbedThoughItsLaneIsFull(t *testing.T) {
	r := trustingRig(t)
	r.watch(func(_, _ addr.Locator, _ *wire.Data) bool { return true })
	r.say(segment("lone"))
	long := []byte(segment(strings.Repeat("x", 1000)))
	for id := range addr.ID(40) {
		port := r.startOnC(100 + id)
		for range 512 {
			port.Send(r.now, mover.ID, long)
		}
	}
	r.run(2 * time.Second)
	r.watch(func(_, _ addr.Locator, _ *wire.Data) bool { return false })
	r.run(1100 * time.Millisecond)
	if n := r.heard(mover, "lone"); n != 1 {
		t.Errorf("it came %d times", n)
	}
}
