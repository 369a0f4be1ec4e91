package netguest

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// A loneHost is an agent that gives a test the port of its one task. It implements agent.Runtime and wire.Sender.
type loneHost struct {
	*agent.Agent
	port *agent.Port
}

func (*loneHost) Send(addr.Locator, wire.Message) {}

func (h *loneHost) Create(_ time.Time, port *agent.Port, _, _ []byte) (agent.Guest, error) {
	h.port = port
	return idleGuest{}, nil
}

func (*loneHost) Expect(time.Time, *agent.Port, string) (agent.Guest, error) { return nil, errStays }

// An idleGuest can only be started.
type idleGuest struct{ agent.Guest }

func (idleGuest) Resume(now time.Time, done agent.Done) { done(now, nil) }

// wakingGuest returns a task whose device is paused, and for which some segments wait.
func wakingGuest(t *testing.T, segments uint32) (*guest, *loneHost) {
	const host, store = 1, 2
	d, _ := pausedDevice(t, self)
	now, h := time.Now(), new(loneHost)
	h.Agent = agent.New(now, agent.Config{
		Self: host, Incarnation: 1, Replicas: []addr.Locator{store}, Version: version.Latest, Sender: h, Runtime: h, Rand: rand.New(rand.NewPCG(1, 1)),
	})
	start := wire.Order{Op: wire.OpStart, Task: addr.Mapping{ID: self, Locator: host, Version: 1, Epoch: 1}}
	h.Receive(now, store, &wire.Orders{Incarnation: 1, First: 1, Token: 1 << 60, Version: version.Latest, Orders: []wire.Order{start}})
	d.port = h.port
	d.runtime.cfg.Watch = func(addr.ID, int, loop.Turn) (*loop.Watch, error) { return new(loop.Watch), nil }
	g := &guest{runtime: d.runtime, port: h.port, device: d, room: new(fixedRoom(maxWaiting)), running: true, waking: true}
	for i := range segments {
		g.Deliver(now, peer, 0, pack(strayData(i), false))
	}
	return g, h
}

// strayData returns a segment that the kernel answers at once, with a reset.
func strayData(seq uint32) []byte {
	header := segment.Header{From: netip.AddrPortFrom(peer.Addr(), 7), To: netip.AddrPortFrom(self.Addr(), 7), Flags: segment.ACK, Seq: seq}
	return header.Build('x').Packet
}

// All of the host's lanes wait for a thaw.
func TestAThawReadsNoMoreThanItsSegmentsPayFor(t *testing.T) {
	g, h := wakingGuest(t, burstSegments+1)
	for i := range uint32(3000) { // the task has much to send of its own
		if err := g.device.inject(strayData(i)); err != nil {
			t.Fatal(err)
		}
	}
	g.waking = false
	g.flow(time.Now())
	if sent := h.Stats().DataPackets; sent > readsEach*burstSegments {
		t.Errorf("the thaw has sent %d packets", sent)
	}
}

// A device's queue takes only 4,096.
func TestAThawLosesNoAnswerToTheDevicesQueue(t *testing.T) {
	const segments = 10_000
	g, h := wakingGuest(t, segments)
	d, now := g.device, time.Now()
	g.waking = false
	g.flow(now)
	d.buffers().writeOut()
	for more := true; more; {
		_, more = d.turn(now)
	}
	if sent := h.Stats().DataPackets; sent != segments {
		t.Errorf("%d of %d answers have left", sent, segments)
	}
}
