package state

import (
	"fmt"
	"slices"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/wire"
)

const spare = 5

// restartOnSpare has a restored store give a task a new life on a new host.
func (w *world) restartOnSpare(id addr.ID) {
	w.register(spare)
	w.must(&Restart{Task: Ref{ID: id}, Host: name(spare)}, Committed)
}

// meetSpare ends a census with the spare host of another world, which answers it or else turns up later.
func (w *world) meetSpare(from *world, base uint64, f *census.Findings, late bool) {
	if !late {
		f.Hosts[locator(spare)] = from.find().Hosts[locator(spare)]
	}
	if w.reconcile(base, f); late {
		w.as(Key{}, &FindHost{Locator: locator(spare), Incarnation: from.host(spare).Incarnation})
		h := w.HostAt(locator(spare))
		w.as(Key{}, &Recount{Host: h.ID, Base: h.Acked, Account: string(from.find().Hosts[locator(spare)].Append(nil))})
		if restore(w.t, snapshot(w.t, w.Machine)).Digest() != w.Digest() {
			w.t.Fatalf("a snapshot differs")
		}
	}
}

func TestARehearsalsCopyReplacesNoLiveOne(t *testing.T) {
	for _, fleet := range []string{"answers", "has no router", "is silent", "was restored before"} {
		for _, late := range []bool{true, false} {
			t.Run(fmt.Sprint(fleet, ", late ", late), func(t *testing.T) {
				w := newWorld(t, 1)
				id := w.createOn(0, 1)
				rehearsal, restored, f := w.rewound(), w.rewound(), w.find()
				rehearsal.reconcile(someBase, &census.Findings{Unclaimed: true, Silent: []addr.Locator{locator(0)}})
				rehearsal.restartOnSpare(id)
				switch fleet {
				case "has no router":
					f.Router, f.Current = nil, false
				case "is silent":
					f = w.without(0)
				case "was restored before": // so only the router has what that census left open
					first := w.rewound()
					first.reconcile(someBase+1e9, f)
					f = first.find()
				}
				restored.meetSpare(rehearsal, someBase+2e9, f, late)
				if fleet == "is silent" && late { // the spare waits for the live host's word
					restored.recount(w, 0)
					restored.recount(rehearsal, spare)
				}
				dropped := slices.ContainsFunc(restored.orders(spare), func(o wire.Order) bool { return o.Op == wire.OpDrop && o.Task.ID == id })
				if got := restored.task(id); got.Locator != locator(0) || got.Epoch != 1 || !dropped {
					t.Errorf("the task is %+v, and the spare's orders %+v", got, restored.orders(spare))
				}
			})
		}
	}
}

func TestALaterLifeFromARestoreThatOneHostRemembersGoesOn(t *testing.T) {
	for _, late := range []bool{true, false} {
		w := newWorld(t, 2)
		id := w.createOn(0, 1)
		first, second, cutOff := w.rewound(), w.rewound(), w.find().Hosts[locator(0)]
		first.reconcile(someBase, w.without(0))
		first.must(&SwitchOff{Host: name(0)}, Committed)
		f := &census.Findings{Hosts: map[addr.Locator]*census.Host{locator(0): cutOff, locator(1): first.find().Hosts[locator(1)]}}
		first.restartOnSpare(id)
		if second.meetSpare(first, someBase+1e9, f, late); second.task(id).Locator != locator(spare) {
			t.Errorf("the host is late: %v, and the task is %+v", late, second.task(id))
		}
	}
}

func TestARehearsalsHostTakesNoLiveHostsName(t *testing.T) {
	for _, at := range []int{0, 2} { // below and above the live host's address
		w := newWorld(t, 0)
		w.register(1)
		id := w.createOn(1, 1)
		rehearsal, restored, f := w.rewound(), w.rewound(), w.find()
		rehearsal.reconcile(someBase, &census.Findings{Unclaimed: true, Silent: []addr.Locator{locator(1)}})
		rehearsal.must(&RegisterHost{Name: name(1), Locator: locator(at), Kinds: []string{kind}, Previous: rehearsal.host(1).Incarnation}, Committed)
		f.Hosts[locator(at)] = rehearsal.find().Hosts[locator(at)]
		if restored.reconcile(someBase+1e9, f); restored.task(id).Locator != locator(1) || restored.host(1).Locator != locator(1) {
			t.Errorf("the task is %+v, and the host %+v", restored.task(id), restored.host(1))
		}
	}
}

// twoRestores returns a store whose first restore gave up host 0, another restore of its backup, and findings with only that host.
func twoRestores(t *testing.T) (first, second *world, f *census.Findings, id addr.ID) {
	w := newWorld(t, 1)
	id = w.createOn(0, 1)
	first, second = w.rewound(), w.rewound()
	first.reconcile(someBase, &census.Findings{Silent: []addr.Locator{locator(0)}})
	return first, second, &census.Findings{Hosts: w.find().Hosts}, id
}

func TestAStrangerThatYieldsItsNameKeepsItsTasks(t *testing.T) {
	first, second, f, old := twoRestores(t)
	third := second.rewound()
	first.must(&RegisterHost{Name: name(0), Locator: locator(spare), Kinds: []string{kind}, Previous: first.host(0).Incarnation}, Committed)
	first.must(&Cordon{Selection: Selection{Hosts: []string{name(0)}}, Undo: true, Reason: RestoredReason}, Committed)
	id := first.createOn(0, 1)
	second.meetSpare(first, someBase+1e9, f, false)
	f = second.find()
	f.Hosts[locator(0)].Name = name(0)
	if h := f.Hosts[locator(spare)]; h != nil {
		h.Name = name(0) // as its agent still says
	}
	third.reconcile(someBase+2e9, f)
	for i, w := range []*world{second, third} {
		if w.task(id).Locator != locator(spare) || w.task(old).Locator != locator(0) || w.host(0).Locator != locator(0) {
			t.Errorf("after restore %d the tasks are %+v and %+v, and the host %+v", i+2, w.task(old), w.task(id), w.host(0))
		}
	}
}

func TestMostOfAFleetAreNoStrangers(t *testing.T) {
	for others, want := range []addr.Locator{locator(0), locator(spare)} {
		first, second, f, id := twoRestores(t)
		first.restartOnSpare(id)
		if others > 0 {
			first.register(1)
			f.Hosts[locator(1)] = first.find().Hosts[locator(1)]
		}
		if second.meetSpare(first, someBase+1e9, f, false); second.task(id).Locator != want {
			t.Errorf("with %d other new hosts, the task is %+v", others, second.task(id))
		}
	}
}

func TestAStrangersCopyDoesNotYieldToADeadHost(t *testing.T) {
	w := newWorld(t, 1)
	id := w.createOn(0, 1)
	first, second := w.rewound(), w.rewound()
	first.reconcile(someBase, &census.Findings{Silent: []addr.Locator{locator(0)}})
	first.restartOnSpare(id)
	second.meetSpare(first, someBase+1e9, w.without(0), true)
	second.must(&SwitchOff{Host: name(0)}, Committed)
	if second.HostAt(locator(spare)).Uncounted != 0 {
		second.recount(first, spare)
	}
	if second.task(id).Locator != locator(spare) {
		t.Errorf("the task is %+v", second.task(id))
	}
}
