package loop

import (
	"encoding/binary"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// host is a control node and lanes that check the loop's promises. None of their state has a lock, so the race
// detector checks them too.
type host struct {
	*Loop
	t       *testing.T
	at      addr.Locator
	lanes   []*testLane
	work    time.Duration           // for each packet; control writes it and the lanes read it
	reply   func(*Lane, *wire.Data) // the same; optional
	control int                     // messages
	arrived atomic.Int64
}

type testLane struct {
	host     *host
	index    int
	got      map[addr.ID]int
	deadline time.Time
	rang     chan struct{}
}

func newHost(t *testing.T, network transport.Network, lanes int) *host {
	t.Helper()
	h := &host{t: t, at: testnet.Locators(1)[0]}
	var err error
	if h.Loop, err = ListenLanes(network, h.at, keys, lanes); err != nil {
		t.Fatal(err)
	}
	var nodes []LaneNode
	for i := range h.Lanes() {
		h.lanes = append(h.lanes, &testLane{host: h, index: i, got: map[addr.ID]int{}, rang: make(chan struct{}, 1)})
		nodes = append(nodes, h.lanes[i])
	}
	h.Start(h, nodes...)
	t.Cleanup(func() {
		if err := h.Close(); err != nil {
			t.Error(err)
		}
	})
	return h
}

func (h *host) lane(task addr.ID) *testLane { return h.lanes[wire.Bucket(task)%len(h.lanes)] }

func (h *host) Receive(_ time.Time, _ addr.Locator, m wire.Message) {
	h.control++
	if data, ok := m.(*wire.Data); ok {
		h.lane(data.Dst).take(data)
	}
}

func (*host) Tick(time.Time)      {}
func (*host) Deadline() time.Time { return time.Time{} }

func (l *testLane) Handle(_ time.Time, _ addr.Locator, m wire.Message) bool {
	data := m.(*wire.Data)
	if l != l.host.lane(data.Dst) {
		l.host.t.Errorf("lane %d was given a packet for task %d", l.index, data.Dst)
	}
	if data.Stamp != 0 {
		return false
	}
	for start := time.Now(); time.Since(start) < l.host.work; {
	}
	l.take(data)
	if l.host.reply != nil {
		l.host.reply(l.host.Lanes()[l.index], data)
	}
	return true
}

func (l *testLane) take(m *wire.Data) {
	if n := int(binary.BigEndian.Uint32(m.Payload[1:])); n != l.got[m.Dst] {
		l.host.t.Errorf("packet %d for task %d came in place of %d", n, m.Dst, l.got[m.Dst])
	}
	l.got[m.Dst]++
	l.host.arrived.Add(1)
}

func (l *testLane) Tick(now time.Time) {
	if !l.deadline.IsZero() && !now.Before(l.deadline) {
		l.deadline = time.Time{}
		l.rang <- struct{}{}
	}
}

func (l *testLane) Deadline() time.Time { return l.deadline }

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(100 * time.Microsecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never: %s", what)
		}
	}
}

func (h *host) staffed() (n int) {
	p := h.driver.(*polled)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range p.workers {
		if w.staffed {
			n++
		}
	}
	return n
}

// numbered returns a task's nth packet. Kind zero is IP, and one is a stream's.
func numbered(task addr.ID, kind byte, n int) *wire.Data {
	return &wire.Data{Dst: task, Payload: binary.BigEndian.AppendUint32([]byte{kind}, uint32(n))}
}

// sendRound sends each of 64 tasks its nth packet. A few are for the lanes to decline.
func (h *host) sendRound(to *host, n int) {
	h.Do(func(time.Time) {
		for task := range addr.ID(64) {
			m := numbered(task, byte(task%2), n)
			if (int(task)+n)%97 == 0 {
				m.Stamp = 1
			}
			h.Send(to.at, m)
		}
	})
}

func TestWorkersComeAndGoWithTheLoadAndLoseNothing(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	from, to := newHost(t, nil, 1), newHost(t, nil, wire.Buckets)
	sent := 0
	for range 3 {
		to.Do(func(time.Time) { to.work = 20 * time.Microsecond })
		most := 0
		eventually(t, "three workers share the load", func() bool {
			for ; sent*64-int(to.arrived.Load()) < 2000; sent++ {
				from.sendRound(to, sent)
			}
			most = max(most, to.staffed())
			return most >= 3 && to.Stats().PacketsIn > 0
		})
		eventually(t, "every packet arrives", func() bool { return int(to.arrived.Load()) == sent*64 })
		eventually(t, "one worker is left", func() bool { return to.staffed() == 1 && spareCores.taken.Load() == 0 })
	}
}

