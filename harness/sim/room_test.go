package sim

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

func TestSizedSeeds(t *testing.T) {
	var total Stats
	for r := range RunMany(FirstSized, max(*seeds/3, 60), runtime.GOMAXPROCS(0)) {
		if r.Violation != nil {
			t.Fatalf("seed %d: %v\nto replay it:\n\t%s", r.Seed, r.Violation, r.Replay())
		}
		total.Add(r.Stats)
	}
	if total.ColdStops == 0 {
		t.Error("no task moved cold, so the seeds test less than they should")
	}
}

// measure restarts the hosts with so much memory each, beside that of the tasks that are created on them.
func (s stage) measure(bulkOf func(addr.ID) wire.Assessment, free ...uint64) {
	s.sizes = sizes{bulkOf: bulkOf, memory: map[*hostNode]uint64{}, cold: map[copyOn]bool{}}
	for i, h := range s.hosts {
		s.memory[h] = free[i]
		s.reimage(h)
	}
	s.run(100 * ms)
}

func (s stage) drainA(op state.StartDrain) *drain {
	op.Hosts = []string{s.a.name}
	return s.startDrain(&op, ignore)
}

// waitsFor runs until a drain gives a reason.
func (s stage) waitsFor(d *drain, obstacle driver.Obstacle, text string) {
	s.demand(10*time.Second, "the drain to say "+text, func() bool {
		if s.leader() == nil {
			return false
		}
		core := s.leader().core
		open := core.Machine.Drain(d.command.Key())
		return open != nil && slices.ContainsFunc(core.Waits(s.leader().now(), open), func(w driver.Wait) bool {
			return w.Obstacle == obstacle && strings.Contains(w.Detail, text)
		})
	})
}

func TestADrainPlacesByRoom(t *testing.T) {
	direct(t, small, func(s stage) {
		s.measure(func(addr.ID) wire.Assessment { return wire.Assessment{Size: memory(100), TargetExtra: memory(10)} }, 0, 109, 110, 310)
		s.startMany(s.d, 10)
		s.startMany(s.a, 5)
		d := s.drainA(state.StartDrain{})
		s.waitsFor(d, driver.NoTarget, "it needs 110 B of memory")
		moved, aborted := s.stats.Changes[feed.TaskMoved], s.stats.Changes[feed.MoveAborted]
		s.expect(moved == 4 && aborted == 0, "%d moves committed, and %d aborted", moved, aborted)
		s.memory[s.b]++
		s.drained(d, state.Committed)
	})
}

func TestMovesThatFitOneAtATimeWaitForEachOther(t *testing.T) {
	for name, free := range map[string][]uint64{"source": {60, 1000, 0, 0}, "target": {1000, 90, 0, 0}} {
		t.Run(name, func(t *testing.T) {
			direct(t, small, func(s stage) {
				s.measure(func(addr.ID) wire.Assessment {
					return wire.Assessment{Size: memory(5), SourceExtra: memory(50), TargetExtra: memory(50)}
				}, free...)
				s.habitOf = func(addr.ID) habit { return habit{freeze: 700 * ms, restore: 700 * ms} }
				s.startMany(s.a, 4)
				s.drained(s.drainA(state.StartDrain{}), state.Committed)
				s.expect(s.stats.Changes[feed.MoveAborted] == 0, "%d moves aborted", s.stats.Changes[feed.MoveAborted])
			})
		})
	}
}

func TestHostsThatSwapTasksDoNotWaitForEachOthersRoom(t *testing.T) {
	direct(t, small, func(s stage) {
		s.measure(func(addr.ID) wire.Assessment { return wire.Assessment{Size: memory(50), SourceExtra: memory(50)} }, 60, 60, 0, 0)
		x, y := s.start(s.a), s.start(s.b)
		reserved := s.now + 100*ms // by when each source has, and neither target has been asked to
		s.filters = append(s.filters, func(_ *packet, m wire.Message) bool {
			return s.now > reserved || m == nil || m.Type() != wire.TypeHandoff
		})
		there, back := s.move(x.id, s.b, forever), s.move(y.id, s.a, forever)
		s.demand(5*time.Second, "both moves to end", func() bool { return there.ended() && back.ended() })
		refused := s.ends(s.move(x.id, s.c, forever), state.Aborted)
		s.expect(refused.Cause == state.NoRoom || refused.Cause == state.CheckpointFailed, "it says: %s", refused.Detail)
	})
}

