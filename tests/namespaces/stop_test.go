package namespaces

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/tests/internal/binary"
)

func TestEveryProcessEndsWithItsTask(t *testing.T) {
	t.Parallel()
	need(t, "setsid")
	s := newSite(t, "", 0)
	// The wrapper passes nothing on, and the daemon's shell ignores SIGTERM.
	service := s.run(0, "sh", "-c", `(setsid sh -c 'trap "" TERM; sleep 100 & echo $!; wait' &); sleep 100 & echo $!; wait`)
	s.eventually("both have begun", func() bool { return strings.Count(service.stdout.String(), "\n") == 2 })
	ended := s.holdAll(service.process)
	must(s.store.DeleteTasks(s.ctx, client.DeleteRequest{IDs: []addr.ID{service.id}}))
	s.exits(service.process, 1)
	if !ended() {
		t.Error("a process outlived its task")
	}
}

func TestAProgramIsStillStoppedAfterABurstOfLinkEvents(t *testing.T) {
	t.Parallel()
	need(t, "ip")
	s := newSite(t, "", 0)
	service := s.run(0, "sh", "-c", "echo ready; exec sleep 3600")
	s.prints(service.process, "ready")
	time.Sleep(200 * time.Millisecond) // for the watch to begin, or there is nothing to overflow
	s.check(service.Process.Signal(syscall.SIGSTOP))
	service.sh("sh", "-c", `for i in $(seq 2000); do echo "link set lo txqueuelen $i"; done | ip -batch -`)
	s.check(service.Process.Signal(syscall.SIGCONT))
	must(s.store.DeleteTasks(s.ctx, client.DeleteRequest{IDs: []addr.ID{service.id}}))
	s.exits(service.process, 1)
}

const lastWords = 1 << 20

// speakAndExit stops a program that answers SIGTERM with more than its peer has room for, and returns the peer's end.
func speakAndExit(s *site, before func(speaker *task)) (*task, net.Conn) {
	peer := s.run(0, "sleep", "3600")
	listener, done := peer.listen(7), filepath.Join(s.TempDir(), "done")
	speaker := s.run(1, "bash", "-c", `
		echo 4096 4194304 4194304 >/proc/sys/net/ipv4/tcp_wmem
		exec 3<>/dev/tcp/$0/7
		trap 'head -c 1048576 /dev/zero >&3; : >$1; exit' TERM
		echo ready; while :; do sleep 0.01; done`, peer.id.String(), done)
	conn := must(listener.Accept())
	s.Cleanup(func() { conn.Close() })
	s.prints(speaker.process, "ready")
	before(speaker)
	s.check(speaker.Process.Signal(syscall.SIGTERM))
	s.eventually("the program has exited", func() bool {
		_, err := os.Stat(done)
		return err == nil && descendant(speaker.Process.Pid, "bash") == 0
	})
	return speaker, conn
}

func TestAStoppedProgramsLastWordsReachASlowReader(t *testing.T) {
	t.Parallel()
	need(t, "bash")
	s := newSite(t, "", 0, 1)
	speaker, conn := speakAndExit(s, func(*task) {})
	time.Sleep(6 * time.Second) // longer than a connection with no data is waited for
	s.check(conn.SetDeadline(time.Now().Add(hung)))
	if n, err := io.Copy(io.Discard, conn); n != lastWords || err != nil {
		t.Errorf("the peer got %d bytes, and then %v", n, err)
	}
	s.exits(speaker.process, 0)
}

func TestRunSaysWhenLastWordsAreLost(t *testing.T) {
	t.Parallel()
	need(t, "bash")
	s := newSite(t, "", 0, 1)
	fails := func(speaker *task, why string) {
		if s.exits(speaker.process, 1); !strings.Contains(speaker.stderr.String(), why) {
			t.Errorf("it said %q", speaker.stderr.String())
		}
	}
	speaker, _ := speakAndExit(s, func(*task) {})
	s.eventually("a further interrupt ends the wait", func() bool {
		_ = speaker.Process.Signal(syscall.SIGTERM)
		return speaker.ended()
	})
	fails(speaker, "yet to deliver")

	speaker, _ = speakAndExit(s, func(speaker *task) {
		speaker.sh("sh", "-c", "echo 2 >/proc/sys/net/ipv4/tcp_orphan_retries")
		s.Hosts[0].Stop()
	})
	fails(speaker, "the kernel gave its connection up")
}

func TestATaskEndsWithAProgramThatOutlivedTheAuthority(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0)
	service := s.run(0, "sh", "-c", `trap "exit 0" TERM; echo ready; while :; do sleep 0.01; done`)
	s.prints(service.process, "ready")
	keys := func(args ...string) {
		s.exits(s.start(exec.Command(binary.Path, append([]string{"--cluster", s.home.ClusterDir(), "keys"}, args...)...)), 0)
	}
	for _, stage := range []string{"add", "promote", "retire"} {
		keys(stage)
		for _, n := range s.Nodes() {
			s.check(n.Signal(syscall.SIGHUP))
		}
		keys("check", "--wait", "50s")
	}
	s.check(service.Process.Signal(syscall.SIGTERM))
	if s.exits(service.process, 0); strings.Count(service.stderr.String(), "\n") != 1 {
		t.Errorf("it said %s", service.stderr.String())
	}
	store := must(client.New(client.Config{Cluster: must(cluster.Load(s.home.ClusterDir())), Patience: hung}))
	defer store.Close()
	if state := must(store.GetTask(s.ctx, service.id)).State; state != client.TaskDeleted {
		t.Errorf("the task is %v", state)
	}
}

