package sim

import (
	"testing"
	"time"

	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// Each of these is a bug that a random seed found. They are scripts, because a seed takes another course
// whenever the product changes.

func TestEraIsFoundedOnDisksOfAnySpeed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		directOnce(t, seed, shape{replicas: 5, routers: 1, hosts: 4, diskTime: ms / 10 << (seed % 10)}, func(stage) {})
	}
}

func TestReplicasRestartBetweenFoundingAndFetching(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		era := s.leader().core.Replica.Status().Era
		for _, r := range s.stores {
			r.crash(true, goodDisk)
			r.start()
		}
		s.demand(5*time.Second, "a new era", func() bool {
			for _, r := range s.stores {
				if r.core.Replica.Status().Era > era {
					return true
				}
			}
			return false
		})
		mend := s.part(nodesOf(s.stores...), nodesOf(s.stores...))
		s.run(20 * ms)
		for _, r := range s.stores {
			r.crash(false, goodDisk)
			r.start()
		}
		mend()
		s.moves(x, s.b)
	})
}

func TestPacketForAnOldEpochSparesANewStream(t *testing.T) {
	direct(t, small, func(s stage) {
		x, peer := s.start(s.a), s.start(s.c)
		old := s.record(from(s.c), is[*wire.Data])
		s.connect(x, peer)
		old.stop()

		s.reimage(s.a)
		s.commits(s.restartTask(x.id, s.a, forever))
		f := s.connect(s.running(x.id), peer) // which has the same number as the old one
		old.replay()
		s.echoes(f)
	})
}

func TestHostLeavesARouterThatSpeaksButDoesNotHear(t *testing.T) {
	direct(t, small, func(s stage) {
		x, y := s.start(s.a), s.start(s.b)
		misses := s.record(from(s.a), is[*wire.Data])
		s.connect(x, y)
		favourite := misses.packets[0].to

		// The router keeps forwarding a packet to the host, and hears nothing back.
		s.cut(nodesOf(s.a), []*node{favourite})
		s.every(10*ms, func() {
			if !s.hushed {
				s.b.Send(favourite.locator, &wire.Data{Origin: s.b.locator, Src: s.mapping(y.id), Dst: x.id})
			}
		})
		s.connect(x, s.start(s.c))
		s.run(100 * ms)
		lost := s.record(from(s.a), to(favourite), is[*wire.Data])
		s.connect(x, s.start(s.d))
		s.expect(len(lost.packets) == 0, "the host still sends its misses to %v", favourite)
	})
}

func TestDrainOfAHostThatEmptiesWhileWaitingItsTurn(t *testing.T) {
	direct(t, small, func(s stage) {
		s.startMany(s.a, 2)
		s.startMany(s.b, 2)
		d := s.drain([]*hostNode{s.a, s.b}, 4*time.Second, func(state.Event, *hostNode) {})
		s.untilCommitted(feed.TaskMoved)
		s.reimage(s.a)
		s.demand(10*time.Second, "the drain", func() bool { return d.end != nil })
	})
}

func TestMissesTakeTheStrandedRouterNotTheDeadOne(t *testing.T) {
	direct(t, small, func(s stage) {
		x, peers := s.start(s.a), s.startMany(s.b, 20)
		s.run(2 * saveEvery)
		mend := s.part(nodesOf(s.routers...), nodesOf(s.stores...))
		s.routers[0].crash(goodDisk)
		s.run(time.Second)
		s.connect(x, peers[0])
		s.run(200 * ms)

		lost := s.record(to(s.routers[0]), is[*wire.Data])
		for _, peer := range peers[1:] {
			s.connect(x, peer)
		}
		s.expect(len(lost.packets) == 0, "%d packets went to the dead router", len(lost.packets))
		mend()
	})
}

func TestDeadProcessCannotRegisterOverItsSuccessor(t *testing.T) {
	direct(t, small, func(s stage) {
		s.reimage(s.a)
		// This is what the process before asked for, and died before it arrived.
		late := *s.calls[len(s.calls)-1].op.(*state.RegisterHost)
		x := s.start(s.a)
		s.ends(s.ask(s.scheduler, &late, forever), state.Refused)
		s.moves(x, s.b)
	})
}

