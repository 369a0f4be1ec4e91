package agent

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
	"perch.example/perch/tests/known"
)

const flagSYN, flagRST, flagACK = 0x02, 0x04, 0x10

// tcpSegment returns a TCP header and its data. Both ends of the connection have the same port.
func tcpSegment(port uint16, flags byte, seq, ack uint32, text string) string {
	header := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, port), port)
	header = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(header, seq), ack)
	return string(append(header, 5<<4, flags, 0, 0, 0, 0, 0, 0)) + text
}

func betweenTasks(segment string) string { return string([]byte{4: tcp, 5: 64}) + segment }

func (r *rig) cutOff(from addr.Locator) {
	r.watch(func(sender, _ addr.Locator, _ *wire.Data) bool { return sender == from })
}

// Another copy has got there, so a listener with SYN cookies would take this one for a new connection.
func TestASegmentOfNoMoreUseIsNeverSentAgain(t *testing.T) {
	for name, c := range map[string]struct {
		answer, next string
		times        int
	}{
		"it is acknowledged":              {answer: tcpSegment(7, flagACK, 1, 1007, "")},
		"the peer resets":                 {answer: tcpSegment(7, flagRST, 1, 0, "")},
		"its task resets":                 {next: tcpSegment(7, flagRST, 1007, 0, "")},
		"its ports are used again":        {next: tcpSegment(7, flagSYN, 9000, 0, "")},
		"only a part is acknowledged":     {answer: tcpSegment(7, flagACK, 1, 1006, ""), times: 1},
		"another connection has answered": {answer: tcpSegment(8, flagACK, 1, 1007, ""), times: 1},
	} {
		for _, outage := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond, 3 * time.Second} {
			r := trustingRig(t)
			r.cutOff(hostC)
			r.say(betweenTasks(tcpSegment(7, flagACK, 1000, 1, "request")))
			r.run(outage)
			if c.answer != "" {
				r.reply(betweenTasks(c.answer))
			} else {
				r.say(betweenTasks(c.next))
			}
			r.run(2 * latency)
			r.cutOff(0)
			r.run(3 * time.Second)
			if n := r.heard(mover, "request"); n != c.times {
				t.Errorf("%s after %v, and it came %d times", name, outage, n)
			}
		}
	}
}

// The socket would answer with an acknowledgement that is numbered after its request, which a listener with SYN cookies resets.
func TestARepeatedSYNACKReachesNoSocketWhoseRequestIsKept(t *testing.T) {
	syn, request := tcpSegment(7, flagSYN, 999, 0, ""), tcpSegment(7, flagACK, 1000, 1, "request")
	for name, c := range map[string]struct {
		kept  []string
		ack   uint32
		times int
	}{
		"the request is kept":            {[]string{request}, 1000, 0},
		"the SYN is still kept too":      {[]string{syn, request}, 1000, 0},
		"only the SYN is kept":           {[]string{syn}, 1000, 1},
		"the SYN has data of Fast Open":  {[]string{syn + "request"}, 1000, 1},
		"it is for another connection's": {[]string{request}, 9000, 1},
	} {
		r := trustingRig(t)
		r.cutOff(hostC)
		for _, segment := range c.kept {
			r.say(betweenTasks(segment))
		}
		r.run(100 * time.Millisecond)
		r.reply(betweenTasks(tcpSegment(7, flagSYN|flagACK, 0, c.ack, "accepted")))
		r.run(100 * time.Millisecond)
		if n := r.heard(peer, "accepted"); n != c.times {
			t.Errorf("%s, and the answer came %d times", name, n)
		}
	}
}

func TestWhatADeadGatewayWasSentIsForgottenOnceItIsAcknowledged(t *testing.T) {
	r, heard := withGateways(t)
	dead, _ := heard("first")
	r.delayEchoes(0, dead)
	r.sayOutside(tcpSegment(7, flagACK, 1000, 1, "request"))
	r.run(300 * time.Millisecond)
	live := mover
	if dead == mover.Locator {
		live = third
	}
	r.answerFromOutside(live, tcpSegment(7, flagACK, 1, 1007, ""))
	r.run(3 * time.Second)
	if _, times := heard("request"); times != 1 {
		t.Errorf("it left %d times", times)
	}
}

func (g *rigGuest) TakeOver(_ time.Time, _ addr.ID, payload []byte, _ time.Time) bool {
	return g.takeOver != nil && g.takeOver(string(payload))
}

// Only the task's kernel knows that a connection has timed out.
func TestAnOldSegmentGoesAgainOnlyByItsResender(t *testing.T) {
	r := trustingRig(t)
	var toResend []string
	r.hosts[hostC].guests[peer.ID].takeOver = func(payload string) bool {
		if strings.HasSuffix(payload, "alive") {
			toResend = append(toResend, payload)
		}
		return true
	}
	play := func(d time.Duration) {
		for range d / (10 * time.Millisecond) {
			r.run(10 * time.Millisecond)
			for _, payload := range toResend {
				r.say(payload)
			}
			toResend = nil
		}
	}
	r.cutOff(hostC)
	r.say(betweenTasks(tcpSegment(7, flagACK, 1000, 1, "alive")))
	for port := range uint16(100) {
		r.say(betweenTasks(tcpSegment(100+port, flagACK, 1000, 1, "timed out")))
	}
	play(3 * time.Second)
	r.cutOff(0)
	play(1100 * time.Millisecond)
	if got := fmt.Sprint(r.heard(mover, "alive"), r.heard(mover, "timed out")); got != "1 0" {
		t.Errorf("the segments came %s times", got)
	}
}

