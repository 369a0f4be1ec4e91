package agent

import (
	"testing"

	"perch.example/perch/internal/agent/path"
	"perch.example/perch/internal/wire"
)

func TestADrainsCheckIsNoDrop(t *testing.T) {
	r := newRig(t)
	r.inject(store, hostA, &wire.Check{Nonce: 1, Task: mover.ID})
	if drops := r.hosts[hostA].Stats().Drops[path.DropUnexpected]; drops != 0 {
		t.Errorf("%d datagrams were counted as unexpected", drops)
	}
}
