package netguest

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/checksum"
	"perch.example/perch/internal/net/netns"
)

// offload is the kernel's virtio_net_hdr, which precedes each packet on a device. It says what work is left undone:
// a checksum, and perhaps cutting the packet into segments.
type offload struct {
	flags, kind                           uint8
	headers, segment, sumStart, sumOffset uint16
}

const (
	offloadSize = int(unsafe.Sizeof(offload{}))
	maxPacket   = ipHeader + 1<<16 - 1
	// maxJoined is the most UDP datagrams that every kernel takes as one.
	maxJoined = 64
)

// A frame is one read or write of a device.
type frame struct {
	offload
	packet [maxPacket]byte
}

func (f *frame) bytes(packet int) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(f)), offloadSize+packet)
}

// split gives emit the packets that a device would send for one that the kernel gave it. Each stands alone, so a
// lost datagram costs only itself. An unsummed one is given only if lazy. emit may overwrite what it is given.
//
// A task with raw sockets chooses the offload, so none of it is trusted. A packet that is dropped is left unchanged.
func split(packet []byte, o offload, lazy bool, emit func(packet []byte, unsummed bool)) Drop {
	return splitAt(netns.MTU, packet, o, lazy, emit)
}

// splitAt is split for another MTU.
func splitAt(mtu int, packet []byte, o offload, lazy bool, emit func(packet []byte, unsummed bool)) Drop {
	start, field := int(o.sumStart), int(o.sumOffset)
	undone := o.flags&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0
	if len(packet) < ipHeader || undone && (start < ipHeader || start+field+2 > len(packet)) {
		return DropNotIPv6
	}
	protocol := packet[atNextHeader]
	unsummed := lazy && undone && start == ipHeader && field == checksumField(protocol) && transportHeader(protocol, packet[ipHeader:]) > 0
	if o.kind == unix.VIRTIO_NET_HDR_GSO_NONE {
		if len(packet) > mtu {
			return DropTooBig
		}
		if undone && !unsummed {
			finishChecksum(packet[start:], field)
		}
		emit(packet, unsummed)
		return dropNone
	}

	// Extension headers may come first, so only the offload tells what is to be cut, and where it starts.
	switch {
	case undone && o.kind == unix.VIRTIO_NET_HDR_GSO_TCPV6:
		protocol = unix.IPPROTO_TCP
	case undone && o.kind == unix.VIRTIO_NET_HDR_GSO_UDP_L4:
		protocol = unix.IPPROTO_UDP
	default:
		return DropNotIPv6
	}
	head, segment := start+transportHeader(protocol, packet[start:]), int(o.segment)
	switch {
	case head == start || segment == 0 || field != checksumField(protocol) || start == ipHeader && protocol != packet[atNextHeader]:
		return DropNotIPv6
	case head+segment > mtu:
		return DropTooBig
	}
	var space [netns.MTU]byte
	headers := append(space[:0], packet[:head]...)
	// Each segment's headers go over the end of the one before, so its data is not moved.
	for at := 0; head+at < len(packet); at += segment {
		p := packet[at:min(at+head+segment, len(packet))]
		copy(p, headers)
		setLength(p, start, protocol)
		if protocol == unix.IPPROTO_TCP {
			advanceTCP(p[start:], at, at+len(p) == len(packet))
		}
		if !unsummed { // the seed covers the length of the whole
			seed := uint64(binary.BigEndian.Uint16(p[start+field:])) + uint64(^uint16(len(packet)-start)) + uint64(len(p)-start)
			binary.BigEndian.PutUint16(p[start+field:], checksum.Add(seed, nil))
			finishChecksum(p[start:], field)
		}
		emit(p, unsummed)
	}
	return dropNone
}

// setLength makes a packet's headers tell its length.
func setLength(packet []byte, transport int, protocol byte) {
	binary.BigEndian.PutUint16(packet[atLength:], uint16(len(packet)-ipHeader))
	if protocol == unix.IPPROTO_UDP {
		binary.BigEndian.PutUint16(packet[transport+atUDPLength:], uint16(len(packet)-transport))
	}
}

