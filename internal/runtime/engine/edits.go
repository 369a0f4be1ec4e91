package engine

import (
	"context"
	"errors"
	"time"

	"perch.example/perch/internal/runtime/engine/containerd"
	"perch.example/perch/internal/runtime/engine/podman"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/mover"
)

// `podman rename` and `ctr container label` call no runc, so no gate sees them. They edit a record that the target was given
// as the move began. So the source reads those parts of the record again, and aborts the move if they have changed.

// editsTimeout bounds the wait for containerd's labels, and frozenEditsTimeout does so in a live move's freeze.
const editsTimeout, frozenEditsTimeout = 2 * time.Second, 50 * time.Millisecond

var errEdited = errors.New("a container's name or labels changed during the move")

// An exportedRecord remembers what the editable parts of a task's records were before the target was given them.
type exportedRecord struct {
	note     *transit.Note
	editable string
}

// readEditable returns those parts, in a form that is only for comparing.
func readEditable(ctx context.Context, n *transit.Note) (string, error) {
	switch n.Engine() {
	case transit.Podman:
		return podman.StoredNames(n)
	case transit.Containerd:
		return containerd.OwnersLabels(ctx, n)
	}
	return "", nil // A pod's record is the controller's to follow.
}

// noteEditable must come before the records are exported.
func (m *Mover) noteEditable(ctx context.Context, n *transit.Note) error {
	editable, err := readEditable(ctx, n)
	if err == nil {
		m.exported.Store(n.Token, exportedRecord{n, editable})
	}
	return err
}

// checkUnedited fails if the move would undo an edit. A containerd that is down or hangs takes no edits, and a move goes
// on without it.
func (m *Mover) checkUnedited(ctx context.Context, t mover.Task, timeout time.Duration) error {
	found, has := m.exported.Load(t.Token)
	if !has {
		return nil
	}
	before := found.(exportedRecord)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	now, err := readEditable(ctx, before.note)
	if errors.Is(err, containerd.ErrSilent) {
		return nil
	}
	if err == nil && now != before.editable {
		return errEdited
	}
	return err
}
