package state

import (
	"testing"

	"perch.example/perch/internal/wire"
)

func TestATaskThatIsLostInAMoveKeepsItsOwner(t *testing.T) {
	w := newWorld(t, 2)
	id := w.must(&Create{Groups: []Group{{Kind: kind, Count: 1, Host: name(0), Owner: 7}}}, Committed).Task.ID
	move := w.begin(id, 1)
	w.say(1, move, wire.Discarded)
	w.say(0, move, wire.Released)
	if owned := w.Owned(w.host(0)); len(owned) != 1 || owned[0].Locator != 0 {
		t.Errorf("the source owns %+v, want the lost task", owned)
	}
}
