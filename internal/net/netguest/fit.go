package netguest

import (
	"encoding/binary"
	"math/rand/v2"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/netns"
)

// A task's MTU is the same on every host, so that it never changes in a move. The agent fits each packet to its way
// instead. It cuts TCP to the way's size, whether that is longer or shorter, and makes fragments of anything else.

// A fitter gives emit the packets that take one from a device along a way.
type fitter struct {
	mtu int
	// emit may overwrite what it is given. more says that the transport would find the packet's loss from those that follow.
	emit func(packet []byte, unsummed, more bool)
}

func (f fitter) fit(packet []byte, o offload) Drop {
	whole := o.kind == unix.VIRTIO_NET_HDR_GSO_NONE
	if whole && len(packet) <= f.mtu {
		return splitAt(netns.MTU, packet, o, true, func(p []byte, unsummed bool) { f.emit(p, unsummed, false) })
	}
	switch packet[atNextHeader] {
	case unix.IPPROTO_TCP:
		return f.cut(packet, o)
	case unix.IPPROTO_HOPOPTS, unix.IPPROTO_ROUTING, unix.IPPROTO_DSTOPTS: // which a fragment's header must not precede
		return f.pass(packet, o)
	}
	longest := len(packet)
	if !whole {
		longest = ipHeader + atUDPEnd + int(o.segment)
	}
	if longest <= f.mtu {
		return f.pass(packet, o)
	}
	return splitAt(netns.MTU, packet, o, false, func(p []byte, _ bool) { f.fragment(p) })
}

// pass keeps the sizes that the kernel chose.
func (f fitter) pass(packet []byte, o offload) Drop {
	return splitAt(min(f.mtu, netns.MTU), packet, o, true, func(p []byte, unsummed bool) { f.emit(p, unsummed, false) })
}

func (f fitter) cut(packet []byte, o offload) Drop {
	header := transportHeader(unix.IPPROTO_TCP, packet[ipHeader:])
	summed := o.flags&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM == 0
	usual := summed || o.sumStart == ipHeader
	if !usual || !divisible(packet[ipHeader:][:header]) {
		return f.pass(packet, o)
	}
	head := ipHeader + header
	left, segment := len(packet)-head, int(o.segment)
	if o.kind == unix.VIRTIO_NET_HDR_GSO_NONE {
		o.kind, segment = unix.VIRTIO_NET_HDR_GSO_TCPV6, left
	}
	if segment == 0 {
		return DropNotIPv6
	} else if head+segment > netns.MTU {
		return DropTooBig
	}
	if summed { // as what a move has carried is
		seedChecksum(packet, atTCPChecksum)
		o.flags, o.sumStart, o.sumOffset = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, ipHeader, atTCPChecksum
	}
	// The kernel heeds the selective acknowledgement only of a whole segment of its own, so all of its last must arrive.
	last := (left-1)%segment + 1
	o.segment = uint16(f.mtu - head)
	return splitAt(f.mtu, packet, o, true, func(p []byte, unsummed bool) {
		left -= len(p) - head
		f.emit(p, unsummed, left >= last)
	})
}

// divisible reports whether a TCP header would mean the same over any part of its data.
func divisible(header []byte) bool {
	const end, pad, md5, authentication = 0, 1, 19, 29
	if len(header) == 0 || header[atFlags]&(bitSYN|bitRST|bitURG) != 0 {
		return false
	}
	for options := header[atOptions:]; len(options) > 1 && options[0] != end; {
		switch options[0] {
		case md5, authentication:
			return false
		case pad:
			options = options[1:]
		default:
			options = options[min(max(int(options[1]), 2), len(options)):]
		}
	}
	return true
}

// fragment takes a packet that has its checksum, and may be a fragment already.
func (f fitter) fragment(packet []byte) {
	const header, atOffset, atID, moreBit = 8, 2, 4, 1
	if len(packet) <= f.mtu {
		f.emit(packet, false, false)
		return
	}
	data, fragment := packet[ipHeader:], [header]byte{packet[atNextHeader]}
	if packet[atNextHeader] == unix.IPPROTO_FRAGMENT {
		data, fragment = data[header:], [header]byte(data)
	} else {
		binary.BigEndian.PutUint32(fragment[atID:], rand.Uint32())
	}
	start, step := binary.BigEndian.Uint16(fragment[atOffset:]), (f.mtu-ipHeader-header)&^7
	space := make([]byte, 0, f.mtu)
	for at := 0; at < len(data); at += step {
		offset := start + uint16(at)
		if at+step < len(data) {
			offset |= moreBit
		}
		binary.BigEndian.PutUint16(fragment[atOffset:], offset)
		p := append(append(append(space, packet[:ipHeader]...), fragment[:]...), data[at:min(at+step, len(data))]...)
		p[atNextHeader] = unix.IPPROTO_FRAGMENT
		setLength(p, ipHeader, unix.IPPROTO_FRAGMENT)
		f.emit(p, false, false)
	}
}
