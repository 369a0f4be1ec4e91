// Package memory moves a program that changes its memory at random, and compares all of both copies while they are frozen.
// It takes the agents' part itself. It needs root, CRIU and gcc, and skips without them.
package memory

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/version"
	"perch.example/perch/mover"
)

// hung is how long anything may take before a test gives up on it.
const hung = 3 * time.Minute

var task = mover.Task{ID: addr.ID(1), Version: uint8(version.Latest)}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(errs ...error) {
	if err := errors.Join(errs...); err != nil {
		panic(err)
	}
}

func TestMain(m *testing.M) {
	if os.Args[0] == "supervisor" {
		supervise(os.Args[1], os.Args[2], os.Args[3:])
	}
	m.Run()
}

// supervise is process 1 of a copy's namespaces. It starts the program, if it is given one.
func supervise(scratch, run string, command []string) {
	runtime.LockOSThread()
	check(unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC))
	check(unix.Mount("proc", "/proc", "proc", 0, ""), unix.Mount("scratch", scratch, "tmpfs", 0, ""), unix.Mount(run, "/run", "", unix.MS_BIND, ""))
	lo := must(netlink.LinkByName("lo"))
	check(netlink.LinkSetUp(lo), netlink.AddrAdd(lo, must(netlink.ParseAddr(task.ID.String()+"/128"))))
	parent := criu.NewLocalParent(stdio{})
	if len(command) > 0 {
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Env = []string{"GLIBC_TUNABLES=glibc.pthread.rseq=0", "LARGE_FILE=" + must(os.Executable())} // rseq would write each copy's processor in its memory
		check(parent.Start(cmd))
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // which ends with the test
		os.Exit(1)
	}()
	listener := must(net.FileListener(os.NewFile(3, "listener")))
	pipeline := criu.NewPipeline(scratch+"/images", criu.NewProgram(parent, scratch))
	must(pipeline.Network(task))
	mover.Serve(context.Background(), listener.(*net.UnixListener), tidy{pipeline})
}

type tidy struct{ *criu.Pipeline }

func (p tidy) Resume(ctx context.Context, t mover.Task) error {
	return errors.Join(p.Pipeline.Resume(ctx, t), p.Tidy())
}

type stdio struct{}

func (stdio) Pipes() (theirs [3]*os.File, err error) {
	for i := range theirs {
		r, w, err := os.Pipe()
		if check(err); i == 0 {
			theirs[i] = r
			check(w.Close())
		} else {
			theirs[i] = w
			go func() { _, _ = io.Copy(struct{ io.Writer }{os.Stderr}, r) }()
		}
	}
	return theirs, nil
}

// A rig has the copy that runs.
type rig struct {
	*testing.T
	dir    string
	run    string // in a tmpfs, where CRIU keeps what it knows of the kernel
	copies int
	*instance
}

// An instance is a supervisor, and what it has of the program.
type instance struct {
	mover.Mover
	supervisor *exec.Cmd
}

// newRig starts testdata/churn.c.
func newRig(t *testing.T, seed uint64, mebibytes int, habits ...string) *rig {
	r := startRig(t, "churn", append([]string{fmt.Sprint(seed), fmt.Sprint(mebibytes)}, habits...)...)
	r.awaitCheck()
	return r
}

func startRig(t *testing.T, program string, args ...string) *rig {
	if _, err := exec.LookPath("gcc"); err != nil || os.Geteuid() != 0 {
		t.Skip("that needs root and gcc")
	} else if _, err := exec.LookPath("criu"); err != nil {
		t.Skip("CRIU is not installed")
	}
	t.Parallel()
	r := &rig{T: t, dir: must(os.MkdirTemp("", "perch-memory"))} // short enough for sockets
	r.run = must(os.MkdirTemp("/dev/shm", "perch-memory"))
	t.Cleanup(func() { check(os.RemoveAll(r.dir), os.RemoveAll(r.run)) })
	check(os.Mkdir(r.dir+"/scratch", 0o700))
	must(exec.Command("gcc", "-O1", "-pthread", "-o", r.dir+"/program", "testdata/"+program+".c").Output())
	r.instance = r.newCopy(append([]string{r.dir + "/program"}, args...)...)
	return r
}

func (r *rig) newCopy(command ...string) *instance {
	r.copies++
	socket := filepath.Join(r.dir, fmt.Sprint(r.copies))
	listener := must(mover.Listen(socket))
	listener.SetUnlinkOnClose(false)
	defer listener.Close()
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: append([]string{"supervisor", r.dir + "/scratch", r.run}, command...), Dir: "/", Stderr: os.Stderr,
		ExtraFiles:  []*os.File{must(listener.File())},
		SysProcAttr: &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNET | unix.CLONE_NEWIPC, Unshareflags: unix.CLONE_NEWNS},
	}
	cmd.Env = append(os.Environ(), "PATH="+r.dir+":"+os.Getenv("PATH"))
	defer cmd.ExtraFiles[0].Close()
	must(cmd.StdinPipe())
	check(cmd.Start())
	c := &instance{mover.Socket(socket), cmd}
	r.Cleanup(c.end)
	// Until then the copy shows the machine's /proc, in which the programs of other tests would pass for its own.
	r.eventually("the supervisor has mounted its /proc", func() bool { return strings.HasPrefix(c.read("1", "cmdline"), "supervisor\x00") })
	return c
}

