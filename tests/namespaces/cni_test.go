package namespaces

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/containernetworking/cni/libcni"
	"github.com/containernetworking/cni/pkg/types"
	current "github.com/containernetworking/cni/pkg/types/100"
	"github.com/containernetworking/cni/pkg/types/create"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/cli/local"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/agentsock"
	"perch.example/perch/tests/internal/binary"
)

// A containerRuntime calls the plugin through the library that real ones use.
type containerRuntime struct {
	*libcni.CNIConfig
	site    *site
	network *libcni.NetworkConfigList
}

func (s *site) containerRuntime(host int) containerRuntime {
	network := must(libcni.NetworkConfFromBytes(fmt.Appendf(nil, `{"cniVersion": "1.1.0", "name": "tasks", "plugins": [
		{"type": "perch", "cluster": %q, "namespaceDir": %q, "host": %q, "capabilities": {"ips": true}}]}`,
		s.home.ClusterDir(), s.machines[host].Dir(), s.Hosts[host].Name)))
	return containerRuntime{libcni.NewCNIConfigWithCacheDir([]string{filepath.Dir(binary.Path)}, s.TempDir(), nil), s, network}
}

type container struct {
	*task
	conf *libcni.RuntimeConf
}

func (r containerRuntime) tryAdd(name string, ips ...string) (container, error) {
	ns := must(netns.NewPrivate())
	r.site.Cleanup(ns.Close)
	c := container{&task{site: r.site, namespace: ns.Path}, &libcni.RuntimeConf{
		ContainerID: name, NetNS: ns.Path, IfName: "eth0", CapabilityArgs: map[string]any{"ips": ips},
	}}
	result, err := r.AddNetworkList(r.site.ctx, r.network, c.conf)
	if err == nil {
		c.id, _ = addr.IDFrom(netip.AddrFrom16([16]byte(must(current.GetResult(result)).IPs[0].Address.IP)))
	}
	return c, err
}

func (r containerRuntime) add(name string, ips ...string) container {
	r.site.Helper()
	c, err := r.tryAdd(name, ips...)
	r.site.check(err)
	r.site.check(r.CheckNetworkList(r.site.ctx, r.network, c.conf))
	return c
}

func (r containerRuntime) del(c container) {
	r.site.Helper()
	r.site.check(r.DelNetworkList(r.site.ctx, r.network, c.conf))
}

func cniCode(err error) uint {
	if e, ok := errors.AsType[*types.Error](err); ok {
		return e.Code
	}
	return 0
}

func TestCNI(t *testing.T) {
	need(t, "ip")
	s := newSite(t, "", 0, 0)
	r := s.containerRuntime(0)
	state := func(c container) client.TaskState { return must(s.store.GetTask(s.ctx, c.id)).State }

	if versions := must(r.GetVersionInfo(s.ctx, "perch")).SupportedVersions(); !slices.Contains(versions, "1.1.0") {
		t.Errorf("VERSION gave %v", versions)
	}
	s.check(r.GetStatusNetworkList(s.ctx, r.network))

	server, peer := r.add("server"), r.add("peer")
	server.echo(7)
	f := s.flow(peer.dial(server.at(7)), 30)
	s.move(server.id, 1)
	f.flows()
	s.check(r.CheckNetworkList(s.ctx, r.network, server.conf))

	if _, err := r.AddNetworkList(s.ctx, r.network, server.conf); err == nil {
		t.Error("a second ADD of one interface succeeded")
	}
	for _, bad := range [][]string{{"10.0.0.1/24"}, {server.id.String()}, {(peer.id + 1).String()}, {"fd70:6572:6368::77", "fd70:6572:6368::78"}} {
		if _, err := r.tryAdd("bad", bad...); err == nil {
			t.Errorf("ADD of %v succeeded", bad)
		}
	}
	f.flows()

	// GC removes what the runtime has forgotten, here with its cache.
	forgotten := r.add("forgotten")
	forgotten.sh("ip", "address", "flush", "dev", "eth0")
	if r.CheckNetworkList(s.ctx, r.network, forgotten.conf) == nil {
		t.Error("CHECK passed without the address")
	}
	s.check(s.containerRuntime(0).GCNetworkList(s.ctx, r.network, &libcni.GCArgs{
		ValidAttachments: []types.GCAttachment{{ContainerID: "server", IfName: "eth0"}, {ContainerID: "peer", IfName: "eth0"}},
	}))
	if got := state(forgotten); got != client.TaskDeleted {
		t.Errorf("after GC the task is %v", got)
	}
	f.flows()

	r.del(server)
	r.del(server)
	if got := state(server); got != client.TaskDeleted {
		t.Errorf("after DEL the task is %v", got)
	}
	s.exits(s.start(server.command("ip", "link", "show", "eth0")), 1)
	for task, err := range s.store.ListTasks(s.ctx, client.TaskFilter{}) {
		if err != nil || task.ID != peer.id {
			t.Errorf("%v was left behind: %v", task.ID, err)
		}
	}

	spareTask := must(s.store.CreateTasks(s.ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: netns.Kind}}})).First
	s.eventually("an agent has the task", func() bool {
		return slices.ContainsFunc(s.Hosts, func(h *local.Node) bool {
			return must(s.machines[0].Call(h.Locator, agentsock.Request{Op: agentsock.OpHello, ID: spareTask})).HasTask
		})
	})
	for _, replica := range s.Replicas {
		replica.Kill()
	}
	if err := r.GetStatusNetworkList(s.ctx, r.network); cniCode(err) != types.ErrPluginNotAvailable {
		t.Errorf("without the store STATUS gave %v", err)
	}
	if err := r.DelNetworkList(s.ctx, r.network, peer.conf); cniCode(err) != types.ErrTryAgainLater {
		t.Errorf("without the store DEL gave %v", err)
	}
	// The address of a task that runs here needs no store if its epoch is named, here under an older version and by CNI_ARGS.
	old, spare := s.containerRuntime(0), must(netns.NewPrivate())
	defer spare.Close()
	old.network.CNIVersion = "0.4.0"
	named := &libcni.RuntimeConf{ContainerID: "named", NetNS: spare.Path, IfName: "eth0", Args: [][2]string{{"K8S_POD_NAME", "p"}, {"IP", spareTask.String()}}}
	if _, err := old.AddNetworkList(s.ctx, old.network, named); cniCode(err) != types.ErrTryAgainLater {
		t.Errorf("without the store or an epoch ADD gave %v", err)
	}
	named.Args = append(named.Args, [2]string{"PERCH_EPOCH", "1"})
	if got := must(current.GetResult(must(old.AddNetworkList(s.ctx, old.network, named)))).IPs[0].Address.String(); got != spareTask.String()+"/64" {
		t.Errorf("ADD gave %v", got)
	}
	s.check(old.CheckNetworkList(s.ctx, old.network, named))
	s.check(old.DelNetworkList(s.ctx, old.network, named))
	s.Hosts[0].Kill()
	if err := r.GetStatusNetworkList(s.ctx, r.network); cniCode(err) != types.ErrLimitedConnectivity {
		t.Errorf("without the agent STATUS gave %v", err)
	}
}

