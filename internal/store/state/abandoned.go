package state

import "slices"

// keptAbandoned is how many of the latest abandoned incarnations are remembered, at least.
const keptAbandoned = 4096

// abandoned are the incarnations that were given up with tasks, oldest first. Their copies may run on after their
// hosts have been retired and forgotten. It decides no outcome, and has no share of the digest. No item changes in
// place, so snapshots share them.
type abandoned []FencedIncarnation

func freezeAbandoned(m *Machine) section { return new(m.abandoned) }

func (a *abandoned) code(c *codec) {
	list(c, (*[]FencedIncarnation)(a), func(c *codec, g *FencedIncarnation) {
		number(c, &g.Locator)
		number(c, &g.Incarnation)
	})
}

func (a *abandoned) install(m *Machine) error {
	m.abandoned = slices.Clip(*a)
	return nil
}

// noteAbandoned precedes the end of a host's incarnation.
func (m *Machine) noteAbandoned(h *Host) {
	if m.edition < edition3 || h.load() == 0 {
		return
	}
	if len(m.abandoned) >= 2*keptAbandoned {
		left := slices.DeleteFunc(slices.Clone(m.abandoned), func(g FencedIncarnation) bool { return m.HostAt(g.Locator) != nil })
		m.abandoned = left[max(len(left)-keptAbandoned, 0):]
	}
	m.abandoned = append(m.abandoned, FencedIncarnation{h.Locator, h.Incarnation})
}

// Abandoned returns the incarnations that were given up with tasks. One whose socket another has taken has surely ended.
func (m *Machine) Abandoned() []FencedIncarnation { return m.abandoned }
