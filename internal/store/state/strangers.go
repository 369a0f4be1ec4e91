package state

import (
	"cmp"
	"maps"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
)

// A stranger is a host that registered with a store of which nobody else in the fleet has heard, as a rehearsal is. That
// store's census made its revisions leap, which gives the host away, and its epochs too, so they prove no later life. A stranger
// keeps only the tasks that no other host has: it may yet be of a real store whose other hosts are all gone.

// reach returns the revision past which an incarnation is a stranger's. The witnesses are the latest view, and the hosts
// that are within reach of another witness.
func (r *reconciler) reach() addr.Revision {
	if r.findings.Rules < census.StrangersYield {
		return 0
	}
	const slack = revisionLeap / 2 // the other half is for what the witnesses saw after the rehearsal's backup
	seen := max(r.latest.Revision, r.own.Revision)
	for _, h := range slices.SortedFunc(maps.Values(r.findings.Hosts), func(a, b *census.Host) int { return cmp.Compare(a.Incarnation, b.Incarnation) }) {
		if h.Incarnation <= uint64(seen+slack) {
			seen = max(seen, h.Revision)
		}
	}
	return seen + slack
}

// strange reports whether the host that answered at a locator is a stranger, and has not been taken in since an earlier census.
func (r *reconciler) strange(at addr.Locator) bool {
	h := r.findings.Hosts[at]
	_, takenIn := slices.BinarySearch(r.latest.Hosts, at)
	return h != nil && (r.span.Strange(h.Incarnation) || !takenIn && r.earlier.Blind.Strange(h.Incarnation))
}

// keepsName reports whether a host that answered keeps its name against another that has it too.
func (r *reconciler) keepsName(at, other addr.Locator) bool {
	if r.strange(at) != r.strange(other) {
		return r.strange(other)
	}
	return r.findings.Hosts[at].Incarnation > r.findings.Hosts[other].Incarnation
}

// claimants returns the live hosts, without the strangers' copies that yield.
func (r *reconciler) claimants() map[addr.Locator]*census.Host {
	hosts, strangers := maps.Clone(r.live), make(map[addr.Locator]*census.Host)
	epochs := make(map[addr.ID]uint32) // of the others' copies of the strangers' tasks
	for at, h := range r.live {
		if r.strange(at) {
			strangers[at] = h
			delete(hosts, at)
			for c := range h.All() {
				epochs[c.ID] = 0
			}
		}
	}
	if len(epochs) == 0 {
		return r.live
	}
	for c := range census.Owners(hosts) {
		if _, contested := epochs[c.ID]; contested && !r.outlived(c) {
			epochs[c.ID] = c.Epoch
		}
	}
	for at, h := range strangers {
		hosts[at] = &census.Host{Copies: slices.DeleteFunc(slices.Collect(h.All()), func(c census.Copy) bool {
			return epochs[c.ID] != 0 && epochs[c.ID] < c.Epoch
		})}
	}
	return hosts
}

// yields reports whether a late host is a stranger, and its copy would replace that of a host which is none.
func (m *Machine) yields(incarnation uint64, c census.Copy) bool {
	t, blind := m.mapping(c.ID), m.feed.BlindSpot()
	holder := m.byLocator[t.Locator]
	return holder != nil && t.Epoch < c.Epoch && blind.Strange(incarnation) && !blind.Strange(holder.Incarnation)
}
