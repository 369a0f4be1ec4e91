package driver

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// zoned has racks of 10 hosts with 20 tasks each, dealt out to three zones.
func zoned(t *testing.T, hosts int) *rig {
	r := newRig(t, hosts, 10)
	r.create(20*hosts, "")
	for i, h := range r.hosts {
		r.Receive(r.now, h.locator, &wire.Zone{Name: fmt.Append(nil, "z", i/10%3)})
	}
	r.run(time.Second)
	return r
}

func (d *watchedDrain) leftZone() (moves int) {
	for _, e := range d.of(state.MoveEnded) {
		if e.Status == state.Committed && d.m.Host(e.To).Zone != "z0" {
			moves++
		}
	}
	return moves
}

func TestADrainStaysInItsZone(t *testing.T) {
	d := zoned(t, 90).drain(state.StartDrain{})
	if d.finish(200); d.leftZone() != 0 {
		t.Errorf("%d tasks left it", d.leftZone())
	}
}

func TestADrainLeavesAZoneThatItHasFilled(t *testing.T) {
	d := zoned(t, 32).drain(state.StartDrain{})
	d.finish(200)
	if most := d.m.HostNamed("h30").Tasks(); most < 40 || most > 48 {
		t.Errorf("one of the zone's two other hosts has %d tasks, and %d left the zone", most, d.leftZone())
	}
}

func TestADrainLeavesAZoneWhoseOtherHostsAreDead(t *testing.T) {
	r := zoned(t, 40)
	for _, h := range r.hosts[30:] {
		h.down = true
	}
	d := r.drain(state.StartDrain{})
	if took := d.finish(200); took > 2*time.Second {
		t.Errorf("it took %v", took)
	}
}

func TestAZoneThatIsNoNameOrNoNodesIsIgnored(t *testing.T) {
	r := newRig(t, 1, 1)
	before := r.m.Revision()
	for _, name := range []string{"", "two words", strings.Repeat("z", 64)} {
		r.Receive(r.now, r.hosts[0].locator, &wire.Zone{Name: []byte(name)})
	}
	r.Receive(r.now, 77, &wire.Zone{Name: []byte("z")})
	if r.run(time.Second); r.m.Revision() != before {
		t.Error("something was recorded")
	}
}
