package trace

import (
	"time"

	"golang.org/x/sys/unix"
)

// After a stop the kernel carries on some timed waits from a note of its own, the restart block, which no other copy of the
// process has. This file reads that note.

// These are the kernel's functions that carry on a wait.
const (
	FutexRestart = "futex_wait_restart"
	PollRestart  = "do_restart_poll"
	SleepRestart = "hrtimer_nanosleep_restart"
)

const futexWait, futexWaitBitset, futexCommand = 0, 9, 0x7f

// RestartedCall returns the call that one of those functions carries on, or else restart_syscall. It takes the call's first
// argument, which is still in its register.
func RestartedCall(function string, first uint64) uint64 {
	const clockIDs = 16 // No address is as low.
	switch {
	case function == PollRestart:
		return unix.SYS_POLL
	case function == FutexRestart:
		return unix.SYS_FUTEX
	case function == SleepRestart && uint32(first) < clockIDs:
		return unix.SYS_CLOCK_NANOSLEEP
	case function == SleepRestart:
		return unix.SYS_NANOSLEEP
	}
	return unix.SYS_RESTART_SYSCALL
}

// Deadlines are the ways of reading a restart block, of which only the one for its call has a meaning. Sleep is by
// SleepClock and the others by CLOCK_MONOTONIC, all as in the machine's first time namespace.
type Deadlines struct {
	SleepClock         int32
	Sleep, Poll, Futex time.Duration
}

// RelativeEnd returns the end of an interrupted call that has a relative timeout, by CLOCK_MONOTONIC or CLOCK_BOOTTIME. The
// end is zero for any other call.
func (c Call) RelativeEnd(d Deadlines) (end time.Duration, clock int32) {
	isSleep := c.Number == unix.SYS_NANOSLEEP || c.Number == unix.SYS_CLOCK_NANOSLEEP && c.Args[1]&unix.TIMER_ABSTIME == 0
	switch {
	case c.Number == unix.SYS_POLL && int32(c.Args[2]) >= 0:
		return d.Poll, unix.CLOCK_MONOTONIC
	case c.Number == unix.SYS_FUTEX && c.Args[1]&futexCommand == futexWait && c.Args[3] != 0:
		return d.Futex, unix.CLOCK_MONOTONIC
	case isSleep && (d.SleepClock == unix.CLOCK_MONOTONIC || d.SleepClock == unix.CLOCK_BOOTTIME): // The first times CLOCK_REALTIME's too.
		return d.Sleep, d.SleepClock
	}
	return 0, 0
}

// RestartsAlike reports whether the call has a restart block, and yet ends at the same time if it is simply made again.
func (c Call) RestartsAlike() bool {
	isAbsolute := c.Number == unix.SYS_FUTEX && c.Args[1]&futexCommand == futexWaitBitset && c.Args[3] != 0
	return isAbsolute || c.Number == unix.SYS_POLL && int32(c.Args[2]) < 0
}

// TimeoutIn returns the register that has the timeout of a call with a relative end. That of poll is in milliseconds, and
// the others are addresses.
func TimeoutIn(number uint64, regs *unix.PtraceRegs) *uint64 {
	switch number {
	case unix.SYS_NANOSLEEP:
		return &regs.Rdi
	case unix.SYS_FUTEX:
		return &regs.R10
	}
	return &regs.Rdx
}

// PollTimeout rounds up, so that the wait does not end early.
func PollTimeout(left time.Duration) uint64 {
	const longest = 1<<31 - 1
	return uint64(min(longest, (left + time.Millisecond - 1).Milliseconds()))
}

// CallIn returns the system call that some registers show.
func CallIn(regs *unix.PtraceRegs) Call { return callIn(regs) }
