package transport

import (
	"errors"
	"fmt"
	"math/bits"
	"net"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

const (
	batchSize = 32

	// socketBuffer absorbs a burst while the process is off the CPU. The kernel caps it at
	// net.core.rmem_max and charges only for what is queued.
	socketBuffer = 4 << 20
)

// udpConn calls recvmmsg and sendmmsg raw. They never block, and announcing a system call to the Go
// scheduler would wake its monitor thread for each packet on an otherwise idle host.
type udpConn struct {
	conn *net.UDPConn
	raw  syscall.RawConn
}

func (osNetwork) ListenPacket(l addr.Locator) (PacketConn, error) {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(l.AddrPort()))
	if err != nil {
		return nil, err
	}
	raw, err := conn.SyscallConn()
	if err = errors.Join(err, conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer)); err != nil {
		return nil, errors.Join(fmt.Errorf("set up socket %v: %w", l, err), conn.Close())
	}
	return &udpConn{conn: conn, raw: raw}, nil
}

func (c *udpConn) Close() error { return c.conn.Close() }

// mmsghdr is the kernel's struct of that name.
type mmsghdr struct {
	hdr unix.Msghdr
	len uint32
}

func mmsg(trap, fd uintptr, headers []mmsghdr) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
	return int(n), errno
}

// readBatch is borrowed only while a socket is being read, so that idle sockets hold no buffers.
type readBatch struct {
	headers [batchSize]mmsghdr
	vectors [batchSize]unix.Iovec
	packets [batchSize][]byte
	buffers *[batchSize][MaxRead]byte
}

var readBatches = freeList[readBatch]{init: func(b *readBatch) {
	b.buffers = new([batchSize][MaxRead]byte)
	for i := range b.headers {
		b.vectors[i].Base = &b.buffers[i][0]
		b.vectors[i].SetLen(MaxRead)
		b.headers[i].hdr.Iov = &b.vectors[i]
		b.headers[i].hdr.SetIovlen(1)
	}
}}

// receive hands over one batch, and reports whether the socket may hold more.
func receive(fd uintptr, handle func([][]byte)) (more bool, err error) {
	b := readBatches.get()
	defer readBatches.put(b)
	n, errno := mmsg(unix.SYS_RECVMMSG, fd, b.headers[:])
	if errno == unix.EAGAIN {
		return false, nil
	}
	if errno != 0 {
		return false, errno
	}
	for i := range n {
		b.packets[i] = b.buffers[i][:b.headers[i].len]
	}
	handle(b.packets[:n])
	return n == batchSize, nil
}

func (c *udpConn) Serve(handle func([][]byte)) error {
	var failed error
	// Returning false waits for the socket's next edge. Returning true after a full batch re-enters
	// Read, which notices a Close that a flood would otherwise starve.
	read := func(fd uintptr) (more bool) {
		more, failed = receive(fd, handle)
		return more || failed != nil
	}
	for failed == nil {
		if err := c.raw.Read(read); errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("read %v: %w", c.conn.LocalAddr(), failed)
}

type writeBatch struct {
	headers [batchSize]mmsghdr
	vectors [batchSize]unix.Iovec
	names   [batchSize]unix.RawSockaddrInet4
	left    []Datagram
	dropped int
	flush   func(fd uintptr) // write, bound once so that sending does not allocate
}

var writeBatches = freeList[writeBatch]{init: func(b *writeBatch) {
	b.flush = b.write
	for i := range b.headers {
		h := &b.headers[i].hdr
		h.Name, h.Namelen = (*byte)(unsafe.Pointer(&b.names[i])), unix.SizeofSockaddrInet4
		h.Iov = &b.vectors[i]
		h.SetIovlen(1)
	}
}}

func (c *udpConn) Send(batch []Datagram) int { return send(c.raw, batch) }

func send(raw syscall.RawConn, batch []Datagram) int {
	b := writeBatches.get()
	defer writeBatches.put(b)
	b.left, b.dropped = batch, 0
	if err := raw.Control(b.flush); err != nil {
		b.left = nil
		return len(batch)
	}
	return b.dropped
}

func (b *writeBatch) write(fd uintptr) {
	for len(b.left) > 0 {
		n := min(len(b.left), batchSize)
		for i, d := range b.left[:n] {
			to := d.To.AddrPort()
			b.names[i] = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: networkOrder(to.Port()), Addr: to.Addr().As4()}
			b.vectors[i].Base = unsafe.SliceData(d.Data)
			b.vectors[i].SetLen(len(d.Data))
		}
		sent, errno := mmsg(unix.SYS_SENDMMSG, fd, b.headers[:n])
		if errno == unix.EAGAIN {
			sent, errno = sendAside(fd, b.headers[:n])
		}
		if errno != 0 {
			// The error belongs to the first datagram alone, which may have an unreachable address.
			sent = 1
			b.dropped++
		}
		b.left = b.left[sent:]
	}
	b.left = nil
}

// sendAside sends from a throwaway socket on the address of a full one. Datagrams that wait for a dead
// neighbour's ARP reply count against their socket for seconds, so a dead rack would otherwise silence a
// node. The kernel bounds what waits for each neighbour, and no receiver looks at the source port.
func sendAside(full uintptr, headers []mmsghdr) (int, unix.Errno) {
	name, _ := unix.Getsockname(int(full))
	local, ok := name.(*unix.SockaddrInet4)
	if !ok {
		return 0, unix.EAGAIN
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, unix.EAGAIN
	}
	defer func() { _ = unix.Close(fd) }()
	if unix.Bind(fd, &unix.SockaddrInet4{Addr: local.Addr}) != nil {
		return 0, unix.EAGAIN
	}
	return mmsg(unix.SYS_SENDMMSG, uintptr(fd), headers)
}

func networkOrder(port uint16) uint16 {
	if cpu.IsBigEndian {
		return port
	}
	return bits.ReverseBytes16(port)
}

// freeList differs from sync.Pool in surviving collections, so a packet never waits for a new buffer.
type freeList[T any] struct {
	init func(*T)
	mu   sync.Mutex
	free []*T
}

func (f *freeList[T]) get() *T {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := len(f.free); n > 0 {
		v := f.free[n-1]
		f.free = f.free[:n-1]
		return v
	}
	v := new(T)
	f.init(v)
	return v
}

func (f *freeList[T]) put(v *T) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.free = append(f.free, v)
}
