package state

import (
	"slices"
	"strings"

	"perch.example/perch/addr"
)

// A drain stops trying a task that has spoiled so many moves, since each may have frozen it. Failures that
// say nothing about the task or the target's ability to run it, such as silence, are not counted.
const (
	maxCheckpointFailures = 5
	maxTargetFailures     = 8
	maxFailuresAtOneHost  = 3
	// provenAfter failures at targets, hosts that have no task come last. They are the emptiest, which is why
	// they were chosen, and nothing shows that they work.
	provenAfter = 2
	// After liveTries failures a task may go cold. Each cold move that fails may have restarted it, so it gets coldTries.
	liveTries, coldTries = 3, 3
)

// Setbacks is what has kept a drain from moving a task.
type Setbacks struct {
	Checkpoints uint32   // that failed
	FailedAt    []HostID // one for each failure of a target; replaced and never changed
	// Unmovable tasks are not tried again until the drain is resumed or they are planned anew.
	Unmovable bool
	NoTarget  bool   // at the last try
	Detail    string // of the last setback; empty if there was none
	Cold      bool   // its last move was, and the counts are of such moves
}

func (s *Setbacks) code(c *codec) {
	number(c, &s.Checkpoints)
	list(c, &s.FailedAt, number)
	flag(c, &s.Unmovable)
	flag(c, &s.NoTarget)
	text(c, &s.Detail)
	added(c, edition3, func() { flag(c, &s.Cold) })
}

// Failures returns how many moves have counted against the task.
func (s Setbacks) Failures() int { return int(s.Checkpoints) + len(s.FailedAt) }

// LiveFailed reports whether live moves have been tried enough for the task to go cold, where that is allowed.
func (s Setbacks) LiveFailed() bool { return s.Cold || s.Unmovable || s.Failures() >= liveTries }

// Spent reports whether the drain has stopped trying to move the task in one way.
func (s Setbacks) Spent(cold bool) bool { return s.Unmovable && (s.Cold || !cold) }

// For returns the task as it stands for its next move. Failures of live moves do not count against a cold one.
func (t DrainTask) For(cold bool) DrainTask {
	if cold && !t.Cold {
		t.Setbacks = Setbacks{Cold: true}
	}
	return t
}

func (s Setbacks) failuresAt(h *Host) (n int) {
	for _, id := range s.FailedAt {
		if id == h.ID {
			n++
		}
	}
	return n
}

// noteAbort counts an aborted move against its task, if the cause is likely to recur.
func (m *Machine) noteAbort(mv *Move, e ending) {
	d := m.openDrain(mv.Drain)
	if d == nil {
		return
	}
	t := d.Task(mv.Task.ID).For(mv.Cold())
	switch e.Cause {
	case Obstacle, Stalled:
		if m.edition >= edition5 && !mv.Cold() && mv.MaxStall != d.StallLimit() {
			return // The drain's limit has changed since the move began.
		}
		t.Checkpoints++
	case CheckpointFailed:
		t.Checkpoints++
	case TargetSlow, PrepareFailed, RestoreFailed:
		// One such failure steers the task to other hosts. More must not bar this one, and cost no freeze.
		if e.Cause == PrepareFailed && slices.Contains(t.FailedAt, mv.To) && m.arrivesBehindAnother(mv) {
			return
		}
		t.FailedAt = append(slices.Clip(t.FailedAt), mv.To)
	default:
		return
	}
	t.Detail = e.Detail
	t.Unmovable = t.Checkpoints >= maxCheckpointFailures || len(t.FailedAt) >= maxTargetFailures
	if e.Cause == Obstacle || (e.Cause == Stalled && t.Checkpoints >= maxStalledTries) || (t.Cold && t.Failures() >= coldTries) {
		t.Unmovable = true
	}
	m.setTask(d, t)
	if t.Unmovable {
		m.addEvent(d, m.Host(mv.From), Event{Type: TaskUnmovable, Cause: e.Cause, Detail: e.Detail, Task: mv.Task})
	}
}

// arrivesBehindAnother reports whether an earlier move to the same host is open, and so may hold what this one needs
// there, such as a file's path. The earliest move's failure always counts, so a drain still gives up on a broken host.
func (m *Machine) arrivesBehindAnother(mv *Move) bool {
	return m.edition >= edition4 && slices.ContainsFunc(m.Host(mv.To).moves, func(other *Move) bool { return other.To == mv.To && other.ID < mv.ID })
}

// Target returns where a drain would move a task now, or nil and a refusal.
func (m *Machine) Target(d *Drain, t DrainTask) (*Host, Outcome) {
	return m.TargetAmong(d, t, anywhere, nil)
}

// TargetAmong is Target, with only the hosts that fit. burden, unless nil, adds to their loads.
func (m *Machine) TargetAmong(d *Drain, t DrainTask, fits func(*Host) bool, burden func(HostID) Burden) (*Host, Outcome) {
	return m.crowdFor(t.Task, t.To).keepApart(func(apart func(*Host) bool) (*Host, Outcome) {
		return m.leastFailed(d, t, func(h *Host) bool { return apart(h) && fits(h) }, burden)
	})
}

