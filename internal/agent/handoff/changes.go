package handoff

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// A host saves at each step of each move. With many tasks it therefore saves only those that have changed since its last
// whole state, or its drain would take quadratic time:
//
//	changes = changesFormat count id... blob
//
// The blob is a state that lists, of all the tasks, only those among the ids that are still here.
const (
	changesFormat = 0
	// fewTasks take no longer to list than to write.
	fewTasks = 256
)

// changes are the tasks that may differ from the last whole state. They are nil unless that had many.
type changes map[addr.ID]bool

func (c changes) note(id addr.ID) {
	if c != nil {
		c[id] = true
	}
}

// noteMoving covers the start and the end of each task's move.
func (k *Keeper) noteMoving() {
	for _, mv := range k.moves {
		if mv.task != nil {
			k.saved.changed.note(mv.task.port.id)
		}
	}
}

func (k *Keeper) restartChanges() {
	k.saved.changed = nil
	if len(k.tasks) > fewTasks {
		k.saved.changed = changes{}
		k.noteMoving()
	}
}

// needsWholeState lets the changes grow to the root of the number of tasks, which balances the two costs.
func (k *Keeper) needsWholeState() bool {
	settled := max(len(k.saved.changed)-len(k.moves), 0)
	return k.saved.changed == nil || settled*settled > len(k.tasks)
}

func (k *Keeper) appendChanges(b []byte) []byte {
	k.noteMoving()
	ids := slices.Sorted(maps.Keys(k.saved.changed))
	b = packed.AppendUints(b, changesFormat, uint64(len(ids)))
	for _, id := range ids {
		b = packed.AppendUints(b, uint64(id))
	}
	here := slices.DeleteFunc(ids, func(id addr.ID) bool { return k.tasks[id] == nil })
	return packed.AppendBlob(b, k.appendState(nil, here))
}

// ParseSaved reads a saved state with any changes in front of it, and keeps a reference to it.
func ParseSaved(state []byte) (*Saved, error) {
	if len(state) == 0 || state[0] != changesFormat {
		return parseState(state)
	}
	r, changed := packed.NewReader(state[1:]), changes{}
	for range r.Count(1) {
		changed.note(addr.ID(r.Uint()))
	}
	latest, errLatest := parseState(r.Blob())
	whole, errWhole := parseState(r.Bytes(r.Len()))
	if err := cmp.Or(r.Err(), errLatest, errWhole); err != nil {
		return nil, fmt.Errorf("with its changes: %w", err)
	}
	unchanged := slices.DeleteFunc(whole.tasks, func(t savedTask) bool { return changed[t.mapping.ID] })
	unlisted := func(t savedTask) bool { return !changed[t.mapping.ID] }
	stale := func(t savedTask) bool {
		return t.move != 0 || slices.ContainsFunc(latest.checkpoints, func(c savedCheckpoint) bool { return c.mapping.ID == t.mapping.ID })
	}
	if slices.ContainsFunc(latest.tasks, unlisted) || slices.ContainsFunc(unchanged, stale) {
		return nil, errors.New("the saved changes are not of the saved state")
	}
	latest.tasks = append(latest.tasks, unchanged...)
	slices.SortFunc(latest.tasks, func(a, b savedTask) int { return cmp.Compare(a.mapping.ID, b.mapping.ID) })
	return latest, nil
}
