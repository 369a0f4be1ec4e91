package agent

import (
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

func (r *rig) overtook(at addr.Mapping) bool {
	before, _, came := strings.Cut(string(r.hosts[at.Locator].guests[at.ID].state), "body")
	return came && !strings.Contains(before, "opening")
}

// asGateway has the peer play a gateway, of which the routers know so many.
func asGateway(t *testing.T, gateways int) *rig {
	r, all := trustingRig(t), []netip.Prefix{netip.MustParsePrefix("::/0")}
	list := []wire.Gateway{{At: hostC, Tasks: []addr.ID{peer.ID}, Prefixes: all}, {At: hostB, Tasks: []addr.ID{third.ID}, Prefixes: all}}
	r.inject(router1, hostC, &wire.Gateways{List: list[:gateways]})
	return r
}

func (r *rig) sayInward(port uint16, seq, ack uint32, text string) {
	header := [wire.OutsideHeader]byte{4: wire.OutsideMark, 6: tcp, 7: byte(wire.Inward)}
	r.say(string(header[:]) + tcpSegment(port, flagACK, seq, ack, text))
}

func TestAnOutsidersOpeningIsNeverOvertaken(t *testing.T) {
	for gateways := 1; gateways <= 2; gateways++ {
		for _, outage := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond, 1200 * time.Millisecond, 5 * time.Second} {
			for _, others := range []bool{false, true} {
				r := asGateway(t, gateways)
				r.cutOff(hostC)
				r.sayInward(7, 1000, 1, "opening")
				r.sayInward(7, 1007, 1, "body")
				if r.run(outage); others {
					r.sayInward(8, 1000, 1, "another")
				}
				r.cutOff(0)
				if r.run(2 * time.Second); r.overtook(mover) || gateways == 1 && r.heard(mover, "body") == 0 {
					t.Errorf("%d gateways, outage %v, others %v: the opening came %d times and the body %d, first: %v",
						gateways, outage, others, r.heard(mover, "opening"), r.heard(mover, "body"), r.overtook(mover))
				}
			}
		}
	}
}

// The answer left by another of the gateway's tasks, and the connection may have closed since.
func TestASoleGatewayGivesUpAnOpeningThatWasAnswered(t *testing.T) {
	r := asGateway(t, 1)
	r.cutOff(hostC)
	r.sayInward(7, 1000, 1, "opening")
	r.sayInward(7, 1007, 50, "")
	r.run(5 * time.Second)
	r.cutOff(0)
	if r.run(3 * time.Second); r.heard(mover, "opening") > 0 {
		t.Error("it came")
	}
}

func TestOneOfTwoGatewaysResendsAnOpeningAfterAnOutage(t *testing.T) {
	r := asGateway(t, 2)
	r.cutOff(hostC)
	r.sayInward(7, 1000, 1, "opening")
	r.run(5 * time.Second)
	r.cutOff(0)
	r.run(2 * time.Second)
	var symptom error
	if times := r.heard(mover, "opening"); times != 1 {
		symptom = fmt.Errorf("it came %d times", times)
	}
	known.Fails(t, "first-request-outwaits-an-outage-at-two-gateways", symptom)
}
