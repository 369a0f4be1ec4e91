package trace

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The waiter is code with which a thread carries on a timed wait that a stop has ended, as it ends epoll_wait. It reads the task's
// clock, makes the call again for the time that is left, and gives the program its own registers back. So the wait ends on time
// however long the thread stays stopped, and on whichever host it goes on. See journal/bugs/move-ends-a-timed-wait.md.
//
// It lies just before the finisher, and shares that code's gate, its return and the start of its frame. Like the finisher, neither
// it, its place nor its frame may ever change.

// A waiterFrame is as deep as a finisherFrame. The code writes only what it works out, so a thread can start afresh at any time.
type waiterFrame struct {
	// These are the registers with which the thread returns. The code puts the result last.
	flags, next, rdi, rsi, rdx, r10, r8, r9, _ uint64

	// number is the call that waits.
	number uint64
	poll   unix.PollFd
	// then is the program's own call, if that is to be made once poll is ready. Otherwise it is negative.
	then int64
	// end is by the task's CLOCK_MONOTONIC, and has been rounded up to a unit.
	end        time.Duration
	gate, back uint64
	now        unix.Timespec
	// The time that is left is counted in units. Its whole seconds go to secondsAt, and the other units to restAt.
	unit                         time.Duration
	perSecond, secondsAt, restAt uint64
	args                         [6]uint64
	left                         unix.Timespec
}

// waiterCode has the frame in rsp. Both of its calls return to its start, and only clock_gettime has the address of now in rsi.
var waiterCode = [...]byte{
	0x48, 0x8d, 0x4c, 0x24, 0x78, // lea rcx, now
	0x48, 0x39, 0xce, 0x75, 0x57, // cmp rsi, rcx; jne waited
	0x48, 0x85, 0xc0, 0x75, 0x73, // test rax, rax; jnz done
	0x48, 0x69, 0x11, 0x00, 0xca, 0x9a, 0x3b, // count: imul rdx, now.Sec, 1e9
	0x48, 0x03, 0x51, 0x08, // add rdx, now.Nsec
	0x48, 0x8b, 0x44, 0x24, 0x60, 0x48, 0x29, 0xd0, // mov rax, end; sub rax, rdx
	0x79, 0x02, 0x31, 0xc0, // jns over the next; xor eax, eax
	0x31, 0xd2, 0x48, 0xf7, 0x71, 0x10, // xor edx, edx; div unit
	0x31, 0xd2, 0x48, 0xf7, 0x71, 0x18, // xor edx, edx; div perSecond
	0x48, 0x8b, 0x79, 0x20, 0x48, 0x89, 0x07, // mov rdi, secondsAt; mov [rdi], rax
	0x48, 0x8b, 0x79, 0x28, 0x48, 0x89, 0x17, // mov rdi, restAt; mov [rdi], rdx
	0x48, 0x8b, 0x79, 0x30, 0x48, 0x8b, 0x71, 0x38, // mov rdi, args[0]; mov rsi, args[1]
	0x48, 0x8b, 0x51, 0x40, 0x4c, 0x8b, 0x51, 0x48, // and so rdx and r10,
	0x4c, 0x8b, 0x41, 0x50, 0x4c, 0x8b, 0x49, 0x58, // r8 and r9
	0x48, 0x8b, 0x44, 0x24, 0x48, 0xff, 0x64, 0x24, 0x68, // mov rax, number; jmp gate
	0x48, 0x8b, 0x54, 0x24, 0x58, // waited: mov rdx, then
	0x48, 0x85, 0xd2, 0x78, 0x17, // test rdx, rdx; js done
	0x48, 0x85, 0xc0, 0x78, 0x12, // test rax, rax; js done
	0x48, 0xc7, 0xc0, 0xf5, 0xff, 0xff, 0xff, 0x74, 0x09, // mov rax, -EAGAIN; jz done
	0x48, 0x89, 0xd0, 0x48, 0x83, 0x6c, 0x24, 0x08, CallSize, // mov rax, rdx; sub next, the size of the program's call
	0x48, 0x89, 0x44, 0x24, 0x40, // done: mov result, rax
	0xe9, waiterRoom + finisherEnd - 0x8c, 0, 0, 0, // jmp to the finisher's end
}

// These are labels in that code.
const waiterCount, waiterWaited = 0x0f, 0x61

// A timedWait is a call that the waiter can make for the time that is left.
type timedWait struct {
	Call
	// timeout is the argument that says how long. It is a count of milliseconds, or else points to seconds and smaller units.
	timeout int
	unit    time.Duration
	// isUpdated says that the kernel tells the program there what is left.
	isUpdated bool
	// events is zero unless the call is a socket's, which has no such argument. The waiter then polls for those, and makes the
	// call only once that need not wait.
	events int16
}

