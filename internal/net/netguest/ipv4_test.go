package netguest

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/tcpstate"
)

// A wired task has a real namespace and device, whose packets the test passes to its peer's.
type wired struct {
	*device
	t    *testing.T
	ns   *netns.Private
	peer *wired
}

func wiredTask(t *testing.T, id addr.ID) *wired {
	d, ns := pausedDevice(t, id)
	d.tap.Attach(kernel{d})
	t.Cleanup(func() { d.tap.Attach(nil) })
	return &wired{device: d, t: t, ns: ns}
}

func wiredPair(t *testing.T) (a, b *wired) {
	a, b = wiredTask(t, self), wiredTask(t, peer)
	a.peer, b.peer = b, a
	return a, b
}

func (w *wired) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *wired) receive(packets ...[]byte) {
	f := new(frame)
	for _, p := range packets {
		if size := copy(f.packet[:], p); w.tap.received(f.packet[:size]) {
			w.give(f, size)
		}
	}
}

func (w *wired) sent() (packets [][]byte) {
	w.check(w.drain(time.Millisecond, func(p []byte) bool {
		w.tap.sent(p)
		packets = append(packets, bytes.Clone(p))
		return true
	}))
	return packets
}

// until passes packets both ways for as long as a call would block.
func (w *wired) until(call func() error) {
	w.t.Helper()
	err := error(unix.EAGAIN)
	for deadline := time.Now().Add(20 * time.Second); errors.Is(err, unix.EAGAIN) && time.Now().Before(deadline); err = call() {
		w.peer.receive(w.sent()...)
		w.receive(w.peer.sent()...)
	}
	w.check(err)
}

// socket returns one of a single family, which the caller must close. device may be empty.
func (w *wired) socket(family, kind, port int, device string) (fd int) {
	w.check(w.ns.Do(func() (err error) {
		fd, err = unix.Socket(family, kind|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		return err
	}))
	anywhere := netip.IPv4Unspecified()
	if w.check(unix.BindToDevice(fd, device)); family == unix.AF_INET6 {
		anywhere = netip.IPv6Unspecified()
		w.check(unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_V6ONLY, 1))
	}
	w.check(unix.Bind(fd, sockaddr(anywhere, port)))
	return fd
}

func (w *wired) keep(fd int) int {
	w.t.Cleanup(func() { _ = unix.Close(fd) })
	return fd
}

func sockaddr(a netip.Addr, port int) unix.Sockaddr {
	if a.Is4() {
		return &unix.SockaddrInet4{Addr: a.As4(), Port: port}
	}
	return &unix.SockaddrInet6{Addr: a.As16(), Port: port}
}

const serverPort, clientPort = 7, 40000

func (w *wired) serve(family, kind int, device string) int {
	fd := w.keep(w.socket(family, kind, serverPort, device))
	if kind == unix.SOCK_STREAM {
		w.check(unix.Listen(fd, 8))
	}
	return fd
}

func (w *wired) dial(family, kind int) int {
	fd, to := w.keep(w.socket(family, kind, clientPort, "")), w.peer.ID.Addr()
	if family == unix.AF_INET {
		to = w.aliases.Show(to)
	}
	if err := unix.Connect(fd, sockaddr(to, serverPort)); !errors.Is(err, unix.EINPROGRESS) {
		w.check(err)
	}
	return fd
}

