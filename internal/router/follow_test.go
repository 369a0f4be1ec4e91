package router

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// seeds runs a test under many draws of the routers' choices.
func seeds(t *testing.T, test func(w *world)) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, r0, r1, r2)
		w.run(time.Duration(seed) * ms) // at every phase of the beats
		if test(w); t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
}

func TestFollowsTheLeaderAndARouter(t *testing.T) {
	seeds(t, func(w *world) {
		for _, leader := range []addr.Locator{s0, s2} {
			w.leader = leader
			w.run(40 * ms)
			for _, l := range routerNames {
				open := w.routers[l].calls.open
				if stats := w.routers[l].Stats(); stats.Source != leader || open[standby].peer.replica || stats.SourcesLost != 0 {
					t.Fatalf("%d follows %d and %d: %+v", l, stats.Source, open[standby].peer.locator, stats)
				}
			}
		}
		calls := w.routers[r0].calls.last
		for range 50 {
			w.move(1, hostB)
			w.run(7 * ms)
		}
		if w.routers[r0].calls.last != calls {
			t.Error("the router hops between healthy sources")
		}
	})
}

func TestReportsAChangeToTheLeaderWithoutWaitingForABeat(t *testing.T) {
	seeds(t, func(w *world) {
		want := wire.RouterStatus{Applied: w.move(1, hostB), Ready: true, Witness: true, Notices: true, Process: w.routers[r0].process}
		w.run(ms)
		told := w.routers[r0].bulletins.Progress()
		want.Announced, want.Prompt, want.Room = told.Announced, told.Prompt, told.Room
		if !slices.ContainsFunc(w.flying, func(d sent) bool { return reflect.DeepEqual(d, sent{r0, w.leader, &want}) }) {
			t.Error("the leader was not told")
		}
	})
}

func TestLeadersSilentDeathCostsNoTime(t *testing.T) {
	seeds(t, func(w *world) {
		w.stop(s0)
		w.leader = 0
		w.until(120*ms, "notices", func() bool { return w.routers[r0].Stats().SourcesLost == 1 })
		w.run(30 * ms)
		w.leader = s1
		w.move(1, hostB)
		w.until(2*ms, "has the new leader's first change", w.current(r0))
	})
}

func TestLeavesASourceThatTalksButAppliesNothing(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, r0)
		for _, call := range w.routers[r0].calls.open[:snapshot] {
			w.replicas[call.peer.locator].stuck = true // one of them still says that it leads
		}
		w.move(1, hostB)
		w.until(200*ms, "catches up", w.current(r0))
		for range 20 {
			w.move(1, hostA)
			w.run(40 * ms)
			w.until(2*ms, "stays with the better source", w.current(r0))
		}
	}
}

func TestField09DeadFeedWithGreenStatus(t *testing.T) {
	t.Run("cut from the store", func(t *testing.T) {
		seeds(t, func(w *world) {
			w.cut(between(r0, replicaNames...))
			for range 100 {
				w.move(1, hostB)
				w.until(3*ms, "has the change from another router", w.current(r0))
				w.run(10 * ms)
			}
		})
	})
	t.Run("every feed dropped", func(t *testing.T) {
		seeds(t, func(w *world) {
			w.loseFeed = between(r0, s0, s1, s2, r1, r2)
			w.move(1, hostB)
			w.until(80*ms, "stops serving", func() bool { return w.routers[r0].Mode() != Serving })
			w.run(2 * time.Second)
			if stats := w.routers[r0].Stats(); stats.Lag != 1 || stats.Ready || stats.Source != 0 {
				t.Errorf("status hides the lag: %+v", stats)
			}
			if o := w.send(r0, 4*ms, &wire.Ping{}, &wire.Lookup{IDs: []addr.ID{1}}); !o.silent() {
				t.Errorf("a lagging router answers: %+v", o)
			}
			if o := w.send(r0, 4*ms, w.packet(1)); !o.deliveredTo(hostB) || len(o.hints) != 1 || o.hints[0].Locator != hostB {
				t.Errorf("the sender does not recover through another router: %+v", o)
			}
			w.loseFeed = never
			w.until(500*ms, "returns", w.current(r0))
		})
	})
	t.Run("only hosts in reach", func(t *testing.T) {
		seeds(t, func(w *world) {
			w.cut(between(r0, s0, s1, s2, r1, r2))
			w.move(1, hostB)
			w.run(aloneAfter + beatEvery)
			if o := w.probe(r0, 3); !o.silent() || !o.deliveredTo(hostA) {
				t.Errorf("%+v", o)
			}
		})
	})
}

