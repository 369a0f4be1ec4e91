package tcpstate

import (
	"bytes"
	"errors"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/mover/tcprepair"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A stack is a namespace and its device. It implements Kernel.
type stack struct {
	pathWaits atomic.Bool // the agent still has all that the task has sent

	netns.Attachment
	namespace *os.File
	tun       int

	mu     sync.Mutex
	resent [][]byte // by the Watch
}

const offloadHeader = 10

func (s *stack) Index() int { return s.Identity.Index }

func (s *stack) Settled(peers []netip.Addr) map[netip.Addr]time.Time {
	settled, upTo := map[netip.Addr]time.Time{}, time.Now()
	if s.pathWaits.Load() {
		upTo = time.Time{}
	}
	for _, peer := range peers {
		settled[peer] = upTo
	}
	return settled
}

func (*stack) IPv4() *ipv4.Stack { return nil }

func (s *stack) Inject(packet []byte) error {
	_, err := unix.Write(s.tun, append(make([]byte, offloadHeader), packet...))
	return err
}

func (s *stack) Drain(patience time.Duration, take func([]byte) bool) error {
	for deadline, buf := time.Now().Add(patience), make([]byte, 2048); ; {
		n, err := unix.Read(s.tun, buf)
		switch {
		case errors.Is(err, unix.EAGAIN) && time.Now().Before(deadline):
			time.Sleep(50 * time.Microsecond)
		case errors.Is(err, unix.EAGAIN):
			return nil
		case err != nil || !take(buf[offloadHeader:n]):
			return err
		default:
			deadline = time.Time{}
		}
	}
}

func (s *stack) Send(packets [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.resent = append(s.resent, packets...)
}

func (s *stack) Inside(f func() error) error { return netns.Inside(s.namespace, f) }

// A task has one listener, and a mover as plain as CRIU, which carries the sockets that have descriptors.
type task struct {
	*stack
	t              testing.TB
	id             addr.ID
	watch          *Watch
	backlog        int
	timeless       bool // see stopTimers
	listener       int
	moved, aborted int
	sockets        []*int
	wire           [][]byte // what it has sent, and the other task has yet to get
}

const port = 7

func newTasks(t testing.TB, backlog int) (a, b *task) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces and TUN devices need root")
	}
	a, b = &task{t: t, id: 1, backlog: backlog}, &task{t: t, id: 2, backlog: backlog}
	for _, k := range []*task{a, b} {
		k.start()
		t.Cleanup(func() { k.end() })
	}
	return a, b
}

// start gives the task a new namespace.
func (k *task) start() {
	namespace, err := netns.Create()
	if err != nil {
		k.t.Skip(err)
	}
	a := must(must(records.Open(k.t.TempDir())).Attach(netns.Attachment{ID: k.id, Namespace: netns.PathOf(namespace), Device: netns.DefaultDevice}))
	k.stack, k.watch = &stack{Attachment: a, namespace: namespace, tun: must(a.OpenDevice())}, NewWatch(k.id)
	k.watch.Attach(k.stack)
	if k.timeless {
		k.stopTimers()
	}
	k.listener = k.socket()
	must(0, errors.Join(unix.SetNonblock(k.tun, true), unix.Bind(k.listener, &unix.SockaddrInet6{Port: port}), unix.Listen(k.listener, k.backlog)))
}

// stopTimers keeps the kernel from repeating a segment by itself, here and after each move. Its probe for a lost tail
// comes within milliseconds, so a test that counts segments would race it.
func (k *task) stopTimers() {
	k.timeless = true
	must(0, k.Inside(func() error {
		for _, route := range must(netlink.RouteList(must(netlink.LinkByName(k.Device)), netlink.FAMILY_V6)) {
			route.RtoMin, route.RtoMinLock = int(time.Minute.Milliseconds()), true
			must(0, netlink.RouteReplace(&route))
		}
		return os.WriteFile("/proc/sys/net/ipv4/tcp_early_retrans", []byte("0"), 0)
	}))
}

func (k *task) end() {
	k.watch.Attach(nil)
	for _, fd := range k.sockets {
		must(0, tcprepair.Drop(*fd))
	}
	must(0, errors.Join(unix.Close(k.listener), unix.Close(k.tun), k.namespace.Close()))
}

func (k *task) socket() (fd int) {
	must(0, k.Inside(func() (err error) {
		fd, err = unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
		return err
	}))
	must(0, unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_NODELAY, 1))
	return fd
}

