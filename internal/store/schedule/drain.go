package schedule

import (
	"container/heap"
	"time"

	"perch.example/perch/addr"
)

const (
	// A source gives moves one part in hostShare of its time, as measured, since they take it from the tasks that still run.
	hostShare = 16
	// Past these, resting gains nothing: a source paces long moves itself, and the other limits pace a large drain.
	longestRest = 20 * time.Millisecond
	restsInAll  = time.Second
	// catchUp is how much lost time a drain makes up for at once.
	catchUp = 10 * time.Millisecond

	// Sources take turns. For each tasksPerRun of a drain, a turn has one more move, up to longestRun. They go to one
	// target, so they share datagrams and wake-ups, which are most of what a Go task's move costs.
	tasksPerRun = 750
	longestRun  = 8
	// Moves that are more than lightWork would only delay each other in a run.
	lightWork = time.Millisecond
)

// An Owner carries out a drain.
type Owner interface {
	// Terms returns the drain's settings as they now are.
	Terms() Terms
	// Begin proposes a start's move and sets its Target, or else returns false, and the candidate is forgotten.
	Begin(now time.Time, s *Start) bool
}

// Terms are what a drain's caller and its state allow.
type Terms struct {
	// Held drains start nothing.
	Held bool
	// Open is its moves, and Parallel the most that it may have.
	Open, Parallel int
	// Over is the least time that Total starts take.
	Total int
	Over  time.Duration
}

// A Drain yields its candidates in the order of its plan, as far as their limits allow.
type Drain struct {
	scheduler *Scheduler
	owner     Owner
	inTurns   bool

	ready    line
	latest   map[addr.ID]*Candidate
	left     map[*Host]int // candidates of each source that has any
	last     *Start
	inRuns   map[string]bool // the kinds that have been found light
	handoffs int             // its moves whose tasks have yet to arrive

	parallel, timing Gate
	next             time.Time // of the next start

	parkedAt Limit // the last candidate that had to wait
	bound    Limit
	since    time.Time
	times    Times
}

// NewDrain returns a drain with no candidates.
func (s *Scheduler) NewDrain(now time.Time, owner Owner) *Drain {
	d := &Drain{scheduler: s, owner: owner, latest: make(map[addr.ID]*Candidate), left: make(map[*Host]int), next: now, since: now}
	d.inRuns = make(map[string]bool)
	d.parallel = Gate{limit: Parallel, room: func(time.Time) int {
		terms := owner.Terms()
		return terms.Parallel - terms.Open
	}}
	d.timing = Gate{limit: Rest, room: func(now time.Time) int {
		if d.next.After(now) && !d.ready[0].Unpaced {
			return 0
		}
		return 1
	}}
	return d
}

// NewGroup returns the gate of a group that has room for so many more moves.
func NewGroup(room func() int) *Gate {
	return &Gate{limit: Group, room: func(time.Time) int { return room() }}
}

// Add replaces any candidate for the same task.
func (d *Drain) Add(c *Candidate) {
	d.Drop(c.Task)
	c.host, c.round = c.Source.id, c.Source.offered
	if d.inRuns[c.Kind] {
		c.round -= c.round % d.run()
	}
	c.Source.offered++
	d.latest[c.Task] = c
	d.left[c.Source]++
	heap.Push(&d.ready, c)
}

// Drop forgets a task's candidate, if it has one.
func (d *Drain) Drop(task addr.ID) {
	c := d.latest[task]
	if c == nil {
		return
	}
	c.void = true
	delete(d.latest, task)
	d.left[c.Source]--
	if d.left[c.Source] == 0 {
		delete(d.left, c.Source)
	}
}

// Has reports whether a task is a candidate.
func (d *Drain) Has(task addr.ID) bool { return d.latest[task] != nil }

// Wake must follow whatever may have made room at a source or a group. It moves one candidate on, which passes the turn along.
func (d *Drain) Wake(now time.Time, g *Gate) {
	if g != nil && len(g.waiting) > 0 && !g.shut(now) {
		heap.Push(&d.ready, heap.Pop(&g.waiting))
	}
}

// Retime must follow a change of Terms.Over, so that a start that was put off under a longer one need not wait it out.
func (d *Drain) Retime(now time.Time) {
	if limit := now.Add(d.owner.Terms().gap()); d.next.After(limit.Add(longestRest)) {
		d.next = limit
	}
}

