package tcpload

import (
	"errors"
	"net/netip"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/load"
	"perch.example/perch/mover"
	"perch.example/perch/mover/tcprepair"
)

// port is where every task listens.
const port = 7

// task is one copy of a task.
type task struct {
	host      *Host
	id        addr.ID
	namespace *mover.Namespace
	life      load.Life

	running  bool
	whole    bool // it was created here, or its state has arrived
	listener int  // or -1
	conns    map[*conn]struct{}
	senders  map[uint32]*sender // by slot

	blanks      []tcprepair.Blank // for Restore to fill
	blanksTaken atomic.Int32
}

// newTask makes an empty namespace.
func (h *Host) newTask(id addr.ID) (*task, error) {
	namespace, err := h.newNamespace(id)
	if err != nil {
		return nil, err
	}
	t := &task{host: h, id: id, namespace: namespace, listener: -1, conns: map[*conn]struct{}{}, senders: map[uint32]*sender{}}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tasks[id] = t
	return t, nil
}

// mark records a step in the life of this copy.
func (t *task) mark(kind history.Kind) {
	t.host.journal.Append(history.Record{Kind: kind, Task: t.id, Value: uint64(t.life.Arrivals)})
}

// socket makes a TCP socket in the task's namespace, with the kernel's default settings.
func (t *task) socket() (fd int, err error) {
	err = t.namespace.Do(func() error {
		fd, err = newSocket()
		return err
	})
	return fd, err
}

func newSocket() (int, error) {
	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP)
	return fd, os.NewSyscallError("socket", err)
}

func address(id addr.ID) unix.Sockaddr {
	return &unix.SockaddrInet6{Addr: id.Addr().As16(), Port: port}
}

// makeListener runs in the task's namespace, and makes a socket for listen.
func (t *task) makeListener() error {
	fd, err := newSocket()
	if err != nil {
		return err
	}
	h := t.host
	h.mu.Lock()
	defer h.mu.Unlock()
	t.listener = fd
	h.own(fd, t)
	return nil
}

// listen is for a task that is not running yet.
func (t *task) listen() error {
	h, fd := t.host, t.listener
	return errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		os.NewSyscallError("bind", unix.Bind(fd, address(t.id))), os.NewSyscallError("listen", unix.Listen(fd, unix.SOMAXCONN)), h.events.watch(fd))
}

func (t *task) run() {
	t.running, t.whole = true, true
	t.mark(history.Resumed)
	t.host.wake(t)
}

// wake catches up with all that happened while the task did not run.
func (t *task) wake() {
	t.ready(0)
	for c := range t.conns {
		c.ready(0)
	}
	for _, s := range t.senders {
		s.play()
	}
}

// ready accepts connections. One that cannot be accepted shows as a loss.
func (t *task) ready(uint32) {
	for t.running {
		fd, from, err := unix.Accept4(t.listener, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		if errors.Is(err, unix.ECONNABORTED) || errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			return
		}
		peer, _ := addr.IDFrom(netip.AddrFrom16(from.(*unix.SockaddrInet6).Addr)) // a wrong one fails every message's check
		c := &conn{task: t, fd: fd, connState: connState{Peer: peer}}
		if err := c.enrol(); err != nil {
			c.close()
		}
	}
}

// restore enters the task's namespace only if it must, since that takes another thread, which may have to wait for a core.
func (t *task) restore(s *tcprepair.Socket) (fd int, err error) {
	i := int(t.blanksTaken.Add(1)) - 1
	if i < len(t.blanks) && !s.Ending() {
		return t.blanks[i].FD, s.RestoreInto(t.blanks[i])
	}
	err = t.namespace.Do(func() (err error) {
		var b tcprepair.Blank
		if i < len(t.blanks) {
			b = t.blanks[i]
		} else if b, err = t.host.blank(); err != nil { // the task has opened connections since they were counted
			return err
		}
		fd = b.FD
		return s.RestoreInto(b)
	})
	return fd, err
}

func (t *task) closeBlanks() {
	for _, b := range t.blanks[min(int(t.blanksTaken.Load()), len(t.blanks)):] {
		_ = unix.Close(b.FD) // a socket's close cannot fail
	}
	t.blanks = nil
}
