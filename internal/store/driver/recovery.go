package driver

import (
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

const (
	canvassPoll = 100 * time.Millisecond
	// A canvass that met a barrier is repeated after canvassRest, or on an operator's word after haltFor, so that a caller
	// who keeps asking hears of the barrier.
	canvassRest = 5 * time.Second
	haltFor     = time.Second
	// wordLasts is how long an operator's word to take the fleet over holds, and outlasts a canvass.
	wordLasts = 15 * time.Second

	// A clock that is less than clockPatience short of a timeline is waited for. One that is further behind is wrong, and
	// the timeline then leaves room for blindLead revisions that nobody has heard of, and up to blindLuck more.
	clockPatience = 3e6
	blindLead     = 1 << 28
	blindLuck     = 1 << 32
)

// recovery is all that the leader does while the state has lost history: it canvasses the fleet until nothing is in the
// way, and then begins a timeline.
type recovery struct {
	*leader
	canvass  *canvass // nil between two
	poll     timer.Timer
	busy     bool // a command is with the log
	barrier  Barrier
	halted   time.Time // when that was last met
	allowed  bool      // an operator has let a store that found the loss by itself go on
	takeOver time.Time // until when an operator's word holds
	callers  map[addr.Locator]bool
}

// A Barrier is why a store leaves the fleet alone. The zero Barrier is none.
type Barrier struct {
	// Rival is a replica of another store, which the fleet obeys.
	Rival addr.Locator
	// Foreign is the id of the routers' tables, if they are of another init.
	Foreign wire.StoreID
	// Unanswered says that no node has answered, so the fleet may be serving out of reach.
	Unanswered bool
}

// Progress is how far the store is with making up for lost history. Only a leader knows of barriers and silence.
type Progress struct {
	History state.History
	Barrier
	// Awaited counts the hosts that have yet to rejoin, and Silent are those of them that do not answer.
	Awaited int
	Silent  []addr.Locator
}

// Progress returns how far the store is.
func (d *Driver) Progress() Progress {
	p, l := Progress{History: d.m.History()}, d.leader
	switch {
	case d.m.Rewound() && l != nil && l.recovery != nil:
		if p.Barrier = l.recovery.barrier; l.recovery.allowed {
			p.History = state.Rewound
		}
	case d.m.Rewound():
	case l == nil:
		p.Awaited = len(d.m.Uncounted())
	default:
		p.Unanswered, p.Awaited = l.MayBeReplaced() && !l.unsure(), len(l.seeking)
		for _, h := range d.m.Uncounted() {
			j := l.rejoining[h.Locator]
			if p.Awaited++; j.silent(d.now) {
				p.Silent = append(p.Silent, h.Locator)
			} else if j.rival != 0 && d.now.Sub(l.tookOver) >= wordLasts {
				p.Rival, p.Silent = j.rival, slices.Insert(p.Silent, 0, h.Locator)
			}
		}
	}
	return p
}

// Reconcile is an operator's word that a store which has lost history may go on, and is to await some more hosts. With
// takeOver, it is also the word that no other store has the fleet. It holds only for the present leader.
func (d *Driver) Reconcile(now time.Time, hosts []addr.Locator, takeOver bool) error {
	if d.settle(now); d.leader == nil {
		return replica.ErrNotLeader
	}
	if r := d.leader.recovery; r != nil {
		r.allow(now, hosts, takeOver)
		return nil
	}
	for _, at := range hosts {
		d.leader.seek(at, 0)
	}
	if takeOver {
		d.absence.alone, d.absence.unheard, d.leader.tookOver = false, false, now
	}
	return nil
}

func (r *recovery) allow(now time.Time, hosts []addr.Locator, takeOver bool) {
	for _, at := range hosts {
		r.hear(now, at)
	}
	first := takeOver && now.After(r.takeOver)
	if r.allowed = true; !first && now.Sub(r.halted) < haltFor {
		return
	}
	if takeOver {
		r.takeOver = now.Add(wordLasts)
	}
	if takeOver || !r.barrier.Unanswered {
		r.barrier, r.halted = Barrier{}, time.Time{}
	}
}

// hear notes a host that has called or been named, which the state and the routers may all be too old to list.
func (r *recovery) hear(now time.Time, host addr.Locator) {
	if r.callers[host] = true; r.canvass != nil {
		r.canvass.meet(now, host)
	}
}

func (l *leader) startRecovery(now time.Time) {
	r := &recovery{leader: l, callers: make(map[addr.Locator]bool)}
	l.recovery, r.poll.Fire = r, r.review
	l.logger.Warn("the store has lost part of its history, and takes no requests until it has greeted the fleet", "revision", l.m.Revision())
	l.timers.Set(&r.poll, now)
}

func (r *recovery) review(now time.Time) {
	r.timers.Set(&r.poll, now.Add(canvassPoll))
	if r.busy || r.m.History() != state.Rewound && !r.allowed || now.Sub(r.halted) < canvassRest {
		return
	}
	if r.canvass == nil {
		r.canvass = r.newCanvass(now)
		for _, at := range slices.Sorted(maps.Keys(r.callers)) {
			r.canvass.meet(now, at)
		}
	}
	s := r.canvass
	for _, heard := range r.routers {
		s.meet(now, heard.locator).router = true
	}
	if s.waiting() {
		return
	}
	if o := s.barrier(now.Before(r.takeOver) || r.m.Rehearsal()); o != (Barrier{}) {
		r.halt(now, o)
	} else if timeline := r.nextTimeline(now, s.heard()); timeline != 0 {
		r.begin(s.branch(timeline))
	}
}

func (r *recovery) halt(now time.Time, o Barrier) {
	switch {
	case o == r.barrier:
	case o.Rival != 0:
		r.logger.Error("the fleet has another store, so this one leaves it alone and takes no requests", "its_replica", o.Rival)
	case o.Foreign != 0:
		r.logger.Error("the backup is of another history than the fleet's, so the store leaves the fleet alone and takes no requests")
	default:
		r.logger.Error("no node of the fleet answers, so the store takes no requests")
	}
	// A word that was given while another store served must not take the fleet at that one's next outage.
	if r.takeOver.After(now) {
		r.takeOver = now.Add(haltFor)
	}
	r.canvass.over = true
	r.canvass, r.barrier, r.halted = nil, o, now
}

// nextTimeline returns 0 if the clock is about to reach least.
func (r *recovery) nextTimeline(now time.Time, least addr.Revision) addr.Revision {
	switch clock := addr.Revision(max(now.UnixMicro(), 0)); {
	case clock > state.MaxTimeline-1<<48, clock+clockPatience < least:
		return least + blindLead + addr.Revision(r.rand.Uint64N(blindLuck))
	case clock < least:
		return 0
	default:
		return clock
	}
}

// dueVersion is the cluster version of the lost history, which may have finished an upgrade since the backup. But a
// replica or router that has gone back holds it down.
func (r *recovery) dueVersion() version.Number {
	return r.releases.holdDown(r.canvass.reached)
}

func (r *recovery) begin(branch *state.Branch) {
	var op state.Op = branch
	if due := max(r.dueVersion(), version.Oldest); r.version() < due || r.m.Outdated() { // the next poll goes on
		op = &state.RaiseVersion{To: due}
	}
	r.busy, r.barrier = true, Barrier{}
	r.propose(op, func(now time.Time, o state.Outcome, err error) {
		switch r.busy = false; {
		case err != nil || o.Status != state.Committed:
			r.logger.Error("the new timeline did not begin", "error", err, "detail", o.Detail)
			r.timers.Set(&r.poll, now.Add(idleRetry))
		case op == branch:
			r.logger.Info("the store serves again, and is closed until `perch store reopen`", "timeline", branch.Timeline, "hosts", len(r.m.Feed().Hosts()))
		}
	})
}
