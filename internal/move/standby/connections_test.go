//go:build amd64

package standby

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

// A puppet is testdata/puppet.c, which makes the calls that a test gives it.
type puppet struct{ *task }

const puppetBuffer = 0x10000000

func startPuppet(t *testing.T, program string) puppet {
	p := puppet{start(t, program)}
	p.source.BeforeRepair = func() error { return nil }
	p.call(unix.SYS_GETPID)
	return p
}

func (p puppet) call(number int, args ...int) int {
	p.Helper()
	result := must(strconv.Atoi(p.exchange(p.clients[0], strings.Trim(fmt.Sprint(append([]int{number}, args...)), "[]")+"\n")))
	if result < 0 {
		p.Fatalf("call %d%v gave %v", number, args, unix.Errno(-result))
	}
	return result
}

// place returns the puppet's address of some bytes, which last until the next place.
func (p puppet) place(data []byte) int {
	memory := must(os.OpenFile(procPath(p.pid, "mem"), os.O_WRONLY, 0))
	defer memory.Close()
	must(memory.WriteAt(data, puppetBuffer))
	return puppetBuffer
}

// with lends f one of the puppet's descriptors.
func (p puppet) with(fd int, f func(own int)) {
	pidfd := must(unix.PidfdOpen(p.pid, 0))
	defer closeDescriptor(pidfd)
	check(borrow(pidfd, fd, func(own int) error {
		f(own)
		return nil
	}))
}

func (p puppet) record(fd int) fileRecord {
	all := must(peek.OfProcess[fileRecord](p.engine.files, p.pid))
	return all[slices.IndexFunc(all, func(r fileRecord) bool { return r.fd() == fd })]
}

// listen takes the address at which clients are to reach the listener. A mapped one gives a socket of IPv6.
func (p puppet) listen(at netip.AddrPort) int {
	family, name := sockaddrOf(at)
	fd := p.call(unix.SYS_SOCKET, family, unix.SOCK_STREAM)
	p.with(fd, func(own int) { check(errors.Join(unix.Bind(own, name), unix.Listen(own, 16))) })
	return fd
}

func (p puppet) accept(listener int, at netip.AddrPort) (fd int, client *os.File) {
	client = must(p.network.dial(netip.AddrPortFrom(at.Addr().Unmap(), at.Port())))
	p.Cleanup(func() { client.Close() })
	check(client.SetDeadline(time.Now().Add(eventTimeout)))
	return p.call(unix.SYS_ACCEPT4, listener, 0, 0, unix.SOCK_NONBLOCK), client
}

// A conversation is one connection of a puppet's, and what each end has yet to read.
type conversation struct {
	puppet
	fd                       int
	client                   *os.File
	toTask, toClient         []byte
	taskClosed, clientClosed bool
	// failure is what the task's next write must give.
	failure error
}

func (c *conversation) await(what string, holds func(r *socketRecord) bool) {
	c.Helper()
	eventually(c, what, func() bool { return holds(new(c.record(c.fd).Socket)) })
}

func (c *conversation) awaitState(state uint64) {
	c.Helper()
	c.await(fmt.Sprint("the connection is in state ", state), func(r *socketRecord) bool { return r.State == state })
}

// fill writes until a socket takes no more, and returns what it took.
func fill(fd int) (written []byte) {
	check(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 100<<10))
	for {
		chunk := fmt.Appendf(nil, "%4095d\n", len(written))
		n, err := unix.Write(fd, chunk)
		if errors.Is(err, unix.EAGAIN) {
			return written
		}
		written = append(written, chunk[:must(n, err)]...)
	}
}

func (c *conversation) clientSends() {
	c.toTask = append(c.toTask, "unread"...)
	must(c.client.WriteString("unread"))
	c.await("the data has arrived", func(r *socketRecord) bool {
		return int(uint32(r.Connection.Received-r.Connection.Read)) == len(c.toTask)
	})
}

func (c *conversation) clientFloods() {
	c.toTask = append(c.toTask, fill(descriptorOf(c.client))...)
	c.await("some has arrived", func(r *socketRecord) bool { return r.Connection.Received != r.Connection.Read })
}

