package agent

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// leadFor spans the longest gap between a stream's retransmissions.
	leadFor = 2 * time.Second
	// maxLeads is how many tasks a generation of leads holds. Two take about 1 MiB.
	maxLeads = 4096
)

// A lead is where a task was last said to be, for when the cache has no entry and routers are no help. It is
// not a mapping: a miss still goes to a router, and the lead gets only a twin, which has no stamp and which a
// host without the task drops.
type lead struct {
	host    addr.Locator
	version addr.Revision
	at      time.Time
	// redirected means that a router has placed the task, and yet it misses again. That router may be cut off
	// from the task's host, and a small cache may never keep the entry that gets round it.
	redirected bool
}

// leads are kept in two generations, so that no busy task displaces the lead of one that speaks once a second.
type leads struct {
	young, old map[addr.ID]lead
	born       time.Time
}

func (s *leads) find(now time.Time, id addr.ID) (lead, bool) {
	l, ok := s.young[id]
	if !ok {
		l, ok = s.old[id]
	}
	return l, ok && now.Sub(l.at) < leadFor
}

// noteLead follows an attempt to cache the mapping. A cache that keeps all it is given needs no leads.
func (a *Agent) noteLead(now time.Time, m addr.Mapping, host addr.Locator, redirected bool) {
	if m.Version == 0 || a.cache.Evictions() == 0 && a.cache.Peek(m.ID) != nil {
		return
	}
	s := &a.leads
	if l, ok := s.find(now, m.ID); ok {
		if m.Version < l.version {
			return
		}
		redirected = redirected || l.redirected
	}
	if len(s.young) == maxLeads || now.Sub(s.born) >= leadFor {
		s.young, s.old, s.born = map[addr.ID]lead{}, s.young, now
	}
	s.young[m.ID] = lead{host, m.Version, now, redirected}
}

// followLead is for one of this host's own packets that has no route.
func (a *Agent) followLead(now time.Time, m *wire.Data, routerAnswers bool) {
	l, ok := a.leads.find(now, m.Dst)
	if !ok || l.host == 0 || routerAnswers && !l.redirected {
		return
	}
	m.Flags |= wire.FlagTwin
	a.stats.Twins++
	a.cfg.Sender.Send(l.host, m)
}
