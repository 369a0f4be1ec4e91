package namespaces

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/client"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/agentsock"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/mover/tcprepair"
	"perch.example/perch/tests/internal/binary"
)

// serving starts a task on host 0 that echoes to one on host 1.
func serving(t *testing.T) (s *site, server *task, f *flow) {
	need(t)
	s = newSite(t, "", 0, 1)
	server = s.run(0)
	server.echo(7)
	return s, server, s.flow(s.run(1).dial(server.at(7)), 1)
}

func TestAgentWithOtherSettingsHarmsNothing(t *testing.T) {
	t.Parallel()
	s, server, f := serving(t)
	h, before := s.Hosts[0], must(s.store.GetTask(s.ctx, server.id))
	h.Stop()
	ip := h.Locator.AddrPort().Addr().String()
	for _, command := range [][]string{
		binary.With(h.Command, "--name", "renamed"),
		binary.With(h.Command, "--rack", "another"),
		binary.With(h.Command, "--listen", ip+":7399"),
		binary.With(h.Command, "--namespace-dir", filepath.Join(t.TempDir(), "other")),
		h.Command[:slices.Index(h.Command, "--namespaces")],
	} {
		p := s.start(exec.Command(command[0], command[1:]...))
		if s.exits(p, 1); !strings.Contains(p.stderr.String(), "still has processes") {
			t.Errorf("%q said: %s", command, p.stderr.String())
		}
	}
	s.startHost(0)
	f.flows()
	if after := must(s.store.GetTask(s.ctx, server.id)); after.Mapping != before.Mapping {
		t.Errorf("the task was %v and is %v", before, after)
	}

	// After a boot nothing holds it back, not even another cluster's task with the same address.
	if other := newSite(t, "", 0).run(0); other.id != server.id {
		t.Fatalf("the other cluster began at %v", other.id)
	}
	h.Kill()
	namespace := must(os.Readlink(server.namespace))
	s.check(server.Process.Kill())
	s.eventually("the program has gone", func() bool {
		return !slices.ContainsFunc(must(netns.Occupied())[server.id], func(path string) bool {
			name, _ := os.Readlink(path)
			return name == namespace
		})
	})
	s.check(os.RemoveAll(s.machines[0].AgentDir(h.Locator)))
	s.startHost(0)
}

func TestAgentWritesItsDirectoryAgain(t *testing.T) {
	t.Parallel()
	s, server, f := serving(t)
	s.check(os.Rename(s.machines[0].Dir(), s.machines[0].Dir()+"-gone"))
	s.eventually("the agent answers again", func() bool {
		_, err := s.machines[0].Call(s.Hosts[0].Locator, agentsock.Request{Op: agentsock.OpHello})
		return err == nil
	})
	s.Hosts[0].Kill()
	s.startHost(0)
	f.flows()
	if server.ended() {
		t.Error("the program was stopped")
	}
}

func TestAgentKeepsANamespaceThatItCannotSee(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0, 1)
	ns, name := must(netns.NewPrivate()), filepath.Join(t.TempDir(), "netns")
	defer ns.Close()
	s.check(os.Symlink(ns.Path, name))
	if out, code := s.plugin("ADD", name, ""); code != 0 {
		t.Fatal(out)
	}
	server := &task{site: s, id: must(s.machines[0].Attachments())[0].ID, namespace: ns.Path}
	server.echo(7)
	f := s.flow(s.run(1).dial(server.at(7)), 1)
	restart := func() {
		s.Hosts[0].Stop()
		s.startHost(0)
	}
	s.check(os.Remove(name))
	restart()
	must(s.machines[0].Call(s.Hosts[0].Locator, agentsock.Request{Op: agentsock.OpConnect, ID: server.id}))
	s.check(os.Symlink(ns.Path, name))
	restart()
	f.flows()

	// A process in it is as good as its name.
	holder := s.start(server.command("sh", "-c", "echo inside; exec sleep 3600"))
	s.eventually("the process is inside", func() bool { return holder.stdout.String() != "" })
	s.check(os.Remove(name))
	restart()
	f.flows()
}

func TestAgentCarriesOnInAFullDirectory(t *testing.T) {
	t.Parallel()
	need(t)
	small := t.TempDir()
	if err := unix.Mount("tmpfs", small, "tmpfs", 0, "size=2m,mode=700"); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { must(0, unix.Unmount(small, unix.MNT_DETACH)) }) // after the site's, which reads it
	s := newSite(t, "", 0, 1)
	s.Hosts[0].Stop()
	s.machines[0], s.Hosts[0].Command = must(records.Open(small)), binary.With(s.Hosts[0].Command, "--namespace-dir", small)
	s.startHost(0)
	server := s.run(0)
	server.echo(7)
	f := s.flow(s.run(1).dial(server.at(7)), 1)
	if err := os.WriteFile(filepath.Join(small, "filler"), make([]byte, 2<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatal(err)
	}
	id := must(s.store.CreateTasks(s.ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: "echo", Host: s.Hosts[0].Name}}})).First
	s.move(id, 1)
	f.flows()
	s.Hosts[0].Kill()
	s.startHost(0)
	f.flows()
}

func TestTaskKeepsItsAddressThroughALinkBounce(t *testing.T) {
	t.Parallel()
	need(t, "ip")
	_, server, f := serving(t)
	server.sh("sh", "-ec", "ip link set perch0 down; ip link set perch0 up")
	f.flows()
}