// eachPolicy gives the first four tasks the four policies, in order.
func eachPolicy(obstacle string) func(addr.ID) wire.Assessment {
	return func(id addr.ID) wire.Assessment {
		return wire.Assessment{Size: memory(1), Obstacle: obstacle, Cold: wire.ColdPolicy((id - 1) % 4), StopTimeout: time.Second}
	}
}

func TestATaskThatCannotMoveLiveGoesColdOnlyIfAllowed(t *testing.T) {
	direct(t, small, func(s stage) {
		s.measure(eachPolicy("it holds a key"), 9, 9, 9, 9)
		tasks := s.startMany(s.a, 4)
		left := func() int { return len(s.a.copies) }
		d := s.drainA(state.StartDrain{})
		s.waitsFor(d, driver.UnmovableTask, "it holds a key; the drain could move it cold")
		s.run(time.Second)
		s.expect(left() == 3 && tasks[wire.ColdAllowed].host() != s.a, "%d tasks are left", left())

		s.leader().crash(true, goodDisk)
		s.askedCold = true
		s.commits(s.ask(s.scheduler, &state.UpdateDrain{ID: d.id, AllowCold: true}, forever))
		s.demand(3*time.Second, "a second task to leave", func() bool { return left() == 2 })
		s.waitsFor(d, driver.UnmovableTask, "forbids a cold move")
		forced := s.ends(s.ask(s.scheduler, &state.Begin{Task: state.Ref{ID: tasks[wire.ColdForbidden].id}, Cold: true}, forever), state.Aborted)
		s.expect(forced.Cause == state.Obstacle && s.stats.ColdStops == 2, "%d tasks were stopped, and a move says: %s", s.stats.ColdStops, forced.Detail)
		s.commits(s.ask(s.scheduler, &state.CancelDrain{ID: d.id}, forever))
	})
}

func TestADeadlineMovesWhatIsLeftCold(t *testing.T) {
	for name, failover := range map[string]bool{"one leader": false, "a new leader": true} {
		t.Run(name, func(t *testing.T) {
			direct(t, small, func(s stage) {
				const deadline = 9 * time.Second
				s.measure(func(addr.ID) wire.Assessment {
					return wire.Assessment{Size: memory(1), SourceExtra: memory(90), Cold: wire.ColdIfAsked, StopTimeout: time.Second}
				}, 99, 99, 99, 99)
				s.habitOf = func(addr.ID) habit { return habit{freeze: time.Second} }
				s.startMany(s.a, 20)
				began, d := s.now, s.drainA(state.StartDrain{Deadline: deadline})
				s.run(2500 * ms)
				s.expect(s.stats.ColdStops == 0 && s.stats.Changes[feed.TaskMoved] == 2, "by now: %+v", s.stats)
				if failover {
					s.leader().crash(true, goodDisk)
				}
				s.drained(d, state.Committed)
				s.expect(s.now-began < deadline && s.stats.ColdStops >= 15, "it took %v, and stopped %d tasks", s.now-began, s.stats.ColdStops)
			})
		})
	}
}

func TestADrainNamesWhatOutstaysItsDeadline(t *testing.T) {
	direct(t, small, func(s stage) {
		s.measure(eachPolicy(""), 9, 9, 9, 9)
		s.habitOf = func(addr.ID) habit { return habit{freeze: 3 * time.Second} }
		tasks := s.startMany(s.a, 4)
		d := s.drainA(state.StartDrain{Deadline: time.Second})
		s.waitsFor(d, driver.Overdue, tasks[wire.ColdForbidden].id.String())
		s.drained(d, state.Committed)
		s.expect(s.stats.ColdStops == 2, "%d tasks were stopped", s.stats.ColdStops)
	})
}