// UntilStart returns how long Terms.Over puts off the nth start from now, counting from 1.
func (d *Drain) UntilStart(now time.Time, n int) time.Duration {
	return latest(d.next, now).Sub(now) + d.owner.Terms().gap()*time.Duration(n-1)
}

// Kick must follow Add, Wake, Retime and each change of the terms.
func (d *Drain) Kick(now time.Time) {
	s := d.scheduler
	bound := d.binding(now)
	d.note(now, bound)
	switch {
	case bound == Parallel || !d.hasReady():
		return
	case d.timing.shut(now):
		s.runBy(d.next)
	default:
		s.runBy(now)
	}
	if !d.inTurns {
		d.inTurns, s.turns = true, append(s.turns, d)
	}
}

func (d *Drain) hasReady() bool { return len(d.ready) > 0 && !d.owner.Terms().Held }

// binding returns the limit that keeps the drain from its next start, or from its end.
func (d *Drain) binding(now time.Time) Limit {
	switch terms := d.owner.Terms(); {
	case terms.Held:
	case len(d.ready) > 0:
		fleet := &d.scheduler.classes[Drained]
		if g := firstShut(now, &d.parallel, &d.timing, &fleet.routers, &fleet.network); g != nil {
			return g.limit
		}
	case len(d.latest) > 0:
		return d.parkedAt
	case d.handoffs > 0:
		return Handoffs
	case terms.Open > 0: // which commit once their news is out
		return Routers
	}
	return None
}

// note keeps the last limit for a drain that only waits for the next group of starts.
func (d *Drain) note(now time.Time, bound Limit) {
	d.times[d.bound] += now.Sub(d.since)
	d.scheduler.times[d.bound] += now.Sub(d.since)
	d.since = now
	if bound != None || !d.hasReady() {
		d.bound = bound
	}
}

// Bound returns the limit that binds the drain now, and for how long each has.
func (d *Drain) Bound(now time.Time) (Limit, Times) {
	d.note(now, d.bound)
	return d.bound, d.times
}

// startNext takes the first candidate, and begins its move if its own limits allow.
func (d *Drain) startNext(now time.Time) {
	c := heap.Pop(&d.ready).(*Candidate)
	switch shut := firstShut(now, &c.Source.Gate, c.Group); {
	case c.void:
	case shut != nil:
		heap.Push(&shut.waiting, c)
		d.parkedAt = shut.limit
	default:
		d.Drop(c.Task)
		d.begin(now, c)
	}
	d.Wake(now, &c.Source.Gate)
	d.Wake(now, c.Group)
}

func (d *Drain) begin(now time.Time, c *Candidate) {
	start := &Start{Candidate: c, drain: d, class: Drained}
	if last := d.last; last != nil && last.Source == c.Source && last.round == c.round && last.Kind == c.Kind {
		start.Target = last.Target
	}
	if !d.owner.Begin(now, start) {
		return
	}
	d.last = start
	c.Source.credit--
	d.scheduler.depart(now, start)
	d.scheduler.space(now)
	if !c.Unpaced {
		d.rest(now, c)
	}
	if !d.inRuns[c.Kind] && d.scheduler.isLight(c.Kind) {
		d.formRuns(c.Kind)
	}
}

func (d *Drain) formRuns(kind string) {
	d.inRuns[kind] = true
	run := d.run()
	for _, c := range d.ready {
		if c.Kind == kind {
			c.round -= c.round % run
		}
	}
	heap.Init(&d.ready)
}

// rest puts the next start off.
func (d *Drain) rest(now time.Time, after *Candidate) {
	terms := d.owner.Terms()
	each := min(hostShare*d.scheduler.cost(after.Kind), longestRest)
	gap := min(each/time.Duration(max(len(d.left), 1)), restsInAll/time.Duration(max(terms.Total, 1)))
	d.timing.limit = Rest
	if terms.gap() > gap {
		d.timing.limit, gap = Over, terms.gap()
	}
	d.next = latest(d.next, now.Add(-catchUp)).Add(gap)
}

func (t Terms) gap() time.Duration { return t.Over / time.Duration(max(t.Total, 1)) }

// run returns how many moves a source starts in its turn.
func (d *Drain) run() int {
	terms := d.owner.Terms()
	wanted := time.Duration(terms.Total) * restsInAll / max(terms.Over, restsInAll)
	return min(max(int(wanted)/tasksPerRun, 1), longestRun)
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
