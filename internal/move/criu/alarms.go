package criu

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"golang.org/x/sys/unix"
)

// This file reads the timers that send signals, and alarms_restore.go sets them.

// completeAlarms gives a tree's images what CRIU cannot see of those: whose CPU time each counts, its overruns, and whether it has just fired.
// Unless from is nil, they then count from that reading.
func completeAlarms(tree Tree, images Images, from *clockReading) error {
	view := &hiddenView{tree: tree}
	return tree.eachProcess(func(pid int, s status) error {
		var entry core.CoreEntry
		magic, err := readImage(images.core(s.ownID), &entry)
		if err != nil {
			return err
		}
		missed, changed, err := rearmMissed(view, pid, &entry, images)
		if err == nil && from != nil && hasTimers(&entry) {
			changed, err = true, dateTimers(view, pid, &entry, missed, *from, images)
		}
		if err == nil && changed {
			err = writeImage(images.core(s.ownID), magic, &entry)
		}
		if err != nil || len(entry.GetTc().GetTimers().GetPosix()) == 0 {
			return err
		}
		timers, err := view.of(pid).Timers()
		tids, unlisted := threadsOf(pid)
		if err := cmp.Or(view.err, err, unlisted); err != nil {
			return err
		}
		if err := nameFirstThread(pid, s.ownID, &entry); err != nil {
			return err
		}
		overruns := map[uint32]int64{}
		for _, t := range entry.Tc.Timers.Posix {
			const perThread, kindBits, runTime = 4, 3, 2 // as in MAKE_THREAD_CPUCLOCK
			clock := int32(t.GetClockId())
			if overruns[t.GetItId()] = timers[t.GetItId()].Overruns; clock == unix.CLOCK_THREAD_CPUTIME_ID {
				clock = ^0<<kindBits | perThread | runTime
			}
			for i := 0; clock>>kindBits == ^0 && clock&perThread != 0 && i < len(tids); i++ { // its maker's, which would be the first
				if drives, err := view.of(tids[i]).Drives(timers[t.GetItId()]); err != nil {
					return err
				} else if drives {
					*t.ClockId = uint32(clock ^ int32(view.of(tids[i]).OwnID)<<kindBits)
				}
			}
		}
		maps.DeleteFunc(overruns, func(id uint32, _ int64) bool { return missed[id] > 0 }) // Such a timer counts its own again.
		err = writeImage(images.core(s.ownID), magic, &entry)
		for i := 0; i < len(tids) && err == nil; i++ {
			err = addOverruns(images.core(view.of(tids[i]).OwnID), overruns)
		}
		return err
	})
}

// nameFirstThread mends the images of the timers that signal a process's first thread. In a PID namespace, CRIU 4.2 takes that
// thread's id from memory that it has yet to set.
func nameFirstThread(pid, ownID int, entry *core.CoreEntry) error {
	text, err := os.ReadFile(procPath(pid, "timers"))
	if err != nil {
		return err
	}
	isFirsts := map[uint32]bool{}
	var id uint32
	for line := range strings.Lines(string(text)) {
		_, _ = fmt.Sscanf(line, "ID: %d", &id) // That line comes first for each timer.
		if line == fmt.Sprintf("notify: signal/tid.%d\n", pid) {
			isFirsts[id] = true
		}
	}
	for _, t := range entry.Tc.Timers.Posix {
		if isFirsts[t.GetItId()] {
			t.NotifyThreadId = new(int32(ownID))
		}
	}
	return nil
}

// addOverruns writes them in the waiting signals of a thread's image, as the kernel would at their delivery.
func addOverruns(image string, overruns map[uint32]int64) error {
	const overrunsAt = 20 // in a siginfo
	var entry core.CoreEntry
	magic, err := readImage(image, &entry)
	changed := false
	// The timer's own is the last. Any before it came with an earlier move.
	for _, s := range slices.Backward(slices.Concat(entry.GetTc().GetSignalsS().GetSignals(), entry.GetThreadCore().GetSignalsP().GetSignals())) {
		if id, is := timerOf(s); is && overruns[id] > 0 {
			binary.NativeEndian.PutUint32(s.Siginfo[overrunsAt:], uint32(min(overruns[id], math.MaxInt32)))
			overruns[id], changed = 0, true
		}
	}
	if !changed {
		return err
	}
	return writeImage(image, magic, &entry)
}
