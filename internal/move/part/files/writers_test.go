package files

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/tests/known"
)

// holdAsTask starts a task that has run a script, in mounts of its own.
func holdAsTask(t *testing.T, s *site, script string) {
	if os.Geteuid() != 0 {
		t.Skip("a task's mounts need root")
	}
	pid, _ := linger(t, &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}, script)
	s.task.Processes = func() ([]int, error) { return []int{pid}, nil }
}

func TestAWriterThatComesAfterTheLastRoundIsSeen(t *testing.T) {
	for name, c := range map[string]struct{ onSource, heldByTask bool }{"source": {true, false}, "target": {false, false}, "held": {true, true}} {
		t.Run(name, func(t *testing.T) {
			watchSyncs(t)
			a, b := pair(t, Tree{Kind: Bind})
			dir := fill(t, a.dir, "log", "one")
			if !c.onSource {
				dir = b.dir
			}
			if c.heldByTask {
				holdAsTask(t, a, "exec 3>>"+dir+"/log")
			}
			m := begin(a, b)
			must(t, m.step(false))
			linger(t, nil, "exec 3>>"+dir+"/log")
			refused(t, m.step(true), "(sh)")
			m.abort(t)
		})
	}
}

func TestATasksOwnWritersCostNoSearch(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "log", "one", "closed", "two")
	holdAsTask(t, a, "cd "+a.dir+"; exec 3>>log 4>>log 5>&3")
	m := begin(a, b)
	must(t, m.step(false), m.step(false), m.step(true))
	if m.sender.users.search != nil || m.receiver.seen.search != nil {
		t.Error("the move read other processes' descriptors")
	}
	m.commit(t)
}

func TestAWriterThatSharesTheTasksOpenIsSeen(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	log, err := os.OpenFile(fill(t, a.dir, "log", "one")+"/log", os.O_WRONLY, 0)
	must(t, err)
	task, other := exec.Command("sleep", "1000"), exec.Command("sleep", "1000")
	task.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	for _, cmd := range []*exec.Cmd{task, other} {
		cmd.Stdout = log
		must(t, cmd.Start())
		defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	}
	must(t, log.Close())
	a.task.Processes = func() ([]int, error) { return []int{task.Process.Pid}, nil }
	refused(t, carry(t, a, b), "(sleep) also uses")
}

func TestAWriterThatIsHandedTheTasksOpenLateIsSeen(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	log, err := os.OpenFile(fill(t, a.dir, "log", "one")+"/log", os.O_WRONLY, 0)
	must(t, err)
	start := func(attributes *syscall.SysProcAttr) int {
		cmd := exec.Command("sleep", "1000")
		cmd.Stdout, cmd.SysProcAttr = log, attributes
		must(t, cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		return cmd.Process.Pid
	}
	task := start(&syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS})
	a.task.Processes = func() ([]int, error) { return []int{task}, nil }
	m := begin(a, b)
	must(t, m.step(false))
	start(nil)
	must(t, log.Close())
	refused(t, m.step(true), "(sleep) also uses")
	m.abort(t)
}

func TestAWriterThatComesAfterTheFreezesLookLosesNothing(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "log", "one")
	m := begin(a, b)
	must(t, m.step(false), m.step(true))
	unwritten := os.WriteFile(a.dir+"/log", []byte("two"), 0o600)
	m.commit(t)
	got, err := os.ReadFile(b.dir + "/log")
	must(t, err)
	var symptom error
	if unwritten == nil && string(got) != "two" {
		symptom = errors.New("its write has reached only the stale copy")
	}
	known.Fails(t, "late-writer-is-still-missed", symptom)
}

func TestAWriterThatNoProcessShowsIsSeenInTheFreeze(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	log, err := os.OpenFile(fill(t, a.dir, "log", "one")+"/log", os.O_WRONLY, 0)
	ends, unmade := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	must(t, err, unmade, unix.Sendmsg(ends[0], nil, unix.UnixRights(int(log.Fd())), nil, 0), log.Close())
	m := begin(a, b)
	must(t, m.step(false))
	refused(t, m.step(true), unseenWriter)
	m.abort(t)
}
