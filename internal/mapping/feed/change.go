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
	"perch.example/perch/internal/base/packed"
)

// Kind is the type of a Change. The values are part of the stored format.
type Kind uint8

// Each comment names the fields that the kind uses besides Revision.
const (
	TaskCreated    Kind = iota + 1 // ID (the next unissued one), Locator, Epoch, perhaps Name
	TaskMoved                      // ID, Locator, Epoch; closes the task's open move
	TaskLost                       // ID, Epoch; closes the task's open move
	TaskRestarted                  // ID, Locator, Epoch
	TaskDeleted                    // ID, Epoch, the Name that it frees; closes the task's open move
	MoveBegun                      // ID, Locator of the target, perhaps DrainMark; Revision is the move's id
	MoveAborted                    // ID
	HostRegistered                 // Locator, Host
	HostOff                        // Locator, Host
	RouterAdded                    // Locator
	RouterRemoved                  // Locator

	// These are for watchers, though a State keeps the cordons and who is unreachable. Each uses Locator and Host.
	HostCordoned
	HostUncordoned
	HostUnreachable
	HostReachable
	HostRetired
	HostChanged // in any other way

	TaskNamed // ID, Name or none; a task that had the name loses it

	// These come out of a BlindSpot.
	HostFound  // as HostRegistered
	TaskFound  // ID, Locator, Epoch
	TaskPassed // as TaskMoved, but the move stays unsettled

	NoticeGiven     // ID, or a router's Locator; see Notice
	NoticeWithdrawn // likewise
	TaskUnknown     // as TaskLost, while the store is closed
	StoreReopened   // nothing
	PeeringsChanged // nothing; only the store and the hosts hold them
	ZoneSet         // Locator of a host or a router, perhaps Host, and the zone's Name
	CheckpointEnded // ID and Epoch of an unclaimed task, which keeps its version and so stays unclaimed
)

var kindNames = [...]string{
	TaskCreated: "task created", TaskMoved: "task moved", TaskLost: "task lost",
	TaskRestarted: "task restarted", TaskDeleted: "task deleted",
	MoveBegun: "move begun", MoveAborted: "move aborted",
	HostRegistered: "host registered", HostOff: "host switched off",
	RouterAdded: "router added", RouterRemoved: "router removed",
	HostCordoned: "host cordoned", HostUncordoned: "host uncordoned", HostUnreachable: "host unreachable",
	HostReachable: "host reachable", HostRetired: "host retired", HostChanged: "host changed",
	TaskNamed: "task named", HostFound: "host found", TaskFound: "task found", TaskPassed: "task passed",
	NoticeGiven: "notice given", NoticeWithdrawn: "notice withdrawn",
	TaskUnknown: "task unknown", StoreReopened: "store reopened", PeeringsChanged: "peerings changed",
	ZoneSet: "zone set", CheckpointEnded: "checkpoint ended",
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
	Name     string
}

// Mapping returns the mapping that c commits, if it is one of the Task kinds.
func (c Change) Mapping() (addr.Mapping, bool) {
	switch c.Kind {
	case TaskCreated, TaskMoved, TaskRestarted, TaskFound, TaskPassed:
		return addr.Mapping{ID: c.ID, Locator: c.Locator, Version: c.Revision, Epoch: c.Epoch}, true
	case TaskLost, TaskUnknown, TaskDeleted:
		return addr.Mapping{ID: c.ID, Version: c.Revision, Epoch: c.Epoch}, true
	default:
		return addr.Mapping{}, false
	}
}

// Host returns the store's number for the host that c is about, which travels in Epoch. It is zero for
// other changes, and for those of the store's first edition.
func (c Change) Host() uint32 {
	if c.ID != 0 {
		return 0
	}
	return c.Epoch
}

// DrainMark is the Epoch of a MoveBegun that a drain asked for.
const DrainMark = 1

// ByDrain reports whether c begins a drain's move.
func (c Change) ByDrain() bool { return c.Kind == MoveBegun && c.Epoch == DrainMark }

const (
	minChangeBytes = 4
	// maxChangeBytes leaves out the text of a name.
	maxChangeBytes = 4 + 2*binary.MaxVarintLen64 + binary.MaxVarintLen32
	// hasName is added to the kind of a change that has one.
	hasName = 1 << 8
)

// Fit returns as many of the first changes as are sure to encode in so many bytes.
func Fit(changes []Change, bytes int) []Change {
	bytes -= 2 * binary.MaxVarintLen64
	for i, c := range changes {
		if bytes -= maxChangeBytes + len(c.Name); bytes < 0 {
			return changes[:i]
		}
	}
	return changes
}

// AppendChanges appends the encoding of changes, whose revisions must be
// consecutive: the count, the first revision, then each kind, id, locator and
// epoch, all as varints, and its name if it has one. No changes encode as no bytes.
func AppendChanges(b []byte, changes []Change) []byte {
	if len(changes) == 0 {
		return b
	}
	b = binary.AppendUvarint(b, uint64(len(changes)))
	b = binary.AppendUvarint(b, uint64(changes[0].Revision))
	for _, c := range changes {
		kind := uint64(c.Kind)
		if c.Name != "" {
			kind += hasName
		}
		b = binary.AppendUvarint(b, kind)
		b = binary.AppendUvarint(b, uint64(c.ID))
		b = binary.AppendUvarint(b, uint64(c.Locator))
		b = binary.AppendUvarint(b, uint64(c.Epoch))
		if c.Name != "" {
			b = append(binary.AppendUvarint(b, uint64(len(c.Name))), c.Name...)
		}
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
		kind := r.UpTo(hasName + math.MaxUint8)
		c := Change{
			Revision: first + addr.Revision(i),
			Kind:     Kind(kind % hasName),
			ID:       addr.ID(r.Uint()),
			Locator:  addr.Locator(r.Uint()),
			Epoch:    uint32(r.UpTo(math.MaxUint32)),
		}
		if kind >= hasName {
			c.Name = string(r.Bytes(int(r.UpTo(addr.MaxName))))
		}
		dst = append(dst, c)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("feed: changes: %w", err)
	}
	return dst, nil
}
