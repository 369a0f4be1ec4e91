package path

import (
	"sync/atomic"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A send costs several times as much as the rest of a packet's way through a host, and only the packets of one channel can
// share one. IP packets are steered by their task, so a task that calls a thousand others would share almost none. So
// the pairs that send little take one channel to each host. A busy pair fills its own sends, and keeps its own channel, so that
// it can have its own cores and queues. Channels may overtake each other, so a pair joins one only after a pause.
// See journal/shared-sends.md.

const (
	// A pair is busy once it has sent busyPackets within shareWindow, and for busyLasts after that. To become busy can reorder its packets once.
	busyPackets, busyLasts = 64, 5 * promise
	// shareWindow is also the pause after which a pair's packets have most likely all been read.
	shareWindow = 2 * minWait
)

// sharedChannels has the channel to each host. Hosts whose hashes collide have the same, which does no harm. Lanes use it in parallel.
type sharedChannels [1024]sharedChannel

// A sharedChannel holds a wire.Via and a shift of the source port, or zero until a pair has chosen them.
type sharedChannel struct{ atomic.Uint32 }

func (s *sharedChannels) to(host addr.Locator) *sharedChannel {
	return &s[addr.Mix(0, uint64(host))%uint64(len(s))]
}

func (c *sharedChannel) get() (via wire.Via, port uint8) {
	both := c.Load()
	return wire.Via(both >> 8), uint8(both)
}

func (c *sharedChannel) set(via wire.Via, port uint8) { c.Store(uint32(via)<<8 | uint32(port)) }

// sharing is how a peer's IP packets use channels.
type sharing struct {
	via       wire.Via // zero while they take the peer's own channel
	packets   uint16   // since counted
	counted   tick
	last      tick // when the latest left
	busyUntil tick
}

// chooseChannel comes before each new IP packet for a peer, but for those that follow in a train.
func (p *peer) chooseChannel(host addr.Locator, clock tick) {
	s := &p.sharing
	if clock >= s.counted+ticks(shareWindow) {
		s.counted, s.packets = clock, 0
	}
	paused := clock >= s.last+ticks(shareWindow) || host != p.host
	s.last = clock
	s.count()
	shared := p.slot.lane.path.shared.to(host)
	via, port := shared.get()
	switch own := wire.ViaTask(p.id); {
	case s.packets >= busyPackets:
		s.via, s.busyUntil = 0, clock+ticks(busyLasts)
		if via == own { // the quiet pairs must not wait in its queues
			shared.set(own.Next(), port)
		}
	case !paused || clock < s.busyUntil || host == 0 || p.mode != direct:
	case via == 0:
		s.via = own
		shared.set(own, p.port)
	default:
		s.via, p.port = via, port
	}
}

func (s *sharing) count() { s.packets = min(s.packets+1, busyPackets) }

// leaveSharedSocket comes with each search. The shared channel may lead to the full socket of another task.
func (p *peer) leaveSharedSocket() {
	if p.sharing.via != 0 {
		p.sharing.via = wire.ViaTask(p.id)
	}
}

// shareFoundWay follows a search that has found a direct way, which the other pairs then take too.
func (p *peer) shareFoundWay() {
	if p.sharing.via != 0 {
		p.slot.lane.path.shared.to(p.host).set(p.sharing.via, p.port)
	}
}
