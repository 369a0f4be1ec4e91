package sim

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// diskFate is what a node finds on its disk when it returns.
type diskFate uint8

const (
	goodDisk diskFate = iota
	emptyDisk
	oldDisk
)

func (d diskFate) String() string { return [...]string{"good", "empty", "old"}[d] }

// lasting undoes a fault after a random time, or when the world heals if that is sooner.
func (w *world) lasting(undo func()) {
	done := false
	once := func() {
		if !done {
			done = true
			undo()
		}
	}
	w.undo = append(w.undo, once)
	w.after(w.spread(w.shortestFault, 4*time.Second)+w.siege, once)
}

func (w *world) crashHost(h *hostNode) {
	if !h.up {
		return
	}
	h.crash()
	if w.chance(0.3) {
		w.after(w.spread(ms, time.Second), func() {
			if !h.up {
				w.switchOff(h, forever)
			}
		})
	}
	if w.chance(0.7) {
		w.lasting(h.start)
	}
}

func (w *world) crashRouter(r *routerNode) {
	r.crash(pick(w, goodDisk, emptyDisk, oldDisk))
	w.lasting(r.start)
}

// crashStore kills a replica. It spoils a disk only if that leaves a majority of good ones.
func (w *world) crashStore(s *storeNode, power bool) {
	if !s.up {
		return
	}
	disk := goodDisk
	if w.badDisks && w.maySpoil(s) && w.chance(0.5) {
		disk = pick(w, emptyDisk, oldDisk)
	}
	s.crash(power, disk)
	w.lasting(s.start)
}

func (w *world) pauseNode(n *node) {
	n.pause()
	w.lasting(n.unpause)
}

// partition cuts some nodes off from others, both ways or either one.
func (w *world) partition(a, b []*node) {
	switch w.rand.IntN(4) {
	case 0:
		w.lasting(w.cut(a, b))
	case 1:
		w.lasting(w.cut(b, a))
	default:
		w.lasting(w.part(a, b))
	}
}

func (w *world) isolate(nodes ...*node) { w.partition(nodes, w.others(nodes...)) }

// someStore prefers the leader.
func (w *world) someStore() *storeNode {
	if s := w.leader(); s != nil && w.chance(0.6) {
		return s
	}
	return pick(w, w.stores...)
}

func (w *world) someStores() []*storeNode { return some(w, w.stores, 1+w.rand.IntN(len(w.stores))) }

func (w *world) someRouters() []*routerNode { return some(w, w.routers, 1+w.rand.IntN(len(w.routers))) }

// libel tells the store that a running host is switched off, usually after it has dropped out of sight.
func (w *world) libel(h *hostNode) {
	switch w.rand.IntN(4) {
	case 0:
		w.pauseNode(h.node)
	case 1:
		w.isolate(h.node)
	case 2:
		w.partition(nodesOf(h), nodesOf(w.stores...))
	}
	w.switchOff(h, forever).then(func(*call) {
		for _, id := range w.lostTasks() {
			w.restartTask(id, nil, 0)
		}
	})
}

func (w *world) roughWeather() weather {
	c := w.fairWeather()
	c.jitter, c.loss, c.straggle = pick(w, c.jitter, 30*ms), pick(w, 0.01, 0.05, 0.3), pick(w, 0, 0.02, 0.2)
	return c
}

// fairWeather reorders, repeats, replays and loses a little, and excuses nothing.
func (w *world) fairWeather() weather {
	return weather{
		delay: w.spread(50*time.Microsecond, 2*ms), jitter: pick(w, 0, ms/10, 3*ms), loss: pick(w, 0, 0, fairLoss),
		duplicate: pick(w, 0, 0, 0.05), replay: pick(w, 0, 0.01, 0.1), hintDelay: pick(w, 0, 0, 300*ms),
	}
}

// storeFaults excuse no stream.
var storeFaults = []func(*world){
	func(w *world) { w.crashStore(w.someStore(), false) },
	func(w *world) { w.crashStore(w.someStore(), true) },
	func(w *world) {
		power := w.chance(0.5)
		for _, s := range w.someStores() {
			w.crashStore(s, power)
		}
	},
	func(w *world) { w.pauseNode(w.someStore().node) },
	func(w *world) { w.isolate(w.someStore().node) },
	func(w *world) { w.partition(nodesOf(w.someStore()), nodesOf(w.stores...)) },
	func(w *world) { w.partition(nodesOf(w.someStores()...), nodesOf(w.someStores()...)) },
	func(w *world) { w.partition(nodesOf(pick(w, w.hosts...)), nodesOf(w.stores...)) },
	func(w *world) { w.someStore().failDisk() },
}

