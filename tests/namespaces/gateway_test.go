package namespaces

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/cli/local"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/tests/internal/binary"
)

// The addresses of the ordinary host. Gateways pass all but the stranger.
var (
	outsider = netip.MustParseAddr("2001:db8:1::2")
	stranger = netip.MustParseAddr("2001:db8:2::2")
)

// An outside is an ordinary network: a host, and its router, on which gateways have their devices.
type outside struct {
	*task  // the host
	router *task
}

func (s *site) namespace() *task {
	ns := must(netns.NewPrivate())
	s.Cleanup(ns.Close)
	return &task{site: s, namespace: ns.Path}
}

func (s *site) outside() outside {
	o := outside{s.namespace(), s.namespace()}
	o.router.sh("sh", "-ec", `
		echo 1 >/proc/sys/net/ipv6/conf/all/forwarding
		echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad
		ip link add lan index 9 type veth peer lan index 8 netns `+o.namespace+`
		ip address add 2001:db8:1::1/64 dev lan nodad
		ip address add 2001:db8:2::1/64 dev lan nodad
		ip link set lan up`)
	o.sh("sh", "-ec", fmt.Sprintf(`
		echo 0 >/proc/sys/net/ipv6/conf/lan/accept_dad
		ip address add %v/64 dev lan nodad
		ip address add %v/64 dev lan nodad preferred_lft 0
		ip link set lan up
		ip route add default via 2001:db8:1::1`, outsider, stranger))
	for _, end := range []*task{o.task, o.router} {
		s.eventually("the link is up", func() bool { return strings.Contains(end.sh("ip", "link", "show", "lan"), "state UP") })
	}
	return o
}

// gateway starts the one of a number, and waits for its route.
func (o outside) gateway(i int, more ...string) *process {
	s, name := o.site, fmt.Sprint("gate", i)
	at := s.Hosts[0].Locator.AddrPort()
	p := s.start(exec.Command(binary.Path, append([]string{
		"gateway", "--cluster", s.home.ClusterDir(), "--listen", netip.AddrPortFrom(at.Addr(), at.Port()+1+uint16(i)).String(),
		"--name", name, "--device", name, "--netns", o.router.namespace, "--prefix", "2001:db8:1::/48",
	}, more...)...))
	s.eventually("the gateway has started", func() bool { return p.ended() || strings.Contains(p.stderr.String(), "started") })
	if p.ended() {
		s.Fatal(p.stderr.String())
	}
	return p
}

func (o outside) kill(p *process) {
	o.site.check(p.Process.Kill())
	<-p.done
}

func (t *task) echoAt(at netip.AddrPort) netip.AddrPort {
	l := must(inside(t, func() (net.Listener, error) { return net.Listen("tcp6", at.String()) }))
	t.site.Cleanup(func() { l.Close() })
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				_, _ = io.Copy(struct{ io.Writer }{c}, struct{ io.Reader }{c})
			}()
		}
	}()
	return at
}

func (t *task) tryDial(from netip.Addr, to netip.AddrPort) error {
	d := net.Dialer{Timeout: hung, LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}
	c, err := inside(t, func() (net.Conn, error) { return d.Dial("tcp6", to.String()) })
	if err == nil {
		c.Close()
	}
	return err
}

func TestGatewayPassesOnlyItsPrefixes(t *testing.T) {
	need(t, "ip")
	s := newSite(t, "", 0, 0)
	o, a, b := s.outside(), s.run(0), s.run(1)
	server, far, inner := o.echoAt(netip.AddrPortFrom(outsider, 7)), o.echoAt(netip.AddrPortFrom(stranger, 7)), a.echoAt(a.at(7))
	refused := func(what string, err error, want syscall.Errno) {
		t.Helper()
		if !errors.Is(err, want) {
			t.Errorf("%s gave %v, want %v", what, err, want)
		}
	}
	refused("a dial with no gateway", a.tryDial(a.id.Addr(), server), syscall.ENETUNREACH)

	o.gateway(0)
	s.eventually("the host has heard of the gateway", func() bool { return a.tryDial(a.id.Addr(), server) == nil })
	s.flow(a.dial(server), 500).flows()
	s.flow(o.dial(inner), 500).flows()
	refused("a dial to another prefix", a.tryDial(a.id.Addr(), far), syscall.ENETUNREACH)
	refused("a dial from another prefix", o.tryDial(stranger, inner), syscall.EACCES)
	refused("a dial to an identifier that cannot be", o.tryDial(outsider, netip.AddrPortFrom(addr.ID(1<<63).Addr(), 7)), syscall.ENETUNREACH)

	// Datagrams over the MTU pass once their sender has learnt it, and those from a task's address never do.
	udp := must(inside(a, func() (*net.UDPConn, error) { return net.ListenUDP("udp6", net.UDPAddrFromAddrPort(a.at(9))) }))
	defer udp.Close()
	o.sh("ip", "address", "add", b.id.String(), "dev", "lo", "nodad")
	sender := func(from netip.Addr) *net.UDPConn {
		c := must(inside(o.task, func() (*net.UDPConn, error) { return net.ListenUDP("udp6", &net.UDPAddr{IP: from.AsSlice()}) }))
		t.Cleanup(func() { c.Close() })
		return c
	}
	impostor, honest := sender(b.id.Addr()), sender(outsider)
	large, got := bytes.Repeat([]byte("large"), 1000), make([]byte, 6000)
	s.eventually("a large datagram arrives", func() bool {
		must(impostor.WriteToUDPAddrPort([]byte("forged"), a.at(9)))
		must(honest.WriteToUDPAddrPort(large, a.at(9)))
		_ = udp.SetDeadline(time.Now().Add(100 * time.Millisecond))
		n, from, err := udp.ReadFromUDPAddrPort(got)
		if err == nil && (from.Addr() != outsider || !bytes.Equal(got[:n], large)) {
			t.Fatalf("%d bytes came from %v", n, from)
		}
		return err == nil
	})
	_, _ = udp.SetDeadline(time.Time{}), honest.SetDeadline(time.Now().Add(hung))
	must(udp.WriteToUDPAddrPort(large, netip.AddrPortFrom(outsider, honest.LocalAddr().(*net.UDPAddr).AddrPort().Port())))
	if n := must(honest.Read(got)); !bytes.Equal(got[:n], large) {
		t.Errorf("%d bytes came back", n)
	}
	o.sh("ip", "address", "del", b.id.String(), "dev", "lo")

	must(s.store.DeleteTasks(s.ctx, client.DeleteRequest{IDs: []addr.ID{b.id}}))
	<-b.done
	refused("a dial to a deleted task", o.tryDial(outsider, b.at(7)), syscall.ECONNREFUSED)
}