// taskFloods leaves the task with data that it cannot send.
func (c *conversation) taskFloods() {
	c.await("the client's window has closed", func(r *socketRecord) bool {
		c.with(c.fd, func(own int) { c.toClient = append(c.toClient, fill(own)...) })
		return r.Connection.SendWindow == 0
	})
}

// taskSendsUnheard leaves the task with data that it has sent, and for which it has no acknowledgement.
func (c *conversation) taskSendsUnheard() {
	c.toClient = append(c.toClient, "unheard"...)
	c.whileStopped = func() {
		c.network.hold()
		c.with(c.fd, func(own int) { must(unix.Write(own, []byte("unheard"))) })
	}
}

func (c *conversation) clientCloses() {
	c.clientClosed = true
	check(unix.Shutdown(descriptorOf(c.client), unix.SHUT_WR))
	c.await("the close has arrived", func(r *socketRecord) bool { return r.Shutdown&1 != 0 })
}

func (c *conversation) taskCloses() {
	c.taskClosed = true
	c.call(unix.SYS_SHUTDOWN, c.fd, unix.SHUT_WR)
}

func (c *conversation) clientResets(failure error) {
	c.failure = failure
	check(errors.Join(unix.SetsockoptLinger(descriptorOf(c.client), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}), c.client.Close()))
	c.awaitState(unix.BPF_TCP_CLOSE)
}

// finish has each end that still can say a last word, and checks all that both then read.
func (c *conversation) finish() {
	var task *os.File
	c.with(c.fd, func(own int) {
		task = os.NewFile(uintptr(must(unix.FcntlInt(uintptr(own), unix.F_DUPFD_CLOEXEC, 0))), "task")
	})
	defer task.Close()
	if c.failure != nil {
		if _, err := unix.SendmsgN(descriptorOf(task), []byte("x"), nil, nil, unix.MSG_NOSIGNAL); !errors.Is(err, c.failure) {
			c.Errorf("a write gives %v, and not %v", err, c.failure)
		}
		return
	}
	check(task.SetDeadline(time.Now().Add(eventTimeout)))
	hear := func(from, to *os.File, isClosed bool, want []byte) {
		said := make(chan error, 1)
		if isClosed {
			said <- nil
		} else {
			want = append(want, "last"...)
			go func() {
				_, err := from.WriteString("last")
				said <- errors.Join(err, unix.Shutdown(descriptorOf(from), unix.SHUT_WR))
			}()
		}
		got, err := io.ReadAll(to)
		if err := errors.Join(err, <-said); err != nil || !bytes.Equal(got, want) {
			c.Errorf("the %s read %d bytes, and not its %d: %v", to.Name(), len(got), len(want), err)
		}
	}
	hear(task, c.client, c.taskClosed, c.toClient)
	hear(c.client, task, c.clientClosed, c.toTask)
}

var connectionStates = map[string]func(c *conversation){
	"idle":    func(*conversation) {},
	"unread":  (*conversation).clientSends,
	"unheard": (*conversation).taskSendsUnheard,
	"full": func(c *conversation) {
		c.clientFloods()
		c.taskFloods()
	},
	"peer closed": func(c *conversation) {
		c.clientSends()
		c.clientCloses()
	},
	"end was read": func(c *conversation) {
		c.clientCloses()
		c.call(unix.SYS_READ, c.fd, puppetBuffer, 1)
	},
	"closed": func(c *conversation) {
		c.taskCloses()
		c.awaitState(unix.BPF_TCP_FIN_WAIT2)
	},
	"closed behind data": func(c *conversation) {
		c.taskFloods()
		c.taskCloses()
	},
	"last acknowledgement": func(c *conversation) {
		c.taskFloods()
		c.clientCloses()
		c.taskCloses()
	},
	"finished": func(c *conversation) {
		c.clientSends()
		c.clientCloses()
		c.taskCloses()
		c.awaitState(unix.BPF_TCP_CLOSE)
	},
	"reset": func(c *conversation) { c.clientResets(unix.ECONNRESET) },
	"reset after its close": func(c *conversation) {
		c.clientCloses()
		c.clientResets(unix.EPIPE)
	},
	"reset and told": func(c *conversation) {
		c.clientResets(unix.EPIPE)
		c.with(c.fd, func(own int) { must(unix.GetsockoptInt(own, unix.SOL_SOCKET, unix.SO_ERROR)) })
	},
	"shut for reading": func(c *conversation) {
		c.call(unix.SYS_SHUTDOWN, c.fd, unix.SHUT_RD)
		c.clientClosed = true
	},
}

