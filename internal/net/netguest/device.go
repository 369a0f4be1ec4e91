package netguest

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/base/pace"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/node/loop"
)

// device is an open TUN device. Its task's lane reads and writes it.
type device struct {
	netns.Attachment
	owner
	tun
	namespace *os.File     // whatever becomes of its path
	stack     *ipv4.Stack  // nil if it has no IPv4
	index     int          // in its namespace, if it has a stack
	unkeep    func()       // ends the keeping of its routes, likewise
	widener   ipv4.Widener // belongs to whoever reads the device

	// These belong to the lane.
	watch     *loop.Watch // nil while it is paused
	rest      timer.Timer // pending in the place of watch, while the task's flood is held back
	turned    time.Time   // when it last had a turn
	behind    unread
	given     int            // packets written since its last turn
	gone      bool           // it has been closed, or is about to be
	explained pace.Allowance // of ICMP errors
	sorter    ipv4.Sorter

	offLoop sync.RWMutex // keeps fd open for its users off the loop
	closed  bool
}

// owner is what a device needs of its guest.
type owner struct {
	runtime *Runtime
	port    *agent.Port
	tap     *tap
	aliases *ipv4.Aliases
	removed func(*device) // called on the loop if the device is deleted from its namespace
	dropped func()        // counts a packet for the task
}

// newDevice takes over fd, even if it fails.
func newDevice(o owner, a netns.Attachment, fd int) (*device, error) {
	t, err := newTUN(fd)
	d := &device{Attachment: a, owner: o, tun: t}
	namespace := -1
	if err == nil {
		namespace, err = unix.IoctlRetInt(fd, unix.TUNGETDEVNETNS)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("set up device %s: %w", a.Device, err), unix.Close(fd))
	}
	d.namespace = os.NewFile(uintptr(namespace), "namespace")
	if err := d.openStack(); err != nil {
		return nil, errors.Join(fmt.Errorf("set up IPv4: %w", err), d.stack.Close(), d.namespace.Close(), unix.Close(fd))
	}
	return d, nil
}

// close stops the flow and releases the descriptor, off the loop.
func (d *device) close() error {
	d.runtime.cfg.Enter(func(time.Time) {
		d.pause()
		d.gone = true
	})
	d.offLoop.Lock()
	defer d.offLoop.Unlock()
	if d.closed {
		return nil
	}
	if d.closed = true; d.unkeep != nil {
		d.unkeep()
	}
	return errors.Join(d.stack.Close(), d.namespace.Close(), unix.Close(d.fd))
}

// use runs f while the descriptor is open.
func (d *device) use(f func() error) error {
	d.offLoop.RLock()
	defer d.offLoop.RUnlock()
	if d.closed {
		return os.ErrClosed
	}
	return f()
}

// descriptor returns a second descriptor of the device, for newDevice in another agent.
func (d *device) descriptor() (fd int, err error) {
	err = d.use(func() (err error) {
		fd, err = unix.FcntlInt(uintptr(d.fd), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	return fd, err
}

// inject hands a paused device's kernel an IPv6 packet, off the loop. The tap does not see it. The kernel's
// answer is queued by the time that it returns.
func (d *device) inject(packet []byte) error {
	return d.use(func() error {
		frame := append(make([]byte, offloadSize, offloadSize+len(packet)), packet...)
		_, err := unix.Write(d.fd, frame[:offloadSize+len(d.asWanted(frame[offloadSize:]))])
		return os.NewSyscallError("write", err)
	})
}

var drainFrames = sync.Pool{New: func() any { return new(frame) }}

// drain reads a paused device dry, off the loop, and waits up to patience for the first packet. take gets IPv6
// packets as they would be sent, which it must not keep, and returns false to stop early. The tap does not see them.
func (d *device) drain(patience time.Duration, take func(packet []byte) bool) error {
	f := drainFrames.Get().(*frame)
	defer drainFrames.Put(f)
	for more := true; more; patience = 0 {
		var packet []byte
		err := d.use(func() error {
			d.await(patience)
			var errno unix.Errno
			if packet, errno = d.read(f); errno == unix.EAGAIN || errno == unix.EBADFD || errno == errHeld {
				return errno
			}
			return nil
		})
		if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EBADFD) {
			return nil
		} else if errors.Is(err, errHeld) {
			continue
		} else if err != nil {
			return err
		}
		if why := split(packet, f.offload, false, func(p []byte, _ bool) { more = take(p) && more }); why != dropNone {
			d.runtime.drop(why)
		}
	}
	return nil
}

// await returns once a packet is queued, or patience has run out.
func (d *device) await(patience time.Duration) {
	if patience <= 0 {
		return
	}
	limit, fds := unix.NsecToTimespec(int64(patience)), []unix.PollFd{{Fd: int32(d.fd), Events: unix.POLLIN}}
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Ppoll(fds, &limit, nil) // which counts the limit down
	}
}