func TestControlGoesAheadOfALanesBacklog(t *testing.T) {
	from, to := newHost(t, nil, 1), newHost(t, nil, 1)
	const packets = 150
	to.Do(func(time.Time) { // nothing is read meanwhile, but for one batch
		to.work = time.Millisecond
		for n := range packets {
			from.Do(func(time.Time) {
				from.Send(to.at, &wire.Data{Payload: binary.BigEndian.AppendUint32([]byte{1}, uint32(n))})
			})
		}
		from.Do(func(time.Time) { from.Send(to.at, new(wire.Resend)) })
	})
	var before int64
	eventually(t, "control has its message", func() (done bool) {
		to.Read(func() { done, before = to.control > 0, to.arrived.Load() })
		return done
	})
	if before == packets {
		t.Error("control waited for every packet")
	}
}

// plain hides that the machine's network is a Steerer.
type plain struct{ transport.Network }

func withAndWithoutWorkers(t *testing.T, test func(*testing.T, *host)) {
	t.Run("workers", func(t *testing.T) { test(t, newHost(t, nil, 4)) })
	t.Run("plain", func(t *testing.T) { test(t, newHost(t, plain{transport.OS}, 4)) })
}

func TestNoLanesDeadlineIsMissed(t *testing.T) {
	withAndWithoutWorkers(t, func(t *testing.T, h *host) {
		for i := range 500 {
			lane := h.lane(addr.ID(i))
			h.Do(func(now time.Time) { lane.deadline = now.Add(time.Duration(i) * time.Microsecond) })
			select {
			case <-lane.rang:
			case <-time.After(30 * time.Second):
				t.Fatalf("deadline %d was missed", i)
			}
		}
	})
}

// pipe is a descriptor to watch, whose every turn reads one byte and claims to have sent size.
type pipe struct {
	fds   [2]int
	watch *Watch
	read  atomic.Int64
}

func (h *host) pipe(task addr.ID, size int) *pipe {
	p := new(pipe)
	err := unix.Pipe2(p.fds[:], unix.O_NONBLOCK)
	if err == nil {
		h.Do(func(time.Time) {
			p.watch, err = h.Watch(task, p.fds[0], func(time.Time) (int, bool) {
				if n, _ := unix.Read(p.fds[0], make([]byte, 1)); n < 1 {
					return 0, false
				}
				p.read.Add(1)
				return size, true
			})
		})
	}
	if err != nil {
		h.t.Fatal(err)
	}
	h.t.Cleanup(func() {
		h.Do(func(time.Time) { p.watch.Stop() })
		_, _ = unix.Close(p.fds[0]), unix.Close(p.fds[1])
	})
	return p
}

func (p *pipe) write(n int) { _, _ = unix.Write(p.fds[1], make([]byte, n)) }

func TestAWatchHasTurnsUntilItStops(t *testing.T) {
	withAndWithoutWorkers(t, func(t *testing.T, h *host) {
		stopped, other := h.pipe(1, 1), h.pipe(1, 1)
		stopped.write(1000)
		eventually(t, "it is read dry", func() bool { return stopped.read.Load() == 1000 })
		h.Do(func(time.Time) {
			stopped.write(1)
			stopped.watch.Stop()
		})
		other.write(100)
		eventually(t, "the other is read", func() bool { return other.read.Load() == 100 })
		if stopped.read.Load() != 1000 {
			t.Error("a stopped watch had a turn")
		}
	})
}

// slowLink is a network whose link is always behind, and always moving.
type slowLink struct {
	transport.Network
	transport.PolledConn
	backlog atomic.Int64
}

func (s *slowLink) ListenLanes(at addr.Locator, lanes int) ([]transport.PolledConn, error) {
	conns, err := transport.OS.(transport.Steerer).ListenLanes(at, lanes)
	if err == nil {
		s.PolledConn, conns[0] = conns[0], s
	}
	return conns, err
}

func (s *slowLink) Backlog() int { return int(max(0, s.backlog.Add(-1))) }

func TestAFullLinkHoldsBackOnlyHeavySenders(t *testing.T) {
	link := new(slowLink)
	link.backlog.Store(1 << 30)
	h := newHost(t, link, 1)
	heavy, light := h.pipe(1, heavySender), h.pipe(1, 10)
	heavy.write(2000)
	light.write(2000)
	eventually(t, "the light sender is read dry", func() bool { return light.read.Load() == 2000 })
	if n := heavy.read.Load(); n > 1000 {
		t.Errorf("the heavy sender had %d turns meanwhile", n)
	}
	link.backlog.Store(0)
	eventually(t, "the heavy sender is read dry", func() bool { return heavy.read.Load() == 2000 })
}

