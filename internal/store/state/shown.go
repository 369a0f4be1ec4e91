package state

import (
	"cmp"
	"slices"

	"perch.example/perch/addr"
)

// ShowCertificate is an agent's proof of which certificate it has. An incarnation outlives its agents, and so the
// certificate that it registered with.
type ShowCertificate struct {
	Locator     addr.Locator
	Incarnation uint64
	Credential
}

func (*ShowCertificate) opcode() opcode { return opShowCertificate }
func (*ShowCertificate) check() error   { return nil }

func (op *ShowCertificate) code(c *codec) {
	number(c, &op.Locator)
	number(c, &op.Incarnation)
	text(c, &op.Member)
	number(c, &op.Stamp)
}

// Foregone returns the outcome, if the operation would change nothing.
func (op *ShowCertificate) Foregone(m *Machine) (o Outcome, is bool) {
	o, change := op.plan(m)
	return o, change == nil
}

func (op *ShowCertificate) apply(m *Machine, _ request) Outcome {
	o, change := op.plan(m)
	if change != nil {
		change()
	}
	return o
}

func (op *ShowCertificate) plan(m *Machine) (o Outcome, change func()) {
	h, ip, v := m.byLocator[op.Locator], ipOf(op.Locator), m.membership.members[op.Member]
	if h == nil || h.Incarnation != op.Incarnation || h.Uncounted != 0 {
		return Refusal(WrongState, "the store does not count incarnation %d at %v", op.Incarnation, op.Locator), nil
	} else if err := m.Admits(op.Credential, op.Locator.AddrPort().Addr()); err != nil {
		return Refusal(WrongState, "%v", err), nil
	}
	byToken := v.key != "" && !v.changedOver() && op.Stamp == v.latest()
	switch {
	case h.Member == op.Member:
	case op.Member == "":
		if m.membership.members[h.Member].changedOver() && !m.Reserved(h.Name) { // an unamended change-over took it along
			change = func() { m.edit(h, func() { h.Member = "" }) }
		}
	// A host that took a token stays listed as sharing, so that its revocation has a name which an older backup knows.
	case h.Member == "" && (!byToken || op.Stamp == changeOverStamp):
		change = func() { m.leaveShared(h, op.Credential) }
	case byToken && v.beside != ip:
		v.beside = ip
		change = func() { m.setMember(v) }
	}
	return Outcome{Status: Committed}, change
}

// leaveShared lists a host under its machine's own certificate, and ends the shared one there if no other host needs it.
func (m *Machine) leaveShared(h *Host, c Credential) {
	name := c.Member
	if m.recallMember(c); m.membership.members[name].changedOver() && name == h.Name {
		name = cmp.Or(m.firstChangedAt(h.Locator), name)
	}
	m.edit(h, func() { h.Member = name })
	if !slices.ContainsFunc(m.hosts, func(other *Host) bool { return ipOf(other.Locator) == ipOf(h.Locator) && m.needsShared(other) }) {
		m.setShared(ipOf(h.Locator), false)
	}
}
