package criu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/linux/trace"
)

const (
	futexWait, futexWaitBitset, futexCommand = 0, 9, 0x7f
	interrupted                              = math.MaxUint64 - uint64(unix.EINTR) + 1
	// unfinished is ERESTART_RESTARTBLOCK, which a brake gives back.
	unfinished = math.MaxUint64 - uint64(516) + 1
)

// readSleeps finds those of a tree that has been dumped, among the threads in restarts.
func readSleeps(tree Tree, restarts map[int]string) (all []sleep, err error) {
	offsets, err := clockOffsets(os.Getpid())
	if err != nil {
		return nil, err
	}
	err = eachHidden(tree, func(t, _ hidden.Thread, _ status) error {
		if _, wanted := restarts[t.ID]; !wanted {
			return nil
		}
		call, err := callOf(t.ID)
		if err != nil {
			return err
		}
		var s sleep
		var args [6]uint64
		if _, err := fmt.Sscan(call, &s.Call, &args[0], &args[1], &args[2], &args[3], &args[4], &args[5], &s.Stack, &s.Next); err != nil {
			return nil // it is in no call
		}
		if s.Call == unix.SYS_RESTART_SYSCALL {
			s.Call = restartedCall(restarts[t.ID], args[0])
		}
		if !s.findEnd(t, args, offsets) {
			return nil
		}
		if s.End != 0 {
			s.Timeout = s.timeoutIn(&unix.PtraceRegs{Rdi: args[0], Rdx: args[2], R10: args[3]})
		}
		s.Thread, s.tid = t.OwnID, t.ID
		all = append(all, s)
		return nil
	})
	return all, err
}

// restartedCall returns the call that a function of the kernel's carries on. Its arguments are still in their registers.
func restartedCall(function string, first uint64) uint64 {
	const clockIDs = 16 // and no address is as low
	switch {
	case function == "do_restart_poll":
		return unix.SYS_POLL
	case function == "futex_wait_restart":
		return unix.SYS_FUTEX
	case function == "hrtimer_nanosleep_restart" && uint32(first) < clockIDs:
		return unix.SYS_CLOCK_NANOSLEEP
	case function == "hrtimer_nanosleep_restart":
		return unix.SYS_NANOSLEEP
	}
	return unix.SYS_RESTART_SYSCALL
}

// findEnd sets End, and reports whether the call is a sleep.
func (s *sleep) findEnd(t hidden.Thread, args [6]uint64, offsets clocks) bool {
	monotonic := readClock(unix.CLOCK_MONOTONIC) - offsets.Monotonic
	switch s.Call {
	case unix.SYS_POLL:
		if int32(args[2]) >= 0 {
			s.End = after(t.PollEnd - monotonic)
		}
		return true
	case unix.SYS_FUTEX:
		if args[1]&futexCommand == futexWait {
			s.End = after(t.FutexEnd - monotonic)
		}
		return args[3] != 0 && (s.End != 0 || args[1]&futexCommand == futexWaitBitset)
	case unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP:
		switch t.SleepClock {
		case unix.CLOCK_MONOTONIC: // which times CLOCK_REALTIME's relative sleeps too
			s.End = after(t.SleepEnd - monotonic)
		case unix.CLOCK_BOOTTIME:
			s.End = after(t.SleepEnd - readClock(unix.CLOCK_BOOTTIME) + offsets.Boottime)
		}
		absolute := s.Call == unix.SYS_CLOCK_NANOSLEEP && args[1]&unix.TIMER_ABSTIME != 0
		return s.End != 0 && !absolute
	}
	return trace.NewCall(s.Call, args[:]...).IsEndless()
}

// resumeSleeps puts the sleepers of a stopped task back to sleep. One that cannot be carried on ends as CRIU left it, with EINTR.
func resumeSleeps(all []sleep) {
	if len(all) == 0 {
		return
	}
	_ = spare.Thread(func() error { // whose end frees any thread that is still traced
		seized := map[trace.Thread]sleep{}
		for _, s := range all {
			if t, err := trace.Seize(s.tid); err == nil {
				seized[t] = s
			}
		}
		for t, s := range seized {
			_ = s.carryOn(t)
		}
		return nil
	})
}

