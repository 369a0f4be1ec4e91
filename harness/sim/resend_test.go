package sim

import (
	"fmt"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/wire"
)

// A stream that has backed off sends once a second, so a packet must get through by itself if any way is open.

// onePacket sends a message, and demands that it arrive before the stream's first retransmission.
func (s stage) onePacket(f *flow) {
	s.say(f)
	s.demand(190*ms, "the one packet", func() bool { return *f.countAt(s.currentLife(f.to)) == len(f.sent) })
}

func (s stage) withholdNews() {
	s.withhold(is[*wire.Bulletin])
	s.withhold(is[*wire.Receipt])
}

// staleStream returns an idle stream from c to a task that has moved from a to b, of which c is not told.
func (s stage) staleStream() *flow {
	s.withholdNews()
	x := s.start(s.a)
	f := s.connect(s.start(s.c), x)
	s.moves(x, s.b)
	s.run(200 * ms)
	return f
}

// Two retransmissions in a row are lost in different ways, and the third is too late.
func TestBackedOffStreamMeetsACutRouterAndThenADeadHost(t *testing.T) {
	direct(t, small, func(s stage) {
		s.withholdNews()
		x := s.start(s.a)
		f := s.newFlow(s.start(s.c), x.id)
		mendRouters := s.cut(nodesOf(s.routers...), nodesOf(s.a))
		mend := s.part(nodesOf(s.c), s.others(s.c.node))
		s.say(f)
		s.run(2 * time.Second)
		sent := s.c.agent.Stats().DataPackets
		s.demand(time.Second, "a retransmission", func() bool { return s.c.agent.Stats().DataPackets > sent })
		s.run(800 * ms)
		mend()
		s.run(500 * ms)
		s.moves(x, s.b)
		s.a.crash()
		s.demand(resumeWithin-500*ms, "the echo", func() bool { return f.echoed == 1 })
		mendRouters()
		s.a.start()
	})
}

func TestPacketFollowsTheRedirectOfARouterThatIsCutOffFromTheTask(t *testing.T) {
	direct(t, small, func(s stage) {
		x, y := s.start(s.a), s.start(s.b)
		s.chatter(s.connect(s.start(s.b), x), 5*ms) // the host's other packets are no answer
		mend := s.cut(nodesOf(s.routers...), nodesOf(s.b))
		s.onePacket(s.newFlow(x, y.id))
		mend()
	})
}

func TestAnotherStreamsPacketIsNoAnswer(t *testing.T) {
	direct(t, small, func(s stage) {
		x, y := s.start(s.a), s.start(s.b)
		s.resolve(s.b, x.id)
		mend := s.cut(nodesOf(s.routers...), nodesOf(s.b))
		s.after(30*ms, func() { s.say(s.newFlow(y, x.id)) })
		s.onePacket(s.newFlow(x, y.id))
		mend()
	})
}

// A reused host passes the packet to a dead router, and the dead routers seem to live on.
func TestPassedOnPacketGetsPastRoutersWhoseLastWordsCameAfterIt(t *testing.T) {
	for routers := 2; routers <= 3; routers++ {
		t.Run(fmt.Sprint(routers), func(t *testing.T) {
			forEachSurvivor(t, routers, func(s stage, alive int) {
				f := s.staleStream()
				s.reimage(s.a)
				s.run(time.Second)
				s.leaveOneRouter(alive)
				for _, r := range s.routers {
					s.after(ms, func() {
						for _, h := range s.hosts {
							r.Send(h.locator, &wire.Ping{Reply: true})
							r.Send(h.locator, &wire.Hints{Kind: wire.Redirect})
						}
					})
				}
				s.onePacket(f)
			})
		})
	}
}

