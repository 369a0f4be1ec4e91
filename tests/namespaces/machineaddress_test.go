package namespaces

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/cli/local"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/records"
)

// onOwnMachine runs the test again in a new network namespace, which stands for the machine, and reports whether this
// is that run.
func onOwnMachine(t *testing.T) bool {
	const inner = "PERCH_TEST_OWN_MACHINE"
	need(t)
	if os.Getenv(inner) == t.Name() {
		must(0, netlink.LinkSetUp(must(netlink.LinkByName("lo"))))
		return true
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), inner+"="+t.Name()), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "--- PASS: "+t.Name()) {
		t.Fatalf("%v\n%s", err, out)
	}
	return false
}

// machineAddress returns zero if the machine has none, or no agent has its device open.
func machineAddress() addr.ID {
	device, err := net.InterfaceByName(netns.MachineDevice)
	if err != nil || device.Flags&net.FlagRunning == 0 {
		return 0
	}
	addresses, _ := device.Addrs() // it may have just gone
	for _, a := range addresses {
		if id, err := addr.ParseID(strings.TrimSuffix(a.String(), "/64")); err == nil {
			return id
		}
	}
	return 0
}

// withMachineAddress restarts host 0 with the setting. The result has a place for the machine's own sockets.
func (s *site) withMachineAddress() *task {
	s.Hosts[0].Stop()
	s.Hosts[0].Command = append(s.Hosts[0].Command, "--machine-address")
	s.startHost(0)
	return s.awaitMachineAddress(0)
}

func (s *site) awaitMachineAddress(old addr.ID) *task {
	s.Helper()
	machine := &task{site: s, namespace: "/proc/thread-self/ns/net"}
	s.eventually("the machine has a new address", func() bool {
		machine.id = machineAddress()
		return machine.id != 0 && machine.id != old
	})
	return machine
}

func TestAMachineReachesItsTasksThroughMovesRestartsAndADrain(t *testing.T) {
	if !onOwnMachine(t) {
		return
	}
	s := newSite(t, "", 0, 0, 0)
	pod := s.run(0)
	machine := s.withMachineAddress()
	pod.echo(7)
	machine.echo(7)
	held := []*flow{s.flow(machine.dial(pod.at(7)), 30), s.flow(pod.dial(machine.at(7)), 30)}
	reaches := func() {
		t.Helper()
		probe := machine.dial(pod.at(7))
		if from := probe.LocalAddr().(*net.TCPAddr).AddrPort().Addr(); from != machine.id.Addr() {
			t.Fatalf("a probe came from %v, and the machine is %v", from, machine.id)
		}
		for _, f := range held {
			f.flows()
		}
	}
	for _, to := range []int{1, 2, 0} {
		s.move(pod.id, to)
		reaches()
	}

	for _, replica := range s.Replicas {
		replica.Kill()
	}
	for _, end := range []func(*local.Node){(*local.Node).Kill, (*local.Node).Stop} {
		end(s.Hosts[0])
		s.startHost(0)
		reaches()
	}
	for _, replica := range s.Replicas {
		s.check(replica.Start())
	}

	if err := s.tryMove(machine.id, 1); client.ReasonOf(err) != client.WrongState {
		t.Errorf("moving the machine's address gave %v, want it refused", err)
	}
	ctx, cancel := context.WithTimeout(s.ctx, hung)
	defer cancel()
	must(s.store.Drain(ctx, client.DrainRequest{Hosts: []string{s.Hosts[0].Name}}, nil))
	if s.hostOf(machine.id) != 0 || s.hostOf(pod.id) == 0 {
		t.Errorf("the drain left the machine's address on host %d, and the task on host %d", s.hostOf(machine.id), s.hostOf(pod.id))
	}
	reaches()
	for _, r := range must(netlink.RouteList(must(netlink.LinkByName(netns.MachineDevice)), netlink.FAMILY_V6)) {
		if r.Dst.String() != addr.Prefix().String() {
			t.Errorf("the machine has gained the route %v", r)
		}
	}
}

func TestAMachinesAddressEndsWithoutTouchingTheMachine(t *testing.T) {
	if !onOwnMachine(t) {
		return
	}
	calls := filepath.Join(t.TempDir(), "calls")
	must(0, os.WriteFile(calls+".sh", []byte("#!/bin/sh\necho $1 >>'"+calls+"'\n"), 0o700))
	orphanRetries := func() string { return string(must(os.ReadFile("/proc/sys/net/ipv4/tcp_orphan_retries"))) }
	s, before := newSite(t, calls+".sh", 0, 1), orphanRetries()
	machine, pod := s.withMachineAddress(), s.run(1)
	pod.echo(7)
	gone := func(id addr.ID) {
		t.Helper()
		s.eventually("the old address is deleted", func() bool { return must(s.store.GetTask(s.ctx, id)).State == client.TaskDeleted })
	}
	replaced := func() {
		t.Helper()
		old := machine.id
		machine = s.awaitMachineAddress(old)
		gone(old)
		s.flow(machine.dial(pod.at(7)), 1)
	}

	must(s.store.DeleteTasks(s.ctx, client.DeleteRequest{IDs: []addr.ID{machine.id}}))
	replaced()

	s.Hosts[0].Kill()
	s.check(os.RemoveAll(s.machines[0].Dir())) // so it registers afresh, and finds a device that it has no record of
	s.startHost(0)
	replaced()

	s.Hosts[0].Stop()
	s.Hosts[0].Command = slices.DeleteFunc(s.Hosts[0].Command, func(arg string) bool { return arg == "--machine-address" })
	s.startHost(0)
	gone(machine.id)
	s.eventually("the device is removed", func() bool { _, err := net.InterfaceByName(netns.MachineDevice); return err != nil })

	s.Hosts[0].Stop() // which waits for its chores
	if log, err := os.ReadFile(calls); !os.IsNotExist(err) || orphanRetries() != before {
		t.Errorf("the mover was called for %q, and tcp_orphan_retries went from %q to %q", log, before, orphanRetries())
	}
}

