package judge

import (
	"fmt"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
)

// checkTasksSurvive: every task, with streams or without, ends running where the store says, unless an event killed or
// deleted it.
func checkTasksSurvive(e *evidence, v *Verdict) {
	deleted, settled := e.deleted(), e.storeMustAnswer()
	if e.run.Table == nil {
		v.skip("task_lost: the store's table could not be read at the end, so only the tasks' own word was checked")
	}
	check := func(t *task) {
		if t.died != 0 || deleted[t.id] {
			return
		}
		if fate := e.fate(t, settled); fate != "" && v.count(&v.Violations.TaskLost) {
			v.explain("task_lost: task %v %s", t.id, fate)
		}
	}
	for _, id := range e.run.Tasks {
		check(e.task(id))
	}
	for _, c := range e.run.Created {
		if t := e.task(c.Task); len(t.runs) > 0 || !e.network.disturbs(span{c.Asked, forever}, c.Host) {
			check(t)
		}
	}
}

// fate says what is wrong with a task at the end, or nothing. Unless the store is settled, a move may rightly be
// waiting for it, and a frozen copy will do.
func (e *evidence) fate(t *task, settled bool) string {
	running := func(run stint) bool { return run.to > e.run.End }
	listed := func(run stint) bool { return running(run) && e.run.Hosts[run.copy.host] == t.final.Locator }
	kept := func(c *taskCopy) bool { return min(orForever(c.stopped), c.end) > e.run.End }
	open := slices.ContainsFunc(t.moves, func(m *move) bool { return m.Outcome == history.Unknown })
	switch {
	case len(t.runs) == 0:
		return "never ran"
	case open && !settled && slices.ContainsFunc(t.copies, kept):
		return ""
	case !slices.ContainsFunc(t.runs, running):
		last := t.runs[len(t.runs)-1]
		return fmt.Sprintf("has not run since %v, on host %d", e.clock(last.to), last.copy.host)
	case e.run.Table == nil || slices.ContainsFunc(t.runs, listed):
		return ""
	case t.final.Locator == 0:
		return fmt.Sprintf("runs on host %d, and the store has it on none", t.hostAt(forever))
	}
	return fmt.Sprintf("runs on host %d, and the store has it on host %d", t.hostAt(forever), slices.Index(e.run.Hosts, t.final.Locator))
}

// checkNoUnaskedTask: a creation that is asked for again under its request id takes effect once.
func checkNoUnaskedTask(e *evidence, v *Verdict) {
	asked := make(map[addr.ID]bool, len(e.run.Tasks))
	for _, id := range e.run.Tasks {
		asked[id] = true
	}
	for _, c := range e.run.Created {
		asked[c.Task] = true
	}
	allowed := e.run.Unconfirmed
	for _, m := range e.run.Table {
		switch {
		case asked[m.ID]:
		case allowed > 0:
			allowed--
		case v.count(&v.Violations.UnaskedTask):
			v.explain("unasked_task: the store lists task %v, which no answer named", m.ID)
		}
	}
}

// checkSafeHostsEmpty: once a host is called safe to switch off, no task runs on it. The tasks that refill a reused
// host are not the plan's.
func checkSafeHostsEmpty(e *evidence, v *Verdict) {
	deleted := e.deleted()
	for _, d := range e.run.Drains {
		found := map[int]addr.ID{}
		for _, id := range e.run.Tasks {
			for _, run := range e.task(id).runs {
				if safe := d.Safe[run.copy.host]; safe != 0 && run.to > safe.Add(e.run.ClockError) && !deleted[id] {
					found[run.copy.host] = id
				}
			}
		}
		first, end := e.plan.Fleet.RackHosts(d.Rack)
		for host := first; host < end; host++ {
			if id := found[host]; id != 0 && v.count(&v.Violations.FalselySafe) {
				v.explain("falsely_safe: task %v ran on host %d after that was called safe at %v", id, host, e.clock(d.Safe[host]))
			}
		}
	}
}
