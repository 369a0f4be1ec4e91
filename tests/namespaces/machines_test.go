package namespaces

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/client"
	"perch.example/perch/internal/node/sched"
)

// A carrier is the example as a move program, behind a script that the test can slow down or make fail.
type carrier struct{ dir, example, script string }

func newCarrier(t *testing.T) carrier {
	dir := t.TempDir()
	c := carrier{dir, filepath.Join(dir, "tcprepair"), filepath.Join(dir, "carry")}
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", c.example, "perch.example/perch/examples/tcprepair").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	script := fmt.Sprintf("#!/bin/sh\ncd '%s'\necho $1 >>calls\n./tcprepair $1 || exit\n[ ! -e after-$1 ] || . ./after-$1\n", dir)
	must(0, os.WriteFile(c.script, []byte(script), 0o700))
	return c
}

func (c carrier) after(verb, commands string) {
	must(0, os.WriteFile(filepath.Join(c.dir, "after-"+verb), []byte(commands), 0o600))
}

func (c carrier) calls(verb string) int {
	calls, _ := os.ReadFile(filepath.Join(c.dir, "calls"))
	return strings.Count(string(calls), verb)
}

// carried starts the example on host 0, and from host 2 an idle connection and flows of several depths.
func carried(t *testing.T) (s *site, c carrier, server *task, flows func()) {
	need(t)
	c = newCarrier(t)
	s = newSite(t, c.script, 0, 1, 2, 0)
	server, peer := s.run(0, c.example, "serve"), s.run(2)
	server.awaitListening(7)
	idle := peer.dial(server.at(7))
	var all []*flow
	for _, blocks := range []int{1, 1, 30, 2000} {
		all = append(all, s.flow(peer.dial(server.at(7)), blocks))
	}
	t.Cleanup(func() {
		for _, f := range all {
			n, stall := f.read()
			t.Logf("%d bytes in flight: %d MiB echoed, longest stall %v", f.window, n>>20, stall)
		}
	})
	return s, c, server, func() {
		t.Helper()
		for _, f := range all {
			f.flows()
		}
		_ = idle.SetDeadline(time.Now().Add(hung))
		must(idle.Write([]byte{1}))
		must(idle.Read([]byte{0}))
	}
}

func TestField02SocketsCrossMachinesAndComeBack(t *testing.T) {
	s, c, server, flows := carried(t)
	const trips = 20
	for i := 1; i <= trips; i++ {
		s.move(server.id, i%2)
		if i%4 != 1 { // otherwise it comes straight back
			flows()
		}
	}
	s.exits(server.process, 0)
	s.eventually("each old copy is discarded", func() bool { return c.calls("discard") == trips })
	if left := must(s.machines[1].Attachments()); len(left) > 0 {
		t.Errorf("the task left %v behind", left)
	}
}

// outrankOthers gives a test that is not parallel, and what it starts, the priority of the packaged units.
func outrankOthers(t *testing.T) {
	need(t)
	old := must(unix.SchedGetAttr(os.Getpid(), 0)).Nice
	renice := func(nice int32) error { return sched.Change(os.Getpid(), func(a *unix.SchedAttr) { a.Nice = nice }) }
	if err := renice(-20); err != nil {
		t.Log("it shares the cores with other programs:", err)
	}
	t.Cleanup(func() { must(0, renice(old)) })
}

// Retransmission alone would come 1.2 s late after the first freeze, and 3.1 s late after the second.
func TestField01ConnectionsResumeAfterLongFreezes(t *testing.T) {
	outrankOthers(t) // the 2 s need spare CPU, and include the echo of 2 MB
	s, c, server, flows := carried(t)
	for i, freeze := range []string{"5", "3.3"} {
		c.after("checkpoint", "sleep "+freeze)
		s.move(server.id, 1-i)
		committed := time.Now()
		flows()
		late := time.Since(committed).Round(time.Millisecond)
		if t.Logf("frozen for %s s: every connection carried new bytes %v after the commit", freeze, late); late > 2*time.Second {
			t.Error("that is over 2 s")
		}
	}
}

func TestFailedMoveProgramLeavesTheTaskRunning(t *testing.T) {
	s, c, server, flows := carried(t)
	for _, verb := range []string{"checkpoint", "restore"} {
		c.after(verb, "exit 1")
		if err := s.tryMove(server.id, 1); client.OutcomeOf(err) != client.Aborted {
			t.Fatalf("with a failing %s the move gave %v, want it aborted", verb, err)
		}
		flows()
		c.after(verb, "")
	}
	s.move(server.id, 1)
	flows()
}

func TestAgentKilledWhileSocketsCrossMachines(t *testing.T) {
	s, c, server, flows := carried(t)
	for _, victim := range []struct {
		verb string
		host int
	}{{"checkpoint", 0}, {"restore", 0}, {"restore", 1}} {
		reached := filepath.Join(c.dir, fmt.Sprint(victim))
		c.after(victim.verb, fmt.Sprintf("touch '%s'; sleep 1", reached))
		ended := make(chan error)
		go func() { ended <- s.tryMove(server.id, 1) }()
		s.eventually("the move program runs", func() bool { _, err := os.Stat(reached); return err == nil })
		s.Hosts[victim.host].Kill()
		s.startHost(victim.host)
		if err := <-ended; client.OutcomeOf(err) != client.Aborted {
			t.Fatalf("%v: the move gave %v, want it aborted", victim, err)
		}
		flows()
		c.after(victim.verb, "")
	}
	s.move(server.id, 1)
	flows()
}

// The old host dies before it hears of the commit, and returns after the task has, at another agent.
func TestField02LateTeardownSparesANewerNamespace(t *testing.T) {
	s, c, server, flows := carried(t)
	signalStore := func(signal syscall.Signal) {
		for _, replica := range s.Replicas {
			s.check(replica.Signal(signal))
		}
	}
	c.after("restore", "until [ -e after-resume ]; do sleep 0.01; done")
	ended := make(chan error)
	go func() { ended <- s.tryMove(server.id, 1) }()
	s.eventually("the restore begins", func() bool { return c.calls("restore") == 1 })
	signalStore(syscall.SIGSTOP)
	c.after("resume", "")
	flows()
	s.exits(server.process, 0)
	s.Hosts[0].Kill()
	signalStore(syscall.SIGCONT)
	s.check(<-ended)

	s.move(server.id, 3)
	s.startHost(0)
	s.Hosts[0].Stop() // which waits for its chores
	flows()
}
