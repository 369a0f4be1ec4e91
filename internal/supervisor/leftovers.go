package supervisor

import (
	"os"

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

// end gives them the signal that is due, and reports whether any is left. The caller is process 1 of their namespace.
func (o *orphans) end() (left bool) {
	if o.kill {
		signalAll(unix.SIGKILL)
	} else if o.stop && !o.told {
		signalAll(unix.SIGTERM)
		o.told = true
	}
	return unix.Waitid(unix.P_ALL, 0, nil, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil
}

// signalAll signals all other processes, if this one has a PID namespace of its own.
func signalAll(sig unix.Signal) {
	if os.Getpid() == 1 {
		_ = unix.Kill(-1, sig) // fails if there is none
	}
}

func adoptOrphans() error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}
