package state

import (
	"slices"

	"perch.example/perch/addr"
)

// Those that have surely ended are dropped whenever the abandoned incarnations are a multiple of pruneAbandoned.
const pruneAbandoned = 4096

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
	if len(m.abandoned)%pruneAbandoned == 0 {
		latest := make(map[addr.Locator]FencedIncarnation, len(m.abandoned))
		for _, g := range m.abandoned {
			latest[g.Locator] = g
		}
		m.abandoned = slices.DeleteFunc(slices.Clone(m.abandoned), func(g FencedIncarnation) bool { return g != latest[g.Locator] || m.HostAt(g.Locator) != nil })
	}
	m.abandoned = append(m.abandoned, FencedIncarnation{h.Locator, h.Incarnation})
}

// abandonedPage bounds the fences of one roll call, which has two pages.
const abandonedPage = 4096

// Abandoned returns the incarnations that were given up with tasks, as far as one round of the roll call fences them:
// the latest, and a page of the others in turn. One whose socket another has taken has surely ended.
func (m *Machine) Abandoned(round int) [2][]FencedIncarnation {
	older := max(len(m.abandoned)-abandonedPage, 0)
	first := round % max((older+abandonedPage-1)/abandonedPage, 1) * abandonedPage
	return [2][]FencedIncarnation{m.abandoned[older:], m.abandoned[first:min(first+abandonedPage, older)]}
}
