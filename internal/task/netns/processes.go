package netns

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	proc "github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// endPatience is how long a killed process is waited for. It runs nothing more, but may be in a call that cannot be interrupted.
const endPatience = 10 * time.Second

func processGone(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH)
}

// lives reports whether all of a process's threads are in a namespace. Agents, movers and `perch run` only send one there.
func lives(pid int, namespace fs.FileInfo) (inside bool, err error) {
	dir := fmt.Sprintf("/proc/%d/task/", pid)
	threads, err := os.ReadDir(dir)
	if processGone(err) || errors.Is(err, fs.ErrPermission) { // what this process may not see, it has not started
		return false, nil
	}
	for _, thread := range threads {
		at, err := os.Stat(dir + thread.Name() + "/ns/net")
		switch {
		case processGone(err):
		case errors.Is(err, fs.ErrPermission):
			return false, nil
		case err != nil || !os.SameFile(at, namespace):
			return false, err
		default:
			inside = true
		}
	}
	return inside, err
}

// eachResident visits the processes that live in a namespace.
func eachResident(namespace *os.File, visit func(p proc.Proc, namespace fs.FileInfo) error) error {
	info, err := namespace.Stat()
	if err != nil {
		return err
	}
	all, err := proc.AllProcs()
	for _, p := range all {
		inside, err := lives(p.PID, info)
		if inside {
			err = visit(p, info)
		}
		if err != nil && !processGone(err) {
			return err
		}
	}
	return err
}

// endProcesses ends those that live with the attachment's device, whatever has become of its path.
func (a Attachment) endProcesses() error {
	occupied, err := Occupied()
	for _, path := range occupied[a.ID] {
		namespace, failed := openNamespace(path)
		if failed == nil {
			if a.Namespace = PathOf(namespace); a.exists() {
				failed = endResidents(namespace)
			}
			_ = namespace.Close()
		}
		if !processGone(failed) {
			err = errors.Join(err, failed)
		}
	}
	return err
}

// endResidents kills the processes that live in a namespace, and waits until they have left it.
func endResidents(namespace *os.File) error {
	for began := time.Now(); time.Since(began) < endPatience; time.Sleep(time.Millisecond + time.Since(began)/4) {
		found := false
		if err := eachResident(namespace, func(p proc.Proc, namespace fs.FileInfo) error {
			found = true
			process, _ := os.FindProcess(p.PID) // which holds on to it, so that the second look is at the one that is killed
			defer func() { _ = process.Release() }()
			if inside, err := lives(p.PID, namespace); !inside {
				return err
			} else if err := process.Kill(); !errors.Is(err, os.ErrProcessDone) {
				return err
			}
			return nil
		}); err != nil || !found {
			return err
		}
	}
	return errors.New("a process that was killed has yet to end")
}

// unattended reports whether the `perch run` that made an attachment has died. Only its paths are a thread's.
func (a Attachment) unattended() bool {
	if thread, _ := filepath.Match("/proc/*/task/*/ns/net", a.Namespace); !thread || a.Machine || a.Network != "" || a.Sight != sight() {
		return false
	}
	_, err := os.Stat(a.Namespace)
	return errors.Is(err, fs.ErrNotExist)
}

// HasStopped reports whether a process that lives in a namespace has been stopped, by a signal, a tracer or its cgroup.
func HasStopped(namespace *os.File) (stopped bool, err error) {
	err = eachResident(namespace, func(p proc.Proc, _ fs.FileInfo) error {
		stat, err := p.Stat()
		if err != nil {
			return err
		}
		groups, err := p.Cgroups()
		stopped = stopped || strings.EqualFold(stat.State, "T") || slices.ContainsFunc(groups, frozen)
		return err
	})
	return stopped, err
}

// frozen looks wherever such a hierarchy may be mounted.
func frozen(group proc.Cgroup) bool {
	says := func(mount, file, text string) bool {
		state, _ := os.ReadFile(filepath.Join("/sys/fs/cgroup", mount, group.Path, file))
		return strings.Contains(string(state), text)
	}
	if group.HierarchyID == 0 {
		return says("", "cgroup.events", "frozen 1") || says("unified", "cgroup.events", "frozen 1")
	}
	return slices.Contains(group.Controllers, "freezer") && says("freezer", "freezer.state", "FROZEN")
}
