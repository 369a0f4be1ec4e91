package transport

import (
	"errors"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A doorbell tells a goroutine that its socket has something to read. It is an epoll instance for that
// one socket, which Go's poller watches in the socket's place.
//
// Go's poller would also ask when the socket can be written to, and the kernel says so after every
// datagram sent. Each time it wakes a thread for nothing, under a lock that the whole process shares.
type doorbell struct {
	file   *os.File
	socket int
	closed atomic.Bool
}

func newDoorbell(socket int) (*doorbell, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = errors.Join(unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN}), unix.SetNonblock(fd, true))
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return &doorbell{file: os.NewFile(uintptr(fd), "epoll"), socket: socket}, nil
}

// serve calls read whenever there may be something to read, and again for as long as it reports more.
// It returns nil once the doorbell is closed.
func (d *doorbell) serve(read func(socket uintptr) (more bool, err error)) error {
	raw, err := d.file.SyscallConn()
	var muted bool
	var failed error
	// Returning false waits for the next ring. Returning true re-enters Read, which notices a close that a
	// flood would otherwise starve.
	step := func(fd uintptr) bool {
		var more bool
		if more, failed = read(uintptr(d.socket)); failed == nil && more != muted {
			// A reader with a backlog needs no ring for each arrival. Unmuting does not ring for one that slipped
			// in if the socket is still on the kernel's ready list, so it is read once more.
			event := unix.EpollEvent{Events: unix.EPOLLIN}
			if muted = more; muted {
				event.Events = 0
			}
			failed = unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, d.socket, &event)
			return true
		}
		return more || failed != nil
	}
	for err == nil && failed == nil {
		err = raw.Read(step)
	}
	if d.closed.Load() {
		return nil
	}
	return errors.Join(err, failed)
}

func (d *doorbell) close() error {
	d.closed.Store(true)
	return d.file.Close()
}
