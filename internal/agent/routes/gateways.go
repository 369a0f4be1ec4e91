package routes

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

const (
	announceEvery = 100 * time.Millisecond
	// While its tasks send outside, a host asks a router for the gateways each refreshEvery. It asks the next after
	// askEvery if there is no answer, and each searchEvery while it has no gateway that is in good standing.
	refreshEvery = time.Second
	askEvery     = 16 * time.Millisecond
	searchEvery  = 100 * time.Millisecond
	// A host that has not asked for idleAfter may have missed a new gateway. It surveys the routers too, unless it has within surveyFor.
	idleAfter = 2 * refreshEvery
	surveyFor = 10 * time.Second
	// keepUnlisted outlasts a router that cannot hear a gateway which the others do.
	keepUnlisted = 5 * time.Second
	// shunFor outlasts the routers' memory of a dead gateway, and the refresh that follows.
	shunFor = 3 * time.Second
	// A gateway keeps its prefixes until goneAfter answers in a row have left it out, and a survey has too.
	goneAfter = 2
)

// Gateways is what a host knows of them. It learns only when asked to choose, so an idle host has no timer.
// Choose, Shun, Echoed and Silent may run in parallel.
type Gateways struct {
	table    *Table
	began    time.Time
	known    []*gateway
	answered time.Time
	before   time.Time // the answer before that

	askAfter atomic.Int64 // since began
	asked    atomic.Int64 // likewise
	woke     atomic.Int64 // likewise, when the host last ceased to be idle
	misses   atomic.Int64 // queries since the last answer
	turn     int          // the router to ask first
	survey   survey

	own      wire.Gateway
	announce timer.Timer
}

type gateway struct {
	wire.Gateway
	listed  time.Time
	missed  int          // answers since then
	shunned atomic.Int64 // until when, since began
	echoed  atomic.Bool  // since it was last shunned
}

// Choose returns the gateway's task that should get a task's packets for an address, or zero. Routers may be cut off from
// a gateway, so zero is final only if two answers in a row have lately had none, and a new or idle host's choice only after
// a second answer, or searchEvery without one. Either also takes a survey. Otherwise a router has been asked.
//
// Longer prefixes come first, since a shorter one may lead to another network. Among equals, gateways that answer come first, then those that answer
// late, and then a rendezvous hash decides. So a loss moves only the lost one's flows.
func (g *Gateways) Choose(now time.Time, sender wire.Sender, from addr.ID, tenant wire.Tenant, to netip.Addr) (task addr.ID, final bool) {
	b, clock := to.As16(), int64(now.Sub(g.began))
	flow := addr.Locator(uint64(from)*0x9e3779b97f4a7c15 ^ binary.BigEndian.Uint64(b[:8])*0xc2b2ae3d27d4eb4f ^ binary.BigEndian.Uint64(b[8:]))
	const listed, late, good, recent, perBit, present = 1, 2, 4, 8, 16, 16 << 8
	bestRank, bestWeight, surveyed := -1, uint64(0), g.surveyed(now)
	for _, k := range g.known {
		rank := k.longestMatch(to) * perBit
		if rank < 0 || !k.Served.Has(tenant) {
			continue
		}
		if clock >= k.shunned.Load() {
			rank += good
		} else if k.echoed.Load() {
			rank += late
		}
		if k.missed < goneAfter {
			rank += recent
		}
		if !k.gone(surveyed) {
			rank += present
		}
		if k.missed <= 0 {
			rank += listed
		}
		if weight := addr.Affinity(flow, k.At); rank > bestRank || rank == bestRank && weight > bestWeight {
			bestRank, bestWeight, task = rank, weight, k.Tasks[uint32(weight)%uint32(len(k.Tasks))]
		}
	}
	age := now.Sub(g.answered)
	if age >= idleAfter && clock-g.asked.Load() >= int64(idleAfter) {
		g.woke.Store(clock)
		g.misses.Store(0) // or an old outage would leave time to ask only one router
	}
	woke := g.began.Add(time.Duration(g.woke.Load()))
	unanswered := g.answered.Before(woke) && now.Sub(woke) >= searchEvery // the routers may all be dead
	final = now.Sub(g.before) < refreshEvery || task != 0 && (!g.before.Before(woke) || min(age, now.Sub(woke)) >= searchEvery)
	if !final || age >= refreshEvery || (task == 0 || bestRank%perBit < recent+good+listed) && age >= searchEvery {
		g.ask(now, sender)
	}
	unproven := woke.Sub(surveyed) >= surveyFor && !unanswered || task == 0 && now.Sub(surveyed) >= refreshEvery
	if unproven || bestRank >= present && bestRank&recent == 0 {
		g.askAll(now, sender)
	}
	return task, final && !unproven
}

