package precopy

import (
	"errors"
	"fmt"
)

// CheckSettings fails if a process has a setting for its memory that CRIU would drop. It finds none before Linux 6.1.
func CheckSettings(pid int) error {
	k, err := loadKernel()
	if err != nil {
		return nil
	}
	threads, err := k.threads.of(pid)
	areas, areasErr := k.areas.of(pid)
	lost := func(call string) error { return fmt.Errorf("has used %s, which a move would undo", call) }
	for _, t := range threads {
		const mergesAll = 1 << 30 // MMF_VM_MERGE_ANY
		switch {
		case t.policy != 0:
			return lost("set_mempolicy")
		case t.newAreas&locked != 0:
			return lost("mlockall with MCL_FUTURE")
		case t.memoryFlags&mergesAll != 0:
			return lost("PR_SET_MEMORY_MERGE")
		}
	}
	for _, a := range areas {
		const sealed = 1<<42 | 1<<63 // the latter before Linux 6.17
		switch {
		case a.policy != 0:
			return lost("mbind")
		case a.flags&sealed != 0 && !a.kernels():
			return lost("mseal")
		}
	}
	return errors.Join(err, areasErr)
}
