package trace

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/node/sched"
)

// A stop ends epoll_wait with EINTR if it has a timeout, and suspends the timeout of select, pselect and ppoll. This file has such a
// wait go on to its deadline, and leaves no code in the task. See journal/bugs/move-ends-a-timed-wait.md.
//
//  1. At the stop, the thread is marked: rcx gets the deadline by the task's own clock, and r11 a seal. The instruction that makes a
//     call overwrites both, so they are free until the call is made again, and the mark then goes by itself.
//  2. The mark travels with the registers, under either engine.
//  3. Whoever lets a marked thread go first shortens its timeout to what is left.
//
// A thread that misses the last step, as when its mover is killed, is late by the length of that stop.

// A timeoutForm says how a call takes its timeout.
type timeoutForm struct {
	// at is the address of its seconds and smaller units, where the kernel keeps what is left. It is zero for a count in r10.
	at   uint64
	unit time.Duration
}

func (c Call) timeoutForm() (_ timeoutForm, isTimed bool) {
	switch c.Number {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
		return timeoutForm{unit: time.Millisecond}, int32(c.Args[3]) >= 0
	case unix.SYS_SELECT:
		return timeoutForm{c.Args[4], time.Microsecond}, c.Args[4] != 0
	case unix.SYS_PSELECT6:
		return timeoutForm{c.Args[4], time.Nanosecond}, c.Args[4] != 0
	case unix.SYS_PPOLL:
		return timeoutForm{c.Args[2], time.Nanosecond}, c.Args[2] != 0
	}
	return timeoutForm{}, false
}

// MayKeepDeadline reports whether it is a wait whose thread a stop may have marked.
func (c Call) MayKeepDeadline() bool {
	_, isTimed := c.timeoutForm()
	return isTimed
}

// seal ties a mark to its call, which returns to the address next. Hosts read each other's marks, so it may never change.
func seal(regs *unix.PtraceRegs, number, next uint64) uint64 {
	const magic = 0x7065_7263_6877_6169
	return magic ^ number<<48 ^ next ^ regs.Rsp<<16 ^ regs.Rcx
}

func isInterrupted(regs *unix.PtraceRegs) bool {
	return int64(regs.Orig_rax) >= 0 && (-regs.Rax == uint64(unix.EINTR) || -regs.Rax == restartUnlessHandled)
}

// markedCall returns the wait that a marked thread has been interrupted in, or is about to make again.
func markedCall(regs *unix.PtraceRegs) (c Call, isMarked bool) {
	c, next := callIn(regs), regs.Rip
	if !isInterrupted(regs) {
		c.Number, next = regs.Rax, regs.Rip+CallSize
	}
	return c, regs.Cs == longMode && regs.R11 == seal(regs, c.Number, next) && c.MayKeepDeadline()
}

// A waitKeeper takes those steps for the threads of one process, in one stop. It reports no failure, since the thread is then
// only left as the stop has left it, and to abort the move would not undo that.
type waitKeeper struct {
	// began is from before the stop. If it is zero, no wakeup is taken to be this stop's.
	began   time.Time
	memory  memory
	offsets func() (clockOffsets, error)
	// fitCalls caches mayMark, by the address that a call returns to and its number.
	fitCalls map[[2]uint64]bool
	marked   []Thread
}

func newWaitKeeper(tid int, began time.Time) *waitKeeper {
	offsets := sync.OnceValues(func() (clockOffsets, error) {
		task, err := clockOffset(tid)
		caller, unread := clockOffset(os.Getpid())
		return clockOffsets{task, caller}, errors.Join(err, unread)
	})
	return &waitKeeper{began: began, memory: memory{tid: tid}, offsets: offsets, fitCalls: map[[2]uint64]bool{}}
}

func (k *waitKeeper) close() { k.memory.close() }

// keep marks a stopped thread if it is in such a wait, and has it make that call again for the time that is left. It updates regs.
func (k *waitKeeper) keep(t Thread, regs *unix.PtraceRegs) error {
	if !k.mark(t, regs) {
		return nil
	}
	if isInterrupted(regs) { // A signal that waits for a handler still ends the call.
		regs.Rax = ^uint64(restartUnlessHandled - 1)
	}
	k.marked = append(k.marked, t)
	k.shorten(regs)
	return t.SetRegisters(regs)
}

// markOnly leaves any EINTR. CRIU would turn the result that keep gives into a plain repeat, which no signal of the freeze ends.
func (k *waitKeeper) markOnly(t Thread, regs *unix.PtraceRegs) error {
	if !k.mark(t, regs) {
		return nil
	}
	return t.SetRegisters(regs)
}

// mark changes only regs, and reports whether they now have a mark.
func (k *waitKeeper) mark(t Thread, regs *unix.PtraceRegs) bool {
	if _, isMarked := markedCall(regs); isMarked {
		return true
	}
	form, isTimed := callIn(regs).timeoutForm()
	if regs.Cs != longMode || !isTimed || !isInterrupted(regs) {
		return false
	}
	isUpdated := form.at != 0 && -regs.Rax == restartUnlessHandled
	if form.at != 0 && !isUpdated { // The kernel could not write what is left.
		return false
	}
	offsets, err := k.offsets()
	if err != nil {
		return false
	}
	now := offsets.machineNow()
	woken, isKnown := wakeupOf(t)
	isKnown = isKnown && !k.began.IsZero() && woken.at >= now-time.Since(k.began)
	deadline := woken.deadline
	if !isKnown && isUpdated { // This is late by the time that the thread has taken to stop.
		left, err := k.readTimeout(form)
		deadline, isKnown = now+left, err == nil
	}
	if !isKnown || !k.mayMark(regs, form) {
		return false
	}
	regs.Rcx = uint64(min(deadline, forever) + offsets.task)
	regs.R11 = seal(regs, regs.Orig_rax, regs.Rip)
	return true
}

