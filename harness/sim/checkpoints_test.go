package sim

import (
	"testing"
	"time"

	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// Each ends one host of a move from a to b, just as the target's "restored" has left, and returns the other.
var deathsInAMove = map[string]func(stage) *hostNode{
	"source dies": func(s stage) *hostNode { dies(s, s.a); return s.b },
	"target dies": func(s stage) *hostNode { dies(s, s.b); return s.a },
}

func (s stage) keeperOf(l *life) string {
	if h := s.checkpointHost(l.id); h != nil {
		return h.Name
	}
	return ""
}

func (s stage) letTasksOutliveAgents() {
	s.outlive = true
	s.reimage(s.a)
	s.reimage(s.b)
}

// withCheckpoint plays a script once a task with streams has been lost in each way.
func withCheckpoint(t *testing.T, outlive bool, script func(s stage, l, peer *life, keeper *hostNode, backup []byte)) {
	for name, death := range deathsInAMove {
		t.Run(name, func(t *testing.T) {
			direct(t, small, func(s stage) {
				if outlive {
					s.letTasksOutliveAgents()
				}
				backup := s.backup()
				l, peer := s.start(s.a), s.start(s.c)
				s.chatter(s.connect(peer, l), 50*ms)
				s.chatter(s.connect(l, peer), 50*ms)
				move := s.move(l.id, s.b, forever)
				s.untilSent(step(wire.StepRestored))
				keeper := death(s)
				s.ends(move, state.Lost)
				s.expect(s.keeperOf(l) == keeper.name, "the checkpoint is listed on %q", s.keeperOf(l))
				s.run(outage)
				s.expect(l.host() == nil && len(keeper.copies) == 1, "%v has %v", keeper, keeper.copies)
				script(s, l, peer, keeper, backup)
			})
		})
	}
}

func (s stage) revives(l, peer *life) *life {
	s.commits(s.restartFromCheckpoint(l.id))
	next := s.running(l.id)
	s.expect(next.epoch > l.epoch && next.latest > l.latest, "%v is at step %d, and %v was at %d", next, next.latest, l, l.latest)
	s.expect(s.keeperOf(l) == "", "the checkpoint is still listed")
	s.connect(peer, next)
	s.connect(next, peer)
	return next
}

func TestALostTaskResumesFromItsCheckpoint(t *testing.T) {
	withCheckpoint(t, false, func(s stage, l, peer *life, _ *hostNode, _ []byte) {
		s.moves(s.revives(l, peer), s.d)
		s.ends(s.restartFromCheckpoint(l.id), state.Refused)
	})
}

func TestAPlainRestartDiscardsTheCheckpoint(t *testing.T) {
	withCheckpoint(t, false, func(s stage, l, _ *life, keeper *hostNode, _ []byte) {
		s.commits(s.restartTask(l.id, s.d, forever))
		s.demand(time.Second, "the discard", func() bool { return len(keeper.copies) == 0 && s.keeperOf(l) == "" })
	})
}

func TestAHostWithACheckpointIsNotSafeToSwitchOff(t *testing.T) {
	for name, settle := range map[string]func(stage, *life) *call{
		"resumed": func(s stage, l *life) *call { return s.restartFromCheckpoint(l.id) },
		"deleted": func(s stage, l *life) *call {
			return s.ask(s.scheduler, &state.Delete{Tasks: []state.Ref{{ID: l.id}}}, forever)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCheckpoint(t, false, func(s stage, l, _ *life, keeper *hostNode, _ []byte) {
				safe := func() bool { return s.leader().core.Machine.HostNamed(keeper.name).Safe }
				d := s.drain([]*hostNode{keeper}, 0, func(state.Event, *hostNode) {})
				s.run(10 * time.Second)
				s.expect(!safe(), "%v is called safe", keeper)
				s.waitsFor(d, driver.KeptCheckpoint, "--from-checkpoint "+l.id.String())
				s.ends(s.ask(s.scheduler, &state.SwitchOff{Host: keeper.name, IfEmpty: true}, forever), state.Refused)
				s.commits(settle(s, l))
				s.demand(20*time.Second, "the drain's end", safe)
				s.expect(len(keeper.copies) == 0, "%v still has %v", keeper, keeper.copies)
			})
		})
	}
}

