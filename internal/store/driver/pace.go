package driver

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// This file decides when a drain's moves start, within what window.go allows. Package state and queue.go decide which.

const (
	// Starts are spread evenly, because a burst queues in sockets and CPUs and every queue is a stall. Nobody gains
	// by haste, so a drain takes spread over its starts, unless that would leave more than widestGap between them.
	spread    = 750 * time.Millisecond
	widestGap = 400 * time.Microsecond
	// A drain of few hosts may leave more, for each to have sourceGap between its own. Every step of a move stops its
	// source's lanes, and a busy source falls behind if those stops come close together.
	sourceGap = 8 * time.Millisecond
	// A namespace's move takes a hundred times the CPU of a Go task's, and takes it from the tasks that still run.
	namespaceSpread    = 8 * time.Second
	namespaceWidestGap = 2700 * time.Microsecond
	// groupFor lets the starts of a few milliseconds share one round of the log. A round for each start
	// keeps cores busy on every replica.
	groupFor = 4 * time.Millisecond
	// Sources take turns. In a drain that wants more than turnsPerGroup starts in a group, a turn is a run of up to
	// longestRun moves, whose orders and reports then share datagrams.
	turnsPerGroup = 16
	longestRun    = 8
	// catchUp is how much lost time a drain makes up for at once.
	catchUp = 10 * time.Millisecond

	// DefaultParallel and movesPerHost bound a drain's open moves. A source decides for itself how many of
	// its moves freeze at once, so they are wide enough for long freezes to overlap while further targets prepare.
	DefaultParallel = state.MaxOpenMoves / 2
	movesPerHost    = 64
)

// A roundRobin has the drains that may have moves to start take turns at the window.
type roundRobin struct {
	turns     []*drainer
	nextGroup timer.Timer
	groupAt   time.Time // when that is due
	fullTo    time.Time // the window was full, and is not looked at before this
}

// A pacer times the starts of one drain.
type pacer struct {
	next     time.Time // of the next start
	inRota   bool
	open     int                    // moves off its hosts
	stalled  map[addr.Revision]bool // of those, the ones that wait for a hung host, and so count towards no limit of the drain's
	arrived  int                    // of those, the ones that wait only for their bulletins, and cost their sources nothing
	evicting int
	coming   []uint32 // limits on open moves that are on their way through the log
}

// A sourceCredit is how many more moves a source may be given before it has answered. One that has a queue gets none, since
// senders twin their packets for as long as a move is open. Then it gets one turn, and twice as many each time that it
// has taken them all up at once.
type sourceCredit struct {
	left, helping int
	turn          int // the length of its last run
}

func (a *sourceCredit) take(turn int) { a.left, a.turn = a.left-1, turn }

func (a *sourceCredit) hear(queued bool) {
	switch {
	case queued:
		a.helping = 0
	case a.left <= 0:
		a.helping = min(max(2*a.helping, a.turn, 1), movesPerHost)
	}
	a.left = a.helping
}

// roomAt returns how many more moves may be open off a source.
func (r *drainer) roomAt(s *source) int {
	if r.silent(s.host) {
		return 0
	}
	wanted := s.evicting + s.credit.left
	if s.hurried { // cold moves join no queue there
		wanted = movesPerHost
	}
	if s.host.Outgoing() == 0 { // so no report is due
		wanted = max(wanted, 1)
	}
	return min(movesPerHost-s.host.Outgoing(), wanted)
}

// hearSource takes a source's fresh report.
func (r *drainer) hearSource(now time.Time, s *source, report *wire.Report) {
	r.noteAnswer(now)
	if report.Queued || s.evicting == 0 && report.Applied == s.host.LastOrder() {
		s.credit.hear(report.Queued)
		r.queue.wake(&s.limit)
		r.kick(now)
	}
}

// kick must follow whatever may let the drain start another move.
func (r *drainer) kick(now time.Time) {
	if !r.mayStart() {
		return
	}
	if !r.inRota {
		r.inRota, r.turns = true, append(r.turns, r)
	}
	r.groupBy(latest(r.due(now).Add(groupFor), now))
}

