package agent

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// leadFor spans the longest gap between a stream's retransmissions.
const leadFor = 2 * time.Second

// A lead is where a task was last said to be, for when the cache has no entry and routers are no help. It is
// not a mapping: a miss still goes to a router, and the lead gets only a twin, which has no stamp and which a
// host without the task drops.
type lead struct {
	id      addr.ID
	host    addr.Locator
	version addr.Revision
	at      time.Time
	// redirected means that a router has placed the task, and yet it misses again. That router may be cut off
	// from the task's host, and a small cache may never keep the entry that gets round it.
	redirected bool
}

// leads are kept by hash. A collision costs a twin.
type leads [32]lead

func (s *leads) slot(id addr.ID) *lead { return &s[addr.Mix(0, uint64(id))%uint64(len(s))] }

func (s *leads) note(now time.Time, m addr.Mapping, host addr.Locator, redirected bool) {
	l := s.slot(m.ID)
	if l.id == m.ID && now.Sub(l.at) < leadFor {
		if m.Version < l.version {
			return
		}
		redirected = redirected || l.redirected
	}
	*l = lead{m.ID, host, m.Version, now, redirected}
}

// followLead is for one of this host's own packets that has no route.
func (a *Agent) followLead(now time.Time, m *wire.Data, routerAnswers bool) {
	l := a.leads.slot(m.Dst)
	if l.id != m.Dst || l.host == 0 || now.Sub(l.at) >= leadFor || routerAnswers && !l.redirected {
		return
	}
	m.Flags |= wire.FlagTwin
	a.stats.Twins++
	a.cfg.Sender.Send(l.host, m)
}
