package driver

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

const (
	// A silent host is greeted hostTries times, which takes 0.6 s, and a silent router routerTries times, which takes 3 s.
	hostTries   = 6
	routerTries = 9
	// A router must name a rival for so long without a break, which the last words of a store that was just stopped do not.
	rivalFor = time.Second
	// maxOutline has room for the addresses of all hosts. A router of release 0.4 adds its tasks and names.
	maxOutline = 64<<20 + 2*state.MaxNameBytes
)

// A canvass greets the nodes of a store that has lost history, and changes nothing on them. It finds out whether another
// store has them, and how far the lost history went.
type canvass struct {
	*leader
	nodes map[addr.Locator]*node
	all   []*node // in the order met
	turns []*node
	turn  timer.Timer
	over  bool
	// reached is the latest cluster version that a node has followed.
	reached version.Number
}

type node struct {
	locator addr.Locator
	router  bool
	base    uint64 // is above every revision and order number that it has named
	tries   int    // since it last answered
	queued  bool
	timer   timer.Timer
	pages

	done        bool
	replicas    []addr.Locator // of the store that it obeys
	routers     []addr.Locator
	incarnation uint64         // a host's
	outline     *census.Router // a router's
	digest      uint64         // of its table
	rivalSince  time.Time      // when it first named another store that serves
	rival       addr.Locator   // that store's leader, once it has done so for rivalFor
}

// pages are consecutive parts of a node's answer.
type pages struct {
	sum, from uint32
	bytes     []byte
}

func (p *pages) end() uint32 { return p.from + uint32(len(p.bytes)) }

// add reports whether a page was the next one. One of another answer starts them afresh.
func (p *pages) add(m *wire.Holdings) bool {
	if m.Sum != p.sum {
		*p = pages{sum: m.Sum}
	}
	if m.Offset != p.end() || len(m.Chunk) == 0 {
		return false
	}
	p.bytes = append(p.bytes, m.Chunk...)
	return true
}

func (l *leader) newCanvass(now time.Time) *canvass {
	s := &canvass{leader: l, nodes: make(map[addr.Locator]*node)}
	if s.turn.Fire = s.askInTurn; l.m.Rehearsal() {
		return s
	}
	for _, h := range l.m.Hosts() {
		s.meet(now, h.Locator)
	}
	s.meetRouters(now, l.m.Feed().Routers())
	return s
}

func (s *canvass) meet(now time.Time, at addr.Locator) *node {
	n := s.nodes[at]
	if n == nil {
		n = &node{locator: at, base: uint64(s.m.LeastTimeline())}
		n.timer.Fire = func(now time.Time) { s.enqueue(now, n) }
		s.nodes[at], s.all = n, append(s.all, n)
		s.enqueue(now, n)
	}
	return n
}

func (s *canvass) meetRouters(now time.Time, routers []addr.Locator) {
	for _, at := range routers {
		s.meet(now, at).router = true
	}
}

func (s *canvass) enqueue(now time.Time, n *node) {
	if !n.queued && !n.done && !s.over {
		n.queued, s.turns = true, append(s.turns, n)
		s.timers.Advance(&s.turn, latest(now, s.refill))
	}
}

func (s *canvass) askInTurn(now time.Time) {
	batch := s.turns[:min(len(s.turns), paceDatagrams)]
	s.turns, s.refill = s.turns[len(batch):], now.Add(paceInterval)
	for _, n := range batch {
		if n.queued = false; !n.done {
			s.ask(now, n)
		}
	}
	if len(s.turns) > 0 {
		s.timers.Set(&s.turn, s.refill)
	}
}

func (s *canvass) ask(now time.Time, n *node) {
	s.sender.Send(n.locator, &wire.Census{Base: n.base, Offset: n.end()})
	s.timers.Set(&n.timer, now.Add(s.jitter(min(firstRetry<<min(n.tries, 8), idleRetry))))
	n.tries++
}

func (s *canvass) receive(now time.Time, from addr.Locator, m *wire.Holdings) {
	n := s.nodes[from]
	if n == nil || n.done || m.Base < n.base || m.Total > maxOutline {
		return
	}
	if n.tries = 0; m.Rival == 0 {
		n.rivalSince = time.Time{}
	} else if n.rivalSince.IsZero() {
		n.rivalSince = now
	}
	s.reached = max(s.reached, min(m.Version, version.Latest))
	switch {
	case m.Base > n.base:
		n.base = m.Base
		s.ask(now, n)
	case m.Rival != 0 && now.Sub(n.rivalSince) >= rivalFor:
		n.done, n.rival = true, m.Rival
	case m.Incarnation != 0:
		n.done, n.incarnation, n.replicas, n.routers = true, m.Incarnation, slices.Clone(m.Replicas), slices.Clone(m.Routers)
		s.meetRouters(now, n.routers)
	case !n.add(m):
	case n.end() < m.Total:
		s.ask(now, n)
	default:
		s.takeOutline(now, n, m)
	}
}

