package path

import (
	"cmp"
	"sync/atomic"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A send costs several times as much as the rest of a packet's way through a host, and only the packets of one channel can
// share one. IP packets are steered by their task, so a task that calls a thousand others would share almost none. So
// the pairs that send a little TCP take one channel to each host. A busy pair fills its own sends, and keeps its own channel, so that
// it can have its own cores and queues. Channels may overtake each other, so a pair changes only after a pause.
// See journal/shared-sends.md.

const (
	// A pair is busy once it has sent busyPackets within shareWindow. It then joins no shared channel for apartFor.
	busyPackets, apartFor = 64, 5 * promise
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
	via        wire.Via // zero while they take the peer's own channel
	packets    uint16   // since counted
	counted    tick
	last       tick // when the latest left
	apartUntil tick // it is busy, or has sent something other than TCP
}

// chooseChannel comes before each new IP packet for a peer, but for those that follow in a train.
func (p *peer) chooseChannel(host addr.Locator, clock tick, payload []byte) {
	s := &p.sharing
	if clock >= s.counted+ticks(shareWindow) {
		s.counted, s.packets = clock, 0
	}
	// A new pair has not paused, so a transfer that begins at once has its own channel.
	paused := s.last != 0 && (clock >= s.last+ticks(shareWindow) || host != p.host)
	s.last = clock
	s.count()
	if !wire.IsReliable(payload) { // a pause is no proof that the last channel is empty, and only TCP restores the order
		s.via, s.apartUntil = 0, clock+ticks(apartFor)
		return
	}
	shared := p.slot.lane.path.shared.to(host)
	via, port := shared.get()
	own := wire.ViaTask(p.id)
	switch {
	case s.packets >= busyPackets:
		s.apartUntil = clock + ticks(apartFor)
		if via == cmp.Or(s.via, own) { // the quiet pairs must not wait in its queues
			shared.set(via.Next(), port)
		}
	case !paused || host == 0 || p.mode != direct:
	case clock < s.apartUntil:
		s.via = 0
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
