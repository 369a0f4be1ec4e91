package trace

import (
	"bufio"
	"bytes"
	"errors"
	"math"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// runSaver answers each byte of its input, while another thread makes a call that needs a pipe's lock, and counts those in a file.
func runSaver() {
	const pipe, calls = 3, 4
	go func() {
		for {
			must(unix.IoctlGetInt(pipe, unix.TIOCINQ))
			must(unix.Write(calls, []byte{0}))
			time.Sleep(time.Millisecond)
		}
	}()
	for {
		must(os.Stdin.Read(make([]byte, 1)))
		must(os.Stdout.WriteString("running\n"))
	}
}

// A saver is a process of which one thread is in a call that no signal can end, as fsync is, until the test ends it.
type saver struct {
	repeater
	thread  int
	calls   *os.File
	endCall func()
	looks   atomic.Int64
}

func startSaver(t *testing.T) *saver {
	if os.Geteuid() != 0 {
		t.Skip("tracing needs root")
	}
	var pipe [2]int
	must(0, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	s := &saver{calls: must(os.CreateTemp(t.TempDir(), "")), endCall: func() { _ = unix.Shutdown(pair[0], unix.SHUT_WR) }}
	cmd := &exec.Cmd{Path: "/proc/self/exe", Args: []string{"saver"}, ExtraFiles: []*os.File{os.NewFile(uintptr(pipe[0]), ""), s.calls}}
	s.in, s.out = must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe()))
	must(0, cmd.Start())
	s.pid = cmd.Process.Pid
	t.Cleanup(func() {
		s.endCall()
		_, _ = cmd.Process.Kill(), cmd.Wait() // It reports the signal.
	})
	s.answers()
	go func() { // A splice holds the pipe's lock while it waits for the socket.
		runtime.LockOSThread() // A signal would free the lock, so this thread takes none, and ends with the splice.
		must(0, unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{math.MaxUint64}}, nil))
		_, _ = unix.Splice(pair[1], nil, pipe[1], nil, 1, 0)
	}()
	eventually(t, "a thread is in its slow call", func() bool {
		for _, s.thread = range DiskSleepers(s.pid) {
			if call, _ := os.ReadFile(procPath(s.thread, "syscall")); bytes.HasPrefix(call, []byte("16 0x3 ")) {
				return true
			}
		}
		return false
	})
	return s
}

func (s *saver) answers() {
	must(s.in.Write([]byte{0}))
	must(s.out.ReadString('\n'))
}

func (s *saver) callsMade() int64 { return must(s.calls.Stat()).Size() }

func (s *saver) isTraced() bool {
	return !bytes.Contains(must(os.ReadFile(procPath(s.thread, "status"))), []byte("TracerPid:\t0\n"))
}

// isInterrupted is for a Parking that has s.list. That looks again only after it has interrupted what its last look has found.
func (s *saver) isInterrupted() bool {
	if !s.isTraced() {
		return false
	}
	for looks := s.looks.Load(); s.looks.Load() == looks; {
		time.Sleep(time.Millisecond)
	}
	return true
}

// outwait runs something that must wait for the slow call, while the rest of the process runs.
func (s *saver) outwait(t *testing.T, wait func() error) {
	result := make(chan error, 1)
	go func() { result <- wait() }()
	eventually(t, "the slow thread is traced", s.isTraced)
	for range 100 {
		time.Sleep(time.Millisecond)
		s.answers()
	}
	if len(result) > 0 {
		t.Fatal("it ended in the midst of the call:", <-result)
	}
	s.endCall()
	must(0, <-result)
}

func (s *saver) list() []int {
	s.looks.Add(1)
	return []int{s.pid}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it is never so that", what)
		}
	}
}

func set[T any](t *testing.T, variable *T, value T) {
	old := *variable
	*variable = value
	t.Cleanup(func() { *variable = old })
}

func TestOpenInKeepsNoThreadWaitingForAnothersSlowCall(t *testing.T) {
	s := startSaver(t)
	s.outwait(t, func() error {
		file, err := OpenIn(s.pid, unix.SYS_EVENTFD, 0)
		return errors.Join(err, file.Close())
	})
	s.answers()
}

func TestAFreezeTakesOverAParkedThreadBeforeItsNextCall(t *testing.T) {
	set(t, &slowCall, 0)
	set(t, &usualPark, time.Hour)
	s, parking := startSaver(t), new(Parking)
	before := s.callsMade()
	// No answer is asked for meanwhile, since any thread that sleeps for an instant is now parked for good.
	result := make(chan error, 1)
	go func() { result <- parking.Await(t.Context(), s.list) }()
	eventually(t, "the slow thread is interrupted", s.isInterrupted)
	s.endCall()
	must(0, <-result)
	parked := parking.Take(s.pid)
	must(0, parked.Run(func() error {
		frozen, err := Freeze(s.pid, parked, Code{})
		if err != nil {
			return err
		}
		defer frozen.Thaw()
		if s.callsMade() != before || !slices.Contains(frozen.threads, Thread(s.thread)) {
			t.Error("the parked thread has run")
		}
		return nil
	}))
	eventually(t, "it goes on", func() bool { return s.callsMade() > before })
}

func TestAParkedThreadGoesOnIfNoFreezeComes(t *testing.T) {
	s, parking := startSaver(t), new(Parking)
	before := s.callsMade()
	s.outwait(t, func() error { return parking.Await(t.Context(), s.list) })
	eventually(t, "it goes on", func() bool { return s.callsMade() > before })
}

func TestACallThatNeverEndsIsSlowness(t *testing.T) {
	set(t, &parkTimeout, 100*time.Millisecond)
	s := startSaver(t)
	if err := new(Parking).Await(t.Context(), s.list); !errors.Is(err, ErrSlow) {
		t.Error("it gave", err)
	}
	eventually(t, "its thread is let go", func() bool { return !s.isTraced() })
	s.answers()
}
