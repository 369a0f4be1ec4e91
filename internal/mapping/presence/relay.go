package presence

import (
	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A Relay is any node's part in carrying orders and reports between the leader and a host. The zero Relay is ready for use.
type Relay struct {
	leader addr.Locator // whoever last asked for it
}

// ForLeader reports whether a message is one that a host sends to whoever gives it orders.
func ForLeader(m wire.Message) bool {
	switch m.(type) {
	case *wire.Report, *wire.Room, *wire.Zone, *wire.CheckReply, *wire.Holdings:
		return true
	}
	return false
}

// Pass sends on what the leader has put in a wire.Relay, or a host's answer, and reports whether it did. It passes no replay.
func (r *Relay) Pass(sender wire.Sender, from addr.Locator, m wire.Message) bool {
	if relay, ok := m.(*wire.Relay); ok && !relay.Old {
		switch carried := relay.Carried(); carried.(type) {
		case *wire.Orders, *wire.Check, *wire.Census:
			r.leader = from
			sender.Send(relay.Host, carried)
			return true
		}
	}
	if r.leader == 0 || !ForLeader(m) || wire.IsOld(m) {
		return false
	}
	relay := wrap(from, m)
	if relay != nil {
		sender.Send(r.leader, relay)
	}
	return relay != nil
}

// wrap cuts a report down until it fits, since a host of release 0.4 fills them. The host repeats the rest.
func wrap(host addr.Locator, m wire.Message) *wire.Relay {
	relay := wire.NewRelay(host, m)
	for report, ok := m.(*wire.Report); ok && relay == nil; relay = wire.NewRelay(host, m) {
		report.Moves, report.Failed = report.Moves[:len(report.Moves)/2], report.Failed[:len(report.Failed)/2]
	}
	return relay
}