// Each state comes about before the rounds, and in a second connection after them. A second move finds what the first has made.
func TestAConnectionIsCarriedInEveryState(t *testing.T) {
	program := compile(t, "puppet")
	for name, enter := range connectionStates {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPuppet(t, program)
			var early, late []*conversation
			for i, address := range []netip.Addr{task6, task4, netip.AddrFrom16(task4.As16())} {
				at := netip.AddrPortFrom(address, uint16(8000+i))
				listener := p.listen(at)
				for _, list := range []*[]*conversation{&early, &late} {
					c := &conversation{puppet: p}
					c.fd, c.client = p.accept(listener, at)
					*list = append(*list, c)
				}
			}
			var inFreeze []func()
			enterAll := func(all []*conversation) {
				for _, c := range all {
					p.whileStopped = func() {}
					enter(c)
					inFreeze = append(inFreeze, p.whileStopped)
				}
				p.whileStopped = func() {
					for _, f := range inFreeze {
						f()
					}
				}
			}
			enterAll(early)
			p.beforeFreeze = func() { enterAll(late) }
			p.mustMove()
			p.beforeFreeze, p.whileStopped = nil, nil
			p.mustMove()
			for _, c := range slices.Concat(early, late) {
				c.finish()
			}
		})
	}
}

func TestAConnectionThatIsOpeningIsCarried(t *testing.T) {
	program := compile(t, "puppet")
	for _, peer := range []netip.Addr{client6, client4} {
		p := startPuppet(t, program)
		family, name := sockaddrOf(netip.AddrPortFrom(peer, 9000))
		var listener int
		check(p.network.clients.inside(func() error {
			listener = must(unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
			timeout := unix.NsecToTimeval(int64(eventTimeout))
			return errors.Join(unix.SetsockoptTimeval(listener, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &timeout), unix.Bind(listener, name), unix.Listen(listener, 1))
		}))
		defer closeDescriptor(listener)
		c := &conversation{puppet: p, fd: p.call(unix.SYS_SOCKET, family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK)}
		p.whileStopped = func() {
			p.network.hold()
			p.with(c.fd, func(own int) {
				check(unix.SetsockoptInt(own, unix.SOL_TCP, unix.TCP_MAXSEG, 1000))
				if err := unix.Connect(own, name); !errors.Is(err, unix.EINPROGRESS) {
					t.Fatal("to connect gave", err)
				}
			})
		}
		p.mustMove()
		c.awaitState(unix.BPF_TCP_ESTABLISHED)
		eventually(t, "the peer has the connection", func() bool { return must(unix.GetsockoptTCPInfo(listener, unix.SOL_TCP, unix.TCP_INFO)).Unacked > 0 })
		accepted, _, err := unix.Accept4(listener, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		c.client = os.NewFile(uintptr(must(accepted, err)), "client")
		defer c.client.Close()
		p.whileStopped = nil
		p.mustMove()
		c.finish()
	}
}

// A peer drops every packet whose timestamp is older than one that it has seen.
func TestTimestampsGoOnFromTheSources(t *testing.T) {
	p := startPuppet(t, compile(t, "puppet"))
	at := netip.AddrPortFrom(task6, 8000)
	fd, _ := p.accept(p.listen(at), at)
	read := func() (clock int) {
		p.with(fd, func(own int) { clock = must(unix.GetsockoptInt(own, unix.SOL_TCP, unix.TCP_TIMESTAMP)) })
		return clock
	}
	before := read()
	p.mustMove()
	if passed := time.Duration(int32(read()-before)) * time.Millisecond; passed < 0 || passed > eventTimeout {
		t.Errorf("its clock has moved by %v", passed)
	}
}

// The witness compares each option's member, so a move that is not refused has carried it.
func TestOptionsAreCarriedWheneverTheyAreSet(t *testing.T) {
	timeout := bytesOf(&unix.Timeval{Sec: 3, Usec: 20_000})
	common := []socketOption{
		intOption(unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1), intOption(unix.SOL_TCP, unix.TCP_KEEPCNT, 9), intOption(unix.SOL_TCP, unix.TCP_KEEPIDLE, 15),
		intOption(unix.SOL_TCP, unix.TCP_KEEPINTVL, 75), intOption(unix.SOL_TCP, unix.TCP_NODELAY, 1), intOption(unix.SOL_TCP, unix.TCP_CORK, 1),
		intOption(unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), intOption(unix.SOL_SOCKET, unix.SO_OOBINLINE, 1), intOption(unix.SOL_SOCKET, unix.SO_RCVLOWAT, 9),
		intOption(unix.SOL_SOCKET, unix.SO_MARK, 3), intOption(unix.SOL_IP, unix.IP_TOS, 16), intOption(unix.SOL_SOCKET, unix.SO_PRIORITY, 0),
		intOption(unix.SOL_SOCKET, unix.SO_SNDBUF, 50_000), intOption(unix.SOL_SOCKET, unix.SO_RCVBUF, 60_000), intOption(unix.SOL_IP, unix.IP_TTL, 64),
		intOption(unix.SOL_IP, unix.IP_FREEBIND, 1), intOption(unix.SOL_IP, unix.IP_RECVERR, 1), intOption(unix.SOL_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
		intOption(unix.SOL_IPV6, unix.IPV6_TCLASS, 32), intOption(unix.SOL_IPV6, unix.IPV6_UNICAST_HOPS, 9), intOption(unix.SOL_TCP, unix.TCP_INQ, 1),
		intOption(unix.SOL_TCP, unix.TCP_USER_TIMEOUT, 5000), intOption(unix.SOL_TCP, unix.TCP_SYNCNT, 3), intOption(unix.SOL_TCP, unix.TCP_MAXSEG, 1000),
		intOption(unix.SOL_TCP, unix.TCP_NOTSENT_LOWAT, 9999), intOption(unix.SOL_TCP, unix.TCP_DEFER_ACCEPT, 30),
		{unix.SOL_SOCKET, unix.SO_RCVTIMEO, timeout}, {unix.SOL_SOCKET, unix.SO_SNDTIMEO, timeout}, {unix.SOL_TCP, unix.TCP_CONGESTION, []byte("reno")},
		{unix.SOL_SOCKET, unix.SO_LINGER, bytesOf(&unix.Linger{Onoff: 1, Linger: 5})},
	}
	p := startPuppet(t, compile(t, "puppet"))
	at := netip.AddrPortFrom(task6, 8000)
	listener := p.listen(at) // It lacks SO_REUSEADDR at first, and yet must listen beside its connections.
	c := &conversation{puppet: p}
	c.fd, c.client = p.accept(listener, at)
	unbound := p.call(unix.SYS_SOCKET, unix.AF_INET6, unix.SOCK_STREAM)
	for some := range slices.Chunk(common, 6) {
		p.beforeFreeze = func() {
			for _, fd := range []int{listener, c.fd, unbound} {
				p.with(fd, func(own int) { check(setOptions(own, some)) })
			}
		}
		p.mustMove()
	}
	p.beforeFreeze = func() {
		p.with(listener, func(own int) { check(unix.SetsockoptInt(own, unix.SOL_TCP, unix.TCP_FASTOPEN, 5)) })
		c.clientSends()
	}
	p.mustMove()
	c.finish()
}

// The witness does not compare these.
func TestOptionsThatTheKernelTunesTooAreCarriedIfSetLate(t *testing.T) {
	p := startPuppet(t, compile(t, "puppet"))
	at := netip.AddrPortFrom(task6, 8000)
	listener := p.listen(at)
	idle, _ := p.accept(listener, at)
	settings := map[int][3]int{listener: {unix.SOL_SOCKET, unix.SO_INCOMING_CPU, 1}, idle: {unix.SOL_TCP, unix.TCP_WINDOW_CLAMP, 20_000}}
	p.beforeFreeze = func() {
		for fd, o := range settings {
			p.with(fd, func(own int) { check(unix.SetsockoptInt(own, o[0], o[1], o[2])) })
		}
	}
	p.mustMove()
	for fd, o := range settings {
		p.with(fd, func(own int) {
			if got := must(unix.GetsockoptInt(own, o[0], o[1])); got != o[2] {
				t.Errorf("option %d is %d, and not %d", o[1], got, o[2])
			}
		})
	}
}

func TestAListenerThatChangesLateListensBesideItsConnections(t *testing.T) {
	p := startPuppet(t, compile(t, "puppet"))
	at := netip.AddrPortFrom(task6, 8000)
	listener := p.listen(at)
	p.accept(listener, at)
	p.beforeFreeze = func() { p.call(unix.SYS_LISTEN, listener, 7) }
	p.mustMove()
	p.accept(listener, at)
}

func TestAnOptionThatIsNotCarriedIsRefusedBeforeTheFreeze(t *testing.T) {
	p := startPuppet(t, compile(t, "puppet"))
	p.with(p.listen(netip.AddrPortFrom(task6, 8000)), func(own int) { check(unix.SetsockoptInt(own, unix.SOL_TCP, unix.TCP_SAVE_SYN, 1)) })
	p.beforeFreeze = func() { t.Error("the move came to its freeze") }
	p.mustRefuse("save_syn")
}

func TestADescriptorThatIsReusedLateIsTheNewConnection(t *testing.T) {
	p := startPuppet(t, compile(t, "puppet"))
	at := netip.AddrPortFrom(task6, 8000)
	listener, set := p.listen(at), p.call(unix.SYS_EPOLL_CREATE1)
	old, c := &conversation{puppet: p}, &conversation{puppet: p}
	old.fd, old.client = p.accept(listener, at)
	p.watch(unix.EPOLL_CTL_ADD, set, old.fd, unix.EPOLLIN)
	p.beforeFreeze = func() {
		old.clientResets(nil)
		p.call(unix.SYS_CLOSE, old.fd)
		c.fd, c.client = p.accept(listener, at)
		p.watch(unix.EPOLL_CTL_ADD, set, c.fd, unix.EPOLLIN)
		c.clientSends()
	}
	p.mustMove()
	if got := p.events(set); !slices.Equal(got, []int{old.fd}) {
		t.Errorf("the set reports %v, and not %d", got, old.fd)
	}
	c.finish()
}

func (p puppet) watch(operation, set, fd int, events uint32) {
	p.call(unix.SYS_EPOLL_CTL, set, operation, fd, p.place(bytesOf(&[3]uint32{events, uint32(fd)})))
}

// events returns the descriptors that a wait reports, in order.
func (p puppet) events(set int) (all []int) {
	const size = 12
	raw := make([]byte, size*p.call(unix.SYS_EPOLL_WAIT, set, puppetBuffer, 100, 0))
	memory := must(os.Open(procPath(p.pid, "mem")))
	defer memory.Close()
	must(memory.ReadAt(raw, puppetBuffer))
	for event := range slices.Chunk(raw, size) {
		all = append(all, int(binary.NativeEndian.Uint32(event[4:])))
	}
	slices.Sort(all)
	return all
}

// Each row is played before the rounds, and on a second connection after them.
func TestAWatchReportsJustWhatItWouldHave(t *testing.T) {
	const edges, oneShot = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLET, unix.EPOLLIN | unix.EPOLLONESHOT
	program := compile(t, "puppet")
	for _, row := range []struct {
		name                    string
		events                  uint32
		hasData, isTold         bool
		reports, reportsNewData bool
	}{
		{"a level", unix.EPOLLIN, true, true, true, true},
		{"no level", unix.EPOLLIN, false, true, false, true},
		{"a new edge", edges, true, false, true, true},
		{"an edge that was told", edges, true, true, false, true},
		{"room that was told", edges, false, true, false, true},
		{"a shot that is due", oneShot, true, false, true, false},
		{"a shot that is not due", oneShot, false, true, false, true},
		{"a shot that was fired", oneShot, true, true, false, false},
	} {
		t.Run(row.name, func(t *testing.T) {
			t.Parallel()
			p := startPuppet(t, program)
			at := netip.AddrPortFrom(task6, 8000)
			listener := p.listen(at)
			var all [2]conversation
			var sets [2]int
			for i := range all {
				all[i].puppet, sets[i] = p, p.call(unix.SYS_EPOLL_CREATE1)
				all[i].fd, all[i].client = p.accept(listener, at)
				p.watch(unix.EPOLL_CTL_ADD, sets[i], all[i].fd, edges)
				p.events(sets[i])
			}
			play := func(i int) {
				p.watch(unix.EPOLL_CTL_MOD, sets[i], all[i].fd, row.events)
				if row.hasData {
					all[i].clientSends()
				}
				if row.isTold {
					p.events(sets[i])
				}
			}
			play(0)
			p.beforeFreeze = func() { play(1) }
			p.mustMove()
			for i := range all {
				if got := p.events(sets[i]); len(got) > 0 != row.reports {
					t.Errorf("set %d reports %v", i, got)
				}
				all[i].clientSends()
				if got := p.events(sets[i]); len(got) > 0 != row.reportsNewData {
					t.Errorf("after new data, set %d reports %v", i, got)
				}
			}
		})
	}
}

// A program that connects without waiting, and then makes the socket block, leaves the kernel's note of that call for good.
func TestAConnectThatHasSucceededIsCarried(t *testing.T) {
	program := compile(t, "puppet")
	for _, blocks := range []bool{true, false} {
		t.Run(fmt.Sprint("blocks=", blocks), func(t *testing.T) {
			p := startPuppet(t, program)
			var server int
			check(p.network.clients.inside(func() error {
				server = must(unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
				return errors.Join(unix.Bind(server, &unix.SockaddrInet6{Port: 80}), unix.Listen(server, 1))
			}))
			defer closeDescriptor(server)
			c := &conversation{puppet: p, fd: p.call(unix.SYS_SOCKET, unix.AF_INET6, unix.SOCK_STREAM)}
			to := unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: 80 << 8, Addr: client6.As16()}
			p.with(c.fd, func(own int) { check(unix.SetNonblock(own, !blocks)) })
			connect := fmt.Sprintln(unix.SYS_CONNECT, c.fd, p.place(bytesOf(&to)), unix.SizeofSockaddrInet6)
			if blocks {
				p.beforeFreeze = func() { c.beginHeldConnect(connect) }
				p.whileStopped = func() {
					p.network.connect(p.host)
					c.awaitState(unix.BPF_TCP_ESTABLISHED)
				}
			} else {
				p.exchange(p.clients[0], connect)
				c.awaitState(unix.BPF_TCP_ESTABLISHED)
				p.with(c.fd, func(own int) { check(unix.SetNonblock(own, false)) })
				p.beforeFreeze = func() { p.call(unix.SYS_WRITE, c.fd, p.place([]byte("x")), 1) } // So the freeze reads it.
			}
			p.mustMove()
			if blocks {
				if got := p.exchange(p.clients[0], ""); got != "0" {
					t.Fatalf("the call gave %s", got)
				}
			}
			p.call(unix.SYS_WRITE, c.fd, p.place([]byte("x")), 1)
		})
	}
}

// beginHeldConnect gives the puppet its call, and keeps the handshake from leaving it.
func (c *conversation) beginHeldConnect(line string) {
	c.network.mu.Lock()
	c.network.heard = nil
	c.network.mu.Unlock()
	must(c.clients[0].WriteString(line))
	c.awaitState(unix.BPF_TCP_SYN_SENT)
}
