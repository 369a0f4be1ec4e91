package state

import (
	"errors"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// SetZone records the zone that a host or a router has named.
type SetZone struct {
	Node addr.Locator
	Zone string
}

func (*SetZone) opcode() opcode { return opSetZone }

func (op *SetZone) code(c *codec) {
	number(c, &op.Node)
	text(c, &op.Zone)
}

func (op *SetZone) check() error {
	if op.Zone == "" {
		return errors.New("a zone is needed")
	}
	return wire.CheckZone(op.Zone)
}

// Applies reports whether the command is sound, and would change anything.
func (op *SetZone) Applies(m *Machine) bool {
	h := m.byLocator[op.Node]
	if m.feed.Zone(op.Node) == op.Zone && (h == nil || h.Zone == op.Zone) {
		return false
	}
	listed := h != nil || slices.Contains(m.feed.Routers(), op.Node)
	return listed && op.check() == nil
}

func (op *SetZone) apply(m *Machine, _ request) Outcome {
	if !op.Applies(m) {
		return outdated
	}
	change := feed.Change{Kind: feed.ZoneSet, Locator: op.Node, Name: op.Zone}
	if h := m.byLocator[op.Node]; h != nil {
		change.Epoch = uint32(h.ID)
		m.edit(h, func() { h.Zone = op.Zone })
	}
	m.commit(change)
	return Outcome{Status: Committed}
}

// crowdedAbove is the least load at which a task leaves its zone for a lighter host.
const crowdedAbove = 8

// choose returns the least loaded host that meets the wish, or nil. Those of the wished zone come first, until they have
// twice the fleet's mean load. Otherwise a drain of most of a zone would heap its tasks on the rest.
func (m *Machine) choose(w wish) *Host {
	all := m.pool(w.kind, w.rack)
	if w.zone == "" {
		return m.chooseIn(all, w)
	}
	near := m.chooseIn(m.pools[poolKey{kind: w.kind, zone: w.zone}], w)
	if near != nil && !near.Suspect && !m.crowded(near, w) {
		return near
	}
	w.zone = ""
	return m.chooseIn(all, w)
}

func (m *Machine) crowded(h *Host, w wish) bool {
	load := h.load()
	if w.burden != nil {
		load += w.burden(h.ID).Coming
	}
	if w.crowdedAt != 0 {
		return load >= w.crowdedAt
	}
	return load >= m.crowdedAt()
}

func (m *Machine) crowdedAt() int {
	return max(2*m.Counts().Tasks/max(len(m.byLocator), 1), crowdedAbove)
}