func TestWhatADistantPeerHasPassedIsSettledThoughMoreIsOnItsWay(t *testing.T) {
	r := trustingRig(t)
	r.slowDown(hostA, 150*time.Millisecond)
	port, began := r.hosts[hostC].guests[peer.ID].port, r.now
	var seq uint32
	talk := func(d time.Duration) {
		for range d / (5 * time.Millisecond) {
			seq += 4
			r.say(segmentAt(seq, "line"))
			r.run(5 * time.Millisecond)
		}
	}
	talk(time.Second)
	if settled := port.Settled(r.now, mover.ID).Sub(began); settled < 700*time.Millisecond || settled > 850*time.Millisecond {
		t.Errorf("after a second, %v is settled", settled)
	}
	r.cutOff(hostC)
	talk(time.Second)
	if settled := port.Settled(r.now, mover.ID).Sub(began); settled > time.Second {
		t.Errorf("a second into a cut, %v is settled", settled)
	}
}

// A gateway has no Resender for most segments.
func TestAGatewaysRepairsGrowWithTheirReceipts(t *testing.T) {
	const segments = 400
	r := trustingRig(t)
	r.cutOff(hostC)
	for range segments {
		r.say(inward("request"))
	}
	r.run(3 * time.Second)
	r.slowDown(hostA, 90*time.Millisecond)
	r.run(1900 * time.Millisecond)
	if n := r.heard(mover, "request"); n < segments {
		t.Errorf("%d segments have come", n)
	}
}

func (*rigGuest) Opens(_ addr.ID, payload []byte) bool {
	return strings.HasSuffix(string(payload), "opening")
}

// throughAStall sends a segment to a gateway that stalls, and acknowledges the other's copy. It returns how often the segment left.
// The earlier segments come before the stall.
func throughAStall(t *testing.T, stall time.Duration, text string, earlier ...string) int {
	r, heard := withGateways(t)
	for _, segment := range earlier {
		r.sayOutside(segment)
		r.run(20 * time.Millisecond)
	}
	stalled, _ := heard("first")
	live := mover
	if stalled == mover.Locator {
		live = third
	}
	wakes := r.now.Add(stall)
	r.watch(func(from, to addr.Locator, m *wire.Data) bool {
		if to != stalled || !r.now.Before(wakes) {
			return false
		}
		m.Waited = wakes.Sub(r.now)
		r.timers.Set(&timer.Timer{Fire: func(time.Time) { r.inject(from, to, m) }}, wakes)
		return true
	})
	r.sayOutside(tcpSegment(7, flagACK, 1000, 1, text))
	r.run(70 * time.Millisecond)
	r.answerFromOutside(live, tcpSegment(7, flagACK, 1, 1007, ""))
	r.run(3 * time.Second)
	_, times := heard(text)
	return times
}

func TestAGatewayThatHasStalledOpensNoConnectionAgain(t *testing.T) {
	for _, stall := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
		if times := throughAStall(t, stall, "opening"); times != 1 {
			t.Errorf("with a stall of %v it left %d times", stall, times)
		}
	}
}

// The gateway has not seen the SYN, which took the other.
func TestAGatewayThatHasStalledIgnoresWhatTheOriginMarksAsAnOpening(t *testing.T) {
	for _, stall := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
		if times := throughAStall(t, stall, "request", tcpSegment(7, flagSYN, 999, 0, "")); times != 1 {
			t.Errorf("with a stall of %v it left %d times", stall, times)
		}
	}
}

// Nobody knows it for a first segment: its SYN took the other gateway, and the task has since moved.
func TestAGatewayThatHasStalledSendsNoAcknowledgedSegment(t *testing.T) {
	var symptom error
	if times := throughAStall(t, 2*time.Second, "request"); times != 1 {
		symptom = fmt.Errorf("it left %d times", times)
	}
	known.Fails(t, "woken-gateway-repeats-a-request", symptom)
}

func TestGatewaysWithLongQueuesStillOpenConnections(t *testing.T) {
	r, heard := withGateways(t)
	r.watch(func(from, to addr.Locator, m *wire.Data) bool {
		if to != hostC {
			m.Waited = 80 * time.Millisecond
			r.timers.Set(&timer.Timer{Fire: func(time.Time) { r.inject(from, to, m) }}, r.now.Add(m.Waited))
		}
		return to != hostC
	})
	r.sayOutside(tcpSegment(7, flagACK, 1000, 1, "opening"))
	r.run(2 * time.Second)
	if _, times := heard("opening"); times == 0 {
		t.Error("it never left")
	}
}

func (r *rig) answerFromOutside(gateway addr.Mapping, segment string) {
	header := append([]byte{4: wire.OutsideMark, 6: tcp, 7: byte(wire.Inward)}, netip.MustParseAddr("2001:db8::1").AsSlice()...)
	r.hosts[gateway.Locator].guests[gateway.ID].port.Send(r.now, peer.ID, append(header, segment...))
}
