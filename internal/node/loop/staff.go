package loop

import (
	"cmp"
	"errors"
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"perch.example/perch/internal/wire"
)

// Loads are shares of a core.
const (
	// A worker sheds lanes above this load, where its queues would begin to grow. Two workers at half the load cost
	// half as much again as one.
	heavyLoad = 0.85
	// One that is on a core for less than this share of its working time is waiting for a core. More threads would only add to that.
	starvedBelow = 0.5
	// But one that has not caught up for so long needs a larger share of the machine, which only more threads get.
	sinkingAfter = 100 * time.Millisecond
	// Its lanes then count as overloaded for so long, since they catch up as soon as their tasks are held back.
	overloadLasts = 500 * time.Millisecond
	// Two workers become one if their loads sum to less than this.
	lightLoad = 0.6
	// A worker that waits for less than this share of its working time shows that the machine has cores to spare.
	sparedBelow = 0.05
	// A worker that cannot shed lanes gets a courier if sending takes so much.
	worthACourier = 0.3
	// reviewEvery bounds the backlog that builds up before a worker gets help.
	reviewEvery = 2 * time.Millisecond
	// A pass that has lasted so long shows a backlog, whatever the mean.
	swampedAfter = 2 * longestRun
	// A mean load follows a change in about meanOver, and what others see of it falls over staleAfter.
	meanOver, staleAfter = 8 * time.Millisecond, 40 * time.Millisecond
)

// staffing is what workers know of each other.
type staffing struct {
	// These belong to the worker's goroutine.
	published   time.Time // when it last set load
	reviewed    time.Time
	busy        time.Duration // since then
	sending     time.Duration // of that
	mean        float64       // its recent load
	suspect     bool          // it may soon need help, so cpu is measured
	behindSince time.Time     // when it last had nothing left to do, or zero if that is now
	cpu         cpuMeter

	// The driver's lock guards these.
	staffed  bool // it has a goroutine
	load     float64
	loadTime time.Time
}

// spareCores counts the workers of the whole process that are not their loop's first. Each keeps a processor.
var spareCores processors

type processors struct{ taken atomic.Int32 }

func (c *processors) take() bool {
	if int(c.taken.Add(1)) < runtime.GOMAXPROCS(0) {
		return true
	}
	c.release()
	return false
}

func (c *processors) release() { c.taken.Add(-1) }

// loadAt returns the worker's load. One that has not reviewed it lately is asleep, or far behind.
func (w *worker) loadAt(now time.Time) float64 {
	switch {
	case now.Sub(w.loadTime) <= staleAfter:
		return w.load
	case w.sleeper.sleeping():
		return 0
	default:
		return 1
	}
}

// review moves lanes away from a worker that has too much to do, or too little. It reports whether the worker has
// retired, after which its goroutine must not touch it.
func (w *worker) review(mayRetire bool) (retired bool) {
	p, elapsed := w.driver, w.now.Sub(w.reviewed)
	if elapsed < reviewEvery || len(w.loop.lanes) == 1 {
		return false
	}
	latest := min(1, float64(max(w.busy, 0))/float64(elapsed))
	w.mean += (latest - w.mean) * min(1, float64(elapsed)/float64(meanOver))
	if !mayRetire && w.now.Sub(w.began) > swampedAfter {
		w.mean = latest
	}
	sending := float64(w.sending) / float64(elapsed)
	if c := w.courier; w.hasCourier() {
		c.mean += (float64(c.busy.Swap(0))/float64(elapsed) - c.mean) * min(1, float64(elapsed)/float64(staleAfter))
	}
	w.sending = 0
	w.reviewed, w.busy, w.suspect = w.now, 0, max(latest, w.mean) > lightLoad
	if !mayRetire && w.suspect { // in mid-pass
		w.cpu.stop(w.now)
		w.cpu.start(w.now)
	}
	if w.isFirst() && !w.suspect && !w.hasCourier() && w.now.Sub(w.published) < staleAfter/2 {
		return false // nothing that others need to know has changed
	}
	elapsed, w.published = w.now.Sub(w.published), w.now
	p.mu.Lock()
	defer p.mu.Unlock()
	// Slow to fall, so that a lull does not bring lanes together that must part again at once.
	w.load, w.loadTime = max(w.mean, w.load*(1-min(1, float64(elapsed)/float64(staleAfter)))), w.now

	var shares [wire.Buckets]laneShare
	lanes := w.shares(shares[:0], w.mean)
	sinking := w.checkSinking()
	if w.mean > heavyLoad && (w.cpu.away < 1-starvedBelow || sinking) {
		if sinking {
			w.behindSince = w.now
		}
		w.seekHelp(lanes, sending)
		return false
	}
	if w.hasCourier() {
		if w.load+w.courier.mean >= lightLoad {
			return false
		}
		w.dismissCourier()
	}
	if !mayRetire || w.isFirst() || len(w.waiting.watches) > 0 {
		return false
	}
	for _, heir := range p.workers {
		if heir != w && heir.staffed && heir.loadAt(w.now)+w.load < lightLoad {
			for _, s := range lanes {
				w.give(s, heir)
			}
			w.staffed = w.err != nil
			return !w.staffed
		}
	}
	return false
}

// checkSinking reports whether the worker has long failed to catch up, and if so marks its lanes as overloaded.
func (w *worker) checkSinking() bool {
	if w.behindSince.IsZero() || w.now.Sub(w.behindSince) <= sinkingAfter {
		return false
	}
	for set := w.lanes.Load(); set != 0; set &= set - 1 {
		w.loop.lanes[bits.TrailingZeros32(set)].overloaded.Store(instantOf(w.now.Add(overloadLasts)))
	}
	return true
}

