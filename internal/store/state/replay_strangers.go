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
// that are within reach of another witness. If no router is current, so are hosts that outnumber the rest of the fleet, as a
// rehearsal's spares hardly do.
func (r *reconciler) reach() addr.Revision {
	if r.findings.Rules < census.StrangersYield {
		return 0
	}
	const slack = revisionLeap / 2 // the other half is for what the witnesses saw after the rehearsal's backup
	seen := max(r.latest.Revision, r.own.Revision)
	hosts := slices.SortedFunc(maps.Values(r.findings.Hosts), func(a, b *census.Host) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	for i, h := range hosts {
		rest := i + len(r.findings.Silent) + len(r.findings.Uncounted)
		if h.Incarnation <= uint64(seen+slack) || !r.findings.Current && len(hosts)-i > max(rest, 1) {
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

// keepNamesakes adds, under its address, each host that lost its name to one which may not have replaced it.
func (r *reconciler) keepNamesakes(losers []addr.Locator, named map[string]addr.Locator) {
	for _, at := range losers {
		h := r.findings.Hosts[at]
		if _, taken := named[at.String()]; !taken && r.coexist(at, named[h.Name]) {
			h.Name, r.live[at] = at.String(), h
		}
	}
}

// coexist reports whether two hosts of one name are of different stores, or ran side by side in the latest view.
func (r *reconciler) coexist(at, other addr.Locator) bool {
	ran := func(at addr.Locator) bool {
		_, listed := slices.BinarySearch(r.latest.Hosts, at)
		return listed && r.findings.Hosts[at].Incarnation <= uint64(r.latest.Revision)
	}
	return r.findings.Rules >= census.StrangersYield && (r.strange(at) != r.strange(other) || ran(at) && ran(other))
}

// keepsName reports whether a host that answered keeps its name against another that has it too.
func (r *reconciler) keepsName(at, other addr.Locator) bool {
	if r.strange(at) != r.strange(other) {
		return r.strange(other)
	}
	a, b := r.findings.Hosts[at].Incarnation, r.findings.Hosts[other].Incarnation
	if r.coexist(at, other) { // the later one came as a stranger
		return a < b
	}
	return a > b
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

// yieldsOnHearsay reports whether a copy would yield to a host that has not answered, and so may be long dead.
func (m *Machine) yieldsOnHearsay(h *Host, incarnation uint64, c census.Copy) bool {
	holder := m.byLocator[m.mapping(c.ID).Locator]
	return c.Stage == census.Running && m.yields(incarnation, c) && holder != h && holder.Uncounted != 0 && !m.Awaits(holder)
}
