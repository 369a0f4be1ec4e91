package agent

import (
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// A listener that sent a SYN cookie would reset the connection.
func TestAGatewayLetsNothingOvertakeAnOpeningThatItIgnores(t *testing.T) {
	r, heard := withGateways(t)
	var queued time.Duration // timers of the same instant fire in any order
	r.watch(func(from, to addr.Locator, m *wire.Data) bool {
		if to != hostC {
			queued++
			m.Waited = 80*time.Millisecond + queued
			r.timers.Set(&timer.Timer{Fire: func(time.Time) { r.inject(from, to, m) }}, r.now.Add(m.Waited))
		}
		return to != hostC
	})
	r.sayOutside(tcpSegment(7, flagACK, 1000, 1, "opening"))
	r.sayOutside(tcpSegment(7, flagACK, 1007, 1, "body"))
	for range 2000 {
		r.run(time.Millisecond)
		_, openings := heard("opening")
		if at, bodies := heard("body"); bodies > 0 {
			if openings == 0 {
				t.Errorf("at %v the body left first", at)
			}
			return
		}
	}
	t.Error("the body never left")
}

// The first segment waits at one gateway, and the host has turned to the other by the time that the task sends the second.
func TestNoSegmentOvertakesAnOpeningByAnotherGateway(t *testing.T) {
	for _, answered := range []bool{false, true} {
		r, heard := withGateways(t)
		stalled, _ := heard("first")
		live := mover
		if stalled == mover.Locator {
			live = third
		}
		r.sayOutside(tcpSegment(7, flagSYN, 999, 0, ""))
		r.run(20 * time.Millisecond)
		if answered {
			r.answerFromOutside(live, tcpSegment(7, flagACK, 1, 1000, "greeting"))
			r.run(20 * time.Millisecond)
		}
		r.watch(func(_, to addr.Locator, _ *wire.Data) bool { return to == stalled })
		for port := range uint16(20) { // more than a failover takes along
			r.sayOutside(tcpSegment(100+port, flagACK, 1, 1, "other"))
		}
		r.sayOutside(tcpSegment(7, flagACK, 1000, 1, "opening"))
		r.run(70 * time.Millisecond)
		r.sayOutside(tcpSegment(7, flagACK, 1007, 1, "body"))
		r.run(time.Millisecond)
		if at, _ := heard("body"); at != live.Locator {
			t.Fatalf("the body left at %v", at)
		}
		// A server that has answered has a socket, and needs no copy.
		if r.overtook(live) != answered {
			t.Errorf("answered %v: the body came first: %v", answered, r.overtook(live))
		}
	}
}

func (r *rig) overtook(at addr.Mapping) bool {
	before, _, came := strings.Cut(string(r.hosts[at.Locator].guests[at.ID].state), "body")
	return came && !strings.Contains(before, "opening")
}

var inwardHeader = string([]byte{4: wire.OutsideMark, 6: tcp, 7: byte(wire.Inward), wire.OutsideHeader - 1: 0})

func (r *rig) sayInward(port uint16, seq, ack uint32, text string) {
	r.say(inwardHeader + tcpSegment(port, flagACK, seq, ack, text))
}

func TestAnOutsidersOpeningIsNeverOvertaken(t *testing.T) {
	for _, outage := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond, 1200 * time.Millisecond, 5 * time.Second} {
		for _, others := range []bool{false, true} {
			r := trustingRig(t)
			r.cutOff(hostC)
			r.sayInward(7, 1000, 1, "opening")
			r.sayInward(7, 1007, 1, "body")
			if r.run(outage); others {
				r.sayInward(8, 1000, 1, "another")
			}
			r.cutOff(0)
			if r.run(2 * time.Second); r.overtook(mover) || r.heard(mover, "body") == 0 {
				t.Errorf("outage %v, others %v: the opening came %d times and the body %d, first: %v",
					outage, others, r.heard(mover, "opening"), r.heard(mover, "body"), r.overtook(mover))
			}
		}
	}
}

// The answer left by another of the gateway's tasks, and the connection may have closed since.
func TestAGatewayGivesUpAnOpeningThatWasAnswered(t *testing.T) {
	r := trustingRig(t)
	r.cutOff(hostC)
	r.sayInward(7, 1000, 1, "opening")
	r.sayInward(7, 1007, 50, "")
	r.run(5 * time.Second)
	r.cutOff(0)
	if r.run(3 * time.Second); r.heard(mover, "opening") > 0 {
		t.Error("it came")
	}
}

// Only the task's agent can tell whether the connection has finished through another gateway.
func TestAGatewayMarksAnOpeningThatItResendsAfterAnOutage(t *testing.T) {
	r := trustingRig(t)
	var marked []bool
	r.hosts[hostA].guests[mover.ID].deliver = func(_ addr.ID, payload []byte) { marked = append(marked, wire.IsLateOpening(payload)) }
	r.cutOff(hostC)
	r.sayInward(7, 1000, 1, "opening")
	r.sayInward(7, 1007, 1, "body")
	r.run(5 * time.Second)
	r.cutOff(0)
	r.run(2 * time.Second)
	if !slices.Equal(marked, []bool{true, false}) {
		t.Errorf("the segments that came had the marks %v", marked)
	}
}

func TestAnOutsidersHandshakeIsMarkedIfItWasHeldUp(t *testing.T) {
	for outage, want := range map[time.Duration]bool{100 * time.Millisecond: false, 350 * time.Millisecond: true, 3 * time.Second: false} {
		r := trustingRig(t)
		var marked []bool
		r.hosts[hostA].guests[mover.ID].deliver = func(_ addr.ID, payload []byte) { marked = append(marked, wire.IsLateOpening(payload)) }
		r.cutOff(hostC)
		r.say(inwardHeader + tcpSegment(7, flagSYN, 1000, 0, ""))
		r.run(outage)
		r.cutOff(0)
		r.run(2 * time.Second)
		if len(marked) == 0 || marked[0] != want {
			t.Errorf("after an outage of %v, the SYNs that came had the marks %v", outage, marked)
		}
	}
}

// The task's agent would take the connection to be opening, and deliver a late first segment.
func TestAGatewayResendsNoSYNOnceItsClientHasTheAnswer(t *testing.T) {
	r := trustingRig(t)
	r.cutOff(hostC)
	r.say(inwardHeader + tcpSegment(7, flagSYN, 1000, 0, ""))
	r.sayInward(7, 1001, 1, "opening")
	r.run(5 * time.Second)
	r.hosts[hostA].guests[mover.ID].deliver = func(_ addr.ID, payload []byte) {
		if wire.IsSYN(payload) {
			t.Error("the SYN came")
		}
	}
	r.cutOff(0)
	r.run(3 * time.Second)
}

// An agent of release 0.7 would deliver it whatever had become of its connection.
func TestAGatewayGivesUpALateOpeningUntilTheUpgradeIsFinished(t *testing.T) {
	r := newRigAt(t, version.V7)
	r.cutOff(hostC)
	r.sayInward(7, 1000, 1, "opening")
	r.sayInward(7, 1007, 1, "body")
	r.run(5 * time.Second)
	r.cutOff(0)
	r.run(3 * time.Second)
	if came := r.heard(mover, "opening") + r.heard(mover, "body"); came > 0 {
		t.Errorf("%d segments came", came)
	}
}
