package criu

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"perch.example/perch/internal/linux/inodes"
	"perch.example/perch/mover"
)

// checkNoDebts fails if the kernel owes a descriptor something that neither engine can make the target's kernel owe.
func checkNoDebts(tree Tree) error {
	return tree.eachProcess(func(pid int, s status) error {
		all, err := debtsIn(pid, s)
		if err != nil || len(all) == 0 {
			return err
		}
		owed := all[0]
		if owed.IsWatched {
			return mover.Obstacle{Reason: fmt.Sprintf("%q watches a directory with F_NOTIFY, which cannot be carried", s.name), Remedy: "close it"}
		}
		name, _ := os.Readlink(descriptor{pid: pid, number: owed.FD}.link()) // The name is only for people.
		return mover.Obstacle{
			Reason: fmt.Sprintf("the disk has failed to write %s (%v), and %q would never learn of that after a move", name, owed.FailedWrite, s.name),
			Remedy: "have it sync or close the file, or move it cold",
		}
	})
}

// debtsIn asks about each descriptor, if the kernel cannot list them.
func debtsIn(pid int, s status) ([]inodes.Debts, error) {
	all, err := inodes.DebtsIn(pid)
	if !errors.Is(err, errors.ErrUnsupported) {
		return all, err
	}
	err = eachDescriptor(Tree{still: []process{{pid: pid, status: s}}}, func(d descriptor) error {
		if !strings.HasPrefix(d.name, "/") {
			return nil
		}
		return d.borrow(func(fd int) error {
			owed, err := inodes.DebtsOf(fd)
			if owed.FD = d.number; owed.IsWatched || owed.FailedWrite != 0 {
				all = append(all, owed)
			}
			return err
		})
	})
	return all, err
}
