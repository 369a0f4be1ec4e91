package driver

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
)

// reviewCost spaces the reviews by the number of calls, so that thousands of them leave the leader's thread free.
const reviewCost = 10 * time.Microsecond

// A notifier holds back the calls that take a name from a task, or remove a router that may be running, until the routers
// have notice. Routers answer for names with nobody in reach, and could otherwise give a former holder for ever.
type notifier struct {
	noticed     []*noticedCall        // oldest first
	setting     bool                  // a SetNotices is with the log
	spreading   bool                  // likewise a Spread of the timeline
	named       map[addr.Locator]bool // the routers that rejoining hosts have
	nextReview  time.Time
	reviewTimer timer.Timer
}

type noticedCall struct {
	heldCall
	proposed bool // its notices stand until the log is done with it
}

// mayNeedNotice reports whether a command is one for the notifier.
func mayNeedNotice(op state.Op) bool {
	switch op := op.(type) {
	case *state.SetName:
		return true
	case *state.SetRouter:
		return op.Remove
	}
	return false
}

func givesName(op state.Op) bool {
	switch op := op.(type) {
	case *state.SetName:
		return op.Name != ""
	case *state.Create:
		return slices.ContainsFunc(op.Groups, func(g state.Group) bool { return g.Name != "" })
	}
	return false
}

// strayRouter returns one that is not known to have left the lost history, in which a name that is free here may have a holder.
func (l *leader) strayRouter() addr.Locator {
	for _, at := range l.m.Feed().Routers() {
		if r := l.router(at); l.m.RoutersMayHaveLostNames() && (r == nil || r.Applied < l.m.Timeline()) {
			return at
		}
	}
	return 0
}

func lacksNotice(router addr.Locator) state.Outcome {
	return state.Refusal(state.Overloaded, "router %v does not follow the store, and could go on giving the name's old holder; "+
		"bring it back, or stop it and run `perch router remove --stopped %[1]v`", router)
}

// reviewStrays has the log remember that there are none, so that a later leader need not hear every router again.
func (l *leader) reviewStrays() {
	if !l.spreading && l.m.RoutersMayHaveLostNames() && !l.m.Closed() && !l.m.Rewound() && l.strayRouter() == 0 {
		l.spreading = true
		l.propose(&state.Spread{Revision: l.m.Timeline()}, func(time.Time, state.Outcome, error) { l.spreading = false })
	}
}

func (l *leader) awaitNotice(now time.Time, c *call) {
	l.noticed = append(l.noticed, &noticedCall{heldCall: heldCall{c, now.Add(admitPatience)}})
	l.wakeAt(&l.reviewTimer, now)
}

// reviewNotices lets calls go on, and keeps standing just the notices that calls need. That also withdraws an earlier leader's.
func (l *leader) reviewNotices(now time.Time) {
	if len(l.noticed) == 0 && !l.m.Feed().HasNotices() || l.m.Rewound() {
		return
	}
	if l.wakeAt(&l.reviewTimer, now.Add(routerPoll)); l.setting {
		return
	}
	if now.Before(l.nextReview) {
		l.wakeAt(&l.reviewTimer, l.nextReview)
		return
	}
	l.nextReview = now.Add(time.Duration(len(l.noticed)) * reviewCost)
	l.noticed = slices.DeleteFunc(l.noticed, func(c *noticedCall) bool { return !c.open() })
	var wanted []feed.Notice
	for _, c := range l.noticed {
		needed := l.m.NoticesFor(c.cmd)
		if !c.proposed {
			l.advance(now, c, needed)
		}
		if !c.open() || l.futile(now, needed) {
			continue
		}
		wanted = append(wanted, needed...)
	}
	slices.SortFunc(wanted, feed.Notice.Compare)
	wanted = slices.Compact(wanted)
	if !slices.Equal(wanted, l.m.Feed().Notices()) {
		l.setting = true
		l.propose(&state.SetNotices{Notices: wanted}, func(time.Time, state.Outcome, error) { l.setting = false })
	}
}

