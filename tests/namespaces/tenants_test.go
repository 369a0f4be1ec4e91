package namespaces

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/containernetworking/cni/libcni"
	"github.com/containernetworking/cni/pkg/types"
	current "github.com/containernetworking/cni/pkg/types/100"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/tests/internal/binary"
)

// ofTenant returns a task that echoes on port 7.
func (s *site) ofTenant(host int, tenant string, flags ...string) *task {
	t := s.runWith(host, append(flags, "--tenant", tenant))
	t.echoAt(t.at(7))
	return t
}

func (s *site) operate(code int, args ...string) string {
	s.Helper()
	p := s.start(exec.Command(binary.Path, append(args, "--patience", hung.String(), "--cluster", s.home.ClusterDir())...))
	s.exits(p, code)
	return p.stdout.String() + p.stderr.String()
}

// setPeering allows for hosts that are too busy to confirm within the command's patience.
func (s *site) setPeering(verb, a, b string) {
	s.Helper()
	s.eventually("every host has the peerings", func() bool {
		return exec.Command(binary.Path, "tenant", verb, a, b, "--cluster", s.home.ClusterDir()).Run() == nil
	})
}

func (t *task) dials(to netip.AddrPort, want error) {
	t.site.Helper()
	if err := t.tryDial(netip.IPv6Unspecified(), to); !errors.Is(err, want) {
		t.site.Errorf("a dial from %v to %v gave %v, want %v", t.id, to, err, want)
	}
}

func TestTenantsAreKeptApartUnlessPeered(t *testing.T) {
	need(t)
	s := newSite(t, "", 0, 0)
	server, own, near, far, plain := s.ofTenant(0, "red"), s.ofTenant(1, "red"), s.ofTenant(0, "blue"), s.ofTenant(1, "blue"), s.run(1)
	for _, host := range []int{1, 0} {
		own.dials(server.at(7), nil)
		for _, stranger := range []*task{near, far, plain} {
			stranger.dials(server.at(7), syscall.ECONNREFUSED)
		}
		s.move(server.id, host)
	}
	udp := must(inside(far, func() (net.Conn, error) { return net.Dial("udp6", server.at(9).String()) }))
	defer udp.Close()
	open := must(inside(server, func() (net.PacketConn, error) { return net.ListenPacket("udp6", server.at(9).String()) }))
	defer open.Close()
	s.eventually("a datagram is refused", func() bool {
		_, err := udp.Write([]byte("?"))
		return errors.Is(err, syscall.ECONNREFUSED)
	})
	s.eventually("a trace says why", func() bool {
		return strings.Contains(s.operate(1, "trace", far.id.String(), server.id.String()), "perch tenant peer blue red")
	})

	s.setPeering("peer", "red", "blue")
	if list := s.operate(0, "tenant", "peerings"); !strings.Contains(list, "blue") || !strings.Contains(list, "red") {
		t.Errorf("the peerings are listed as %q", list)
	}
	plain.dials(server.at(7), syscall.ECONNREFUSED)
	conn := far.dial(server.at(7))
	echo := func() error {
		s.check(conn.SetDeadline(time.Now().Add(hung)))
		block := make([]byte, 50_000)
		_, err := conn.Write(block)
		if err == nil {
			_, err = io.ReadFull(conn, block)
		}
		return err
	}
	s.check(echo())
	s.move(server.id, 1)
	s.Hosts[1].Stop()
	s.startHost(1)
	s.check(echo())
	plain.dials(server.at(7), syscall.ECONNREFUSED)

	s.setPeering("unpeer", "blue", "red")
	if err := echo(); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("an open connection gave %v once its peering had ended", err)
	}
	near.dials(server.at(7), syscall.ECONNREFUSED)
}

func TestNamesResolveOnlyForThoseWhoMayReachThem(t *testing.T) {
	need(t, "dig")
	s := newSite(t, "", 0)
	red, blue, plain := s.ofTenant(0, "red", "--name", "db"), s.ofTenant(0, "blue", "--name", "db"), s.ofTenant(0, "default", "--name", "web")
	resolves := func(asker *task, want string, question ...string) {
		t.Helper()
		var out string
		s.eventually("an answer to "+question[0], func() bool {
			text, _ := asker.command(append([]string{"dig", "@" + addr.Resolver.String()}, question...)...).Output()
			out = string(text)
			return strings.Contains(out, "NOERROR") || strings.Contains(out, "NXDOMAIN") && want == "NXDOMAIN"
		})
		if !strings.Contains(out, want) {
			t.Errorf("%v asked %v, and wants %q in:\n%s", asker.id, question, want, out)
		}
	}
	resolves(red, red.id.String()+"\n", "db.perch.internal", "AAAA")
	resolves(blue, blue.id.String()+"\n", "db.perch.internal", "AAAA")
	resolves(plain, "NXDOMAIN", "db.perch.internal", "AAAA")
	resolves(plain, "NXDOMAIN", "-q", "db@red.perch.internal", "AAAA")
	resolves(blue, "NXDOMAIN", "db.red.tenant.perch.internal", "AAAA")
	resolves(blue, "NXDOMAIN", "web.default.tenant.perch.internal", "AAAA")
	resolves(blue, "NXDOMAIN", "-x", red.id.String())
	resolves(blue, "NXDOMAIN", "-x", plain.id.String())

	s.setPeering("peer", "red", "blue")
	resolves(blue, red.id.String()+"\n", "db.red.tenant.perch.internal", "AAAA")
	resolves(blue, "db.red.tenant.perch.internal.", "-x", red.id.String())
	resolves(blue, blue.id.String()+"\n", "db.perch.internal", "AAAA")

	if out := s.operate(0, "task", "list", "--tenant", "red", "--quiet"); out != red.id.String()+"\n" {
		t.Errorf("the tasks of red are %q", out)
	}
	if found := must(s.store.FindTask(s.ctx, "db@blue")); found.ID != blue.id || found.Tenant != "blue" {
		t.Errorf("db@blue is %+v", found)
	}
}