func TestField08RouterStuckAtAnOldVersion(t *testing.T) {
	for name, evidence := range map[string]func(*world, addr.Revision) wire.Message{
		"floor": func(_ *world, r addr.Revision) wire.Message { return &wire.Lookup{Floor: r, IDs: []addr.ID{1}} },
		"stamp": func(w *world, r addr.Revision) wire.Message { return w.missedPacket(1, r) },
		"source version": func(w *world, _ addr.Revision) wire.Message {
			return &wire.Data{Origin: origin, Src: w.mapping(1), Dst: 3}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, r0) // the only router, so that nothing but the host can tell it
			w.cut(between(r0, replicaNames...))
			w.run(time.Second)
			used := w.move(1, hostB)
			for _, h := range w.send(r0, 80*ms, evidence(w, used)).hints {
				if h.AsOf >= used {
					t.Errorf("%+v would pass the host's floor", h)
				}
			}
			if o := w.probe(r0, 1); !o.silent() || w.routers[r0].Stats().Lag != 1 {
				t.Errorf("the router has not learned that it lags: %+v", o)
			}
		})
	}
}

func TestField10RouterRestartsWithoutAMajority(t *testing.T) {
	disks := map[string]func(old, intact *feed.State) *feed.State{
		"intact": func(_, intact *feed.State) *feed.State { return intact },
		"old":    func(old, _ *feed.State) *feed.State { return old },
		"empty":  func(_, _ *feed.State) *feed.State { return nil },
	}
	for place, down := range map[string][]addr.Locator{
		"a minority and routers": {s0, s1},
		"one replica":            {s0, s1, r1, r2},
		"one router":             {s0, s1, s2, r1},
	} {
		for name, disk := range disks {
			t.Run(name+" disk, "+place, func(t *testing.T) {
				seeds(t, func(w *world) {
					old := w.routers[r0].Snapshot()
					w.move(1, hostB)
					w.outrun()
					w.leader = 0
					w.stop(down...)
					w.run(2 * ms) // their last words arrive
					c := w.start(r0, disk(old, w.routers[r0].Snapshot()))
					packets := 0
					w.until(250*ms, "serves", func() bool {
						w.flying = append(w.flying, sent{origin, r0, w.packet(1)}, sent{origin, r0, &wire.Ping{}})
						packets++
						answered := slices.ContainsFunc(w.flying, func(d sent) bool {
							return d.from == r0 && d.to == origin && d.m.Type() != wire.TypeDetour // which is a question
						})
						if answered && c.Revision() != w.truth.Revision() {
							t.Fatal("answered before catching up")
						}
						return answered
					})
					o := w.send(r0, 5*ms)
					if len(o.packets) != packets || slices.ContainsFunc(o.packets, func(d sent) bool { return d.to != hostB }) {
						t.Errorf("%d of %d packets were forwarded, or some to the old host", len(o.packets), packets)
					}
				})
			})
		}
	}
}

func TestOnlyARouterThatDoesNotServeGuesses(t *testing.T) {
	w := newWorld(t, 1, r0, r1)
	if o := w.send(r0, 4*ms, w.packet(1)); len(o.hints) != 1 || len(o.guesses) != 0 {
		t.Errorf("while it serves: %+v", o)
	}
	w.stop(s0, s1, s2, r1)
	w.start(r0, w.routers[r0].Snapshot())
	w.run(time.Second)
	if o := w.send(r0, 4*ms, w.packet(1), w.packet(1)); !o.silent() || len(o.guesses) != 1 || o.guesses[0].Mapping != w.mapping(1) {
		t.Errorf("alone: %+v", o)
	}
	if o := w.send(r0, 80*ms, &wire.Lookup{IDs: []addr.ID{1}}, w.packet(1000)); !o.silent() || len(o.guesses) != 0 {
		t.Errorf("of a lookup, and a task that it does not know: %+v", o)
	}
}

func TestWithNobodyInReachForwardsFromItsOwnSnapshot(t *testing.T) {
	w := newWorld(t, 1, r0, r1)
	w.stop(s0, s1, s2, r1)
	w.start(r0, w.routers[r0].Snapshot())
	if o := w.send(r0, surveyFor+2*beatEvery, w.packet(1)); !o.deliveredTo(hostA) || !o.silent() {
		t.Fatalf("the first packet: %+v", o)
	}
	w.run(5 * time.Minute)
	if o := w.probe(r0, 1); !o.deliveredTo(hostA) || !o.silent() {
		t.Fatalf("much later: %+v", o)
	}
	w.stopped[s0] = false
	w.until(100*ms, "serves once the leader is back", w.current(r0))
}

