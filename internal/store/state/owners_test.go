package state

import (
	"slices"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func TestATaskKeepsItsOwnerUntilASchedulerTakesIt(t *testing.T) {
	w := newWorld(t, 2)
	var ids []addr.ID
	for owner := range uint64(6) {
		ids = append(ids, w.must(&Create{Groups: []Group{{Kind: kind, Count: 1, Host: name(0), Owner: owner + 1}}}, Committed).Task.ID)
	}
	expect := func(w *world, when string, want ...uint64) {
		t.Helper()
		var got []uint64
		for _, task := range w.Owned(w.host(0)) {
			got = append(got, task.Owner)
		}
		if !slices.Equal(got, want) || restore(t, snapshot(t, w.Machine)).Digest() != w.Digest() {
			t.Fatalf("%s the owners are %v, want %v; or a snapshot differs", when, got, want)
		}
	}
	w.say(1, w.begin(ids[0], 1), wire.Running)
	w.say(0, w.begin(ids[1], 1), wire.Kept)
	w.must(&Delete{[]Ref{{ID: ids[2]}}}, Committed)
	expect(w, "after a move, an abort and a deletion", 2, 4, 5, 6)
	old := w.rewound()
	old.reconcile(someBase, w.find())
	expect(old, "after a restore", 2, 4, 5, 6)

	w.as(Key{}, &Failed{Host: w.host(0).ID, Incarnation: w.host(0).Incarnation, Task: ids[3], Epoch: 1})
	w.register(0)
	expect(w, "after a failure and a reboot", 2, 4, 5, 6)
	w.must(&Restart{Task: Ref{ID: ids[4]}, Host: name(0)}, Committed)
	w.register(0)
	expect(w, "after a restart and another reboot", 2, 4, 6)
}
