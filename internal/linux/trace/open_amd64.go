package trace

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"slices"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/node/sched"
)

// OpenIn has a running process make a call that opens a file, and takes that file from it. The process runs on unharmed
// even if the caller is killed meanwhile: the code that it is given closes the file, and leads back to where it was.
func OpenIn(pid int, number, arg uint64) (file *os.File, err error) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	defer func() { _ = unix.Close(process) }()
	var parking Parking
	if err := parking.Await(context.Background(), func() []int { return []int{pid} }); err != nil {
		return nil, err
	}
	tracing.Lock()
	defer tracing.Unlock()
	parked := parking.Take(pid)
	err = parked.Run(func() error {
		_ = sched.PromptThread() // The process waits whenever this thread does.
		all := parked.group()
		defer func() {
			for _, t := range all {
				_ = t.ptrace(unix.PTRACE_DETACH, 0) // or this thread's end frees it
			}
		}()
		waits := newWaitKeeper(pid, time.Now())
		defer waits.close()
		_, err := all.stop(pid, Code{}, nil, waits) // or another thread might fork while the file is open
		waits.shortenAll()
		if err != nil {
			return err
		}
		d := &detour{Caller: Caller{thread: Thread(pid), stop: requestedStop}}
		if err := d.divert(func() []byte { return d.opening(number, arg) }); err != nil {
			return err
		}
		var regs unix.PtraceRegs
		if err := inOrder(d.step, d.step, func() error { return unix.PtraceGetRegs(pid, &regs) }); err != nil {
			return err
		}
		theirs, failure := NewCall(number).result(regs.Rax)
		if failure == nil {
			var ours int
			if ours, failure = unix.PidfdGetfd(process, int(theirs), 0); failure == nil {
				file = os.NewFile(uintptr(ours), "borrowed")
			}
		}
		return errors.Join(failure, inOrder(d.step, d.step, d.end))
	})
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

// firstAlone is how long a stop waits for a process's first thread to get a processor before it interrupts the others. Under a quota of CPU time,
// the first may get its turn only once they have given up theirs.
const firstAlone = 5 * time.Millisecond

// stop stops all of a process's threads, and counts them. Any others are ending. The group may already have some that are parked.
// The first goes first, since an exec of its own could bring others unseen.
func (g *group) stop(pid int, outside Code, likely []int, waits *waitKeeper) (stopped int, failure error) {
	s := &stopping{deadline: time.Now().Add(stopPatience), outside: outside, waits: waits}
	defer s.stacks.close()
	defer func() {
		if len(s.slow) > 0 {
			waits.shortenAll()
			g.giveUp(s.slow, waits.began)
		}
	}()
	first, seen := Thread(pid), map[int]bool{pid: true}
	for _, t := range *g {
		seen[int(t)] = true
	}
	if !slices.Contains(*g, first) {
		failure = g.seize([]int{pid}, unix.PTRACE_O_SUSPEND_SECCOMP)[pid]
	}
	if failure == nil {
		if _, err := first.pollUntil(time.Now().Add(firstAlone), unix.WNOWAIT); errors.Is(err, ErrSlow) && first.isRunnable() {
			failure = g.seizeUnseen(pid, seen, likely)
		}
		unsettled := s.settle(first, nil)
		failure = cmp.Or(unsettled, failure)
	}
	fresh := slices.DeleteFunc(slices.Clone(*g), func(t Thread) bool { return t == first })
	for stopped = 1; ; {
		// Every thread that has been interrupted must be settled, or its call would end early.
		more, unsettled := s.settleAll(fresh)
		if err := cmp.Or(failure, unsettled); err != nil {
			return 0, err
		}
		stopped += more
		if hasThreads(pid, stopped) {
			return stopped, s.inHandler
		}
		settled, known := len(*g), len(seen)
		failure = g.seizeUnseen(pid, seen, likely)
		if len(seen) == known {
			return stopped, cmp.Or(failure, s.inHandler)
		}
		fresh = (*g)[settled:]
	}
}

