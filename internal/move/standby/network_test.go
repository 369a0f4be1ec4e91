//go:build amd64

package standby

import (
	"bytes"
	"errors"
	"net/netip"
	"os"
	"sync"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// These are the addresses of the task and of its clients.
var (
	task6, client6 = netip.MustParseAddr("fd70:6572:6368::1"), netip.MustParseAddr("fd70:6572:6368::2")
	task4, client4 = netip.MustParseAddr("240.0.0.1"), netip.MustParseAddr("240.0.0.2")
)

// A host is a network namespace with a device, whose packets the test passes on.
type host struct {
	namespace netns.NsHandle
	device    *os.File
	// waiting is what it has sent while it was not heard.
	waiting [][]byte
}

// A network joins the clients' host to whichever has the task, as the agents do. It lacks their package tcpstate, so it loses
// the connections that have no descriptor at a freeze.
type network struct {
	clients *host

	mu sync.Mutex
	// heard is the host whose packets reach the clients, and reached the one that gets theirs. Either is nil in a freeze.
	heard, reached *host
}

func newNetwork() *network {
	n := new(network)
	n.mu.Lock() // The device sends packets of its own at once.
	defer n.mu.Unlock()
	n.clients = n.openHost(client6, client4)
	return n
}

// newHost returns one for a copy of the task.
func (n *network) newHost() *host { return n.openHost(task6, task4) }

func (n *network) openHost(six, four netip.Addr) *host {
	const name, mtu, queue = "task", 9000, 10_000
	h := new(host)
	check(spare.Thread(func() error {
		h.namespace = must(netns.New())
		fd, request := must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)), must(unix.NewIfreq(name))
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		check(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
		h.device = os.NewFile(uintptr(fd), name)
		link := must(netlink.LinkByName(name))
		check(netlink.LinkSetMTU(link, mtu))
		check(netlink.LinkSetTxQLen(link, queue))
		check(netlink.LinkSetUp(link))
		check(netlink.AddrAdd(link, &netlink.Addr{IPNet: must(netlink.ParseIPNet(six.String() + "/64")), Flags: unix.IFA_F_NODAD}))
		check(netlink.AddrAdd(link, must(netlink.ParseAddr(four.String()+"/24"))))
		return netlink.LinkSetUp(must(netlink.LinkByName("lo")))
	}))
	go func() {
		packet := make([]byte, mtu)
		for {
			size, err := h.device.Read(packet)
			if err != nil {
				return
			}
			n.pass(h, packet[:size])
		}
	}()
	return h
}

// close does not wait, since to remove a device takes tens of milliseconds.
func (h *host) close() {
	h.namespace.Close()
	go h.device.Close()
}

func (h *host) inside(f func() error) error {
	return spare.Thread(func() error {
		check(netns.Set(h.namespace))
		return f()
	})
}

// pass returns once the receiver's kernel has the packet.
func (n *network) pass(from *host, packet []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case from == n.heard:
		_, _ = n.clients.device.Write(packet) // The test may have ended.
	case from == n.clients && n.reached != nil:
		_, _ = n.reached.device.Write(packet)
	default:
		from.waiting = append(from.waiting, bytes.Clone(packet))
	}
}

// holdInbound keeps the clients' packets from the task.
func (n *network) holdInbound() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reached = nil
}

// hold keeps the task's from its clients too.
func (n *network) hold() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.heard, n.reached = nil, nil
}

// connect ends a hold, in favour of one host.
func (n *network) connect(h *host) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for from, to := range map[*host]*host{h: n.clients, n.clients: h} {
		for _, packet := range from.waiting {
			_, _ = to.device.Write(packet) // The kernel may drop it.
		}
		from.waiting = nil
	}
	n.heard, n.reached = h, h
}

func sockaddrOf(a netip.AddrPort) (family int, _ unix.Sockaddr) {
	if a.Addr().Is4() {
		return unix.AF_INET, &unix.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
	}
	return unix.AF_INET6, &unix.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
}

// dial connects a client to the task.
func (n *network) dial(to netip.AddrPort) (client *os.File, err error) {
	err = n.clients.inside(func() error {
		family, name := sockaddrOf(to)
		fd := must(unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		err := unix.Connect(fd, name)
		for errors.Is(err, unix.EINTR) {
			err = unix.Connect(fd, name)
		}
		if err != nil {
			closeDescriptor(fd)
			return err
		}
		check(unix.SetNonblock(fd, true))
		client = os.NewFile(uintptr(fd), "client")
		return nil
	})
	return client, err
}