func TestMissFindsTheLastLiveRouter(t *testing.T) {
	many := small
	many.routers = 5
	t.Parallel()
	for alive := range many.routers {
		directOnce(t, 1, many, func(s stage) {
			x, y := s.start(s.a), s.start(s.b)
			s.leaveOneRouter(alive)

			// A stream that has backed off sends once a second, so it cannot spend a packet on each.
			f := s.newFlow(x, y.id)
			s.say(f)
			s.runUntil(time.Second, func() bool { return *f.countAt(y) > 0 || s.a.agent.Stats().DataPackets > 2 })
			s.expect(*f.countAt(y) > 0, "the packet and its first retransmission were lost")
		})
	}
}

// onlyRouter plays a script once for each of three routers, with the other two dead and not yet missed.
func onlyRouter(t *testing.T, before func(stage) *flow, during func(stage, *routerNode, *flow)) {
	forEachSurvivor(t, 3, func(s stage, alive int) {
		s.withhold(is[*wire.Bulletin])
		f := before(s)
		s.run(time.Second)
		s.crashRoutersBut(alive)
		s.say(f)
		again := s.withhold(from(f.from.host()), is[*wire.Data], func(*packet, wire.Message) bool {
			return s.now >= f.sent[len(f.sent)-1]+190*ms
		})
		during(s, s.routers[alive], f)
		s.demand(time.Second, "the one packet", func() bool { return *f.countAt(s.currentLife(f.to)) == len(f.sent) })
		again.stop()
	})
}

func TestRedirectConfirmsOnlyItsOwnRoutersPackets(t *testing.T) {
	onlyRouter(t, func(s stage) *flow { return s.newFlow(s.start(s.a), s.start(s.b).id) },
		func(s stage, alive *routerNode, f *flow) {
			s.run(20 * ms)
			h := wire.Hint{Mapping: s.mapping(f.to), AsOf: s.truth.Revision()}
			alive.Send(s.a.locator, &wire.Hints{Kind: wire.Redirect, Hints: []wire.Hint{h}})
		})
}

func TestReusedHostPassesAPacketOnPastDeadRouters(t *testing.T) {
	onlyRouter(t, func(s stage) *flow {
		x := s.start(s.a)
		f := s.connect(s.start(s.c), x)
		s.moves(x, s.b)
		s.reimage(s.a)
		return f
	}, func(stage, *routerNode, *flow) {})
}

func TestReplayedHintsDoNotReviveADeadRouter(t *testing.T) {
	direct(t, small, func(s stage) {
		x, peers := s.start(s.a), s.startMany(s.b, 3)
		redirects := s.record(to(s.a), is[*wire.Hints])
		s.connect(x, peers[0])
		redirects.stop()
		old := redirects.packets[0]
		for _, r := range s.routers {
			if r.node == old.from {
				r.crash(goodDisk)
			}
		}
		s.run(time.Second)
		s.connect(x, peers[1])
		s.run(200 * ms)

		redirects.replay()
		lost := s.record(to(old.from), is[*wire.Data])
		s.connect(x, peers[2])
		s.expect(len(lost.packets) == 0, "the host has gone back to %v", old.from)
	})
}

func TestMissesAvoidAStrandedRouterWithNoTable(t *testing.T) {
	t.Parallel()
	for empty := range small.routers {
		directOnce(t, 1, small, func(s stage) {
			x, peers := s.start(s.a), s.startMany(s.b, 10)
			mendStore := s.part(nodesOf(s.routers...), nodesOf(s.stores...))
			mendPeers := s.part(nodesOf(s.routers...), nodesOf(s.routers...))
			s.withhold(is[*wire.Detour]) // or it would soon have a table
			s.routers[empty].crash(emptyDisk)
			s.routers[empty].start()
			s.run(time.Second)
			s.connect(x, peers[0])
			s.run(time.Second)

			lost := s.record(to(s.routers[empty]), is[*wire.Data])
			for _, peer := range peers[1:] {
				s.connect(x, peer)
			}
			s.expect(len(lost.packets) == 0, "%d packets went to the router with no table", len(lost.packets))
			mendStore()
			mendPeers()
		})
	}
}