// seizeUnseen adds those of [unseenThreads] that are not ending.
func (g *group) seizeUnseen(pid int, seen map[int]bool, likely []int) error {
	fresh, failure := unseenThreads(pid, seen, likely)
	for tid, err := range g.seize(fresh, unix.PTRACE_O_SUSPEND_SECCOMP) {
		if !isEnding(tid) {
			failure = err
		}
	}
	return failure
}

// A stopping is what one stop learns as it settles the threads.
type stopping struct {
	deadline time.Time
	outside  Code
	stacks   stackReader
	waits    *waitKeeper
	// slow have not stopped in time, so the stop fails.
	slow []Thread
	// inHandler fails it too, but the other threads must stop all the same, or they could not be let go.
	inHandler error
}

func (s *stopping) settle(t Thread, sleepers *sleeperSearch) error {
	err := t.settle(s.deadline, s.outside, &s.stacks, s.waits, sleepers)
	if errors.Is(err, ErrSlow) && !isEnding(int(t)) {
		s.slow = append(s.slow, t)
	}
	return s.unlessInHandler(err)
}

// settleAll counts the threads that have stopped. It passes over any that is ending.
func (s *stopping) settleAll(threads []Thread) (stopped int, failure error) {
	if len(threads) == 0 {
		return 0, nil
	}
	sleepers := searchSleepers(len(threads), s.outside)
	for _, t := range threads {
		err := s.settle(t, sleepers)
		if err == nil {
			stopped++
		} else if slices.Contains(s.slow, t) || !isEnding(int(t)) {
			failure = cmp.Or(failure, err)
		}
	}
	unfinished := s.unlessInHandler(sleepers.finish())
	return stopped, cmp.Or(failure, unfinished)
}

func (s *stopping) unlessInHandler(err error) error {
	if errors.Is(err, ErrInHandler) {
		s.inHandler = err
		return nil
	}
	return err
}

// hasThreads reports whether a process has just so many, which is much cheaper to ask than their list.
func hasThreads(pid, count int) bool {
	const otherLinks = 2
	var status unix.Stat_t
	return unix.Stat(procPath(pid, "task"), &status) == nil && int(status.Nlink)-otherLinks == count
}

// unseenThreads returns some of a process's, unless it has none, and adds them to seen. It tries the likely ones first.
func unseenThreads(pid int, seen map[int]bool, likely []int) (fresh []int, _ error) {
	for _, tid := range likely {
		if !seen[tid] && unix.Tgkill(pid, tid, 0) == nil {
			seen[tid] = true
			fresh = append(fresh, tid)
		}
	}
	if len(fresh) > 0 {
		return fresh, nil
	}
	dir, err := os.Open(procPath(pid, "task"))
	if err != nil {
		return nil, err
	}
	defer func() { _ = dir.Close() }()
	names, err := dir.Readdirnames(0)
	for _, name := range names {
		if tid, _ := strconv.Atoi(name); !seen[tid] {
			seen[tid] = true
			fresh = append(fresh, tid)
		}
	}
	return fresh, err
}

// isEnding reports whether a thread has let go of its program, or has gone.
func isEnding(tid int) bool {
	_, err := os.Readlink(procPath(tid, "exe"))
	return err != nil
}

// settle waits for a stop that holds no signal back, and that is outside some code.
func (t Thread) settle(deadline time.Time, outside Code, stacks *stackReader, waits *waitKeeper, sleepers *sleeperSearch) error {
	var regs unix.PtraceRegs
	if _, err := t.awaitPlainStop(deadline, &regs); err != nil {
		return err
	}
	if _, err := t.takeFault(deadline, &regs); err != nil {
		return err
	}
	if err := t.finishTransfer(&regs); err != nil {
		return err
	}
	if err := waits.keep(t, &regs); err != nil {
		return err
	}
	if sleepers.take(t, &regs) {
		return t.repeatIn(&regs, Call.IsEndless)
	}
	err := t.leave(outside, stacks, deadline, &regs)
	if err != nil && !errors.Is(err, ErrInHandler) {
		return err
	}
	return cmp.Or(t.repeatIn(&regs, Call.IsEndless), err)
}

