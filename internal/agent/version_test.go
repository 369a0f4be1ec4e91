package agent

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

func TestASavedStateIsOf05AndYetKeepsTheClusterVersion(t *testing.T) {
	r := newRigAt(t, version.V8)
	r.inject(store, hostA, &wire.Orders{Incarnation: 5, Version: version.V8})
	j := r.journal(hostA)
	if format := version.Number(j.state[0]); format != version.V5 {
		t.Errorf("the state has format %v, though its layout has not changed since 0.5", format)
	}
	if r.restart(hostA, j); r.hosts[hostA].Version() != version.V8 {
		t.Error("a restart forgot the version")
	}
	j.version.Token-- // as if release 0.7 had rejoined a restored store since
	if r.restart(hostA, j); r.hosts[hostA].Version() != version.V7 {
		t.Error("the version outlasted going back")
	}
	j.state[0] = byte(version.V6) // as the first builds of 0.6 wrote it
	if r.restart(hostA, j); r.hosts[hostA].Version() != version.V7 {
		t.Error("a state of format 6 lost its version")
	}
}

func TestAHostObeysNoClusterThatIsTooOldAndKeepsItsTasks(t *testing.T) {
	r := newRig(t)
	h := r.hosts[hostA]
	stop := []wire.Order{{Op: wire.OpStop, Task: addr.Mapping{ID: mover.ID, Version: 50, Epoch: 2}}}
	guest := h.guests[mover.ID]
	r.inject(store, hostA, &wire.Orders{Incarnation: 5, First: h.orders + 1, Orders: stop, Version: version.V6})
	if guest.stopped != 0 {
		t.Fatal("the host obeyed a cluster at version 0.6")
	}
	r.inject(store, hostA, &wire.Orders{Incarnation: 5, First: h.orders + 1, Orders: stop, Version: version.V7})
	if guest.stopped == 0 {
		t.Error("the host did not obey once the upgrade to 0.7 was finished")
	}
}
