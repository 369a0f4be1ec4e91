package agent

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/path"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

// These tests give host C a processor, on the rig's clock. Its one task exchanges requests and replies with many others,
// over a model of the kernel's TCP. The costs are those that journal/outlet.md measured, on a tenth of a core.
const (
	costOfSend    = 260 * time.Microsecond // for each task that a pass sends to
	costOfRead    = 30 * time.Microsecond  // of the socket or the device
	costOfDeliver = 100 * time.Microsecond

	socketRoom, socketBatch = 500, 32
	deviceRoom              = 1000
	requestSize             = 200
)

// A starvedHost is the loop of host C, with its socket and its task's device.
type starvedHost struct {
	*rig
	guest  *rigGuest
	share  float64 // of its processor that it gets
	freeAt time.Time
	socket []unreadDatagram
	device []unreadSegment
	cost   time.Duration    // of this pass so far
	sentTo map[addr.ID]bool // in this pass
	ends   map[addr.ID]*tcpEnd
}

type unreadDatagram struct {
	from    addr.Locator
	m       *wire.Data
	arrived time.Time
}

type unreadSegment struct {
	to      addr.ID
	payload []byte
}

func newStarvedHost(r *rig) *starvedHost {
	h := &starvedHost{rig: r, guest: r.hosts[hostC].guests[peer.ID], share: 1, sentTo: map[addr.ID]bool{}, ends: map[addr.ID]*tcpEnd{}}
	h.guest.deliver = func(from addr.ID, payload []byte) {
		h.cost += costOfDeliver
		h.ends[from].receive(payload)
	}
	r.lose = func(from, to addr.Locator, m wire.Message) bool {
		data, isData := m.(*wire.Data)
		if isData && from == hostC {
			h.sentTo[data.Dst] = true
		}
		if isData && to == hostC && len(h.socket) < socketRoom {
			h.socket = append(h.socket, unreadDatagram{from, data, r.now})
		}
		return isData && to == hostC || to >= store
	}
	return h
}

// connect starts a task on host A, and returns both ends of its connection to the starved one.
func (h *starvedHost) connect(id addr.ID) (near, far *tcpEnd) {
	m := addr.Mapping{ID: id, Locator: hostA, Version: 12, Epoch: 1}
	h.order(hostA, wire.Order{Op: wire.OpStart, Task: m})
	h.hosts[hostC].Learn(h.now, m)
	h.hosts[hostA].Learn(h.now, peer)
	near = newTCPEnd(h.rig, func(payload []byte) {
		if len(h.device) < deviceRoom {
			h.device = append(h.device, unreadSegment{id, payload})
		}
	})
	g := h.hosts[hostA].guests[id]
	far = newTCPEnd(h.rig, func(payload []byte) {
		h.timers.Set(&timer.Timer{Fire: func(now time.Time) { g.port.Send(now, peer.ID, payload) }}, h.now)
	})
	g.deliver = func(_ addr.ID, payload []byte) { far.receive(payload) }
	h.ends[id] = near
	return near, far
}

// step lets the shortest time pass.
func (h *starvedHost) step() {
	h.now = h.now.Add(latency)
	h.timers.Run(h.now)
	h.hosts[hostA].Tick(h.now)
	if h.now.Before(h.freeAt) {
		return
	}
	h.readSocket()
	h.readDevice()
	h.hosts[hostC].Tick(h.now)
	h.cost += time.Duration(len(h.sentTo)) * costOfSend
	h.freeAt, h.cost = h.now.Add(time.Duration(float64(h.cost)/h.share)), 0
	clear(h.sentTo)
}

func (h *starvedHost) readSocket() {
	c, batch := h.hosts[hostC], h.socket[:min(len(h.socket), socketBatch)]
	h.socket = h.socket[len(batch):]
	for _, d := range batch {
		h.cost += costOfRead
		d.m.Waited = h.now.Sub(d.arrived)
		c.lag = d.m.Waited
		c.Receive(h.now, d.from, d.m)
	}
	if len(h.socket) == 0 {
		c.lag = 0
	}
}

// readDevice takes a turn as package netguest does.
func (h *starvedHost) readDevice() {
	g, most := h.guest, 8
	if !g.unreadSince.IsZero() && h.now.Sub(g.unreadSince) >= path.QueueAfter {
		most = 300
	}
	for ; most > 0 && len(h.device) > 0; most-- {
		h.cost += costOfRead
		g.port.Send(h.now, h.device[0].to, h.device[0].payload)
		h.device = h.device[1:]
	}
	switch {
	case len(h.device) == 0:
		g.unreadSince = time.Time{}
	case g.unreadSince.IsZero():
		g.unreadSince = h.now
	}
}

// A tcpEnd sends the low bytes of its sequence numbers. It acknowledges data at once, and after a timeout it backs off,
// and sends one segment at a time.
type tcpEnd struct {
	*rig
	transmit func(payload []byte)
	arrived  func(bytes int) // is told of new data, before that is acknowledged

	written, sent, acked, received, receivedAndAcked uint32

	timedOut bool
	timeout  time.Duration
	timer    timer.Timer
}

