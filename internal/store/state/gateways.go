package state

import "perch.example/perch/internal/mapping/feed"

// GatewayNeeded is the leader's finding that a gateway which was called safe has no stand-in any more.
type GatewayNeeded struct {
	Host        HostID
	Incarnation uint64
}

func (*GatewayNeeded) opcode() opcode { return opGatewayNeeded }
func (*GatewayNeeded) check() error   { return nil }

func (op *GatewayNeeded) code(c *codec) {
	number(c, &op.Host)
	number(c, &op.Incarnation)
}

func (op *GatewayNeeded) apply(m *Machine, _ request) Outcome {
	h := m.Host(op.Host)
	if h == nil || h.Off || h.Incarnation != op.Incarnation {
		return outdated
	}
	m.needGateway(h)
	return Outcome{Status: Committed}
}

// needGateway takes back the word that a gateway is safe. Unlike other hosts, it carries traffic under a cordon.
func (m *Machine) needGateway(h *Host) {
	if m.edition >= edition3 && h.Safe && h.IsGateway() {
		m.edit(h, func() { h.withdrawSafe(m.edition) })
		m.announce(feed.HostChanged, h)
	}
}