// carryOn makes the call again for the time that is left, and interrupts it, so that the kernel makes its own note. The
// thread then has its own arguments back.
func (s sleep) carryOn(t trace.Thread) error {
	var regs unix.PtraceRegs
	stop, err := t.Wait()
	if err := errors.Join(err, unix.PtraceGetRegs(int(t), &regs)); err != nil {
		return err
	}
	if s.isHalfDone(regs) {
		regs.Rip, regs.Rax, *s.timeoutIn(&regs) = s.Next, interrupted, *s.Timeout
	}
	if regs.Rip != s.Next || regs.Rsp != s.Stack || regs.Rax != interrupted && regs.Rax != unfinished {
		return t.Release(&regs, stop)
	}
	call := regs
	call.Rax, call.Orig_rax, call.Rip = s.Call, math.MaxUint64, regs.Rip-trace.CallSize
	if s.End == 0 {
		const restartUnlessHandled = 514 // ERESTARTNOHAND
		regs.Rax, regs.Orig_rax = math.MaxUint64-restartUnlessHandled+1, s.Call
		return t.Release(&regs, stop)
	}
	unhandled := func(signal unix.Signal) error {
		if s, err := readStatus(int(t)); err != nil || s.caught>>(signal-1)&1 != 0 {
			return errors.Join(err, errors.New("a signal came for the thread's handler"))
		}
		return nil
	}
	for _, do := range []func() error{
		func() error { return s.shorten(t, &call, max(0, time.Duration(s.End-now()))) },
		func() error { return unix.PtraceSetRegs(int(t), &call) },
		func() error { return t.Step(&stop, unhandled) }, // to the call's start
		func() error { return unix.PtraceInterrupt(int(t)) },
		func() error { return t.Step(&stop, unhandled) }, // and its end
		func() error { return unix.PtraceGetRegs(int(t), &call) },
		// The kernel acts on the call's result only on the way from a signal, which this stands for.
		func() error { return unix.PtraceInterrupt(int(t)) },
	} {
		if err := do(); err != nil {
			return errors.Join(err, t.Release(&regs, stop))
		}
	}
	regs.Rax, regs.Orig_rax = call.Rax, s.Call
	return t.Release(&regs, stop)
}

// isHalfDone reports whether a mover has died as it carried the sleep on, and so left the thread with another timeout.
func (s sleep) isHalfDone(regs unix.PtraceRegs) bool {
	atCall := regs.Rsp == s.Stack && (regs.Rip == s.Next || regs.Rip == s.Next-trace.CallSize)
	return atCall && s.Timeout != nil && *s.timeoutIn(&regs) != *s.Timeout
}

// timeoutIn returns the register that has the call's timeout.
func (s sleep) timeoutIn(regs *unix.PtraceRegs) *uint64 {
	switch s.Call {
	case unix.SYS_NANOSLEEP:
		return &regs.Rdi
	case unix.SYS_FUTEX:
		return &regs.R10
	}
	return &regs.Rdx // of poll and clock_nanosleep
}

// shorten gives a call another timeout.
func (s sleep) shorten(t trace.Thread, call *unix.PtraceRegs, left time.Duration) error {
	if s.Call == unix.SYS_POLL {
		*s.timeoutIn(call) = uint64(min(math.MaxInt32, (left + time.Millisecond - 1).Milliseconds()))
		return nil
	}
	timeout, _ := binary.Append(nil, binary.NativeEndian, unix.NsecToTimespec(int64(left))) // whose size is fixed
	at := (call.Rsp - trace.RedZone - uint64(len(timeout))) &^ 7
	*s.timeoutIn(call) = at
	_, err := unix.PtracePokeData(int(t), uintptr(at), timeout)
	return err
}
