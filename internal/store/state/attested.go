package state

import (
	"fmt"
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
func (m *Machine) Unpeerings() (ops []*SetPeering, notice string) {
	if !m.peeringsInDoubt() {
		return nil, ""
	}
	return m.unpeerAll()
}

func (m *Machine) unpeerAll() (ops []*SetPeering, notice string) {
	var names []string
	for _, pair := range m.tenancy.peerings.Pairs {
		a, b := pair.Tenants()
		ops, names = append(ops, &SetPeering{A: m.tenants[a], B: m.tenants[b]}), append(names, fmt.Sprintf("%v with %v", m.tenants[a], m.tenants[b]))
	}
	return ops, "no host remembers whether these peerings still stood, so they are ended; make those that you want again with `perch tenant peer`: " + strings.Join(names, ", ")
}

// endPeerings ends them all, under a version that outranks any that a host may yet bring, and says which they were.
func (m *Machine) endPeerings() (notice string) {
	_, notice = m.unpeerAll()
	m.setPeerings(peering.Set{Version: m.change(feed.PeeringsChanged, 0, 0, 0).Version})
	return notice
}
