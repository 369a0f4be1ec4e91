package criu

import (
	"fmt"
	"slices"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/mover"
)

// A thread whose blocking write a stop has cut short finishes it in code of package trace's, the finisher. leaveClockCode sends it
// there. That code is in the vDSO, which CRIU replaces with the target's, so it is carried as a trait.

func hasFinisher(s subject) (bool, error) {
	if s.view.tree.oldTarget { // No thread is in it.
		return false, nil
	}
	return trace.HasFinisher(s.pid)
}

func addFinisher(s subject, _ bool) error { return trace.AddFinisher(s.pid) }

// finishTransfers reports whether any thread of a stopped process is in the finisher.
func finishTransfers(pid int, except ...int) (bool, error) {
	tids, err := awaitStop(pid, stopPatience, except...)
	if err != nil {
		return false, err
	}
	needs, err := spread(tids, func(share []int) ([]bool, error) {
		isNeeded, err := trace.FinishTransfers(share)
		return []bool{isNeeded}, err
	})
	if err != nil {
		return false, err
	}
	_, err = awaitStop(pid, stopPatience, except...)
	return slices.Contains(needs, true), err
}

// finishTransfers is for processes that are about to be continued, and that may only have been stopped. Their mover has then
// given up that stop, or has been killed.
func (b *brake) finishTransfers(root int) {
	// Ignore errors: the task must be continued in any case.
	_ = eachProcess(root, func(pid int, s status) error {
		if n := b.noted(pid); n != nil && n.Running && n.Trap == nil && s.stopped {
			_, _ = finishTransfers(pid, trace.DiskSleepers(pid)...)
		}
		return nil
	})
}

// checkNoFinisher is for a stopped tree that may go to a host of 0.6, which would not give it the finisher's code.
func checkNoFinisher(tree Tree) error {
	return tree.eachProcess(func(pid int, s status) error {
		isNeeded, err := finishTransfers(pid)
		if err != nil || !isNeeded {
			return err
		}
		return mover.Obstacle{
			Reason: fmt.Sprintf("process %q is in the midst of a blocking write or read, which release 0.6 would cut short", s.name),
			Remedy: "let that end, finish the upgrade, or move it cold",
		}
	})
}