func (w *wired) accept(listener int) (fd int) {
	w.t.Helper()
	w.until(func() (err error) {
		fd, _, err = unix.Accept4(listener, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		return err
	})
	return fd
}

func (w *wired) say(fd int, text string, to unix.Sockaddr) {
	w.t.Helper()
	w.until(func() error { return unix.Sendmsg(fd, []byte(text), nil, to, unix.MSG_NOSIGNAL) })
}

func (w *wired) hear(fd int) (text string, from unix.Sockaddr) {
	w.t.Helper()
	n, b := 0, make([]byte, 1<<16)
	w.until(func() (err error) {
		n, from, err = unix.Recvfrom(fd, b, 0)
		return err
	})
	return string(b[:n]), from
}

// echo has one of the task's sockets ask one of its peer's, and checks the answer.
func (w *wired) echo(mine, theirs int) {
	w.t.Helper()
	question := fmt.Sprint("from ", mine)
	w.say(mine, question, nil)
	text, from := w.peer.hear(theirs)
	w.peer.say(theirs, text, from)
	if answer, _ := w.hear(mine); answer != question {
		w.t.Fatalf("%q was answered with %q", question, answer)
	}
}

// restart leaves the device with what the agent's next process would know.
func (w *wired) restart() {
	fd, err := w.descriptor()
	w.check(errors.Join(err, w.close()))
	o := w.owner
	o.aliases = ipv4.NewAliases(w.ID)
	d, err := newDevice(o, w.Attachment, fd)
	w.check(err)
	w.t.Cleanup(func() { _ = d.close() })
	w.check(tcpstate.FindIPv4(kernel{d}, d.ID))
	w.device = d
	d.tap.Attach(kernel{d})
}

var bothOrders = [][2]int{{unix.AF_INET6, unix.AF_INET}, {unix.AF_INET, unix.AF_INET6}}

func TestSocketsOfTwoFamiliesWithOnePortStayApart(t *testing.T) {
	for _, kind := range []int{unix.SOCK_STREAM, unix.SOCK_DGRAM} {
		for _, families := range bothOrders {
			client, server := wiredPair(t)
			listener, ends := server.serve(unix.AF_INET6, kind, ""), map[int]int{}
			for _, family := range families {
				fd := client.dial(family, kind)
				if ends[fd] = listener; kind == unix.SOCK_STREAM {
					ends[fd] = server.keep(server.accept(listener))
				}
				client.echo(fd, ends[fd])
			}
			for range 2 {
				for mine := range ends { // both ask before either is answered
					client.say(mine, fmt.Sprint(mine), nil)
				}
				for _, theirs := range ends {
					text, from := server.hear(theirs)
					server.say(theirs, text, from)
				}
				for mine := range ends {
					if answer, _ := client.hear(mine); answer != fmt.Sprint(mine) {
						t.Fatalf("socket %d got the answer for %s", mine, answer)
					}
				}
				client.restart()
			}
		}
	}
}

func TestTheEarlierUDPServerKeepsAPortAndTheLaterInheritsIt(t *testing.T) {
	for _, families := range bothOrders {
		client, server := wiredPair(t)
		theirs := server.serve(unix.AF_INET6, unix.SOCK_DGRAM, "")
		to := map[int]netip.Addr{unix.AF_INET6: server.ID.Addr(), unix.AF_INET: ipv4.Own(server.ID)}
		var mine, seen [2]int
		portOf := func(i int) int {
			client.say(mine[i], "hello", sockaddr(to[families[i]], serverPort))
			_, from := server.hear(theirs)
			return from.(*unix.SockaddrInet6).Port
		}
		for i, family := range families {
			mine[i] = client.socket(family, unix.SOCK_DGRAM, clientPort, "")
			if seen[i] = portOf(i); (seen[i] == clientPort) != (i == 0) {
				t.Errorf("socket %d of %v is seen at port %d", i, families, seen[i])
			}
		}
		client.check(unix.Close(mine[0]))
		client.keep(mine[1])
		for _, called := range []int{clientPort, seen[1], clientPort} {
			server.say(theirs, "call", &unix.SockaddrInet6{Addr: client.ID.Addr().As16(), Port: called})
			client.hear(mine[1])
			before := portOf(1)
			client.restart()
			if after := portOf(1); before != called || after != called {
				t.Errorf("%v: a call to port %d is answered from %d, and after a restart from %d", families, called, before, after)
			}
		}
		mine[0] = client.keep(client.socket(families[0], unix.SOCK_DGRAM, clientPort, ""))
		if portOf(0) == portOf(1) {
			t.Errorf("%v: a new socket is seen at its twin's port", families)
		}
	}
}

func TestTheUDPSocketThatAskedFirstKeepsItsPortThroughARestart(t *testing.T) {
	for _, families := range bothOrders {
		client, server := wiredPair(t)
		client.aliases.Use()
		theirs := server.serve(unix.AF_INET6, unix.SOCK_DGRAM, "")
		to := map[int]netip.Addr{unix.AF_INET6: server.ID.Addr(), unix.AF_INET: client.aliases.Show(server.ID.Addr())}
		var mine [2]int
		for i, family := range families {
			mine[i] = client.keep(client.socket(family, unix.SOCK_DGRAM, clientPort, ""))
		}
		for i, family := range families {
			client.say(mine[i], "hello", sockaddr(to[family], serverPort))
			if _, from := server.hear(theirs); (from.(*unix.SockaddrInet6).Port == clientPort) != (i == 0) {
				t.Errorf("socket %d of %v is seen as %+v", i, families, from)
			}
			client.restart()
		}
	}
}

func TestARefusalReachesTheSocketWhosePortWasChanged(t *testing.T) {
	for _, families := range bothOrders {
		client, _ := wiredPair(t)
		client.aliases.Use()
		client.dial(families[0], unix.SOCK_DGRAM)
		later := client.dial(families[1], unix.SOCK_DGRAM)
		client.say(later, "?", nil)
		client.until(func() error {
			if _, err := unix.Read(later, make([]byte, 1)); !errors.Is(err, unix.ECONNREFUSED) {
				return err
			}
			return nil
		})
	}
}

func TestAnIPv4ConnectionOnADeviceOutlastsItsAgentAndItsRecord(t *testing.T) {
	client, server := wiredPair(t)
	listener, mine := server.serve(unix.AF_INET, unix.SOCK_STREAM, server.Device), client.dial(unix.AF_INET6, unix.SOCK_STREAM)
	theirs := server.keep(server.accept(listener))
	server.check(os.Remove(string(server.runtime.cfg.Machine.Aliases(server.ID))))
	server.restart()
	client.echo(mine, theirs)
}

func TestAPeerKeepsItsAliasForASocketOfBothFamilies(t *testing.T) {
	client, server := wiredPair(t)
	var mine int
	client.check(client.ns.Do(func() (err error) {
		mine, err = unix.Socket(unix.AF_INET6, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		return err
	}))
	theirs, alias := server.serve(unix.AF_INET6, unix.SOCK_DGRAM, ""), client.aliases.Show(server.ID.Addr()).As16()
	client.say(client.keep(mine), "?", &unix.SockaddrInet6{Addr: alias, Port: serverPort})
	_, back := server.hear(theirs)
	client.restart()
	server.say(theirs, "!", back)
	if _, from := client.hear(mine); from.(*unix.SockaddrInet6).Addr != alias {
		t.Errorf("the answer came from %v", from)
	}
}

type journal struct{ bytes.Buffer }

func (*journal) Clear() error { return nil }

func (w *wired) firewall(rules string) {
	if _, err := exec.LookPath("nft"); err != nil {
		w.t.Skip(err)
	}
	w.check(w.ns.Do(exec.Command("nft", "table inet f { chain o { type filter hook output priority 0; policy drop; "+rules+"; }; }").Run))
}

func TestAClosedConnectionDeliversAllItsBytes(t *testing.T) {
	for name, c := range map[string]struct {
		family        int
		device, rules string
		aborts        bool
	}{
		"on a device":                {family: unix.AF_INET6, device: netns.DefaultDevice, rules: "accept"},
		"where only IPv4 passes":     {family: unix.AF_INET, rules: "meta nfproto ipv4 accept"},
		"where its state is tracked": {family: unix.AF_INET6, rules: "ct state established accept", aborts: true},
		"and as IPv4":                {family: unix.AF_INET, rules: "ct state established accept", aborts: true},
	} {
		t.Run(name, func(t *testing.T) {
			const size = 300_000
			client, server := wiredPair(t)
			server.firewall(c.rules)
			server.check(server.tap.Prepare(t.Context()))
			listener, mine := server.serve(c.family, unix.SOCK_STREAM, c.device), client.dial(unix.AF_INET6, unix.SOCK_STREAM)
			theirs := server.accept(listener)
			server.check(unix.SetsockoptInt(theirs, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 4*size))
			server.say(theirs, string(make([]byte, size)), nil)
			server.check(unix.Close(theirs))
			server.tap.Freeze()
			state, err := server.tap.Gather(new(journal))
			server.check(err)
			packets := state.Tail()
			if !c.aborts {
				told := server.aliases.Tell(nil, new(int))
				server = wiredTask(t, server.ID)
				client.peer, server.peer = server, client
				server.firewall(c.rules)
				server.check(server.aliases.Learn(bytes.NewReader(told)))
				packets, err = server.tap.Unpack(state)
				server.check(err)
			}
			server.check(server.ns.Do(func() error { // it would forget such a connection after 10 s
				flows, err := netlink.ConntrackTableList(netlink.ConntrackTable, netlink.InetFamily(c.family))
				for _, f := range flows {
					if f.TimeOut <= 10 {
						t.Errorf("the tracker takes it to be reset: %v", f)
					}
				}
				return err
			}))
			server.tap.Thaw()
			client.receive(packets...)
			got := 0
			for text := "?"; text != ""; got += len(text) {
				text, _ = client.hear(mine)
			}
			if got != size {
				t.Errorf("the client read %d bytes", got)
			}
		})
	}
}

func (w *wired) shell(script string) string {
	w.t.Helper()
	var out []byte
	w.check(w.ns.Do(func() (err error) {
		out, err = exec.Command("sh", "-ec", script).Output()
		return err
	}))
	return string(out)
}

const defaultRoutes = "ip -4 route show default; ip -6 route show default"

func TestRoutesComeBackWithTheLink(t *testing.T) {
	task, _ := wiredPair(t)
	before := strings.Count(task.shell(defaultRoutes), "default")
	task.shell("ip link set perch0 down; ip link set perch0 up")
	task.until(func() error {
		if strings.Count(task.shell(defaultRoutes), "default") != before {
			return unix.EAGAIN
		}
		return nil
	})
}

// Each such socket slows every change to any namespace of the machine.
func TestNoTaskCostsASubscribedNetlinkSocket(t *testing.T) {
	const subscribed = `awk 'NR > 1 && $2 == 0 && $4 != "00000000"' /proc/self/net/netlink`
	if sockets := wiredTask(t, self).shell(subscribed); sockets != "" {
		t.Errorf("its namespace has:\n%s", sockets)
	}
}

func TestIPv4RoutesComeBackAfterAnAddressIsRemoved(t *testing.T) {
	task, _ := wiredPair(t)
	const routes = "ip -4 route show table all dev perch0; ip -6 route show default"
	task.shell("ip -6 route flush dev perch0")
	before := task.shell(routes)
	task.shell("ip address add 192.0.2.9/32 dev perch0; ip address del 192.0.2.9/32 dev perch0")
	task.until(func() error {
		if task.shell(routes) != before {
			return unix.EAGAIN
		}
		return nil
	})
}

func TestTheNextAgentLeavesDeletedRoutesDeleted(t *testing.T) {
	task := wiredTask(t, self)
	task.shell("ip -4 route flush dev perch0; ip -6 route flush dev perch0")
	task.check(task.close())
	fd, err := task.OpenDevice()
	task.check(err)
	if task.keep(fd); task.shell(defaultRoutes) != "" {
		t.Error("it has a default route again")
	}
}

func TestTheCLibrarySeesThatATaskHasIPv4(t *testing.T) {
	wiredTask(t, self).shell("getent ahostsv4 240.0.0.2") // which sets AI_ADDRCONFIG
}
