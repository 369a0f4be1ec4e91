package router

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// silentAfter is three missed heartbeats or statuses. The next beat notices, within 115 ms in all.
	silentAfter = 90 * time.Millisecond
	// outage is a silence too long to be put down to a slow or lossy network.
	outage = 500 * time.Millisecond
	// forgetAfter is how long a router that the store does not list is remembered after its last word.
	forgetAfter = 5 * time.Second
	// maxPeers bounds the routers that are met without being listed.
	maxPeers = 256
)

// A peer is a replica or another router.
type peer struct {
	locator addr.Locator
	replica bool

	// Its last word.
	heard   time.Time
	applied addr.Revision
	current bool // it has caught up itself
	leader  bool
	backing backing
	process wire.Process // a router's

	pinged, ponged time.Time // as a relay

	// Its record as a source.
	failures int // in a row
	retryAt  time.Time
}

func (p *peer) inReach(now time.Time) bool {
	return !p.heard.IsZero() && now.Sub(p.heard) < silentAfter
}

// doubled returns d, doubled for each failure in a row, up to a limit.
func (p *peer) doubled(d, limit time.Duration) time.Duration {
	return min(d<<min(p.failures, 16), limit)
}

// A peerSet holds the replicas, the routers that the store lists, and those that have made themselves
// known. The last is how a router with an empty disk finds its peers while the store is away.
type peerSet struct {
	self addr.Locator
	all  []*peer // replicas first, then in the order met
	byID map[addr.Locator]*peer
}

func newPeerSet(self addr.Locator, replicas []addr.Locator) peerSet {
	s := peerSet{self: self, byID: make(map[addr.Locator]*peer)}
	for _, l := range replicas {
		s.add(l).replica = true
	}
	return s
}

func (s *peerSet) add(l addr.Locator) *peer {
	p := &peer{locator: l}
	s.all, s.byID[l] = append(s.all, p), p
	return p
}

func (s *peerSet) find(l addr.Locator) *peer { return s.byID[l] }

// meet is find, but adds a router that is new if there is room.
func (s *peerSet) meet(l addr.Locator) *peer {
	p := s.find(l)
	if p == nil && l != s.self && len(s.all) < maxPeers {
		p = s.add(l)
	}
	return p
}

// list adds the routers that the store lists, which are sorted, and forgets others that have gone quiet.
func (s *peerSet) list(now time.Time, routers []addr.Locator) {
	s.all = slices.DeleteFunc(s.all, func(p *peer) bool {
		if _, listed := slices.BinarySearch(routers, p.locator); listed || p.replica || now.Sub(p.heard) < forgetAfter {
			return false
		}
		delete(s.byID, p.locator)
		return true
	})
	for _, l := range routers {
		if l != s.self && s.find(l) == nil {
			s.add(l)
		}
	}
}

func (s *peerSet) hasRouters() bool { return len(s.all) > 0 && !s.all[len(s.all)-1].replica }

func (s *peerSet) anyAhead(now time.Time, applied addr.Revision) bool {
	return slices.ContainsFunc(s.all, func(p *peer) bool { return p.applied > applied && p.inReach(now) })
}

var ping, pong = &wire.Ping{}, &wire.Ping{Reply: true}

// relays appends the serving routers that are not behind the given revision, and that answer the pings which it sends
// them. Their statuses alone would not show a one-way cut, which would swallow every packet.
func (s *peerSet) relays(dst []addr.Locator, now time.Time, applied addr.Revision, sender wire.Sender) []addr.Locator {
	for _, p := range s.all {
		if p.replica || !p.current || p.applied < applied || !p.inReach(now) {
			continue
		}
		if now.Sub(p.pinged) >= beatEvery {
			p.pinged = now
			sender.Send(p.locator, ping)
		}
		if now.Sub(p.ponged) < silentAfter {
			dst = append(dst, p.locator)
		}
	}
	return dst
}