// timedWaitIn reports whether a thread's registers show such a call, with the result that a stop gives it.
func timedWaitIn(regs *unix.PtraceRegs) (w timedWait, is bool) {
	w = timedWait{Call: callIn(regs), unit: time.Nanosecond}
	hasFailed, isToRestart := -regs.Rax == uint64(unix.EINTR), -regs.Rax == restartUnlessHandled
	switch w.Number {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
		w.timeout, w.unit = 3, time.Millisecond
	case unix.SYS_EPOLL_PWAIT2, unix.SYS_SEMTIMEDOP:
		w.timeout = 3
	case unix.SYS_RT_SIGTIMEDWAIT:
		w.timeout = 2
	case unix.SYS_IO_GETEVENTS:
		w.timeout = 4
	case unix.SYS_IO_PGETEVENTS:
		w.timeout = 4
		return w, isToRestart && w.Args[w.timeout] != 0
	case unix.SYS_SELECT, unix.SYS_PSELECT6, unix.SYS_PPOLL:
		w.timeout, w.isUpdated = 4, isToRestart // They fail instead if the kernel could not write their timeout.
		if w.Number == unix.SYS_PPOLL {
			w.timeout = 2
		}
		if w.Number == unix.SYS_SELECT {
			w.unit = time.Microsecond
		}
		return w, (hasFailed || isToRestart) && w.Args[w.timeout] != 0
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_RECVMMSG, unix.SYS_ACCEPT, unix.SYS_ACCEPT4:
		w.events = unix.POLLIN
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_SENDFILE:
		w.events = unix.POLLOUT
	case unix.SYS_SENDTO, unix.SYS_SENDMMSG:
		w.events = unix.POLLOUT
		return w, hasFailed && w.Args[3]&unix.MSG_FASTOPEN == 0 // That has begun to connect, which cannot be repeated.
	case unix.SYS_SENDMSG:
		w.events = unix.POLLOUT
		return w, hasFailed && w.Args[2]&unix.MSG_FASTOPEN == 0
	default:
		return w, false
	}
	return w, hasFailed && !w.IsEndless()
}

// frame returns that of a thread which is to wait until end.
func (w timedWait) frame(regs *unix.PtraceRegs, end time.Duration, vdso vdsoLayout) waiterFrame {
	at := regs.Rsp - finisherDepth
	f := waiterFrame{
		flags: regs.Eflags, next: regs.Rip, rdi: regs.Rdi, rsi: regs.Rsi, rdx: regs.Rdx, r10: regs.R10, r8: regs.R8, r9: regs.R9,
		number: w.Number, then: -1, end: end + w.unit - 1, gate: vdso.start + gateAt, back: vdso.start + vdso.waiter,
		unit: w.unit, perSecond: uint64(time.Second / w.unit), args: w.Args,
	}
	f.secondsAt = at + uint64(unsafe.Offsetof(f.left))
	if w.isUpdated {
		f.secondsAt = w.Args[w.timeout]
	}
	f.restAt = f.secondsAt + 8
	switch {
	case w.events != 0:
		f.number, f.then, f.poll = unix.SYS_PPOLL, int64(w.Number), unix.PollFd{Fd: int32(w.Args[0]), Events: w.events}
		f.args = [6]uint64{at + uint64(unsafe.Offsetof(f.poll)), 1, f.secondsAt}
	case w.unit == time.Millisecond: // The whole count goes straight into the argument.
		f.perSecond, f.secondsAt = 1, at+uint64(unsafe.Offsetof(f.args))+8*uint64(w.timeout)
	default:
		f.args[w.timeout] = f.secondsAt
	}
	return f
}

// A waitKeeper keeps one stop from ending the timed waits of one process's threads.
type waitKeeper struct {
	// hasSentSIGSTOP says that the stop is by job control. Otherwise a thread in such a stop has been given its EINTR by another.
	hasSentSIGSTOP bool
	// result is what the waiter's first call is shown to have given. With restartUnlessHandled the kernel makes that call, unless
	// a signal waits for a handler. The program then gets EINTR, as it must.
	result uint64

	memory memory
	// vdso is zero until a thread needs it.
	vdso      vdsoLayout
	hasWaiter bool
}

func newWaitKeeper(tid int) *waitKeeper {
	return &waitKeeper{result: restartUnlessHandled, memory: memory{tid: tid}}
}

func (k *waitKeeper) close() { k.memory.close() }

// keep has a stopped thread carry on its timed wait, if it is in one. It updates regs. A thread that cannot is left as the stop
// has left it, since to abort the move would not undo that.
func (k *waitKeeper) keep(t Thread, regs *unix.PtraceRegs) error {
	if regs.Cs != longMode {
		return nil
	}
	err := k.keepIfOurs(t, regs)
	if errors.Is(err, errNotOurs) {
		err = k.enterWaiter(t, regs)
	}
	if errors.Is(err, errNoRoom) {
		return nil
	}
	return err
}

