package criu

import (
	"cmp"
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
func readAffinities(tree Tree) (all []affinity, err error) {
	root := tree.Root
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
	err = tree.eachProcess(func(pid int, _ status) error {
		tids, err := threadsOf(pid)
		for _, tid := range tids {
			if err := unix.SchedGetaffinity(tid, &own); gone(err) || own == inherited || own == allowed {
				continue
			}
			s, unread := readStatus(tid)
			all, err = append(all, affinity{s.ownID, own}), cmp.Or(err, unread)
		}
		return err
	})
	return all, err
}

func (a affinity) set(tid int) error {
	if err := unix.SchedSetaffinity(tid, &a.Processors); err != nil {
		return fmt.Errorf("thread %d is tied to processors of which it can have none here: %w", a.Thread, err)
	}
	return nil
}
