package state

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"perch.example/perch/addr"
)

// maxAnnals bounds each list. That many busy seconds are 18 hours, and take 1 MiB.
const maxAnnals = 1 << 16

// annals are what a task's history needs beside the feed's changes, which have no times and no names.
// No rule depends on them. Their items never change, so snapshots share them.
type annals struct {
	seconds     []second
	occupancies []occupancy
}

// A second is the leader's time for the revisions from first on. Zero is unknown.
type second struct {
	first addr.Revision
	unix  int64
}

// An occupancy is an incarnation that has ended.
type occupancy struct {
	name        string
	at          addr.Locator
	from, until addr.Revision
}

func codeSecond(c *codec, s *second) {
	number(c, &s.first)
	number(c, &s.unix)
}

func codeOccupancy(c *codec, t *occupancy) {
	text(c, &t.name)
	number(c, &t.at)
	number(c, &t.from)
	number(c, &t.until)
}

func freezeAnnals(m *Machine) section {
	return &annals{slices.Clip(m.annals.seconds), slices.Clip(m.annals.occupancies)}
}

func (a *annals) code(c *codec) {
	list(c, &a.seconds, codeSecond)
	list(c, &a.occupancies, codeOccupancy)
}

func (a *annals) install(m *Machine) error {
	if !slices.IsSortedFunc(a.seconds, func(a, b second) int { return cmp.Compare(a.first, b.first) }) {
		return errors.New("the times of changes are out of order")
	}
	for _, s := range a.seconds {
		chronicle(m, &m.annals.seconds, s, codeSecond)
	}
	for _, t := range a.occupancies {
		chronicle(m, &m.annals.occupancies, t, codeOccupancy)
	}
	return nil
}

func chronicle[T any](m *Machine, all *[]T, item T, layout func(*codec, *T)) {
	*all = append(*all, item)
	m.sum += hash(m, 0, &(*all)[len(*all)-1], layout)
	if len(*all) > maxAnnals {
		m.sum -= hash(m, 0, &(*all)[0], layout)
		*all = (*all)[1:]
	}
}

// noteTime dates the revisions after a given one.
func (m *Machine) noteTime(after addr.Revision, unix int64) {
	if m.feed.Revision() > after && unix != m.secondOf(after+1) {
		chronicle(m, &m.annals.seconds, second{after + 1, unix}, codeSecond)
	}
}

func (m *Machine) noteGone(h *Host) {
	if m.edition >= edition2 {
		chronicle(m, &m.annals.occupancies, occupancy{h.Name, h.Locator, addr.Revision(h.Incarnation), m.feed.Revision()}, codeOccupancy)
	}
}

func (m *Machine) secondOf(r addr.Revision) int64 {
	later, _ := slices.BinarySearchFunc(m.annals.seconds, r+1, func(s second, r addr.Revision) int { return cmp.Compare(s.first, r) })
	if later == 0 {
		return 0
	}
	return m.annals.seconds[later-1].unix
}

// TimeOf returns when the leader proposed a revision, to the second, or zero if that is not kept.
func (m *Machine) TimeOf(r addr.Revision) time.Time {
	if unix := m.secondOf(r); unix != 0 {
		return time.Unix(unix, 0)
	}
	return time.Time{}
}

// Occupants returns a function that names the host which was at one of some locators at a revision. It gives ""
// if that is not kept.
func (m *Machine) Occupants(places []addr.Locator) func(addr.Locator, addr.Revision) string {
	known := make(map[addr.Locator][]occupancy, len(places))
	for _, at := range places {
		if known[at] = nil; m.byLocator[at] != nil {
			known[at] = []occupancy{{m.byLocator[at].Name, at, addr.Revision(m.byLocator[at].Incarnation), m.feed.Revision()}}
		}
	}
	for _, t := range m.annals.occupancies {
		if others, wanted := known[t.at]; wanted {
			known[t.at] = append(others, t)
		}
	}
	return func(at addr.Locator, r addr.Revision) string {
		if i := slices.IndexFunc(known[at], func(t occupancy) bool { return t.from <= r && r <= t.until }); i >= 0 {
			return known[at][i].name
		}
		return ""
	}
}