// leastFailed returns the best host that fits, of those that have failed the task least often.
func (m *Machine) leastFailed(d *Drain, t DrainTask, fits func(*Host) bool, burden func(HostID) Burden) (*Host, Outcome) {
	if to := m.byName[t.To]; to != nil && m.edition >= edition3 && d.rulesOut(to) { // it has changed its rack since the plan
		return nil, Refusal(NoTarget, "host %q is in an excluded rack, or not among the drain's targets", t.To)
	}
	mapping, _ := m.feed.Table().Get(t.Task)
	if refusal, held := m.heldBack(mapping, d); held {
		return nil, refusal
	}
	w := d.wish()
	w.burden = burden
	var to *Host
	var refusal Outcome
	for allowed := 0; allowed < maxFailuresAtOneHost; allowed++ {
		unfit := func(h *Host) bool { return d.has(h) || t.failuresAt(h) > allowed || !fits(h) }
		if len(t.FailedAt) >= provenAfter && t.To == "" {
			w.except = func(h *Host) bool { return unfit(h) || h.Tasks() == 0 || h.Suspect }
			if to, _ = m.target(mapping, "", w); to != nil {
				return to, Outcome{}
			}
		}
		w.except = unfit
		to, refusal = m.target(mapping, t.To, w)
		if to != nil || refusal.Reason == Overloaded || len(t.FailedAt) == 0 {
			return to, refusal
		}
	}
	if !t.NoTarget {
		refusal.Detail += lastFailure + t.Detail
	}
	return nil, refusal
}

const lastFailure = "; the last move failed because "

// WhyNoTarget returns why a task that had no target has none now, or "" if it has one. Its Detail has only the first reason.
func (m *Machine) WhyNoTarget(d *Drain, t DrainTask) string {
	to, refusal := m.Target(d, t)
	if to != nil || refusal.Reason == Overloaded {
		return ""
	}
	if i := strings.LastIndex(t.Detail, lastFailure); i >= 0 {
		return refusal.Detail + t.Detail[i:]
	}
	return refusal.Detail
}

// Evict begins a drain's move of one task. It is refused as outdated if the drain may not move the task now.
type Evict struct {
	Drain Key
	Task  addr.ID
	// The rest is what the leader has decided from hosts' words, which are not replicated.
	Cold   bool
	To     HostID // a target that has room; zero leaves the choice open
	NoRoom string // why no target has
	// Neighbours are those that the task had at To. Moves that were ahead in the log may have added some.
	Neighbours Neighbours
}

func (*Evict) opcode() opcode { return opEvict }

func (op *Evict) code(c *codec) {
	codeKey(c, &op.Drain)
	number(c, &op.Task)
	added(c, edition3, func() {
		flag(c, &op.Cold)
		number(c, &op.To)
		text(c, &op.NoRoom)
	})
	added(c, edition5, func() {
		number(c, &op.Neighbours.Host)
		number(c, &op.Neighbours.Rack)
	})
}

func (*Evict) check() error { return nil }

func (op *Evict) apply(m *Machine, _ request) Outcome {
	d := m.drains[op.Drain]
	mapping, _, ok := m.still(Ref{ID: op.Task})
	from := m.byLocator[mapping.Locator]
	if !ok || from == nil || !slices.Contains(from.drains, d) {
		return outdated
	}
	if m.edition < edition2 {
		return m.evict1(d, from, op)
	}
	t := d.Task(op.Task).For(op.Cold)
	if from.MovedBy() != d || d.Paused || t.Unmovable || !m.Covers(d, t) || t.Group != "" && m.Room(d, t.Group) <= 0 || from.HeldGroup(op.Task) != "" {
		return outdated
	}
	aimed := t
	if chosen := m.Host(op.To); chosen != nil && t.To == "" {
		if now := m.Neighbours(op.Task, chosen); now.Host > op.Neighbours.Host || now.Rack > 0 && op.Neighbours.Rack == 0 {
			return outdated
		}
		aimed.To = chosen.Name
	}
	to, refusal := m.Target(d, aimed)
	if to == nil && op.To != 0 {
		return outdated
	} else if to != nil && op.NoRoom != "" {
		to, refusal = nil, Refusal(NoTarget, "%s", op.NoRoom)
	}
	if to == nil {
		if refusal.Reason != Overloaded && !t.NoTarget {
			t.NoTarget, t.Detail = true, refusal.Detail
			m.setTask(d, t)
			m.addEvent(d, from, Event{Type: MoveEnded, Status: Refused, Reason: NoTarget, Detail: t.Detail, Task: mapping})
		}
		return refusal
	}
	if t.NoTarget {
		t.NoTarget = false
		m.setTask(d, t)
	}
	mv := &Move{Task: mapping, Drain: d.Key(), why: Why{Origin: d.Origin, Drain: d.ID(), Cold: op.Cold}}
	if m.edition >= edition5 && !op.Cold {
		mv.MaxStall = d.StallLimit()
	}
	return m.begin(mv, to.Name, wish{})
}
