package agent

import (
	"errors"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
	"perch.example/perch/tests/known"
)

// A stream that has backed off sends once a second, so that packet must get round a fault within the other second.
func TestOnePacketFindsAnOpenWayWithinASecond(t *testing.T) {
	for name, before := range map[string]func(*rig){
		"": func(*rig) {},
		"just after an echo": func(r *rig) {
			r.say("a")
			r.run(10 * time.Millisecond)
		},
		"after congestion": func(r *rig) {
			for _, took := range []time.Duration{200 * time.Millisecond, 100 * time.Millisecond} {
				r.inject(hostB, hostC, &wire.Data{Flags: wire.FlagBare, Dst: peer.ID, Src: third, Origin: hostB, Number: uint64(r.now.Add(-took).UnixNano())})
			}
		},
		"with the budget spent": func(r *rig) {
			c := r.hosts[hostC]
			for i := range addr.ID(300) { // which also fill the task's room for kept packets
				c.guests[peer.ID].port.Send(r.now, 100+i, nil)
			}
		},
	} {
		r := newRig(t)
		before(r)
		r.watch(func(_, to addr.Locator, _ *wire.Data) bool { return to == hostA })
		r.say(message("b"))
		for range 100 {
			r.run(10 * time.Millisecond)
			r.route()
		}
		var symptom error
		if !strings.Contains(string(r.hosts[hostA].guests[mover.ID].state), "b") {
			symptom = errors.New(name + ", the packet did not arrive")
		}
		if name != "" && name != "just after an echo" {
			known.Fails(t, "second-fault-costs-a-second", symptom)
		} else if symptom != nil {
			t.Error(symptom)
		}
	}
}
