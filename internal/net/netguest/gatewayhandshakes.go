package netguest

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/internal/wire"
)

// An outside client takes the time since the SYN whose clock is echoed for its first round trip. After an outage that is the
// first SYN, and the client would sleep for five times the outage over its next loss. From an echo of 0 it measures nothing.

// handshakes remembers the SYNs that have passed, and which have been repeated. Its size is fixed, so a flood only makes it forget.
type handshakes [1 << 14]handshakeSet

// A handshakeSet fills one cache line. Its oldest mark makes way, so a SYN outlasts about ten thousand later ones.
type handshakeSet struct {
	marks [7]atomic.Uint64
	added atomic.Uint64
}

const (
	repeatedBit = 1 << iota
	// promptedBit says that the task's agent has dropped the SYN and asked for another, so the answer will echo that one's clock.
	promptedBit

	stateBits = repeatedBit | promptedBit
)

var handshakeSeed = maphash.MakeSeed()

// locate returns a SYN's set, and its mark without stateBits.
func (h *handshakes) locate(client, server netip.AddrPort, seq uint32) (set *handshakeSet, mark uint64) {
	hash := maphash.Comparable(handshakeSeed, struct {
		client, server netip.AddrPort
		seq            uint32
	}{client, server, seq})
	return &h[hash%uint64(len(h))], hash &^ stateBits
}

// find returns the place of a SYN's mark, or nil.
func (h *handshakes) find(client, server netip.AddrPort, seq uint32) *atomic.Uint64 {
	set, mark := h.locate(client, server, seq)
	for i := range set.marks {
		if set.marks[i].Load()&^stateBits == mark {
			return &set.marks[i]
		}
	}
	return nil
}

// note is given each packet that passes, either way.
func (h *handshakes) note(packet []byte) {
	s, ok := segment.Parse(packet)
	if !ok || !s.Has(segment.SYN|segment.RST) || s.Has(segment.ACK) {
		return
	}
	switch known := h.find(s.From(), s.To(), s.Seq()); {
	case s.Has(segment.RST): // a client answers a prompt with a reset that is numbered as its SYN
		if known != nil {
			known.Or(promptedBit)
		}
	case known == nil:
		set, mark := h.locate(s.From(), s.To(), s.Seq())
		set.marks[set.added.Add(1)%uint64(len(set.marks))].Store(mark)
	case known.Load()&promptedBit != 0:
		known.And(^uint64(stateBits))
	default:
		known.Or(repeatedBit)
	}
}

// isRepeated reports whether a SYN has passed more than once.
func (h *handshakes) isRepeated(syn segment.Segment) bool {
	known := h.find(syn.From(), syn.To(), syn.Seq())
	return known != nil && known.Load()&repeatedBit != 0
}

// opens reports whether a packet is the first of its connection after the SYN, which a listener would take
// for a SYN cookie. Linux lets that be numbered up to three bytes late.
func (h *handshakes) opens(packet []byte) bool {
	const slack = 3
	s, ok := segment.Parse(packet)
	if !ok || s.Has(segment.SYN|segment.RST) {
		return false
	}
	for late := range uint32(slack + 1) {
		if h.find(s.From(), s.To(), s.Seq()-1-late) != nil {
			return true
		}
	}
	return false
}

// Opens implements path.OpeningWatcher.
func (q *queue) Opens(peer addr.ID, payload []byte) bool {
	from, to := peer, q.port.ID()
	if wire.WayOf(payload) == wire.Inward {
		from, to = to, from
	}
	return isPacket(payload) && q.gateway.handshakes.opens(appendUnpacked(nil, from, to, payload))
}

// withoutEcho returns a sealed copy of a packet that accepts a repeated SYN, and nil for any other.
func (h *handshakes) withoutEcho(packet []byte) []byte {
	if s, ok := segment.Parse(packet); ok && s.Has(segment.SYN) && s.Has(segment.ACK) {
		if known := h.find(s.To(), s.From(), s.Ack()-1); known != nil && known.Load()&repeatedBit != 0 {
			return s.WithEcho(0).Packet
		}
	}
	return nil
}
