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
	interrupted = math.MaxUint64 - uint64(unix.EINTR) + 1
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
			s.Call = trace.RestartedCall(restarts[t.ID], args[0])
		}
		if trace.NewCall(s.Call, args[:]...).MayKeepDeadline() {
			s = sleep{Call: s.Call, KeepsDeadline: true}
		} else if !s.findEnd(t, args, offsets) {
			return nil
		}
		if s.End != 0 {
			s.Timeout = trace.TimeoutIn(s.Call, &unix.PtraceRegs{Rdi: args[0], Rdx: args[2], R10: args[3]})
		}
		s.Thread, s.tid = t.OwnID, t.ID
		all = append(all, s)
		return nil
	})
	return all, err
}

// findEnd sets End, and reports whether the call is a sleep.
func (s *sleep) findEnd(t hidden.Thread, args [6]uint64, offsets clocks) bool {
	call := trace.NewCall(s.Call, args[:]...)
	end, clock := call.RelativeEnd(trace.Deadlines{SleepClock: t.SleepClock, Sleep: t.SleepEnd, Poll: t.PollEnd, Futex: t.FutexEnd})
	switch {
	case end == 0:
		return call.RestartsAlike() || call.IsEndless()
	case clock == unix.CLOCK_BOOTTIME:
		s.End = after(end - readClock(clock) + offsets.Boottime)
	default:
		s.End = after(end - readClock(clock) + offsets.Monotonic)
	}
	return true
}

// resumeSleeps puts the sleepers of a stopped task back to sleep. One that cannot be carried on ends as CRIU left it, with EINTR.
func resumeSleeps(all []sleep) {
	if len(all) == 0 {
		return
	}
	_, _ = spread(all, func(share []sleep) ([]struct{}, error) { return nil, resumeShare(share) })
}

func resumeShare(all []sleep) error {
	return spare.Thread(func() error { // whose end frees any thread that is still traced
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
	if s.KeepsDeadline {
		return errors.Join(t.KeepWait(&regs, s.Call, s.stoppedAt), t.Detach(stop))
	}
	if s.isHalfDone(regs) {
		regs.Rip, regs.Rax, *trace.TimeoutIn(s.Call, &regs) = s.Next, interrupted, *s.Timeout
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
	return atCall && s.Timeout != nil && *trace.TimeoutIn(s.Call, &regs) != *s.Timeout
}

// shorten gives a call another timeout.
func (s sleep) shorten(t trace.Thread, call *unix.PtraceRegs, left time.Duration) error {
	if s.Call == unix.SYS_POLL {
		*trace.TimeoutIn(s.Call, call) = trace.PollTimeout(left)
		return nil
	}
	timeout, _ := binary.Append(nil, binary.NativeEndian, unix.NsecToTimespec(int64(left))) // whose size is fixed
	at := (call.Rsp - trace.RedZone - uint64(len(timeout))) &^ 7
	*trace.TimeoutIn(s.Call, call) = at
	_, err := unix.PtracePokeData(int(t), uintptr(at), timeout)
	return err
}
