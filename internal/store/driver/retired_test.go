package driver

import (
	"strings"
	"testing"
	"time"

	"perch.example/perch/internal/store/state"
)

func TestARetiredHostCannotBeStatedOff(t *testing.T) {
	r := newRig(t, 2, 1)
	incarnation := r.m.HostNamed("h0").Incarnation
	r.do(&state.Retire{Selection: hosts("h0")})
	a := r.ask(&state.SwitchOff{Host: "h0"})
	if r.await(a, state.Refused); a.Reason != state.NotFound {
		t.Errorf("it was refused with %+v", a.Outcome)
	}
	r.do(&state.SwitchOff{Host: "h0", Incarnation: incarnation}) // as its agent does when it stops
}

func (r *rig) replaceFirstHost(newcomer, rack string) {
	first := r.hosts[0]
	r.do(&state.Retire{Selection: hosts(first.name)})
	op := &state.RegisterHost{Name: newcomer, Rack: rack, Locator: 3000, Kinds: []string{kind}}
	if newcomer == first.name {
		op.Previous = first.incarnation
	}
	r.do(op)
}

func TestADrainThatARetirementUndidSaysSo(t *testing.T) {
	const want = "a registration after a retirement"
	for name, returns := range map[string]string{"the host returns": "h0", "another takes over the rack": "new"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2, 1)
			d := r.drain(state.StartDrain{})
			d.ends(state.Committed)
			r.replaceFirstHost(returns, "r0")
			late := d.retold()
			if late.ends(state.Aborted); !strings.Contains(late.last.End.Detail, want) {
				t.Errorf("it says %q", late.last.End.Detail)
			}
		})
	}
	t.Run("before the drain ends", func(t *testing.T) {
		r := newRig(t, 3, 2)
		r.create(1, "h1")
		d := r.drain(state.StartDrain{Paused: true})
		r.until(time.Minute, func() bool { return r.m.HostNamed("h0").Safe })
		r.replaceFirstHost("h0", "elsewhere")
		r.do(&state.SwitchOff{Host: "h1"})
		if d.ends(state.Aborted); !strings.Contains(d.last.End.Detail, want) {
			t.Errorf("it says %q", d.last.End.Detail)
		}
		const replicated = `host "h0" was emptied, but an uncordon or a restore has come since, so it is not safe to switch off; drain it again`
		if o, _ := r.m.Outcome(d.key); o.Detail != replicated {
			t.Errorf("it stored %q, so older logs replay to another state", o.Detail)
		}
	})
}

func TestARefusalToStateARetiredHostOffIsRemembered(t *testing.T) {
	r := newRig(t, 2, 1)
	r.do(&state.Retire{Selection: hosts("h0")})
	first := r.ask(&state.SwitchOff{Host: "h0"})
	r.await(first, state.Refused)
	r.do(&state.RegisterHost{Name: "h0", Rack: "r0", Locator: 3000, Kinds: []string{kind}, Previous: r.hosts[0].incarnation})
	repeat := r.again(first.cmd)
	if r.await(repeat, state.Refused); repeat.Reason != state.NotFound || repeat.Revision != first.Revision || r.m.HostNamed("h0").Off {
		t.Errorf("the repeat gave %+v", repeat.Outcome)
	}
}

func TestAnUncordonSaysWhatKeepsAVacantRackCordoned(t *testing.T) {
	r, rack := newRig(t, 2, 1), state.Selection{Rack: "r0"}
	r.do(&state.Cordon{Selection: rack, Reason: "swap"})
	r.do(&state.Retire{Selection: rack})
	if o := r.do(&state.Cordon{Selection: rack, Undo: true}); o.Detail != `rack "r0" stays cordoned for "swap"` {
		t.Errorf("it says %q", o.Detail)
	}
	if o := r.do(&state.Cordon{Selection: rack, Undo: true, Reason: "swap"}); o.Detail != "" {
		t.Errorf("it says %q once the reason is lifted", o.Detail)
	}
}