func TestWhatAProgramLeavesAtWorkMayFinish(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0)
	held := filepath.Join(t.TempDir(), "held")
	job := s.run(0, "sh", "-c", "sleep 3600 & echo ready; until [ -e $0 ]; do sleep 0.01; done; (sleep 0.3; echo finished) &", held)
	s.prints(job.process, "ready")
	ended := s.holdAll(job.process)
	s.check(os.WriteFile(held, nil, 0o600))
	s.exits(job.process, 0)
	if job.stdout.String() != "ready\nfinished\n" || !ended() || !strings.Contains(job.stderr.String(), "left running") {
		t.Errorf("it printed %q and %q", job.stdout.String(), job.stderr.String())
	}
}

func TestWhatAMovableProgramLeavesAtWorkFinishesHere(t *testing.T) {
	s := newMovableSite(t)
	finish := filepath.Join(t.TempDir(), "finish")
	job := s.run(0, "sh", "-c", `(while kill -0 $$; do sleep 0.01; done; echo alone; until [ -e $0 ]; do sleep 0.01; done; echo finished) 2>&- &`, finish)
	s.eventually("the rest is alone", func() bool { return job.ended() || job.stdout.String() != "" })
	steps, task := s.steps()
	if err := steps.PrepareCheckpoint(s.ctx, task, io.Discard); err == nil || !strings.Contains(err.Error(), "is ending") {
		t.Errorf("a program without its first process was prepared for a move: %v", err)
	}
	s.check(os.WriteFile(finish, nil, 0o600))
	if s.exits(job.process, 0); job.stdout.String() != "alone\nfinished\n" {
		t.Errorf("it printed %q", job.stdout.String())
	}
}

func TestNoProcessOutlivesAKilledSupervisor(t *testing.T) {
	t.Parallel()
	need(t, "setsid", "unshare", "prlimit")
	s := newSite(t, "", 0)
	const program = `(setsid prlimit --locks=unlimited unshare --user --net sh -c 'echo ready; exec sleep 3600 <&- >&- 2>&-' &); echo alone; exec sleep 3600`
	services := []*task{s.run(0, "sh", "-c", program), s.run(0, "sh", "-c", program)}
	s.Hosts[0].Kill() // it takes no agent
	for i, service := range services {
		s.prints(service.process, "ready")
		s.prints(service.process, "alone")
		ended, supervisor := s.holdAll(service.process), below(service.Process.Pid)[0]
		if i == 1 { // and no perch run
			s.check(service.Process.Signal(syscall.SIGSTOP))
		}
		s.check(syscall.Kill(supervisor, syscall.SIGKILL))
		s.eventually("all its processes end", ended)
	}
	s.exits(services[0].process, 137)
}

func TestAKilledSupervisorCostsRunsOtherChildrenNothing(t *testing.T) {
	t.Parallel()
	need(t, "bash")
	s := newSite(t, "", 0)
	p := s.start(exec.Command("bash", "-c", `exec "$@" > >(cat; echo survived)`, "-",
		binary.Path, "run", "--cluster", s.home.ClusterDir(), "--namespace-dir", s.machines[0].Dir(), "sh", "-c", "echo $$; exec sleep 3600"))
	s.prints(p, "\n")
	stat := must(must(procfs.NewProc(must(strconv.Atoi(strings.TrimSpace(p.stdout.String()))))).Stat())
	if !slices.Contains(below(p.Process.Pid), stat.PPID) {
		t.Fatal("the program's id is another process's on the machine")
	}
	s.check(syscall.Kill(stat.PPID, syscall.SIGKILL))
	s.exits(p, 137)
	s.prints(p, "survived")
}

// below lists a process's descendants, each before its own.
func below(pid int) (all []int) {
	for _, list := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))) {
		text, _ := os.ReadFile(list)
		for field := range strings.FieldsSeq(string(text)) {
			child := must(strconv.Atoi(field))
			all = append(append(all, child), below(child)...)
		}
	}
	return all
}

// holdAll returns whether the processes that are now below a `perch run` have all ended.
func (s *site) holdAll(run *process) (ended func() bool) {
	var held []unix.PollFd
	for _, pid := range below(run.Process.Pid) {
		if fd, err := unix.PidfdOpen(pid, 0); err == nil {
			s.Cleanup(func() { _ = unix.Close(fd) })
			held = append(held, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
		}
	}
	if len(held) < 3 {
		s.Fatalf("it has only %d processes", len(held))
	}
	return func() bool {
		n, _ := unix.Poll(held, 0)
		return n == len(held)
	}
}
