package driver

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/presence"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// A host that has left a repeated question unanswered for relayAfter is also asked by way of other nodes, since only
// its path to the leader may have failed. See journal/relayed-orders.md.
const relayAfter = 100 * time.Millisecond

// sendToHost always tries the direct path, so that a relay ends when that heals.
func (l *leader) sendToHost(host addr.Locator, m wire.Message) {
	l.sender.Send(host, m)
	if via := l.relays[host]; via != 0 {
		l.sendVia(via, host, m)
	}
}

func (l *leader) sendVia(via, host addr.Locator, m wire.Message) {
	if relay := wire.NewRelay(host, m); relay != nil {
		l.sender.Send(via, relay)
	}
}

// seekRelay probes a host that is slow to answer through a replica, a router and a host, each the next of its kind. Once
// the host is unreachable, one of them will do, since most such hosts are dead.
func (l *leader) seekRelay(now time.Time, k *link, probe wire.Message) {
	if k.asked.IsZero() || now.Sub(k.asked) < relayAfter {
		return
	}
	followers := slices.DeleteFunc(slices.Clone(l.log.Members()), func(at addr.Locator) bool { return at == l.self })
	kinds, turn := [][]addr.Locator{followers, l.m.Feed().Routers(), l.neighbour(k)}, k.tries
	if k.unreachable {
		kinds, turn = kinds[turn%len(kinds):][:1], turn/len(kinds)
	}
	for _, nodes := range kinds {
		if len(nodes) > 0 {
			l.sendVia(nodes[turn%len(nodes)], k.host.Locator, probe)
		}
	}
}

// neighbour returns at most one host that answers, of the same rack if it can, since that shares the least of the path.
func (l *leader) neighbour(k *link) []addr.Locator {
	const looks = 4
	for _, hosts := range [][]*state.Host{l.m.Rack(k.host.Rack), l.m.Hosts()} {
		first := l.rand.IntN(len(hosts))
		for i := range looks {
			if h := hosts[(first+i)%len(hosts)]; h != k.host && !h.Off && !h.Suspect {
				return []addr.Locator{h.Locator}
			}
		}
	}
	return nil
}

// unwrap returns a message as its author sent it. A replica that does not lead may be the relay.
func (d *Driver) unwrap(now time.Time, from addr.Locator, m wire.Message) (addr.Locator, wire.Message) {
	if d.leader == nil {
		d.relay.Pass(d.sender, from, m)
		return from, m
	}
	author, old := from, wire.IsOld(m)
	if relay, ok := m.(*wire.Relay); ok {
		if carried := relay.Carried(); presence.ForLeader(carried) {
			author, m = relay.Host, carried
		}
	}
	if kind := m.Type(); !old && (kind == wire.TypeReport || kind == wire.TypeHoldings) {
		d.leader.notePath(now, author, from)
	}
	return author, m
}

// notePath follows the way by which a host's report or account came.
func (l *leader) notePath(now time.Time, host, via addr.Locator) {
	delete(l.relays, host)
	h := l.m.HostAt(host)
	if h == nil {
		return
	}
	switch k := l.links.of(h.ID); {
	case via == host && k != nil:
		k.heardDirectly = now
	case via == host:
	case k != nil && now.Sub(k.heardDirectly) < relayAfter:
		l.contact(now, h) // or it would go on taking the relay for the leader
	default:
		l.relays[host] = via
		l.stats.RelayedReports++
	}
}