func (c *instance) end() {
	_ = c.supervisor.Process.Kill()
	_ = c.supervisor.Wait()
}

// proc returns the copy's own /proc.
func (c *instance) proc() string { return fmt.Sprintf("/proc/%d/root/proc/", c.supervisor.Process.Pid) }

// processes returns the ids of the program's in there, the first one first.
func (c *instance) processes() (ids []string) {
	// Until the supervisor has mounted its own, that /proc is the machine's, and has other tests' programs.
	first, _ := os.Readlink(c.proc() + "1/ns/pid")
	if own, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", c.supervisor.Process.Pid)); first != own {
		return nil
	}
	for _, link := range must(filepath.Glob(c.proc() + "[0-9]*/exe")) {
		if program, _ := os.Readlink(link); filepath.Base(program) != "program" {
			continue
		} else if id := filepath.Base(filepath.Dir(link)); strings.Contains(c.read(id, "status"), "PPid:\t1\n") {
			ids = slices.Insert(ids, 0, id)
		} else {
			ids = append(ids, id)
		}
	}
	return ids
}

func (c *instance) read(process, name string) string {
	text, _ := os.ReadFile(c.proc() + process + "/" + name) // it may have ended
	return string(text)
}

func (c *instance) signal(process string, sig unix.Signal) {
	dir := must(os.Open(c.proc() + process))
	defer dir.Close()
	check(unix.PidfdSendSignal(int(dir.Fd()), sig, nil, 0))
}

func (r *rig) eventually(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(hung); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatal("gave up waiting until", what)
		}
	}
}

// awaitCheck waits until every thread of the program has found all its memory right.
func (r *rig) awaitCheck() {
	r.Helper()
	first := math.MaxInt
	r.eventually("the program has checked its memory", func() bool {
		all := r.processes()
		if len(all) == 0 {
			return false
		}
		count, err := strconv.Atoi(strings.TrimSpace(r.read(all[0], "comm")))
		if err == nil {
			first = min(first, count)
		}
		return count-first >= 2
	})
}

// A move is the agents' part in one.
type move struct {
	// ready runs before the task is given its turn, while its rounds go on.
	ready func()
	// rate bounds the bytes of the preface in a second.
	rate int
	// aborts says that the source runs on.
	aborts bool

	rounds        atomic.Int64
	warnings      string
	ahead, frozen int64 // bytes
	turn          chan struct{}
	asked         sync.Once
}

func (m *move) BeginRound(uint64)           { m.rounds.Add(1) }
func (m *move) Flush(context.Context) error { return nil }

func (m *move) Turn() <-chan struct{} {
	m.asked.Do(func() {
		m.turn = make(chan struct{})
		go func() {
			defer close(m.turn)
			if m.ready != nil {
				m.ready()
			}
		}()
	})
	return m.turn
}

// A link counts what passes, and may slow it.
type link struct {
	io.Writer
	rate  int
	bytes int64
}

func (l *link) Write(b []byte) (int, error) {
	if l.bytes += int64(len(b)); l.rate > 0 {
		time.Sleep(time.Duration(len(b)) * time.Second / time.Duration(l.rate))
	}
	return l.Writer.Write(b)
}

// pass runs a step of the source beside the target's.
func pass(ctx context.Context, rate int, send func(context.Context, mover.Task, io.Writer) error, receive func(context.Context, mover.Task, io.Reader) error) (int64, error) {
	from, to := io.Pipe()
	l, sent := &link{Writer: to, rate: rate}, make(chan error)
	go func() {
		err := send(ctx, task, l)
		to.CloseWithError(err)
		sent <- err
	}()
	err := receive(context.Background(), task, from)
	from.CloseWithError(err)
	err = errors.Join(<-sent, err)
	return l.bytes, err
}

// move compares the copies, and waits until the one that runs on has checked itself.
func (r *rig) move(m *move) *move {
	r.Helper()
	if err := r.try(m, r.compare); err != nil {
		r.Fatal(err)
	}
	r.awaitCheck()
	return m
}

// try calls restored while both copies are stopped. After a failure the source runs on.
func (r *rig) try(m *move, restored func(source, target *instance)) (err error) {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), hung)
	defer cancel()
	ctx = mover.WithWarnings(ctx, func(text string) { m.warnings += text })
	source, target := r.instance, r.newCopy()
	if m.ahead, err = pass(mover.WithRounds(ctx, m), m.rate, source.PrepareCheckpoint, target.PrepareRestore); err == nil {
		m.frozen, err = pass(ctx, 0, source.Checkpoint, target.Restore)
	}
	if err == nil {
		restored(source, target)
	}
	if m.aborts || err != nil {
		source, target = target, source
	}
	source.end()
	r.instance = target
	check(r.Resume(context.WithoutCancel(ctx), task))
	return err
}
