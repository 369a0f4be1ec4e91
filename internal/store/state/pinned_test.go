package state

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

func (w *world) registerMachine(i int) {
	w.t.Helper()
	w.must(&RegisterHost{
		Previous: w.host(i).Incarnation, Name: name(i), Rack: w.host(i).Rack, Locator: locator(i), Kinds: []string{kind, wire.NamespaceKind},
	}, Committed)
}

func addressFor(host int) *Create {
	return &Create{Groups: []Group{{Kind: wire.MachineKind, Count: 1, Host: name(host)}}}
}

func (w *world) refused(op Op, want Reason) {
	w.t.Helper()
	if o := w.must(op, Refused); o.Reason != want {
		w.t.Fatalf("%T%+v was refused as %+v, want reason %d", op, op, o, want)
	}
}

func TestAMachinesAddressStaysThroughADrainAndEndsWithItsHost(t *testing.T) {
	w := newWorld(t, 2)
	w.refused(addressFor(0), NoTarget) // it runs no namespaces
	w.registerMachine(0)
	address, task := w.must(addressFor(0), Committed).Task.ID, w.createOn(0, 1)
	w.refused(addressFor(0), Conflict)
	w.refused(&Begin{Task: Ref{ID: address}, To: name(1)}, WrongState)
	drain := &StartDrain{Selection: Selection{Hosts: []string{name(0)}}, Plan: Plan{Steps: []Step{{Task: address}}}}
	w.refused(drain, WrongState)

	restored := w.rewound()
	restored.reconcile(someBase, w.find())
	for _, m := range []*Machine{w.Machine, restore(t, snapshot(t, w.Machine)), restored.Machine} {
		if h := m.HostNamed(name(0)); !h.Pins(address) || h.Pins(task) || h.Tasks() != 1 {
			t.Fatalf("the host pins %v and has %d other tasks, want only %v and 1", h.pinned, h.Tasks(), address)
		}
	}

	drain.Plan = Plan{}
	w.must(drain, Open)
	key := w.lastKey()
	w.say(1, w.begin(task, 1), wire.Running)
	w.must(&Safe{Drain: key, Host: w.host(0).ID}, Committed)
	if !w.host(0).Safe || w.task(address).Locator != locator(0) {
		t.Fatalf("after the drain safe is %v, and the address is %v", w.host(0).Safe, w.task(address))
	}

	deleted := func(when string, id addr.ID) {
		t.Helper()
		if _, status := w.Feed().Table().Get(id); status != table.Deleted || w.Counts().LostTasks != 0 {
			t.Fatalf("%s the address has status %d, and %d tasks are lost", when, status, w.Counts().LostTasks)
		}
	}
	w.registerMachine(0)
	deleted("after a boot", address)
	address = w.must(addressFor(0), Committed).Task.ID // under the cordon
	w.must(&Delete{[]Ref{{ID: address}}}, Committed)
	address = w.must(addressFor(0), Committed).Task.ID
	w.must(&SwitchOff{Host: name(0), IfEmpty: true}, Committed)
	deleted("once the host is off", address)
}

func TestAMachinesAddressIsOneTaskOnANamedHost(t *testing.T) {
	one := addressFor(0).Groups[0]
	for _, groups := range [][]Group{{{Kind: one.Kind, Count: 1}}, {{Kind: one.Kind, Count: 2, Host: one.Host}}, {one, one}} {
		if _, err := NewCommand(Key{}, &Create{Groups: groups}); err == nil {
			t.Errorf("%+v was accepted", groups)
		}
	}
}