func TestNothingExpiresWhileTheStoreIsAway(t *testing.T) {
	for _, routers := range [][]addr.Locator{{r0}, {r0, r1}} {
		w := newWorld(t, 1, routers...)
		w.stop(replicaNames...)
		w.run(5 * time.Minute)
		if o := w.probe(r0, 1); !o.deliveredTo(hostA) || len(o.hints) != 2 || o.pongs != 1 {
			t.Errorf("with %d routers: %+v", len(routers), o)
		}
	}
}

func TestRestartedRoutersPoolTheirDisksButDoNotVouchForEachOther(t *testing.T) {
	seeds(t, func(w *world) {
		old := w.routers[r0].Snapshot()
		w.move(1, hostB)
		w.outrun()
		w.stop(slices.Concat(replicaNames, routerNames)...)
		w.run(2 * ms)
		w.start(r0, nil)
		w.start(r1, old)
		w.start(r2, w.routers[r2].Snapshot())
		w.run(600 * ms)
		for _, l := range routerNames {
			if o := w.probe(l, 1); !o.deliveredTo(hostB) || !o.silent() {
				t.Errorf("%d: %+v", l, o)
			}
		}
	})
}

func TestUnprovenReplicaIsASourceButNoWitness(t *testing.T) {
	w := newWorld(t, 1, r0)
	w.stop(s0, s1)
	w.leader, w.replicas[s2].unproven = 0, true
	w.start(r0, nil)
	w.run(time.Second)
	if o := w.probe(r0, 1); !o.deliveredTo(hostA) || !o.silent() {
		t.Fatalf("%+v", o)
	}
}

func TestRestartLooksPastAStaleReplica(t *testing.T) {
	seeds(t, func(w *world) {
		old := w.routers[r0].Snapshot()
		w.replicas[s2].stuck = true
		w.move(1, hostB)
		w.run(5 * ms)
		w.leader = 0
		w.stop(s0, s1, r2)
		c := w.start(r0, old)
		w.until(200*ms, "serves", func() bool { return c.Mode() == Serving })
		if c.Revision() != w.truth.Revision() {
			t.Error("took the stale replica's word")
		}
	})
}

func TestNewRouterSparesTheLeader(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, r0, r1)
		w.outrun()
		w.start(r2, nil)
		w.until(100*ms, "serves", w.current(r2))
		if w.snapshots[s0] != 0 || w.routers[r2].Stats().Snapshots != 1 {
			t.Fatalf("seed %d: snapshots came from %v", seed, w.snapshots)
		}
	}
}

func TestSnapshotSourceDiesSilently(t *testing.T) {
	seeds(t, func(w *world) {
		w.outrun()
		c := w.start(r0, nil)
		w.until(100*ms, "asks for a snapshot", func() bool { return c.calls.open[snapshot].id != 0 })
		w.stop(c.calls.open[snapshot].peer.locator)
		w.until(250*ms, "gets one elsewhere", w.current(r0))
	})
}

func TestSlowNetworkDoesNotLockARouterOut(t *testing.T) {
	seeds(t, func(w *world) {
		w.outrun()
		w.connect = 3 * patience
		w.start(r0, nil)
		w.until(10*time.Second, "serves", w.current(r0))
	})
}

func TestPausedRouterCatchesUpBeforeItAnswers(t *testing.T) {
	seeds(t, func(w *world) {
		w.stop(r0)
		w.move(1, hostB)
		w.outrun()
		w.run(time.Second)
		w.stopped[r0] = false
		// The packet was waiting in its socket.
		o := w.send(r0, 150*ms, w.packet(1))
		if !o.deliveredTo(hostB) || !w.current(r0)() {
			t.Errorf("%+v", o)
		}
	})
}

func TestPauseDoesNotStretchTheCallsMadeAfterIt(t *testing.T) {
	seeds(t, func(w *world) {
		w.stop(r0)
		w.outrun()
		w.run(5 * time.Second)
		w.stopped[r0] = false
		c := w.routers[r0]
		w.until(100*ms, "asks for a snapshot", func() bool { return c.calls.open[snapshot].id != 0 })
		w.reset(c.calls.open[snapshot].peer.locator)
		w.until(2*patience, "asks again", w.current(r0))
	})
}