const leastTimeout, segmentSize = 200 * time.Millisecond, 6 * requestSize

func newTCPEnd(r *rig, transmit func([]byte)) *tcpEnd {
	e := &tcpEnd{rig: r, transmit: transmit, timeout: leastTimeout}
	e.timer.Fire = func(time.Time) {
		e.timedOut, e.timeout = true, 2*e.timeout
		e.send(e.acked, min(e.written-e.acked, segmentSize))
	}
	return e
}

// joinable returns a segment as a kernel gives it to its device, with no checksum.
func joinable(seq, ack uint32, data string) []byte {
	const unsummed = 0x08
	payload := []byte(segmentAt(seq, data))
	payload[0] = unsummed
	binary.BigEndian.PutUint32(payload[len(payload)-len(data)-len(tcpHeader)+8:], ack)
	return payload
}

func (e *tcpEnd) send(seq, size uint32) {
	data := make([]byte, size)
	for i := range size {
		data[i] = byte(seq + i)
	}
	e.sent, e.receivedAndAcked = max(e.sent, seq+size), e.received
	if size > 0 && !e.timer.Pending() {
		e.timers.Set(&e.timer, e.now.Add(e.timeout))
	}
	e.transmit(joinable(seq, e.received, string(data)))
}

func (e *tcpEnd) write(bytes int) {
	e.written += uint32(bytes)
	for !e.timedOut && e.sent < e.written {
		e.send(e.sent, min(e.written-e.sent, segmentSize))
	}
}

func (e *tcpEnd) receive(payload []byte) {
	header := payload[len(segment(""))-len(tcpHeader):]
	seq, ack, data := binary.BigEndian.Uint32(header[4:]), binary.BigEndian.Uint32(header[8:]), header[len(tcpHeader):]
	for i, b := range data {
		if b != byte(seq+uint32(i)) {
			e.t.Fatalf("byte %d of a connection is wrong", seq+uint32(i))
		}
	}
	if ack > e.acked {
		e.acked, e.timedOut, e.timeout = ack, false, leastTimeout
		e.timers.Stop(&e.timer)
		if e.acked < e.sent {
			e.timers.Set(&e.timer, e.now.Add(e.timeout))
		}
	}
	end, fresh := seq+uint32(len(data)), 0
	if seq <= e.received && e.received < end {
		fresh, e.received = int(end-e.received), end
		e.arrived(fresh)
	}
	e.write(0)
	if len(data) > 0 && (fresh == 0 || e.receivedAndAcked < e.received) {
		e.send(e.sent, 0)
	}
}

// A caller has the times of its requests that await replies.
type caller struct {
	*tcpEnd
	asked []time.Time
}

// At 70% of its capacity, an agent gets half of its processor for 10 s. A perfect queue's longest delay is then 2.9 s.
func TestAStarvedHostDoesNotCollapse(t *testing.T) {
	const (
		peers, starvedFor, perfect = 200, 10 * time.Second, 2900 * time.Millisecond
		// A caller sends a request and an acknowledgement, and gets a reply. A server does the reverse.
		costOfCall   = 2*costOfSend + 3*costOfRead + costOfDeliver
		costOfAnswer = costOfSend + 3*costOfRead + 2*costOfDeliver
	)
	for role, callsOut := range map[string]int{"caller": peers, "server": 0, "proxy": peers / 2} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			h, random := newStarvedHost(newRig(t)), rand.New(rand.NewPCG(1, 2))
			var callers []*caller
			var longest time.Duration
			for i := range peers {
				client, server := h.connect(addr.ID(100 + i))
				if i >= callsOut {
					client, server = server, client
				}
				c := &caller{tcpEnd: client}
				server.arrived = server.write
				client.arrived = func(bytes int) {
					longest, c.asked = max(longest, h.now.Sub(c.asked[0])), c.asked[bytes/requestSize:]
				}
				callers = append(callers, c)
			}
			gap := (time.Duration(callsOut)*costOfCall + time.Duration(peers-callsOut)*costOfAnswer) / peers * 10 / 7
			offer := func(share float64, d time.Duration) {
				h.share = share
				for due, end := h.now, h.now.Add(d); h.now.Before(end); h.step() {
					for ; due.Before(h.now); due = due.Add(time.Duration(random.ExpFloat64() * float64(gap))) {
						c := callers[random.IntN(peers)]
						c.asked = append(c.asked, due)
						c.write(requestSize)
					}
				}
			}
			offer(1, time.Second)
			offer(0.5, starvedFor)
			offer(1, perfect)
			for _, c := range callers {
				if len(c.asked) > 0 {
					longest = max(longest, h.now.Sub(c.asked[0]))
				}
			}
			// Only an agent whose work for each request falls can beat the perfect queue.
			if t.Log(longest); longest > resumePromise {
				t.Errorf("a request waited for %v", longest)
			}
		})
	}
}

const resumePromise = 2 * time.Second
