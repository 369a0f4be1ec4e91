package driver

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// lastPath cuts the first host off from all but one relay, if there is one.
type lastPath struct {
	*rig
	relay addr.Locator
}

func (p *lastPath) Send(to addr.Locator, m wire.Message) {
	if relay, ok := m.(*wire.Relay); ok && to == p.relay {
		p.rig.Send(relay.Host, relay.Carried())
	} else if to != p.m.HostNamed("h0").Locator {
		p.rig.Send(to, m)
	}
}

func TestNoHostLosesTasksForItsSilenceWhileAnotherReachesIt(t *testing.T) {
	const fleet = 60
	for relay := range fleet {
		r := newRig(t, fleet, fleet)
		r.create(1, "h0")
		path := &lastPath{rig: r}
		r.sender = path
		r.until(time.Minute, func() bool { return r.m.HostNamed("h0").Unreachable })
		want := state.Committed
		if relay > 0 {
			path.relay, want = r.m.Hosts()[relay].Locator, state.Refused
		}
		r.await(r.ask(&state.SwitchOff{Host: "h0", IfSilent: true}), want)
	}
}

func TestADeposedSchedulerIsToldSoThoughItsHostAnswers(t *testing.T) {
	r := newRig(t, 2, 2)
	r.create(1, "h0")
	old := r.do(&state.BeginTerm{Holder: "a"}).Term
	r.do(&state.BeginTerm{Holder: "b"})
	cmd, err := state.Origin{Term: old}.Command(state.KeyOf("late"), &state.SwitchOff{Host: "h0", IfSilent: true})
	if err != nil {
		t.Fatal(err)
	}
	a := r.again(cmd)
	if r.await(a, state.Refused); a.Reason != state.StaleTerm {
		t.Errorf("it is told %q", a.Detail)
	}
}
