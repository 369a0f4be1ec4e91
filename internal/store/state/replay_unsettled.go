package state

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/table"
)

// An unsettled move was open when the store lost its history, and only a silent host knows how it ended. Its task
// stays mapped to an uncounted host, so nobody can restart it, until the two accounts say where it is:
//
//   - A running copy at either host is the task.
//   - A source that released it, has no copy or is gone passes the mapping to the target.
//   - The target's restored copy goes on only if the source released it. Until that is known the target stays uncounted.
type unsettled struct {
	task addr.ID
	move addr.Revision
	at   addr.Locator // an uncounted host that may have the task, and whose copy counts only if it runs
}

func codeUnsettled(c *codec, u *unsettled) {
	number(c, &u.task)
	number(c, &u.move)
	number(c, &u.at)
}

// unsettledMoves never change in place, so snapshots share them.
type unsettledMoves []unsettled

// targets returns one move for each task, to the host that may have it instead of the one that it is mapped to, if there is one.
func (all unsettledMoves) targets(tasks *table.Table) []feed.Move {
	moves := make(map[addr.ID]feed.Move)
	for _, u := range all {
		if t, _ := tasks.Get(u.task); u.at != t.Locator || moves[u.task].ID == 0 {
			moves[u.task] = feed.Move{ID: u.move, Task: u.task, Target: u.at}
		}
	}
	return slices.SortedFunc(maps.Values(moves), func(a, b feed.Move) int { return cmp.Compare(a.Task, b.Task) })
}

func freezeUnsettled(m *Machine) section {
	all := m.unsettled
	return &all
}

func (all *unsettledMoves) code(c *codec) { list(c, (*[]unsettled)(all), codeUnsettled) }

func (all *unsettledMoves) install(m *Machine) error {
	for _, u := range *all {
		if h := m.byLocator[u.at]; h == nil || h.Uncounted == 0 {
			return errors.New("an unsettled move has no uncounted host")
		}
		m.sum += hash(m, 0, &u, codeUnsettled)
	}
	m.unsettled = *all
	return nil
}

func (m *Machine) dropUnsettled(settled func(unsettled) bool) {
	if !slices.ContainsFunc(m.unsettled, settled) {
		return
	}
	var left unsettledMoves
	for _, u := range m.unsettled {
		if settled(u) {
			m.sum -= hash(m, 0, &u, codeUnsettled)
		} else {
			left = append(left, u)
		}
	}
	m.unsettled = left
}

// Awaits reports whether an uncounted host may have a task that is still mapped to another.
func (m *Machine) Awaits(h *Host) bool {
	return slices.ContainsFunc(m.unsettled, func(u unsettled) bool { return u.at == h.Locator && m.mapping(u.task).Locator != u.at })
}

// passOn maps a task to the other host that may have it, if there is one. Released is the move in which its host gave
// it up, or 0.
func (m *Machine) passOn(t addr.Mapping, released addr.Revision) bool {
	i := slices.IndexFunc(m.unsettled, func(u unsettled) bool { return u.task == t.ID && u.at != t.Locator })
	if i < 0 {
		return false
	}
	next := m.unsettled[i]
	m.dropUnsettled(func(u unsettled) bool { return u.task == t.ID && (u.at != next.at || u.move == released) })
	kind := feed.TaskPassed
	if next.move == released {
		kind = feed.TaskMoved
	}
	m.change(kind, t.ID, next.at, t.Epoch)
	m.arrive(m.byLocator[next.at], t.ID, 1)
	return true
}

func (m *Machine) mapping(id addr.ID) addr.Mapping {
	t, _ := m.feed.Table().Get(id)
	return t
}