func TestChangeThatDoesNotFitIsRepairedByASnapshot(t *testing.T) {
	w := newWorld(t, 1, r0)
	damaged := feed.NewState()
	for r := range w.truth.Revision() {
		if err := damaged.Apply(feed.Change{Revision: r + 1, Kind: feed.HostOff}); err != nil {
			t.Fatal(err)
		}
	}
	w.move(1, hostB)
	c := w.start(r0, damaged)
	w.until(200*ms, "is repaired", w.current(r0))
	if c.Stats().Misfits == 0 || c.Snapshot().Digest() != w.truth.Digest() {
		t.Fatalf("%+v", c.Stats())
	}
}

func TestForgetsARouterThatWasRemoved(t *testing.T) {
	w := newWorld(t, 1, r0, r1)
	w.stop(r1)
	w.commit(feed.Change{Kind: feed.RouterRemoved, Locator: r1})
	w.run(forgetAfter + time.Second)
	if c := w.routers[r0]; c.peers.find(r1) != nil || c.calls.open[standby].peer.locator == r1 || !w.current(r0)() {
		t.Fatalf("%+v", c.Stats())
	}
}

// Whatever happens, hints are true (the world checks each), a packet takes at most two ways, no table goes back
// within a life, and every router is current soon after the faults end.
func TestAnyFaultsThenHeal(t *testing.T) {
	everyone := slices.Concat(replicaNames, routerNames)
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t, rapid.Uint64().Draw(t, "seed"), r0, r1, r2)
		disks := []*feed.State{feed.NewState()}
		node, router := rapid.SampledFrom(everyone), rapid.SampledFrom(routerNames)
		links := func(t *rapid.T) func(from, to addr.Locator) bool {
			lost := rapid.Uint64().Draw(t, "links")
			return func(from, to addr.Locator) bool {
				i, j := slices.Index(everyone, from), slices.Index(everyone, to)
				return i >= 0 && j >= 0 && lost>>(6*i+j)&1 != 0
			}
		}
		reached := make(map[*Core]addr.Revision)
		delivered, packets := make(map[string]int), 0
		t.Repeat(map[string]func(*rapid.T){
			"commit":        func(*rapid.T) { w.move(1, hostA+addr.Locator(w.truth.Revision()%3)) },
			"outrun":        func(*rapid.T) { w.outrun() },
			"stop or go":    func(t *rapid.T) { l := node.Draw(t, "node"); w.stopped[l] = !w.stopped[l] },
			"stick":         func(t *rapid.T) { w.replicas[rapid.SampledFrom(replicaNames).Draw(t, "replica")].stuck = true },
			"elect":         func(t *rapid.T) { w.leader = rapid.SampledFrom([]addr.Locator{0, s0, s1, s2}).Draw(t, "leader") },
			"cut feeds":     func(t *rapid.T) { w.loseFeed = links(t) },
			"cut datagrams": func(t *rapid.T) { w.loseDatagram = links(t) },
			"save":          func(t *rapid.T) { disks = append(disks, w.routers[router.Draw(t, "router")].Snapshot()) },
			"restart": func(t *rapid.T) {
				w.start(router.Draw(t, "router"), disks[rapid.IntRange(0, len(disks)-1).Draw(t, "disk")].Clone())
			},
			"": func(t *rapid.T) {
				packets++
				m := w.missedPacket(1, addr.Revision(rapid.IntRange(0, len(w.history)).Draw(t, "stamp")))
				m.Payload = []byte{byte(packets), byte(packets >> 8), byte(m.Stamp), byte(m.Stamp >> 8)}
				o := w.send(router.Draw(t, "router"), time.Duration(rapid.IntRange(1, 300).Draw(t, "ms"))*ms, m, &wire.Lookup{IDs: []addr.ID{1, 4}})
				for i, p := range o.packets {
					m := o.data(i)
					before := addr.Revision(m.Payload[2]) | addr.Revision(m.Payload[3])<<8
					if delivered[string(m.Payload)] == 2 || m.Stamp <= before || w.history[m.Stamp-1].Locator != p.to {
						t.Fatalf("%+v went to %d", m, p.to)
					}
					delivered[string(m.Payload)]++
				}
				for _, l := range routerNames {
					c := w.routers[l]
					if c.Revision() < reached[c] {
						t.Fatalf("%d went back", l)
					}
					reached[c] = c.Revision()
				}
			},
		})
		clear(w.stopped)
		w.cut(never)
		w.leader = s0
		for _, s := range w.replicas {
			s.stuck = false
		}
		w.run(time.Second)
		for _, l := range routerNames {
			if c := w.routers[l]; !w.current(l)() || c.Snapshot().Digest() != w.truth.Digest() {
				t.Fatalf("%d has not recovered: %+v", l, c.Stats())
			}
		}
	})
}
