package state

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"perch.example/perch/addr"
)

// An amended revocation finds its machine by every link that the store has between hosts and certificates.

func (*Revoke) amends(m *Machine) bool { return m.edition >= edition4 }
func (*Admit) amends(m *Machine) bool  { return m.edition >= edition4 }

// anchor returns the host by which the name leads to a machine's address, or one that is off and nowhere.
func (op *Revoke) anchor(m *Machine) *Host {
	named, nowhere := m.byName[op.Name], &Host{Off: true}
	v, joined := m.membership.members[op.Name]
	if !m.amended || !joined || named != nil && (!named.Retired || cmp.Or(named.Member, op.Name) == op.Name) {
		return cmp.Or(named, nowhere)
	}
	beside := nowhere
	for _, h := range m.hosts {
		switch {
		case h.Off:
		case h.Member == op.Name:
			return h
		// A host that has registered since with another certificate may be a successor's.
		case ipOf(h.Locator) == v.beside && m.TimeOf(addr.Revision(h.Incarnation)).Before(time.UnixMicro(int64(v.latest()))):
			beside = h
		}
	}
	if m.shutOut(op.Name) || m.hasHost(op.Name) {
		return nowhere
	}
	return beside
}

// namedHost returns the host at whose address the machine was last known, or nil. It may be off.
func (op *Revoke) namedHost(m *Machine) *Host {
	if h := op.anchor(m); h.Name != "" {
		return h
	}
	return m.hostOf(op.Name)
}

func (m *Machine) hasHost(member string) bool { return m.hostOf(member) != nil }

// hostOf returns a host that has a member's certificate, or nil.
func (m *Machine) hostOf(member string) *Host {
	if i := slices.IndexFunc(m.hosts, func(h *Host) bool { return h.Member == member && !h.Retired }); i >= 0 {
		return m.hosts[i]
	}
	return nil
}

// WithoutRoot ends a machine's identity if root knows that machine by another.
const WithoutRoot = "/user"

// comparableMachines reports whether two identities would be equal if they were one machine's.
func comparableMachines(a, b string) bool {
	return a != "" && b != "" && strings.HasSuffix(a, WithoutRoot) == strings.HasSuffix(b, WithoutRoot)
}

// onMachineOf reports whether a host runs beside another, whatever its certificate. One that answers where the other has
// fallen silent may be a successor's.
func (h *Host) onMachineOf(other *Host) bool {
	if h.Off || ipOf(h.Locator) != ipOf(other.Locator) {
		return false
	}
	if comparableMachines(h.machine, other.machine) {
		return h.machine == other.machine
	}
	return h.Unreachable == other.Unreachable
}

// dormantBeside returns the other hosts that go with a revoked one, though they are off or silent, since their
// certificates may be on its machine. Each was either on that machine or on one that has since lost the address, and
// never on a successor: it registered first, or the revoked host has held the address since.
func (m *Machine) dormantBeside(named *Host, revoked []*Host) (dormant []*Host) {
	if named == nil {
		return nil
	}
	for _, h := range m.hosts {
		noSuccessor := h.Incarnation < named.Incarnation || !named.Off && (!named.Unreachable || h.machine == named.machine)
		if (h.Off || h.Unreachable) && noSuccessor && m.mayHaveCertificateBeside(h, named, revoked) {
			dormant = append(dormant, h)
		}
	}
	return dormant
}

// mayHaveCertificateBeside reports whether a host that is not among the revoked has a valid certificate of its own, was
// last at the named host's address, and is not known to be on another machine.
func (m *Machine) mayHaveCertificateBeside(h, named *Host, revoked []*Host) bool {
	if h.Retired || ipOf(h.Locator) != ipOf(named.Locator) || h.machine == "" || named.machine == "" ||
		h.Member == "" || m.shutOut(h.Member) || slices.Contains(revoked, h) {
		return false
	}
	// A certificate is one machine's, so any host that has it may show which.
	return !slices.ContainsFunc(m.hosts, func(fellow *Host) bool {
		if fellow.Member != h.Member || slices.Contains(revoked, fellow) {
			return false
		}
		differs := func(own *Host) bool {
			return ipOf(own.Locator) == ipOf(h.Locator) && comparableMachines(own.machine, fellow.machine) && own.machine != fellow.machine
		}
		hasLeft := ipOf(fellow.Locator) != ipOf(h.Locator) && (!fellow.Off || fellow.Incarnation > h.Incarnation)
		return !fellow.Off && !fellow.Unreachable || hasLeft || slices.ContainsFunc(revoked, differs)
	})
}

// DoubtsMachine refuses to revoke a host that is silent or off, while another at its address may be on its machine or on a
// successor. Even a reinstalled machine keeps its identity, so only retiring the host says that it has been replaced.
func (m *Machine) DoubtsMachine(op Op) (refusal Outcome, doubted bool) {
	revoke, revokes := op.(*Revoke)
	if !revokes {
		return refusal, false
	}
	named := cmp.Or(m.byName[revoke.Name], m.hostOf(revoke.Name))
	if named == nil || named.Retired || !named.Off && !named.Unreachable || named.machine == "" {
		return refusal, false
	}
	name, revoked := revoke.machine(m)
	if m.shutOut(name) {
		return refusal, false
	}
	for _, h := range m.hosts {
		switch {
		case h.Off:
			if m.edition >= edition6 && m.mayHaveCertificateBeside(h, named, revoked) {
				refusal, doubted = doubtsHost(h, named), true
			}
		case h.Unreachable && !named.Off || h.machine == "" || ipOf(h.Locator) != ipOf(named.Locator) || slices.Contains(revoked, h):
		case h.machine != named.machine && comparableMachines(h.machine, named.machine): // the address has gone to another machine
			return Outcome{}, false
		case h.machine != named.machine || named.Off:
			refusal, doubted = doubtsHost(h, named), true
		}
	}
	return refusal, doubted
}

func doubtsHost(other, named *Host) Outcome {
	return Refusal(WrongState, "host %q is at its address; if that is the same installation, revoke that host first, "+
		"and otherwise first state that %q is off, and retire it", other.Name, named.Name)
}

// ambiguous refuses a name that is one machine's host's, and has been given to another by a token.
func (op *Revoke) ambiguous(m *Machine) (refusal Outcome, is bool) {
	h, v := m.byName[op.Name], m.membership.members[op.Name]
	if h == nil || h.Retired || cmp.Or(h.Member, op.Name) == op.Name || v.latest() <= max(changeOverStamp, v.revoked) || v.beside == ipOf(h.Locator) {
		return refusal, false
	}
	return Refusal(WrongState, "one machine has joined as %q, and the host of that name is on the machine %q; revoke the latter by that name, "+
		"or retire the host and repeat this for the former", op.Name, h.Member), true
}

// withMembersOf adds the certificates of a machine's hosts, and the name that was asked for, to those that end.
func (op *Revoke) withMembersOf(m *Machine, names []string, hosts []*Host) []string {
	if _, joined := m.membership.members[op.Name]; joined {
		names = append(names, op.Name)
	}
	for _, h := range hosts {
		names = append(names, h.Member)
	}
	slices.Sort(names)
	return without(slices.Compact(names), "")
}

// withFellowsOf adds the hosts that have one of the same certificates, at any address, since they are cut off too.
func (m *Machine) withFellowsOf(hosts []*Host) []*Host {
	return slices.DeleteFunc(slices.Clone(m.hosts), func(other *Host) bool {
		return !slices.ContainsFunc(hosts, func(h *Host) bool { return h == other || !other.Off && h.Member != "" && h.Member == other.Member })
	})
}