func TestADrainNamesTheCheckpointThatItsOwnMoveLeft(t *testing.T) {
	direct(t, small, func(s stage) {
		l := s.start(s.a)
		d := s.drainA(state.StartDrain{Plan: state.Plan{Steps: []state.Step{{Task: l.id, To: s.b.name}}}})
		s.untilSent(step(wire.StepRestored))
		dies(s, s.b)
		s.waitsFor(d, driver.KeptCheckpoint, "--from-checkpoint "+l.id.String())
		s.leader().crash(true, goodDisk)
		s.b.start()
		s.demand(outage, "a leader", func() bool { return s.leader() != nil })
		s.waitsFor(d, driver.KeptCheckpoint, "--from-checkpoint "+l.id.String())
		s.commits(s.restartFromCheckpoint(l.id))
		s.drained(d, state.Committed)
	})
}

func TestACheckpointOutlastsARestore(t *testing.T) {
	for _, age := range []string{"older than the task", "fresh"} {
		t.Run(age, func(t *testing.T) {
			withCheckpoint(t, false, func(s stage, l, peer *life, keeper *hostNode, backup []byte) {
				if age == "fresh" {
					backup = s.backup()
				}
				s.restoreStore(backup)
				s.demand(time.Minute, "the checkpoint to be listed", func() bool { return s.keeperOf(l) == keeper.name })
				s.run(outage)
				for _, h := range s.hosts {
					if !h.up {
						s.commits(s.switchOff(h, forever))
					}
				}
				s.commits(s.reopen(false, forever))
				s.revives(l, peer)
			})
		})
	}
}

func TestARestoreInMidMoveKeepsTheCheckpoint(t *testing.T) {
	for _, side := range []string{"source", "target"} {
		t.Run(side+" dies", func(t *testing.T) {
			direct(t, small, func(s stage) {
				l, peer, dead, keeper := s.start(s.a), s.start(s.c), s.a, s.b
				if side == "target" {
					dead, keeper = s.b, s.a
				}
				backup := s.backup()
				s.move(l.id, s.b, forever)
				s.untilSent(step(wire.StepRestored))
				dead.crash()
				s.run(100 * ms)
				s.restoreStore(backup)
				s.run(20 * time.Second)
				s.commits(s.switchOff(dead, forever))
				s.demand(time.Minute, "the checkpoint to be listed", func() bool { return s.keeperOf(l) == keeper.name })
				s.commits(s.reopen(false, forever))
				s.revives(l, peer)
			})
		})
	}
}

func TestACheckpointOutlivesItsAgentIfATaskWould(t *testing.T) {
	t.Run("kept", func(t *testing.T) {
		withCheckpoint(t, true, func(s stage, l, peer *life, keeper *hostNode, _ []byte) {
			keeper.restartAgent()
			s.run(outage)
			s.expect(s.stats.Recoveries == 1, "the agent did not restart")
			s.revives(l, peer)
		})
	})
	t.Run("ended", func(t *testing.T) {
		withCheckpoint(t, true, func(s stage, l, _ *life, keeper *hostNode, _ []byte) {
			delete(keeper.keeper.guests, l.id)
			keeper.copies[0].vanish()
			keeper.restartAgent()
			s.demand(outage, "the store to hear", func() bool { return s.keeperOf(l) == "" })
			s.ends(s.restartFromCheckpoint(l.id), state.Refused)
		})
	})
}

func TestATargetKeepsItsCopyWhenTheSourcesEnds(t *testing.T) {
	direct(t, small, func(s stage) {
		s.letTasksOutliveAgents()
		l, peer := s.start(s.a), s.start(s.c)
		restored := s.withhold(step(wire.StepRestored))
		move := s.move(l.id, s.b, forever)
		s.demand(time.Second, "the restore", func() bool { return len(s.b.copies) == 1 && s.b.copies[0].whole })
		delete(s.a.keeper.guests, l.id)
		s.a.copies[0].vanish()
		s.a.restartAgent()
		s.ends(move, state.Lost)
		restored.stop()
		s.revives(l, peer)
	})
}

// The target's "running" reaches the source after that has reported its checkpoint, and before the order to keep it.
func TestALateRunningSparesAReportedCheckpoint(t *testing.T) {
	for _, agent := range []string{"same agent", "next agent"} {
		t.Run(agent, func(t *testing.T) {
			direct(t, small, func(s stage) {
				l, peer, running := s.listCheckpointOfARunningTask()
				if agent == "next agent" {
					defer s.offStore(s.a)()
					s.a.restartAgent()
					s.demand(outage, "the next agent", func() bool { return s.stats.Recoveries == 1 })
				}
				running.replay()
				s.expect(len(s.a.copies) == 1, "%v has %v", s.a, s.a.copies)
				if agent == "same agent" {
					s.commits(s.restartFromCheckpoint(l.id))
					s.connect(peer, s.running(l.id))
				}
			})
		})
	}
}