// The routers die as the packet leaves, so the host has no warning. Some survivor is the last that it would try.
func TestMissGetsPastTwoRoutersInARowWhoseLastWordsCameAfterIt(t *testing.T) {
	forEachSurvivor(t, 3, func(s stage, alive int) {
		x, y := s.start(s.a), s.start(s.b)
		s.resolve(s.b, x.id)
		for i, r := range s.routers {
			lastWords := s.withhold(from(r), is[*wire.Ping])
			r.Send(s.a.locator, &wire.Ping{Reply: true})
			if lastWords.stop(); i != alive {
				s.expect(len(lastWords.packets) == 1, "the router said nothing")
				s.deliverIn(20*ms, lastWords.packets[0])
			}
		}
		s.crashRoutersBut(alive)
		s.onePacket(s.newFlow(x, y.id))
	})
}

// The store dies one commit ahead of both routers. The one that knows it is stranded, and the other reaches no host.
func TestStrandedRouterDoesNotOnlyRelayIntoABlackHole(t *testing.T) {
	direct(t, small, func(s stage) {
		y, z, w := s.start(s.b), s.start(s.c), s.start(s.d)
		s.run(200 * ms)
		mendHosts := s.part(nodesOf(s.routers[0]), nodesOf(s.hosts...))
		mendStore := s.part(nodesOf(s.routers...), nodesOf(s.stores...))
		detours := s.withhold(is[*wire.Detour])
		x := s.start(s.a)
		for _, r := range s.stores {
			r.crash(true, goodDisk)
		}
		detours.stop()
		s.say(s.newFlow(x, z.id)) // tells the second router that it lags
		s.run(500 * ms)
		s.expect(s.routers[0].core.Mode() == router.Serving && s.routers[1].core.Mode() == router.Stranded, "the routers' modes are wrong")
		s.onePacket(s.newFlow(w, y.id))
		mendHosts()
		mendStore()
		for _, r := range s.stores {
			r.start()
		}
	})
}

func TestPacketToADeadHostIsSentAgain(t *testing.T) {
	direct(t, small, func(s stage) {
		f := s.staleStream()
		s.a.crash()
		s.onePacket(f)
		s.a.start()
	})
}

func TestPacketThatAReusedHostCannotPassOnIsSentAgain(t *testing.T) {
	direct(t, small, func(s stage) {
		f := s.staleStream()
		s.reimage(s.a)
		mend := s.part(nodesOf(s.a), nodesOf(s.routers...))
		s.onePacket(f)
		mend()
	})
}

func TestMissAvoidsARouterThatAlreadyOwesAnAnswer(t *testing.T) {
	forEachSurvivor(t, 3, func(s stage, alive int) {
		x, peers := s.start(s.a), s.startMany(s.b, 2)
		s.leaveOneRouter(alive)
		s.say(s.newFlow(x, peers[0].id))
		s.run(20 * ms)
		f := s.newFlow(x, peers[1].id)
		s.say(f)
		s.demand(10*ms, "the second miss", func() bool { return *f.countAt(peers[1]) == 1 })
	})
}

func TestPacketTriesASilentHostBetweenOtherAttempts(t *testing.T) {
	direct(t, small, func(s stage) {
		x, peers := s.start(s.a), s.startMany(s.b, 2)
		first, second := s.connect(x, peers[0]), s.connect(x, peers[1])
		mendRouters := s.cut(nodesOf(s.routers...), nodesOf(s.b))
		mend := s.part(nodesOf(s.a), nodesOf(s.b))
		s.say(first)
		s.run(1500 * ms)
		s.untilSent(from(s.a), to(s.b), is[*wire.Data])
		s.run(100 * ms)
		mend()
		s.onePacket(second)
		mendRouters()
	})
}

func TestPacketFollowsALeadToAnOpenMovesTarget(t *testing.T) {
	direct(t, small, func(s stage) {
		_, f, reports := s.unannouncedOpenMove()
		s.run(200 * ms)
		mend := s.cut(nodesOf(s.routers...), nodesOf(s.b))
		s.onePacket(f)
		mend()
		reports.stop()
		s.a.start()
	})
}

