package state

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

func TestACrashLosesAListenerAndDeletesADialer(t *testing.T) {
	for layouts, lost := range map[version.Number]int{version.V5: 2, version.Latest: 1} {
		for _, carriesOn := range []bool{false, true} {
			w := &world{Machine: New(0), t: t, layouts: layouts}
			register := RegisterHost{Name: name(0), Rack: "r", Locator: locator(0), Kinds: []string{wire.ProgramKind}}
			register.Previous = w.must(&register, Committed).Incarnation
			var ids []addr.ID
			for _, owner := range []uint64{wire.ListenerOwner, wire.DialerOwner} {
				group := Group{Kind: wire.ProgramKind, Args: wire.ProgramToken, Count: 1, Host: name(0), Owner: owner}
				ids = append(ids, w.must(&Create{Groups: []Group{group}}, Committed).Task.ID)
			}
			if carriesOn {
				for _, id := range ids {
					w.as(Key{}, &Failed{Host: w.host(0).ID, Incarnation: register.Previous, Task: id, Epoch: 1})
				}
			} else {
				w.must(&register, Committed)
			}
			owned, counts := w.Owned(w.host(0)), w.Counts()
			if counts.LostTasks != lost || counts.Tasks != lost || len(owned) != lost || owned[0].ID != ids[0] {
				t.Errorf("at version %v (the agent carries on: %v) the counts are %+v, and the host owns %+v", layouts, carriesOn, counts, owned)
			}
			if restore(t, snapshot(t, w.Machine)).Digest() != w.Digest() {
				t.Error("a snapshot differs")
			}
		}
	}
}

func TestADialerThatAMoveLosesIsDeleted(t *testing.T) {
	w := &world{Machine: Founded(), t: t, amending: true}
	for i := range 2 {
		w.must(&RegisterHost{Name: name(i), Locator: locator(i), Kinds: []string{wire.ProgramKind}}, Committed)
	}
	group := Group{Kind: wire.ProgramKind, Args: wire.ProgramToken, Count: 1, Host: name(0), Owner: wire.DialerOwner}
	move := w.begin(w.must(&Create{Groups: []Group{group}}, Committed).Task.ID, 1)
	w.must(&SwitchOff{Host: name(0)}, Committed)
	w.say(1, move, wire.Refused)
	if n := w.Counts(); n.Moves != 0 || n.Tasks != 0 || n.LostTasks != 0 {
		t.Errorf("the counts are %+v", n)
	}
	if restore(t, snapshot(t, w.Machine)).Digest() != w.Digest() {
		t.Error("a snapshot differs")
	}
}