// gone reports whether the routers have ceased to hear a gateway.
func (k *gateway) gone(surveyed time.Time) bool {
	return k.missed >= goneAfter && surveyed.After(k.listed)
}

// Stale reports whether no router has named the gateways lately, as on an idle host, or others have yet to confirm that one is gone.
func (g *Gateways) Stale(now time.Time) bool {
	return now.Sub(g.answered) >= refreshEvery || g.surveying(now) ||
		slices.ContainsFunc(g.known, func(k *gateway) bool { return k.missed > 0 && k.missed < goneAfter })
}

func (k *gateway) longestMatch(a netip.Addr) int {
	bits := -1
	for _, p := range k.Prefixes {
		if p.Bits() > bits && p.Contains(a) {
			bits = p.Bits()
		}
	}
	return bits
}

func (g *Gateways) ask(now time.Time, sender wire.Sender) {
	clock, after := int64(now.Sub(g.began)), g.askAfter.Load()
	wait := min(askEvery<<min(g.misses.Load()/4, 6), refreshEvery)
	if clock < after || !g.askAfter.CompareAndSwap(after, clock+int64(wait)) {
		return
	}
	g.asked.Store(clock)
	if router := g.table.Routers.At(g.turn + int(g.misses.Add(1)) - 1); router != 0 {
		sender.Send(router, &wire.GatewayQuery{})
	}
}

// Shun puts a task's gateway last among its equals for a while, since it has drawn no echo for about 32 ms.
func (g *Gateways) Shun(now time.Time, task addr.ID) {
	for _, k := range g.known {
		if slices.Contains(k.Tasks, task) {
			k.echoed.Store(false)
			k.shunned.Store(int64(now.Sub(g.began) + shunFor))
		}
	}
}

// Echoed says that a task has answered after all. A slow network gets every gateway shunned, and this tells the live from the dead.
func (g *Gateways) Echoed(task addr.ID) {
	for _, k := range g.known {
		if slices.Contains(k.Tasks, task) {
			k.echoed.Store(true)
		}
	}
}

// Silent reports whether a task's gateway has been put last, and has not answered since.
func (g *Gateways) Silent(now time.Time, task addr.ID) bool {
	return slices.ContainsFunc(g.known, func(k *gateway) bool {
		return slices.Contains(k.Tasks, task) && int64(now.Sub(g.began)) < k.shunned.Load() && !k.echoed.Load()
	})
}

func (g *Gateways) receive(now time.Time, from addr.Locator, m *wire.Gateways) {
	if m.Old {
		return
	}
	for _, heard := range m.List {
		i := slices.IndexFunc(g.known, func(k *gateway) bool { return k.At == heard.At })
		if i < 0 {
			i, g.known = len(g.known), append(g.known, new(gateway))
		}
		k := g.known[i]
		if k.listed, k.missed = now, -1; !slices.Equal(k.Tasks, heard.Tasks) { // it is new, or has restarted
			k.Gateway = heard.Clone()
			k.shunned.Store(0)
		}
		k.Served = heard.Served.Clone() // a router of release 0.4 left them out
	}
	if m.More {
		return
	}
	for _, k := range g.known {
		if k.missed++; k.missed == 0 {
			k.listed = now // an earlier part may have had it
		}
	}
	g.survey.note(now, from, g.table.Routers.All())
	surveyed := g.surveyed(now)
	g.known = slices.DeleteFunc(g.known, func(k *gateway) bool { return k.gone(surveyed) && now.Sub(k.listed) > keepUnlisted })
	// Routers take turns, since this one may miss a gateway that the host has never heard of.
	g.turn += int(g.misses.Swap(0))
	g.before, g.answered = g.answered, now
	g.askAfter.Store(0)
}

// Serves reports whether this host is a gateway for a tenant.
func (g *Gateways) Serves(tenant wire.Tenant) bool { return g.own.At != 0 && g.own.Served.Has(tenant) }

// Announce makes this host a gateway, for as long as it runs. It keeps the slices.
func (g *Gateways) Announce(now time.Time, tasks []addr.ID, prefixes []netip.Prefix, served wire.Served) {
	t := g.table
	g.own = wire.Gateway{At: t.cfg.Self, Tasks: tasks, Prefixes: prefixes, Served: served}
	g.announce.Fire = func(now time.Time) {
		for _, router := range t.Routers.All() {
			t.cfg.Sender.Send(router, &g.own)
		}
		t.timers.Set(&g.announce, now.Add(announceEvery))
	}
	g.announce.Fire(now)
}
