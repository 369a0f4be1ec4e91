package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store/replica/roster"
	"perch.example/perch/internal/store/replica/wal"
)

// When the member ids that are still in use make no majority, the replicas start a
// new era:
//
//  1. Each sees that all are present, or all of a pin, gives up its id for a fresh one, and stops.
//  2. The one with the best log publishes a plan: an era and a term above any that
//     were reported, and the fresh ids.
//  3. Each saves that era and term, if it is still stopped under the id in the plan.
//     So when all have, there was a moment at which all were stopped. No earlier
//     era can commit again, and the logs were compared as they then were.
//  4. The founder applies its whole log and writes a snapshot with the new roster.
//  5. The others fetch it, and Raft starts on each as it arrives.

const (
	// stopAfter keeps a voter from giving up its id over one late report, even if the next true one is lost.
	stopAfter = 2*reportEvery + 2*beat
	// Raft can be stuck with a majority on paper, if ids are lost while replicas differ
	// on the roster. After stuckAfter with all present and no leader, they stop too.
	stuckAfter = 5 * time.Second
	// witnessWait gives routers, and replicas that its disk does not know, time to reach a founder that has just started.
	witnessWait = 8 * beat
	// A vouch holds for vouchFor, and the time of the writes that come before an era is founded, with some to spare.
	vouchFor, vouchWrites = 10 * time.Second, 8
)

// A plan proposes an era.
type plan struct {
	era, term uint64
	// members holds all who must agree. Those with Voter set are seated in the era.
	members roster.Roster
}

type recovery struct {
	plan    plan   // this replica's own, if it has the best log
	founder uint64 // the maker of the plan that saved.Promise agreed to, under the present id
	covered bool   // that maker's log is of this replica's era, so it has every commit that this one has
	// overrun: the state machine is past the commit index, so Raft cannot run until it is reloaded.
	overrun      bool
	rewind       func() // from Rewinder.Mark at the commit index, while overrun
	offer        offer
	witness      uint64
	vouchedUntil time.Duration
	// A router has been heard that knows of no other replica, and until othersUntil, one that does.
	alone       bool
	othersUntil time.Duration
	// Since when the replica has had cause to stop, or 0.
	hopeless, leaderless time.Duration
}

// An offer is the first snapshot of an era, in memory, because its founder's disk would not take it. The others fetch
// it from there and start without the founder, whose old log stays as it is.
type offer struct {
	wal.Snapshot
	dir   vfs.FS
	err   error         // the disk's
	retry time.Duration // when to try the disk again
}

func (c *Core) offering() bool {
	r := &c.recovery
	return r.offer.dir != nil && r.offer.Era == r.plan.era
}

// Witness tells the replica of a revision that has been seen outside the store.
// No era is founded on a log that ends before it, unless an operator vouches.
func (c *Core) Witness(revision uint64) { c.recovery.witness = max(c.recovery.witness, revision) }

// WitnessMembers tells the replica how many members a router last heard that the store has, which may be 0.
func (c *Core) WitnessMembers(n int) {
	if n > 1 {
		c.recovery.othersUntil = c.clock + freshFor
	} else {
		c.recovery.alone = true
	}
}

// mayHaveGrown reports whether a lone disk lacks the routers' word that it is still the whole store. No other
// replica can tell it that it is old.
func (c *Core) mayHaveGrown(v *survey) bool {
	watched, ok := c.cfg.Machine.(Watched)
	return ok && len(v.party) == 1 && (c.clock < c.recovery.othersUntil || !c.recovery.alone && watched.HasRouters())
}

// Vouch lets the store start again from the best log among the replicas that are
// present, although committed commands may be missing from it. It is kept in
// memory for a while, and fails if the store is not waiting or a majority is not present.
func (c *Core) Vouch(now time.Time) error {
	c.advance(now)
	if c.err != nil {
		return c.err
	}
	v := c.survey()
	switch {
	case v.leader != nil || c.lead != raft.None:
		return errors.New("the store has a leader, so there is nothing to vouch for")
	case v.best.lastIndex == 0:
		return errors.New("no replica in reach has any data to vouch for")
	case len(v.foreign) > 0 && historyOf(v.self.report, nil) == noHistory:
		return errors.New("the disks in reach come from different inits or restores; vouch at a replica whose disk is wanted")
	case !v.majorityPresent():
		return fmt.Errorf("a majority must be running, with empty disks if need be; %s did not answer", list(v.absent))
	case v.viable() && v.heldBack() == nil:
		return errors.New("a majority of the replicas is proven, so there is nothing to vouch for")
	}
	c.logger.Warn("an operator has vouched for the disks")
	slowest := slices.MaxFunc(v.party, func(a, b *sighting) int { return cmp.Compare(a.pace, b.pace) })
	c.recovery.vouchedUntil = c.clock + vouchFor + vouchWrites*min(slowest.pace, diskTimeout)
	return nil
}