// forever bounds a time that the kernel may have clamped, so that another can be added.
const forever = 1 << 62

// mayMark reports whether the program has no use for the registers that would change.
func (k *waitKeeper) mayMark(regs *unix.PtraceRegs, form timeoutForm) bool {
	call := [2]uint64{regs.Rip, regs.Orig_rax}
	if isFit, isKnown := k.fitCalls[call]; isKnown {
		return isFit
	}
	var instruction [CallSize]byte // Calls by int 0x80 have other numbers, and keep rcx and r11.
	isFit := k.memory.read(regs.Rip-CallSize, instruction[:]) == nil && instruction == callCode
	k.fitCalls[call] = isFit && (form.at != 0 || returnsWithoutR10(k.memory.read, regs.Rip))
	return k.fitCalls[call]
}

func (k *waitKeeper) readTimeout(form timeoutForm) (time.Duration, error) {
	var timeout struct{ seconds, units int64 }
	err := k.memory.read(form.at, bytesOf(&timeout))
	seconds := min(timeout.seconds, int64(forever/time.Second))
	return time.Duration(seconds)*time.Second + time.Duration(timeout.units)*form.unit, err
}

// shorten gives a marked thread the time that is left, in regs or in its memory. It rounds up, and never lengthens a timeout.
func (k *waitKeeper) shorten(regs *unix.PtraceRegs) {
	c, isMarked := markedCall(regs)
	offsets, err := k.offsets()
	if !isMarked || err != nil {
		return
	}
	left := max(time.Duration(regs.Rcx)-offsets.task-offsets.machineNow(), 0)
	form, _ := c.timeoutForm() // markedCall has checked it.
	if form.at == 0 {
		regs.R10 = min(uint64(uint32(regs.R10)), PollTimeout(left))
		return
	}
	left += form.unit - 1
	if had, err := k.readTimeout(form); err == nil && left < had && left < forever/2 {
		_ = k.memory.write(form.at, bytesOf(&[2]time.Duration{left / time.Second, left % time.Second / form.unit})) // See the type.
	}
}

// shortenAll comes just before the threads that it has kept are let go.
func (k *waitKeeper) shortenAll() {
	for _, t := range k.marked {
		var regs unix.PtraceRegs
		if t.registers(unix.PTRACE_GETREGS, &regs) == nil { // It may have been killed.
			k.shorten(&regs)
			_ = t.SetRegisters(&regs)
		}
	}
	k.marked = nil
}

// ShortenWaits is for the threads of a copy, just before their tracer lets them go. It takes the registers that they have been given.
func ShortenWaits(pid int, threads map[Thread]*unix.PtraceRegs) {
	k := newWaitKeeper(pid, time.Time{})
	defer k.close()
	for t, regs := range threads {
		if _, isMarked := markedCall(regs); isMarked {
			k.marked = append(k.marked, t)
		}
	}
	k.shortenAll()
}

// KeepWait is for a thread that job control has stopped in the call with some number, just before it is continued. It updates regs.
// began is from before that stop, or is zero for a restored copy.
func (t Thread) KeepWait(regs *unix.PtraceRegs, number uint64, began time.Time) error {
	if -regs.Rax == uint64(unix.EINTR) && regs.R11 == seal(regs, number, regs.Rip) {
		regs.Orig_rax = number // A restored thread is in no call.
	}
	k := newWaitKeeper(int(t), began)
	defer k.close()
	return k.keep(t, regs)
}

// ThawWaits is for threads that have stood in a frozen cgroup since their timeouts were last shortened. It calls thaw, and
// shortens each again as its thread wakes. It does not wait for that, but adds it to jobs.
func ThawWaits(tids []int, jobs *sync.WaitGroup, thaw func() error) error {
	var waiting []int
	for _, tid := range tids {
		text, _ := os.ReadFile(procPath(tid, "syscall")) // It may have been killed.
		var c Call
		_, err := fmt.Sscan(string(text), &c.Number, &c.Args[0], &c.Args[1], &c.Args[2], &c.Args[3], &c.Args[4])
		if err == nil && c.MayKeepDeadline() {
			waiting = append(waiting, tid)
		}
	}
	if len(waiting) == 0 {
		return thaw()
	}
	seized, thawed := make(chan struct{}), make(chan struct{})
	defer close(thawed)
	jobs.Go(func() {
		_ = spare.Thread(func() error { // A thread that this fails for is only late.
			_ = sched.PromptThread()
			var threads group
			_ = threads.seize(waiting, 0)
			close(seized)
			<-thawed
			return releaseSlow(threads, time.Time{}, Call.IsEndless)
		})
	})
	<-seized
	return thaw()
}

// clockOffset returns how far a process's CLOCK_MONOTONIC is ahead of the machine's.
func clockOffset(pid int) (time.Duration, error) {
	text, err := os.ReadFile(procPath(pid, "timens_offsets"))
	if errors.Is(err, os.ErrNotExist) { // The kernel has no time namespaces.
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	var offset unix.Timespec
	_, err = fmt.Sscanf(string(text), "monotonic %d %d", &offset.Sec, &offset.Nsec)
	return time.Duration(offset.Nano()), err
}

// clockOffsets are how far two CLOCK_MONOTONICs are ahead of the machine's.
type clockOffsets struct{ task, caller time.Duration }

// machineNow reads the machine's clock.
func (o clockOffsets) machineNow() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // It cannot fail.
	return time.Duration(now.Nano()) - o.caller
}