func TestOneVerdictFindsTheLastLiveRouter(t *testing.T) {
	forEachSurvivor(t, 5, func(s stage, alive int) {
		x, y := s.start(s.a), s.start(s.b)
		s.leaveOneRouter(alive)
		f := s.newFlow(x, y.id)
		s.say(f)
		s.demand(150*ms, "the first packet", func() bool { return *f.countAt(y) > 0 })
	})
}

// The dialer's mapping is older than the receiver's floor, so the receiver cannot cache it.
func TestReplyNeedsNoRouter(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		s.reimage(s.b)
		y := s.start(s.b)
		s.resolve(s.a, y.id)
		mend := s.part(nodesOf(s.routers...), nodesOf(s.hosts...))
		f := s.newFlow(x, y.id)
		s.say(f)
		s.demand(resumeWithin, "the echo", func() bool { return f.echoed == 1 })
		s.expect(s.cached(s.b, x).Version == 0, "the receiver has cached a mapping from below its floor")
		mend()
	})
}

func TestTinyCacheGetsRoundARouterThatIsCutOffFromTheTask(t *testing.T) {
	tiny := small
	tiny.cacheEntries = 1
	direct(t, tiny, func(s stage) {
		x, y := s.start(s.a), s.start(s.b)
		for _, other := range s.startMany(s.c, 2) { // they evict each other, and y
			s.chatter(s.connect(x, other), 20*ms)
		}
		mend := s.cut(nodesOf(s.routers...), nodesOf(s.b))
		f := s.newFlow(x, y.id)
		s.say(f)
		s.demand(resumeWithin, "the message", func() bool { return *f.countAt(y) == 1 })
		mend()
	})
}

// The packet misses at the source, which has come back empty, and the move cannot commit.
func TestRouterSendsAMissedPacketToTheOpenMovesTarget(t *testing.T) {
	direct(t, small, func(s stage) {
		s.withhold(is[*wire.Bulletin])
		x := s.start(s.a)
		f := s.connect(s.start(s.c), x)
		s.move(x.id, s.b, forever)
		reports := s.withhold(from(s.b), is[*wire.Report])
		s.demand(time.Second, "the handoff", func() bool { return x.host() == s.b })
		s.reimage(s.a)
		s.say(f)
		s.demand(100*ms, "the echo", func() bool { return f.echoed == len(f.sent) })
		reports.stop()
	})
}

// The sender's entry names the task's first host, which now waits for it to come back. It never does, and no store says so.
func TestTargetOfAStuckMovePassesStalePacketsOn(t *testing.T) {
	direct(t, small, func(s stage) {
		s.withhold(is[*wire.Bulletin])
		x := s.start(s.a)
		f := s.connect(s.start(s.c), x)
		s.moves(x, s.b)
		chunks := s.withhold(step(wire.StepChunk), to(s.a))
		s.move(x.id, s.a, forever)
		s.demand(time.Second, "the copy", func() bool { return len(chunks.packets) > 0 })
		mend := s.offStore(s.a, s.b)
		mendHosts := s.part(nodesOf(s.a), nodesOf(s.b))
		s.demand(time.Second, "the task to thaw", func() bool { return x.host() == s.b })
		mendHosts()
		s.say(f)
		s.demand(100*ms, "the echo", func() bool { return f.echoed == len(f.sent) })
		mend()
	})
}

// The audit found this one, with more tasks than a seed has.
func TestLeadOutlastsThoseOfBusierTasks(t *testing.T) {
	tiny := small
	tiny.cacheEntries = 1
	direct(t, tiny, func(s stage) {
		x, y := s.start(s.a), s.start(s.b)
		for _, other := range s.startMany(s.c, 150) {
			s.chatter(s.newFlow(x, other.id), 150*ms)
			s.run(ms)
		}
		mend := s.cut(nodesOf(s.routers...), nodesOf(s.b))
		f := s.newFlow(x, y.id)
		s.say(f)
		s.demand(300*ms, "the first retransmission", func() bool { return *f.countAt(y) == 1 })
		mend()
	})
}

