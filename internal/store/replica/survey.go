package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/replica/roster"
)

// A sighting is a fresh report, and where it came from.
type sighting struct {
	address addr.Locator
	*report
}

// A survey is the store as one replica sees it now.
type survey struct {
	all          []*sighting // in order of address; none has failed, or is foreign or a rival
	foreign      []*sighting // those of other histories
	self, leader *sighting   // leader may be nil
	best         *sighting   // has the best log
	// Those whose agreement an era needs: the best log's voters, and its holder.
	party   []*sighting
	absent  []addr.Locator
	witness uint64
	// unheard are the configured replicas that are silent or rivals, if the party is too small to be a majority of those.
	unheard []addr.Locator
	// outvoted has a majority against this replica's era. stranger leads a later one that has no place for it.
	outvoted, stranger *sighting
	vouched            bool
}

func (c *Core) survey() *survey {
	v := &survey{self: &sighting{c.cfg.Self, c.ownReport()}}
	v.all = append(v.all, v.self)
	for _, p := range c.gossip.peers {
		if r := c.fresh(p.address); r != nil && r.phase != failed {
			v.all = append(v.all, &sighting{p.address, r})
		}
	}
	slices.SortFunc(v.all, func(a, b *sighting) int { return cmp.Compare(a.address, b.address) })
	v.dropForeign(c.cfg.Peers, c.applied == v.self.lastIndex && c.cfg.Machine.Revision() == 0)
	v.dropRivals()
	v.best = slices.MaxFunc(v.all, byLog)
	v.absent = v.best.lastRoster.Seats()
	for _, s := range v.all {
		if i := slices.Index(v.absent, s.address); i >= 0 {
			v.party, v.absent = append(v.party, s), slices.Delete(v.absent, i, i+1)
		} else if s == v.best {
			v.party = append(v.party, s)
		}
		if s.role == RoleLeader && (v.leader == nil || cmp.Or(cmp.Compare(s.era, v.leader.era), cmp.Compare(s.term, v.leader.term)) > 0) {
			v.leader = s
		}
		v.witness, v.vouched = max(v.witness, s.witness), v.vouched || s.vouched
	}
	if len(v.party) <= len(c.cfg.Peers)/2 {
		v.unheard = slices.DeleteFunc(slices.Clone(c.cfg.Peers), func(at addr.Locator) bool {
			return v.first(func(s *sighting) bool { return s.address == at }) != nil
		})
	}
	return v
}

func (v *survey) first(match func(*sighting) bool) *sighting {
	if i := slices.IndexFunc(v.all, match); i >= 0 {
		return v.all[i]
	}
	return nil
}

// inEra returns a replica that runs an era, and rather not its leader.
func (v *survey) inEra(era uint64) *sighting {
	in := func(s *sighting) bool { return s.era == era && s.phase == running && s.lastIndex > firstIndex }
	return cmp.Or(v.first(func(s *sighting) bool { return in(s) && s != v.leader }), v.first(in))
}

// newest returns the roster of the replica that has applied the most.
func (v *survey) newest() roster.Roster {
	return slices.MaxFunc(v.all, func(a, b *sighting) int {
		return cmp.Or(cmp.Compare(a.era, b.era), cmp.Compare(a.applied, b.applied))
	}).roster
}

// inUse reports whether a member votes under its id, or will once it has its era's snapshot.
func (v *survey) inUse(m roster.Member) bool {
	return nil != v.first(func(s *sighting) bool {
		return s.id == m.ID && s.address == m.Address && (s.era == v.best.era || s.promise == v.best.era)
	})
}

// viable reports whether the replicas in reach should be able to elect a leader.
func (v *survey) viable() bool { return v.newest().Majority(v.inUse) }

func (v *survey) idsLost() bool {
	return slices.ContainsFunc(v.newest(), func(m roster.Member) bool { return m.Seated() && !v.inUse(m) })
}

func (v *survey) copying() bool {
	return nil != v.first(func(s *sighting) bool { return s.fetching || s.phase == founding })
}

func (v *survey) majorityPresent() bool {
	return v.best.lastRoster.Majority(func(m roster.Member) bool { return !slices.Contains(v.absent, m.Address) })
}

// gathered reports whether enough replicas are present to start an era.
func (v *survey) gathered() bool {
	return v.best.lastIndex > 0 && (len(v.absent) == 0 || v.vouched && v.majorityPresent() || v.pinned())
}

// spoiled reports whether a replica's disk visibly cannot speak for what it once saved.
func (v *survey) spoiled(s *sighting) bool {
	switch {
	case s.suspect || s.lastIndex == 0:
		return true
	case v.best.lastIndex == firstIndex:
		// A cluster is being created, or restored if it has an era. That takes a majority too.
		return s.lastIndex != firstIndex || s.era == 0 && v.best.era != 0
	}
	return s.lastIndex == firstIndex && s.promise == 0 // wiped and created anew
}

// obstacle says why no era can be planned, or returns "".
func (v *survey) obstacle() string {
	if v.best.lastIndex == 0 {
		return "no replica in reach has any data; only an explicit init creates a cluster"
	}
	if foreign := slices.DeleteFunc(slices.Clone(v.absent), func(at addr.Locator) bool { return !v.isForeign(at) }); len(foreign) > 0 && !v.gathered() {
		return fmt.Sprintf("the disks of %s come from another init or restore than this one, and neither side has a majority; "+
			"waiting for more replicas; or empty the data directories that are not wanted, and vouch for the rest", list(foreign))
	}
	if !v.gathered() && v.best == v.self && !v.self.lists(v.self.address) {
		return fmt.Sprintf("the members on this disk are %s, and this replica is not at one of those addresses; waiting for them", list(v.self.lastRoster.Seats()))
	}
	if !v.majorityPresent() { // most likely a partition, and a vouch would be refused
		return fmt.Sprintf("no majority is in reach; waiting for %s to be started or reconnected", list(v.absent))
	}
	if !v.gathered() {
		return fmt.Sprintf("the proven replicas make no majority; waiting for %s to return; "+
			"vouch for the rest only if those disks are gone for good, as that can lose commits", list(v.absent))
	}
	if len(v.unheard) > 0 && !v.vouched {
		return fmt.Sprintf("cluster.yaml lists %s, so this disk may be from before they were added; "+
			"waiting for them to return, or to be taken out of that file", list(v.unheard))
	}
	if slices.ContainsFunc(v.party, func(s *sighting) bool { return !slices.Contains(s.eras, v.best.era) }) {
		return "the replicas have yet to hear of the best log"
	}
	var spoiled []addr.Locator
	for _, s := range v.party {
		if v.spoiled(s) {
			spoiled = append(spoiled, s.address)
		}
	}
	if !v.vouched && v.best.lastRoster.Majority(func(m roster.Member) bool { return slices.Contains(spoiled, m.Address) }) {
		return fmt.Sprintf("the disks of %s are empty, old or damaged, so commits may be missing; waiting for an operator to vouch for the rest", list(spoiled))
	}
	return ""
}

func list(addresses []addr.Locator) string {
	names := make([]string, len(addresses))
	for i, a := range addresses {
		names[i] = a.String()
	}
	return strings.Join(names, ", ")
}
