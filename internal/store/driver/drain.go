package driver

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/timer"
)

const (
	// Starts are spread evenly, because a burst queues in sockets and CPUs and every queue is a
	// stall. All drains share one pace: 2,500 starts a second, or fewer if that would have a router
	// tell more than 750,000 hosts of a move each second, which takes about 15,000 datagrams.
	fastestPace = 400 * time.Microsecond
	pacePerHost = 1333 * time.Nanosecond
	// groupFor lets the starts of a few milliseconds share one round of the log. A round for each start
	// keeps cores busy on every replica.
	groupFor = 4 * time.Millisecond
	// catchUp is how much lost time a drain makes up for at once.
	catchUp = 10 * time.Millisecond

	// DefaultParallel and movesPerHost bound a drain's open moves. They are wide enough for a rack to
	// be frozen all at once, so long freezes overlap.
	DefaultParallel = 8192
	movesPerHost    = 64
	maxEvicting     = 512 // begins on their way through the log

	firstBackOff = 10 * time.Millisecond
	lastBackOff  = 10 * time.Second
	busyBackOff  = 50 * time.Millisecond

	// An emptied host is safe once it has forwarded nothing for quietTime, or after linger whatever
	// it does. A new leader does not know when the host emptied, but an election has passed since.
	quietTime       = 200 * time.Millisecond
	linger          = 1200 * time.Millisecond
	inheritedLinger = 300 * time.Millisecond
	quietPoll       = 50 * time.Millisecond
)

// A drainer carries out one open drain.
type drainer struct {
	*leader
	drain   *state.Drain
	sources []source  // in the order of drain.Hosts
	turns   []*source // those that may start a move, round robin
	tries   map[addr.ID]int

	spread   time.Duration // between starts, as the caller asked
	next     time.Time     // of the next start
	timer    timer.Timer
	open     int // moves off its hosts
	evicting int

	seen uint64 // the last event that it has acted on
	publisher
}

// A source is a host that is being drained.
type source struct {
	host     *state.Host
	todo     []addr.ID
	evicting int
	hasTurn  bool

	emptied, giveUp time.Time
	emptiedBy       addr.Revision
	timer           timer.Timer
}

// startDrain takes up a drain as it stands. Hosts that are already empty linger for at most wait.
func (l *leader) startDrain(now time.Time, drain *state.Drain, wait time.Duration) *drainer {
	r := &drainer{leader: l, drain: drain, sources: make([]source, len(drain.Hosts)), tries: make(map[addr.ID]int), next: now, seen: drain.Sequence()}
	r.spread = drain.Over / time.Duration(max(drain.Total, 1))
	r.timer.Fire = r.start
	l.drains[drain] = r
	for i, id := range drain.Hosts {
		s := &r.sources[i]
		s.host = l.m.Host(id)
		s.todo = l.m.TasksOn(s.host)
		r.open += s.host.Outgoing()
		r.offerTurn(now, s)
		if drain.Stages[i] == state.Empty {
			r.watch(now, s, wait)
		}
	}
	r.publish(now, r.seen, l.m.Feed().Revision(), nil)
	return r
}

func (r *drainer) source(id state.HostID) *source {
	i, _ := slices.BinarySearch(r.drain.Hosts, id)
	return &r.sources[i]
}

func (l *leader) drainChanged(now time.Time, drain *state.Drain) {
	r := l.drains[drain]
	if r == nil {
		if !drain.Ended {
			l.startDrain(now, drain, linger)
		}
		return
	}
	var revision addr.Revision
	var targets []state.HostID
	for _, e := range drain.Events[max(r.seen, drain.Dropped)-drain.Dropped:] {
		switch s := r.source(e.From); {
		case e.Type == state.MoveStarted:
			r.open++
		case e.Type == state.MoveEnded && e.Move != 0:
			r.open--
			r.offerTurn(now, s)
		case e.Type == state.HostEmptied:
			r.watch(now, s, linger)
		case e.Type == state.HostSafe:
			r.timers.Stop(&s.timer)
			s.todo = nil
		}
		if e.Status == state.Committed {
			targets = append(targets, e.To)
		}
		if e.Status == state.Committed || e.Status == state.Lost {
			revision = e.Revision
			delete(r.tries, e.Task.ID)
		}
	}
	r.seen = drain.Sequence()
	r.publish(now, r.seen, revision, targets)
}

func (s *source) mayStart() bool {
	return len(s.todo) > 0 && s.host.Outgoing()+s.evicting < movesPerHost
}