// futile reports whether notices that have yet to be given would not reach some router. They would only put a name in doubt.
func (l *leader) futile(now time.Time, notices []feed.Notice) bool {
	lacking, _, _ := l.haveNotice(now, notices)
	return lacking != 0 && l.m.Feed().Noticed(notices[0]) == 0
}

func (c *noticedCall) open() bool { return c.proposed || c.place != nil && !c.applied && !c.refused }

// advance proposes a call if the routers have its notices, and refuses it once it has waited too long.
func (l *leader) advance(now time.Time, c *noticedCall, needed []feed.Notice) {
	lacking, latest, had := l.haveNotice(now, needed)
	takesName := len(needed) > 0 && needed[0].Task != 0
	switch o, known := l.m.Recall(c.cmd); {
	case known: // another copy of the request went ahead
		l.answer(now, c.call, o)
	case takesName && l.m.Closed(): // it may not list every router yet; the log never sees this refusal, so it is not final
		l.finish(now, c.call, state.Refusal(state.Overloaded, "the store has lost part of its history, and takes no name from a task until `perch store reopen`"), nil)
	case had:
		if takesName {
			l.propose(&state.Spread{Revision: latest}, func(time.Time, state.Outcome, error) {})
		}
		l.proposeNoticed(c)
	case now.Before(c.giveUp):
	case lacking == 0:
		l.finish(now, c.call, state.Unnoticed, nil)
	case takesName:
		l.finish(now, c.call, lacksNotice(lacking), nil)
	default:
		l.finish(now, c.call, state.Refusal(state.Overloaded, "router %v does not follow the store, so it would not hear of its removal, "+
			"and could go on giving old names; stop it, and repeat this with --stopped", lacking), nil)
	}
}

func (l *leader) proposeNoticed(c *noticedCall) {
	c.proposed = true
	l.enqueue(proposal{cmd: c.cmd, call: c.call, done: func(now time.Time, o state.Outcome, err error) {
		c.proposed = false
		overtaken := err == nil && o.Detail == state.Unnoticed.Detail // by another naming, so it needs other notices
		if !overtaken || l.ended {
			l.applied(now, c.call, o, err)
		}
	}})
}

// haveNotice reports whether some notices stand, and each router that they concern has just said that it has them. It
// returns a router that has not, if that is why, and else the revision of the latest.
func (l *leader) haveNotice(now time.Time, notices []feed.Notice) (lacking addr.Locator, latest addr.Revision, had bool) {
	had = true
	for _, n := range notices {
		given, concerned := l.m.Feed().Noticed(n), l.m.Feed().Routers()
		if n.Router != 0 {
			concerned = []addr.Locator{n.Router}
		}
		for _, at := range concerned {
			if r := l.router(at); r == nil || r.Applied < given || now.Sub(r.heard) >= routerSilence {
				return at, 0, false
			}
		}
		latest, had = max(latest, given), had && given != 0
	}
	return 0, latest, had
}

func (l *leader) abandonNoticed(now time.Time) {
	for _, c := range l.noticed {
		if c.open() && !c.proposed {
			l.finish(now, c.call, state.Outcome{}, replica.ErrNotLeader)
		}
	}
}

// listNamed registers the routers that a rejoining host knows from a lost history. One that is cut off would otherwise
// get no notice, and go on giving old names.
func (l *leader) listNamed(routers []addr.Locator) {
	if l.named == nil {
		l.named = make(map[addr.Locator]bool)
	}
	for _, at := range routers {
		if l.named[at] || len(l.named) >= 2*state.MaxRouters {
			continue
		}
		l.named[at] = true
		cmd, err := state.NewCommand(state.Key{}, &state.SetRouter{Locator: at})
		if err == nil && !slices.Contains(l.m.Feed().Routers(), at) && !l.wasRemoved(at) {
			l.enqueue(proposal{cmd: cmd, done: func(time.Time, state.Outcome, error) {}})
		}
	}
}

func (l *leader) wasRemoved(router addr.Locator) bool {
	log := l.m.Log()
	changes, _ := log.Read(nil, log.Base(), int(log.Last()-log.Base()))
	return slices.ContainsFunc(changes, func(c feed.Change) bool { return c.Kind == feed.RouterRemoved && c.Locator == router })
}