func TestAGatewayServesOnlyItsTenants(t *testing.T) {
	need(t, "ip")
	s := newSite(t, "", 0)
	o, red, blue, green, plain := s.outside(), s.ofTenant(0, "red"), s.ofTenant(0, "blue"), s.ofTenant(0, "green"), s.ofTenant(0, "default")
	server := o.echoAt(netip.AddrPortFrom(outsider, 7))
	s.setPeering("peer", "red", "green")
	first := o.gateway(0, "--tenant", "red,blue")
	for _, served := range []*task{red, blue} {
		s.eventually("the gateway passes packets", func() bool { return o.tryDial(outsider, served.at(7)) == nil })
		s.flow(o.dial(served.at(7)), 50).flows()
		s.flow(served.dial(server), 50).flows()
	}
	for _, other := range []*task{green, plain} {
		o.dials(other.at(7), syscall.ECONNREFUSED)
		other.dials(server, syscall.ENETUNREACH)
	}
	o.kill(first)
	o.gateway(1, "--all-tenants")
	for _, other := range []*task{green, plain} {
		s.eventually("the second gateway is known", func() bool { return other.tryDial(other.id.Addr(), server) == nil })
	}
}

func TestTheMachineCallsItsOwnTasksOfAnyTenant(t *testing.T) {
	if !onOwnMachine(t) {
		return
	}
	s := newSite(t, "", 0, 1)
	machine := s.withMachineAddress()
	machine.echoAt(machine.at(7))
	near, far := s.ofTenant(0, "red"), s.ofTenant(1, "red")
	machine.dials(far.at(7), syscall.ECONNREFUSED)
	near.dials(machine.at(7), syscall.ECONNREFUSED)
	s.flow(machine.dial(near.at(7)), 50).flows()
}

func TestCNIPutsAPodInItsNamespacesTenant(t *testing.T) {
	need(t)
	s := newSite(t, "", 0)
	r := s.containerRuntime(0)
	r.network = must(libcni.NetworkConfFromBytes(fmt.Appendf(nil, `{"cniVersion": "1.1.0", "name": "tasks", "plugins": [
		{"type": "perch", "cluster": %q, "namespaceDir": %q, "taskName": "db", "tenant": "${K8S_POD_NAMESPACE}"}]}`,
		s.home.ClusterDir(), s.machines[0].Dir())))
	add := func(id string, args ...[2]string) (types.Result, error) {
		ns := must(netns.NewPrivate())
		t.Cleanup(ns.Close)
		return r.AddNetworkList(s.ctx, r.network, &libcni.RuntimeConf{ContainerID: id, NetNS: ns.Path, IfName: "eth0", Args: args})
	}
	result := must(current.GetResult(must(add("a", [2]string{"K8S_POD_NAMESPACE", "red"}))))
	if task := must(s.store.FindTask(s.ctx, result.IPs[0].Address.IP.String())); task.Tenant != "red" || task.Name != "db@red" {
		t.Errorf("the pod's task is %+v", task)
	}
	for _, args := range [][][2]string{nil, {{"K8S_POD_NAMESPACE", ""}}} {
		if _, err := add("b", args...); cniCode(err) != types.ErrInvalidNetworkConfig {
			t.Errorf("with the arguments %q, ADD gave %v", args, err)
		}
	}
	spare := strings.TrimSpace(s.operate(0, "task", "create", "--kind", netns.Kind, "--tenant", "red", "--quiet"))
	if _, err := add("c", [2]string{"K8S_POD_NAMESPACE", "blue"}, [2]string{"IP", spare}); err == nil || !strings.Contains(err.Error(), "tenant") {
		t.Errorf("asking for another tenant's address gave %v", err)
	}
	must(add("d", [2]string{"K8S_POD_NAMESPACE", "red"}, [2]string{"IP", spare}))
}
