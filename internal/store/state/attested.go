package state

import (
	"slices"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/peering"
)

// Any one host of the lost history may be the only one to have heard that a peering ended. So a closed store's
// peerings stand on the word of them all, or of an operator.

// attested is a closed store's timeline plus its witnesses. Only a leader acts on it, so it has no share of the digest.
// A snapshot of an earlier edition lacks it, which leaves the peerings in doubt.
type attested addr.Revision

// witnesses says which hosts have shown the store their peerings. The numbers are part of the stored format.
type witnesses addr.Revision

const (
	someWitnesses witnesses = iota
	noWitnessYet            // and none has been given up
	everyWitness            // but for those that are still awaited
	noWitness
)

func freezeAttested(m *Machine) section {
	if len(m.tenancy.peerings.Pairs) == 0 {
		return new(attested)
	}
	return new(m.attested)
}

func (a *attested) code(c *codec) { number(c, a) }

func (a *attested) install(m *Machine) error {
	m.attested = *a
	return nil
}

func (m *Machine) witnesses() witnesses {
	if at := addr.Revision(m.attested); at >= m.Timeline() {
		return min(witnesses(at-m.Timeline()), noWitness)
	}
	return noWitness
}

func (m *Machine) setWitnesses(w witnesses) {
	if m.attested = 0; m.Closed() && w != noWitness {
		m.attested = attested(m.Timeline()) + attested(w)
	}
}

// hearWitness notes the peerings of a host that rejoins. One that was never given any bears nothing out.
func (m *Machine) hearWitness(s peering.Set) {
	switch w := m.witnesses(); {
	case s.Version == 0:
		m.missWitness()
	case w == noWitnessYet:
		m.setWitnesses(everyWitness)
	case w == noWitness:
		m.setWitnesses(someWitnesses)
	}
}

// missWitness notes that the store will never learn which peerings some host had.
func (m *Machine) missWitness() {
	switch m.witnesses() {
	case noWitnessYet:
		m.setWitnesses(noWitness)
	case everyWitness:
		m.setWitnesses(someWitnesses)
	case someWitnesses, noWitness:
	}
}

// A PeeringsFate is what a reopening does with the peerings.
type PeeringsFate uint8

// Unless an operator chooses, they are kept if every host has shown its own, and ended if none has.
const (
	PeeringsUndecided PeeringsFate = iota
	KeepPeerings
	EndPeerings
)

func (op *Reopen) fate(m *Machine) PeeringsFate {
	rejoined := func(h *Host) bool { return !h.Off && h.Uncounted == 0 && h.Incarnation < uint64(m.Timeline()) }
	switch w := m.witnesses(); {
	case !m.Closed() || len(m.tenancy.peerings.Pairs) == 0:
		return KeepPeerings
	case op.Peerings != PeeringsUndecided:
		return op.Peerings
	case w == everyWitness && m.uncounted == 0:
		return KeepPeerings
	case w == noWitness && m.edition < edition4 && slices.ContainsFunc(m.hosts, rejoined): // a snapshot may have dropped its word
	case w == noWitness || w == noWitnessYet && (op.LeaveSilent || m.uncounted == 0):
		return EndPeerings
	}
	return PeeringsUndecided
}

// DoubtsPeerings refuses a reopening that could bring an ended peering back.
func (m *Machine) DoubtsPeerings(c Command) (refusal Outcome, doubted bool) {
	op, reopens := c.op.(*Reopen)
	if !reopens {
		return refusal, false
	}
	switch ops, _ := op.Unpeerings(m); {
	case !m.Closed() && op.Peerings == EndPeerings && len(m.tenancy.peerings.Pairs) > 0:
		return Refusal(WrongState, "the store is already open; end its peerings with `perch tenant unpeer`"), true
	case op.fate(m) == KeepPeerings:
	case m.uncounted > 0 && !op.LeaveSilent:
		return m.stillAwaited(), true
	case op.fate(m) == PeeringsUndecided:
		return Refusal(WrongState, "a host that has not rejoined may have heard that a peering ended; "+
			"check `perch tenant peerings`, and reopen with --keep-peerings or --end-peerings"), true
	case !c.Amended() && len(ops) < len(m.tenancy.peerings.Pairs):
		return Refusal(WrongState, "the peerings are to end, and the store cannot end one with a tenant whose name it has lost; "+
			"run `perch upgrade finish` first, or reopen with --keep-peerings and use `perch tenant unpeer`"), true
	}
	return refusal, false
}

// Unpeerings returns the operations that must follow a Reopen which is not amended, and what to tell the operator.
// An operation needs both tenants' names, and hosts tell a restored store only their numbers.
func (op *Reopen) Unpeerings(m *Machine) (ops []*SetPeering, notice string) {
	if m.Closed() && op.LeaveSilent && m.uncounted > 0 && len(m.tenancy.peerings.Pairs) == 0 {
		// Ending any pair gives the empty set a version that outranks a silent host's.
		return []*SetPeering{{A: addr.DefaultTenant, B: "any"}}, ""
	}
	if op.fate(m) != EndPeerings {
		return nil, ""
	}
	for _, pair := range m.tenancy.peerings.Pairs {
		first, second := pair.Tenants()
		a, knowsA := m.TenantNamed(first)
		b, knowsB := m.TenantNamed(second)
		if knowsA && knowsB {
			ops = append(ops, &SetPeering{A: a, B: b})
		}
	}
	return ops, m.peeringsNotice()
}

func (m *Machine) peeringsNotice() string {
	var names []string
	for _, pair := range m.tenancy.peerings.Pairs {
		a, b := pair.Tenants()
		names = append(names, m.TenantText(a)+" with "+m.TenantText(b))
	}
	return "these peerings may not have stood, so they are ended; make those that you want again with `perch tenant peer`: " + strings.Join(names, ", ")
}

// endPeerings ends them all, under a version that outranks any that a host may yet bring, and says which they were.
func (m *Machine) endPeerings() (notice string) {
	notice = m.peeringsNotice()
	m.setPeerings(peering.Set{Version: m.change(feed.PeeringsChanged, 0, 0, 0).Version})
	return notice
}
