package presence

import (
	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A Relay is any node's part in carrying orders and reports between the leader and a host. The zero Relay is ready for use.
type Relay struct {
	leader addr.Locator // whoever last asked for it
}

// Pass sends on the orders in a wire.Relay, or a host's report, and reports whether it did. It passes no replay.
func (r *Relay) Pass(sender wire.Sender, from addr.Locator, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Relay:
		if orders, ok := m.Carried().(*wire.Orders); ok && !m.Old {
			r.leader = from
			sender.Send(m.Host, orders)
			return true
		}
	case *wire.Report:
		if r.leader != 0 && !m.Old {
			sender.Send(r.leader, wrap(from, m))
			return true
		}
	}
	return false
}

// wrap leaves out what does not fit, since a host of release 0.4 fills its reports. The host repeats it.
func wrap(host addr.Locator, m *wire.Report) *wire.Relay {
	for {
		if relay := wire.NewRelay(host, m); relay != nil {
			return relay
		}
		m.Moves, m.Failed = m.Moves[:len(m.Moves)/2], m.Failed[:len(m.Failed)/2]
	}
}
