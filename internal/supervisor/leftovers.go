package supervisor

import (
	"errors"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/netns"
)

// StopGrace is how long a process has between SIGTERM and SIGKILL.
const StopGrace = netns.StopGrace

// orphans are what a program leaves running, such as the server behind a wrapper script, or a daemon.
type orphans struct {
	// Until one of these is set they may finish their work, as the end of a pipeline must.
	stop, kill bool
	told       bool // of SIGTERM
}

// endOrphans gives them the signal that is due, and reports whether any is left. The caller is process 1 of their namespace.
func (s *supervisor) endOrphans() (left bool) {
	if o := &s.orphans; o.kill {
		killAll()
	} else if o.stop && !o.told {
		s.signalTask(unix.SIGTERM)
		o.told = true
	}
	return s.hasChildren()
}

// killAll kills all other processes, a mover too, if this one has a PID namespace of its own.
func killAll() {
	if os.Getpid() == 1 {
		_ = unix.Kill(-1, unix.SIGKILL) // fails if there is none
	}
}

// signalTask signals all of a program's processes. While a mover is among them, it may miss one that is just being made.
func (s *supervisor) signalTask(sig unix.Signal) {
	if os.Getpid() != 1 { // so the other processes are the machine's
		return
	}
	m := s.mover.Load()
	if m == nil {
		_ = unix.Kill(-1, sig) // fails if there is none
		return
	}
	for _, pid := range otherProcesses() {
		if !inSession(pid, m.pid) {
			_ = unix.Kill(pid, sig) // it may have just ended
		}
	}
}

// hasChildren reports whether any of a program's processes has yet to be collected.
func (s *supervisor) hasChildren() bool {
	m := s.mover.Load()
	if m == nil {
		return unix.Waitid(unix.P_ALL, 0, nil, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil
	}
	return slices.ContainsFunc(otherProcesses(), func(pid int) bool { return isChild(pid) && !inSession(pid, m.pid) })
}

// otherProcesses lists those of a program's PID namespace, but for its supervisor.
func otherProcesses() (all []int) {
	entries, _ := os.ReadDir("/proc") // which is the supervisor's own mount
	for _, e := range entries {
		if pid, err := strconv.Atoi(e.Name()); err == nil && pid != os.Getpid() {
			all = append(all, pid)
		}
	}
	return all
}

func isChild(pid int) bool {
	return unix.Waitid(unix.P_PID, pid, nil, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil
}

func inSession(pid, session int) bool {
	its, err := unix.Getsid(pid)
	return err == nil && its == session
}

// hasEnded reports whether a process has, though it may have yet to be collected.
func hasEnded(pid int) bool {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return errors.Is(err, unix.ESRCH)
	}
	defer func() { _ = unix.Close(process) }()
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(process), Events: unix.POLLIN}}, 0)
	return ready > 0
}

func adoptOrphans() error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}
