package judge

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
)

// task is all that is known of one identifier.
type task struct {
	id      addr.ID
	copies  []*taskCopy
	runs    []stint // earliest first
	freezes []span  // those of the scenario's that are taken off delays
	moves   []*move
	final   addr.Mapping // in the store's table at the end; Version is 0 if it is not there
	died    history.Time // 0 unless a kill event ended it
}

// life is one start of a host.
type life struct {
	host   int
	killed history.Time // 0 unless a kill event ended it
	end    history.Time
}

// taskCopy is a task as one life of one host held it.
type taskCopy struct {
	*life
	arrivals          uint64 // how often its state had been carried between hosts
	restored, stopped history.Time
	ran               bool
}

// stint is a time in which a copy ran without a break.
type stint struct {
	span
	copy      *taskCopy
	suspended bool // it ended in a freeze
	freeze    span // the scenario's part of that, at its planned length
}

func (e *evidence) task(id addr.ID) *task {
	t := e.tasks[id]
	if t == nil {
		t = &task{id: id}
		e.tasks[id] = t
	}
	return t
}

func (e *evidence) readTable() {
	for _, m := range e.run.Table {
		e.task(m.ID).final = m
	}
}

// readCopies finds where and when each task ran, from the tasks' own word and not the store's.
func (e *evidence) readCopies() {
	for _, j := range e.hosts {
		for records := j.Records; len(records) > 0; {
			n := 1
			for n < len(records) && records[n].Kind != history.Booted {
				n++
			}
			lived := span{records[0].At.Add(-e.run.ClockError), forever}
			if n < len(records) {
				lived.to = records[n].At
			}
			l := &life{host: j.Node.Index, killed: e.network.killed(j.Node.Index, lived), end: lived.to}
			struck := orForever(e.network.struck(l.host, lived))
			if struck < l.killed {
				l.killed = 0
			}
			if ended := min(orForever(l.killed), struck); ended != forever {
				l.end = max(ended, records[n-1].At) // a kill's time is taken just before the signal
			}
			e.readLife(l, records[:n])
			records = records[n:]
		}
	}
	for _, t := range e.tasks {
		slices.SortStableFunc(t.runs, func(a, b stint) int { return cmp.Compare(a.from, b.from) })
	}
}

func (e *evidence) readLife(l *life, records []history.Record) {
	type key struct {
		id       addr.ID
		arrivals uint64
	}
	held := map[key]*taskCopy{}
	for _, r := range records {
		switch r.Kind {
		case history.Frozen:
			if runs := e.task(r.Task).runs; len(runs) > 0 {
				runs[len(runs)-1].freeze = span{r.At, r.At.Add(time.Duration(r.Value))}
			}
		case history.Restored, history.Resumed, history.Suspended, history.Stopped:
			t, k := e.task(r.Task), key{r.Task, r.Value}
			if held[k] == nil || held[k].stopped != 0 {
				held[k] = &taskCopy{life: l, arrivals: r.Value}
				t.copies = append(t.copies, held[k])
			}
			t.step(held[k], r)
		}
	}
}

func (t *task) step(c *taskCopy, r history.Record) {
	switch r.Kind {
	case history.Restored:
		c.restored = r.At
		return
	case history.Resumed:
		c.ran = true
		t.runs = append(t.runs, stint{span: span{r.At, c.end}, copy: c})
		return
	case history.Stopped:
		c.stopped = r.At
	}
	for i := len(t.runs) - 1; i >= 0; i-- {
		if run := &t.runs[i]; run.copy == c {
			if !run.suspended {
				run.to, run.suspended = r.At, r.Kind == history.Suspended
			}
			return
		}
	}
}

// findFreezes keeps the freezes of moves that committed, or that a fault aborted. The scenario asks for one freeze a
// move, so one that the product wasted counts as delay.
func (e *evidence) findFreezes() {
	for _, t := range e.tasks {
		for i, run := range t.runs {
			if run.freeze.empty() {
				continue
			}
			carried := i+1 < len(t.runs) && t.runs[i+1].copy.arrivals > run.copy.arrivals
			earned := func(m *move) bool {
				return m.frozen == run.to && (m.committed != 0 || e.network.disturbs(m.span, m.From, m.To))
			}
			if carried || slices.ContainsFunc(t.moves, earned) || e.network.disturbs(run.freeze, run.copy.host) {
				t.freezes = append(t.freezes, run.freeze)
			}
		}
	}
}

// findDeaths marks each task that was running on, or had been released to, a host that a kill event killed.
func (e *evidence) findDeaths() {
	for _, t := range e.tasks {
		t.died = t.death(e.run.End)
	}
}

// death looks only at a task's last stint, since one that ran again did not die. A source stops its copy as it
// releases it. If it has not, and lives, it must thaw the task whatever becomes of the target.
func (t *task) death(end history.Time) history.Time {
	if len(t.runs) == 0 {
		return 0
	}
	last := t.runs[len(t.runs)-1]
	if last.suspended {
		released := last.copy.stopped != 0 && last.copy.stopped < end // later stops come from taking the cluster down
		for _, c := range t.copies {
			if released && !c.ran && c.arrivals > last.copy.arrivals && c.killed > last.to && c.stopped == 0 {
				return c.killed
			}
		}
		movedOff := func(m *move) bool {
			return m.Outcome == history.Committed && m.From == last.copy.host && m.Answered > last.to
		}
		if slices.ContainsFunc(t.moves, movedOff) {
			return 0
		}
	}
	if last.copy.stopped != 0 {
		return 0
	}
	return last.copy.killed
}

// hostAt returns the host on which the task last ran by a time, or -1.
func (t *task) hostAt(at history.Time) int {
	host := -1
	for _, run := range t.runs {
		if run.from <= at {
			host = run.copy.host
		}
	}
	return host
}

// stay is a time for which a task was on a host.
type stay struct {
	span
	host int
}

// stays returns where the task was. In mid-move it is on both hosts; a refused move never began.
func (t *task) stays() []stay {
	var stays []stay
	for i, run := range t.runs {
		until := forever
		if i+1 < len(t.runs) {
			until = t.runs[i+1].from
		}
		stays = append(stays, stay{span{run.from, until}, run.copy.host})
	}
	for _, m := range t.moves {
		if m.Outcome != history.Refused {
			stays = append(stays, stay{m.span, m.From}, stay{m.span, m.To})
		}
	}
	return stays
}

// sortedByID makes a list taken from a map repeatable.
func sortedByID(tasks []*task) []*task {
	slices.SortFunc(tasks, func(a, b *task) int { return cmp.Compare(a.id, b.id) })
	return tasks
}
