package state

import (
	"testing"
)

// propose applies a command as a leader would log it.
func (w *world) propose(op Op) {
	w.t.Helper()
	w.requests++
	cmd, _ := NewCommand(w.lastKey(), op)
	if o := w.Apply(0, w.Amend(cmd).AppendTo(NewBatch(0))).([]Outcome)[0]; o.Status == Refused {
		w.t.Fatalf("%T%+v ended as %+v", op, op, o)
	}
}

// restoredWithHostOff returns a store that was restored while host 1 was off, and another copy of its backup.
func restoredWithHostOff(t *testing.T) (first, second *world) {
	w := newWorld(t, 2)
	w.createOn(0, 1)
	first, second = w.rewound(), w.rewound()
	w.must(&SwitchOff{Host: name(1)}, Committed)
	first.reconcile(someBase, w.find())
	return first, second
}

func (w *world) returning(host, at int) *RegisterHost {
	h := w.host(host)
	return &RegisterHost{Name: h.Name, Rack: h.Rack, Kinds: h.Kinds, Locator: locator(at), Previous: h.Incarnation}
}

func TestASecondRestoreKeepsTheCordonOfAHostThatWasOffInTheFirst(t *testing.T) {
	one := Selection{Hosts: []string{name(1)}}
	for story, c := range map[string]struct {
		at   int
		then Op // if set, the host's return is from an older log, and tells routers nothing
	}{
		"it returns":           {at: 1},
		"it returns elsewhere": {at: 7},
		"it is drained":        {1, &StartDrain{Selection: one}},
		"its rack is drained":  {1, &StartDrain{Selection: Selection{Rack: "r0"}, Mode: MoveNone}},
		"it is cordoned":       {1, &Cordon{Selection: one, Reason: RestoredReason}},
	} {
		first, second := restoredWithHostOff(t)
		if back := first.returning(1, c.at); c.then == nil {
			first.propose(back)
		} else {
			first.must(back, Committed)
			first.propose(c.then)
		}
		if second.reconcile(2*someBase, first.find()); !second.host(1).Cordoned {
			t.Errorf("%s, and the second restore puts it in service", story)
		}
	}
}

func TestOlderLogsTellRoutersOfNoMoreCordons(t *testing.T) {
	w, _ := restoredWithHostOff(t)
	one, before := Selection{Hosts: []string{name(1)}}, w.Revision()
	w.must(w.returning(1, 1), Committed)
	w.must(&Cordon{Selection: one, Reason: RestoredReason}, Committed)
	w.must(&StartDrain{Selection: one, Reason: RestoredReason}, Open)
	if n := w.Revision() - before; n != 1 || len(w.Feed().Cordoned()) != 0 {
		t.Errorf("they took %d revisions, and routers have the cordons %v", n, w.Feed().Cordoned())
	}
}