// offerTurn must follow whatever may let the host, or the drain, start another move.
func (r *drainer) offerTurn(now time.Time, s *source) {
	if !s.hasTurn && s.mayStart() {
		s.hasTurn = true
		r.turns = append(r.turns, s)
	}
	if len(r.turns) > 0 {
		r.timers.Advance(&r.timer, latest(r.next.Add(groupFor), now))
	}
}

// start begins the moves that are due.
func (r *drainer) start(now time.Time) {
	parallel, pace := int(cmp.Or(r.drain.Parallel, DefaultParallel)), max(r.spread, r.sharedPace())
	r.next = latest(r.next, now.Add(-catchUp))
	for !r.drain.Ended && len(r.turns) > 0 && r.open+r.evicting < parallel && r.evicting < maxEvicting {
		if r.next.After(now) {
			r.timers.Set(&r.timer, r.next.Add(groupFor))
			return
		}
		s := r.turns[0]
		r.turns, s.hasTurn = r.turns[1:], false
		if len(s.todo) == 0 { // it became safe while it waited for its turn
			continue
		}
		task := s.todo[0]
		s.todo = s.todo[1:]
		// A task that another move has is brought back here if that move is aborted.
		if t, _ := r.m.Feed().Table().Get(task); t.Locator == s.host.Locator && r.m.MoveOf(task) == nil {
			r.next = r.next.Add(pace)
			r.evict(s, task)
		}
		if s.mayStart() {
			r.turns, s.hasTurn = append(r.turns, s), true
		}
	}
}

// sharedPace returns the least time between one drain's starts, given the others that have moves to start.
func (l *leader) sharedPace() time.Duration {
	busy, feed := 0, l.m.Feed()
	for _, r := range l.drains {
		if len(r.turns) > 0 {
			busy++
		}
	}
	pace := fastestPace
	if routers := len(feed.Routers()); routers > 0 {
		pace = max(pace, time.Duration(len(feed.Hosts())/routers)*pacePerHost)
	}
	return time.Duration(busy) * pace
}

func (r *drainer) evict(s *source, task addr.ID) {
	r.evicting++
	s.evicting++
	r.propose(&state.Evict{Drain: r.drain.Key(), Task: task}, func(now time.Time, o state.Outcome, err error) {
		r.evicting--
		s.evicting--
		switch {
		case err != nil || o.Reason == state.Overloaded:
			r.retry(now, s, task, busyBackOff)
		case o.Reason == state.NoTarget:
			r.backOff(now, s, task)
		}
		r.offerTurn(now, s)
	})
}

// backOff tries a task again, later each time.
func (r *drainer) backOff(now time.Time, s *source, task addr.ID) {
	r.retry(now, s, task, min(firstBackOff<<min(r.tries[task], 16), lastBackOff))
	r.tries[task]++
}

func (r *drainer) retry(now time.Time, s *source, task addr.ID, wait time.Duration) {
	r.timers.Set(&timer.Timer{Fire: func(now time.Time) {
		s.todo = append(s.todo, task)
		r.offerTurn(now, s)
	}}, now.Add(r.jitter(wait)))
}

// watch follows an emptied host until it is safe to switch off.
func (r *drainer) watch(now time.Time, s *source, wait time.Duration) {
	s.emptied, s.giveUp, s.emptiedBy = now, now.Add(wait), r.m.Feed().Revision()
	s.timer.Fire = func(now time.Time) {
		if r.drain.Ended {
			return
		}
		r.contact(now, s.host)
		r.timers.Set(&s.timer, now.Add(quietPoll))
		r.checkSafe(now, s)
	}
	r.timers.Set(&s.timer, now.Add(min(quietTime, wait)))
}

// checkSafe declares a host safe, if it is being watched and has become so.
func (r *drainer) checkSafe(now time.Time, s *source) {
	if !s.timer.Pending() || !r.isSafe(now, s) {
		return
	}
	r.timers.Stop(&s.timer)
	r.propose(&state.Safe{Drain: r.drain.Key(), Host: s.host.ID}, func(now time.Time, _ state.Outcome, err error) {
		if err != nil {
			r.timers.Set(&s.timer, now.Add(quietPoll))
		}
	})
}

// isSafe decides whether an emptied host may be switched off: it knows of its last commit, every other
// host has been told, and no sender has needed it for a while since. The bound keeps a paused peer from holding up the drain.
func (r *drainer) isSafe(now time.Time, s *source) bool {
	if s.host.Off || !now.Before(s.giveUp) {
		return true
	}
	k := r.links[s.host.ID]
	return k != nil && k.acked == s.host.LastOrder() && k.quiet >= quietTime && k.heard.Sub(s.emptied) >= quietTime &&
		r.announced(now) >= s.emptiedBy
}