// A laneShare is some lanes that stay together, and their load.
type laneShare struct {
	lanes uint32
	load  float64
}

// shares divides the worker's load among its lanes, the busiest first.
func (w *worker) shares(shares []laneShare, load float64) []laneShare {
	total := 1.0
	for set := w.lanes.Load(); set != 0; set &= set - 1 {
		lane := w.loop.lanes[bits.TrailingZeros32(set)]
		busy := float64(lane.busy.Load())
		lane.busy.Add(-int64(busy / 4))
		shares, total = append(shares, laneShare{1 << lane.index, busy}), total+busy
	}
	for i := range shares {
		shares[i].load *= load / total
	}
	return busiestFirst(shares)
}

func busiestFirst(shares []laneShare) []laneShare {
	slices.SortFunc(shares, func(a, b laneShare) int { return cmp.Compare(b.load, a.load) })
	return shares
}

// paired joins each lane with the one that opens its IP packets, which saves copying those.
func paired(pairs, lanes []laneShare) []laneShare {
	for _, s := range lanes {
		partner := uint32(1) << wire.Partner(bits.TrailingZeros32(s.lanes))
		if i := slices.IndexFunc(pairs, func(p laneShare) bool { return p.lanes == partner }); i >= 0 {
			pairs[i] = laneShare{partner | s.lanes, pairs[i].load + s.load}
		} else {
			pairs = append(pairs, s)
		}
	}
	return busiestFirst(pairs)
}

// seekHelp sheds some lanes. If the load is one namespace's, others open its packets or seal them instead. That
// costs more in all, so it needs cores to spare.
func (w *worker) seekHelp(lanes []laneShare, sending float64) {
	if !w.devices && !w.pace.devices {
		w.shed(lanes, w.mean)
		return
	}
	var pairs [wire.Buckets]laneShare
	if w.shed(paired(pairs[:0], lanes), w.mean) || !w.findsSpareCore() {
		return
	}
	if !w.hasCourier() && sending > worthACourier {
		w.hireCourier()
	} else {
		w.shed(lanes, w.mean)
	}
}

// findsSpareCore asks the machine if the worker's own waits leave that open. A hypervisor takes time from every core, so
// it makes a worker wait while others are idle, and that is when help is needed most. The caller holds the driver's lock.
func (w *worker) findsSpareCore() bool {
	return w.cpu.away <= sparedBelow || w.driver.hasSpareCore(w.now)
}

// shed evens the load out between this worker and a new one, or failing that the least busy. It reports false if
// nearly all the load is one share's.
func (w *worker) shed(lanes []laneShare, load float64) bool {
	const negligible = 0.05
	if len(lanes) < 2 || load-lanes[0].load < 2*negligible {
		return false
	}
	helper, fresh := w.driver.helperFor(w)
	if helper == nil {
		return true
	}
	if fresh {
		helper.load, helper.loadTime = 0, w.now
		helper.pace, helper.cpu.away = w.pace.forHelper(w.now), w.cpu.away
	}
	for _, s := range lanes[1:] {
		if theirs := helper.loadAt(w.now); s.load > 0 && theirs+s.load < load-negligible && theirs+s.load/2 < load-s.load/2 {
			w.give(s, helper)
			load -= s.load
		}
	}
	w.load, w.mean = load, load
	if fresh {
		helper.staffed = true
		w.driver.employ(helper)
	}
	return true
}

// helperFor returns nil if there is none. A fresh one has a core, and needs a goroutine. The caller holds the lock.
func (p *polled) helperFor(w *worker) (helper *worker, fresh bool) {
	for _, other := range p.workers {
		if other != w && other.staffed && (helper == nil || other.loadAt(w.now) < helper.loadAt(w.now)) {
			helper = other
		}
	}
	if helper != nil && helper.loadAt(w.now) < lightLoad/2 || p.loop.closed.Load() || !spareCores.take() {
		return helper, false
	}
	if i := slices.IndexFunc(p.workers, func(w *worker) bool { return !w.staffed }); i >= 0 {
		return p.workers[i], true
	}
	added, err := p.newWorker(*p.loop.keys.Load())
	if err != nil { // the process is out of descriptors, and goes on with the workers that it has
		spareCores.release()
		return helper, false
	}
	return added, true
}

// give hands lanes to another worker. The caller holds the driver's lock.
func (w *worker) give(s laneShare, to *worker) {
	// What the new owner opens or sends would overtake what still waits here.
	w.post(&w.inward)
	w.post(&w.outward)
	w.dispatch()
	for set := s.lanes; set != 0; set &= set - 1 {
		w.giveLane(w.loop.lanes[bits.TrailingZeros32(set)], to)
	}
	to.load, to.loadTime = to.loadAt(w.now)+s.load, w.now
}

func (w *worker) giveLane(lane *Lane, to *worker) {
	if !lane.lock() {
		return
	}
	defer lane.unlock()
	var polled []*Watch
	for _, watch := range lane.watches {
		if watch != nil && watch.polled {
			watch.unpoll()
			polled = append(polled, watch)
		}
	}
	w.sleeper.remove(lane.conn.Fd(), source{int32(lane.index), socketSlot})
	w.lanes.And(^uint32(1 << lane.index))
	w.err = errors.Join(w.err, to.adopt(lane))
	for _, watch := range polled {
		w.err = errors.Join(w.err, watch.poll())
	}
	to.sleeper.wakeBy(lane.nextWork())
}

func (w *worker) adopt(lane *Lane) error {
	lane.owner.Store(w)
	w.lanes.Or(1 << lane.index)
	return w.sleeper.add(lane.conn.Fd(), source{int32(lane.index), socketSlot})
}
