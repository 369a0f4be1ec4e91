package transport

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// batchSize is the most messages in one system call. A message is a datagram, or a run of them: equal
// datagrams between two sockets, which cross the kernel for about the cost of one and look the same on the wire.
const batchSize = 32

// mmsghdr is the kernel's struct of that name.
type mmsghdr struct {
	hdr unix.Msghdr
	len uint32
}

// A control is a control message of four bytes at most. A message has two at most: the size of its segments, which
// makes it a run, and its IP class.
type control struct {
	hdr  unix.Cmsghdr
	data [4]byte
}

const controlSize = int(unsafe.Sizeof(control{}))

// mmsg calls recvmmsg or sendmmsg raw. They never block, and announcing a system call to the Go
// scheduler would wake its monitor thread for each packet on an otherwise idle host.
func mmsg(trap, fd uintptr, headers []mmsghdr) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
	return int(n), errno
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
