package driver

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// hearZone records a node's zone, if that is news.
func (l *leader) hearZone(from addr.Locator, m *wire.Zone) {
	if m.Old || l.zoning[from] {
		return
	}
	if op := (&state.SetZone{Node: from, Zone: string(m.Name)}); op.Applies(l.m) {
		l.zoning[from] = true
		l.propose(op, func(time.Time, state.Outcome, error) { delete(l.zoning, from) })
	}
}