// due returns when the next start may be made, given that there is one. A retry has waited out its back-off instead.
func (r *drainer) due(now time.Time) time.Time {
	if r.queue.ready[0].again {
		return now
	}
	return r.next
}

func (l *leader) groupBy(at time.Time) {
	if at = latest(at, l.fullTo); !l.nextGroup.Pending() || at.Before(l.groupAt) {
		l.groupAt, l.nextGroup.Fire = at, l.startGroup
		l.timers.Set(&l.nextGroup, at)
	}
}

func (r *drainer) mayStart() bool {
	return len(r.queue.ready) > 0 && !r.drain.Paused && !r.drain.Ended && !r.surveying() &&
		r.open-len(r.stalled)+r.evicting < r.parallel()
}

// parallel is the least limit that a start may meet when the log applies it.
func (r *drainer) parallel() int {
	least := cmp.Or(r.drain.Parallel, DefaultParallel)
	for _, limit := range r.coming {
		least = min(least, limit)
	}
	return int(least)
}

// anticipate is given each request as it is proposed. The function that it returns must be called once the log is done with that.
func (l *leader) anticipate(op state.Op) (logged func(time.Time)) {
	if update, ok := op.(*state.UpdateDrain); ok && update.Parallel != nil {
		if r := l.drains[l.m.DrainWithID(update.ID)]; r != nil {
			limit := cmp.Or(*update.Parallel, DefaultParallel)
			r.coming = append(r.coming, limit)
			return func(now time.Time) {
				at := slices.Index(r.coming, limit)
				r.coming = slices.Delete(r.coming, at, at+1)
				r.kick(now)
			}
		}
	}
	return func(time.Time) {}
}

// gap returns the least time from the start of a task's move to the drain's next. Zero is a task of any kind.
func (r *drainer) gap(task addr.ID) time.Duration {
	total := time.Duration(max(r.drain.Total, 1))
	least := min(spread/total, max(widestGap, sourceGap/time.Duration(max(len(r.drain.Hosts), 1))))
	if r.m.Kind(task) == wire.NamespaceKind {
		least = min(namespaceSpread/total, namespaceWidestGap)
	}
	return max(r.drain.Over/total, least)
}

// run returns how many moves of such tasks a source starts in its turn.
func (r *drainer) run(task addr.ID) int {
	return min(max(int(groupFor/turnsPerGroup/max(r.gap(task), 1)), 1), longestRun)
}

// startGroup begins the moves that are due, one for each drain in turn.
func (l *leader) startGroup(now time.Time) {
	if !l.MayMove(now) {
		l.groupBy(now.Add(routerPoll))
		return
	}
	var early []*drainer
	for len(l.turns) > 0 {
		r := l.turns[0]
		r.next = latest(r.next, now.Add(-catchUp))
		switch {
		case !r.mayStart():
			r.inRota = false
		case r.due(now).After(now):
			early = append(early, r)
		case !l.admits(now, drained):
			l.turns, l.fullTo = append(l.turns, early...), now.Add(groupFor)
			l.groupBy(l.fullTo)
			return
		default:
			r.evictNext(now)
			l.turns = append(l.turns, r)
		}
		l.turns[0], l.turns = nil, l.turns[1:]
	}
	for _, r := range early {
		l.groupBy(r.next.Add(groupFor))
	}
	l.turns = early
}

// MayMove reports whether a move may begin. A task that arrives on a host needs a router to find its peers
// from there, so with none in reach a move would stall streams that work.
func (d *Driver) MayMove(now time.Time) bool { return d.routable(now) > 0 }

// drainStartsSoon reports whether a drain is about to need a round of the log, which commits can share.
func (l *leader) drainStartsSoon(now time.Time) bool {
	return l.nextGroup.Pending() && l.groupAt.Sub(now) < 2*groupFor
}
