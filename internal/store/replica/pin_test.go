package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store/replica/roster"
)

// A router is all that a store sees of one: a witness of its pins.
type router struct {
	w               *world
	address         addr.Locator
	process, broken uint64
	cut             map[*node]bool
	questions       int
}

func (w *world) addRouters(n int) (routers []*router) {
	for i := range n {
		r := &router{w: w, address: addr.Locator(11<<40 | i<<16 | 7000), process: 1, cut: map[*node]bool{}}
		routers = append(routers, r)
		r.beat()
	}
	return routers
}

func (r *router) restart() { r.process, r.broken = r.process+1, 0 }

// pass carries a datagram between the router and a replica. A few come very late.
func (r *router) pass(n *node, arrive func()) {
	w := r.w
	switch {
	case n.cut || r.cut[n] || w.rng.Float64() < w.loss:
	case w.rng.Float64() < w.loss:
		w.after(w.upTo(3*time.Second), arrive)
	default:
		w.after(w.upTo(w.delay), arrive)
	}
}

func (r *router) tell(n *node, hear func(*process)) {
	r.pass(n, func() {
		if p := n.process; p != nil {
			p.do(0, func() { hear(p) })
		}
	})
}

func (r *router) beat() {
	for _, n := range r.w.nodes {
		r.tell(n, func(p *process) {
			if q, ok := p.PinQuestion(r.address); ok {
				r.pass(n, func() { r.answer(n, q) })
			}
		})
	}
	r.w.after(beat, r.beat)
}

func (r *router) answer(n *node, q PinQuestion) {
	r.broken, r.questions = max(r.broken, q.Break), r.questions+1
	a := PinAnswer{Process: r.process, Broken: r.broken, Nonce: q.Nonce}
	r.tell(n, func(p *process) { p.HearPinAnswer(r.w.now, r.address, a) })
}

// pinnedWorld returns a store whose minority has crashed, and whose majority has been pinned.
func pinnedWorld(t *testing.T, replicas int) (w *world, routers []*router, members, absent []*node) {
	w, _, _ = runningWorld(t, replicas)
	routers, members, absent = w.addRouters(3), w.nodes[:replicas/2+1], w.nodes[replicas/2+1:]
	crash(absent...)
	w.awaitPin(members)
	w.commit()
	return w, routers, members, absent
}

func (w *world) awaitPin(members []*node) {
	w.t.Helper()
	if !w.until(2*time.Second, func() bool {
		return !slices.ContainsFunc(members, func(n *node) bool { return n.bindingPin().Phase != roster.Sealed })
	}) {
		w.fatalf("no pin is sealed")
	}
}

func (w *world) wantCommitWithin(limit time.Duration) {
	w.t.Helper()
	if !w.tryCommit(limit) {
		w.fatalf("nothing commits in %v", limit)
	}
}

func TestAPinnedMajorityGoesOnWithoutTheRest(t *testing.T) {
	for name, fault := range map[string]func(members []*node, old *vfs.Mem){
		"one reboots":         func(m []*node, _ *vfs.Mem) { powerOff(m[0]); start(m[0]) },
		"all reboot":          func(m []*node, _ *vfs.Mem) { powerOff(m...); start(m...) },
		"one has an old disk": func(m []*node, old *vfs.Mem) { powerOff(m...); m[0].data = old.Clone(); start(m...) },
		"one has no disk":     func(m []*node, _ *vfs.Mem) { powerOff(m[1]); m[1].data = &vfs.Mem{}; start(m[1]) },
	} {
		for _, replicas := range []int{3, 4, 5} {
			t.Run(fmt.Sprint(name, " of ", replicas), func(t *testing.T) {
				w, _, members, absent := pinnedWorld(t, replicas)
				old := members[0].data.Clone()
				for range 2 {
					w.commit()
					fault(members, old)
					w.wantCommitWithin(2 * time.Second)
					w.run(time.Second)
				}
				start(absent...)
				w.settle()
				if pin := w.leader().lastPin(); pin.Phase != roster.Unpinned {
					w.fatalf("all are back, and the pin is %+v", pin)
				}
			})
		}
	}
}

// The two that go on without a member leave a record, so that member cannot pass an old disk off as whole.
func TestABrokenPinIsNeverUsed(t *testing.T) {
	for name, then := range map[string]func([]*router){
		"the witnesses remember": func([]*router) {},
		"the witnesses restart": func(routers []*router) {
			for _, r := range routers {
				r.restart()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, routers, members, absent := pinnedWorld(t, 3)
			old := members[0].data.Clone()
			crash(members[1])
			start(absent...)
			w.wantCommitWithin(2 * time.Second)
			powerOff(w.nodes...)
			then(routers)
			members[0].data = old
			start(members...)
			w.wantNoCommit()
			start(absent...)
			w.commit()
			w.settle()
		})
	}
}

