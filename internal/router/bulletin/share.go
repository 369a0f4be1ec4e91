package bulletin

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// A share says which hosts are this router's. Each belongs to the live router that ranks first for it, so
// the others take over a dead router's hosts with no agreement but the list. Those of its zone come first, so the loss of a
// zone costs the hosts of the others no subscription.
type share struct {
	live     []addr.Locator // as of when this router was last among them
	serving  bool           // it is among them now
	sharedAt time.Time      // when either last changed
	reassign bool
	zoneOf   func(addr.Locator) string // set whenever others is

	// others has each host that is not this router's under a live router that outranks it, so a router that leaves costs
	// a look at its own hosts only. Hosts that have gone or registered again are not struck out, only counted in filed.
	others map[addr.Locator][]addr.Locator
	filed  int
}

// Share names the routers that are sending bulletins, sorted.
func (p *Publisher) Share(now time.Time, live []addr.Locator) {
	serving := slices.Contains(live, p.self)
	if !p.serving && len(p.live) > 0 && now.Sub(p.sharedAt) >= settle {
		p.dropShare()
	}
	if serving != p.serving {
		p.serving, p.sharedAt = serving, now
	}
	if serving && !slices.Equal(live, p.live) {
		p.live, p.reassign, p.sharedAt = append(p.live[:0], live...), true, now
	}
}

func (p *Publisher) dropShare() {
	p.readers, p.listing = readers{byHost: map[addr.Locator]*reader{}}, nil
	p.share = share{sharedAt: p.sharedAt}
}

// claim reports whether a host is this router's, and otherwise files it under its owner.
func (p *Publisher) claim(host addr.Locator) bool {
	zone := p.zoneOf(host)
	owner, best, near := addr.Locator(0), uint64(0), false
	for _, r := range p.live {
		affinity, inZone := addr.Affinity(host, r), zone != "" && p.zoneOf(r) == zone
		if (inZone && !near) || (inZone == near && affinity >= best) {
			owner, best, near = r, affinity, inZone
		}
	}
	if owner != p.self {
		p.others[owner] = append(p.others[owner], host)
		p.filed++
	}
	return owner == p.self
}

// admit takes a host that has just registered, and is not a reader.
func (p *Publisher) admit(host addr.Locator) {
	if p.others != nil && p.claim(host) { // without them, assign has yet to look at every host
		p.add(host, p.archive.latest())
	}
}

// rezone follows a ZoneSet.
func (p *Publisher) rezone(c feed.Change) {
	r := p.byHost[c.Locator]
	switch {
	case c.Host() == 0 || p.others == nil:
		p.others, p.filed, p.reassign = nil, 0, true
		p.relist()
	case p.claim(c.Locator):
		if r == nil {
			r = p.add(c.Locator, p.archive.latest())
		}
		p.list(r, prompt)
	case r != nil:
		p.remove(r)
	}
}

// nearFirst returns the routers that a host is told of, and how many of the first are in its zone.
func nearFirst(state *feed.State, host addr.Locator) (routers []addr.Locator, near uint8) {
	all, zone := state.Routers(), state.Zone(host)
	all = all[:min(len(all), wire.MaxRouters)]
	if zone == "" {
		return all, 0
	}
	routers = slices.Clone(all)
	for i, r := range all {
		if state.Zone(r) == zone {
			routers[i], routers[near] = routers[near], r
			near++
		}
	}
	return routers, near
}

// forgetStale bounds what hosts that come and go leave in others.
func (s *share) forgetStale(hosts int) {
	if s.filed > 2*hosts {
		s.others, s.filed, s.reassign = nil, 0, true
	}
}

// assign works out this router's share of the hosts. A host that it gains starts at the
// router's own place, and asks for anything before that which it lacks.
func (p *Publisher) assign(state *feed.State) {
	p.reassign, p.zoneOf = false, state.Zone
	unclaimed := state.Hosts()
	if p.others == nil {
		p.others = make(map[addr.Locator][]addr.Locator)
	} else {
		unclaimed = p.orphans(unclaimed)
	}
	var lost []*reader
	for r := range p.all() {
		if !p.claim(r.host) {
			lost = append(lost, r)
		}
	}
	p.remove(lost...)
	for _, host := range unclaimed {
		if p.byHost[host] == nil && p.claim(host) {
			r := p.add(host, p.archive.latest())
			if state.Unreachable(host) {
				r.group.absent |= r.bit
			} else {
				p.list(r, prompt)
			}
		}
	}
}

// orphans takes out the hosts that are filed under routers that have left, and returns those that still exist, sorted.
func (s *share) orphans(all []addr.Locator) (hosts []addr.Locator) {
	for router, filed := range s.others {
		if !slices.Contains(s.live, router) {
			hosts = append(hosts, filed...)
			s.filed -= len(filed)
			delete(s.others, router)
		}
	}
	slices.Sort(hosts)
	return slices.DeleteFunc(slices.Compact(hosts), func(host addr.Locator) bool {
		_, exists := slices.BinarySearch(all, host)
		return !exists
	})
}
