package criu

import (
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// discardedSignals are those that SIGCONT takes away, even where they are blocked. So they are sent again after it.
var discardedSignals = []unix.Signal{unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU}

func hasSignal(set uint64, signal unix.Signal) bool { return set>>(signal-1)&1 != 0 }

// A waitingStop is such a signal for one thread. Its ids are those in the tree's own PID namespace.
type waitingStop struct {
	Process, Thread int
	Signal          unix.Signal
}

// findStops takes the threads of a stopped process. It also returns all their signals as a set.
func findStops(ownID int, threads []trace.Context) (all []waitingStop, set uint64, _ error) {
	for _, c := range threads {
		if !slices.ContainsFunc(discardedSignals, func(signal unix.Signal) bool { return hasSignal(c.Mask, signal) }) {
			continue
		}
		s, err := readStatus(c.Thread)
		if err != nil {
			return nil, 0, err
		}
		for _, signal := range discardedSignals {
			if hasSignal(s.ownPending, signal) {
				all, set = append(all, waitingStop{ownID, s.ownID, signal}), set|s.ownPending
			}
		}
	}
	return all, set, nil
}

// noteStops is for a process whose threads' masks have not been read.
func (b *brake) noteStops(pid int, s status) error {
	tids, err := threadsOf(pid)
	if err != nil || !b.holds(pid) {
		return err
	}
	var threads []trace.Context
	for _, tid := range tids {
		threads = append(threads, trace.Context{Thread: tid, Mask: math.MaxUint64})
	}
	stops, _, err := findStops(s.ownID, threads)
	if err != nil {
		return err
	}
	return b.note(brakeNote{PID: pid, Stops: stops})
}

// repeatStops is for a tree that has just been continued.
func repeatStops(root int, all []waitingStop) {
	if len(all) == 0 {
		return
	}
	ids, _ := Tree{Root: root}.ids(true) // or it has ended
	for _, s := range all {
		_ = unix.Tgkill(ids[s.Process], ids[s.Thread], s.Signal) // likewise
	}
}
