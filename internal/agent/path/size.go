package path

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// Every way takes wire.MaxDatagram. Longer datagrams are used only while the peer's host gives receipts for padded
// probes of their size, as in RFC 8899. So no ICMP is needed, and a way that narrows costs one stall of sizeLasts.
const (
	sizeLasts, sizeProbeEvery = recovery * 3 / 4, recovery / 4
	// Probes also wait for so many bytes in long packets, so that they are a small share of those.
	sizeProbeAfter = 128 << 10
	// ethernetMTU is tried beside a longer one, since it is what most networks that are not jumbo throughout pass.
	ethernetMTU = 1500
)

// A sizing is what is known of the longest payload that reaches a peer at one host.
type sizing struct {
	host   addr.Locator
	bytes  int // since the last probes
	probed tick
	sizes  [2]size
}

type size struct {
	room  int
	probe tick // the number of the latest
	until tick
}

var padding [wire.MaxLongPayload]byte

func (t *slot) RoomTo(now time.Time, to addr.ID, bytes int) int {
	l, room := t.lane, t.PayloadRoom()
	p := t.peers.byID.Get(to)
	if p == nil || p.mode == relayed || l.path.mtuTo == nil {
		return room
	}
	w, _ := l.way(now, p)
	if w.host == 0 || w.twins != [2]addr.Locator{} {
		return room
	}
	if p.sizing == nil || p.sizing.host != w.host {
		p.sizing = &sizing{host: w.host}
	}
	s, clock := p.sizing, l.path.clock.read(now)
	s.bytes += bytes
	if s.bytes >= sizeProbeAfter && clock >= s.probed+ticks(sizeProbeEvery) && t.state == running {
		l.probeSizes(clock, p)
	}
	return p.provenRoom(clock)
}

// provenRoom returns the longest payload that is known to reach the host of the peer's sizing.
func (p *peer) provenRoom(clock tick) int {
	room := p.slot.PayloadRoom()
	for _, z := range p.sizing.sizes {
		if clock < z.until && p.mode == direct {
			room = max(room, z.room)
		}
	}
	return room
}

// fits reports whether a kept packet is no longer than a new one could be.
func (l *Lane) fits(now time.Time, p *peer, c *packet) bool {
	if len(c.payload) <= p.slot.PayloadRoom() || p.sizing == nil {
		return true
	}
	w, _ := l.way(now, p)
	return w.host == p.sizing.host && w.twins == [2]addr.Locator{} && len(c.payload) <= p.provenRoom(l.path.clock.read(now))
}

func (l *Lane) probeSizes(clock tick, p *peer) {
	s, least := p.sizing, p.slot.PayloadRoom()
	s.bytes, s.probed = 0, clock
	link := min(l.path.mtuTo(s.host), wire.LongestMTU)
	for i, mtu := range [...]int{min(link, ethernetMTU), link} {
		z, room := &s.sizes[i], least+mtu-wire.LeastMTU
		if room != z.room {
			*z = size{room: room}
		}
		if room <= least || i > 0 && room == s.sizes[0].room {
			continue
		}
		z.probe = p.number(clock)
		l.data = wire.Data{Flags: wire.FlagBare | wire.FlagTwin, Registered: true, Dst: p.id, Number: z.probe, Payload: padding[:room]}
		l.transmit(p, &l.data, attempt{way: way{host: s.host}})
	}
}

// confirm takes a packet that may bring the receipts for probes.
func (s *sizing) confirm(m *wire.Data) {
	for i := range s.sizes {
		if z := &s.sizes[i]; z.probe != 0 && m.Origin == s.host && m.Receipt.Has(z.probe) {
			z.until = s.probed + ticks(sizeLasts)
		}
	}
}