func TestField02CNIOwnershipFollowsTheMove(t *testing.T) {
	need(t)
	idle := filepath.Join(t.TempDir(), "idle")
	must(0, os.WriteFile(idle, []byte("#!/bin/sh\n"), 0o700))
	s := newSite(t, idle, 0, 1, 2)
	here, there := s.containerRuntime(0), s.containerRuntime(1)
	peer := s.run(2)
	first := here.add("first")
	copies := []container{first}
	socket := peer.udp(peer.at(9))
	sockets := []*net.UDPConn{first.udp(first.at(9))}
	add := func(r containerRuntime, name string) {
		c := r.add(name, first.id.String()+"/64")
		copies, sockets = append(copies, c), append(sockets, c.udp(c.at(9)))
	}
	// owns checks that one copy, and no other, hears the peer and is heard by it.
	round := byte(0)
	owns := func(owner int) {
		t.Helper()
		round++
		must(socket.WriteToUDPAddrPort([]byte{round}, first.at(9)))
		for i, conn := range sockets {
			_, _ = conn.WriteToUDPAddrPort([]byte{round, byte(i)}, peer.at(9))
		}
		for i, conn := range append(slices.Clone(sockets), socket) {
			heard, patience := false, 100*time.Millisecond
			if i == owner || conn == socket {
				patience = hung
			}
			for {
				got, _, err := receive(conn, patience)
				if err != nil {
					break
				}
				if got[0] == round && conn == socket && int(got[1]) != owner {
					t.Fatalf("copy %d was heard while %d owns the address", got[1], owner)
				}
				if got[0] == round {
					heard, patience = true, 100*time.Millisecond
				}
			}
			if heard != (i == owner || conn == socket) {
				t.Fatalf("while copy %d owns the address, socket %d heard something: %v", owner, i, heard)
			}
		}
	}

	add(there, "second")
	owns(0)
	if got := s.hostOf(first.id); got != 0 {
		t.Fatalf("ADD moved the task to host %d", got)
	}
	s.move(first.id, 1)
	owns(1)
	s.eventually("the source has let go", func() bool { return len(must(s.machines[0].Attachments())) == 0 })
	add(here, "third")
	s.move(first.id, 0)
	here.del(copies[0])
	here.del(copies[0])
	there.del(copies[1])
	owns(2)

	// The runtime named this address, so it is not the plugin's to release.
	here.del(copies[2])
	if got := must(s.store.GetTask(s.ctx, first.id)).State; got != client.TaskRunning {
		t.Errorf("the task is %v", got)
	}
}

// pluginCommand calls the plugin as a runtime without libcni would. extra is more of the configuration's keys.
func (s *site) pluginCommand(verb, namespace, extra string) *exec.Cmd {
	cmd := exec.Command(binary.Path)
	cmd.Env = []string{"CNI_COMMAND=" + verb, "CNI_CONTAINERID=c", "CNI_NETNS=" + namespace, "CNI_IFNAME=eth0", "CNI_PATH=/"}
	cmd.Stdin = strings.NewReader(fmt.Sprintf(`{"cniVersion": "1.1.0", "name": "tasks", "type": "perch", "cluster": %q, "namespaceDir": %q%s}`,
		s.home.ClusterDir(), s.machines[0].Dir(), extra))
	return cmd
}

