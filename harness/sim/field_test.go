package sim

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/gotask/stream"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// A sender whose back-off has no cap is, at worst, one that never sends again. What it sent into a long freeze
// must arrive all the same.
func TestField01NobodyOwnsTheAddressMidMove(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		x.freeze = 3100 * ms
		f := s.connect(s.start(s.c), x)

		move := s.move(x.id, s.b, forever)
		s.demand(time.Second, "the freeze", func() bool { return x.frozen })
		s.say(f)
		retransmissions := s.withhold(from(s.c), is[*wire.Data])
		s.commits(move)

		s.demand(resumeWithin, "the message", func() bool { return *f.countAt(x) == 2 })
		s.expect(len(retransmissions.packets) > 0, "the sender never timed out")
		retransmissions.stop()
	})
}

func TestField02LateTeardownSparesTheReturnedTask(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		for _, h := range []*hostNode{s.a, s.b, s.c} {
			s.chatter(s.connect(s.start(h), x), 5*ms)
		}
		orders, handoff := s.record(is[*wire.Orders]), s.record(is[*wire.Handoff])
		s.moves(x, s.b)
		orders.stop()
		handoff.stop()
		s.moves(x, s.a)

		for range 2 {
			orders.replay()
			handoff.replay()
			s.run(100 * ms)
			s.expect(x.host() == s.a, "%v is no longer running on %v", x, s.a)
		}
	})
}

func TestField05ReusedHostDeliversToNoStranger(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		f := s.connect(s.start(s.c), x)
		updates := s.withhold(to(s.c), isHint)

		s.moves(x, s.b)
		s.reimage(s.a)
		y := s.start(s.a)
		s.expect(s.cached(s.c, x).Locator == s.a.locator, "the sender has heard of the move")

		steps, strays := y.latest, s.record(to(s.a), is[*wire.Data])
		s.echoes(f)
		s.expect(len(strays.packets) > 0, "nothing went to the reused host")
		s.expect(y.latest == steps, "%v was called", y)
		s.expect(s.cached(s.c, x).Locator == s.b.locator, "the sender has not found %v", x)
		updates.stop()
	})
}

// Each of the 120 orders gets a task of its own. An entry leaves a cache only by eviction, which falls at each
// place in turn, or nowhere.
func TestField06NewestVersionWinsInEveryOrder(t *testing.T) {
	tiny := small
	tiny.cacheEntries = 1
	direct(t, tiny, func(s stage) {
		s.withhold(to(s.d), is[*wire.Bulletin])
		other := s.start(s.a)
		for n, order := range permutations(5) {
			id := s.truth.Table().Last() + 1
			var notices []func() *packet // each is sealed anew, or a repeat would not get past the envelope
			tell := func(sender machine, kind wire.HintKind) {
				h := wire.Hint{Mapping: s.mapping(id), AsOf: s.truth.Revision()}
				n := sender.base()
				notices = append(notices, func() *packet {
					return &packet{from: n, to: s.d.node, data: n.codec.Seal(nil, s.d.locator, &wire.Hints{Kind: kind, Hints: []wire.Hint{h}})}
				})
			}
			tell(s.routers[0], wire.Answer) // not found
			x := s.start(s.a)
			tell(s.routers[0], wire.Redirect)
			s.moves(x, s.b)
			tell(s.a, wire.Stale)
			tell(s.routers[0], wire.Lead)
			s.moves(x, s.c)
			tell(s.b, wire.Stale)

			evictAt := n % 7
			for i, which := range append(order, order...) {
				if i == evictAt && i < 6 {
					s.resolve(s.d, other.id)
				}
				s.deliver(notices[which]())
			}
			s.expect(s.cached(s.d, x) == s.mapping(id), "after order %v, the host has %+v", order, s.cached(s.d, x))
		}
	})
}

func permutations(n int) [][]int {
	if n == 0 {
		return [][]int{nil}
	}
	var all [][]int
	for _, p := range permutations(n - 1) {
		for i := range n {
			all = append(all, append(append(append([]int(nil), p[:i]...), n-1), p[i:]...))
		}
	}
	return all
}

func TestField07VersionGuardAcceptsTheTruth(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		f := s.connect(s.start(s.c), x)
		for _, r := range s.routers {
			r.crash(emptyDisk)
			r.start()
		}

		forger, err := wire.NewCodec(s.routers[0].locator, []wire.Key{{ID: fleetKey[0].ID}}, rand.NewChaCha8([32]byte{}))
		must(err)
		lie := wire.Hint{Mapping: addr.Mapping{ID: x.id, Locator: s.d.locator, Version: 1 << 62, Epoch: 1}, AsOf: 1 << 62}
		forged := forger.Seal(nil, s.c.locator, &wire.Hints{Kind: wire.Redirect, Hints: []wire.Hint{lie}})
		s.deliver(&packet{from: s.routers[0].node, to: s.c.node, data: forged})
		s.expect(s.stats.Rejected == 1, "the forged hint was opened")

		s.moves(x, s.b)
		s.a.crash() // so that only the routers can tell
		s.echoes(f)
		s.expect(s.cached(s.c, x) == s.mapping(x.id), "the sender has %+v", s.cached(s.c, x))
		s.a.start()
	})
}

