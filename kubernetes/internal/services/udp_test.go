package services

import (
	"errors"
	"maps"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func TestAUDPSocketKeepsItsBackendUntilThatLeaves(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	runtime.LockOSThread() // This thread is the pod, and the others the node.
	must(0, errors.Join(unix.Unshare(unix.CLONE_NEWNET), exec.Command("ip", "link", "set", "lo", "up").Run()))
	f := frontend{netip.MustParseAddrPort("[fd00:96::1]:1"), unix.IPPROTO_UDP}
	var backends []netip.AddrPort
	for i := range byte(3) {
		backends = append(backends, netip.AddrPortFrom(netip.IPv6Loopback(), 80+uint16(i)))
		server := must(net.ListenUDP("udp6", net.UDPAddrFromAddrPort(backends[i])))
		go func() {
			for {
				_, from, err := server.ReadFrom(make([]byte, 1))
				must(server.WriteTo([]byte{i}, must(from, err)))
			}
		}()
	}
	start := func(backends []netip.AddrPort) *kernel {
		k, attached := must(newKernel()), make(chan error)
		must(0, k.apply(table{f: backends}))
		go func() { attached <- k.attach(cgroup) }()
		return must(k, <-attached)
	}
	answer := func(c *net.UDPConn) byte {
		b := make([]byte, 1)
		must(c.Read(b))
		return b[0]
	}
	sessions := func() (all []byte) { // each time with new sockets at the same ports, as after a restore
		for port := range 60 {
			c := must(net.ListenUDP("udp6", &net.UDPAddr{Port: 2000 + port}))
			must(c.WriteToUDPAddrPort([]byte{1}, f.AddrPort))
			all = append(all, answer(c))
			must(0, c.Close())
		}
		return all
	}

	start(backends)
	before := sessions()
	k := start(backends)
	if after := sessions(); !slices.Equal(before, after) || slices.Min(after) == slices.Max(after) {
		t.Errorf("the backends were %v, and on another node are %v", before, after)
	}
	must(0, k.apply(table{f: backends[1:]}))
	for i, now := range sessions() {
		if now == 0 || before[i] != 0 && now != before[i] {
			t.Errorf("when backend 0 left, a socket went from %d to %d", before[i], now)
		}
	}

	must(0, k.affine.set(map[frontend]bool{f: true}))
	kept := sessions()
	if must(0, k.apply(table{f: backends})); slices.Min(kept) != slices.Max(kept) || !slices.Equal(kept, sessions()) {
		t.Errorf("with affinity, the backends were %v, and then %v", kept, sessions())
	}

	must(0, k.apply(table{f: backends[:1]}))
	connected, direct := must(net.DialUDP("udp6", nil, net.UDPAddrFromAddrPort(f.AddrPort))), must(net.DialUDP("udp6", nil, net.UDPAddrFromAddrPort(backends[0])))
	holder := exec.Command("cat")
	holder.ExtraFiles = []*os.File{must(connected.File()), must(direct.File())}
	input := must(holder.StdinPipe())
	must(0, holder.Start())
	defer func() { must(0, errors.Join(input.Close(), holder.Wait())) }()
	must(0, errors.Join(k.apply(table{f: nil}), k.apply(table{f: backends[2:]})))
	must(0, reconnect(k.departed.due(k.applied), func() (procfs.Procs, error) { return procfs.Procs{must(procfs.NewProc(holder.Process.Pid))}, nil }))
	for c, want := range map[*net.UDPConn]byte{connected: 2, direct: 0} {
		if must(c.Write([]byte{1})); answer(c) != want {
			t.Errorf("a socket to %v does not reach backend %d", c.RemoteAddr(), want)
		}
	}
}

func TestAUDPSocketTakesOnlyItsOwnBackendForTheService(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	runtime.LockOSThread() // This thread is the pod, and the others the node.
	must(0, errors.Join(unix.Unshare(unix.CLONE_NEWNET), exec.Command("ip", "link", "set", "lo", "up").Run()))
	f, listed := frontend{netip.MustParseAddrPort("[fd00:96::1]:1"), unix.IPPROTO_UDP}, listing{}
	var backends []netip.AddrPort
	var servers []*net.UDPConn
	heard := make(chan int)
	for i := range 3 {
		backends = append(backends, netip.AddrPortFrom(netip.IPv6Loopback(), 80+uint16(i)))
		server := must(net.ListenUDP("udp6", net.UDPAddrFromAddrPort(backends[i])))
		servers, listed[pairing{f, backends[i]}] = append(servers, server), true
		go func() {
			for {
				must(server.Read(make([]byte, 1)))
				heard <- i
			}
		}()
	}
	start := func() {
		k, attached := must(newKernel()), make(chan error)
		must(0, errors.Join(k.apply(table{f: backends}), k.list(listed)))
		go func() { attached <- k.attach(cgroup) }()
		must(0, <-attached)
	}

	start()
	for range 20 {
		connected := must(must(net.DialUDP("udp6", nil, net.UDPAddrFromAddrPort(f.AddrPort))).File())
		must(connected.Write([]byte{1}))
		peer := <-heard
		must(0, unix.Sendto(int(connected.Fd()), []byte{1}, 0, &unix.SockaddrInet6{Addr: f.Addr().As16(), Port: int(f.Port())}))
		if got := <-heard; got != peer {
			t.Errorf("a socket that is connected to backend %d sends to %d", peer, got)
		}
	}

	member := must(net.ListenUDP("udp6", nil))
	must(member.WriteToUDPAddrPort([]byte{1}, f.AddrPort))
	own := <-heard
	for _, where := range []string{"on its first node", "after a move"} {
		for i, want := range backends {
			if i == own {
				want = f.AddrPort
			}
			must(servers[i].WriteToUDP([]byte{1}, &net.UDPAddr{IP: net.IPv6loopback, Port: member.LocalAddr().(*net.UDPAddr).Port}))
			if _, from, err := member.ReadFromUDPAddrPort(make([]byte, 1)); from != want {
				t.Errorf("%s, backend %d seems to be %v, want %v: %v", where, i, from, want, err)
			}
		}
		start() // which knows nothing of the sockets
	}

	all := backends
	backends = all[:1]
	start()
	var subscribers []*net.UDPConn
	for range 20 {
		subscriber := must(net.ListenUDP("udp6", nil))
		must(subscriber.WriteToUDPAddrPort([]byte{1}, f.AddrPort))
		subscribers = append(subscribers, subscriber)
		<-heard
	}
	for _, backends = range [][]netip.AddrPort{all, all[1:]} { // The Service has grown, or the new node offers other backends.
		start()
		for _, subscriber := range subscribers {
			must(servers[0].WriteToUDP([]byte{1}, &net.UDPAddr{IP: net.IPv6loopback, Port: subscriber.LocalAddr().(*net.UDPAddr).Port}))
			if _, from, err := subscriber.ReadFromUDPAddrPort(make([]byte, 1)); from != f.AddrPort {
				t.Errorf("among the backends %v, a subscriber's seems to be %v: %v", backends, from, err)
			}
		}
	}
}

func TestASocketsSecondFrontendForOneBackendIsLeftToKubeProxy(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	runtime.LockOSThread() // This thread is the pod, and the others the node.
	must(0, errors.Join(unix.Unshare(unix.CLONE_NEWNET), exec.Command("ip", "link", "set", "lo", "up").Run()))
	at := func(port uint16) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), port) }
	first, second, backend := frontend{at(1), unix.IPPROTO_UDP}, frontend{at(2), unix.IPPROTO_UDP}, []netip.AddrPort{at(80)}
	const fromBackend, fromProxy = 'b', 'p'
	for address, answer := range map[netip.AddrPort]byte{backend[0]: fromBackend, first.AddrPort: fromProxy, second.AddrPort: fromProxy} {
		server := must(net.ListenUDP("udp6", net.UDPAddrFromAddrPort(address)))
		go func() {
			for {
				_, from, err := server.ReadFrom(make([]byte, 1))
				must(server.WriteTo([]byte{answer}, must(from, err)))
			}
		}()
	}
	k, attached := must(newKernel()), make(chan error)
	must(0, errors.Join(k.apply(table{first: backend, second: backend}), k.proxied.set(map[frontend]bool{first: true, second: true})))
	go func() { attached <- k.attach(cgroup) }()
	must(0, <-attached)
	// ask sends to all the frontends before it reads, and returns who seems to have answered with what.
	ask := func(c *net.UDPConn, all ...frontend) map[uint16]byte {
		for _, f := range all {
			must(c.WriteToUDPAddrPort([]byte{1}, f.AddrPort))
		}
		answers := map[uint16]byte{}
		for range all {
			answer := make([]byte, 1)
			_, from, err := c.ReadFromUDPAddrPort(answer)
			answers[must(from, err).Port()] = answer[0]
		}
		return answers
	}
	expect := func(what string, got, want map[uint16]byte) {
		if !maps.Equal(got, want) {
			t.Errorf("%s: the answers by port are %c, want %c", what, got, want)
		}
	}

	c := must(net.ListenUDP("udp6", nil))
	for range 2 {
		expect("both at once", ask(c, first, second), map[uint16]byte{1: fromBackend, 2: fromProxy})
	}
	bound := must(net.ListenUDP("udp6", net.UDPAddrFromAddrPort(at(0))))
	ask(bound, first)
	expect("a bound socket", ask(bound, second), map[uint16]byte{2: fromBackend})
	must(0, k.apply(table{first: {at(81)}, second: backend}))
	expect("once the first has lost that backend", ask(c, second), map[uint16]byte{2: fromBackend})
	must(0, errors.Join(k.apply(table{first: backend, second: backend}), k.proxied.set(nil)))
	expect("with tenants", ask(c, first), map[uint16]byte{1: fromBackend})
}

