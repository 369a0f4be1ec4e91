package criu

import (
	"errors"
	"os"
	"time"

	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/mover"
)

// This file remembers why standbys have failed to carry a copy of a task. See journal/slow-stops.md.

// Each of these notes lists the failures of one kind. They end with the copy, so a task is given new tries at its next host.
const (
	refusalNoteName  = "refusals"
	slownessNoteName = "slow-stops"
)

const (
	// standbyTries is how many may be refused before CRIU takes over. Planning finds most of what lasts, so a later refusal is often
	// for something that the task had only for a moment.
	standbyTries = 2
	// slowTries is how often a move is begun again because its task was slow to stop. Later ones fail, so that a drain names the task.
	slowTries = 3
	// failureMemory outlasts the pauses between the tries of one drain or move. A later one starts afresh.
	failureMemory = 10 * time.Minute
)

// recentFailures reads such a note, unless its last failure is to be forgotten.
func recentFailures(path string) (all []string, err error) {
	if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) > failureMemory {
		return nil, nil
	}
	_, err = readNote(path, &all)
	return all, err
}

// noteFailure returns how many the note then has. If it fails, the next move meets the same failure again.
func noteFailure(path, why string) int {
	all, _ := recentFailures(path)
	all = append(all, why)
	_ = writeNote(path, all)
	return len(all)
}

// checkNotRefused returns the last refusal of a standby, if there have been too many.
func (p *Pipeline) checkNotRefused() error {
	refusals, err := recentFailures(p.workload.notePath(refusalNoteName))
	if len(refusals) >= standbyTries {
		return errors.New(refusals[len(refusals)-1])
	}
	return err
}

// judgeSlowness takes the result of a source's step. A task that is slow to stop would be so for CRIU too, so that is no refusal.
func (p *Pipeline) judgeSlowness(err error) error {
	p.wasSlow = errors.Is(err, trace.ErrSlow) || errors.Is(err, hidden.ErrUnfinishedAIO)
	if !p.wasSlow || p.departures == nil {
		return err
	}
	if noteFailure(p.workload.notePath(slownessNoteName), err.Error()) > slowTries {
		return errors.New(err.Error()) // which is no longer a fallback
	}
	return mover.Fallback(err)
}

// rememberRefusal follows an aborted move.
func (p *Pipeline) rememberRefusal(t mover.Task) {
	if t.Fallback != "" && !p.wasSlow {
		noteFailure(p.workload.notePath(refusalNoteName), t.Fallback)
	}
}

func (p *Pipeline) forgetFailures() error {
	return errors.Join(os.RemoveAll(p.workload.notePath(refusalNoteName)), os.RemoveAll(p.workload.notePath(slownessNoteName)))
}
