package state

import (
	"slices"

	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/table"
)

// A stranger registered on a timeline that the fleet never saw: a rehearsal's, or a real one that the routers missed.
// Only an operator can tell whether it or the host that it would displace is to go on.

// rivals returns the hosts of the fleet whose name or tasks a stranger's account may take.
func (m *Machine) rivals(h *Host, header *census.Host, copies []census.Copy) (rivals []*Host) {
	strange := func(incarnation uint64) bool { return m.recovery.reach != 0 && incarnation > uint64(m.recovery.reach) }
	incarnation := h.Incarnation
	if header != nil {
		incarnation, rivals = header.Incarnation, append(rivals, m.byName[header.Name])
	}
	if !strange(incarnation) {
		return nil
	}
	unclaimed := false
	for _, c := range copies {
		if at := m.mapping(c.ID).Locator; m.replaces(c) {
			rivals, unclaimed = append(rivals, m.byLocator[at]), unclaimed || at == 0
		}
	}
	if unclaimed { // any host that has yet to give its account may have it
		rivals = append(rivals, slices.DeleteFunc(m.Uncounted(), func(h *Host) bool { return h.account.whole() })...)
	}
	return slices.DeleteFunc(rivals, func(r *Host) bool { return r == nil || r == h || r.Off || strange(r.Incarnation) })
}

// replaces reports whether a copy is of a later life than the one that the store has.
func (m *Machine) replaces(c census.Copy) bool {
	t, status := m.feed.Table().Get(c.ID)
	return status == table.Present && c.Epoch > t.Epoch
}

func (h *Host) answersSinceRestore() bool { return h.Uncounted == 0 || !h.Unreachable }

// amends has a stranger wait for a rival that is silent, where it used to take that one's tasks.
func (*Rejoin) amends(m *Machine) bool { return m.recovery.reach != 0 }