func TestUDPPortsShareTheSlotsThatThereAre(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("BPF needs root")
	}
	k := must(newKernel())
	defer k.close()
	must(0, k.backends.Close())
	k.backends = must(newMap(programName, ebpf.Hash, endpoint{}, 2*manySlots, unix.BPF_F_NO_PREALLOC))
	var backends []netip.AddrPort
	for port := range uint16(17) {
		backends = append(backends, netip.AddrPortFrom(netip.IPv6Loopback(), 1+port))
	}
	for _, step := range []struct{ ports, slots int }{{2, manySlots}, {3, fewSlots}, {40, len(backends)}, {32, fewSlots}, {2, manySlots}} {
		all := table{}
		for port := range uint16(step.ports) {
			all[frontend{netip.AddrPortFrom(netip.MustParseAddr("fd00:96::1"), 1+port), unix.IPPROTO_UDP}] = backends
		}
		if err := k.apply(all); err != nil {
			t.Fatalf("%d ports: %.200v", step.ports, err)
		}
		for f := range all {
			var got service
			must(0, k.services.Lookup(endpointOf(f.AddrPort, f.protocol, 0), &got))
			if int(got.Slots) != step.slots {
				t.Errorf("one of %d ports has %d slots, want %d", step.ports, got.Slots, step.slots)
			}
		}
		entries := 0
		for each := k.backends.Iterate(); each.Next(new(endpoint), new(endpoint)); {
			entries++
		}
		if entries != step.ports*step.slots {
			t.Errorf("%d ports take %d slots", step.ports, entries)
		}
	}
}