var errNotOurs = errors.New("the thread runs its program's own code")

// keepIfOurs has a thread that is in the waiter already read the clock again.
func (k *waitKeeper) keepIfOurs(t Thread, regs *unix.PtraceRegs) error {
	if !anyPage.holds(regs.Rip % pageSize) {
		return errNotOurs
	}
	if err := k.findLayout(); err != nil {
		return err
	}
	at := regs.Rip - k.vdso.start
	if !k.vdso.holds(at) {
		return errNotOurs
	}
	if k.vdso.waiter == 0 || !k.vdso.hasYetToWait(regs) {
		return nil
	}
	var f waiterFrame
	if err := k.memory.read(regs.Rsp, bytesOf(&f)); err != nil {
		return err
	}
	if f.back != k.vdso.start+k.vdso.waiter { // It is the finisher's.
		return nil
	}
	if !k.mayWait(t, wakeupOf(t), &f, regs.Rsp) {
		return nil
	}
	return k.start(t, regs, regs.Rsp)
}

// hasYetToWait is false once the waiter's call has ended by itself, or a handler has ended it.
func (v vdsoLayout) hasYetToWait(regs *unix.PtraceRegs) bool {
	at := regs.Rip - v.start
	hasReadClock := regs.Rsi == regs.Rsp+uint64(unsafe.Offsetof(waiterFrame{}.now)) && regs.Rax == 0
	switch {
	case at == gateAt:
		return true
	case at == gateAt+CallSize:
		return hasReadClock || int64(regs.Orig_rax) >= 0 && (-regs.Rax == uint64(unix.EINTR) || -regs.Rax == restartUnlessHandled)
	case at-v.waiter < waiterCount:
		return hasReadClock
	}
	return at-v.waiter < waiterWaited
}

func (k *waitKeeper) enterWaiter(t Thread, regs *unix.PtraceRegs) error {
	w, is := timedWaitIn(regs)
	if !is || watchedNotes() == nil {
		return nil
	}
	var instruction [CallSize]byte // Calls by int 0x80 have other numbers.
	if err := k.memory.read(regs.Rip-CallSize, instruction[:]); err != nil || instruction != callCode {
		return err
	}
	if w.events != 0 && !isSocket(int(t), int(int32(w.Args[0]))) {
		return nil
	}
	woken := wakeupOf(t)
	if woken == nil {
		return k.beginAgain(t, regs)
	}
	if err := k.findLayout(); err != nil {
		return err
	}
	f, at := w.frame(regs, woken.end(), k.vdso), regs.Rsp-finisherDepth
	if k.vdso.waiter == 0 || !k.mayWait(t, woken, &f, at) {
		return nil
	}
	if !k.hasWaiter {
		if err := k.memory.patch(k.vdso); err != nil {
			return err
		}
		k.hasWaiter = true
	}
	if k.memory.write(at, bytesOf(&f)) != nil {
		return errNoRoom
	}
	return k.start(t, regs, at)
}

// beginAgain is for a call that the stop has ended before it slept, and so might as well have come after the stop.
func (k *waitKeeper) beginAgain(t Thread, regs *unix.PtraceRegs) error {
	var cause SignalInfo
	if err := ptraceWith(t, unix.PTRACE_GETSIGINFO, &cause); err != nil || cause.Signal() != unix.SIGTRAP && !k.hasSentSIGSTOP {
		return err
	}
	return t.repeatIn(regs, func(Call) bool { return true })
}

// start gives a thread, whose frame is at an address, registers which show the waiter's first call as interrupted.
func (k *waitKeeper) start(t Thread, regs *unix.PtraceRegs, at uint64) error {
	*regs = withCall(*regs, readClock(at))
	regs.Rsp, regs.Rip, regs.Rax = at, k.vdso.start+gateAt+CallSize, -k.result
	return t.SetRegisters(regs)
}

func readClock(frameAt uint64) Call {
	return NewCall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, frameAt+uint64(unsafe.Offsetof(waiterFrame{}.now)))
}

// mayWait reports whether nothing forbids a thread the waiter's calls.
func (k *waitKeeper) mayWait(t Thread, woken *wakeup, f *waiterFrame, at uint64) bool {
	next := k.vdso.start + gateAt + CallSize
	return !t.trapsCalls() && woken.allows(f.number, next, func() bool { return t.mayCall(next, readClock(at), Call{f.number, f.args}) })
}

func (k *waitKeeper) findLayout() error {
	if k.vdso.start != 0 {
		return nil
	}
	found, err := k.memory.findLayout()
	if err == nil {
		k.vdso = found
	}
	return err
}

func isSocket(tid, fd int) bool {
	file, err := describeFile(tid, fd)
	return err == nil && file.Mode&unix.S_IFMT == unix.S_IFSOCK
}