func TestAFullSocketsDropsAreCounted(t *testing.T) {
	withAndWithoutWorkers(t, func(t *testing.T, to *host) {
		from, junk := newHost(t, nil, 1), []transport.Datagram{{To: to.at, Data: make([]byte, 1300)}}
		const sent = 20_000 // more than the largest buffer holds
		to.Do(func(time.Time) {
			from.Do(func(time.Time) { from.Send(to.at, new(wire.Resend)) }) // for which the reader waits
			for range sent - 1 {
				from.Loop.control.conn.Send(junk)
			}
		})
		eventually(t, "each is counted once", func() bool {
			s := to.Stats()
			return s.Overflowed > 0 && s.Overflowed+s.PacketsIn == sent
		})
	})
}

func TestLanesAllocateNothing(t *testing.T) {
	from, to := newHost(t, nil, 1), newHost(t, nil, 4)
	m, n := &wire.Data{Payload: []byte{1, 0, 0, 0, 0}}, 0
	send := func(time.Time) { from.Send(to.at, m) }
	allocs := testing.AllocsPerRun(200, func() {
		binary.BigEndian.PutUint32(m.Payload[1:], uint32(n))
		from.Do(send)
		for n++; int(to.arrived.Load()) < n; {
			time.Sleep(time.Microsecond)
		}
	})
	if allocs != 0 {
		t.Errorf("a packet takes %v allocations", allocs)
	}
}

func TestAWaitForControlIsNoLoad(t *testing.T) {
	h := newHost(t, nil, 1)
	w, entered := &worker{station: station{loop: h.Loop}}, make(chan bool)
	eventually(t, "a worker has waited, and not counted that", func() bool {
		h.Read(func() {
			go func() { entered <- w.enter(h.Lanes()[0]) }()
			time.Sleep(time.Millisecond)
		})
		if <-entered {
			w.release(h.Lanes()[0])
		}
		return w.busy < 0
	})
}

func TestALaneIsOverloadedOnlyWhileItsWorkerCannotCatchUp(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	for _, lanes := range []int{1, wire.Buckets} {
		from, to := newHost(t, nil, 1), newHost(t, nil, lanes)
		const task, packets = 1, 1000
		if to.Overloaded(task, time.Now()) {
			t.Error("an idle lane is overloaded")
		}
		to.Do(func(time.Time) { to.work = 5 * sinkingAfter / packets })
		from.Do(func(time.Time) {
			for n := range packets {
				m := numbered(task, 1, n)
				m.Payload = append(m.Payload, make([]byte, 600)...)
				from.Send(to.at, m)
			}
		})
		eventually(t, "overloaded", func() bool { return to.Overloaded(task, time.Now()) })
		eventually(t, "caught up", func() bool { return !to.Overloaded(task, time.Now()) })
	}
}

func TestALaneKnowsHowFarItIsBehindItsSocket(t *testing.T) {
	from, to := newHost(t, nil, 1), newHost(t, nil, 4)
	var waited, lag time.Duration // at the last packet
	sent := 0
	stall := func(packets int, d time.Duration) {
		to.Do(func(time.Time) {
			to.reply = func(l *Lane, m *wire.Data) { waited, lag = m.Waited, l.Lag(time.Now()) }
			for range packets {
				from.Do(func(time.Time) { from.Send(to.at, numbered(1, 1, sent)) })
				sent++
			}
			time.Sleep(d)
		})
		eventually(t, "the lane has caught up", func() bool {
			return int(to.arrived.Load()) == sent && to.laneOf(wire.Bucket(1)).Lag(time.Now()) == 0
		})
	}
	const packets = 96 // three whole reads, of which the first may come before the stall
	eventually(t, "the kernel has turned its stamps on", func() bool {
		stall(packets, leastLag)
		return waited > 0
	})
	const long = 50 * time.Millisecond
	if stall(packets, long); waited < long || lag < long {
		t.Errorf("after a stall of %v, the last packet had waited for %v, and its lane lagged by %v", long, waited, lag)
	}
}

func TestDeepSocketsHoldWhatUsualOnesDrop(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root may exceed net.core.rmem_max")
	}
	from, to := newHost(t, nil, 1), newHost(t, nil, 1)
	to.DeepenSockets()
	const sent = 15_000
	to.Do(func(time.Time) {
		for n := range sent {
			from.Do(func(time.Time) { from.Send(to.at, numbered(1, 1, n)) })
		}
	})
	eventually(t, "each has arrived or is counted", func() bool { return to.arrived.Load()+int64(to.Stats().Overflowed) == sent })
	if dropped := to.Stats().Overflowed; dropped != 0 {
		t.Errorf("%d were dropped", dropped)
	}
}
