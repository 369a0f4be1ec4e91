package agent

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// leadFor spans the longest gap between a stream's retransmissions.
	leadFor = 2 * time.Second
	// maxLeads is how many a generation holds. Two take about 1 MiB.
	maxLeads = 4096
)

// A lead is where a task was last said to be, for when the cache and the routers are no help. It is not a mapping:
// the packet still goes to a router, and the lead gets only a twin, which a host without the task drops.
type lead struct {
	host    addr.Locator
	version addr.Revision
	at      time.Time
	// routed means that a router has placed the task, and yet the next packet needs one again. That router may be
	// cut off from the task's host, and this host may never get or keep the entry that gets round it.
	routed bool
}

// A task has one lead to its host, and one to the target of its open move.
type leadKey struct {
	id     addr.ID
	moving bool
}

// leads are kept in two generations, so that no busy task displaces the lead of one that speaks once a second.
type leads struct {
	young, old map[leadKey]lead
	born       time.Time
}

func (s *leads) find(now time.Time, key leadKey) (lead, bool) {
	l, ok := s.young[key]
	if !ok {
		l, ok = s.old[key]
	}
	return l, ok && now.Sub(l.at) < leadFor
}

func (s *leads) note(key leadKey, l lead) {
	if last, ok := s.find(l.at, key); ok {
		if l.version < last.version {
			return
		}
		l.routed = l.routed || last.routed
	}
	if len(s.young) == maxLeads || l.at.Sub(s.born) >= leadFor {
		s.young, s.old, s.born = map[leadKey]lead{}, s.young, l.at
	}
	s.young[key] = l
}

// backUp follows an attempt to cache a mapping, and keeps a lead if the cache has refused it or may soon evict it.
func (a *Agent) backUp(now time.Time, m addr.Mapping, host addr.Locator, routed bool) {
	if m.Version != 0 && (a.cache.Room() < maxLeads || a.cache.Peek(m.ID) == nil) {
		a.leads.note(leadKey{id: m.ID}, lead{host, m.Version, now, routed})
	}
}

func (a *Agent) receiveLeads(now time.Time, m *wire.Hints) {
	for _, h := range m.Hints {
		a.leads.note(leadKey{h.ID, m.Kind == wire.Moving}, lead{h.Locator, h.Version, now, true})
		a.twinLead(now, h.ID)
	}
}

// twinLead treats a cached task's lead to an open move as the news of its begin. The entry itself may raise no
// suspicion, though its host has come back without the task.
func (a *Agent) twinLead(now time.Time, id addr.ID) {
	if l, ok := a.leads.find(now, leadKey{id, true}); ok {
		a.addTwin(now, id, l.host, l.version)
	}
}

// followLead is for one of this host's own packets whose route is missing or suspect.
func (a *Agent) followLead(now time.Time, m *wire.Data, r route, t *trip, routerAnswers bool) {
	for _, moving := range [...]bool{false, true} {
		if l, ok := a.leads.find(now, leadKey{m.Dst, moving}); ok && l.host != 0 && l.version > r.Version && (l.routed || !routerAnswers) {
			a.sendTwin(l.host, m, t)
		}
	}
}