func (s *site) plugin(verb, namespace, extra string) (output string, code uint) {
	out, err := s.pluginCommand(verb, namespace, extra).Output()
	var failure types.Error
	if err != nil {
		s.check(json.Unmarshal(out, &failure))
	}
	return string(out), failure.Code
}

func TestCNIFollowsTheSpecification(t *testing.T) {
	need(t, "ip")
	s := newSite(t, "", 0)
	expect := func(want uint, verb, namespace, extra string) string {
		t.Helper()
		out, code := s.plugin(verb, namespace, extra)
		if code != want {
			t.Errorf("%s with %q gave code %d, want %d: %s", verb, extra, code, want, out)
		}
		return out
	}
	ns := must(netns.NewPrivate())
	defer ns.Close()
	c := &task{site: s, namespace: ns.Path}

	const mistaken = `, "cluster": "/no/such/directory"`
	expect(types.ErrInvalidNetworkConfig, "ADD", ns.Path, mistaken)
	expect(0, "DEL", ns.Path, mistaken)
	expect(types.ErrInvalidEnvironmentVariables, "ADD", "/no/such/namespace", "")
	expect(types.ErrIncompatibleCNIVersion, "ADD", ns.Path, `, "cniVersion": "0.2.0"`)
	for _, version := range []string{"0.3.0", "0.3.1", "0.4.0", "1.0.0"} {
		as := fmt.Sprintf(`, "cniVersion": %q`, version)
		result := must(create.CreateFromBytes([]byte(expect(0, "ADD", ns.Path, as))))
		if _, err := net.ParseMAC(must(current.GetResult(result)).Interfaces[0].Mac); err != nil || result.Version() != version {
			t.Errorf("version %s was answered in %s: %v", version, result.Version(), err)
		}
		expect(types.ErrInvalidNetworkConfig, "DEL", ns.Path, as+mistaken) // before 0.4.0, none has prevResult
		expect(0, "DEL", "", as)
	}

	c.sh("sh", "-c", "echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6")
	previous := `, "prevResult": ` + expect(0, "ADD", ns.Path, "")
	expect(types.ErrInvalidNetworkConfig, "DEL", ns.Path, previous+mistaken)
	expect(0, "GC", "", `, "cni.dev/attachments": [{"containerID": "c", "ifname": "eth0"}]`)
	// As the plugins tuning and sbr do, later in a chain.
	c.sh("sh", "-ec", fmt.Sprintf("ip link set eth0 mtu 1280; ip route del %v dev eth0; ip route add %[1]v dev eth0 table 100", addr.Prefix()))
	expect(0, "CHECK", ns.Path, previous)
	c.sh("ip", "link", "set", "eth0", "mtu", "1500")
	expect(types.ErrInternal, "CHECK", ns.Path, previous)
	expect(0, "DEL", ns.Path, previous)
	expect(types.ErrInternal, "CHECK", ns.Path, previous)

	// The host's certificate is enough, and STATUS fails when ADD must.
	s.check(os.Remove(filepath.Join(s.home.ClusterDir(), "scheduler.pem")))
	expect(0, "STATUS", "", "")
	expect(0, "ADD", ns.Path, "")
	s.check(s.store.Cordon(s.ctx, client.CordonRequest{Hosts: []string{s.Hosts[0].Name}}))
	expect(types.ErrPluginNotAvailable, "STATUS", "", "")
	expect(0, "DEL", ns.Path, "")
	expect(types.ErrInternal, "ADD", ns.Path, "")
	if left := must(s.machines[0].Intents()); len(left) > 0 {
		t.Errorf("a refused ADD left %v", left)
	}
}

// An open device keeps its namespace alive, with whatever is left in it.
func TestCNIDelAfterTheNamespaceLostItsName(t *testing.T) {
	need(t, "ip")
	s := newSite(t, "", 0)
	id := must(s.store.CreateTasks(s.ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: netns.Kind}}})).First
	ns, name := must(netns.NewPrivate()), filepath.Join(t.TempDir(), "netns")
	defer ns.Close()
	s.check(os.Symlink(ns.Path, name))
	c := &task{site: s, namespace: ns.Path}
	open := func() bool { return strings.Contains(c.sh("ip", "link", "show", "eth0"), "LOWER_UP") }

	if out, code := s.plugin("ADD", name, fmt.Sprintf(`, "runtimeConfig": {"ips": [%q]}`, id)); code != 0 {
		t.Fatal(out)
	}
	s.eventually("the agent opens the device", open)
	s.check(os.Remove(name))
	if out, code := s.plugin("DEL", "", ""); code != 0 {
		t.Fatal(out)
	}
	s.eventually("the agent closes the device", func() bool { return !open() })
}
