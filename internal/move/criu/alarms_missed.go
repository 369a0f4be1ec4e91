package criu

import (
	"cmp"
	"encoding/binary"
	"slices"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/siginfo"
	"golang.org/x/sys/unix"
)

// CRIU reads a process's waiting signals well before its timers. One that fires in between is then in neither, and would
// never fire at the target. The source is still stopped after the dump, so it still has that signal.

// rearmMissed makes each such timer in a process's image due at once. It reports whether there was any.
func rearmMissed(view *hiddenView, pid int, entry *core.CoreEntry, images Images) (changed bool, _ error) {
	timers := entry.GetTc().GetTimers()
	now, err := readStatus(pid)
	if err != nil || timers == nil {
		return false, err
	}
	var missed map[uint32]int
	if len(timers.Posix) > 0 {
		if missed, err = missedTimers(view, pid, entry, images); err != nil {
			return false, err
		}
	}
	isAlarm := func(s *siginfo.SiginfoEntry) bool {
		return binary.NativeEndian.Uint32(s.Siginfo) == uint32(unix.SIGALRM)
	}
	lacksAlarm := now.awaits(unix.SIGALRM) && !slices.ContainsFunc(entry.Tc.GetSignalsS().GetSignals(), isAlarm)
	for _, t := range timers.Posix {
		left := float64(t.GetVsec()) + float64(t.GetVnsec())/1e9
		period := float64(t.GetIsec()) + float64(t.GetInsec())/1e9
		// One that had little left was read before it fired, and shortenAlarms keeps its phase.
		if missed[t.GetItId()] > 0 && (left == 0 || period > 0 && left > period/2) {
			*t.Vsec, *t.Vnsec, changed = 0, 1, true
		}
		if missed[t.GetItId()] > 0 && t.GetSiSigno() == uint32(unix.SIGALRM) { // so that is whose it is
			lacksAlarm = false
		}
	}
	if lacksAlarm && timers.Real.GetVsec()+timers.Real.GetVusec() == 0 {
		*timers.Real.Vusec, changed = 1, true
	}
	return changed, nil
}

// missedTimers counts, by their ids, the signals of timers that a process has and its images lack.
func missedTimers(view *hiddenView, pid int, entry *core.CoreEntry, images Images) (map[uint32]int, error) {
	missed := map[uint32]int{}
	compare := func(tid int, shared bool, dumped []*siginfo.SiginfoEntry) error {
		fired, err := view.of(tid).FiredTimers(shared)
		for _, id := range fired {
			missed[id]++
		}
		for _, s := range dumped {
			if id, is := timerOf(s); is {
				missed[id]--
			}
		}
		return cmp.Or(view.err, err)
	}
	tids, err := threadsOf(pid)
	if err != nil {
		return nil, err
	}
	for _, tid := range tids {
		var thread core.CoreEntry
		if _, err := readImage(images.core(view.of(tid).OwnID), &thread); err != nil {
			return nil, cmp.Or(view.err, err)
		}
		if err := compare(tid, false, thread.GetThreadCore().GetSignalsP().GetSignals()); err != nil {
			return nil, err
		}
	}
	return missed, compare(pid, true, entry.GetTc().GetSignalsS().GetSignals())
}

// timerOf returns the id of the timer that has sent a signal, if one has.
func timerOf(s *siginfo.SiginfoEntry) (id uint32, is bool) {
	const codeAt, timerAt, fromTimer = 8, 16, -2 // in a siginfo
	return binary.NativeEndian.Uint32(s.Siginfo[timerAt:]), int32(binary.NativeEndian.Uint32(s.Siginfo[codeAt:])) == fromTimer
}
