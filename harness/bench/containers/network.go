package containers

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/transport"
)

// Every neighbour and every port of a switch is known from the layout, so nothing is asked for or flooded. Otherwise a
// first packet would wait for ARP, a dead machine's traffic would reach all the others, and the hosts of a large run
// would overflow the kernel's one table of neighbours.

const (
	ethernetMTU = 1500
	// tunnelOverhead is that of VXLAN over IPv4.
	tunnelOverhead = 50
	// maxVNI is the largest of VXLAN's identifiers.
	maxVNI = 1<<24 - 1
)

// A script is a batch of commands for one of iproute2's tools.
type script struct {
	tool  string
	lines []string
}

func (s *script) add(format string, args ...any) *script {
	s.lines = append(s.lines, fmt.Sprintf(format, args...))
	return s
}

// run runs the script in the network namespace of a process, and among this one's processes.
func (s *script) run(ctx context.Context, pid int) error {
	cmd := exec.CommandContext(ctx, "nsenter", "-t", fmt.Sprint(pid), "--net", s.tool, "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(s.lines, "\n") + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", s.tool, s.lines[0], err, out)
	}
	return nil
}

func ipScript() *script     { return &script{tool: "ip"} }
func bridgeScript() *script { return &script{tool: "bridge"} }
func tcScript() *script     { return &script{tool: "tc"} }

// findMTU returns what is left of the narrowest path to another site.
func (s *site) findMTU() (int, error) {
	if len(s.Tunnels) == 0 {
		return ethernetMTU, nil
	}
	narrowest := 1<<16 - 1
	for site, end := range s.Tunnels {
		if site == s.Site {
			continue
		}
		mtu, err := routeMTU(end.AddrPort())
		if err != nil {
			return 0, fmt.Errorf("find the route to %v: %w", end, err)
		}
		narrowest = min(narrowest, mtu)
	}
	return narrowest - tunnelOverhead, nil
}

// routeMTU asks the kernel, and sends nothing.
func routeMTU(to netip.AddrPort) (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd) //nolint:errcheck // Nothing was written.
	if err := unix.Connect(fd, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}); err != nil {
		return 0, err
	}
	return unix.GetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU)
}

// makeSwitch makes the bridge, and its tunnel to the other sites' bridges.
func (s *site) makeSwitch(ctx context.Context, mtu int) error {
	bridge := ipScript().add("link add name bridge address %v mtu %d up type bridge", hardwareAddress(s.hub.address), mtu)
	bridge.add("address add %v dev bridge", network)
	for _, m := range s.machines[1:] {
		bridge.addNeighbour(m.address, "bridge")
	}
	if err := bridge.run(ctx, s.hub.Init); err != nil || len(s.Tunnels) == 0 {
		return err
	}
	// The tunnel's socket stays in the namespace from which the device is made.
	end := s.Tunnels[s.Site].AddrPort()
	tunnel := ipScript().add("link add name tunnel netns %d mtu %d type vxlan id %d local %v dstport %d nolearning",
		s.hub.Init, mtu, s.FirstVNI+s.Site, end.Addr(), end.Port())
	if err := tunnel.run(ctx, os.Getpid()); err != nil {
		return fmt.Errorf("containers on workers need a kernel with VXLAN: %w", err)
	}
	if err := ipScript().add("link set tunnel up master bridge").run(ctx, s.hub.Init); err != nil {
		return fmt.Errorf("open the tunnel at %v: %w", end, err)
	}
	s.hasTunnel = true
	routes := bridgeScript().addPort("tunnel")
	for _, n := range s.layout.all {
		if n.site != s.Site {
			far, mac := s.Tunnels[n.site].AddrPort(), hardwareAddress(n.address)
			routes.add("fdb add %v dev tunnel master static", mac)
			routes.add("fdb add %v dev tunnel self permanent dst %v port %d vni %d", mac, far.Addr(), far.Port(), s.FirstVNI+n.site)
		}
	}
	return routes.run(ctx, s.hub.Init)
}

