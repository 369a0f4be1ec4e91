package state

import (
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
)

// unspread holds the changes that a quorum of routers may lack. Only replicas of release 0.4 act on it, but they may get
// their snapshot from this one.
type unspread struct {
	after, last addr.Revision // the namings lie between these; both are zero if there are none
	newcomers   []newcomer    // oldest first; never changed in place, so snapshots share them
}

type newcomer struct {
	router addr.Locator
	added  addr.Revision
}

func (m *Machine) noteUnspread(c feed.Change) {
	switch u := &m.unspread; {
	case m.edition != edition2:
	case c.Kind == feed.TaskNamed, c.Kind == feed.TaskCreated && c.Name != "":
		if u.last == 0 {
			u.after = c.Revision - 1
		}
		u.last = c.Revision
	case c.Kind == feed.RouterAdded && len(m.feed.Routers()) > 1:
		u.newcomers = append(slices.Clip(u.newcomers), newcomer{c.Locator, c.Revision})
	case c.Kind == feed.RouterRemoved:
		u.dropNewcomers(func(n newcomer) bool { return n.router == c.Locator })
	}
}

func (u *unspread) advance(to addr.Revision) {
	if u.after = max(u.after, to); u.after >= u.last {
		u.after, u.last = 0, 0
	}
	u.dropNewcomers(func(n newcomer) bool { return n.added <= to })
}

func (u *unspread) dropNewcomers(drop func(newcomer) bool) {
	u.newcomers = slices.DeleteFunc(slices.Clone(u.newcomers), drop)
}

// freezeSpread keeps Machine.spread in the same section, from edition 3 on.
func freezeSpread(m *Machine) section {
	if m.edition >= edition3 {
		return &unspread{after: m.spread}
	}
	return new(m.unspread)
}

func (u *unspread) code(c *codec) {
	number(c, &u.after)
	number(c, &u.last)
	list(c, &u.newcomers, func(c *codec, n *newcomer) {
		number(c, &n.router)
		number(c, &n.added)
	})
}

func (u *unspread) install(m *Machine) error {
	if m.edition >= edition3 {
		m.spread = u.after
	} else {
		m.unspread = *u
	}
	return nil
}
