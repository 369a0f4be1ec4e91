// Package census owns what hosts and routers tell a store that has lost part of its history. It is pure.
//
// Findings and Owners are of the census that releases up to 0.4 took, and serve only to replay their logs.
package census

import (
	"cmp"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/names"
	"perch.example/perch/internal/mapping/peering"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// Margin is the least step from one numbering of a host's orders to the next. It is more than a leader
// ever has in flight, so a delayed order from the lost history cannot fit the new sequence.
const Margin = 1 << 16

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
	// Lost is a copy that is only a checkpoint: its move has ended, and nothing is known to run.
	Lost Stage = 0
)

// A Copy is one host's part in a task.
type Copy struct {
	ID      addr.ID
	Version addr.Revision
	Epoch   uint32
	Kind    string
	Tenant  addr.Tenant
	Stage   Stage
	Move    addr.Revision // the open one, or 0
	Peer    addr.Locator  // its other host, which release 0.4 does not name
	// Checkpoint says that a copy which does not run has the task's whole state.
	Checkpoint bool
	// Dials says that a running copy only stands for a program's dials.
	Dials bool
}

// A Host is a host's account of itself.
type Host struct {
	Highest
	Name, Rack  string
	Kinds       []string
	Incarnation uint64
	// Releases are the moves whose tasks it had given up when it made this account, or an earlier one.
	Releases []addr.Revision
	Peerings peering.Set
	// Member and Stamp are those of its machine's own certificate, if it has one.
	Member string
	Stamp  uint64
	Copies []Copy // in identifier order
	// Packed is the copies as they were encoded, in place of Copies. That takes a fifth of the memory; see All.
	Packed []byte
}

// HasArriving reports whether a release would start one of the copies.
func (h *Host) HasArriving() bool {
	for c := range h.All() {
		if c.Stage == Arriving {
			return true
		}
	}
	return false
}

// A Router is a router's account of the store, as of Highest.Revision.
type Router struct {
	Highest
	Hosts, Routers []addr.Locator // sorted
	// Tasks are the identifiers that are not deleted, in order.
	Tasks    []Run
	Cordoned []addr.Locator // sorted
	// Store and Unproven are as in wire.RouterStatus.
	Store    wire.StoreID
	Unproven bool
	// Names are the tasks' names as package names encodes them, or nil. A leader only passes them on.
	Names []byte
	// Occupants has one for each of Hosts, or none.
	Occupants []feed.Occupant
	// Lives are the tasks that are past their first epoch, in order.
	Lives []Life
	// Blind and Missing are what earlier censuses may not have seen.
	Blind   feed.BlindSpot
	Missing []Run
}

// A Life is a task's epoch.
type Life struct {
	ID    addr.ID
	Epoch uint32
}

// EpochOf returns the epoch of a task that exists.
func (r *Router) EpochOf(id addr.ID) uint32 {
	if i, found := slices.BinarySearchFunc(r.Lives, id, func(l Life, id addr.ID) int { return cmp.Compare(l.ID, id) }); found {
		return r.Lives[i].Epoch
	}
	return 1
}

// Occupant returns the host at a locator, as far as the router knows.
func (r *Router) Occupant(at addr.Locator) feed.Occupant {
	if i, found := slices.BinarySearch(r.Hosts, at); found && len(r.Occupants) == len(r.Hosts) {
		return r.Occupants[i]
	}
	return feed.Occupant{}
}

// TaskNames decodes Names.
func (r *Router) TaskNames() (*names.Index, error) {
	if len(r.Names) == 0 {
		return new(names.Index), nil
	}
	in := packed.NewReader(r.Names)
	x := names.Decode(in)
	return x, in.Finish()
}

// A Run is the identifiers from First to Last.
type Run = table.Run

// Extend adds the next run, which may adjoin the last.
func Extend(runs []Run, first, last addr.ID) []Run {
	if n := len(runs); n > 0 && runs[n-1].Last+1 == first {
		runs[n-1].Last = last
		return runs
	}
	return append(runs, Run{First: first, Last: last})
}