func (c *Core) recover() {
	if c.disk.noRoom != nil {
		c.reviewProof()
		return
	}
	r := &c.recovery
	leads := c.role == raft.StateLeader
	if c.phase == running && c.misplaced() {
		c.logger.Warn("this disk was a member at another address; rejoining under a new id")
		c.takeFreshID(running)
	}
	if c.phase != running && c.phase != stopped || leads && !c.hearsOtherEra() {
		r.hopeless, r.leaderless = 0, 0
		return
	}
	v := c.survey()
	switch {
	case v.outvoted != nil && v.self.restored():
		c.yield("a majority of the replicas was not restored, so this restore has no effect")
		return
	case v.outvoted != nil:
		c.yield("a majority of the replicas has another history than this disk")
		return
	case leads && v.outgrown():
		c.takeFreshID(running)
		return
	case leads:
		return
	case v.stranger != nil && c.lead == raft.None:
		c.serving = false // it was removed
	}
	if v.leader != nil {
		r.hopeless, r.leaderless, r.vouchedUntil = 0, 0, 0
	}
	if c.phase == running {
		c.recoverRunning(v)
		return
	}
	source := cmp.Or(v.inEra(c.saved.Promise), v.first(func(s *sighting) bool {
		return s != v.self && s.offers && s.plan.era == c.saved.Promise
	}))
	switch {
	case source != nil && r.founder != 0:
		c.startFetch(source.address)
	case v.leader != nil && v.leader.era >= c.base.Era:
		c.takeFreshID(running)
	default:
		c.makePlan(v)
		c.agree(v)
		c.found(v)
	}
}

// rejoinReverted gives up an id that has promised more than the replica remembers. The mark cannot show that, since
// it is reverted too.
func (c *Core) rejoinReverted() {
	c.logger.Error("other replicas have heard more from this one than it remembers, so its machine was reverted with its memory; rejoining under a new id")
	c.run, c.saved.Suspect = c.freshID(), true
	c.takeFreshID(running)
}

// misplaced reports whether a roster has this replica's id at another address. Messages for it would go there.
func (c *Core) misplaced() bool {
	elsewhere := func(r roster.Roster) bool {
		m, listed := r.Find(c.saved.ID)
		return listed && m.Address != c.cfg.Self
	}
	return elsewhere(c.roster) || slices.ContainsFunc(c.gossip.peers, func(p *peer) bool { return p.report != nil && elsewhere(p.report.lastRoster) })
}

func (c *Core) recoverRunning(v *survey) {
	if leader := v.leader; leader != nil {
		switch {
		case leader.era > c.base.Era && c.roster.Seated(c.saved.ID): // it was absent when an operator vouched
			c.takeFreshID(running)
		case leader.era > c.base.Era:
			c.startFetch(leader.address)
		case leader.era == c.base.Era && c.recovery.overrun:
			c.reload()
		case leader.era == c.base.Era && leader.applied > c.applied && !leader.roster.Seated(c.saved.ID):
			c.serving = false // it was removed, and nobody sends it the entry that says so
		}
		return
	}
	r, ready := &c.recovery, v.gathered() && c.lead == raft.None
	hopeless := c.lasted(&r.hopeless, ready && !v.viable())
	stuck := c.lasted(&r.leaderless, ready && v.idsLost() && !v.copying())
	if hopeless > stopAfter || hopeless > 0 && !c.roster.Seated(c.saved.ID) || stuck > stuckAfter {
		c.logger.Info("stopping to start a new era: the proven replicas make no majority")
		c.takeFreshID(stopped)
	}
}

// reload takes the state machine back to the snapshot, when the era that this replica meant to end has gone on.
func (c *Core) reload() {
	base, entries := c.base, c.log.after(c.base.Index)
	var install func()
	c.abandonFetch()
	c.phase = changing
	c.background(func() (err error) {
		install, err = c.decode(base)
		return err
	}, func(err error) {
		if err == nil {
			err = c.adopt(base, install)
		}
		if err != nil {
			c.fail(err)
			return
		}
		c.log.entries, c.recovery.overrun, c.recovery.rewind = entries, false, nil
		c.startRaft()
	})
}

// lasted returns for how long a condition has held, which is above 0 if it does.
func (c *Core) lasted(since *time.Duration, holds bool) time.Duration {
	if !holds {
		*since = 0
		return 0
	}
	if *since == 0 {
		*since = c.clock
	}
	return c.clock - *since + 1
}

// takeFreshID gives up the member id for good. The log is kept.
func (c *Core) takeFreshID(next phase) {
	c.stopRaft()
	c.abandonFetch()
	r := &c.recovery
	r.plan, r.offer, r.founder, r.covered, r.hopeless, r.leaderless = plan{}, offer{}, 0, false, 0, 0
	c.saved.ID, c.saved.Reserved, c.disk.dirty = c.freshID(), next == stopped, true
	c.phase, c.serving = changing, false
	c.whenSaved(func() {
		if c.phase = next; next == running {
			c.startRaft()
		}
	})
}

