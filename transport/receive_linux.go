package transport

import (
	"encoding/binary"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readSlot holds the longest run. It is no power of two, so that the slots' first bytes do not compete for
// the same cache lines.
const readSlot = 1<<16 + 192

// readBatch is borrowed only while a socket is being read, so that idle sockets hold no buffers.
type readBatch struct {
	headers  [batchSize]mmsghdr
	vectors  [batchSize]unix.Iovec
	controls [batchSize]readControls
	packets  [][]byte
	buffers  []byte
}

// readControls has room for all that the kernel says of one message: its arrival, the size of its datagrams, and its IP class.
type readControls struct {
	_ unix.Cmsghdr
	_ unix.Timespec
	_ [2]control
}

var readBatches = freeList[readBatch]{init: func(b *readBatch) {
	// Outside Go's heap, only the pages that a datagram has reached take memory, or count toward a collection.
	var err error
	if b.buffers, err = unix.Mmap(-1, 0, batchSize*readSlot, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
		panic("transport: out of memory: " + err.Error())
	}
	_ = unix.Madvise(b.buffers, unix.MADV_NOHUGEPAGE) // fails only on a kernel that has none
	for i := range b.headers {
		b.vectors[i].Base = &b.buffers[i*readSlot]
		b.vectors[i].SetLen(readSlot)
		h := &b.headers[i].hdr
		h.Iov, h.Control = &b.vectors[i], (*byte)(unsafe.Pointer(&b.controls[i]))
		h.SetIovlen(1)
		h.SetControllen(int(unsafe.Sizeof(b.controls[i])))
	}
}}

// receive hands over what one system call reads, and reports whether the socket may hold more. Before each call of
// handle it sets arrived, if the socket stamps its messages.
func receive(fd uintptr, arrived *time.Time, handle func([][]byte, bool)) (more bool, err error) {
	b := readBatches.get()
	defer readBatches.put(b)
	n, errno := mmsg(unix.SYS_RECVMMSG, fd, b.headers[:])
	if errno == unix.EAGAIN {
		return false, nil
	}
	if errno != 0 {
		return false, errno
	}
	var marked bool
	for i := range n {
		size, congested, stamp := b.controlsOf(i)
		if len(b.packets) >= batchSize || len(b.packets) > 0 && congested != marked {
			handle(b.packets, marked)
			b.packets = b.packets[:0]
		}
		marked = congested
		if stamp != nil {
			*arrived = time.Unix(stamp.Unix())
		}
		b.split(b.buffers[i*readSlot:][:b.headers[i].len], size)
	}
	handle(b.packets, marked)
	b.packets = b.packets[:0]
	return n == batchSize, nil
}

// controlsOf returns the size of one message's datagrams, its ECN mark and any stamp of its arrival. It readies the
// message's header for the next call.
func (b *readBatch) controlsOf(i int) (size int, congested bool, stamp *unix.Timespec) {
	const ce = 3
	h := &b.headers[i]
	size = int(h.len)
	for at := 0; at < int(h.hdr.Controllen); {
		c := (*control)(unsafe.Add(unsafe.Pointer(&b.controls[i]), at))
		switch {
		case c.hdr.Level == unix.SOL_UDP && c.hdr.Type == unix.UDP_GRO:
			size = max(1, int(binary.NativeEndian.Uint32(c.data[:])))
		case c.hdr.Level == unix.SOL_IP && c.hdr.Type == unix.IP_TOS:
			congested = c.data[0]&ce == ce
		case c.hdr.Level == unix.SOL_SOCKET && c.hdr.Type == unix.SCM_TIMESTAMPNS:
			stamp = (*unix.Timespec)(unsafe.Pointer(&c.data))
		}
		at += unix.CmsgSpace(int(c.hdr.Len) - unix.SizeofCmsghdr)
	}
	h.hdr.SetControllen(int(unsafe.Sizeof(b.controls[i])))
	return size, congested, stamp
}

// split adds the datagrams of one message to the packets.
func (b *readBatch) split(data []byte, size int) {
	for first := true; first || len(data) > 0; first = false {
		end := min(size, len(data))
		b.packets, data = append(b.packets, data[:min(end, MaxRead):end]), data[end:]
	}
}
