package state

import (
	"cmp"
	"slices"

	"perch.example/perch/addr"
)

// A Filter selects tasks that are not deleted. Empty fields match them all. A task that is
// moving matches the host and rack at either end, since it may be running at either.
type Filter struct {
	Host, Rack, Kind string
	State            TaskState
	Tenant           *addr.Tenant
}

// TaskState says what a task is doing.
type TaskState uint8

// The states of a task.
const (
	TaskRunning TaskState = iota + 1
	TaskMoving
	TaskLost
	TaskDeleted
	// TaskUnknown stands for TaskLost while the store is closed.
	TaskUnknown
	TaskStuck // only the leader knows that of a running one
)

// maxScan bounds the tasks that one call of List looks at.
const maxScan = 1 << 17

// Describe returns the state of a task that is not deleted, its host unless it is lost, and its
// open move if it has one.
func (m *Machine) Describe(t addr.Mapping) (TaskState, *Host, *Move) {
	if m.feed.Unclaimed(t) {
		return TaskUnknown, nil, nil
	} else if t.Locator == 0 {
		return TaskLost, nil, nil
	}
	if mv := m.MoveOf(t.ID); mv != nil {
		return TaskMoving, m.Host(mv.From), mv
	}
	return TaskRunning, m.byLocator[t.Locator], nil
}

// List gives each up to limit matching tasks in order, from identifier first on. It returns where to
// go on from, or 0 at the end. It may stop short of both, so as to take a bounded time.
func (m *Machine) List(f Filter, first addr.ID, limit int, each func(addr.Mapping)) (next addr.ID) {
	tasks := m.feed.Table().From(first)
	if ids, ok := m.candidates(f); ok {
		i, _ := slices.BinarySearch(ids, first)
		tasks = func(yield func(addr.Mapping) bool) {
			for _, id := range ids[i:] {
				if t, _ := m.feed.Table().Get(id); !yield(t) {
					return
				}
			}
		}
	}
	all, budget := f == Filter{}, max(maxScan, limit)
	for t := range tasks {
		if limit == 0 || budget == 0 {
			return t.ID
		}
		if budget--; all || m.matches(f, t) {
			each(t)
			limit--
		}
	}
	return 0
}

// candidates returns a sorted superset of the matches, if an index has a small one.
func (m *Machine) candidates(f Filter) (ids []addr.ID, ok bool) {
	switch {
	case f.State == TaskMoving:
		for _, mv := range m.feed.Moves() {
			ids = append(ids, mv.Task)
		}
	case f.State == TaskDeleted, (f.State == TaskLost || f.State == TaskUnknown) && m.counts.LostTasks == 0:
	case f.Host != "":
		if h := m.byName[f.Host]; h != nil {
			ids = m.ListedOn(h)
		}
	case f.Rack != "":
		for _, h := range m.racks[f.Rack] {
			if len(ids)+h.count > maxScan {
				return nil, false
			}
			ids = append(ids, m.ListedOn(h)...)
		}
		slices.Sort(ids)
		ids = slices.Compact(ids) // a move within the rack is listed at both ends
	default:
		return nil, false
	}
	return ids, true
}

// ListedOn is TasksOn, with the tasks that are on their way to the host, and those that an earlier
// incarnation left in mid-move.
func (m *Machine) ListedOn(h *Host) []addr.ID {
	ids := m.TasksOn(h)
	for _, mv := range h.moves {
		if mv.To == h.ID {
			ids = append(ids, mv.Task.ID)
		}
	}
	for _, mv := range m.Orphans(h) {
		ids = append(ids, mv.Task.ID)
	}
	slices.Sort(ids)
	return ids
}

// Orphans returns the open moves off the host's incarnations that are gone, which Host.Moves leaves out.
func (m *Machine) Orphans(h *Host) (moves []*Move) {
	if h.outgoing > len(h.moves)-h.incoming {
		for _, mv := range m.moves {
			if mv.From == h.ID && mv.SourceGone {
				moves = append(moves, mv)
			}
		}
		slices.SortFunc(moves, func(a, b *Move) int { return cmp.Compare(a.Task.ID, b.Task.ID) })
	}
	return moves
}

func (m *Machine) matches(f Filter, t addr.Mapping) bool {
	s, h, mv := m.Describe(t)
	wanted := func(h *Host) bool { return (f.Host == "" || h.Name == f.Host) && (f.Rack == "" || h.Rack == f.Rack) }
	return (f.State == 0 || f.State == s) && (f.Kind == "" || f.Kind == m.Kind(t.ID)) && (f.Tenant == nil || *f.Tenant == m.Tenant(t.ID)) &&
		(f.Host == "" && f.Rack == "" || h != nil && wanted(h) || mv != nil && !mv.TargetGone && wanted(m.Host(mv.To)))
}
