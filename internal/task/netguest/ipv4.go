package netguest

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/task/ipv4"
	"perch.example/perch/internal/task/netns"
	"perch.example/perch/internal/task/segment"
)

// IPv4 becomes IPv6 as it is read from a device, and the reverse as it is written.

func (f *frame) lacksSum() bool { return f.flags&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0 }

// translate turns the frame's packet of a size into the other family, or returns nil.
func (f *frame) translate(size int, other ipv4.Mapper) []byte {
	packet := ipv4.Translate(f.packet[:size], f.lacksSum(), other)
	if packet == nil || !f.lacksSum() {
		return packet
	}
	growth := uint16(len(packet) - size)
	f.sumStart, f.headers = f.sumStart+growth, f.headers+growth
	switch f.kind {
	case unix.VIRTIO_NET_HDR_GSO_TCPV4:
		f.kind = unix.VIRTIO_NET_HDR_GSO_TCPV6
	case unix.VIRTIO_NET_HDR_GSO_TCPV6:
		f.kind = unix.VIRTIO_NET_HDR_GSO_TCPV4
	}
	return packet
}

// openStack leaves the machine's own namespace without IPv4.
func (d *device) openStack() error {
	if d.Machine {
		return nil
	} else if err := d.aliases.Keep(d.runtime.cfg.Machine.Aliases(d.ID)); err != nil {
		return err
	}
	return netns.Inside(d.namespace, func() (err error) {
		if d.index, err = d.DeviceIndex(); err == nil {
			d.stack, err = ipv4.Open(d.aliases, d.index)
		}
		return err
	})
}

// read returns IPv4 only if that has no translation.
func (d *device) read(f *frame) ([]byte, unix.Errno) {
	packet, errno := d.tun.read(f)
	if d.stack == nil || errno != 0 {
		return packet, errno
	}
	four := ipv4.Is(packet)
	if four {
		translated := f.translate(len(packet), d.stack.Meant)
		if translated == nil {
			return packet, 0
		}
		packet = translated
	}
	if !d.stack.Sent(packet, four, f.lacksSum()) {
		return nil, unix.EADDRINUSE
	}
	return packet, 0
}

// give writes a frame's IPv6 packet of a size, in the family that the kernel wants.
func (d *device) give(f *frame, size int) {
	if d.stack != nil && d.stack.Wants(f.packet[:size], f.lacksSum()) {
		if size = len(f.translate(size, d.stack.Show)); size == 0 {
			d.dropped()
			d.runtime.drop(DropUntranslated)
			return
		}
	}
	d.write(f.bytes(size))
}

// asWanted does the same for one of tcpstate's segments, in place.
func (d *device) asWanted(packet []byte) []byte {
	if _, ok := segment.Parse(packet); ok && d.stack != nil && d.stack.WantsSegment(packet) {
		return ipv4.Translate(packet, false, d.stack.Show)
	}
	return packet
}

func (k kernel) Index() int { return k.index }

func (k kernel) IPv4() *ipv4.Stack { return k.stack }

// translates reports whether an address stands for one in the gateway's IPv4 prefixes.
func (g *Gateway) translates(address []byte) bool {
	inner := ipv4.Embedded(netip.AddrFrom16([16]byte(address)))
	return slices.ContainsFunc(g.cfg.IPv4, func(p netip.Prefix) bool { return p.Contains(inner) })
}

// read returns an empty packet for IPv4 that the gateway does not pass.
func (q *queue) read(f *frame) ([]byte, unix.Errno) {
	packet, errno := q.tun.read(f)
	if ipv4.Is(packet) {
		if packet = f.translate(len(packet), q.gateway.aliases.Meant); packet != nil && !q.gateway.translates(packet[atSource:]) {
			return nil, 0
		}
	}
	return packet, errno
}

// give writes the IPv6 packet of a size that is in out.
func (q *queue) give(size int) {
	if g := q.gateway; len(g.cfg.IPv4) > 0 && g.translates(q.out.packet[atDestination:]) {
		if size = len(q.out.translate(size, g.aliases.Show)); size == 0 {
			g.drop(DropUntranslated)
			return
		}
	}
	q.write(q.out.bytes(size))
}
