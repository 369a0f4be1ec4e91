package criu

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// An affinity is the processors that a thread has been tied to. CRIU does not carry it.
type affinity struct {
	Thread     int
	Processors unix.CPUSet
}

// readAffinities leaves out threads that have just what the machine gave them: their parent's, or their whole cgroup's.
func readAffinities(root int) (all []affinity, err error) {
	first, err := readStatus(root)
	if err != nil {
		return nil, err
	}
	var inherited, own, allowed unix.CPUSet
	allowed.Fill()
	// Nothing of the tree runs, so its first thread can be asked what the cgroup allows.
	if err := errors.Join(unix.SchedGetaffinity(first.parent, &inherited), unix.SchedGetaffinity(root, &own)); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	err = errors.Join(unix.SchedSetaffinity(root, &allowed), unix.SchedGetaffinity(root, &allowed))
	if allowed != own {
		err = errors.Join(err, unix.SchedSetaffinity(root, &own))
	}
	if err != nil {
		return nil, os.NewSyscallError("sched_setaffinity", err)
	}
	err = eachProcess(root, func(pid int, _ status) error {
		return eachThread(pid, func(tid int, s status) error {
			a := affinity{Thread: s.ownID}
			err := unix.SchedGetaffinity(tid, &a.Processors)
			if a.Processors != inherited && a.Processors != allowed {
				all = append(all, a)
			}
			return os.NewSyscallError("sched_getaffinity", err)
		})
	})
	return all, err
}

func (a affinity) set(tid int) error {
	if err := unix.SchedSetaffinity(tid, &a.Processors); err != nil {
		return fmt.Errorf("thread %d is tied to processors of which it can have none here: %w", a.Thread, err)
	}
	return nil
}
