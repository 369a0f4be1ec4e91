package driver

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// A gateway is safe to switch off only while others pass all its prefixes, for all its tenants. Only routers know those, so the leader asks.
// It also asks the others themselves, since a router that was paused takes a dead gateway's queued words for new.

const (
	// gatewayDoubt is how long routers' answers may still name a gateway that died before the drain began.
	gatewayDoubt = wire.GatewayLife + 100*time.Millisecond
	// gatewayFresh is how long an answer stands.
	gatewayFresh = 500 * time.Millisecond
	standInPoll  = 100 * time.Millisecond
)

type heardGateway struct {
	prefixes []netip.Prefix
	served   wire.Served
	at       time.Time // when a router last listed it
	answered time.Time // when it last reported to this leader, whose link to it does not last
}

func (l *leader) askForGateways(now time.Time) {
	for r := range l.answerable(now) {
		l.sender.Send(r.locator, &wire.GatewayQuery{})
	}
	for _, at := range slices.Sorted(maps.Keys(l.gateways)) {
		if h := l.standIn(at); h != nil {
			l.contact(now, h)
		}
	}
}

// standIn returns the gateway at a locator, if it is meant to stay. One that is cordoned may be switched off too.
func (l *leader) standIn(at addr.Locator) *state.Host {
	if h := l.m.HostAt(at); h != nil && !h.Off && !h.Cordoned {
		return h
	}
	return nil
}

func (l *leader) hearGateways(now time.Time, m *wire.Gateways) {
	if m.Old {
		return
	}
	for at, g := range l.gateways {
		if now.Sub(g.at) >= gatewayFresh {
			delete(l.gateways, at)
		}
	}
	for _, g := range m.List {
		l.gateways[g.At] = heardGateway{slices.Clone(g.Prefixes), g.Served.Clone(), now, l.gateways[g.At].answered}
	}
}

// gatewayAnswered takes a report from any host.
func (l *leader) gatewayAnswered(now time.Time, from addr.Locator) {
	if g, ok := l.gateways[from]; ok {
		g.answered = now
		l.gateways[from] = g
	}
}

// gatewayNeeded reports whether an emptied host is a gateway that outside connections may need. It gives no reason
// while it is too early to tell. The hosts that are leaving count as cordoned.
func (l *leader) gatewayNeeded(now time.Time, h *state.Host, since time.Time, leaving ...state.HostID) (why Wait, needed bool) {
	settled := since.Add(gatewayDoubt)
	if h.Off || !h.IsGateway() {
		return Wait{}, false
	}
	recent := func(heard time.Time) bool { return heard.After(settled) && now.Sub(heard) < gatewayFresh }
	passes := func(at addr.Locator) []netip.Prefix {
		if g := l.gateways[at]; recent(g.at) {
			return g.prefixes
		}
		return nil
	}
	// A gateway with a wider prefix may filter, or lack this one's NAT.
	covered := func(p netip.Prefix) bool {
		var others []wire.Served
		for at, g := range l.gateways {
			other := l.standIn(at)
			if stays := other != nil && !slices.Contains(leaving, other.ID); stays && recent(g.answered) && slices.Contains(passes(at), p) {
				others = append(others, g.served)
			}
		}
		return l.gateways[h.Locator].served.CoveredBy(others)
	}
	own := passes(h.Locator)
	switch alone := slices.DeleteFunc(slices.Clone(own), covered); {
	case own != nil && len(alone) == 0:
		return Wait{}, false
	case now.Sub(settled) < gatewayFresh:
		return Wait{}, true
	case own == nil:
		why.Obstacle = HungHost
		why.Detail = fmt.Sprintf("no router hears gateway %q, so its prefixes may have no other; bring it back, or state that it is off", h.Name)
	default:
		why.Obstacle = NoTarget
		why.Detail = fmt.Sprintf("outside connections need gateway %q for %v; start or uncordon another with that prefix for its tenants, or stop this one to end them", h.Name, alone[0])
	}
	if tasks := l.m.ListedOn(h); len(tasks) > 0 {
		why.Task, why.Tasks = tasks[0], len(tasks)
	}
	why.Host = h.Name
	return why, true
}

// CheckGateways is a dry run's step: it says what would keep some gateways from being safe, if they were drained together.
// Call it every 100 ms or so, with the time of the first call, until it is sure.
func (d *Driver) CheckGateways(now, since time.Time, leaving []state.HostID) (obstacles []string, sure bool, err error) {
	l := d.leader
	if l == nil || l.began.After(since) {
		return nil, false, replica.ErrNotLeader
	}
	for _, id := range leaving {
		h := d.m.Host(id)
		if h == nil {
			continue
		}
		if why, needed := l.gatewayNeeded(now, h, since, leaving...); why.Obstacle != 0 {
			obstacles = append(obstacles, why.Detail)
		} else if needed {
			l.askForGateways(now)
			return nil, false, nil
		}
	}
	return obstacles, true, nil
}

// gatewayWaits returns what keeps the drain's gateways from being safe.
func (r *drainer) gatewayWaits(now time.Time) (all []Wait) {
	for i, id := range r.drain.Hosts {
		if r.drain.Stages[i] != state.Empty {
			continue
		}
		s := r.source(id)
		if why, _ := r.gatewayNeeded(now, s.host, s.emptied); why.Obstacle != 0 {
			all = append(all, why)
		}
	}
	return all
}

// watchStandIns follows a running gateway for as long as it is called safe, and takes that back if it is needed again.
func (l *leader) watchStandIns(now time.Time, h *state.Host, since time.Time) {
	watched := func() bool { return h.Safe && !h.Off && h.IsGateway() }
	if !watched() {
		return
	}
	poll := new(timer.Timer)
	poll.Fire = func(now time.Time) {
		again := func(now time.Time, _ state.Outcome, _ error) { l.timers.Set(poll, now.Add(standInPoll)) }
		switch why, _ := l.gatewayNeeded(now, h, since); {
		case !watched():
		case why.Obstacle == NoTarget:
			l.propose(&state.GatewayNeeded{Host: h.ID, Incarnation: h.Incarnation}, again)
		default:
			l.askForGateways(now)
			l.timers.Set(poll, now.Add(standInPoll))
		}
	}
	l.timers.Set(poll, now)
}