func TestARevertedWitnessRevivesNoBrokenPin(t *testing.T) {
	for witnesses := 3; witnesses <= maxWitnesses; witnesses++ {
		if commitsAfterAWitnessIsReverted(t, witnesses) {
			t.Errorf("with %d witnesses, the store commits on a log that lacks a confirmed commit", witnesses)
		}
	}
}

// commitsAfterAWitnessIsReverted has as few witnesses as can do so record a pin's break. One of them then forgets it, and still
// passes for the same process, while the others restart. The pin's members return, and the one that saw the break has an old disk.
func commitsAfterAWitnessIsReverted(t *testing.T, witnesses int) bool {
	w, _, _ := runningWorld(t, 3)
	routers, members, absent := w.addRouters(witnesses), w.nodes[:2], w.nodes[2]
	crash(absent)
	w.awaitPin(members)
	w.commit()
	old, toBreak := members[0].data.Clone(), members[0].lastPin().ToBreak()
	for _, r := range routers[toBreak:] {
		r.cut[members[0]], r.cut[absent] = true, true
	}
	remembered := routers[0].broken
	crash(members[1])
	start(absent)
	w.wantCommitWithin(2 * time.Second)
	powerOff(w.nodes...)
	for _, r := range routers {
		clear(r.cut)
	}
	routers[0].broken = remembered
	for _, r := range routers[1:toBreak] {
		r.restart()
	}
	members[0].data = old
	w.vouching, w.acked = true, 0 // or the world's own check would end the test
	start(members...)
	return w.tryCommit(30 * time.Second)
}

// goOnWithout has the second replica and the third commit, and then leaves the first with an old disk of the second's.
func (w *world) goOnWithout(first, second, third *node) {
	old := second.data.Clone()
	first.cut, w.drop = true, nil
	start(third)
	w.commit()
	powerOff(second, third)
	first.cut, second.data = false, old
	start(second)
}

func TestAPinIsUsedOnlyByAllOfItsMembers(t *testing.T) {
	w, _, members, absent := pinnedWorld(t, 3)
	old := members[0].data.Clone()
	w.commit()
	powerOff(w.nodes...)
	members[0].data = old
	start(members[0], absent[0])
	w.wantNoCommit()
}

func TestAProposedPinIsNeverUsed(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	w.addRouters(1)
	crash(followers[1])
	w.drop = func(_, _ *node, m message) bool { return isRaft(m, pb.MsgApp) }
	w.await("a proposal", func() bool { return leader.lastPin().Phase == roster.Proposed })
	w.goOnWithout(leader, followers[0], followers[1])
	w.wantNoCommit()
}

func TestAnswersFromBeforeABreakFoundNoEra(t *testing.T) {
	w, routers, members, absent := pinnedWorld(t, 3)
	deaf, nonce := members[0], members[0].nonce()
	var repeat func()
	repeat = func() {
		for _, r := range routers {
			r.cut[deaf] = true
			deaf.do(0, func() { deaf.HearPinAnswer(w.now, r.address, PinAnswer{Process: r.process, Nonce: nonce}) })
		}
		w.after(beat, repeat)
	}
	repeat()
	w.goOnWithout(deaf, members[1], absent[0])
	w.wantNoCommit()
}

// An era that all three found gives its pin to the one outside it too.
func TestAReplicaOutsideAPinLeadsNobody(t *testing.T) {
	w, routers, members, absent := pinnedWorld(t, 3)
	era := members[0].base.Era
	powerOff(w.nodes...)
	for _, r := range routers {
		r.restart()
	}
	w.drop = func(_, _ *node, m message) bool { return isRaft(m) }
	start(w.nodes...)
	w.await("an era", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.base.Era == era || n.Core.node == nil })
	})
	crash(members[0])
	w.drop = nil
	w.wantNoCommit()
	absent[0].wantWaiting("pinned")
}

func TestALeaderThatHasJustStartedKeepsThePin(t *testing.T) {
	w, _, members, _ := pinnedWorld(t, 3)
	for range 5 {
		powerOff(members...)
		start(members...)
		w.wantCommitWithin(2 * time.Second)
		w.run(2 * beat)
	}
}

func TestASnapshotKeepsThePin(t *testing.T) {
	w, _, members, _ := pinnedWorld(t, 3)
	for _, n := range members {
		n.cfg.SnapshotBytes = 1
		w.await("a snapshot", func() bool { return n.counters.Snapshots > 0 })
	}
	w.commit()
	powerOff(members...)
	start(members...)
	w.wantCommitWithin(2 * time.Second)
}

