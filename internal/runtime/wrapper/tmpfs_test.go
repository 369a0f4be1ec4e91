package wrapper

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"github.com/opencontainers/runtime-spec/specs-go"
)

func TestOnlyATmpfsThatCanBeReplacedIsKept(t *testing.T) {
	config := &specs.Spec{Process: &specs.Process{Cwd: "/work/dir"}, Mounts: []specs.Mount{{Destination: "/nest/volume", Type: "bind"}}}
	for _, point := range []string{"/dev", "/run/lock", "/tmp/", "/runs", "/work", "/nest"} {
		config.Mounts = append(config.Mounts, specs.Mount{Destination: point, Type: "tmpfs"})
	}
	if got := keptPoints(config); !slices.Equal(got, []string{"/tmp", "/runs"}) {
		t.Errorf("it keeps %q", got)
	}
}

// startWithTmpfs starts a process that has its own tmpfs at each of two directories, and has run a script there.
func startWithTmpfs(t *testing.T, dir, script string) *exec.Cmd {
	cmd := exec.Command("sh", "-ec", "for d in spool scratch; do mkdir -p $d; mount -t tmpfs none $d; done; "+script+"; echo; exec sleep 1000")
	cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	out, err := cmd.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	start(t, cmd)
	if _, err := bufio.NewReader(out).ReadByte(); err != nil {
		t.Fatal(err)
	}
	return cmd
}

func start(t *testing.T, cmd *exec.Cmd) {
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
}

func TestATmpfsWithDataOutlastsItsContainer(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounts need root")
	}
	dir := t.TempDir()
	points := []string{dir + "/spool", dir + "/scratch"}
	first := startWithTmpfs(t, dir, "mkdir spool/new scratch/work; echo saved >spool/new/job; mkfifo spool/log")
	tops, err := cloneAll(first.Process.Pid, points)
	if err != nil {
		t.Fatal(err)
	}
	holder := exec.Command("sleep", "1000")
	holder.ExtraFiles = tops
	start(t, holder)
	for _, top := range tops {
		_ = top.Close()
	}
	_, _ = first.Process.Kill(), first.Wait()

	second := startWithTmpfs(t, dir, "true")
	held := heldMounts{Pid: holder.Process.Pid, Points: points}
	if held.Started, err = startTime(held.Pid); err != nil {
		t.Fatal(err)
	}
	if returned, err := held.returnTo(second.Process.Pid); returned != 1 || err != nil {
		t.Fatalf("it returned %d, with %v", returned, err)
	}
	_, _ = holder.Process.Kill(), holder.Wait()
	inside := fmt.Sprintf("/proc/%d/root%s", second.Process.Pid, dir)
	if got, err := os.ReadFile(inside + "/spool/new/job"); string(got) != "saved\n" {
		t.Errorf("its file has %q, with %v", got, err)
	}
	for _, name := range []string{"/spool/log", "/scratch/work"} {
		if _, err := os.Lstat(inside + name); err == nil {
			t.Errorf("%s is in the program's way", name)
		}
	}
}
