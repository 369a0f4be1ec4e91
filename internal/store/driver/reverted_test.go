package driver

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

func TestAHostThatHasObeyedOrdersWhichTheStoreLacksHaltsIt(t *testing.T) {
	r := newRig(t, 2, 1)
	r.create(3, "h0")
	r.run(time.Second)
	r.hosts[0].applied++
	r.hosts[0].report()
	if r.run(time.Second); r.m.History() != state.Doubted {
		t.Fatal("the store carries on")
	}
}

// gapWatch notes when a host is told that it has reported orders which it has not applied.
type gapWatch struct {
	*rig
	told bool
}

func (w *gapWatch) Send(to addr.Locator, m wire.Message) {
	if o, ok := m.(*wire.Orders); ok && o.NoGap && o.First > w.at[to].applied+1 {
		w.told = true
	}
	w.rig.Send(to, m)
}

func TestAHostThatHasForgottenOrdersIsToldAtOnce(t *testing.T) {
	r := newRig(t, 2, 1)
	w := &gapWatch{rig: r}
	r.sender, r.loss = w, 0.3
	r.create(300, "h0")
	if r.run(5 * time.Second); w.told {
		t.Fatal("lost datagrams have fenced the host")
	}
	r.loss = 0
	r.run(5 * time.Second)
	r.hosts[0].applied--
	r.hosts[0].report()
	if r.run(10 * ms); !w.told {
		t.Fatal("the host has not been told")
	}
}

func TestAStoreThatNoHostHasAnsweredSinceItWasAwayConfirmsOnlyWhatBringsAFleetBack(t *testing.T) {
	r := newRig(t, 3, 3)
	for _, h := range r.hosts {
		h.down = true
	}
	r.now = r.now.Add(time.Minute) // in which it did not run
	r.elect()
	cordon := func(want state.Status) {
		t.Helper()
		r.await(r.ask(&state.Cordon{Selection: state.Selection{Rack: "r0"}}), want)
	}
	cordon(state.Refused)
	r.run(time.Hour)
	r.elect()
	cordon(state.Refused)
	r.addRouter()
	cordon(state.Refused)
	r.await(r.ask(&state.SwitchOff{Host: r.hosts[0].name}), state.Committed)
	r.hosts[1].down = false
	cordon(state.Committed)
}
