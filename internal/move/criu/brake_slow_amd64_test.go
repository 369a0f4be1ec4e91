package criu

import (
	"errors"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// lockPipe keeps every other call on a pipe asleep, as a disk would, until the test ends.
func lockPipe(t *testing.T, pipe *os.File) {
	pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	t.Cleanup(func() { _ = unix.Close(pair[0]) })
	go func() {
		defer func() { _, _ = unix.Close(pair[1]), pipe.Close() }()
		runtime.LockOSThread() // A signal would free the lock, so this thread takes none, and ends with the splice.
		must(0, unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{math.MaxUint64}}, nil))
		_, _ = unix.Splice(pair[1], nil, int(pipe.Fd()), nil, 1, 0)
	}()
}

func TestABrakeKeepsNoThreadWaitingForADisk(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	program := filepath.Join(t.TempDir(), "saver")
	must(0, exec.Command("gcc", "-w", "-pthread", "-o", program, "testdata/saver.c").Run())
	for name, args := range map[string][]string{"the first thread": {"first"}, "another": nil} {
		t.Run(name, func(t *testing.T) {
			theirs, ours, err := os.Pipe()
			must(0, err)
			job := exec.Command(program, args...)
			job.ExtraFiles, job.SysProcAttr = []*os.File{theirs}, &syscall.SysProcAttr{Setsid: true}
			in, out := must(job.StdinPipe()), must(job.StdoutPipe())
			must(0, job.Start())
			root := job.Process.Pid
			t.Cleanup(func() { _, _, _ = unix.Kill(-root, unix.SIGKILL), job.Wait(), theirs.Close() })
			echo := func() {
				must(in.Write([]byte{0}))
				must(out.Read(make([]byte, 1)))
			}
			echo()
			lockPipe(t, ours)
			isInIoctl := func(tid int) bool { return strings.HasPrefix(string(must(readProc(procPath(tid, "syscall")))), "16 ") }
			for child := must(childrenOf(root))[0]; !slices.ContainsFunc(trace.DiskSleepers(child), isInIoctl); {
				time.Sleep(time.Millisecond)
			}

			b, began := new(brake), time.Now()
			if err := b.apply(&Tree{Root: root}); !errors.Is(err, errUnstopped) {
				t.Error("it gave", err)
			}
			letGo(t, b, root)
			echo()
			if took := time.Since(began); took >= stopPatience {
				t.Error("the other threads have waited for", took)
			}
		})
	}
}
