package criu

import (
	"slices"

	"perch.example/perch/internal/linux/trace"
)

// A thread whose blocking write a stop has cut short finishes it in code of package trace's, the finisher. leaveClockCode sends it
// there. That code is in the vDSO, which CRIU replaces with the target's, so it is carried as a trait.

func hasFinisher(s subject) (bool, error) { return trace.HasFinisher(s.pid) }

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