// awaitPlainStop is for a thread that has been interrupted. It passes signals on, takes back a call that the thread has
// begun under PTRACE_SYSCALL unless that ends a handler, and reads the registers.
func (t Thread) awaitPlainStop(deadline time.Time, regs *unix.PtraceRegs) (tookCallBack bool, _ error) {
	for {
		stop, err := t.awaitStop(deadline)
		if err != nil {
			return tookCallBack, err
		}
		if err := t.registers(unix.PTRACE_GETREGS, regs); err != nil || stop.Signal() == 0 && !stop.AtCall() {
			return tookCallBack, err
		}
		if stop.AtCall() && regs.Orig_rax != unix.SYS_RT_SIGRETURN {
			tookCallBack, *regs = true, rewound(*regs)
			regs.Orig_rax = math.MaxUint64
			if err := t.registers(unix.PTRACE_SETREGS, regs); err != nil {
				return tookCallBack, err
			}
		}
		if err := errors.Join(t.Interrupt(), t.ptrace(unix.PTRACE_CONT, uintptr(stop.Signal()))); err != nil {
			return tookCallBack, err
		}
	}
}

// A detour is a thread that is about to run code of ours, and all that it had before.
type detour struct {
	Caller
	mask  uint64
	at    uintptr
	saved []byte
}

// divert points a stopped thread at some code, and blocks its signals.
func (d *detour) divert(write func() []byte) error {
	t, pid := d.thread, int(d.thread)
	vdso, err := findVDSO(pid)
	end := uintptr(vdso.End)
	if err := errors.Join(err, unix.PtraceGetRegs(pid, &d.regs), ptraceWith(t, unix.PTRACE_GETSIGMASK, &d.mask)); err != nil {
		return err
	} else if d.regs.Cs != longMode {
		return ErrUnfit
	} else if t.trapsCalls() {
		return errors.New("it traps its own system calls")
	} else if err := d.leaveCriticalSection(); err != nil {
		return err
	}
	code, regs := write(), d.regs
	d.at, d.saved = end-uintptr(len(code)), make([]byte, len(code)) // which is padding, or the headers of sections
	if uint64(end)-1-d.regs.Rip < LongestDetour {
		return errors.New("it is still on the detour of a caller that was killed")
	}
	regs.Rip, regs.Rax, regs.Orig_rax = uint64(d.at), unix.SYS_GETPID, math.MaxUint64 // for code that begins with a call
	return inOrder(
		func() error { return access(unix.PtracePeekData, pid, d.at, d.saved) },
		func() error { return access(unix.PtracePokeData, pid, d.at, code) },
		func() error { return unix.PtraceSetRegs(pid, &regs) },
		func() error { return ptraceWith(t, unix.PTRACE_SETSIGMASK, new(allSignals)) },
	)
}

// end does what the rest of the code would, and takes that away.
func (d *detour) end() error {
	t := d.thread
	return inOrder(
		func() error { return ptraceWith(t, unix.PTRACE_SETSIGMASK, &d.mask) },
		t.Interrupt, // since the kernel restarts a call only on the way from a signal, which this stands for
		func() error { return unix.PtraceSetRegs(int(t), &d.regs) },
		func() error { return access(unix.PtracePokeData, int(t), d.at, d.saved) },
		func() error { return t.Detach(d.stop) },
	)
}

// LongestDetour bounds the code of a detour, which lies at the end of the vDSO.
const LongestDetour = 256

// code is instructions.
type code []byte

// The numbers of some registers.
const rax, rcx, rdx, rsi, rdi, r8, r9, r10, r11 = 0, 1, 2, 6, 7, 8, 9, 10, 11

