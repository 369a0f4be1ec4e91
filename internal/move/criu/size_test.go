package criu

import (
	"bufio"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

// python returns a process that has run some code in a new directory and IPC namespace.
func python(t *testing.T, code string) Tree {
	if _, err := exec.LookPath("python3"); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root and python3")
	}
	cmd := exec.Command("python3", "-uc", "import ctypes, fcntl, mmap, os\n"+code+"\nprint(); input()")
	cmd.Dir, cmd.Stderr, cmd.SysProcAttr = t.TempDir(), os.Stderr, &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWIPC}
	must(cmd.StdinPipe())
	out := must(cmd.StdoutPipe())
	must(0, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	must(bufio.NewReader(out).ReadString('\n'))
	return Tree{Root: cmd.Process.Pid}
}

func TestATasksSizeHasWhatNoProcessHasTouched(t *testing.T) {
	const size = 64 << 20 // far more than Python's own
	for name, c := range map[string]struct {
		code     string
		atSource uint64
	}{
		"shared memory":  {"m = mmap.mmap(-1, N); m.write(bytes(N)); m.madvise(mmap.MADV_DONTNEED)", 0},
		"memfd":          {"f = os.memfd_create('m'); os.write(f, bytes(N)); os.dup(f)", 0},
		"mapped memfd":   {"f = os.memfd_create('m'); os.write(f, bytes(N)); m = mmap.mmap(f, 0); m[::4096]", 0},
		"deleted file":   {"f = os.open('f', os.O_RDWR | os.O_CREAT); os.write(f, os.urandom(N)); os.unlink('f')", 1},
		"System V, idle": {"c = ctypes.CDLL(None); c.shmat.restype = ctypes.c_void_p; a = ctypes.c_void_p(c.shmat(c.shmget(0, N, 0o600), None, 0)); ctypes.memset(a, 1, N); c.shmdt(a)", 0},
	} {
		t.Run(name, func(t *testing.T) {
			var r mover.Report
			must(new(Pipeline).addSize(&r, listed([]Tree{python(t, "N = 64 << 20; "+c.code)})))
			got := [3]uint64{(r.Memory + r.Disk) / size, (r.SourceExtra.Memory - workingMemory) / size, (r.TargetExtra.Memory - workingMemory) / size}
			if want := [3]uint64{1, c.atSource, 1}; got != want {
				t.Errorf("the size, the source's extra and the target's count it %v times, want %v", got, want)
			}
		})
	}
}

func TestAnInheritedDescriptorCostsLessThanAnOpenFile(t *testing.T) {
	extra := func(opens string) uint64 {
		var r mover.Report
		must(new(Pipeline).addSize(&r, listed([]Tree{python(t, opens+`
import subprocess; p = [subprocess.Popen(['cat'], stdout=1, pass_fds=f) for _ in range(10)]`)})))
		return r.SourceExtra.Memory
	}
	const descriptors = 11 * 200
	if each := (extra("f = [os.open(str(n), os.O_CREAT) for n in range(200)]") - extra("f = []")) / descriptors; each < 3<<10 || each > 6<<10 {
		t.Errorf("the source reserves %d bytes for each", each)
	}
}

// Each figure is what a move was measured to take, in KiB for each.
func TestRoomIsReservedForWhatATaskHasMany(t *testing.T) {
	const count = 200
	var plain mover.Report
	must(new(Pipeline).addSize(&plain, listed([]Tree{python(t, "import threading")})))
	for name, c := range map[string]struct {
		code               string
		atSource, atTarget uint64
	}{
		"threads":     {"for _ in range(N): threading.Thread(target=threading.Event().wait, daemon=True).start()", 54, 39},
		"processes":   {"import subprocess; p = [subprocess.Popen(['cat'], stdout=1) for _ in range(N)]", 740, 650},
		"mappings":    {"m = [mmap.mmap(-1, 4096) for _ in range(N)]", 2, 1},
		"descriptors": {"f = [os.dup(0) for _ in range(N)]", 10, 6},
	} {
		t.Run(name, func(t *testing.T) {
			var r mover.Report
			must(new(Pipeline).addSize(&r, listed([]Tree{python(t, "import threading; N = 200\n"+c.code)})))
			if more := r.SourceExtra.Memory - plain.SourceExtra.Memory; more < count*c.atSource<<10 {
				t.Errorf("the source reserves %d KiB for each", more/count>>10)
			}
			if all := r.Memory + r.TargetExtra.Memory; all < workingMemory+count*c.atTarget<<10 {
				t.Errorf("the target reserves %d KiB in all", all>>10)
			}
		})
	}
}
