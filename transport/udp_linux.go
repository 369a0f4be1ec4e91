package transport

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

// backlogAfter full reads in a row show that a socket's reader is not keeping up.
const backlogAfter = 4

// udpConn is a socket that Go's poller watches through a second descriptor. That one is closed while the reader
// has a backlog, since the kernel would tell the poller of each datagram, coming or going, for a sixth of its time
// and under a lock that the whole process shares.
type udpConn struct {
	*Socket
	closed  atomic.Bool
	watched atomic.Pointer[os.File]
}

func (osNetwork) ListenPacket(l addr.Locator) (PacketConn, error) {
	socket, err := OpenSocket(l)
	if err != nil {
		return nil, err
	}
	c, err := watchSocket(socket)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return c, nil
}

func watchSocket(socket *Socket) (PacketConn, error) {
	c := &udpConn{Socket: socket}
	if err := c.watch(); err != nil {
		return nil, fmt.Errorf("watch socket %v: %w", socket.at, err)
	}
	return c, nil
}

func (c *udpConn) watch() (err error) {
	var second int
	failed := c.raw.Control(func(fd uintptr) {
		if err = unix.SetNonblock(int(fd), true); err == nil { // which is what puts a new File in the poller
			second, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	if err = errors.Join(err, failed); err == nil {
		c.watched.Store(os.NewFile(uintptr(second), "udp"))
	}
	return err
}

func (c *udpConn) unwatch() error {
	if file := c.watched.Swap(nil); file != nil {
		return file.Close()
	}
	return nil
}

func (c *udpConn) Serve(take func([][]byte)) (err error) {
	handle := func(batch [][]byte, _ bool) { take(batch) }
	for err == nil && !c.closed.Load() {
		if c.watched.Load() != nil || c.watch() == nil {
			err = errors.Join(c.awaitBacklog(handle), c.unwatch())
		} else {
			time.Sleep(time.Millisecond) // the process is out of descriptors, which must not stop its traffic
		}
		if err == nil {
			err = c.workOff(handle)
		}
	}
	if c.closed.Load() {
		return c.unwatch()
	}
	return fmt.Errorf("read %v: %w", c.at, err)
}

func (c *udpConn) awaitBacklog(handle func([][]byte, bool)) (failed error) {
	raw, err := c.watched.Load().SyscallConn()
	if err != nil || c.closed.Load() { // Close may have come too early to see this descriptor
		return err
	}
	err = raw.Read(func(fd uintptr) bool { // returning false waits for the socket's next edge
		more := true
		for i := 0; i < backlogAfter && more; i++ {
			more, failed = receive(fd, &c.arrived, handle)
		}
		return more || failed != nil
	})
	return errors.Join(err, failed)
}

func (c *udpConn) workOff(handle func([][]byte, bool)) (failed error) {
	err := c.raw.Control(func(fd uintptr) {
		for more := true; more && !c.closed.Load(); {
			more, failed = receive(fd, &c.arrived, handle)
		}
	})
	return errors.Join(err, failed)
}

func (c *udpConn) Close() error {
	c.closed.Store(true)
	return errors.Join(c.unwatch(), c.Socket.Close())
}