var callCode = [CallSize]byte{0x0f, 0x05}

func (c code) word(value uint64) code { return binary.LittleEndian.AppendUint64(c, value) }

func (c code) set(register byte, value uint64) code {
	return append(c, 0x48|register>>3, 0xb8|register&7).word(value)
}

func (c code) call(number uint64) code { return append(c.set(rax, number), callCode[:]...) }

// opening makes a call, closes its result, and goes back.
func (d *detour) opening(number, arg uint64) code {
	c := append(code{}.set(rdi, arg).call(number), 0x48, 0x89, 0xc7) // mov rdi, rax
	return d.wayBack(c.call(unix.SYS_CLOSE))
}

// wayBack adds what unblocks the thread's signals, and gives it back its registers.
func (d *detour) wayBack(c code) code {
	c = append(c, 0x48, 0x8d, 0x35, 2, 0, 0, 0, 0xeb, 8).word(d.mask) // lea rsi, [the next word]; jmp over it
	c = c.set(rdi, unix.SIG_SETMASK).set(rdx, 0).set(r10, 8).call(unix.SYS_RT_SIGPROCMASK)
	back := restarted(d.regs)
	for register, value := range map[byte]uint64{
		rax: back.Rax, rcx: back.Rcx, rdx: back.Rdx, rsi: back.Rsi, rdi: back.Rdi, r8: back.R8, r9: back.R9, r10: back.R10, r11: back.R11,
	} {
		c = c.set(register, value)
	}
	return append(c, 0xff, 0x25, 0, 0, 0, 0).word(back.Rip) // jmp [the next word]
}

// trapsCalls reports whether a call would raise SIGSYS. Linux tells that from 6.4 on.
func (t Thread) trapsCalls() bool {
	var dispatch struct{ mode, _, _, _ uint64 }
	return ptraceWith(t, unix.PTRACE_GET_SYSCALL_USER_DISPATCH_CONFIG, &dispatch) == nil && dispatch.mode != 0
}

// restarted returns the registers with which the kernel would let a stopped thread go on.
func restarted(r unix.PtraceRegs) unix.PtraceRegs {
	if int64(r.Orig_rax) < 0 {
		return r
	}
	switch -r.Rax {
	case restartBlock:
		r.Orig_rax = unix.SYS_RESTART_SYSCALL
		return rewound(r)
	case restartSys, restartAlways, restartUnlessHandled:
		return rewound(r)
	}
	return r
}

// leaveCriticalSection aborts a restartable sequence. The kernel would not, since the thread next runs outside it.
func (d *detour) leaveCriticalSection() error {
	var rseq struct {
		address uint64
		_       [4]uint32
	}
	if err := ptraceWith(d.thread, unix.PTRACE_GET_RSEQ_CONFIGURATION, &rseq); err != nil || rseq.address == 0 {
		return err
	}
	var failure error
	read := func(address uint64) uint64 {
		var word [8]byte
		failure = errors.Join(failure, access(unix.PtracePeekData, int(d.thread), uintptr(address), word[:]))
		return binary.LittleEndian.Uint64(word[:])
	}
	const sectionAt, startAt, lengthAt, abortAt = 8, 8, 16, 24
	if section := read(rseq.address + sectionAt); section != 0 && d.regs.Rip-read(section+startAt) < read(section+lengthAt) {
		d.regs.Rip = read(section + abortAt)
	}
	return failure
}

func access(how func(int, uintptr, []byte) (int, error), tid int, address uintptr, b []byte) error {
	_, err := how(tid, address, b)
	return os.NewSyscallError("ptrace", err)
}

func ptraceWith[T any](t Thread, request uintptr, value *T) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, request, uintptr(t), unsafe.Sizeof(*value), uintptr(unsafe.Pointer(value)), 0, 0); errno != 0 {
		return os.NewSyscallError("ptrace", errno)
	}
	return nil
}
