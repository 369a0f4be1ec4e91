package driver

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// A gateway is safe to switch off only while others pass all its prefixes. Only routers know those, so the leader asks.
// It also asks the others themselves, since a router that was paused takes a dead gateway's queued words for new.

const (
	// gatewayDoubt is how long routers' answers may still name a gateway that died before the drain began.
	gatewayDoubt = wire.GatewayLife + 100*time.Millisecond
	// gatewayFresh is how long an answer stands.
	gatewayFresh = 500 * time.Millisecond
)

type heardGateway struct {
	prefixes []netip.Prefix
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
		l.gateways[g.At] = heardGateway{slices.Clone(g.Prefixes), now, l.gateways[g.At].answered}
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
// while it is too early to tell.
func (r *drainer) gatewayNeeded(now time.Time, s *source) (why Wait, needed bool) {
	h, settled := s.host, s.emptied.Add(gatewayDoubt)
	if h.Off || !h.IsGateway() {
		return Wait{}, false
	}
	recent := func(heard time.Time) bool { return heard.After(settled) && now.Sub(heard) < gatewayFresh }
	passes := func(at addr.Locator) []netip.Prefix {
		if g := r.gateways[at]; recent(g.at) {
			return g.prefixes
		}
		return nil
	}
	// A gateway with a wider prefix may filter, or lack this one's NAT.
	covered := func(p netip.Prefix) bool {
		for at, g := range r.gateways {
			if r.standIn(at) != nil && recent(g.answered) && slices.Contains(passes(at), p) {
				return true
			}
		}
		return false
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
		why.Detail = fmt.Sprintf("outside connections need gateway %q for %v; start or uncordon another with that prefix, or stop this one to end them", h.Name, alone[0])
	}
	if tasks := r.m.ListedOn(h); len(tasks) > 0 {
		why.Task, why.Tasks = tasks[0], len(tasks)
	}
	why.Host = h.Name
	return why, true
}

// gatewayWaits returns what keeps the drain's gateways from being safe.
func (r *drainer) gatewayWaits(now time.Time) (all []Wait) {
	for i, id := range r.drain.Hosts {
		if r.drain.Stages[i] != state.Empty {
			continue
		}
		if why, _ := r.gatewayNeeded(now, r.source(id)); why.Obstacle != 0 {
			all = append(all, why)
		}
	}
	return all
}
