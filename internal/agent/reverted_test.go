package agent

import (
	"testing"

	"perch.example/perch/internal/wire"
)

func TestAHostThatHasForgottenOrdersStopsItsTasks(t *testing.T) {
	r := newRig(t)
	guest, next := r.hosts[hostA].guests[mover.ID], r.hosts[hostA].orders+1
	r.inject(store, hostA, &wire.Orders{Incarnation: 5, First: next, NoGap: true})
	r.inject(store, hostA, &wire.Orders{Incarnation: 5, First: next - 1, NoGap: true})
	r.inject(store, hostA, &wire.Orders{Incarnation: 5, First: next + 1})
	if guest.stopped == StopFenced {
		t.Fatal("a late or lost datagram has stopped the task")
	}
	if r.inject(store, hostA, &wire.Orders{Incarnation: 5, First: next + 1, NoGap: true}); guest.stopped != StopFenced {
		t.Fatal("the task runs on")
	}
}
