package driver

import (
	"iter"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/schedule"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

const (
	beatInterval = 25 * time.Millisecond
	beatSlack    = 6 * time.Millisecond
	// A router is out of reach when it has been silent for routerSilence, or has been behind
	// without progress for routerStall.
	routerSilence = 100 * time.Millisecond
	routerStall   = 200 * time.Millisecond
	routerMemory  = time.Second // for one that is not registered
	// offerEvery is how often a router that has been silent for routerMemory is sought by way of a host.
	offerEvery = 100 * time.Millisecond
	// handover is how long after a router last served its hosts may still be waiting for another to tell them the news.
	handover = 500 * time.Millisecond
)

type router struct {
	locator addr.Locator
	wire.RouterStatus
	heard  time.Time
	direct time.Time // when it was last heard but by way of a host
	moved  time.Time // when it last advanced, or had nothing to apply

	// Its last word while it was in reach.
	served   wire.RouterStatus
	servedAt time.Time
}

func (r *router) inReach(now time.Time) bool {
	return r.Ready && now.Sub(r.heard) < routerSilence && now.Sub(r.moved) < routerStall
}

func (d *Driver) router(l addr.Locator) *router {
	if i := slices.IndexFunc(d.routers, func(r *router) bool { return r.locator == l }); i >= 0 {
		return d.routers[i]
	}
	return nil
}

func (d *Driver) hearRouter(now time.Time, from addr.Locator, s *wire.RouterStatus, direct bool) {
	d.log.Witness(uint64(s.Applied))
	d.log.WitnessMembers(int(s.Replicas))
	if d.leader != nil {
		d.leader.doubt(now, s.Applied)
	}
	r := d.router(from)
	if r == nil {
		if len(d.routers) >= 2*state.MaxRouters {
			return
		}
		r = &router{locator: from}
		d.routers = append(d.routers, r)
	}
	if s.Applied > r.Applied || s.Applied >= d.m.Feed().Revision() {
		r.moved = now
	}
	if r.RouterStatus, r.heard = *s, now; direct {
		r.direct = now
	}
	if r.inReach(now) {
		r.served, r.servedAt = *s, now
	}
}

// hearDetour counts a router that is cut off from the store, but which hosts reach. Moves stall no stream for want of it.
func (d *Driver) hearDetour(now time.Time, m *wire.Detour) {
	r := d.router(m.Router)
	overtaken := r != nil && now.Sub(r.heard) < routerSilence && m.Status.Applied < r.Applied
	if !m.Reply && !m.Old && m.Status.Ready && !overtaken {
		d.hearRouter(now, m.Router, d.testimony(&m.Status), false)
	}
}

// answerable yields the routers on which hosts depend for news. One that falters under load stays among them, or
// moves would speed up, and hosts be called safe, just when the routers are overloaded.
func (d *Driver) answerable(now time.Time) iter.Seq[*router] {
	return func(yield func(*router) bool) {
		for _, r := range d.routers {
			if now.Sub(r.servedAt) < handover && !yield(r) {
				return
			}
		}
	}
}

// told returns the revision up to which every host has been sent the news of a class of move.
func (d *Driver) told(now time.Time, c schedule.Class) addr.Revision {
	all := d.routable(now)
	for r := range d.answerable(now) {
		all = min(all, r.sent(c))
	}
	return all
}

// sent returns how far the router's hosts have been sent the news of a class of move.
func (r *router) sent(c schedule.Class) addr.Revision {
	if c == schedule.Single {
		return r.served.Prompt
	}
	return r.served.Announced
}

// tellRouters sends the replica's revision to the registered routers and to those about to be.
func (d *Driver) tellRouters(now time.Time) {
	if d.m.Rewound() { // to routers the store is away, and they carry on as they are
		return
	}
	registered := d.m.Feed().Routers()
	status := wire.StoreStatus{Applied: d.m.Feed().Revision(), Store: d.m.StoreID(), Leader: d.state.Leading, Version: d.m.Version()}
	if status.Leader {
		status.Replicas = d.log.Members()
	}
	tell := func(at addr.Locator) {
		status.Echo = 0
		if r := d.router(at); r != nil {
			status.Echo = r.Process
		}
		d.sender.Send(at, &status)
	}
	for _, l := range registered {
		tell(l)
	}
	d.routers = slices.DeleteFunc(d.routers, func(r *router) bool {
		return now.Sub(r.heard) > routerMemory && !slices.Contains(registered, r.locator)
	})
	for _, r := range d.routers {
		if !slices.Contains(registered, r.locator) {
			tell(r.locator)
		}
	}
}

// seekRouters is for a router that has restarted with no table while cut off from the store, and whose callers are too.
func (d *Driver) seekRouters(now time.Time) {
	table := d.m.Feed()
	if now.Before(d.offerAt) || d.m.Rewound() || len(table.Hosts()) == 0 {
		return
	}
	d.offerAt = now.Add(offerEvery)
	d.offers++
	for _, l := range table.Routers() {
		if r := d.router(l); r == nil || now.Sub(r.direct) > routerMemory {
			feed.OfferDetour(d.m.Log(), table, d.sender, d.self, feed.DetourHost(table.Hosts(), d.offers), l)
		}
	}
}

// routersHave returns the highest revision that every router in reach has applied.
func (d *Driver) routersHave(now time.Time) addr.Revision {
	have := d.m.Feed().Revision()
	for _, r := range d.routers {
		if r.inReach(now) {
			have = min(have, r.Applied)
		}
	}
	return have
}

// RouterInfo is what a replica knows of a registered router.
type RouterInfo struct {
	Locator   addr.Locator
	Reachable bool
	Serving   bool // by its last word, it trusts its table and sends hints
	Applied   addr.Revision
	Heard     time.Time
}

// Routers returns the registered routers.
func (d *Driver) Routers(now time.Time) []RouterInfo {
	var all []RouterInfo
	for _, l := range d.m.Feed().Routers() {
		info := RouterInfo{Locator: l}
		if r := d.router(l); r != nil {
			info.Reachable, info.Serving, info.Applied = now.Sub(r.direct) < routerMemory && d.prober.Reaches(l), r.Ready, r.Applied
			info.Heard = r.direct
		}
		all = append(all, info)
	}
	return all
}
