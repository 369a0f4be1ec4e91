package namespaces

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/containernetworking/cni/libcni"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

func TestRetriedMoveWaitsForTheFirstRestoreToBeDiscarded(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0, 1)
	c, there := s.containerRuntime(0).add("first"), s.containerRuntime(1)
	r.after("restore", "trap '' TERM; ln -s $PERCH_TOKEN token; until [ -e finish ]; do sleep 0.01; done") // it outlasts its move
	first := s.beginMove(c.id, 1)
	r.expect(s, "checkpoint:0:first", "restore:1:")
	s.Hosts[0].Kill()
	s.startHost(0)
	s.aborts(<-first, "")
	r.expect(s, "resume:0:first")

	// This is the first restore's container, since it quotes that step's token.
	var token string
	s.eventually("the restore has begun", func() bool { token, _ = os.Readlink(filepath.Join(r.dir, "token")); return token != "" })
	abandoned := container{conf: &libcni.RuntimeConf{
		ContainerID: "abandoned", NetNS: s.namespace().namespace, IfName: "eth0", Args: [][2]string{{"IP", c.id.String()}, {"PERCH_TOKEN", token}},
	}}
	must(there.AddNetworkList(s.ctx, there.network, abandoned.conf))
	second := s.beginMove(c.id, 1)
	s.becomes(c.id, client.TaskMoving)
	time.Sleep(100 * time.Millisecond) // in which it would freeze the task, if it did not wait
	release := r.hold("discard", "")
	s.check(os.WriteFile(filepath.Join(r.dir, "finish"), nil, 0o600))
	r.expect(s, "discard:1:abandoned")
	there.del(abandoned)
	release()
	t.Log("the second move gave ", <-second)
}

func TestKernelGetsNoPacketOnceTheCheckpointHasBegun(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0, 1, 2)
	here := s.containerRuntime(0)
	first, peer := here.add("first"), s.run(2)
	second := s.containerRuntime(1).add("second", first.id.String())
	from := peer.udp(peer.at(9))
	second.udp(second.at(9))

	// Packets wait for the first move's resume, and the second move follows at once.
	resume := r.hold("resume", "")
	there := s.beginMove(first.id, 1)
	r.expect(s, "checkpoint:0:first", "restore:1:second", "resume:1:second")
	send := func() {
		for range 20 {
			must(from.WriteToUDPAddrPort([]byte{1}, first.at(9)))
		}
	}
	send()
	checkpoint := r.hold("checkpoint", "")
	resume()
	s.check(<-there)
	r.expect(s, "discard:0:first")
	back := s.beginMove(first.id, 0)
	r.expect(s, "checkpoint:1:second")
	delivered := func() string { return regexp.MustCompile(`Ip6InReceives\s+\d+`).FindString(second.proc("snmp6")) }
	before := delivered()
	send()
	time.Sleep(100 * time.Millisecond)
	if before == "" || delivered() != before {
		t.Error("the kernel got packets during the checkpoint")
	}
	here.add("third", first.id.String())
	checkpoint()
	s.check(<-back)
}

// The ADD has had its task created, and has yet to make the device.
func TestTaskDoesNotMoveFromUnderItsAdd(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, newRecorder(t).script, 0, 1)
	lock := must(os.OpenFile(filepath.Join(s.machines[0].Dir(), "lock"), os.O_RDWR|os.O_CREATE, 0o600))
	defer lock.Close()
	s.check(unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	add := s.start(s.pluginCommand("ADD", s.namespace().namespace, ""))
	var id addr.ID
	s.eventually("the task exists", func() bool {
		for task, err := range s.store.ListTasks(s.ctx, client.TaskFilter{}) {
			s.check(err)
			id = task.ID
		}
		return id != 0
	})
	s.aborts(s.tryMove(id, 1), "still being attached")
	s.check(unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
	s.exits(add, 0)
}
