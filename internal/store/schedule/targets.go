package schedule

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

const (
	// A target is passed over for each crowd of tasks that it has yet to receive, while another has fewer.
	crowd = longestRun
	// It is chosen last while a move there has taken slowBy times as long as is usual for the kind, and at least slowAbove.
	// After the move, that lasts slowBy times as long as it took.
	slowBy     = 4
	slowAbove  = 50 * time.Millisecond
	slowBurden = 1 << 10
	// A task that has a size takes a core of its target for much of its move, so it counts as sizedWeight tasks of a crowd.
	// Its move's length says little of the target, since it follows the task's size and the source's queue. So a slow one counts
	// as only one more crowd, or else a single long move could leave the rest of a drain to the other targets.
	sizedWeight, slowSizedBurden = 2, 1

	// averagedOver is about how many moves an average is taken over.
	averagedOver = 64
)

// targets follows drains' moves until their tasks arrive.
type targets struct {
	byHost   []*target // nil for a host that has had none
	expected map[addr.Revision]*Start
	kinds    map[string]*record
}

type target struct {
	chosen    int      // starts on their way through the log, which its load does not show yet
	receiving []*Start // oldest first
	sized     int      // those of either whose tasks have a size
	// slowness is the burden of its last slow move, until slowUntil.
	slowness  int
	slowUntil time.Time
}

// A record is what the moves of one kind of task have been taking.
type record struct {
	frozen average
	// typical is about the median time from admission to arrival. A mean would follow the slow targets.
	typical time.Duration
	// sized says that some of its tasks have had a size. Then all do, though a new leader or a silent source may not know each.
	sized bool
}

// An average is a mean at first, and later forgets.
type average struct {
	value time.Duration
	count time.Duration
}

func (a *average) add(d time.Duration) {
	a.count = min(a.count+1, averagedOver)
	a.value += (d - a.value) / a.count
}

func newTargets() targets {
	return targets{expected: make(map[addr.Revision]*Start), kinds: make(map[string]*record)}
}

func (ts *targets) target(id state.HostID) *target {
	if missing := int(id) + 1 - len(ts.byHost); missing > 0 {
		ts.byHost = append(ts.byHost, make([]*target, missing)...)
	}
	if ts.byHost[id] == nil {
		ts.byHost[id] = new(target)
	}
	return ts.byHost[id]
}

func (ts *targets) choose(start *Start, n int) {
	t := ts.target(start.Target)
	t.chosen += n
	t.countSized(start, n)
}

func (t *target) countSized(start *Start, n int) {
	if start.Bytes > 0 {
		t.sized += n
	}
}

func (ts *targets) expect(start *Start, mv *state.Move) {
	t := ts.target(mv.To)
	start.Target, t.receiving, ts.expected[mv.ID] = mv.To, append(t.receiving, start), start
	t.countSized(start, 1)
	start.drain.handoffs++
}

// Ended says that a move needs nothing more of its target.
func (ts *targets) Ended(move addr.Revision) {
	start := ts.expected[move]
	if start == nil {
		return
	}
	delete(ts.expected, move)
	t := ts.byHost[start.Target]
	t.receiving = slices.DeleteFunc(t.receiving, func(other *Start) bool { return other == start })
	t.countSized(start, -1)
	start.drain.handoffs--
}

// Arrived is Ended for a task that runs on its target, and was frozen for so long.
func (ts *targets) Arrived(now time.Time, move addr.Revision, frozen time.Duration) {
	start := ts.expected[move]
	if start == nil {
		return
	}
	took := now.Sub(start.began)
	if slowness := ts.slowness(now, start); slowness > 0 {
		t := ts.byHost[start.Target]
		t.slowness, t.slowUntil = slowness, now.Add(slowBy*took)
	}
	c := ts.kinds[start.Kind]
	switch {
	case c == nil:
		c = &record{typical: took}
		ts.kinds[start.Kind] = c
	case took > c.typical:
		c.typical += c.typical/8 + 1
	default:
		c.typical -= c.typical / 9
	}
	c.sized = c.sized || start.Bytes > 0
	c.frozen.add(min(frozen, paused))
	ts.Ended(move)
	if d := start.drain; d.handoffs == 0 {
		d.note(now, d.binding(now))
	}
}

// slowness returns what the length of a move so far counts against its target.
func (ts *targets) slowness(now time.Time, start *Start) int {
	took := now.Sub(start.began)
	if took < slowAbove {
		return 0
	}
	switch c := ts.kinds[start.Kind]; {
	case c == nil || took <= slowBy*c.typical:
		return 0
	case c.sized || start.Bytes > 0:
		return slowSizedBurden
	default:
		return slowBurden
	}
}

// Burden returns what counts against a host as a target, beside its load.
func (ts *targets) Burden(now time.Time, host state.HostID) state.Burden {
	if int(host) >= len(ts.byHost) || ts.byHost[host] == nil {
		return state.Burden{}
	}
	t := ts.byHost[host]
	slowness := 0
	if now.Before(t.slowUntil) {
		slowness = t.slowness
	}
	if len(t.receiving) > 0 {
		slowness = max(slowness, ts.slowness(now, t.receiving[0]))
	}
	awaited := t.chosen + len(t.receiving) + (sizedWeight-1)*t.sized
	return state.Burden{Coming: t.chosen, Busy: awaited/crowd + slowness}
}

// cost returns how long a move of some kind keeps its hosts from their tasks. That is its freeze, less the round trip in
// that, as far as the trip is distance and not a queue. So drains slow down as queues build up between hosts.
func (s *Scheduler) cost(kind string) time.Duration {
	c := s.kinds[kind]
	if c == nil {
		return longestRest
	}
	work := max(c.frozen.value-s.usualTrip.value, 0)
	return work + max(s.usualTrip.value-s.quickestTrip*3/2, 0)
}

func (s *Scheduler) isLight(kind string) bool {
	c := s.kinds[kind]
	return c != nil && c.frozen.count >= averagedOver/2 && c.frozen.value-s.usualTrip.value < lightWork
}
