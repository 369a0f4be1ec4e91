package router

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// A router that has just started has heard every gateway by gatewayWarmUp.
	gatewayWarmUp = 250 * time.Millisecond
	maxGateways   = 256
)

// gateways are those that a router has heard lately. Nothing stores them, so they need no majority.
type gateways struct {
	since time.Time
	beat  time.Time
	heard []heardGateway // in order of locator
}

type heardGateway struct {
	wire.Gateway
	at time.Time
}

// expire comes at each beat. A router that has stalled has heard nobody meanwhile, and so is as good as new.
func (g *gateways) expire(now time.Time) {
	if !g.beat.IsZero() && now.Sub(g.beat) > wire.GatewayLife/2 {
		g.since = now
	}
	g.beat = now
	g.heard = slices.DeleteFunc(g.heard, func(h heardGateway) bool { return now.Sub(h.at) > wire.GatewayLife })
}

func (g *gateways) hear(now time.Time, from addr.Locator, m *wire.Gateway) {
	if m.Old || m.At != from {
		return
	}
	h := heardGateway{m.Clone(), now}
	switch i, known := slices.BinarySearchFunc(g.heard, from, func(h heardGateway, l addr.Locator) int { return cmp.Compare(h.At, l) }); {
	case known:
		g.heard[i] = h
	case len(g.heard) < maxGateways:
		g.heard = slices.Insert(g.heard, i, h)
	}
}

// answer says nothing while the router is new, since a host would send a missing gateway's packets by a shorter prefix.
func (g *gateways) answer(now time.Time, sender wire.Sender, to addr.Locator) {
	if now.Sub(g.since) < gatewayWarmUp {
		return
	}
	m, size := &wire.Gateways{More: true}, 0
	for _, h := range g.heard {
		if size += h.Size(); size > wire.MaxGateways {
			sender.Send(to, m)
			m.List, size = nil, h.Size()
		}
		m.List = append(m.List, h.Gateway)
	}
	m.More = false
	sender.Send(to, m)
}
