package netguest

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"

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

// withoutEcho returns a sealed copy of a packet that accepts a repeated SYN, and nil for any other.
func (h *handshakes) withoutEcho(packet []byte) []byte {
	if s, ok := segment.Parse(packet); ok && s.Has(segment.SYN) && s.Has(segment.ACK) {
		if slot, mark := h.find(s.To(), s.From(), s.Ack()-1); slot.Load() == mark|repeatedBit {
			return s.WithEcho(0).Packet
		}
	}
	return nil
}
