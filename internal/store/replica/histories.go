package replica

import (
	"cmp"
	"slices"

	"perch.example/perch/addr"
)

// Each init and each restore begins a history, which all later eras go on with. Histories have no order: neither the
// clock nor the length of a log says which of two is wanted. So a replica heeds only those of its own history, and
// leaves it only when another has taken the seats that it needs.

// A history is the origin of its eras, or one of the constants below.
type history uint64

const (
	// noHistory is that of a disk that is empty, or has only been through an init.
	noHistory history = originMask + 1 + iota
	// fromBackup is that of all restored disks, until they have founded an era.
	fromBackup
)

// restored reports whether a disk was made from a backup, and has been in no era since.
func (r *report) restored() bool { return r.lastIndex == firstIndex && r.era != 0 }

func historyOf(r *report, all []*sighting) history {
	founded := func(s *sighting) bool { return s.lastIndex > firstIndex && s.era&originMask == r.promise&originMask }
	switch {
	case r.lastIndex > firstIndex:
		return history(r.era & originMask)
	case !r.restored():
		return noHistory
	case r.promise != 0 && slices.ContainsFunc(all, founded):
		return history(r.promise & originMask)
	}
	return fromBackup
}

// A camp is the replicas in reach that have one history.
type camp struct {
	history history
	members []*sighting
	best    *sighting
}

func campsOf(all []*sighting) (camps []*camp) {
	for _, s := range all {
		h := historyOf(s.report, all)
		if h == noHistory {
			continue
		}
		i := slices.IndexFunc(camps, func(c *camp) bool { return c.history == h })
		if i < 0 {
			i, camps = len(camps), append(camps, &camp{history: h, best: s})
		}
		if camps[i].members = append(camps[i].members, s); byLog(s, camps[i].best) > 0 {
			camps[i].best = s
		}
	}
	return camps
}

// displaces reports whether a replica of another history must give way. One that could still find a majority of
// its own never does, unless it has nothing to lose, or its disk is from another address. Nor does a log that names this
// cluster give way to logs that name none, which may be of any.
func (c *camp) displaces(s *sighting, blank bool) bool {
	if s.named && !blank && !slices.ContainsFunc(c.members, func(m *sighting) bool { return m.named }) {
		return false
	}
	stands := occupiedBy(slices.DeleteFunc(slices.Clone(c.members), func(m *sighting) bool { return !m.opposes(s) }))
	return c.best.lists(s.address) && c.best.majorityAt(stands) && (s.majorityAt(stands) || blank || !s.lists(s.address))
}

// choose returns the history that a replica without one goes with. It takes none that it neither is a member of
// nor was configured to look for.
func choose(camps []*camp, self *sighting, peers []addr.Locator) history {
	rank := func(c *camp) []int {
		at := occupiedBy(c.members)
		return []int{
			rankOf(c.best.lists(self.address) || slices.ContainsFunc(peers, at)),
			rankOf(slices.ContainsFunc(c.members, func(s *sighting) bool { return s.vouched })),
			rankOf(c.best.majorityAt(at)),
			rankOf(self.promise != 0 && c.history == history(self.promise&originMask)),
			count(peers, at),
			rankOf(c.best.lists(self.address)),
			rankOf(c.history != fromBackup), // a backup can be restored again
		}
	}
	if len(camps) == 0 {
		return noHistory
	}
	best := slices.MaxFunc(camps, func(a, b *camp) int { return cmp.Or(slices.Compare(rank(a), rank(b)), byLog(a.best, b.best)) })
	if rank(best)[0] == 0 {
		return noHistory
	}
	return best.history
}

func rankOf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// dropForeign takes the replicas of other histories out of a survey, and notes whether they displace this one.
// blank says that its log has changed nothing.
func (v *survey) dropForeign(peers []addr.Locator, blank bool) {
	camps, own := campsOf(v.all), historyOf(v.self.report, v.all)
	chosen := own
	if own == noHistory {
		chosen = choose(camps, v.self, peers)
	}
	for _, c := range camps {
		if c.history == chosen {
			continue
		}
		v.foreign = append(v.foreign, c.members...)
		if own != noHistory && c.displaces(v.self, blank) && v.choiceIfEmpty(peers) != own {
			v.outvoted = c.best
		}
	}
	v.all = slices.DeleteFunc(v.all, func(s *sighting) bool { return slices.Contains(v.foreign, s) })
}

// choiceIfEmpty returns the history that this replica would take if it gave way. If that is its own, it would go round for ever.
func (v *survey) choiceIfEmpty(peers []addr.Locator) history {
	others := slices.DeleteFunc(slices.Clone(v.all), func(s *sighting) bool { return s == v.self })
	return choose(campsOf(others), &sighting{v.self.address, new(report)}, peers)
}

// isForeign reports whether the replica at an address is in reach, and has another history.
func (v *survey) isForeign(at addr.Locator) bool { return occupiedBy(v.foreign)(at) }