// advanceTCP makes the header of a whole into that of its part at an offset.
func advanceTCP(header []byte, offset int, last bool) {
	binary.BigEndian.PutUint32(header[atSequence:], binary.BigEndian.Uint32(header[atSequence:])+uint32(offset))
	if offset > 0 {
		header[atFlags] &^= bitCWR
	}
	if !last {
		header[atFlags] &^= bitFIN | bitPSH
	}
}

// A joiner undoes split: it gathers consecutive packets of one flow into one write.
type joiner struct {
	frame
	size  int // of the packet so far
	count int
	open  bool // more may follow
	from  addr.ID
	kept  []byte // its first payload's header
}

// begin starts a write with a payload that isPacket.
func (j *joiner) begin(from, to addr.ID, payload []byte, joinsUDP bool) {
	j.size, j.count = len(appendUnpacked(j.packet[:0], from, to, payload)), 1
	protocol, kept := keptOf(payload)
	j.offload, j.open, j.from, j.kept = offload{}, false, from, append(j.kept[:0], payload[:kept]...)
	if !isUnsummed(payload) {
		return
	}
	rest := payload[kept:]
	header := transportHeader(protocol, rest)
	j.offload = offload{
		flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, sumStart: ipHeader, sumOffset: uint16(checksumField(protocol)),
		headers: uint16(ipHeader + header), segment: uint16(len(rest) - header),
	}
	if protocol == unix.IPPROTO_UDP {
		j.open = joinsUDP && hasUDPLength(rest)
	} else {
		j.open = rest[atFlags] == bitACK
	}
}

func hasUDPLength(datagram []byte) bool {
	return int(binary.BigEndian.Uint16(datagram[atUDPLength:])) == len(datagram)
}

// join adds a payload's data to the write, if a kernel could have cut both from one packet.
func (j *joiner) join(from addr.ID, payload []byte) bool {
	if !j.open || from != j.from || !bytes.HasPrefix(payload, j.kept) {
		return false
	}
	first, next, header := j.packet[ipHeader:], payload[len(j.kept):], int(j.headers)-ipHeader
	size := len(next) - header
	same := func(from, to int) bool { return bytes.Equal(first[from:to], next[from:to]) }
	if size <= 0 || size > int(j.segment) || j.size+size > 0xffff || j.count == maxJoined || !same(0, atPortsEnd) {
		return false
	}
	if j.packet[atNextHeader] == unix.IPPROTO_UDP {
		if !hasUDPLength(next) {
			return false
		}
		j.kind = unix.VIRTIO_NET_HDR_GSO_UDP_L4
	} else {
		expected := binary.BigEndian.Uint32(first[atSequence:]) + uint32(j.size-int(j.headers))
		if binary.BigEndian.Uint32(next[atSequence:]) != expected || next[atFlags]&^bitPSH != bitACK ||
			!same(atAck, atFlags) || !same(atWindow, atTCPChecksum) || !same(atUrgent, header) {
			return false
		}
		j.kind, first[atFlags], j.open = unix.VIRTIO_NET_HDR_GSO_TCPV6, next[atFlags], next[atFlags] == bitACK
	}
	j.size += copy(j.packet[j.size:], next[header:])
	j.count++
	j.open = j.open && size == int(j.segment)
	return true
}

// finish returns the frame to write, and its packet.
func (j *joiner) finish() (frame, packet []byte) {
	packet = j.packet[:j.size]
	if j.count > 1 {
		setLength(packet, ipHeader, packet[atNextHeader])
	}
	// The way took longer segments than the task's devices do. A kernel would complain of those, or fail to pass them on.
	if j.flags != 0 && packet[atNextHeader] == unix.IPPROTO_TCP && j.headers+j.segment > netns.MTU {
		j.kind, j.segment = unix.VIRTIO_NET_HDR_GSO_TCPV6, netns.LeastMTU-j.headers
	}
	if j.flags != 0 {
		seedChecksum(packet, int(j.sumOffset))
	}
	return j.bytes(j.size), packet
}