func TestAPinWithNoWitnessLeftWaitsForAMemberOrAVouch(t *testing.T) {
	for _, vouch := range []bool{false, true} {
		w, routers, members, absent := pinnedWorld(t, 3)
		crash(members[1])
		routers[0].restart()
		routers[1].restart()
		start(absent...)
		w.wantNoCommit()
		absent[0].wantWaiting("pinned", members[1].address.String(), "vouch")
		if vouch {
			must(t, absent[0].Vouch(w.now))
		} else {
			start(members[1])
		}
		w.wantCommitWithin(2 * time.Second)
	}
}

func TestAPinFollowsTheRouters(t *testing.T) {
	w, routers, members, _ := pinnedWorld(t, 3)
	for _, r := range routers {
		r.restart()
		w.run(time.Second)
	}
	powerOff(members[0])
	start(members[0])
	w.wantCommitWithin(2 * time.Second)
}

func TestADeadReplicaIsReplacedUnderAPin(t *testing.T) {
	w, _, _, absent := pinnedWorld(t, 3)
	newcomer := w.addNode()
	start(newcomer)
	w.run(time.Second)
	must(t, w.outcome(w.leader().order(newcomer, absent[0])))
	w.commit()
	w.settle()
}

func TestAHealthyStoreAsksNoWitness(t *testing.T) {
	w, _, _ := runningWorld(t, 3)
	r := w.addRouters(1)[0]
	w.commit()
	if w.run(3 * time.Second); r.questions > 0 {
		t.Fatalf("it asked %d questions", r.questions)
	}
}

// Half of the seeds are the usual storm beside routers. The others aim at pins.
func TestSimulationWithPins(t *testing.T) {
	t.Parallel()
	const lanes = 16
	for lane := range uint64(lanes) {
		t.Run(fmt.Sprint("lane", lane), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed + lane; seed < *firstSeed+*seeds && !t.Failed(); seed += lanes {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { simulatePins(t, seed) })
			}
		})
	}
}

func simulatePins(t *testing.T, seed uint64) {
	c := newChaos(newWorld(t, seed, []int{3, 3, 5, 3, 4}[seed%5]))
	routers := c.addRouters(1 + int(seed%3))
	if seed%2 == 1 {
		c.swapMajorities(routers)
		return
	}
	if c.members = seed%4 == 0; c.members {
		c.budget = 1
		c.addNode()
	}
	c.storm()
}

// A moment is a majority that was in reach, and the replicas' disks as they were then.
type moment struct {
	majority []*node
	disks    map[*node]*vfs.Mem
}

// swapMajorities keeps one bare majority after another in reach, often only until a pin's next phase, and silences or
// restarts the witnesses. Now and then it brings an earlier majority back, with some of its disks of that time.
func (c *chaos) swapMajorities(routers []*router) {
	c.snapshotBytes, c.delay, c.unwitnessed = []int64{500, 0}[c.rng.IntN(2)], c.millis(1, 20), true
	start(c.nodes...)
	c.commit()
	c.settle()
	c.load()
	var past []moment
	for range 16 {
		now := moment{majority: c.shuffled(c.nodes)[:len(c.nodes)/2+1], disks: map[*node]*vfs.Mem{}}
		if recent := past[max(len(past)-3, 0):]; len(recent) > 1 && c.rng.IntN(2) == 0 {
			then := recent[c.rng.IntN(len(recent)-1)]
			now.majority = then.majority
			c.goBack(then)
		}
		for _, n := range c.nodes {
			n.cut = !slices.Contains(now.majority, n)
		}
		c.disturb(routers)
		c.runToAPhase()
		for _, n := range c.nodes {
			now.disks[n] = n.data.Clone()
		}
		past = append(past, now)
	}
	for _, n := range c.nodes {
		n.cut = false
	}
	c.heal()
}

func (c *chaos) shuffled(nodes []*node) []*node {
	nodes = slices.Clone(nodes)
	c.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// goBack reboots a majority, and gives as many of its replicas an old disk as the store must bear.
func (c *chaos) goBack(to moment) {
	for _, n := range c.shuffled(to.majority) {
		if powerOff(n); c.bad[n] || len(c.bad) < c.budget {
			c.bad[n], n.data = true, to.disks[n].Clone()
		}
		start(n)
	}
}

func (c *chaos) disturb(routers []*router) {
	silent, restart := c.rng.IntN(4) == 0, c.rng.IntN(8) == 0
	for _, r := range routers {
		for _, n := range c.nodes {
			r.cut[n] = silent
		}
		if restart {
			r.restart()
		}
	}
}

// runToAPhase runs for a while, but may stop just as a replica's log changes the pin, or soon after.
func (c *chaos) runToAPhase() {
	const long = 1500 * time.Millisecond
	n := c.pick()
	was := n.lastPin().Phase
	if c.rng.IntN(2) == 0 {
		c.run(long)
	} else if c.until(long, func() bool { return n.lastPin().Phase != was }) {
		c.run(c.upTo(4 * c.delay))
	}
}