// Unseen returns the identifiers that may be of tasks which the router never heard of.
func (r *Router) Unseen() []Run { return Extend(slices.Clone(r.Missing), r.ID+1, wire.MaxID) }

// Has reports whether a task exists.
func (r *Router) Has(id addr.ID) bool { return Covers(r.Tasks, id) }

// Deleted reports whether a task is known to have ended.
func (r *Router) Deleted(id addr.ID) bool { return id <= r.ID && !r.Has(id) && !Covers(r.Missing, id) }

// Covers reports whether an identifier is in one of some runs, which are in order.
func Covers(runs []Run, id addr.ID) bool {
	_, ok := slices.BinarySearchFunc(runs, id, func(run Run, id addr.ID) int {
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

// Rules say how findings take effect. They are logged with them, so that they replay as they first ran. Each includes
// those before it, and the numbers are part of the stored format.
type Rules uint8

const (
	// StrangersYield keeps the copies of a store that no witness knew from replacing the fleet's.
	StrangersYield Rules = iota + 1
	// BusyRacksClose infers a rack's cordon from its hosts' even if they have tasks.
	BusyRacksClose
	// SureKinds takes no task's kind from entries that may never have committed.
	SureKinds
	// NewcomersJoin puts the hosts that came into a rack since the backup under its cordons.
	NewcomersJoin

	// LatestRules are those of new findings.
	LatestRules = NewcomersJoin
)

// Findings are a whole census.
type Findings struct {
	Highest
	// Store is the id that the store goes on under, or 0 for a new one.
	Store wire.StoreID
	// Unclaimed says that no node of the fleet answered, and that no operator said that its store is gone. That store
	// may be serving behind a firewall.
	Unclaimed bool
	// Conclusive is set only in findings that older builds logged, which took a host or task that nobody mentioned to be gone.
	Conclusive bool
	// Current says that every router answered, and had not restarted. Every move that committed is then known.
	Current bool
	// Luck is a random number, which keeps two restores of one backup apart if the clock does not.
	Luck uint64
	// Clock is the leader's, in microseconds since 1970. It is 0 only in findings that older builds logged, which closed
	// what earlier censuses had left open, and made identifiers leap past the clock.
	Clock uint64
	Rules Rules
	// Router is the account of the router that got furthest, unless the store itself got further.
	Router *Router
	Hosts  map[addr.Locator]*Host
	// Silent are the hosts that may be running and gave no account, sorted.
	Silent []addr.Locator
	// Uncounted are more such hosts, whose tasks are kept until they answer. Each has the copies that
	// Router had there, with no kinds. Those that have a Move may be elsewhere.
	Uncounted map[addr.Locator]*Host
}

// RouterOf returns the account of a router that holds a state.
func RouterOf(s *feed.State) *Router {
	r := Outline(s)
	r.ID, r.Cordoned, r.Blind = s.Table().Last(), s.Cordoned(), s.BlindSpot()
	for first, last := range s.Table().MissingRuns() {
		r.Missing = Extend(r.Missing, first, last)
	}
	for t := range s.Table().From(1) {
		if r.Note(t); t.Epoch > 1 {
			r.Lives = append(r.Lives, Life{t.ID, t.Epoch})
		}
		r.Tasks = Extend(r.Tasks, t.ID, t.ID)
	}
	return r
}

// AddNames adds the names of the state that the account is of.
func (r *Router) AddNames(s *feed.State) {
	if s.Names().Len() > 0 {
		r.Names = s.Names().Append(nil)
	}
}

// Outline returns what a router tells a store that has lost history: whose table it has, how far that got, and where the nodes are.
func Outline(s *feed.State) *Router {
	r := &Router{Highest: Highest{Revision: s.Revision()}, Hosts: s.Hosts(), Routers: s.Routers(), Store: s.Store()}
	for _, at := range r.Hosts {
		r.Occupants = append(r.Occupants, s.Occupant(at))
	}
	return r
}
