package judge

import (
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// checkVersionsRise: a host's locator for an identifier never goes back to an older version, in any of its lives.
func checkVersionsRise(e *evidence, v *Verdict) {
	current, highest := -1, map[addr.ID]uint64{}
	e.each(history.Mapped, func(host int, r *history.Record) {
		if host != current {
			current = host
			clear(highest)
		}
		if r.Value >= highest[r.Task] {
			highest[r.Task] = r.Value
		} else if v.count(&v.Violations.VersionRegressed) {
			v.explain("version_regressed: at %v host %d took version %d for task %v after version %d",
				e.clock(r.At), host, r.Value, r.Task, highest[r.Task])
		}
	})
}

// checkCommitsDurable: a move counts as committed only once a majority has saved it, and it is then never lost.
func checkCommitsDurable(e *evidence, v *Verdict) {
	logs := e.readLogs()
	deleted := e.deleted()
	taken := map[addr.Revision]bool{}
	for _, m := range e.moves {
		if m.Outcome != history.Committed {
			continue
		}
		if n := e.savedBy(m, logs); n < e.network.majority() && v.count(&v.Violations.CommitWithoutMajority) {
			v.explain("commit_without_majority: move %d of task %v was answered at %v, when %d of %d replicas had saved it",
				m.ID, m.Task, e.clock(m.told), n, e.plan.Fleet.StoreReplicas)
		}

		final := e.tasks[m.Task].final
		listed := final.Version != 0
		undone := func(later *move) bool {
			return later.committed != 0 && later.Asked > m.told && later.Mapping.Version <= m.Mapping.Version
		}
		// A task has one open move at a time, so this needs no clock.
		overlaps := func(other *move) bool {
			return other.committed != 0 && m.ID != 0 && m.ID < other.Mapping.Version && other.Mapping.Version < m.Mapping.Version
		}
		how := ""
		switch {
		case taken[m.Mapping.Version]:
			how = "another move was committed at the same version"
		case slices.ContainsFunc(e.tasks[m.Task].moves, undone):
			how = "a later move of the task was committed at no higher version"
		case slices.ContainsFunc(e.tasks[m.Task].moves, overlaps):
			how = "another move of the task was committed at a version between its begin and its commit"
		case e.run.Table == nil && e.storeMustAnswer():
			how = "the store could not be read at the end, though nothing was wrong with its replicas"
		case e.run.Table == nil:
			v.skip("commit_lost: the store's table could not be read at the end, so only later commits were compared")
		case !listed && !deleted[m.Task]:
			how = "the store ended without the task"
		case listed && (final.Version < m.Mapping.Version || final.Version == m.Mapping.Version && final.Locator != m.Mapping.Locator):
			how = "the store ended with the task at " + final.Locator.String()
		}
		taken[m.Mapping.Version] = true
		if how != "" && v.count(&v.Violations.CommitLost) {
			v.explain("commit_lost: move %d put task %v at %v in version %d, but %s",
				m.ID, m.Task, m.Mapping.Locator, m.Mapping.Version, how)
		}
	}
}

// storeMustAnswer reports whether the store has no reason to be down at the end. It may rightly wait for a replica that
// is still away, or for a better disk if some were bad and the majority was lost.
func (e *evidence) storeMustAnswer() bool {
	last := e.run.Start.Add(e.plan.Duration - finalStretch)
	badDisks := slices.ContainsFunc(e.plan.Events, func(event scenario.Event) bool {
		k := event.Kill
		return k != nil && k.Nodes.Has(scenario.Replica) && k.Disk != scenario.DiskIntact
	})
	for _, f := range e.network.faults {
		for node := range f.nodes {
			if node.Role == scenario.Replica && f.to > last {
				return false
			}
		}
	}
	return len(e.network.noMajority.touching(span{last, forever})) == 0 && (!badDisks || len(e.network.noMajority) == 0)
}

// replicaLog is all that one replica's disks were seen to hold.
type replicaLog struct {
	snapshot addr.Revision
	commits  map[addr.Revision]bool
}

// readLogs leaves out the replicas that journal their syncs, which is better evidence because it has times.
func (e *evidence) readLogs() map[int]*replicaLog {
	logs := map[int]*replicaLog{}
	for _, given := range e.run.Logs {
		if logs[given.Replica] == nil {
			logs[given.Replica] = &replicaLog{commits: map[addr.Revision]bool{}}
		}
		log := logs[given.Replica]
		log.snapshot = max(log.snapshot, given.Snapshot)
		for _, id := range given.Commits {
			log.commits[id] = true
		}
	}
	for _, saves := range e.saves {
		for _, s := range saves {
			delete(logs, s.replica)
		}
	}
	return logs
}

// savedBy counts the replicas that had saved a move's commit when it was answered.
func (e *evidence) savedBy(m *move, logs map[int]*replicaLog) (n int) {
	for _, s := range e.saves[m.ID] {
		if s.at <= m.told.Add(e.run.ClockError) {
			n++
		}
	}
	for _, log := range logs {
		if log.commits[m.ID] || log.snapshot >= m.Mapping.Version {
			n++
		}
	}
	return n
}

func (e *evidence) deleted() map[addr.ID]bool {
	set := make(map[addr.ID]bool, len(e.run.Deleted))
	for _, id := range e.run.Deleted {
		set[id] = true
	}
	return set
}

// faultLag allows for the time between noting a fault and its taking hold on every node that it names.
const faultLag = 250 * time.Millisecond

// checkNoMoveWithoutMajority: without a majority a new move does not touch its task. That existing mappings keep
// forwarding is left to checkStreamsSurvive, for which a lost majority is no excuse.
func checkNoMoveWithoutMajority(e *evidence, v *Verdict) {
	for _, m := range e.moves {
		for _, outage := range e.network.surelyNone {
			outage.from = outage.from.Add(faultLag)
			acted := outage.contains(m.frozen) || outage.contains(m.committed)
			if outage.contains(m.Asked) && acted && v.count(&v.Violations.MovedWithoutMajority) {
				v.explain("moved_without_majority: a move of task %v was asked for at %v with no majority, and went ahead",
					m.Task, e.clock(m.Asked))
			}
		}
	}
}

// checkMovesFinish: the moves of drains and hops commit, drains end, and a migrate event commits something. What is owed
// comes from the scenario and from where the tasks ran, so a move that the coordinator never asked for counts too.
func checkMovesFinish(e *evidence, v *Verdict) {
	end := e.run.Start.Add(e.plan.Duration)
	if len(e.network.noMajority.touching(span{end.Add(-finalStretch), end})) > 0 {
		return
	}
	deleted := e.deleted()
	lived := func(t *task) bool { return t.died == 0 && !deleted[t.id] }
	for _, d := range e.run.Drains {
		if host := e.awaitedHost(d); host >= 0 && v.count(&v.Violations.Unfinished) {
			v.explain("unfinished: the drain of rack %d never ended, and still waited for host %d", d.Rack, host)
		}
	}
	for index, event := range e.plan.Events {
		named, committed := map[addr.ID]bool{}, false
		for _, m := range e.run.Moves {
			if m.Event == index {
				named[m.Task], committed = true, committed || m.Outcome == history.Committed
			}
		}
		switch {
		case event.Migrate != nil && !committed:
			owed := len(named) == 0 && event.At < e.plan.Duration
			for id := range named {
				owed = owed || lived(e.task(id))
			}
			if owed && v.count(&v.Violations.Unfinished) {
				v.explain("unfinished: the migrate event on line %d committed no move", event.Line)
			}
		case event.Drain != nil:
			for _, t := range e.leftIn(event.Drain.Rack, e.run.Start.Add(event.At), named) {
				if lived(t) && v.count(&v.Violations.Unfinished) {
					v.explain("unfinished: no move of task %v off rack %d committed", t.id, event.Drain.Rack)
				}
			}
		case event.Hop != nil:
			for range (event.Hop.Count - len(named)) * event.Hop.Hops {
				if v.count(&v.Violations.Unfinished) {
					v.explain("unfinished: the hop on line %d asked to move only %d tasks", event.Line, len(named))
				}
			}
			for _, id := range slices.Sorted(maps.Keys(named)) {
				for hop := range event.Hop.Hops {
					done := func(m *move) bool { return m.Event == index && m.Hop == hop && m.committed != 0 }
					if t := e.task(id); lived(t) && !slices.ContainsFunc(t.moves, done) && v.count(&v.Violations.Unfinished) {
						v.explain("unfinished: hop %d of task %v, on line %d, never committed", hop+1, id, event.Line)
					}
				}
			}
		}
	}
}

// awaitedHost returns a host that kept a drain from ending, or -1. One whose task died has an excuse: the store lists
// that task until it is told that the dead host is off, and the harness never tells it.
func (e *evidence) awaitedHost(d history.Drain) int {
	if d.Done != 0 {
		return -1
	}
	excused := map[int]bool{}
	for _, t := range e.tasks {
		if t.died != 0 {
			excused[t.hostAt(t.died)] = true
			if n := len(t.moves); n > 0 && t.moves[n-1].committed == 0 {
				excused[t.moves[n-1].From] = true
			}
		}
	}
	first, end := e.plan.Fleet.RackHosts(d.Rack)
	for host := first; host < end; host++ {
		if d.Ended[host] == 0 && !excused[host] {
			return host
		}
	}
	return -1
}

// leftIn returns the tasks that were in a rack when its drain began, or that the drain named, and had no move off the
// rack commit afterwards.
func (e *evidence) leftIn(rack int, began history.Time, named map[addr.ID]bool) (left []*task) {
	first, end := e.plan.Fleet.RackHosts(rack)
	inRack := func(host int) bool { return first <= host && host < end }
	movedOff := func(m *move) bool { return m.committed != 0 && m.to >= began && inRack(m.From) && !inRack(m.To) }
	for id := range named {
		e.task(id)
	}
	for _, t := range e.tasks {
		if (inRack(t.hostAt(began)) || named[t.id]) && !slices.ContainsFunc(t.moves, movedOff) {
			left = append(left, t)
		}
	}
	return sortedByID(left)
}

// checkOneCopy: a task never runs in two places, whether at once or by going on from one state twice.
func checkOneCopy(e *evidence, v *Verdict) {
	var moved []*task
	for _, t := range e.tasks {
		if len(t.runs) > 1 {
			moved = append(moved, t)
		}
	}
	for _, t := range sortedByID(moved) {
		for i, run := range t.runs {
			rival := slices.IndexFunc(t.runs[:i], func(earlier stint) bool {
				if earlier.copy == run.copy {
					return false
				}
				if earlier.copy.arrivals < run.copy.arrivals {
					return earlier.to > run.from.Add(e.run.ClockError)
				}
				// Unless the clocks have put the two in the wrong order, this one went on from a stale state.
				return earlier.copy.arrivals == run.copy.arrivals || run.to > earlier.from.Add(e.run.ClockError)
			})
			if rival >= 0 && v.count(&v.Violations.TwoCopies) {
				v.explain("two_copies: task %v ran on host %d from %v, and also on host %d from %v", t.id,
					t.runs[rival].copy.host, e.clock(t.runs[rival].from), run.copy.host, e.clock(run.from))
			}
		}
	}
}

// checkStateIntact: a task's state arrives as it left.
func checkStateIntact(e *evidence, v *Verdict) {
	e.each(history.BadState, func(host int, r *history.Record) {
		if v.count(&v.Violations.BadState) {
			v.explain("bad_state: at %v the state of task %v reached host %d damaged", e.clock(r.At), r.Task, host)
		}
	})
}