var routerFaults = []func(*world){
	func(w *world) { w.crashRouter(pick(w, w.routers...)) },
	func(w *world) {
		for _, r := range w.someRouters() {
			w.crashRouter(r)
		}
	},
	func(w *world) { // it lists itself again when it next starts
		if r := pick(w, w.routers...); r != w.routers[0] {
			r.removed = true
			w.ask(w.scheduler, &state.SetRouter{Locator: r.locator, Remove: true}, forever)
		}
	},
	func(w *world) { w.pauseNode(pick(w, w.routers...).node) },
	func(w *world) { w.isolate(pick(w, w.routers...).node) },
	func(w *world) { w.partition(nodesOf(w.someRouters()...), nodesOf(w.stores...)) },
	func(w *world) { // they lag, and hosts still reach them
		lagging := nodesOf(w.someRouters()...)
		w.partition(lagging, w.others(append(nodesOf(w.hosts...), lagging...)...))
	},
	func(w *world) { w.partition(nodesOf(pick(w, w.routers...)), nodesOf(some(w, w.hosts, 2)...)) },
}

var hostFaults = []func(*world){
	func(w *world) { w.crashHost(pick(w, w.hosts...)) },
	func(w *world) { w.pauseNode(pick(w, w.hosts...).node) },
	func(w *world) { w.isolate(pick(w, w.hosts...).node) },
	func(w *world) { w.partition(nodesOf(pick(w, w.hosts...)), nodesOf(pick(w, w.hosts...))) },
	func(w *world) { w.libel(pick(w, w.hosts...)) },
	func(w *world) {
		if l := w.currentLife(w.anyTask()); l.host() != nil {
			l.owner.call(func(t *task) { t.env.Fail(errFlaky) })
		}
	},
}

var networkFaults = []func(*world){
	func(w *world) {
		w.setWeather(w.roughWeather())
		w.lasting(func() { w.setWeather(w.fairWeather()) })
	},
	func(w *world) {
		c := w.fairWeather()
		if c.lostStep = pick(w, 0, wire.StepChunk, wire.StepRestored, wire.StepRelease, wire.StepRelease); c.lostStep == 0 {
			c.lostType = pick(w, wire.TypeHints, wire.TypeOrders, wire.TypeReport, wire.TypePing, wire.TypeStoreStatus, wire.TypeBulletin)
		}
		w.setWeather(c)
		w.lasting(func() { w.setWeather(w.fairWeather()) })
	},
	func(w *world) { w.isolate(some(w, w.nodes, 1+w.rand.IntN(len(w.nodes)/2))...) },
	func(w *world) { w.partition(some(w, w.nodes, 3), some(w, w.nodes, 3)) },
	func(w *world) { pick(w, w.nodes...).jump(w.spread(10*ms, time.Hour)) },
	func(w *world) { // the scheduler forgets what it was waiting for
		w.note(w.scheduler, "CRASHED")
		w.scheduler.life++
	},
}

// ambush strikes at the moments that matter. Faults at random times would seldom land in a move, which takes
// a millisecond.
func (w *world) ambush(chance float64) {
	strike := func(a, b *hostNode) {
		if a != nil && b != nil && !w.healed && w.chance(chance) {
			w.after(w.upTo(2*w.latency()), func() { w.strikeMove(a, b) })
		}
	}
	type moment struct {
		move addr.Revision
		step wire.Step
	}
	passed := map[moment]bool{}
	w.filters = append(w.filters, func(p *packet, m wire.Message) bool {
		if m, ok := m.(*wire.Handoff); ok && !passed[moment{m.Move, m.Step}] {
			passed[moment{m.Move, m.Step}] = true
			strike(w.hostAt(p.from.locator), w.hostAt(p.to.locator))
		}
		return true
	})
	w.watchers = append(w.watchers, func(c feed.Change) {
		if c.Kind == feed.MoveBegun || c.Kind == feed.TaskMoved {
			strike(w.hostAt(w.mappingAt(c.ID, c.Revision-1).Locator), w.hostAt(c.Locator))
		}
	})
}

// strikeMove hits the two hosts of a move, the store, or both.
func (w *world) strikeMove(a, b *hostNode) {
	for again := !w.healed; again; again = w.chance(0.4) {
		switch h := pick(w, a, b); w.rand.IntN(8) {
		case 0, 1:
			w.crashHost(h)
		case 2:
			w.pauseNode(h.node)
		case 3:
			w.partition(nodesOf(a), nodesOf(b))
		case 4:
			w.libel(h)
		case 5:
			w.partition(nodesOf(h), nodesOf(w.stores...))
		default:
			pick(w, storeFaults...)(w)
		}
	}
}

// someOf returns a random part of a list. Runs that each leave out different things find more than runs that
// all have everything, in which the commonest faults crowd out the rest.
func someOf[T any](w *world, all []T, share float64) []T {
	return slices.DeleteFunc(slices.Clone(all), func(T) bool { return !w.chance(share) })
}
