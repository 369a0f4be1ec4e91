package loop

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/linux/cores"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// polled is the driver for a control socket and lanes. One worker serves them all while it can, since a wake-up costs
// several packets' work. Under load it hands lanes to others, which hand them back when the load falls.
type polled struct {
	loop    *Loop
	conns   []transport.PolledConn // control's first
	first   *worker                // serves control too, and never ends
	due     atomic.Int64           // control's deadline, as an instant
	link    link
	lodger  Lodger // or nil
	working sync.WaitGroup

	mu           sync.Mutex // guards workers and their staffing. It comes before the world.
	workers      []*worker
	hasSpareCore func(now time.Time) bool
}

// newPolledLoop takes over conns, even if it fails.
func newPolledLoop(conns []transport.PolledConn, lodger Lodger, self addr.Locator, keys []wire.Key) (*Loop, error) {
	l, err := newLoop(conns[0], self, keys)
	p := &polled{loop: l, conns: conns, lodger: lodger, hasSpareCore: cores.Spare()}
	l.driver = p
	if err == nil {
		err = p.init(keys)
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return l, nil
}

func (p *polled) init(keys []wire.Key) (err error) {
	if p.first, err = p.newWorker(keys); err != nil {
		return err
	}
	p.due.Store(never)
	p.first.staffed = true
	err = p.first.sleeper.watchControl(p.conns[0].Fd())
	for i, conn := range p.conns[1:] {
		lane := &Lane{loop: p.loop, index: i, conn: conn}
		lane.due.Store(never)
		p.loop.lanes = append(p.loop.lanes, lane)
		err = errors.Join(err, p.first.adopt(lane))
	}
	return err
}

func (p *polled) start() { p.employ(p.first) }

// employ gives a worker a goroutine.
func (p *polled) employ(w *worker) {
	p.working.Add(1)
	p.loop.running.Go(func() {
		err := w.run()
		p.working.Done()
		if err != nil {
			p.loop.stop(err)
		}
	})
}

// settle runs only the lanes that control has given work, so that the world is not held for the others' timers.
func (p *polled) settle(now, deadline time.Time) {
	for _, lane := range p.loop.lanes {
		if instantOf(lane.node.Deadline()) != lane.due.Load() {
			lane.node.Tick(now)
			lane.publish()
		}
	}
	due := instantOf(deadline)
	p.due.Store(due)
	p.first.sleeper.wakeBy(due)
}

// publish tells the lane's worker of its deadline. The caller holds the lane.
func (l *Lane) publish() {
	due := instantOf(l.node.Deadline())
	if owner := l.owner.Load(); due < l.due.Swap(due) && l.holder != owner {
		owner.sleeper.wakeBy(due)
	}
}

func (p *polled) watch(w *Watch) (stop func(), err error) {
	lane := w.lane
	w.slot = slices.Index(lane.watches, nil)
	if w.slot < 0 {
		w.slot, lane.watches = len(lane.watches), append(lane.watches, nil)
	}
	if err := w.poll(); err != nil {
		return nil, err
	}
	lane.watches[w.slot] = w
	return func() {
		lane.watches[w.slot] = nil
		if !p.loop.closed.Load() {
			w.unpoll()
			p.first.sleeper.forget(w.fd)
		}
	}, nil
}

func (w *Watch) source() source { return source{int32(w.lane.index), int32(w.slot)} }

// poll and unpoll are for a caller that holds the watch's lane.
func (w *Watch) poll() error {
	err := w.lane.owner.Load().sleeper.add(w.fd, w.source())
	w.polled = err == nil
	return err
}

func (w *Watch) unpoll() {
	if w.polled {
		w.lane.owner.Load().sleeper.remove(w.fd, w.source())
		w.polled = false
	}
}

func (p *polled) stations() (all []*station) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range p.workers {
		all = append(all, &w.station)
		if w.courier != nil {
			all = append(all, &w.courier.station)
		}
	}
	return all
}

func (p *polled) overflows() (n uint64) {
	for _, conn := range p.conns {
		n += conn.Overflows()
	}
	return n
}

// Close waits for the workers, which must be able to see that the loop is closed.
func (p *polled) Close() (err error) {
	p.mu.Lock()
	for _, w := range p.workers {
		w.sleeper.interrupt()
	}
	p.mu.Unlock()
	p.working.Wait()
	for _, w := range p.workers {
		err = errors.Join(err, w.sleeper.close())
	}
	for _, conn := range p.conns {
		err = errors.Join(err, conn.Close())
	}
	return err
}
