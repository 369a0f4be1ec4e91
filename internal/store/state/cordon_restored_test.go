package state

import "testing"

func TestAReasonFromTheBackupDoesNotStandForALaterDrain(t *testing.T) {
	w := newWorld(t, 2)
	one := Selection{Hosts: []string{name(0)}}
	w.must(&Cordon{Selection: one, Reason: "kernel"}, Committed)
	old := w.rewound()
	w.must(&Cordon{Selection: one, Reason: "kernel", Undo: true}, Committed)
	w.must(&StartDrain{Selection: one}, Open)
	old.reconcile(someBase, w.find())
	old.must(&Cordon{Selection: one, Reason: "kernel", Undo: true}, Committed)
	if !old.host(0).Cordoned {
		t.Error("lifting a stale reason put a drained host back in service")
	}
}