func TestDeletedTaskIsRefused(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0, 1)
	server, peer := s.run(0), s.run(1)
	server.listen(7)
	open := peer.dial(server.at(7))
	must(s.store.DeleteTasks(s.ctx, client.DeleteRequest{Tasks: []client.TaskRef{{ID: server.id}}}))
	s.exits(server.process, 1)
	for want, conn := range map[error]net.Conn{
		syscall.ECONNRESET:   open,
		syscall.ECONNREFUSED: must(inside(peer, func() (net.Conn, error) { return net.Dial("udp6", server.at(7).String()) })),
	} {
		ask := func(patience time.Duration) error {
			_ = conn.SetDeadline(time.Now().Add(patience))
			_, err := conn.Write([]byte{1})
			if err == nil {
				_, err = conn.Read([]byte{0})
			}
			return err
		}
		// A packet that closely follows an echo is not kept, so it cannot be given back. TCP resends by itself.
		var err error
		if conn != open {
			err = ask(time.Second)
		}
		if conn == open || isTimeout(err) {
			err = ask(hung)
		}
		if !errors.Is(err, want) {
			t.Errorf("the peer got %v, want %v", err, want)
		}
		conn.Close()
	}
	if _, err := inside(peer, func() (net.Conn, error) { return net.DialTimeout("tcp6", server.at(7).String(), hung) }); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("connecting gave %v", err)
	}
}

func TestNoTaskOutlivesItsAddOrItsDels(t *testing.T) {
	need(t)
	s := newSite(t, "", 0)
	ns := must(netns.NewPrivate())
	defer ns.Close()
	tasks := func() (n int) {
		for _, err := range s.store.ListTasks(s.ctx, client.TaskFilter{}) {
			s.check(err)
			n++
		}
		return n
	}
	del := func() {
		if out, code := s.plugin("DEL", ns.Path, ""); code != 0 {
			t.Error(out)
		}
	}
	// The ADD is killed at ever later points, until it ends first.
	for delay, finished := time.Duration(0), false; !finished; delay += 2*time.Millisecond + delay/8 {
		add := s.start(s.pluginCommand("ADD", ns.Path, ""))
		time.Sleep(delay)
		_ = add.Process.Kill()
		<-add.done
		finished = add.ProcessState.Success()
		var dels sync.WaitGroup
		dels.Go(del)
		dels.Go(del)
		dels.Wait()
		s.eventually(fmt.Sprint("no task is left by an ADD of ", delay), func() bool { return tasks() == 0 })
	}
}

// CRIU gives a restored socket its peer's FIN through a raw socket. The kernel then keeps the device until it closes.
func TestSocketThatHoldsTheDeviceDoesNotDelayDiscard(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0)
	c := s.containerRuntime(0).add("c")
	fd := must(inside(c.task, func() (int, error) {
		socket := tcprepair.Socket{
			Local: c.at(7), Remote: netip.AddrPortFrom((c.id + 1).Addr(), 7), PeerClosed: true, Window: tcprepair.Window{Receive: 1000},
		}
		return socket.RestoreBy(func(packet []byte) error {
			raw := must(unix.Socket(unix.AF_INET6, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW))
			return errors.Join(unix.Sendto(raw, packet, 0, &unix.SockaddrInet6{Addr: c.id.Addr().As16()}), unix.Close(raw))
		})
	}))
	defer func() { s.check(tcprepair.Drop(fd)) }()
	must(s.store.DeleteTasks(s.ctx, client.DeleteRequest{Tasks: []client.TaskRef{{ID: c.id}}}))
	r.expect(s, "discard:0:c")
}

func TestEmptyAgentChangesItsRack(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0)
	h := s.Hosts[0]
	for _, rack := range []string{"second", "third"} {
		s.exits(s.perchRun(0, "true"), 0) // so that it has saved a state
		if h.Stop(); rack == "third" {    // as release 0.3 leaves it
			s.check(os.RemoveAll(filepath.Join(s.machines[0].AgentDir(h.Locator), "registered")))
		}
		h.Command = binary.With(h.Command, "--rack", rack)
		s.startHost(0)
		for got, err := range s.store.ListHosts(s.ctx, client.HostFilter{Name: h.Name}) {
			if err != nil || got.Rack != rack {
				t.Fatalf("the host is in rack %q, want %q: %v", got.Rack, rack, err)
			}
		}
	}
}

func TestAgentThatChangedItsRackWithoutTheStoreStopsWhenThatIsBack(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0)
	h := s.Hosts[0]
	signalStore := func(signal syscall.Signal) {
		for _, replica := range s.Replicas {
			s.check(replica.Signal(signal))
		}
	}
	s.exits(s.perchRun(0, "true"), 0) // so that it has saved a state
	h.Stop()
	s.check(os.RemoveAll(filepath.Join(s.machines[0].AgentDir(h.Locator), "registered"))) // as release 0.3 leaves it
	signalStore(syscall.SIGSTOP)
	h.Command = binary.With(h.Command, "--rack", "second")
	s.startHost(0)
	signalStore(syscall.SIGCONT)
	s.eventually("the agent stops", func() bool {
		_, err := s.machines[0].Call(h.Locator, agentsock.Request{Op: agentsock.OpHello})
		return err != nil
	})
	h.Stop()
	s.startHost(0)
	for got, err := range s.store.ListHosts(s.ctx, client.HostFilter{Name: h.Name}) {
		if err != nil || got.Rack != "second" {
			t.Fatalf("the host is in rack %q: %v", got.Rack, err)
		}
	}
}

func TestMoveToAnAddressThatThisMachineOnceHad(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, newRecorder(t).script, 0, 1)
	s.check(os.Mkdir(s.machines[0].AgentDir(s.Hosts[1].Locator), 0o700))
	c := s.containerRuntime(0).add("first")
	s.containerRuntime(1).add("second", c.id.String())
	s.move(c.id, 1)
}
