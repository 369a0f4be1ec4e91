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

// rearmMissed makes each such timer in a process's image due at once. It returns what missedTimers does, and whether
// the image has changed.
func rearmMissed(view *hiddenView, pid int, entry *core.CoreEntry, images Images) (missed map[uint32]int, changed bool, _ error) {
	timers := entry.GetTc().GetTimers()
	now, err := readStatus(pid)
	if err != nil || timers == nil {
		return nil, false, err
	}
	hasAlarm := now.awaits(unix.SIGALRM)
	if len(timers.Posix) > 0 {
		if missed, err = missedTimers(view, pid, entry, images); err != nil {
			return nil, false, err
		}
		if hasAlarm, err = view.of(pid).AwaitsAlarm(); err != nil { // That signal may be a POSIX timer's too.
			return nil, false, err
		}
	}
	for _, t := range timers.Posix {
		left := float64(t.GetVsec()) + float64(t.GetVnsec())/1e9
		period := float64(t.GetIsec()) + float64(t.GetInsec())/1e9
		// One that had little left was read before it fired, and shortenAlarms keeps its phase.
		if missed[t.GetItId()] > 0 && (left == 0 || period > 0 && left > period/2) {
			*t.Vsec, *t.Vnsec, changed = 0, 1, true
		}
	}
	if hasAlarm && !hasDumpedAlarm(entry) && timers.Real.GetVsec()+timers.Real.GetVusec() == 0 {
		*timers.Real.Vusec, changed = 1, true
	}
	return missed, changed, nil
}

func hasDumpedAlarm(entry *core.CoreEntry) bool {
	return slices.ContainsFunc(entry.GetTc().GetSignalsS().GetSignals(), func(s *siginfo.SiginfoEntry) bool { return numberOf(s) == unix.SIGALRM })
}

// missedTimers counts, by their ids, the signals of timers that a process has and that a restore would not give it.
func missedTimers(view *hiddenView, pid int, entry *core.CoreEntry, images Images) (map[uint32]int, error) {
	missed := map[uint32]int{}
	compare := func(tid int, shared bool, dumped []*siginfo.SiginfoEntry) error {
		fired, err := view.of(tid).FiredTimers(shared)
		for _, id := range fired {
			missed[id]++
		}
		for _, s := range withoutMerged(dumped) {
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

// withoutMerged returns what is left of a queue once it has been sent again. Only a timer can queue a signal below SIGRTMIN
// behind another of that number.
func withoutMerged(queue []*siginfo.SiginfoEntry) []*siginfo.SiginfoEntry {
	const firstRealTime = 32
	seen := map[unix.Signal]bool{}
	return slices.DeleteFunc(slices.Clone(queue), func(s *siginfo.SiginfoEntry) bool {
		merges := seen[numberOf(s)]
		seen[numberOf(s)] = numberOf(s) < firstRealTime
		return merges
	})
}

func numberOf(s *siginfo.SiginfoEntry) unix.Signal {
	return unix.Signal(binary.NativeEndian.Uint32(s.Siginfo))
}

// queueAlarm adds the signal of an ITIMER_REAL that has come due to a process's image. If the restored timer were left to send
// it, a POSIX timer's SIGALRM could come first, and swallow it.
func queueAlarm(entry *core.CoreEntry) {
	const infoSize, codeAt, fromKernel = 128, 8, 0x80
	if hasDumpedAlarm(entry) {
		return
	}
	info := make([]byte, infoSize)
	binary.NativeEndian.PutUint32(info, uint32(unix.SIGALRM))
	binary.NativeEndian.PutUint32(info[codeAt:], fromKernel)
	if entry.Tc.SignalsS == nil {
		entry.Tc.SignalsS = new(siginfo.SignalQueueEntry)
	}
	entry.Tc.SignalsS.Signals = append(entry.Tc.SignalsS.Signals, &siginfo.SiginfoEntry{Siginfo: info})
}

// timerOf returns the id of the timer that has sent a signal, if one has.
func timerOf(s *siginfo.SiginfoEntry) (id uint32, is bool) {
	const codeAt, timerAt, fromTimer = 8, 16, -2 // in a siginfo
	return binary.NativeEndian.Uint32(s.Siginfo[timerAt:]), int32(binary.NativeEndian.Uint32(s.Siginfo[codeAt:])) == fromTimer
}