// makePlan keeps a plan published for as long as this replica should found an era.
func (c *Core) makePlan(v *survey) {
	p := &c.recovery.plan
	if v.best != v.self || v.obstacle() != "" {
		*p = plan{}
		return
	}
	var next plan
	var above uint64
	current := p.era != 0 && len(p.members) == len(v.party)
	for _, s := range v.party {
		_, seated := v.best.lastRoster.First(func(m roster.Member) bool { return m.Voter && m.Address == s.address })
		next.members = append(next.members, roster.Member{ID: s.id, Address: s.address, Voter: seated})
		above, next.term = max(above, s.era, s.promise), max(next.term, s.term+1)
		_, listed := p.members.Find(s.id)
		current = current && listed && (s.promise < p.era || s.promise == p.era && s.founder == c.saved.ID)
	}
	switch {
	case current: // some may be busy saving it
	case slices.ContainsFunc(v.party, func(s *sighting) bool { return s.phase != stopped }):
		*p = plan{}
	default:
		next.era = c.nextEra(above, v.best)
		*p = next
		c.witnesses.plans++
	}
}

// agree saves the era and term of the best replica's plan.
func (c *Core) agree(v *survey) {
	p := v.best.plan
	if v.best == v.self {
		p = c.recovery.plan
	}
	if _, listed := p.members.Find(c.saved.ID); !listed || p.era <= c.saved.Promise {
		return
	}
	c.abandonFetch()
	c.saved.Promise, c.disk.dirty = p.era, true
	if c.saved.Term < p.term {
		c.saved.Term, c.saved.Vote = p.term, 0
	}
	c.phase, c.recovery.founder, c.recovery.covered = changing, v.best.id, v.best.era == c.base.Era
	c.whenSaved(func() { c.phase = stopped })
}

// found starts the era of this replica's plan, once all have agreed to it.
func (c *Core) found(v *survey) {
	r := &c.recovery
	p := r.plan
	unsaved := func(s *sighting) bool { return s.phase != stopped || s.promise != p.era || s.founder != c.saved.ID }
	if p.era == 0 || slices.ContainsFunc(v.party, unsaved) || (v.self.lastIndex > firstIndex || len(v.party) == 1) && c.clock < witnessWait {
		return
	}
	if len(v.absent) > 0 && !v.vouched && !c.provedWhole(v.self.pin) {
		return
	}
	if c.offering() {
		if c.clock >= r.offer.retry {
			c.saveEra(r.offer.Snapshot)
		}
		return
	}
	rewinder, _ := c.cfg.Machine.(Rewinder)
	if !r.overrun {
		for _, e := range c.log.after(c.applied) {
			if e.GetIndex() <= c.saved.Commit {
				c.apply(e)
			}
		}
		if rewinder != nil {
			r.rewind = rewinder.Mark()
		}
		for _, e := range c.log.after(c.applied) {
			c.apply(e)
		}
		c.compareDigests()
		r.overrun = true
	}
	excused := v.vouched || rewinder != nil && rewinder.Rewound()
	if c.phase == failed || (c.cfg.Machine.Revision() < v.witness || c.mayHaveGrown(v)) && !excused {
		return
	}
	if v.vouched && rewinder != nil {
		r.rewind()
	}
	s := wal.Snapshot{Era: p.era, Index: c.applied + 1, Term: p.term, Adopted: c.log.after(c.saved.Commit)}
	if c.saved.Commit == c.base.Index { // the last era may never have left this disk
		s.Adopted = slices.Concat(c.base.Adopted, s.Adopted)
	}
	for _, seat := range c.roster {
		if !seat.Voter {
			continue
		}
		m, present := p.members.First(func(m roster.Member) bool { return m.Address == seat.Address })
		if !present { // its seat is kept, under an id that nobody has
			m = roster.Member{ID: c.freshID(), Address: seat.Address, Voter: true}
		}
		s.Roster = append(s.Roster, m)
	}
	if c.roster.Joint() { // the era ends the change
		c.changes = c.changes.After(c.roster, c.roster.Settled())
	}
	c.logger.Info("founding an era", "era", s.Era, "index", s.Index, "vouched", v.vouched, "absent", list(v.absent))
	c.saveEra(s)
}

// saveEra writes an era's first snapshot and starts from it, or else offers it to the others.
func (c *Core) saveEra(first wal.Snapshot) {
	r := &c.recovery
	c.phase = founding
	c.writeSnapshot(c.cfg.Data, first, func(s wal.Snapshot, diskErr error) {
		if diskErr == nil {
			c.logger.Info("founded an era", "era", s.Era, "index", s.Index)
			c.counters.Eras++
			c.restartFrom(s, func() {})
			return
		}
		if c.offering() {
			c.phase, r.offer.retry = stopped, c.clock+snapshotRetry
			return
		}
		c.logger.Error("could not save the era's snapshot; offering it to the other replicas", "error", diskErr)
		dir := &vfs.Mem{}
		c.writeSnapshot(dir, first, func(s wal.Snapshot, err error) {
			if c.phase, r.offer = stopped, (offer{s, dir, diskErr, c.clock + snapshotRetry}); err != nil {
				c.fail(err)
			}
		})
	})
}