func TestAMachinesAddressAndAGatewayDoNotTakeEachOthersRoute(t *testing.T) {
	if !onOwnMachine(t) {
		return
	}
	gateway := must(netns.OpenGatewayDevice("", "gate0", 1))
	must(0, gateway.Up(netip.Addr{}))
	machine := must(records.Open(filepath.Join(t.TempDir(), "machine")))
	if err := machine.AttachOwn(1); err == nil || !strings.Contains(err.Error(), "gate0") {
		t.Errorf("beside a gateway, the machine's address gave %v", err)
	}
	must(0, gateway.Close())
	must(0, machine.AttachOwn(1))
	if _, err := netns.OpenGatewayDevice("", "gate0", 1); err == nil || !strings.Contains(err.Error(), netns.MachineDevice) {
		t.Errorf("beside the machine's address, a gateway gave %v", err)
	}
}

// A gateway would otherwise lead round the machine's firewall, to all that listens there.
func TestOutsidersDoNotReachAMachinesAddress(t *testing.T) {
	need(t, "ip")
	if !onOwnMachine(t) {
		return
	}
	s := newSite(t, "", 0)
	machine := s.withMachineAddress()
	o, pod := s.outside(), s.run(0)
	o.gateway(0)
	listen := func(in *task, at netip.AddrPort) *net.UDPConn {
		c := must(inside(in, func() (*net.UDPConn, error) { return net.ListenUDP("udp6", net.UDPAddrFromAddrPort(at)) }))
		t.Cleanup(func() { c.Close() })
		return c
	}
	far, near, service := listen(o.task, netip.AddrPortFrom(outsider, 9)), listen(pod, pod.at(9)), listen(machine, machine.at(9))
	buf := make([]byte, 100)
	s.check(errors.Join(near.SetDeadline(time.Now().Add(hung)), service.SetDeadline(time.Now().Add(hung))))
	for range 20 {
		must(far.WriteToUDPAddrPort([]byte("direct"), machine.at(9)))
		must(far.WriteToUDPAddrPort([]byte("by way of the pod"), pod.at(9)))
		must(near.WriteToUDPAddrPort(buf[:must(near.Read(buf))], machine.at(9)))
		if got := string(buf[:must(service.Read(buf))]); got == "direct" {
			t.Fatal("the machine got an outsider's datagram")
		}
	}
}

func TestAForwardingMachinePassesOnNothingForgedWithItsAddress(t *testing.T) {
	need(t, "ip")
	if !onOwnMachine(t) {
		return
	}
	s := newSite(t, "", 0)
	rules := func() int { return len(must(netlink.RuleList(netlink.FAMILY_V6))) }
	before, machine, pod, neighbour := rules(), s.withMachineAddress(), s.run(0), s.namespace()
	machine.sh("sh", "-ec", `
		echo 1 >/proc/sys/net/ipv6/conf/all/forwarding
		echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad
		ip link add lan index 9 type veth peer lan index 8 netns `+neighbour.namespace+`
		ip address add 2001:db8:1::1/64 dev lan nodad
		ip link set lan up`)
	neighbour.sh("sh", "-ec", `
		echo 0 >/proc/sys/net/ipv6/conf/lan/accept_dad
		echo 1 >/proc/sys/net/ipv6/ip_nonlocal_bind
		ip address add `+outsider.String()+`/64 dev lan nodad
		ip link set lan up
		ip route add default via 2001:db8:1::1`)
	listen := func(in *task, at netip.AddrPort) *net.UDPConn {
		c := must(inside(in, func() (*net.UDPConn, error) { return net.ListenUDP("udp6", net.UDPAddrFromAddrPort(at)) }))
		t.Cleanup(func() { c.Close() })
		s.check(c.SetDeadline(time.Now().Add(hung)))
		return c
	}
	lan, buf := netip.MustParseAddrPort("[2001:db8:1::1]:9"), make([]byte, 100)
	forger, door, own, near := listen(neighbour, machine.at(9)), listen(machine, lan), listen(machine, machine.at(9)), listen(pod, pod.at(9))
	honest := listen(neighbour, netip.AddrPortFrom(outsider, 9))
	for range 20 {
		must(forger.WriteToUDPAddrPort([]byte("forged"), pod.at(9)))
		must(honest.WriteToUDPAddrPort([]byte("after it"), lan))
		must(door.Read(buf))
		must(own.WriteToUDPAddrPort([]byte("own"), pod.at(9)))
		if got := string(buf[:must(near.Read(buf))]); got != "own" {
			t.Fatalf("the task got %q from the machine's address", got)
		}
	}

	s.Hosts[0].Stop()
	s.Hosts[0].Command = slices.DeleteFunc(s.Hosts[0].Command, func(arg string) bool { return arg == "--machine-address" })
	s.startHost(0)
	s.eventually("the machine's rules are as they were", func() bool { return rules() == before })
}