// removeTunnel frees the worker's port at once. The end of the switch's namespace would do so only some time later.
func (s *site) removeTunnel(ctx context.Context) error {
	if !s.hasTunnel {
		return nil
	}
	return ipScript().add("link delete tunnel").run(ctx, s.hub.Init)
}

func (s *script) addNeighbour(address netip.Addr, device string) {
	s.add("neighbour add %v lladdr %v dev %s nud permanent", address, hardwareAddress(address), device)
}

func (s *script) addPort(device string) *script {
	return s.add("link set dev %s learning off flood off mcast_flood off", device)
}

// plugIn gives a machine its link. Each end has a queue of 5 ms, and may send 1 ms of it at once.
func (s *site) plugIn(ctx context.Context, m *machine, mtu int) error {
	mac := hardwareAddress(m.address)
	cable := ipScript().add("link add name %s mtu %d up master bridge type veth peer name eth0 address %v mtu %[2]d netns %[4]d", m.name, mtu, mac, m.Init)
	if err := cable.run(ctx, s.hub.Init); err != nil {
		return err
	}
	if err := bridgeScript().addPort(m.name).add("fdb add %v dev %s master static", mac, m.name).run(ctx, s.hub.Init); err != nil {
		return err
	}
	place := "root"
	if delay := s.plan.Network.Delay; delay > 0 {
		// Each packet leaves a switch for a machine once, so this is the delay one way. The queue is long enough never to drop.
		place = "parent 1:1"
		if err := tcScript().add("qdisc add dev %s root handle 1: netem delay %dus limit 1000000", m.name, delay.Microseconds()).run(ctx, s.hub.Init); err != nil {
			return fmt.Errorf("network.delay needs a kernel with netem (sch_netem); load that, or leave the delay out: %w", err)
		}
	}
	rate := s.plan.Containers.Link
	limit := fmt.Sprintf("tbf rate %.0fbit burst %.0f latency 5ms", rate, max(rate/8000, 128<<10))
	if err := tcScript().add("qdisc add dev %s %s %s", m.name, place, limit).run(ctx, s.hub.Init); err != nil {
		return err
	}
	card := ipScript().add("address add %v/%d dev eth0", m.address, network.Bits()).add("link set eth0 up")
	card.addNeighbour(s.hub.address, "eth0")
	for _, n := range s.layout.all {
		if n != m.node {
			card.addNeighbour(n.address, "eth0")
		}
	}
	return errors.Join(card.run(ctx, m.Init), tcScript().add("qdisc add dev eth0 root %s", limit).run(ctx, m.Init))
}

func (s *site) unplug(ctx context.Context, m *machine) error {
	return ipScript().add("link set %s down", m.name).run(ctx, s.hub.Init)
}

// A link has the bytes that a machine has sent and received.
type link struct{ Sent, Received uint64 }

// readLinks returns each machine's, by name. It leaves out those that are off.
func (s *site) readLinks(context.Context, none) (map[string]link, error) {
	hub, err := procfs.NewProc(s.hub.Init)
	if err != nil {
		return nil, err
	}
	devices, err := hub.NetDev()
	all := map[string]link{}
	for name, d := range devices {
		if s.layout.named[name] != nil {
			all[name] = link{Sent: d.RxBytes, Received: d.TxBytes}
		}
	}
	return all, err
}

func (m *machine) networkNamespace() string { return fmt.Sprintf("/proc/%d/ns/net", m.Init) }

// A dialer connects from one of the machines.
type dialer struct {
	transport.Network // but for Dial
	from              *machine
}

func (d dialer) Dial(ctx context.Context, to addr.Locator) (net.Conn, error) {
	return dialFrom(ctx, d.from.networkNamespace(), to.AddrPort())
}

func dialFrom(ctx context.Context, namespace string, to netip.AddrPort) (conn net.Conn, err error) {
	err = netns.InsidePath(namespace, func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", to.String())
		return err
	})
	return conn, err
}
