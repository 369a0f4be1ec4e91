package netguest

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
)

// An outside client takes the time since the SYN whose clock is echoed for its first round trip. After an outage that is the
// first SYN, and the client would sleep for five times the outage over its next loss. From an echo of 0 it measures nothing.

// handshakes remembers which SYNs from outside have been repeated. Its size is fixed, so a flood only makes it forget.
type handshakes [1 << 16]atomic.Uint64

const repeatedBit = 1

var handshakeSeed = maphash.MakeSeed()

func (h *handshakes) find(client, server netip.AddrPort, seq uint32) (slot *atomic.Uint64, mark uint64) {
	hash := maphash.Comparable(handshakeSeed, struct {
		client, server netip.AddrPort
		seq            uint32
	}{client, server, seq})
	return &h[hash%uint64(len(h))], hash &^ repeatedBit
}

// note is given each packet from outside.
func (h *handshakes) note(packet []byte) {
	if s, ok := segment.Parse(packet); ok && s.Has(segment.SYN) && !s.Has(segment.ACK) {
		slot, mark := h.find(s.From(), s.To(), s.Seq())
		if slot.Load()&^repeatedBit == mark {
			mark |= repeatedBit
		}
		slot.Store(mark)
	}
}

// opens reports whether a packet from outside is the first of its connection after the SYN, which a listener would take
// for a SYN cookie. Linux lets that be numbered up to three bytes late.
func (h *handshakes) opens(packet []byte) bool {
	const slack = 3
	s, ok := segment.Parse(packet)
	if !ok || s.Has(segment.SYN|segment.RST) {
		return false
	}
	for late := range uint32(slack + 1) {
		if slot, mark := h.find(s.From(), s.To(), s.Seq()-1-late); slot.Load()&^repeatedBit == mark {
			return true
		}
	}
	return false
}

// TakeOver implements path.Resender. A gateway need not see a connection end, since the answers may leave by another. So it
// leaves a segment that could open the connection a second time to its sender's timer.
func (q *queue) TakeOver(_ time.Time, peer addr.ID, payload []byte, _ time.Time) bool {
	return q.gateway.handshakes.opens(appendUnpacked(nil, q.port.ID(), peer, payload))
}

// withoutEcho returns a sealed copy of a packet that accepts a repeated SYN, and nil for any other.
func (h *handshakes) withoutEcho(packet []byte) []byte {
	if s, ok := segment.Parse(packet); ok && s.Has(segment.SYN) && s.Has(segment.ACK) {
		if slot, mark := h.find(s.To(), s.From(), s.Ack()-1); slot.Load() == mark|repeatedBit {
			return s.WithEcho(0).Packet
		}
	}
	return nil
}
