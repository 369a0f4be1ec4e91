package presence

import (
	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A Relay is any node's part in carrying orders and reports between the leader and a host. The zero Relay is ready for use.
type Relay struct {
	leader addr.Locator // whoever last asked for it
}

// Pass reports whether a message was only passing through, and sends it on unless it may be a replay.
func (r *Relay) Pass(sender wire.Sender, from addr.Locator, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Relay:
		if orders, ok := m.Carried().(*wire.Orders); ok && !m.Old {
			r.leader = from
			sender.Send(m.Host, orders)
		}
	case *wire.Report:
		if r.leader != 0 && !m.Old {
			r.passReport(sender, from, m)
		}
	default:
		return false
	}
	return true
}

// passReport leaves out the moves that do not fit, since a host of release 0.4 fills its reports. The leader asks again.
func (r *Relay) passReport(sender wire.Sender, host addr.Locator, m *wire.Report) {
	relay := wire.NewRelay(host, m)
	for relay == nil && len(m.Moves) > 0 {
		m.Moves = m.Moves[:len(m.Moves)-1]
		relay = wire.NewRelay(host, m)
	}
	if relay != nil {
		sender.Send(r.leader, relay)
	}
}
