package trace

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func init() { runtime.LockOSThread() }

func TestMain(m *testing.M) {
	if os.Args[0] == "repeater" { // which runs itself afresh for each byte that it reads
		fmt.Println("running")
		must(os.Stdin.Read(make([]byte, 1)))
		panic(unix.Exec("/proc/self/exe", os.Args, nil))
	}
	if os.Args[0] == "saver" {
		runSaver()
	}
	stopPatience, releaseTimeout, parkTimeout = time.Minute, time.Minute, time.Minute // A busy machine must fail no test.
	m.Run()
}

type repeater struct {
	pid int
	in  io.Writer
	out *bufio.Reader
}

func startRepeater(t *testing.T) repeater {
	if os.Geteuid() != 0 {
		t.Skip("tracing needs root")
	}
	cmd := &exec.Cmd{Path: "/proc/self/exe", Args: []string{"repeater"}}
	r := repeater{in: must(cmd.StdinPipe()), out: bufio.NewReader(must(cmd.StdoutPipe()))}
	must(0, cmd.Start())
	t.Cleanup(func() {
		if _ = cmd.Process.Kill(); !t.Failed() { // or it may never end
			_ = cmd.Wait()
		}
	})
	r.pid = cmd.Process.Pid
	must(r.out.ReadString('\n'))
	return r
}

func TestAnExecGoesOnWhileItsThreadsAreSeized(t *testing.T) {
	r, result := startRepeater(t), make(chan error, 1)
	go func() {
		result <- spare.Thread(func() error {
			var g group
			for _, e := range must(os.ReadDir(procPath(r.pid, "task"))) {
				if tid := must(strconv.Atoi(e.Name())); tid != r.pid && g == nil {
					g = append(g, Thread(tid))
					must(0, g[0].ptrace(unix.PTRACE_SEIZE, 0)) // but not stopped, since the runtime may need it
				}
			}
			for must(r.in.Write([]byte{0})); !isEnding(int(g[0])); time.Sleep(time.Millisecond) {
				if stop, err := g[0].wait(unix.WNOHANG); err == nil {
					_ = g[0].ptrace(unix.PTRACE_CONT, uintptr(stop.Signal()))
				}
			}
			return g.seize([]int{r.pid}, 0)[r.pid]
		})
	}()
	select {
	case err := <-result:
		must(0, err)
		must(r.out.ReadString('\n'))
	case <-time.After(time.Minute):
		t.Fatal("the exec and the tracer wait for each other")
	}
}

func TestAVisitLeavesAProcessAsItWas(t *testing.T) {
	r := startRepeater(t)
	must(0, unix.Kill(r.pid, unix.SIGSTOP))
	for errors.Is(unix.Waitid(unix.P_PID, r.pid, nil, unix.WSTOPPED, nil), unix.EINTR) {
	}
	areas := string(must(os.ReadFile(procPath(r.pid, "maps"))))
	var name [24]byte
	must(0, VisitKeepingVectors(r.pid, func(g Guest) error {
		if _, err := g.Call(unix.SYS_CLOSE, 999); !errors.Is(err, unix.EBADF) {
			t.Error("a call that fails gave", err)
		}
		_, err := g.CallWith(&name, unix.SYS_PRCTL, unix.PR_GET_NAME, Data+8)
		return err
	}))
	if got := unix.ByteSliceToString(name[8:]); got != "exe" {
		t.Errorf("its name is %q", got)
	}
	if now := string(must(os.ReadFile(procPath(r.pid, "maps")))); now != areas {
		t.Errorf("its areas were\n%sand are\n%s", areas, now)
	}
	must(0, unix.Kill(r.pid, unix.SIGCONT))
	must(r.in.Write([]byte{0}))
	must(r.out.ReadString('\n'))
}

func TestTilesInUseAreNoticed(t *testing.T) {
	for inUse, want := range map[string]bool{"": false, "\xe7\x02": false, "\xe7\x02\x02": true, "\x03\x00\x06": true} {
		if c := (Context{Vectors: append(make([]byte, 512), inUse...)}); c.UsesNewRegisters() != want {
			t.Errorf("with the components %x it says %v", inUse, !want)
		}
	}
}
