package runc

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// fakeContainer makes a running command the first process of the container "web". Its state's directory stands for its cgroup.
func fakeContainer(t *testing.T, cmd func(dir string) *exec.Cmd, files map[string]string) (Runtime, *exec.Cmd) {
	r := Runtime{Root: t.TempDir(), Path: "/nonexistent"}
	dir := r.StateDir("web")
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	first := cmd(dir)
	if err := first.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = first.Process.Kill(), first.Wait() })
	files["cgroup.procs"] = fmt.Sprintln(first.Process.Pid)
	files[stateName] = fmt.Sprintf(`{"init_process_pid": %d, "init_process_start": %d, "cgroup_paths": {"": %q}}`,
		first.Process.Pid, statOf(t, first).Starttime, dir)
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return r, first
}

func statOf(t *testing.T, cmd *exec.Cmd) procfs.ProcStat {
	process, err := procfs.NewProc(cmd.Process.Pid)
	if err != nil {
		t.Fatal(err)
	}
	stat, err := process.Stat()
	if err != nil {
		t.Fatal(err)
	}
	return stat
}

func TestOnlyADoomedContainerIsThawed(t *testing.T) {
	for name, isListed := range map[string]bool{"its first process is killed": true, "that is not in its cgroup": false} {
		t.Run(name, func(t *testing.T) {
			r, _ := fakeContainer(t, func(string) *exec.Cmd { return exec.Command("sleep", "1000") }, map[string]string{"cgroup.freeze": "1"})
			if !isListed {
				if err := os.Truncate(filepath.Join(r.StateDir("web"), "cgroup.procs"), 0); err != nil {
					t.Fatal(err)
				}
			}
			if err := r.Doom(t.Context(), "web"); err != nil {
				t.Fatal(err)
			}
			if got, _ := os.ReadFile(filepath.Join(r.StateDir("web"), "cgroup.freeze")); (string(got) == "0") != isListed {
				t.Errorf("its freezer has %q", got)
			}
		})
	}
}

func TestAReleasedContainerRunsItsProgram(t *testing.T) {
	r, first := fakeContainer(t, func(dir string) *exec.Cmd {
		pipe := filepath.Join(dir, execPipeName)
		if err := unix.Mkfifo(pipe, 0o600); err != nil {
			t.Fatal(err)
		}
		return exec.Command("sh", "-c", `printf 0 >"$0"`, pipe)
	}, map[string]string{})
	state, err := r.ReadState("web")
	if err != nil {
		t.Fatal(err)
	}
	finish, err := state.Release()
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(first.Wait(), finish()); err != nil {
		t.Fatal(err)
	}
	if _, err := state.Release(); !errors.Is(err, ErrNoShortcut) {
		t.Error("runc would still take the container for one that has yet to start:", err)
	}
}
