package criu

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

// clone with CLONE_VM but not CLONE_THREAD makes two processes with one address space. CRIU would give each a copy of its
// own. And the brake and the dump change each process's code for a while, on the assumption that no other runs that code.

const addressSpaceRemedy = "use threads or fork"

// compareAddressSpaces orders processes by those. A process that has ended has no place in the order, and equals no other.
func compareAddressSpaces(a, b process) int {
	const kcmpVM, less = 1, 1
	order, _, errno := unix.Syscall(unix.SYS_KCMP, uintptr(a.pid), uintptr(b.pid), kcmpVM)
	switch {
	case errno != 0 || order == less:
		return -1
	case order == 0:
		return 0
	}
	return 1
}

// checkSharers calls check for the pairs of a tree's processes that have one address space.
func checkSharers(tree Tree, check func(a, b process) error) error {
	var all []process
	if err := tree.eachProcess(func(pid int, s status) error {
		all = append(all, process{pid: pid, status: s})
		return nil
	}); err != nil {
		return err
	}
	slices.SortFunc(all, compareAddressSpaces)
	for i := 1; i < len(all); i++ {
		if compareAddressSpaces(all[i-1], all[i]) != 0 {
			continue
		}
		if err := check(all[i-1], all[i]); err != nil {
			return err
		}
	}
	return nil
}

// checkOwnAddressSpaces is for a tree that has stopped, before anything is written to it. It has no child of a vfork, since
// that one's parent would not have stopped.
func checkOwnAddressSpaces(tree Tree) error { return checkSharers(tree, refuseSharers) }

func refuseSharers(a, b process) error {
	return withRemedy(fmt.Errorf("processes %q and %q have one address space, which cannot be carried", a.name, b.name), addressSpaceRemedy)
}

// checkOwnAddressSpacesSoon is for a running tree, where the child of a vfork has its parent's until its exec.
func checkOwnAddressSpacesSoon(tree Tree) error {
	return checkSharers(tree, func(a, b process) error {
		// The mark of a vfork is set just after the child appears, and cleared just before it gets its own memory.
		const looks, interval = 5, 20 * time.Millisecond
		for range looks {
			threads, err := hiddenThreads(tree.Root)
			if err != nil {
				return err
			}
			if lasting, err := shareForGood(threads[a.pid], threads[b.pid]); err != nil || !lasting {
				return err
			}
			time.Sleep(interval)
		}
		return refuseSharers(a, b)
	})
}

func shareForGood(a, b hidden.Thread) (bool, error) {
	var spaces [2]uint64
	for i, t := range []hidden.Thread{a, b} {
		if t.ID == 0 { // It has ended.
			return false, nil
		}
		vforked, err := t.InVfork()
		if err != nil || vforked {
			return false, err
		}
		if spaces[i], err = t.AddressSpace(); err != nil {
			return false, err
		}
	}
	return spaces[0] == spaces[1] && spaces[0] != 0, nil
}
