// Package census owns what hosts and routers tell a store that has lost part of its history, and the
// rule that decides from it where each task runs. It is pure.
package census

import (
	"cmp"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/feed"
)

// Margin is the least step from one numbering of a host's orders to the next. It is more than a leader
// ever has in flight, so a delayed order from the lost history cannot fit the new sequence.
const Margin = 1 << 24

// Highest is the furthest that the lost history is known to have got.
type Highest struct {
	Revision addr.Revision
	ID       addr.ID
	Epoch    uint32
}

// Note takes in a mapping.
func (h *Highest) Note(m addr.Mapping) { h.Merge(Highest{m.Version, m.ID, m.Epoch}) }

// Merge takes in what another node knows.
func (h *Highest) Merge(o Highest) {
	*h = Highest{max(h.Revision, o.Revision), max(h.ID, o.ID), max(h.Epoch, o.Epoch)}
}

// A Stage says what a host may still do with its copy of a task.
type Stage uint8

const (
	// Running is a copy that the host runs and will not release.
	Running Stage = iota + 1
	// Arriving is a copy that runs if its source releases it.
	Arriving
	// Released is a copy that the host has given up.
	Released
)

// A Copy is one host's part in a task.
type Copy struct {
	ID      addr.ID
	Version addr.Revision
	Epoch   uint32
	Kind    string
	Stage   Stage
	Move    addr.Revision // the open one, or 0
}

// A Host is a host's account of itself.
type Host struct {
	Highest
	Name, Rack  string
	Kinds       []string
	Incarnation uint64
	Copies      []Copy
}

// A Router is a router's account of the store, as of Highest.Revision.
type Router struct {
	Highest
	Hosts, Routers []addr.Locator // sorted
	// Tasks are the identifiers that are not deleted, in order.
	Tasks []Run
}

// A Run is the identifiers from First to Last.
type Run struct{ First, Last addr.ID }

// Has reports whether a task exists.
func (r *Router) Has(id addr.ID) bool {
	_, ok := slices.BinarySearchFunc(r.Tasks, id, func(run Run, id addr.ID) int {
		switch {
		case run.Last < id:
			return -1
		case run.First > id:
			return 1
		}
		return 0
	})
	return ok
}

// Findings are a whole census.
type Findings struct {
	Highest
	// Router is the account of the router that got furthest, unless the store itself got further.
	Router *Router
	Hosts  map[addr.Locator]*Host
	// Silent are the hosts that may be running and gave no account, sorted.
	Silent []addr.Locator
}

// A Claim is a copy and its host.
type Claim struct {
	*Copy
	ID addr.ID // the copy's, repeated so that sorting reads no copy
	At addr.Locator
}

// Owners returns the one copy of each task that goes on, among those of the given hosts, in identifier order.
//
// A host that gives its account has first given up every move that it had not released, so a running
// copy stays where it is. An arriving copy goes on only on its source's word that it released: without
// that, the source may have run on from the checkpoint.
func Owners(hosts map[addr.Locator]*Host) []Claim {
	released, copies := make(map[addr.Revision]bool), 0
	for _, h := range hosts {
		copies += len(h.Copies)
		for _, c := range h.Copies {
			if c.Stage == Released {
				released[c.Move] = true
			}
		}
	}
	owners := make([]Claim, 0, copies)
	for at, h := range hosts {
		for i := range h.Copies {
			c := &h.Copies[i]
			if c.Stage == Released || c.Stage == Arriving && !released[c.Move] {
				continue
			}
			owners = append(owners, Claim{c, c.ID, at})
		}
	}
	slices.SortFunc(owners, func(a, b Claim) int {
		if a.ID != b.ID {
			return cmp.Compare(a.ID, b.ID)
		}
		// The newest comes first.
		return cmp.Or(cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(max(b.Version, b.Move), max(a.Version, a.Move)), cmp.Compare(a.At, b.At))
	})
	return slices.CompactFunc(owners, func(a, b Claim) bool { return a.ID == b.ID })
}

// RouterOf returns the account of a router that holds a state.
func RouterOf(s *feed.State) *Router {
	r := &Router{Highest: Highest{Revision: s.Revision(), ID: s.Table().Last()}, Hosts: s.Hosts(), Routers: s.Routers()}
	for t := range s.Table().From(1) {
		r.Note(t)
		if n := len(r.Tasks); n > 0 && r.Tasks[n-1].Last+1 == t.ID {
			r.Tasks[n-1].Last++
		} else {
			r.Tasks = append(r.Tasks, Run{t.ID, t.ID})
		}
	}
	return r
}