func TestRouterPassesNoPacketToOneThatCannotHearIt(t *testing.T) {
	direct(t, small, func(s stage) {
		x, y := s.start(s.a), s.start(s.b)
		mute, other := s.routers[0], s.routers[1]
		s.run(2 * saveEvery)
		mendHost := s.part(nodesOf(s.a), nodesOf(other))
		mend := s.cut(nodesOf(mute), append(nodesOf(s.stores...), other.node))
		mute.crash(goodDisk)
		mute.start()
		s.run(500 * ms)
		f := s.newFlow(x, y.id)
		s.say(f)
		s.demand(time.Second, "the echo", func() bool { return f.echoed == 1 })
		mend()
		mendHost()
	})
}

func TestRestartedTargetRestoresNoSecondCopy(t *testing.T) {
	direct(t, small, func(s stage) {
		s.outlive = true
		s.reimage(s.b)
		x, chunks, releases := s.start(s.a), s.record(step(wire.StepChunk)), s.withhold(step(wire.StepRelease))
		c := s.move(x.id, s.b, forever)
		s.demand(time.Second, "the release", func() bool { return len(releases.packets) > 0 })
		s.b.restartAgent()
		chunks.replay()
		s.expect(s.stats.Recoveries == 1 && len(s.b.copies) == 1, "the target has %v", s.b.copies)
		releases.stop()
		s.commits(c)
	})
}

// A node that has just spoken is not watched.
func TestMissGetsPastRoutersThatSpokeJustBeforeTheyDied(t *testing.T) {
	forEachSurvivor(t, 3, func(s stage, alive int) {
		x, y := s.start(s.a), s.start(s.b)
		for i, r := range s.routers {
			if i != alive {
				r.Send(s.a.locator, &wire.Ping{Reply: true})
				r.crash(goodDisk)
			}
		}
		s.run(ms)
		f := s.newFlow(x, y.id)
		s.say(f)
		s.demand(195*ms, "the first packet", func() bool { return *f.countAt(y) > 0 })
	})
}

func TestOneLostCallDoesNotPutFencingOffForAMinute(t *testing.T) {
	direct(t, small, func(s stage) {
		s.start(s.a)
		calls := s.withhold(to(s.a), is[*wire.Orders])
		s.commits(s.switchOff(s.a, forever))
		s.run(20 * time.Second)
		lost := 0
		for ; lost < len(calls.packets); s.run(200 * ms) { // until it is between two rounds
			lost = len(calls.packets)
		}
		s.demand(time.Minute, "the next call", func() bool { return len(calls.packets) > lost })
		calls.stop()
		s.demand(200*ms, "the host to be fenced", func() bool { return s.stats.Fenced == 1 })
	})
}

// The other router is back, and the pings that would show it are lost.
func TestMissGetsPastAStrandedRouterThatHasDied(t *testing.T) {
	direct(t, small, func(s stage) {
		x, y, warm := s.start(s.a), s.start(s.b), s.startMany(s.c, 4)
		dead, back := s.routers[0], s.routers[1]
		mend := s.part(nodesOf(dead), s.others(nodesOf(s.hosts...)...))
		mendHost := s.part(nodesOf(back), nodesOf(s.a))
		s.run(time.Second)
		for _, peer := range warm {
			s.connect(x, peer)
		}
		pings := s.withhold(from(s.a), is[*wire.Ping])
		mendHost()
		dead.crash(goodDisk)
		s.run(850 * ms) // so that the next miss pings it
		f := s.newFlow(x, y.id)
		s.say(f)
		s.demand(190*ms, "the first packet", func() bool { return *f.countAt(y) == 1 })
		pings.stop()
		mend()
	})
}

func (s stage) crashRoutersBut(alive int) {
	for i, r := range s.routers {
		if i != alive {
			r.crash(goodDisk)
		}
	}
}

// leaveOneRouter crashes every other router, and lets a second pass.
func (s stage) leaveOneRouter(alive int) {
	s.crashRoutersBut(alive)
	s.run(time.Second)
}
