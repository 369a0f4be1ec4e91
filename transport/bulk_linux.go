package transport

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

// Bulk is the machine's network with UDP segmentation and coalescing, for a node that sends long runs of
// full datagrams. They look the same on the wire. Each socket takes a further 1 MiB, of which it touches
// only what it uses.
var Bulk Network = bulkNetwork{}

// A Segmenter is a PacketConn that sends a run of equal datagrams to one place for about the cost of one,
// if they follow each other in memory.
type Segmenter interface {
	// Segments returns the longest run of datagrams of a size.
	Segments(size int) int
}

const (
	maxRun      = 1<<16 - 1 - 28 // an IPv4 packet, less its header and UDP's
	maxSegments = 64             // the least that any kernel allows
	bulkReads   = 16
)

type bulkNetwork struct{ osNetwork }

type bulkConn struct{ *busyConn }

func (bulkNetwork) ListenPacket(l addr.Locator) (PacketConn, error) {
	c, err := listenBusy(l, false)
	if err != nil {
		return nil, err
	}
	// A kernel that has the later of the two options has both.
	if unix.SetsockoptInt(c.bell.socket, unix.SOL_UDP, unix.UDP_GRO, 1) != nil {
		return c, nil
	}
	return bulkConn{c}, nil
}

func (bulkConn) Segments(size int) int { return min(maxSegments, maxRun/size) }

// segmentSize is the control message of both options.
type segmentSize struct {
	hdr  unix.Cmsghdr
	data [8]byte
}

type bulkRead struct {
	headers  [bulkReads]mmsghdr
	vectors  [bulkReads]unix.Iovec
	controls [bulkReads]segmentSize
	buffers  *[bulkReads][1 << 16]byte
	packets  [][]byte
}

func (c bulkConn) Serve(handle func([][]byte)) error {
	b := &bulkRead{buffers: new([bulkReads][1 << 16]byte)}
	for i := range b.headers {
		b.vectors[i].Base = &b.buffers[i][0]
		b.vectors[i].SetLen(len(b.buffers[i]))
		h := &b.headers[i].hdr
		h.Iov, h.Control = &b.vectors[i], (*byte)(unsafe.Pointer(&b.controls[i]))
		h.SetIovlen(1)
	}
	if err := c.bell.serve(func(fd uintptr) (bool, error) { return b.receive(fd, handle) }); err != nil {
		return fmt.Errorf("read %v: %w", c.at, err)
	}
	return nil
}

func (b *bulkRead) receive(fd uintptr, handle func([][]byte)) (more bool, err error) {
	for i := range b.headers {
		b.headers[i].hdr.SetControllen(int(unsafe.Sizeof(b.controls[i])))
	}
	n, errno := mmsg(unix.SYS_RECVMMSG, fd, b.headers[:])
	if errno == unix.EAGAIN {
		return false, nil
	} else if errno != 0 {
		return false, errno
	}
	for i := range n {
		data := b.buffers[i][:b.headers[i].len]
		size := len(data)
		if c := &b.controls[i]; b.headers[i].hdr.Controllen > 0 && c.hdr.Level == unix.SOL_UDP && c.hdr.Type == unix.UDP_GRO {
			size = max(1, int(binary.NativeEndian.Uint32(c.data[:])))
		}
		for first := true; first || len(data) > 0; first = false {
			end := min(size, len(data))
			b.packets, data = append(b.packets, data[:min(end, MaxRead):end]), data[end:]
		}
		if len(b.packets) >= batchSize || i == n-1 {
			handle(b.packets)
			b.packets = b.packets[:0]
		}
	}
	return n == bulkReads, nil
}

func (c bulkConn) Send(batch []Datagram) (dropped int) {
	single := 0 // batch[:single] is waiting to go one by one
	for single < len(batch) {
		n, length := run(batch[single:])
		if n == 1 {
			single++
			continue
		}
		if single > 0 {
			dropped += send(c.raw, batch[:single])
		}
		// A route may refuse a run and take its parts: if its device has no checksum offload, for one.
		if batch = batch[single:]; !c.sendRun(batch[0], length) {
			dropped += send(c.raw, batch[:n])
		}
		batch, single = batch[n:], 0
	}
	if single > 0 {
		dropped += send(c.raw, batch)
	}
	return dropped
}

// run returns how many datagrams can go as one, and their length. The last may be shorter than the rest.
func run(batch []Datagram) (n, length int) {
	first := batch[0]
	size := len(first.Data)
	for n, length = 1, size; n < min(len(batch), maxSegments) && length == n*size; n++ {
		next := batch[n]
		end := length + len(next.Data)
		if next.To != first.To || len(next.Data) == 0 || len(next.Data) > size || end > min(maxRun, cap(first.Data)) ||
			&first.Data[:end][length] != &next.Data[0] {
			break
		}
		length = end
	}
	return n, length
}

type runWrite struct {
	header  [1]mmsghdr
	vector  unix.Iovec
	name    unix.RawSockaddrInet4
	control segmentSize
	errno   unix.Errno
	flush   func(fd uintptr)
}

var runWrites = freeList[runWrite]{init: func(w *runWrite) {
	w.flush = func(fd uintptr) { _, w.errno = mmsg(unix.SYS_SENDMMSG, fd, w.header[:]) }
	w.control.hdr.Level, w.control.hdr.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	w.control.hdr.SetLen(unix.CmsgLen(2))
	h := &w.header[0].hdr
	h.Name, h.Namelen = (*byte)(unsafe.Pointer(&w.name)), unix.SizeofSockaddrInet4
	h.Iov, h.Control = &w.vector, (*byte)(unsafe.Pointer(&w.control))
	h.SetIovlen(1)
	h.SetControllen(unix.CmsgSpace(2))
}}

func (c bulkConn) sendRun(first Datagram, length int) bool {
	w := runWrites.get()
	defer runWrites.put(w)
	to := first.To.AddrPort()
	w.name = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: networkOrder(to.Port()), Addr: to.Addr().As4()}
	w.vector.Base = &first.Data[0]
	w.vector.SetLen(length)
	binary.NativeEndian.PutUint16(w.control.data[:], uint16(len(first.Data)))
	err := c.raw.Control(w.flush)
	w.vector.Base = nil
	return err == nil && w.errno == 0
}
