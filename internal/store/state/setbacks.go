package state

import (
	"slices"
	"time"

	"perch.example/perch/addr"
)

// A drain stops trying a task that has spoiled too many moves, since each may have frozen it. Failures that
// say nothing about the task or the target's ability to run it, such as silence, are not counted.
const (
	maxCheckpointFailures = 5
	maxFailuresAtOneHost  = 3
	// maxTargetFailures ends the tries if every host has had one, or if that many have frozen the task.
	maxTargetFailures = 8
	// maxTriesAtNewHosts ends them in any case, or a task that no host can take would try a whole fleet.
	maxTriesAtNewHosts = 32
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
	Disturbed   uint32   // those of FailedAt that came after the task was frozen or stopped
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
	added(c, edition6, func() { number(c, &s.Disturbed) })
}

// Failures returns how many moves have counted against the task.
func (s Setbacks) Failures() int { return int(s.Checkpoints) + len(s.FailedAt) }

// CostlyFailures leaves out each host's first refusal, which has cost the task nothing and says nothing of the next host.
func (s Setbacks) CostlyFailures() int {
	repeats := len(s.FailedAt) - len(slices.Compact(slices.Sorted(slices.Values(s.FailedAt))))
	return int(s.Checkpoints) + max(int(s.Disturbed), repeats)
}

// LiveFailed reports whether live moves have been tried enough for the task to go cold, where that is allowed.
// A failure at one target says nothing of the next, so those suffice only once no host is left that it has yet to try.
func (s Setbacks) LiveFailed(hasUntriedHost func() bool) bool {
	return s.Cold || s.Unmovable || s.Checkpoints >= liveTries || s.Failures() >= liveTries && !hasUntriedHost()
}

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
		if m.edition >= edition5 && !mv.Cold() && mv.MaxStall != m.stallLimitOf(d, m.Host(mv.From)) {
			return // The drain's limit has changed since the move began.
		}
		if e.Cause == Stalled && m.edition >= edition6 { // A slow target can cause that too.
			t.FailedAt = append(slices.Clip(t.FailedAt), mv.To)
		} else {
			t.Checkpoints++
		}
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
	if m.edition >= edition6 && (e.Cause == Stalled || e.Cause == TargetSlow || e.Cause == RestoreFailed) {
		t.Disturbed++
	}
	t.Detail, t.Unmovable = e.Detail, m.givesUp(d, t, e.Cause)
	m.setTask(d, t)
	if t.Unmovable {
		m.addEvent(d, m.Host(mv.From), Event{Type: TaskUnmovable, Cause: e.Cause, Detail: e.Detail, Task: mv.Task})
	}
}

// givesUp reports whether a drain stops trying a task whose last move, which t counts, has failed for that cause.
func (m *Machine) givesUp(d *Drain, t DrainTask, last Cause) bool {
	if last == Obstacle || t.Checkpoints >= maxCheckpointFailures {
		return true
	}
	disturbed := t.Checkpoints + t.Disturbed
	enough := len(t.FailedAt) >= maxTargetFailures || last == Stalled && disturbed >= maxStalledTries || t.Cold && t.Failures() >= coldTries
	if m.edition < edition6 {
		return enough
	}
	tooMany := len(t.FailedAt) >= maxTriesAtNewHosts || t.Disturbed >= maxTargetFailures || t.Cold && disturbed >= coldTries
	return tooMany || enough && !m.HasUntriedHost(d, t, anywhere)
}

// HasUntriedHost reports whether a drain could send a task, now or once it is less busy, to a host that fits and has
// not failed it.
func (m *Machine) HasUntriedHost(d *Drain, t DrainTask, fits func(*Host) bool) bool {
	untried := func(h *Host) bool { return !d.has(h) && t.failuresAt(h) == 0 && fits(h) }
	if t.To != "" {
		planned := m.byName[t.To]
		return planned != nil && planned.active() && untried(planned)
	}
	w := d.wish()
	w.kind, w.except = m.Kind(t.Task), func(h *Host) bool { return !untried(h) }
	return m.choose(w) != nil
}

// arrivesBehindAnother reports whether an earlier move to the same host is open, and so may hold what this one needs
// there, such as a file's path. The earliest move's failure always counts, so a drain still gives up on a broken host.
func (m *Machine) arrivesBehindAnother(mv *Move) bool {
	return m.edition >= edition4 && slices.ContainsFunc(m.Host(mv.To).moves, func(other *Move) bool { return other.To == mv.To && other.ID < mv.ID })
}

// A deadline counts as put off only by more than leastReprieve. Giving it again shifts it by the request's delay.
const leastReprieve = 5 * time.Second

// forgetColdTries lets the tasks whose cold moves have failed try a live one, since they may have gone cold only for want of time.
func (m *Machine) forgetColdTries(d *Drain) (tasks []addr.ID) {
	for _, t := range slices.Collect(d.Tasks()) {
		if t.Cold {
			m.setTask(d, DrainTask{Step: t.Step, Planned: t.Planned})
			tasks = append(tasks, t.Task)
		}
	}
	slices.Sort(tasks)
	return tasks
}