func TestACheckpointThatEndsAsItIsListedIsStruckOff(t *testing.T) {
	direct(t, small, func(s stage) {
		l, _, _ := s.listCheckpointOfARunningTask()
		delete(s.a.keeper.guests, l.id)
		s.a.copies[0].vanish()
		s.a.restartAgent()
		s.demand(outage, "the store to hear", func() bool { return s.keeperOf(l) == "" })
	})
}

// listCheckpointOfARunningTask runs until the store loses a task that ran on b, of which only the tape knows.
func (s stage) listCheckpointOfARunningTask() (l, peer *life, running *tape) {
	s.letTasksOutliveAgents()
	l, peer = s.start(s.a), s.start(s.c)
	running = s.withhold(step(wire.StepRunning))
	s.move(l.id, s.b, forever)
	s.untilSent(step(wire.StepRestored))
	reports := s.withhold(is[*wire.Report])
	s.demand(time.Second, "the task to run", func() bool { return l.host() == s.b && len(running.packets) > 0 })
	s.b.crash()
	reports.stop()
	s.switchOff(s.b, forever)
	s.untilCommitted(feed.TaskLost)
	s.expect(s.keeperOf(l) == s.a.name, "the checkpoint is listed on %q", s.keeperOf(l))
	return l, peer, running
}

// releaseUnheard has a release a task to b, which hears of that neither from a nor from the store.
func (s stage) releaseUnheard(l *life) {
	s.withhold(step(wire.StepRelease))
	s.move(l.id, s.b, forever)
	s.demand(time.Second, "the release", func() bool { return l.source == s.a })
}

func (s stage) hasAccountOf(h *hostNode) bool {
	if s.leader() == nil {
		return false
	}
	_, read := s.leader().core.Machine.HostNamed(h.name).AccountRead()
	return read > 0
}

func hasOrders(_ *packet, m wire.Message) bool {
	o, ok := m.(*wire.Orders)
	return ok && len(o.Orders) > 0
}

func TestARestoredStoreKeepsTheSourcesCopyUntilTheTargetRuns(t *testing.T) {
	for _, fate := range []string{"runs", "dies"} {
		for first, name := range []string{"source", "target"} {
			t.Run(name+" rejoins first, and the target "+fate, func(t *testing.T) {
				direct(t, small, func(s stage) {
					l, peer := s.start(s.a), s.start(s.c)
					backup := s.backup()
					s.releaseUnheard(l)
					verdict, late := s.withhold(to(s.b), hasOrders), s.withhold(from(s.hosts[1-first]), is[*wire.Holdings])
					s.restoreStore(backup)
					s.demand(time.Minute, "the first account", func() bool { return s.hasAccountOf(s.hosts[first]) })
					late.stop()
					s.untilRejoined()
					s.commits(s.reopen(false, forever))
					s.run(outage)
					if fate == "dies" {
						dies(s, s.b)
						verdict.stop()
						s.revives(l, peer)
						return
					}
					verdict.stop()
					s.demand(outage, "the source's copy to end", func() bool { return len(s.a.copies) == 0 && s.keeperOf(l) == "" })
					s.moves(s.running(l.id), s.a)
				})
			})
		}
	}
}

// Only the source knew of its release. The target's copy is then the last, though nothing shows that it may run.
func TestATargetsCopyOutlastsTwoRestoresAndItsSourcesMemory(t *testing.T) {
	for _, age := range []string{"older than the task", "older than the move", "from between the restores"} {
		t.Run(age, func(t *testing.T) {
			direct(t, small, func(s stage) {
				backup := s.backup()
				l, peer := s.start(s.a), s.start(s.c)
				if age != "older than the task" {
					backup = s.backup()
				}
				s.releaseUnheard(l)
				verdict := s.withhold(to(s.b), hasOrders)
				s.restoreStore(backup)
				s.untilRejoined()
				s.reimage(s.a)
				if age == "from between the restores" {
					backup = s.backup()
				}
				s.restoreStore(backup)
				verdict.stop()
				s.untilRejoined()
				s.commits(s.reopen(false, forever))
				if s.run(outage); age == "from between the restores" {
					s.expect(l.host() == s.b, "%v runs on %v", l, l.host())
					return
				}
				s.expect(s.keeperOf(l) == s.b.name, "the checkpoint is listed on %q", s.keeperOf(l))
				s.revives(l, peer)
			})
		})
	}
}
