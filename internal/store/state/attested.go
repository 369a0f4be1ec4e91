package state

import (
	"slices"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/peering"
)

// attested is the timeline on which a host of the lost history has borne out a closed store's peerings, or 0. Only a
// leader acts on it, so it has no share of the digest, and a snapshot of an earlier edition may lack it.
type attested addr.Revision

func freezeAttested(m *Machine) section { return new(m.attested) }

func (a *attested) code(c *codec) { number(c, a) }

func (a *attested) install(m *Machine) error {
	m.attested = *a
	return nil
}

// peeringsInDoubt reports whether a closed store has peerings that no host of the lost history has borne out.
func (m *Machine) peeringsInDoubt() bool {
	rejoined := func(h *Host) bool { return !h.Off && h.Uncounted == 0 && h.Incarnation < uint64(m.Timeline()) }
	return m.Closed() && len(m.tenancy.peerings.Pairs) > 0 && m.attested != attested(m.Timeline()) && !slices.ContainsFunc(m.hosts, rejoined)
}

// Unpeerings returns the operations that must follow a Reopen which is not amended, and what to tell the operator.
// An operation needs both tenants' names, and hosts tell a restored store only their numbers.
func (m *Machine) Unpeerings() (ops []*SetPeering, notice string) {
	if !m.peeringsInDoubt() {
		return nil, ""
	}
	var ended, left []peering.Pair
	for _, pair := range m.tenancy.peerings.Pairs {
		first, second := pair.Tenants()
		a, knowsA := m.TenantNamed(first)
		b, knowsB := m.TenantNamed(second)
		if knowsA && knowsB {
			ops, ended = append(ops, &SetPeering{A: a, B: b}), append(ended, pair)
		} else {
			left = append(left, pair)
		}
	}
	return ops, m.peeringsNotice(ended, left)
}

func (m *Machine) peeringsNotice(ended, left []peering.Pair) string {
	var parts []string
	tell := func(fate string, pairs []peering.Pair) {
		var names []string
		for _, pair := range pairs {
			a, b := pair.Tenants()
			names = append(names, m.TenantText(a)+" with "+m.TenantText(b))
		}
		if names != nil {
			parts = append(parts, "no host remembers whether these peerings still stood, "+fate+": "+strings.Join(names, ", "))
		}
	}
	tell("so they are ended; make those that you want again with `perch tenant peer`", ended)
	tell("but they remain, since the store lacks a tenant's name; end those that you do not want with `perch tenant unpeer`", left)
	return strings.Join(parts, "; and ")
}

// endPeerings ends them all, under a version that outranks any that a host may yet bring, and says which they were.
func (m *Machine) endPeerings() (notice string) {
	notice = m.peeringsNotice(m.tenancy.peerings.Pairs, nil)
	m.setPeerings(peering.Set{Version: m.change(feed.PeeringsChanged, 0, 0, 0).Version})
	return notice
}