func TestADrainNeverSaysThatAHostWithRoomHasNone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		directOnce(t, seed, small, func(s stage) {
			s.measure(func(addr.ID) wire.Assessment { return wire.Assessment{Size: memory(100), TargetExtra: memory(10)} }, 0, 0, 0, 410)
			s.startMany(s.a, 4)
			d := s.drainA(state.StartDrain{})
			s.demand(10*time.Second, "every task to leave", func() bool {
				if open := s.leader().core.Machine.Drain(d.command.Key()); open != nil {
					for _, id := range s.leader().core.Machine.TasksOn(s.leader().core.Machine.HostNamed(s.a.name)) {
						s.expect(!open.Task(id).NoTarget, "task %v is said to have no target", id)
					}
				}
				return len(s.a.copies) == 0
			})
		})
	}
}

func TestOneSlowMoveDoesNotSendARacksTasksToOneTarget(t *testing.T) {
	direct(t, small, func(s stage) {
		s.measure(func(addr.ID) wire.Assessment { return wire.Assessment{Size: memory(1)} }, 999, 999, 999, 999)
		s.habitOf = func(id addr.ID) habit {
			if id == 20 {
				return habit{freeze: 50 * ms, restore: 4 * time.Second}
			}
			return habit{freeze: 50 * ms, restore: 50 * ms}
		}
		s.startMany(s.a, 100)
		s.startMany(s.b, 100)
		var both state.StartDrain
		both.Hosts = []string{s.a.name, s.b.name}
		d := s.startDrain(&both, ignore)
		s.demand(time.Minute, "every task to leave", func() bool { return len(s.a.copies)+len(s.b.copies) == 0 })
		s.drained(d, state.Committed)
		s.expect(min(len(s.c.copies), len(s.d.copies)) >= 90, "the targets have %d and %d tasks", len(s.c.copies), len(s.d.copies))
	})
}

func TestADrainAwaitsItsSurveyOnlyIfThatDecidesWhatStartsFirst(t *testing.T) {
	const large, late = 300 << 20, 500 * ms
	for name, row := range map[string]struct {
		size  uint64
		plan  bool
		waits bool
	}{
		"small tasks": {size: 1},
		"large tasks": {size: large, waits: true},
		"a plan":      {size: 1, plan: true, waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, small, func(s stage) {
				s.measure(func(addr.ID) wire.Assessment { return wire.Assessment{Size: memory(row.size)} }, 9*large, 9*large, 9*large, 9*large)
				tasks, op := s.startMany(s.a, 3), state.StartDrain{}
				if row.plan {
					op.Steps = []state.Step{{Task: tasks[0].id, Order: 1}}
				}
				answered := s.now + late
				s.filters = append(s.filters, func(_ *packet, m wire.Message) bool {
					check, isCheck := m.(*wire.Check)
					return !isCheck || check.Task != tasks[2].id || s.now > answered
				})
				d := s.drainA(op)
				s.run(late - ms)
				moved := s.stats.Changes[feed.TaskMoved]
				s.expect((moved == 0) == row.waits, "%d tasks have moved before the survey's end", moved)
				s.drained(d, state.Committed)
			})
		})
	}
}

func TestSourcesTakeFewMovesWhileEveryTargetIsBusy(t *testing.T) {
	const sources, hosts, mostEach = 12, 20, 10
	shape := small
	shape.hosts = hosts
	direct(t, shape, func(s stage) {
		s.measure(func(addr.ID) wire.Assessment { return wire.Assessment{Size: memory(1)} }, slices.Repeat([]uint64{999}, hosts)...)
		s.habitOf = func(addr.ID) habit { return habit{freeze: 50 * ms, restore: 250 * ms} }
		var op state.StartDrain
		for _, h := range s.hosts[:sources] {
			s.startMany(h, 30)
			op.Hosts = append(op.Hosts, h.name)
		}
		d := s.startDrain(&op, ignore)
		s.demand(time.Minute, "every task to leave", func() bool {
			open := 0
			for _, h := range s.leader().core.Machine.Hosts() {
				open += h.Outgoing()
			}
			s.expect(open <= sources*mostEach, "%d moves are open", open)
			return s.stats.Changes[feed.TaskMoved] == sources*30
		})
		s.drained(d, state.Committed)
	})
}