func (k *task) dial(to *task) *int {
	fd := k.socket()
	if err := unix.Connect(fd, &unix.SockaddrInet6{Addr: to.id.Addr().As16(), Port: port}); !errors.Is(err, unix.EINPROGRESS) {
		panic(err)
	}
	k.sockets = append(k.sockets, &fd)
	return &fd
}

// accept returns nil if no connection waits.
func (k *task) accept() *int {
	fd, _, err := unix.Accept4(k.listener, unix.SOCK_NONBLOCK)
	if err != nil {
		return nil
	}
	k.sockets = append(k.sockets, &fd)
	return &fd
}

func (k *task) close(fd *int) {
	k.sockets = slices.DeleteFunc(k.sockets, func(s *int) bool { return s == fd })
	must(0, unix.Close(*fd))
}

func (k *task) send(packets ...[]byte) {
	for _, p := range packets {
		if k.watch.Sent(p) {
			k.wire = append(k.wire, slices.Clone(p))
		}
	}
}

// emit puts what the kernel has sent on the wire.
func (k *task) emit() {
	k.mu.Lock()
	resent := k.resent
	k.resent = nil
	k.mu.Unlock()
	k.send(resent...)
	must(0, k.Drain(0, func(p []byte) bool {
		k.send(p)
		return true
	}))
}

// deliver gives the other task up to n packets from the wire.
func (k *task) deliver(to *task, n int) {
	n = min(n, len(k.wire))
	for _, p := range k.wire[:n] {
		if to.watch.Received(p) {
			must(0, to.Inject(p))
		}
	}
	k.wire = k.wire[n:]
}

func exchange(a, b *task) {
	a.emit()
	a.deliver(b, len(a.wire))
	b.emit()
	b.deliver(a, len(b.wire))
}

func (k *task) dump() (sockets []tcprepair.Socket) {
	for _, fd := range k.sockets {
		sockets = append(sockets, must(tcprepair.Dump(*fd)))
	}
	return sockets
}

func (k *task) restore(sockets []tcprepair.Socket) {
	must(0, k.Inside(func() error {
		for i, s := range sockets {
			*k.sockets[i] = must(s.Restore())
		}
		return nil
	}))
}

// freeze returns the sockets' states and the TCP state, and whether the move may go on.
func (k *task) freeze() (sockets []tcprepair.Socket, l *State, ok bool) {
	k.watch.Freeze()
	sockets = k.dump()
	l, err := k.watch.Gather(new(journal))
	if err != nil && !errors.Is(err, errUnseenData) { // which Prepare makes rare
		panic(err)
	}
	return sockets, l, err == nil
}

func (k *task) abort() {
	_, l, _ := k.freeze()
	k.thaw(l.Tail())
}

// A journal's agent dies after some writes.
type journal struct {
	bytes.Buffer
	life int
}

func (j *journal) Write(p []byte) (int, error) {
	if j.life--; j.life == 0 {
		j.Buffer.Write(p[:len(p)/2])
		runtime.Goexit()
	}
	return j.Buffer.Write(p)
}

func (j *journal) Clear() error {
	if j.life > 0 {
		runtime.Goexit()
	}
	j.Reset()
	return nil
}

// crash ends the agent during a gather, at one of its writes or after the last. The next finds the device empty.
func (k *task) crash(atWrite int) {
	j, died := &journal{life: atWrite}, make(chan struct{})
	go func() {
		defer close(died)
		_, _ = k.watch.Gather(j)
	}()
	<-died
	must(0, k.Drain(0, func([]byte) bool { return true }))
	k.watch.Attach(k.stack)
	k.thaw(must(k.watch.Mend(j.Bytes())))
}

func (k *task) thaw(packets [][]byte) {
	k.watch.Thaw()
	k.send(packets...)
}

// move reports whether it committed.
func (k *task) move() bool {
	peers := k.watch.NewPeers()
	sockets, l, ok := k.freeze()
	if !ok {
		k.aborted++
		k.thaw(l.Tail())
		return false
	}
	k.moved++
	k.end()
	k.start()
	must(0, k.watch.Introduce(must(ReadPeers(bytes.NewReader(peers.Append(nil))))))
	k.restore(sockets)
	k.thaw(must(k.watch.Unpack(must(Parse(l.Append(nil))))))
	return true
}
