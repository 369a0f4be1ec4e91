package driver

import (
	"slices"
	"time"

	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// A host is called unreachable after a few relays have been tried, which costs it no task. Before it loses any for its
// silence, it is asked by way of every other host. See journal/relayed-orders.md.
const (
	// searchStep relays are tried in one turn of a link, so that orders to other hosts pass in between.
	searchStep = 32
	// Each host is tried searchRounds times, since a datagram may be lost, as far as searchRepeats more datagrams allow.
	searchRounds, searchRepeats = 3, 4096
	// searchPatience is the wait for an answer by the last relay.
	searchPatience = hostSilence
)

// A relaySearch is a link's way through the other hosts.
type relaySearch struct {
	left  int
	ended time.Time
}

// An inquest holds a SwitchOff that demands silence until its hosts have been searched for.
type inquest struct {
	*call
	links []*link
}

// openInquest holds a call that needs an inquest, and reports whether it has dealt with the call.
func (l *leader) openInquest(now time.Time, c *call) bool {
	op, is := c.cmd.Op().(*state.SwitchOff)
	if !is || !op.IfSilent {
		return false
	}
	q := &inquest{call: c}
	for _, h := range op.AtRisk(l.m) {
		q.links = append(q.links, l.link(now, h))
	}
	if q.links == nil {
		return false
	}
	if n := len(l.m.Hosts()); q.answered() == nil {
		for _, k := range q.links {
			if k.search.left == 0 && now.Sub(k.search.ended) >= recheckEvery { // or it is that of an earlier attempt
				k.search.left = min(searchRounds*n, n+searchRepeats)
				l.contact(now, k.host)
			}
		}
	}
	l.inquests = append(l.inquests, q)
	l.queuedBytes += c.cmd.Size()
	l.endInquests(now)
	return true
}

// answered returns one of the hosts that is not silent, or nil.
func (q *inquest) answered() *state.Host {
	for _, k := range q.links {
		if !k.host.Off && (!k.current() || !k.unreachable) {
			return k.host
		}
	}
	return nil
}

// searchOn sends a probe by way of the next few hosts.
func (l *leader) searchOn(now time.Time, k *link, probe wire.Orders) {
	probe.Orders = nil
	hosts := l.m.Hosts()
	for range min(k.search.left, searchStep) {
		k.search.left--
		if via := hosts[k.search.left%len(hosts)]; via != k.host && !via.Off && !via.Unreachable {
			l.sendVia(via.Locator, k.host.Locator, &probe)
			l.budget--
		}
	}
	if k.search.ended = now; k.search.left > 0 {
		l.contact(now, k.host)
	}
}

// endInquests decides the calls that need wait no longer.
func (l *leader) endInquests(now time.Time) {
	sought := func(k *link) bool {
		return k.current() && (k.search.left > 0 || now.Sub(k.search.ended) < searchPatience)
	}
	l.inquests = slices.DeleteFunc(l.inquests, func(q *inquest) bool {
		deposed, stale := l.m.Stale(q.cmd.Origin().Term)
		switch h := q.answered(); {
		case q.place == nil: // cancelled
		case stale:
			l.refuse(now, q.call, deposed)
		case h != nil:
			l.refuse(now, q.call, state.NotSilent(h))
		case slices.ContainsFunc(q.links, sought):
			l.wakeAt(&l.recheck, now.Add(recheckWait))
			return false
		default:
			l.enqueueCall(now, q.call)
		}
		l.queuedBytes -= q.cmd.Size()
		return true
	})
}
