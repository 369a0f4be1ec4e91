package netns

import (
	"cmp"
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
	if first, err := os.Stat(fmt.Sprintf("/proc/%d/ns/net", pid)); err == nil && !os.SameFile(first, namespace) {
		return false, nil
	}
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

// A choice picks processes.
type choice func(pid int) (bool, error)

// residents picks those that live in a namespace.
func residents(namespace *os.File) choice {
	info, err := namespace.Stat()
	return func(pid int) (bool, error) {
		if err != nil {
			return false, err
		}
		return lives(pid, info)
	}
}

func (c choice) each(visit func(proc.Proc) error) error {
	all, err := proc.AllProcs()
	for _, p := range all {
		chosen, err := c(p.PID)
		if chosen {
			err = visit(p)
		}
		if err != nil && !processGone(err) {
			return err
		}
	}
	return err
}

// StopGrace is how long a process has between SIGTERM and SIGKILL.
const StopGrace = 10 * time.Second

// EndProcesses ends all that live in a task's namespace. Unless grace is zero, they get SIGTERM and that long first.
func EndProcesses(namespace *os.File, grace time.Duration) error {
	home, err := homeNamespace()
	if err != nil {
		return err
	} else if inodeAt(PathOf(home)) == inodeAt(PathOf(namespace)) {
		return errors.New("the namespace is the machine's own")
	}
	inside := residents(namespace)
	if grace > 0 {
		left, err := inside.signal(unix.SIGTERM)
		if left && err == nil {
			left, err = inside.outlast(grace, 0)
		}
		if !left && err == nil {
			return nil
		}
	}
	return inside.kill()
}

// EndVisitors kills the processes that have a mount namespace which was made for them.
func EndVisitors(mounts *os.File) error {
	theirs, err := mounts.Stat()
	if err != nil {
		return err
	}
	return choice(func(pid int) (bool, error) {
		its, _ := os.Stat(fmt.Sprintf("/proc/%d/ns/mnt", pid)) // or it has ended, or is not ours
		return os.SameFile(its, theirs), nil
	}).kill()
}

func (c choice) kill() error {
	left, err := c.outlast(endPatience, unix.SIGKILL)
	if left && err == nil {
		return errors.New("a process that was killed has yet to end")
	}
	return err
}

// outlast repeats a signal until no process is left, and reports whether patience ran out first.
func (c choice) outlast(patience time.Duration, sig unix.Signal) (left bool, err error) {
	for began := time.Now(); time.Since(began) < patience; time.Sleep(min(time.Millisecond+time.Since(began)/4, time.Second/2)) {
		if left, err = c.signal(sig); !left || err != nil {
			return left, err
		}
	}
	return true, nil
}

func (c choice) signal(sig unix.Signal) (found bool, err error) {
	var signalled []proc.Proc
	err = c.each(func(p proc.Proc) error {
		process, _ := os.FindProcess(p.PID) // which holds on to it, so that the second look is at the one that is signalled
		defer func() { _ = process.Release() }()
		found = true
		if chosen, err := c(p.PID); !chosen {
			return err
		}
		signalled = append(signalled, p)
		if err := process.Signal(sig); !errors.Is(err, os.ErrProcessDone) {
			return err
		}
		return nil
	})
	if sig == unix.SIGKILL && err == nil {
		err = thawKilled(signalled)
	}
	return found, err
}

// thawKilled lets killed processes end, which the freezer of cgroup v1 keeps them from. It leaves a cgroup frozen that
// has any other.
func thawKilled(killed []proc.Proc) (err error) {
	members := map[string]int{}
	for _, p := range killed {
		groups, _ := p.Cgroups() // it may have ended
		for _, group := range groups {
			if group.HierarchyID != 0 && frozen(group) {
				members[filepath.Join("/sys/fs/cgroup/freezer", group.Path)]++
			}
		}
	}
	for dir, ours := range members {
		if all, _ := os.ReadFile(filepath.Join(dir, "cgroup.procs")); len(strings.Fields(string(all))) == ours {
			err = errors.Join(err, os.WriteFile(filepath.Join(dir, "freezer.state"), []byte("THAWED"), 0))
		}
	}
	return err
}

// Attended reports whether the `perch run` that made an attachment is alive. It stops its program by itself once the
// device has gone, and may then still have output to pass on. Only its paths are a thread's.
func (a Attachment) Attended() bool {
	if thread, _ := filepath.Match("/proc/*/task/*/ns/net", a.Namespace); !thread || a.Network != "" {
		return false
	}
	namespace, err := a.OpenAt(a.Namespace)
	_ = namespace.Close()
	return namespace != nil || err != nil || cmp.Or(a.Sight, sight()) != sight()
}

// HasStopped reports whether a process that lives in a namespace has been stopped, by a signal, a tracer or its cgroup.
func HasStopped(namespace *os.File) (stopped bool, err error) {
	err = residents(namespace).each(func(p proc.Proc) error {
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

// Abandoned reports whether an attachment's task was created by a `perch run` that has died, with all its processes.
func (a Attachment) Abandoned() bool {
	if !a.Allocated || a.Network != "" || a.Sight != sight() {
		return false
	}
	if _, err := os.Stat(a.Namespace); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	occupied, err := Occupied()
	for _, a.Namespace = range occupied[a.ID] {
		if a.Exists() {
			return false
		}
	}
	return err == nil
}

// Occupied reports whether a process is seen to live in the namespace.
func (a Attachment) Occupied() bool {
	namespace, _ := a.OpenNamespace()
	if namespace == nil {
		return false
	}
	defer func() { _ = namespace.Close() }()
	found, _ := residents(namespace).signal(0)
	return found
}

// AwaitEmpty returns once no process lives in a namespace, or patience has run out.
func AwaitEmpty(namespace *os.File, patience time.Duration) error {
	_, err := residents(namespace).outlast(patience, 0)
	return err
}
