package judge

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// move is a history.Move with the times of its steps. A step that did not happen is 0.
type move struct {
	history.Move
	span // from its start to its end, or to the run's if it had no answer

	frozen, restored, resumed history.Time
	committed                 history.Time // when a majority had saved it, or failing that the answer
	told                      history.Time // when anyone was first told of its outcome
}

// save is the first time that a replica synced a move's commit.
type save struct {
	replica int
	at      history.Time
}

func (e *evidence) readSaves() {
	e.saves = map[addr.Revision][]save{}
	for _, j := range e.run.Journals {
		for i := 0; j.Node.Role == scenario.Replica && i < len(j.Records); i++ {
			r := j.Records[i]
			id := addr.Revision(r.Value)
			if r.Kind == history.Saved && !slices.ContainsFunc(e.saves[id], func(s save) bool { return s.replica == j.Node.Index }) {
				e.saves[id] = append(e.saves[id], save{j.Node.Index, r.At})
			}
		}
	}
	for _, saves := range e.saves {
		slices.SortFunc(saves, func(a, b save) int { return cmp.Compare(a.at, b.at) })
	}
}

func (e *evidence) readMoves() {
	for i := range e.run.Moves {
		if given := e.run.Moves[i]; given.Asked != 0 {
			end := cmp.Or(given.Answered, e.run.End)
			e.moves = append(e.moves, &move{Move: given, span: span{given.Asked, end}, told: end})
		}
	}
	slices.SortStableFunc(e.moves, func(a, b *move) int { return cmp.Compare(a.Asked, b.Asked) })
	e.moves = e.withoutRepeats(e.moves)
	for _, m := range e.moves {
		if m.Outcome == history.Committed {
			m.committed = m.told
			if saves := e.saves[m.ID]; len(saves) >= e.network.majority() {
				m.committed = min(m.committed, saves[e.network.majority()-1].at)
			}
		}
		t := e.task(m.Task)
		if m.Outcome != history.Refused {
			m.findFreeze(t)
		}
		if m.frozen == 0 && m.committed != 0 && e.byDrain(m) {
			m.findOvertakenFreeze(t, e.run.ClockError)
		}
		t.moves = append(t.moves, m)
	}
}

// byDrain reports whether a move is known from a drain's events. Its Asked is then only when the coordinator heard of it.
func (e *evidence) byDrain(m *move) bool {
	return m.Event < len(e.plan.Events) && e.plan.Events[m.Event].Drain != nil
}

// withoutRepeats counts once a move that was reported both to its caller and by the drain of its host. It keeps the
// caller's report, and the earlier of the two answers. Any other repeat is kept, for the checkers to find: a store that
// has lost a commit can make the very same move again.
func (e *evidence) withoutRepeats(moves []*move) []*move {
	type report struct {
		task    addr.ID
		id      addr.Revision
		outcome history.Outcome
		mapping addr.Mapping
	}
	asked := map[report]*move{}
	for _, m := range moves {
		if m.ID != 0 && !e.byDrain(m) {
			asked[report{m.Task, m.ID, m.Outcome, m.Mapping}] = m
		}
	}
	return slices.DeleteFunc(moves, func(m *move) bool {
		r := report{m.Task, m.ID, m.Outcome, m.Mapping}
		own := asked[r]
		if own == nil || !e.byDrain(m) {
			return false
		}
		own.told = min(own.told, m.told)
		delete(asked, r)
		return true
	})
}

// findFreeze takes the last freeze on the source before the answer that no earlier move has taken. In a drain the
// coordinator may hear of a move's turn after the source has acted on it, and the start is then moved back to the freeze.
func (m *move) findFreeze(t *task) {
	var after history.Time
	for _, earlier := range t.moves {
		after = max(after, earlier.frozen)
	}
	for i, run := range t.runs {
		if run.suspended && run.copy.host == m.From && run.to > after && run.to <= m.to {
			m.takeFreeze(t, i)
		}
	}
}

// findOvertakenFreeze is for a drain's commit that was heard of only after a later move of the task had been asked
// for, which hides its freeze from findFreeze. An earlier start can clear a move of having undone a commit, so this
// takes two witnesses: the hosts saw the task make this very trip, which no other commit accounts for, and a majority
// of replicas had saved the commit before the task was frozen again.
func (m *move) findOvertakenFreeze(t *task, clockError time.Duration) {
	for i := 0; i+1 < len(t.runs); i++ {
		left, arrived := t.runs[i], t.runs[i+1]
		travelled := left.suspended && left.copy.host == m.From && arrived.copy.host == m.To
		savedInTime := arrived.suspended && m.committed <= arrived.to.Add(clockError)
		claims := func(other *move) bool { return other.committed != 0 && other.frozen == left.to }
		if travelled && savedInTime && left.to <= m.to && !slices.ContainsFunc(t.moves, claims) {
			m.takeFreeze(t, i)
			return
		}
	}
}

// takeFreeze gives the move the freeze that ended the task's run i, and starts the move no later than that.
func (m *move) takeFreeze(t *task, i int) {
	run := t.runs[i]
	m.frozen, m.restored, m.resumed = run.to, 0, 0
	m.Asked = min(m.Asked, m.frozen)
	m.from = m.Asked
	if i+1 < len(t.runs) {
		next := t.runs[i+1]
		if m.resumed = next.from; next.copy != run.copy {
			m.restored = next.copy.restored
		}
	}
}

// outdated returns when a cache entry of this version for the task stopped being current. Version 0 is no entry.
func (t *task) outdated(version uint64) history.Time {
	if version == 0 {
		return 0
	}
	for _, m := range t.moves {
		if m.committed != 0 && uint64(m.Mapping.Version) > version {
			return m.committed
		}
	}
	return forever
}

// commitGap returns the longest time for which a move was waiting and none was answered as committed, from a fault
// until the commit of a move asked for after it. It is false if no move was waiting.
func (e *evidence) commitGap(fault history.Time) (longest time.Duration, ok bool) {
	waiting := slices.DeleteFunc(slices.Clone(e.moves), func(m *move) bool { return m.to <= fault })
	byEnd := slices.SortedStableFunc(slices.Values(waiting), func(a, b *move) int { return cmp.Compare(a.to, b.to) })
	last := fault
	for i, m := range byEnd {
		if m.Outcome != history.Committed && i < len(byEnd)-1 {
			continue
		}
		for len(waiting) > 1 && waiting[0].to < last {
			waiting = waiting[1:]
		}
		longest, last = max(longest, m.to.Sub(max(last, waiting[0].Asked))), m.to+1
		if m.Asked > fault {
			break
		}
	}
	return longest, len(byEnd) > 0
}

// safeAfter returns, for each drained host that was reported safe, the time since its last commit.
func (e *evidence) safeAfter() (waits []time.Duration) {
	off := map[int][]*move{}
	for _, m := range e.moves {
		if m.committed != 0 {
			off[m.From] = append(off[m.From], m)
		}
	}
	for _, d := range e.run.Drains {
		for host, safe := range d.Safe {
			last := d.Asked
			for _, m := range off[host] {
				if m.committed <= safe {
					last = max(last, m.committed)
				}
			}
			waits = append(waits, safe.Sub(last))
		}
	}
	return waits
}
