package netguest

import (
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/segment"
)

// IPv4 becomes IPv6 as it is read from a device, and the reverse as it is written.

func (f *frame) lacksSum() bool { return f.flags&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0 }

// translate turns the frame's packet of a size into the other family, or returns nil.
func (f *frame) translate(size int, other ipv4.Mapper) []byte {
	return f.refit(size, ipv4.Translate(f.packet[:size], f.lacksSum(), other))
}

// errHeld says that a read has taken a packet, which a later one may return.
const errHeld = unix.EINPROGRESS

// widen is translate for IPv4.
func (f *frame) widen(size int, w *ipv4.Widener, meant ipv4.Mapper) ([]byte, unix.Errno) {
	packet, held := w.Widen(f.packet[:size], f.lacksSum(), meant)
	if held {
		return nil, errHeld
	}
	return f.refit(size, packet), 0
}

// load puts a complete packet in the frame.
func (f *frame) load(packet []byte) []byte {
	f.offload = offload{}
	return f.packet[:copy(f.packet[:], packet)]
}

// refit makes the offload suit a packet that had another size before it was translated.
func (f *frame) refit(size int, packet []byte) []byte {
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
	err := netns.Inside(d.namespace, func() (err error) {
		if d.index, err = d.DeviceIndex(); err == nil {
			d.stack, err = ipv4.Open(d.aliases, d.index)
		}
		return err
	})
	if err != nil {
		return err
	}
	id := d.ID
	d.unkeep, err = d.KeepRoutes(d.namespace, d.index, func(err error) {
		d.runtime.cfg.Logger.Warn("cannot give a task its routes again", "task", id, "error", err)
	})
	return err
}

// read returns IPv4 only if that has no translation.
func (d *device) read(f *frame) ([]byte, unix.Errno) {
	if due := d.widener.Due(); due != nil {
		return d.sending(f, f.load(due), true)
	}
	packet, errno := d.tun.read(f)
	if d.stack == nil || errno != 0 {
		return packet, errno
	} else if !ipv4.Is(packet) {
		return d.sending(f, packet, false)
	}
	widened, errno := f.widen(len(packet), &d.widener, d.stack.Meant)
	if widened == nil {
		return packet, errno
	}
	return d.sending(f, widened, true)
}

func (d *device) sending(f *frame, packet []byte, four bool) ([]byte, unix.Errno) {
	if !d.stack.Sent(packet, four, f.lacksSum()) {
		return nil, unix.EADDRINUSE
	}
	return packet, 0
}

// give writes a frame's IPv6 packet of a size, in the family that the kernel wants.
func (d *device) give(f *frame, size int) {
	if d.stack == nil {
		d.write(f.bytes(size))
		return
	}
	now, then := d.sorter.Sort(f.packet[:size])
	if now {
		d.giveSorted(f, size)
	}
	for _, fragment := range then {
		d.giveSorted(f, len(f.load(fragment)))
	}
}

func (d *device) giveSorted(f *frame, size int) {
	if d.stack.Wants(f.packet[:size], f.lacksSum()) {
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
