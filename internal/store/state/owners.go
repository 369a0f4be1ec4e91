package state

import (
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// MaxOwned bounds the tasks with an owner on one host, the lost ones included.
const MaxOwned = 1 << 14

// An ownership ties a task to what it was created for, such as a container, whose own records end with its machine.
// It holds while the task has this version, so a move, a restart or a deletion ends it with no further work. A host's
// list never changes in place, so snapshots share it.
type ownership struct {
	Ref
	owner uint64
}

func (o ownership) listens() bool { return o.owner == wire.ListenerOwner }

func codeOwnership(c *codec, o *ownership) {
	codeRef(c, &o.Ref)
	number(c, &o.owner)
}

// An OwnedTask is a task that has stayed on the host that it was created on for an owner, or was lost there.
type OwnedTask struct {
	addr.Mapping
	Owner uint64
}

// Owned returns a host's owned tasks, in order.
func (m *Machine) Owned(h *Host) (tasks []OwnedTask) {
	for _, o := range m.ownerships(h) {
		t, _ := m.feed.Table().Get(o.ID)
		tasks = append(tasks, OwnedTask{t, o.owner})
	}
	return tasks
}

// ownerships returns a copy of those that still hold.
func (m *Machine) ownerships(h *Host) []ownership {
	return slices.DeleteFunc(slices.Clone(h.owned), func(o ownership) bool {
		t, _ := m.feed.Table().Get(o.ID)
		return t.Version != o.Version
	})
}

// dials reports whether a task only stands for a program's dials. Nobody can bring that back, so it is deleted and not lost.
func (m *Machine) dials(h *Host, t addr.Mapping) bool {
	return m.edition >= edition4 && m.Kind(t.ID) == wire.ProgramKind && slices.Contains(h.owned, ownership{Ref{t.ID, t.Version}, wire.DialerOwner})
}

// amends deletes such a task when a move loses it, too.
func (op *MoveReport) amends(m *Machine) bool {
	mv := m.moves[op.Move]
	return mv != nil && m.dials(m.Host(mv.From), mv.Task)
}

func (m *Machine) own(h *Host, t addr.Mapping, owner uint64) {
	m.edit(h, func() { h.owned = append(m.ownerships(h), ownership{Ref{t.ID, t.Version}, owner}) })
}

// keepOwners carries a host's ownerships through a change that loses some of its tasks.
func (m *Machine) keepOwners(h *Host, lose func()) {
	owned := m.ownerships(h)
	if lose(); len(h.owned) == 0 {
		return
	}
	for i, o := range owned {
		t, _ := m.feed.Table().Get(o.ID)
		owned[i].Version = t.Version
	}
	if m.edition >= edition4 {
		owned = slices.DeleteFunc(owned, func(o ownership) bool {
			_, status := m.feed.Table().Get(o.ID)
			return status == table.Deleted
		})
	}
	m.edit(h, func() { h.owned = owned })
}

// withPrograms adds the programs that a host's account has mapped to it. Each may listen, unless it says otherwise.
func withPrograms(owned []ownership, at addr.Locator, found *census.Host, tasks *table.Table) []ownership {
	known := len(owned)
	for c := range found.All() {
		if c.Kind != wire.ProgramKind || len(owned) >= MaxOwned || slices.ContainsFunc(owned[:known], func(o ownership) bool { return o.ID == c.ID }) {
			continue
		}
		owner := uint64(wire.ListenerOwner)
		if c.Dials {
			owner = wire.DialerOwner
		}
		if t, _ := tasks.Get(c.ID); t.Locator == at {
			owned = append(owned, ownership{Ref{c.ID, t.Version}, owner})
		}
	}
	return owned
}
