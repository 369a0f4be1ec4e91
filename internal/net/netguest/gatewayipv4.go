package netguest

import (
	"bytes"
	"maps"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/aliases"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/net/netns"
)

const (
	// These bound a queue's open questions about aliases, and the bytes that wait for each answer. Outsiders may cause half.
	mostInquiries, inquiryRoom = 128, 256 << 10
	// A question that the host has dropped gets no answer.
	inquiryLife = time.Second
)

// An inquiry has the packets that wait for the routers' word on an alias.
type inquiry struct {
	began   time.Time
	waiting [][]byte
	size    int
}

// translates reports whether an address stands for one in the gateway's IPv4 prefixes.
func (g *Gateway) translates(a netip.Addr) bool {
	return len(g.cfg.IPv4) > 0 && slices.ContainsFunc(g.cfg.IPv4, func(p netip.Prefix) bool { return p.Contains(ipv4.Embedded(a)) })
}

// read returns the next packet, which is in the frame in. It is empty for IPv4 that the gateway does not pass.
func (q *queue) read(now time.Time) (packet []byte, errno unix.Errno) {
	f, g := &q.in, q.gateway
	if due := q.widener.Due(); due != nil {
		return q.fromPrefix(f.load(due)), 0
	} else if len(q.answered) > 0 {
		packet = f.packet[:copy(f.bytes(maxPacket), q.answered[0])-offloadSize]
		q.answered = slices.Delete(q.answered, 0, 1)
	} else if packet, errno = q.tun.read(f); !ipv4.Is(packet) {
		return packet, errno
	} else if sought, ok := g.aliases.Lacks(packet); ok && len(g.cfg.IPv4) > 0 {
		const atSource4, atDestination4 = 12, 16
		if q.inquiries[sought] == nil && !q.mayMiss(now, packet[atSource4:atDestination4]) {
			g.drop(DropMissLimit)
		} else {
			q.inquire(now, sought, f.bytes(len(packet)))
		}
		return nil, errHeld
	}
	packet, errno = f.widen(len(packet), &q.widener, g.aliases.Meant)
	return q.fromPrefix(packet), errno
}

func (q *queue) fromPrefix(packet []byte) []byte {
	if packet == nil || !q.gateway.translates(netip.AddrFrom16([16]byte(packet[atSource:]))) {
		return nil
	}
	return packet
}

// inquire keeps a task's payload, or an outsider's frame, until the routers have completed an entry.
func (q *queue) inquire(now time.Time, sought aliases.Entry, waiting []byte) {
	if open := q.inquiries[sought]; open != nil && now.Sub(open.began) < inquiryLife {
		if open.size += len(waiting); open.size > inquiryRoom {
			q.gateway.drop(DropUntranslated)
		} else {
			open.waiting = append(open.waiting, bytes.Clone(waiting))
		}
		return
	}
	maps.DeleteFunc(q.inquiries, func(_ aliases.Entry, old *inquiry) bool { return now.Sub(old.began) >= inquiryLife })
	if len(q.inquiries) >= mostInquiries || sought.Task == 0 && len(q.inquiries) >= mostInquiries/2 {
		q.gateway.drop(DropMissLimit)
		return
	}
	open := &inquiry{now, [][]byte{bytes.Clone(waiting)}, len(waiting)}
	q.inquiries[sought] = open
	q.port.AskDNS(now, sought.Query(), func(now time.Time, reply []byte) {
		delete(q.inquiries, sought)
		if q.gateway.aliases.Learn(sought, reply) {
			q.resume(now, sought.Task, open.waiting)
		} else {
			q.gateway.drops[DropUntranslated].Add(uint64(len(open.waiting)))
		}
	})
}

// resume passes on what has waited, from a task or else from outside.
func (q *queue) resume(now time.Time, from addr.ID, waiting [][]byte) {
	if from != 0 {
		for _, payload := range waiting {
			q.Deliver(now, from, 0, payload)
		}
		return
	}
	for q.answered = waiting; len(q.answered) > 0; {
		q.turn(now)
	}
	q.turn(now) // for a fragment that the last has made due
}

// give writes the IPv6 packet of a size that is in out.
func (q *queue) give(size int) {
	if g := q.gateway; g.translates(netip.AddrFrom16([16]byte(q.out.packet[atDestination:]))) {
		if size = len(q.out.translate(size, g.aliases.Shown)); size == 0 {
			g.drop(DropUntranslated)
			return
		}
		ipv4.ClampSegments(q.out.packet[:size], q.out.lacksSum(), netns.OutsideMTU-ipv4.Growth)
	}
	q.write(q.out.bytes(size))
}
