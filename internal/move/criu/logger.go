package criu

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"perch.example/perch/mover"
)

// A log that moves with its container is written by conmon, which runs on in the freeze. Output that conmon logged after the
// last round of files would be removed with the old copy. So that round waits until conmon has nothing left to do.

const (
	// stuckLoggerTimeout is how long a frozen task waits for a conmon that is paused, or that an attached client holds up.
	stuckLoggerTimeout = 250 * time.Millisecond
	// busyLoggerTimeout is how long it waits for one that only lacks a core or the disk.
	busyLoggerTimeout = 10 * time.Second
)

// findLogger returns the id of a running container's conmon, or zero if it has none whose log moves.
func (m *member) findLogger() (int, error) {
	if m.noted.Log == "" {
		return 0, nil
	}
	child := m.root
	if standIn := m.record.StandIn(); standIn != 0 {
		child = standIn
	}
	stat, err := statOfProcess(child)
	if err != nil {
		return 0, err
	}
	parent, err := statOfProcess(stat.PPID)
	if err != nil || parent.Comm != "conmon" { // which has been killed
		return 0, err
	}
	return parent.PID, nil
}

func statOfProcess(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// awaitLogger returns once all that the stopped container has written is in its log.
func (m *member) awaitLogger(ctx context.Context) error {
	began := time.Now()
	lastBusy := began
	for m.logger != 0 && ctx.Err() == nil {
		relaying := m.Config.Process.Terminal && isAwake(m.record.StandIn()) // first, since the stand-in writes to conmon
		if !relaying && isIdleLogger(m.logger) {
			return nil
		}
		if relaying || isAwake(m.logger) {
			lastBusy = time.Now()
		}
		if time.Since(lastBusy) > stuckLoggerTimeout || time.Since(began) > busyLoggerTimeout {
			return mover.Obstacle{
				Reason: fmt.Sprintf("conmon has yet to log the output of container %.12s", m.ID),
				Remedy: "detach any client that reads it slowly, and try again", Passing: true,
			}
		}
		doze(min(50*time.Microsecond+time.Since(began)/8, 5*time.Millisecond))
	}
	return context.Cause(ctx)
}

// isIdleLogger reports whether a conmon sleeps in its main loop, from which any unread output would have woken it. Once its
// container has ended, it logs the rest, and then waits for Podman's cleanup or exits.
func isIdleLogger(pid int) bool {
	place, err := os.ReadFile(procPath(pid, "wchan"))
	if strings.Contains(string(place), "poll") || string(place) == "do_wait" || gone(err) {
		return true
	}
	stat, err := statOfProcess(pid)
	return err == nil && stat.State == "Z"
}

// isAwake reports whether any thread of a process wants a core, or waits for the disk.
func isAwake(pid int) bool {
	threads, _ := threadsOf(pid) // One that has ended has none.
	for _, thread := range threads {
		if stat, err := statOfProcess(thread); err == nil && (stat.State == "R" || stat.State == "D") {
			return true
		}
	}
	return false
}
