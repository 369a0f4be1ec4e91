package replica

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/replica/roster"
	"perch.example/perch/internal/store/replica/wal"
)

// A later era usually descends from an earlier one, since its founder had the agreement of that one's members.
// A disk from when the store was smaller is a majority by its own lights, and can found a rival instead. It may have
// the higher number, so numbers alone decide nothing. histories.go deals with eras that have no ancestor in common.

// An era's low bits are its origin, which is drawn at an init or a restore and passed on to the eras that follow.
// The rest is the founder's clock in milliseconds, or more if that is needed to keep the order.
const (
	originBits = 20
	originMask = 1<<originBits - 1
	// eraSpread keeps two founders who start from one era, under slow clocks, from choosing one number.
	eraSpread = 1 << 10
)

func eraAt(now time.Time, least, origin uint64) uint64 {
	return max(uint64(max(now.UnixMilli(), 1)), least)<<originBits | origin&originMask
}

// nextEra returns an era above another, to be founded on a log.
func (c *Core) nextEra(above uint64, on *sighting) uint64 {
	origin := on.era
	if on.lastIndex == firstIndex {
		origin = c.cfg.Rand.Uint64()
	}
	return eraAt(c.now, above>>originBits+1+c.cfg.Rand.Uint64N(eraSpread), origin)
}

func byLog(a, b *sighting) int {
	return cmp.Or(cmp.Compare(a.era, b.era), cmp.Compare(a.lastTerm, b.lastTerm), cmp.Compare(a.lastIndex, b.lastIndex))
}

func (r *report) lists(address addr.Locator) bool { return r.lastRoster.Lists(address) }

// outvoter returns the best log of a majority that had no part in a later replica's era, and overrules it.
// It returns nil if there is none. All must be of one history.
func outvoter(all []*sighting, later *sighting) *sighting {
	if later.lastIndex <= firstIndex {
		return nil
	}
	apart := slices.DeleteFunc(slices.Clone(all), func(s *sighting) bool {
		return s.era >= later.era || !s.opposes(later) || s.lastIndex <= firstIndex
	})
	slices.SortFunc(apart, func(a, b *sighting) int { return byLog(b, a) })
	stands := occupiedBy(apart)
	for _, best := range apart {
		seats, rivalSeats := best.lastRoster.Seats(), later.lastRoster.Seats()
		if !best.majorityAt(stands) || count(seats, stands) <= len(rivalSeats)-count(rivalSeats, stands) {
			continue
		}
		// They have only fallen behind, unless the later era was founded by a minority of their members, from before the
		// rest were added. If its seats are the newer ones, the rest were removed and have not heard of it.
		if best.seatedAt > later.seatedAt && len(rivalSeats) <= len(seats)/2 && !slices.ContainsFunc(rivalSeats, func(at addr.Locator) bool { return !slices.Contains(seats, at) }) {
			return best
		}
		return nil // any other has less to say of who the members were
	}
	return nil
}

// opposes reports whether a replica may be counted against another's log. A report that does not show that log's era
// to be known may be from before its sender agreed to it, or was given its disk.
func (r *report) opposes(other *sighting) bool {
	return !r.suspect && slices.Contains(r.eras, other.era)
}

// majorityAt reports whether some addresses have a majority of the seats in a replica's log.
func (r *report) majorityAt(match func(addr.Locator) bool) bool {
	return r.lastRoster.Majority(func(m roster.Member) bool { return match(m.Address) })
}

func occupiedBy(group []*sighting) func(addr.Locator) bool {
	return func(at addr.Locator) bool {
		return slices.ContainsFunc(group, func(s *sighting) bool { return s.address == at })
	}
}

func count[T any](all []T, match func(T) bool) (n int) {
	for _, v := range all {
		if match(v) {
			n++
		}
	}
	return n
}

// dropRivals takes out of a survey the later eras that this replica must not follow: those that a majority
// overrules, and those that have no place for it. It notes whether its own era is overruled.
func (v *survey) dropRivals() {
	self, all := v.self, v.all
	if !slices.ContainsFunc(all, func(s *sighting) bool { return s.era != self.era }) {
		return
	}
	if by := outvoter(all, self); by != nil && by.lists(self.address) {
		v.outvoted = by
	}
	all = slices.DeleteFunc(slices.Clone(all), func(s *sighting) bool { return s != self && outvoter(v.all, s) != nil })
	v.all = slices.DeleteFunc(slices.Clone(all), func(s *sighting) bool {
		invites := func(o *sighting) bool { return o.era >= s.era && o.lists(self.address) }
		if s.era <= self.era || s.era == self.promise || self.lastIndex == 0 || slices.ContainsFunc(all, invites) {
			return false
		}
		if s.role == RoleLeader {
			v.stranger = s
		}
		return true
	})
}

// outgrown reports whether a later era has so many other members that this replica's could never overrule it.
func (v *survey) outgrown() bool {
	own := v.self.lastRoster.Seats()
	other := func(at addr.Locator) bool { return !slices.Contains(own, at) }
	return v.best.era > v.self.era && v.best.lastIndex > firstIndex && count(v.best.lastRoster.Seats(), other) >= len(own)
}

// yield sets the log aside, and leaves a replica that has lost its disk.
func (c *Core) yield(why string) {
	c.logger.Error(why+"; setting the log aside, to rejoin as an empty replica", "era", c.base.Era)
	c.abandonFetch()
	c.saved, c.disk.setAside = wal.State{Cluster: c.cfg.ClusterID, ID: c.freshID(), Suspect: true}, true
	c.restartFrom(wal.Snapshot{}, func() {})
}

func (c *Core) hearsOtherEra() bool {
	return slices.ContainsFunc(c.gossip.peers, func(p *peer) bool { return p.report != nil && p.report.era != c.base.Era })
}

// erasInReach returns the eras of this replica and of those that it hears.
func (c *Core) erasInReach() []uint64 {
	eras := []uint64{c.base.Era}
	for _, p := range c.gossip.peers {
		if r := c.fresh(p.address); r != nil && !slices.Contains(eras, r.era) {
			eras = append(eras, r.era)
		}
	}
	return eras
}