func (s *canvass) takeOutline(now time.Time, n *node, last *wire.Holdings) {
	_, r, err := census.ParsePacked(n.bytes)
	if n.done, n.pages = true, (pages{}); r == nil {
		s.logger.Error("a router's answer cannot be read", "router", n.locator, "error", err)
		return
	}
	if n.replicas = slices.Clone(last.Replicas); r.Revision == 0 || r.Store == 0 { // it has no table, or none that says whose it is
		return
	}
	n.outline, n.routers, n.digest = r, r.Routers, last.Digest
	s.meetRouters(now, r.Routers)
	for _, at := range r.Hosts {
		s.meet(now, at)
	}
}

// waiting reports whether a node that has not answered still may.
func (s *canvass) waiting() bool {
	return slices.ContainsFunc(s.all, func(n *node) bool { return !n.done && (n.tries < hostTries || n.router && n.tries < routerTries) })
}

// furthest returns the router with the latest table of a store, or with 0 of any.
func (s *canvass) furthest(store wire.StoreID) (best *node) {
	for _, n := range s.all {
		if r := n.outline; r != nil && r.Store == cmp.Or(store, r.Store) && (best == nil || r.Revision > best.outline.Revision) {
			best = n
		}
	}
	return best
}

// storeID returns the id of this store's history, or 0 if it holds nothing and may be any.
func (s *canvass) storeID() wire.StoreID {
	if s.m.Revision() == 0 {
		return 0
	}
	return cmp.Or(s.m.StoreID(), s.m.UpgradeID())
}

// barrier returns why the store must leave the fleet alone. Silence does not show that another store is gone: this one
// must have its addresses, or an operator's word.
func (s *canvass) barrier(takeOver bool) Barrier {
	if i := slices.IndexFunc(s.all, func(n *node) bool { return n.rival != 0 }); i >= 0 {
		return Barrier{Rival: s.all[i].rival}
	}
	if n := s.furthest(0); n != nil && s.furthest(s.storeID()) == nil {
		return Barrier{Foreign: n.outline.Store}
	}
	if takeOver || len(s.all) == 0 {
		return Barrier{}
	}
	for _, n := range s.all {
		if rival := s.rivalIn(n.replicas); rival != 0 {
			return Barrier{Rival: rival}
		}
	}
	return Barrier{Unanswered: !slices.ContainsFunc(s.all, func(n *node) bool { return n.incarnation != 0 || n.outline != nil })}
}

// rivalIn returns a replica of the store that a node obeys, unless this store has so many of those addresses that the rest
// make no majority.
func (d *Driver) rivalIn(obeyed []addr.Locator) addr.Locator {
	members := d.log.Members()
	others := slices.DeleteFunc(slices.Clone(obeyed), func(at addr.Locator) bool { return slices.Contains(members, at) })
	if len(others) <= len(obeyed)/2 {
		return 0
	}
	return others[0]
}

// heard returns the least timeline that is later than all which the nodes or the state have been on.
func (s *canvass) heard() addr.Revision {
	least := uint64(s.m.LeastTimeline())
	for _, n := range s.all {
		least = max(least, n.base)
	}
	return addr.Revision(least) + state.TimelineStep
}

// branch returns the command that begins a timeline with the nodes that the canvass has found. Only their addresses count.
func (s *canvass) branch(timeline addr.Revision) *state.Branch {
	op := &state.Branch{Timeline: timeline, Luck: s.rand.Uint64(), Store: s.storeID()}
	best, committed, digest := s.furthest(op.Store), s.m.Committed(), s.m.Feed().Digest()
	if best != nil && best.outline.Revision > committed {
		op.Store, op.Hosts, op.Routers = best.outline.Store, slices.Clone(best.outline.Hosts), slices.Clone(best.routers)
		for _, at := range op.Hosts {
			if h, occupant := s.m.HostAt(at), best.outline.Occupant(at); h != nil && occupant.Host != 0 && state.HostID(occupant.Host) != h.ID {
				op.Reused = append(op.Reused, at)
			}
		}
	}
	op.Unlisted, op.Reach = best == nil || best.outline.Unproven && best.outline.Revision < committed, s.reach(op.Store)
	for _, n := range s.all {
		op.Witnessed = op.Witnessed || n.outline != nil && n.digest == digest
		if n.incarnation > uint64(committed) || s.m.Feed().MissedHost(n.locator, n.incarnation) {
			op.Hosts = append(op.Hosts, n.locator)
		} else if s.m.HostAt(n.locator) == nil { // it was given up, and its routers may be long gone
			continue
		}
		op.Routers = append(op.Routers, n.routers...)
	}
	op.Hosts, op.Routers = unlisted(op.Hosts, s.m.Feed().Hosts()), unlisted(op.Routers, s.m.Feed().Routers())
	return op
}

// reach is state.Branch.Reach.
func (s *canvass) reach(store wire.StoreID) (reach addr.Revision) {
	witnessed := false
	for _, n := range s.all {
		router := slices.Contains(s.m.Feed().Routers(), n.locator)
		if router || s.m.HostAt(n.locator) != nil {
			reach = max(reach, addr.Revision(n.base)+census.Margin)
		}
		witnessed = witnessed || router && n.outline != nil && n.outline.Store == store && !n.outline.Unproven
	}
	if !witnessed {
		return 0
	}
	return reach
}

func unlisted(found, listed []addr.Locator) []addr.Locator {
	slices.Sort(found)
	return slices.DeleteFunc(slices.Compact(found), func(at addr.Locator) bool {
		_, known := slices.BinarySearch(listed, at)
		return known
	})
}
