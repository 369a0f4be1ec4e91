package path

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// detourBurst is how far a router's requests, which leave together, may overtake each other.
const detourBurst = 50 * time.Millisecond

// passDetour carries the feed between a router and a source that it is cut off from. A request draws a far larger
// reply, so a replay is not passed on.
func (p *Path) passDetour(now time.Time, from addr.Locator, m *wire.Detour) {
	if !m.Old {
		p.detoured = now
	}
	switch {
	case now.Sub(p.detoured) > detourBurst:
	case !m.Reply && m.Source != p.self: // a host at a former source's address would send to itself for ever
		control{p}.Send(m.Source, m)
		// A router with no table knows only the hosts that call it, and this one may be cut off from the source too.
		if from == m.Router && m.Revision == 0 {
			if other := p.acquaintance(); other != 0 {
				control{p}.Send(other, m)
			}
		}
	case m.Reply && from == m.Source:
		control{p}.Send(m.Router, m)
	}
}

// answerPing also tells a router whether this host would name it to a store that has lost its history.
func (p *Path) answerPing(from addr.Locator, m *wire.Ping) {
	if m.Reply {
		return
	}
	reply := &wire.Ping{Reply: true}
	if slices.Contains(p.routes.Routers.All(), from) {
		reply.Process = m.Process
	}
	control{p}.Send(from, reply)
}

// acquaintances are some nodes that have been heard from, by hash.
type acquaintances [32]addr.Locator

func (a *acquaintances) add(node addr.Locator) { a[addr.Mix(0, uint64(node))%uint64(len(a))] = node }

// acquaintance draws one of the other hosts that this one has heard from, or returns zero.
func (p *Path) acquaintance() addr.Locator {
	hosts := slices.Clone(p.met[:])
	for _, l := range p.lanes {
		hosts = append(hosts, l.met[:]...)
	}
	hosts = slices.DeleteFunc(hosts, func(node addr.Locator) bool {
		return node == 0 || node == p.self || slices.Contains(p.routes.Routers.All(), node)
	})
	if len(hosts) == 0 {
		return 0
	}
	return hosts[p.rand.IntN(len(hosts))]
}