func TestGatewayLeavesNothingBehind(t *testing.T) {
	need(t, "ip")
	s := newSite(t, "", 0)
	o, a := s.outside(), s.run(0)
	tasks := func() (n int) {
		for task, err := range s.store.ListTasks(s.ctx, client.TaskFilter{}) {
			if s.check(err); task.ID != a.id {
				n++
			}
		}
		return n
	}
	routed := func() bool { return strings.Contains(o.router.sh("ip", "-6", "route"), addr.Prefix().String()) }
	gateway := o.gateway(0)
	flow, own := s.flow(o.dial(a.echoAt(a.at(7))), 1), tasks()
	flow.flows()
	if o.kill(gateway); routed() {
		t.Error("a killed gateway left its route")
	}
	gateway = o.gateway(0)
	if flow.flows(); tasks() != own {
		t.Errorf("a restarted gateway has %d tasks, and had %d", tasks(), own)
	}
	s.check(gateway.Process.Signal(syscall.SIGTERM))
	if s.exits(gateway, 0); routed() || tasks() != 0 {
		t.Errorf("a stopped gateway left %d tasks, or its route", tasks())
	}
}

// The server's sockets cross machines. It logs the stalls that docs/performance.md gives.
func TestOutsideConnectionsLastThroughMovesAndALostGateway(t *testing.T) {
	need(t, "ip")
	c := newCarrier(t)
	s := newSite(t, c.script, 0, 1, 2, 2)
	o, server, peer := s.outside(), s.run(0, c.example, "serve"), s.run(2)
	gateways := []*process{o.gateway(0), o.gateway(1)}
	server.awaitListening(7)
	far := o.echoAt(netip.AddrPortFrom(outsider, 7))
	stalls := func(what string, strike func()) {
		names := []string{"task to task", "outside to task", "task to outside"}
		conns := []net.Conn{peer.dial(server.at(7)), o.dial(server.at(7)), peer.dial(far)}
		var flows []*flow
		for _, conn := range conns {
			flows = append(flows, s.flow(conn, 1))
			flows[len(flows)-1].flows()
		}
		strike()
		for i, f := range flows {
			f.flows()
			_, stall := f.read()
			t.Logf("%s, %s: longest stall %v", what, names[i], stall)
			conns[i].Close()
		}
	}
	moves := func(id addr.ID, first int) func() {
		return func() {
			for i := 1; i <= 6; i++ {
				s.move(id, first+i%2)
				time.Sleep(50 * time.Millisecond)
			}
		}
	}
	stalls("the server changes machine", moves(server.id, 0))
	stalls("the client task changes host", moves(peer.id, 2))
	for i := range gateways {
		stalls("a gateway is killed", func() { o.kill(gateways[i]) })
		gateways[i] = o.gateway(i)
	}
	for _, replica := range s.Replicas {
		replica.Kill()
	}
	stalls("a gateway is killed, with no store", func() { o.kill(gateways[0]) })
}

func TestTraceAndStatusShowGateways(t *testing.T) {
	need(t, "ip")
	s := newSite(t, "", 0)
	o, a := s.outside(), s.run(0)
	says := func(want string, code int, args ...string) {
		t.Helper()
		p := s.start(exec.Command(binary.Path, append(args, "--cluster", s.home.ClusterDir())...))
		if s.exits(p, code); !strings.Contains(p.stdout.String(), want) {
			t.Errorf("%q does not say %q:\n%s", args, want, p.stdout.String())
		}
	}
	o.gateway(0)
	says("gate0 (arrived", 0, "trace", outsider.String(), a.id.String())
	says("no gateway", 1, "trace", a.id.String(), stranger.String())
	says("gate0 ", 0, "status")
}

