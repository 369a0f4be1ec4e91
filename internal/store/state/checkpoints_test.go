package state

import (
	"testing"

	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

func TestTheEndOfACheckpointIsAnEvent(t *testing.T) {
	w := newWorld(t, 2)
	id := w.must(&Create{Groups: []Group{{Kind: kind, Count: 1, Host: name(0), Owner: 77}}}, Committed).Task.ID
	w.closeMove(w.moves[w.begin(id, 1)], ending{Status: Lost, Keeper: w.host(0)})
	before, lost := w.Feed().Revision(), w.task(id)
	w.amending = true
	w.as(Key{}, &Failed{Host: w.host(0).ID, Incarnation: w.host(0).Incarnation, Task: id, Epoch: 1})
	changes, _ := w.Log().Read(nil, before, 10)
	if len(changes) != 1 || changes[0].Kind != feed.TaskLost || changes[0].Epoch != lost.Epoch || w.CheckpointHost(id) != nil {
		t.Errorf("the changes are %+v", changes)
	}
	if w.Counts().LostTasks != 1 || len(w.Owned(w.host(0))) != 1 || restore(t, snapshot(t, w.Machine)).Digest() != w.Digest() {
		t.Errorf("the counts are %+v, and the host owns %+v", w.Counts(), w.Owned(w.host(0)))
	}
}

func TestAMovesOutcomeNamesItsCheckpointsHostAfterTheRestartToo(t *testing.T) {
	w := newWorld(t, 2)
	id := w.createOn(0, 1)
	move := w.begin(id, 1)
	key, source := w.lastKey(), w.host(0)
	w.must(&SwitchOff{Host: name(1)}, Committed)
	w.as(Key{}, &MoveReport{Move: move, Host: source.ID, Incarnation: source.Incarnation, State: wire.Released, Applied: source.LastOrder(), Checkpoint: true})
	restart := w.must(&Restart{Task: Ref{ID: id}}, Committed)
	if o, _ := w.Outcome(key); o.CheckpointHost() != name(0) || restart.CheckpointHost() != "" {
		t.Errorf("the outcome is %+v", o)
	}
}
