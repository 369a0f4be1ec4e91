package driver

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// A host that has left a repeated question unanswered for relayAfter is also asked by way of other nodes, since only
// its path to the leader may have failed. See journal/relayed-orders.md.
const relayAfter = 100 * time.Millisecond

// sendOrders always tries the direct path, so that a relay ends when that heals.
func (l *leader) sendOrders(k *link, m *wire.Orders) {
	l.sender.Send(k.host.Locator, m)
	if via := l.relays[k.host.Locator]; via != 0 {
		l.sender.Send(via, wire.NewRelay(k.host.Locator, m))
	}
}

// seekRelay probes a host that is slow to answer through a replica, a router and a host, each the next of its kind. Once
// the host is unreachable, one of them will do, since most such hosts are dead.
func (l *leader) seekRelay(now time.Time, k *link, probe *wire.Orders) {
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
			l.sender.Send(nodes[turn%len(nodes)], wire.NewRelay(k.host.Locator, probe))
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

// receiveReport takes a Report, or a Relay. A replica that does not lead may be the relay.
func (d *Driver) receiveReport(now time.Time, from addr.Locator, m wire.Message) {
	l := d.leader
	if l == nil {
		d.relay.Pass(d.sender, from, m)
		return
	}
	host := from
	if relay, ok := m.(*wire.Relay); ok {
		host, m = relay.Host, relay.Carried()
	}
	report, ok := m.(*wire.Report)
	switch {
	case !ok:
		return
	case report.Old:
	case host == from || d.m.HostAt(host) == nil:
		delete(l.relays, host)
	default:
		l.relays[host] = from
		d.stats.RelayedReports++
	}
	l.takeReport(now, host, report)
}
