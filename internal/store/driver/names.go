package driver

import (
	"errors"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/names"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
)

// ErrNamesUnsettled means that an answer would show a name that DNS may yet give to its previous holder.
var ErrNamesUnsettled = errors.New("a name was given that too few routers have yet; start the others, or remove those that are gone")

var (
	tooFewRouters = state.Refusal(state.Overloaded, "too few routers serve for DNS to follow a change of names; start the others, or remove those that are gone")
	routersLack   = state.Outcome{Status: state.Unknown, Detail: "too few routers have the change, so DNS may not show it; ask again with the same request id"}
)

// namer keeps a name from everyone until no routers that lack it can answer for names. DNS answers without the store, so
// they would otherwise give the previous holder for as long as they could not reach it.
type namer struct {
	awaiting []nameWait // oldest first
	lookUp   timer.Timer
}

type nameWait struct {
	revision addr.Revision
	giveUp   time.Time
	done     func(now time.Time, err error)
}

// spread returns the highest revision that no quorum lacks, going by the routers in reach.
func (d *Driver) spread(now time.Time) addr.Revision { return d.spreadWith(now, true) }

// maySpread reports whether a name that was given now would spread. What a replica that has lost the leader has
// applied is no sign of that.
func (d *Driver) maySpread(now time.Time) bool {
	return len(d.m.Feed().Routers()) == 0 || d.spreadWith(now, d.missesReplica == nil || !d.missesReplica()) > 0
}

func (d *Driver) spreadWith(now time.Time, countReplicas bool) addr.Revision {
	registered := d.m.Feed().Routers()
	if len(registered) == 0 {
		return d.m.Feed().Revision()
	}
	var applied []addr.Revision
	var replicas addr.Revision
	for _, r := range d.routers {
		if r.inReach(now) && slices.Contains(registered, r.locator) {
			applied, replicas = append(applied, r.Applied), max(replicas, r.ReplicasHave)
		}
	}
	slices.Sort(applied)
	var best addr.Revision
	for i, revision := range applied {
		switch lacking := len(registered) - len(applied) + i; {
		case !names.Quorum(lacking, len(registered), true):
			best = revision
		case countReplicas && !names.Quorum(lacking, len(registered), false):
			best = max(best, min(revision, replicas))
		}
	}
	return best
}

// settleNames runs on followers too, since one of them will lead next.
func (d *Driver) settleNames(now time.Time) {
	if d.m.LastNamed() > d.settled {
		d.settled = max(d.settled, d.spread(now))
	} else {
		d.settled = max(d.settled, d.m.Feed().Revision())
	}
}

// UnsettledNames are the names that may not be shown yet, as of one moment.
type UnsettledNames struct {
	given map[string]addr.Revision
	freed addr.Revision // the last change that may have left a name without a holder
	any   addr.Revision // set if the log no longer says which they are
}

// Holder returns the revision for AwaitNames that an answer needs if it shows a task with a name, which may be "".
func (u UnsettledNames) Holder(name string) addr.Revision {
	if name == "" {
		return 0
	}
	return max(u.given[name], u.any)
}

// NoHolder is Holder for an answer which says that no task has some name.
func (u UnsettledNames) NoHolder() addr.Revision { return max(u.freed, u.any) }

// UnsettledNames must be called along with the read that it is for.
func (d *Driver) UnsettledNames(now time.Time) (u UnsettledNames) {
	if d.settleNames(now); d.m.LastNamed() <= d.settled {
		return u
	}
	changes, held := d.m.Log().Read(nil, d.settled, int(d.m.LastNamed()-d.settled))
	if !held {
		return UnsettledNames{any: d.m.LastNamed()}
	}
	u.given = make(map[string]addr.Revision)
	for _, c := range changes {
		if c.GivesName() {
			u.given[c.Name] = c.Revision
		}
		if c.Kind == feed.TaskNamed {
			u.freed = c.Revision
		}
	}
	return u
}

// AwaitNames calls done, possibly before it returns, once the names given up to a revision may be shown. The errors
// are ErrNamesUnsettled and replica.ErrNotLeader.
func (d *Driver) AwaitNames(now time.Time, revision addr.Revision, done func(now time.Time, err error)) {
	switch d.settleNames(now); {
	case revision <= d.settled:
		done(now, nil)
	case d.leader == nil:
		done(now, replica.ErrNotLeader)
	default:
		d.leader.awaitSpread(now, revision, done)
	}
}

// finishAnnounced answers a call, but confirms a change of names only once it has spread.
func (l *leader) finishAnnounced(now time.Time, c *call, o state.Outcome) {
	if !l.m.ChangedNames(c.cmd, o) || o.Revision <= l.spread(now) {
		l.finishShowing(now, c, o)
		return
	}
	l.finishOnceSpread(now, c, o, o.Revision)
}

// finishShowing answers a call. One that gave its tasks by name shows their holders, so it waits as a read would.
func (l *leader) finishShowing(now time.Time, c *call, o state.Outcome) {
	var shown addr.Revision
	if len(c.cmd.Names()) > 0 {
		unsettled := l.UnsettledNames(now)
		if o.Reason == state.NotFound {
			shown = unsettled.NoHolder()
		}
		for _, name := range c.cmd.Names() {
			shown = max(shown, unsettled.Holder(name))
		}
	}
	switch {
	case shown == 0:
		l.finish(now, c, o, nil)
	case l.ended: // so nothing would end the wait
		l.finish(now, c, routersLack, nil)
	default:
		l.finishOnceSpread(now, c, o, shown)
	}
}

func (l *leader) finishOnceSpread(now time.Time, c *call, o state.Outcome, revision addr.Revision) {
	l.awaitSpread(now, revision, func(now time.Time, err error) {
		if err != nil {
			o = routersLack
		}
		l.finish(now, c, o, nil)
	})
}

func (l *leader) awaitSpread(now time.Time, revision addr.Revision, done func(now time.Time, err error)) {
	l.awaiting = append(l.awaiting, nameWait{revision, now.Add(routerPatience), done})
	l.wakeAt(&l.lookUp, now.Add(routerPoll))
}

func (l *leader) releaseNames(now time.Time) {
	if len(l.awaiting) == 0 {
		return
	}
	spread := l.spread(now)
	for len(l.awaiting) > 0 {
		w := l.awaiting[0]
		var err error
		switch {
		case w.revision <= spread:
		case l.ended:
			err = replica.ErrNotLeader
		case now.Before(w.giveUp):
			l.wakeAt(&l.lookUp, now.Add(routerPoll))
			return
		default:
			err = ErrNamesUnsettled
		}
		l.awaiting[0], l.awaiting = nameWait{}, l.awaiting[1:]
		w.done(now, err)
	}
}
