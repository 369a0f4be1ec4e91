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

// The kernel answers each segment at once, here with a reset, and a device's queue takes only 4,096.
func TestAThawLosesNoAnswerToTheDevicesQueue(t *testing.T) {
	const segments, host, store = 10_000, 1, 2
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
	for i := range uint32(segments) {
		header := segment.Header{From: netip.AddrPortFrom(peer.Addr(), 7), To: netip.AddrPortFrom(self.Addr(), 7), Flags: segment.ACK, Seq: i}
		g.Deliver(now, peer, 0, pack(header.Build('x').Packet, false))
	}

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
