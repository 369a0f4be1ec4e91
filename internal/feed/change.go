// Package feed owns the store's committed history as its followers see it: a
// Change for each revision, the State that changes build, a Log of the recent
// ones, and their encodings. It is pure; package feednet carries it between
// processes.
package feed

import (
	"encoding/binary"
	"fmt"
	"math"

	"perch.example/perch/addr"
	"perch.example/perch/internal/packed"
)

// Kind is the type of a Change. The values are part of the stored format.
type Kind uint8

// Each comment names the fields that the kind uses besides Revision.
const (
	TaskCreated    Kind = iota + 1 // ID (the next unissued one), Locator, Epoch
	TaskMoved                      // ID, Locator, Epoch; closes the task's open move
	TaskLost                       // ID, Epoch; closes the task's open move
	TaskRestarted                  // ID, Locator, Epoch
	TaskDeleted                    // ID, Epoch; closes the task's open move
	MoveBegun                      // ID, Locator of the target; Revision is the move's id
	MoveAborted                    // ID
	HostRegistered                 // Locator
	HostOff                        // Locator
	RouterAdded                    // Locator
	RouterRemoved                  // Locator
)

var kindNames = [...]string{
	TaskCreated: "task created", TaskMoved: "task moved", TaskLost: "task lost",
	TaskRestarted: "task restarted", TaskDeleted: "task deleted",
	MoveBegun: "move begun", MoveAborted: "move aborted",
	HostRegistered: "host registered", HostOff: "host switched off",
	RouterAdded: "router added", RouterRemoved: "router removed",
}

func (k Kind) String() string {
	if k == 0 || int(k) >= len(kindNames) {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kindNames[k]
}

// A Change is what happened at one store revision.
type Change struct {
	Revision addr.Revision
	ID       addr.ID
	Locator  addr.Locator
	Epoch    uint32
	Kind     Kind
}

// Mapping returns the mapping that c commits, if it is one of the Task kinds.
func (c Change) Mapping() (addr.Mapping, bool) {
	switch c.Kind {
	case TaskCreated, TaskMoved, TaskRestarted:
		return addr.Mapping{ID: c.ID, Locator: c.Locator, Version: c.Revision, Epoch: c.Epoch}, true
	case TaskLost, TaskDeleted:
		return addr.Mapping{ID: c.ID, Version: c.Revision, Epoch: c.Epoch}, true
	default:
		return addr.Mapping{}, false
	}
}

const minChangeBytes = 4

// AppendChanges appends the encoding of changes, whose revisions must be
// consecutive: the count, the first revision, then each kind, id, locator and
// epoch, all as varints. No changes encode as no bytes.
func AppendChanges(b []byte, changes []Change) []byte {
	if len(changes) == 0 {
		return b
	}
	b = binary.AppendUvarint(b, uint64(len(changes)))
	b = binary.AppendUvarint(b, uint64(changes[0].Revision))
	for _, c := range changes {
		b = binary.AppendUvarint(b, uint64(c.Kind))
		b = binary.AppendUvarint(b, uint64(c.ID))
		b = binary.AppendUvarint(b, uint64(c.Locator))
		b = binary.AppendUvarint(b, uint64(c.Epoch))
	}
	return b
}

// DecodeChanges appends to dst the changes that AppendChanges wrote in b.
func DecodeChanges(dst []Change, b []byte) ([]Change, error) {
	if len(b) == 0 {
		return dst, nil
	}
	r := packed.NewReader(b)
	count := r.Count(minChangeBytes)
	first := addr.Revision(r.UpTo(math.MaxInt64))
	for i := range count {
		dst = append(dst, Change{
			Revision: first + addr.Revision(i),
			Kind:     Kind(r.UpTo(math.MaxUint8)),
			ID:       addr.ID(r.Uint()),
			Locator:  addr.Locator(r.Uint()),
			Epoch:    uint32(r.UpTo(math.MaxUint32)),
		})
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("feed: changes: %w", err)
	}
	return dst, nil
}