// The herd is 40 hosts here; perch bench plays it at full size. Nothing but hints corrects the idle streams,
// and their old hosts are off by the time they wake.
func TestField11RetriesDoNotSustainAStampede(t *testing.T) {
	t.Parallel()
	directOnce(t, 1, shape{replicas: 3, routers: 3, hosts: 40, diskTime: ms}, func(s stage) {
		rack := s.hosts[:4]
		var tasks []*life
		for _, h := range rack {
			tasks = append(tasks, s.startMany(h, 75)...)
		}
		var idle []*flow
		for _, h := range s.hosts[len(rack):] {
			sender := s.start(h)
			s.chatter(s.newFlow(sender, tasks[0].id), 20*ms)
			for _, peer := range some(s.world, tasks, 20) {
				idle = append(idle, s.newFlow(sender, peer.id))
				s.say(idle[len(idle)-1])
			}
		}
		s.run(300 * ms)

		s.withhold(is[*wire.Bulletin])
		requests, lookups := len(s.calls), s.record(is[*wire.Lookup])
		moved := 0
		d := s.drain(rack, 0, func(e state.Event, h *hostNode) {
			if e.Status == state.Committed {
				if moved++; moved == len(tasks)/2 {
					s.routers[0].crash(goodDisk)
				}
			} else if e.Type == state.HostEmptied {
				h.crash()
			}
		})
		s.demand(5*time.Second, "the drain", func() bool { return d.end != nil })
		for _, f := range idle {
			s.say(f)
		}
		s.run(resumeWithin)

		s.expect(moved == len(tasks), "%d of %d tasks moved", moved, len(tasks))
		s.expect(len(s.calls) == requests+1, "hosts asked the store %d times", len(s.calls)-requests-1)
		s.expect(len(lookups.packets) < len(idle)/2, "%d stale entries took %d lookups", len(idle), len(lookups.packets))
		for _, r := range s.routers[1:] {
			stats := r.core.Stats()
			s.expect(stats.HoldFull+stats.Snapshots == 0 && stats.Holding == 0, "%v was overrun: %+v", r, stats)
		}
		lookups.packets = nil
		s.run(resumeWithin)
		s.expect(len(lookups.packets) == 0, "%d lookups after the stampede is over", len(lookups.packets))
		for _, h := range rack {
			h.start()
		}
	})
}

func TestField12FullCacheLosesNothing(t *testing.T) {
	t.Parallel()
	bounded := small
	bounded.cacheEntries = 5000
	directOnce(t, 1, bounded, func(s stage) {
		sender, peers := s.start(s.c), s.startMany(s.a, 25_000)
		var ids []addr.ID
		for _, peer := range peers {
			ids = append(ids, peer.id, peer.id+1_000_000)
		}
		s.resolve(s.c, ids...)
		stats := s.c.agent.Stats()
		s.expect(stats.CacheEntries == 5000 && stats.CacheEvictions >= 20_000, "the cache shows %+v", stats)

		// It still takes updates when it is full, and what it has no room for goes through a router.
		for _, peer := range peers[:20] {
			f := s.newFlow(sender, peer.id)
			s.echoes(f)
			s.moves(peer, s.b)
			s.echoes(f)
			s.expect(s.cached(s.c, peer) == s.mapping(peer.id), "the full cache has missed the move of %v", peer)
		}
		s.expect(s.c.agent.Stats().ViaRouter > 0, "no packet took a router")
	})
}

func TestField13LargePacketsPassASmallMTU(t *testing.T) {
	t.Parallel()
	directOnce(t, 1, small, func(s stage) {
		const mtu, ipAndUDP = 1400, 28
		tooBig := s.withhold(func(p *packet, _ wire.Message) bool {
			return (p.to == s.b.node || p.from == s.b.node) && len(p.data)+ipAndUDP > mtu
		})
		sender, x := s.start(s.c), s.start(s.a)
		sender.message, x.state = 2*wire.MaxPayload, 100_000
		sweep := func(path string, lastHop match) {
			f := s.newFlow(sender, x.id)
			f.sweep = true
			full := s.record(lastHop, to(s.b), func(_ *packet, m wire.Message) bool {
				data, ok := m.(*wire.Data)
				return ok && len(data.Payload) > wire.MaxPayload-64
			})
			for range sender.message {
				s.echoes(f)
			}
			s.expect(len(full.packets) > 1000, "%d full packets went %s", len(full.packets), path)
			full.stop()
		}

		move := s.move(x.id, s.b, forever)
		s.untilSent(step(wire.StepRelease))
		mend, ignorant := s.offStore(s.b), s.withhold(to(s.c), isHint)
		// A sender that hears the task from its new host would send straight there.
		direct, back := s.withhold(from(s.c), to(s.b)), s.withhold(from(s.b), to(s.c))
		sweep("through the old host", from(s.a))
		direct.stop()
		back.stop()
		mend()
		ignorant.stop()
		s.commits(move)

		sweep("straight", from(s.c))

		direct, back = s.withhold(from(s.c), to(s.b)), s.withhold(from(s.b), to(s.c))
		sweep("through a router", func(p *packet, _ wire.Message) bool { return s.hostAt(p.from.locator) == nil })
		direct.stop()
		back.stop()

		s.expect(len(tooBig.packets) == 0, "%d datagrams were over the MTU", len(tooBig.packets))
		sender.owner.call(func(t *task) {
			err := t.env.Stream(sender.open[0].stream).Send(make([]byte, stream.MaxMessage+1))
			if !errors.Is(err, stream.ErrTooLarge) {
				s.fail(script, "an oversize message gives %v", err)
			}
		})
	})
}