func TestUpStartsAGateway(t *testing.T) {
	need(t, "ping")
	s := &site{T: t, ctx: t.Context()}
	machine, home := s.namespace(), "PERCH_HOME="+t.TempDir()
	up := s.start(machine.command("env", home, binary.Path, "up", "--namespaces", "--gateway", "--racks=1", "--hosts-per-rack=1"))
	s.eventually("the cluster is ready", func() bool { return up.ended() || strings.Contains(up.stdout.String(), "Ready") })
	machine.sh("env", home, binary.Path, "run", "--", "ping", "-c1", "-w30", local.GatewayAddress)
	left := s.start(machine.command("env", home, binary.Path, "run", "--", "sleep", "3600"))
	s.eventually("the program runs", func() bool { return strings.Contains(left.stderr.String(), "running as") })
	machine.sh("env", home, binary.Path, "down")
	s.exits(up, 0)
	s.exits(left, 1) // its tasks end with it
}

func TestRouteToOutsideIsAddedLateAndYieldsToAnother(t *testing.T) {
	need(t, "ip")
	s := newSite(t, "", 0)
	o, a := s.outside(), s.run(0)
	o.gateway(0)
	s.Hosts[0].Stop()
	a.sh("sh", "-ec", "ip -6 route del default from "+a.id.String()+"; ip -6 route del default; ip -4 route flush table all dev perch0") // as an earlier release made it
	s.startHost(0)
	s.eventually("the route is back", func() bool { return strings.Count(a.sh("ip", "-6", "route"), "default") == 2 })
	a.sh("sh", "-ec", `
		ip link add other type veth peer far; ip link set far up; ip link set other up
		ip address add 2001:db8:3::2/64 dev other nodad
		ip route add default via 2001:db8:3::1`)
	if route := a.sh("ip", "route", "get", outsider.String()); !strings.Contains(route, "dev other") {
		t.Errorf("the other interface has lost the default route: %s", route)
	}
	s.flow(o.dial(a.echoAt(a.at(7))), 30)
}

func TestATraceDoesNotGoByAnIdleHostsOldGateways(t *testing.T) {
	need(t, "ip")
	s := newSite(t, "", 0)
	o, pod := s.outside(), s.run(0)
	preferred := o.gateway(0, "--prefix", "2001:db8:1::/64")
	o.gateway(1)
	s.check(pod.tryDial(pod.id.Addr(), o.echoAt(netip.AddrPortFrom(outsider, 7))))
	time.Sleep(time.Second / 2) // for the connection to end
	s.check(preferred.Process.Signal(syscall.SIGTERM))
	<-preferred.done
	time.Sleep(3 * time.Second) // the routers forget it, and the idle host does not
	if out, err := exec.Command(binary.Path, "trace", "--cluster", s.home.ClusterDir(), pod.id.String(), outsider.String()).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestAGatewayThatCannotOpenTUNSaysSo(t *testing.T) {
	need(t, "unshare", "mount")
	s := newSite(t, "", 0)
	at := s.Hosts[0].Locator.AddrPort()
	for _, check := range []string{"--check=false", "--check"} {
		out, err := exec.CommandContext(s.ctx, "unshare", "--mount", "sh", "-ec", `mount -o bind,nodev /dev/net /dev/net; exec "$@"`, "sh",
			binary.Path, "gateway", check, "--cluster", s.home.ClusterDir(), "--prefix", "2001:db8:1::/48", "--netns", s.namespace().namespace,
			"--listen", netip.AddrPortFrom(at.Addr(), at.Port()+1).String()).CombinedOutput()
		if text := string(out); err == nil || !strings.Contains(text, "open /dev/net/tun") || strings.Contains(text, "CAP_NET_ADMIN") || strings.Contains(text, "%d") {
			t.Errorf("%s gave %v:\n%s", check, err, out)
		}
	}
}

func TestGatewayRoutesAgainAfterALinkBounce(t *testing.T) {
	need(t, "ip")
	s := newSite(t, "", 0)
	o, a := s.outside(), s.run(0)
	// The namespace outlives the path that the gateway was given.
	path, router := filepath.Join(t.TempDir(), "netns"), *o.router
	s.check(os.Symlink(router.namespace, path))
	router.namespace = path
	outside{o.task, &router}.gateway(0, "--address", "2001:db8:1:1::1")
	s.check(os.Remove(path))
	server := a.echoAt(a.at(7))
	o.router.sh("sh", "-ec", "ip link set gate0 down; ip link set gate0 up")
	s.eventually("its route and address are back", func() bool {
		return strings.Contains(o.router.sh("ip", "-6", "route"), addr.Prefix().String()) &&
			strings.Contains(o.router.sh("ip", "address", "show", "gate0"), "2001:db8:1:1::1/128")
	})
	s.check(o.tryDial(outsider, server))
}