// A pong may be a replay, or come from a router whose forwarding has failed. Only a redirect shows that it had the packet.
func TestMissGetsPastRoutersThatAnswerOnlyPings(t *testing.T) {
	forEachSurvivor(t, 5, func(s stage, alive int) {
		s.withholdNews()
		x, peers := s.start(s.a), s.startMany(s.b, 2)
		lost := s.withhold(from(s.a), is[*wire.Data], func(p *packet, _ wire.Message) bool {
			return p.to != s.routers[alive].node && p.to != s.b.node
		})
		s.onePacket(s.newFlow(x, peers[0].id))
		s.onePacket(s.newFlow(x, peers[1].id))
		lost.stop()
	})
}

func TestMissFindsTheLastRouterAfterAnotherWentUnanswered(t *testing.T) {
	forEachSurvivor(t, 6, func(s stage, alive int) {
		s.withholdNews()
		x, peers := s.start(s.a), s.startMany(s.b, 2)
		hints, replies := s.withhold(to(s.a), is[*wire.Hints]), s.withhold(to(s.a), is[*wire.Data])
		s.say(s.newFlow(x, peers[0].id))
		s.run(150 * ms)
		hints.stop()
		replies.stop()
		s.run(150 * ms)
		s.crashRoutersBut(alive)
		s.onePacket(s.newFlow(x, peers[1].id))
	})
}

func TestLookupNamesTheOpenMoveOfASourceThatReachesNoRouter(t *testing.T) {
	direct(t, small, func(s stage) {
		_, f, reports := s.unannouncedOpenMove()
		s.withholdNews()
		s.reimage(s.a)
		mend := s.part(nodesOf(s.a), nodesOf(s.routers...))
		s.run(200 * ms)
		s.onePacket(f)
		mend()
		reports.stop()
	})
}

// The routers know only the source, and cannot reach it. The sender cannot keep the entry, so all that gets there is a lead's twin.
func TestSourceThatHasReleasedPassesALeadsTwinOn(t *testing.T) {
	tiny := small
	tiny.cacheEntries = 1
	direct(t, tiny, func(s stage) {
		s.withholdNews()
		x, y, other := s.start(s.a), s.start(s.c), s.start(s.d)
		s.run(100 * ms)
		mendStore := s.part(nodesOf(s.routers...), nodesOf(s.stores...))
		detours := s.withhold(is[*wire.Detour])
		s.move(x.id, s.b, forever)
		s.demand(2*time.Second, "the handoff", func() bool { return x.host() == s.b })
		mend := s.cut(nodesOf(s.routers...), nodesOf(s.a))
		s.every(10*ms, func() {
			if !s.hushed {
				s.c.do(func(now time.Time) { s.c.agent.Resolve(now, []addr.ID{other.id}, func() {}) })
			}
		})
		s.onePacket(s.newFlow(y, x.id))
		mend()
		detours.stop()
		mendStore()
	})
}

func TestOldHostThatCannotHearIsFoundSilentThoughItKeepsSending(t *testing.T) {
	direct(t, small, func(s stage) {
		f := s.staleStream()
		var deaf []*flow
		for _, x := range s.startMany(s.a, 20) {
			deaf = append(deaf, s.connect(x, s.start(s.c)))
		}
		mend := s.cut(nodesOf(s.c), nodesOf(s.a))
		// Each first message goes unanswered, so the old host tries the direct way again and again.
		for i, other := range deaf {
			s.after(time.Duration(i)*50*ms, func() { s.say(other) })
		}
		s.run(200 * ms)
		s.say(f)
		s.demand(300*ms, "the first retransmission", func() bool { return f.echoed == len(f.sent) })
		mend()
	})
}

func TestSourceThatCannotReachTheTargetNamesItToTheSender(t *testing.T) {
	direct(t, small, func(s stage) {
		s.withholdNews()
		x := s.start(s.a)
		f := s.connect(s.start(s.c), x)
		orders := s.withhold(to(s.a), is[*wire.Orders], func(*packet, wire.Message) bool { return x.host() == s.b })
		s.moves(x, s.b)
		mend := s.part(nodesOf(s.a), append(nodesOf(s.routers...), s.b.node))
		s.say(f)
		s.demand(time.Second, "the echo", func() bool { return f.echoed == len(f.sent) })
		mend()
		orders.stop()
	})
}
