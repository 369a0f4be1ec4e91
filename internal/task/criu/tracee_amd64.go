package criu

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// stopPatience is how long a thread may take to stop. One in a frozen cgroup never does.
	stopPatience = 10 * time.Second
	// spinFor covers a tracee's usual answer, which is far quicker than a sleep.
	spinFor = 200 * time.Microsecond

	// These are what waitid reports.
	trapped     = 4 // CLD_TRAPPED
	syscallStop = unix.SIGTRAP | 0x80

	restartCall = unix.Errno(513) // ERESTARTNOINTR, which only a tracer sees
	codeSegment = 0x33            // of a 64-bit thread
)

// A tracee is another process's thread, which is stopped and makes system calls for the thread that stopped it.
type tracee struct {
	id     int
	regs   unix.PtraceRegs // to make calls with
	cloned int             // the thread that it last started
	twin   bool
}

func (t *tracee) ptrace(request int, address uintptr, data unsafe.Pointer) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(t.id), address, uintptr(data), 0, 0); errno != 0 {
		return os.NewSyscallError("ptrace", errno)
	}
	return nil
}

// interrupt lends f a thread, unless that runs 32-bit code, and lets it go on as it was.
func interrupt(id int, f func(*tracee) error) (err error) {
	// The tracer's end lets go of a thread that never stopped, or has died. An exec would wait for that.
	onSpareThread(func() { err = (&tracee{id: id}).lend(f) })
	return err
}

func (t *tracee) lend(f func(*tracee) error) error {
	id := t.id
	if err := t.seize(); err != nil {
		return err
	}
	defer func() { _ = unix.PtraceDetach(id) }() // fails if it has died
	var own unix.PtraceRegs
	var mask uint64
	if err := cmp.Or(unix.PtraceGetRegs(id, &own), t.ptrace(unix.PTRACE_GETSIGMASK, 8, unsafe.Pointer(&mask))); err != nil || own.Cs != codeSegment {
		return err
	}
	t.regs = own
	if err := cmp.Or(t.findCall(), t.abortSequence(&own)); err != nil {
		return err
	}
	// Should the tracer die now, the thread must not run on with these registers.
	if err := unix.PtraceSetOptions(id, unix.PTRACE_O_EXITKILL|unix.PTRACE_O_SUSPEND_SECCOMP|unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_TRACECLONE); err != nil {
		return os.NewSyscallError("ptrace", err)
	}
	all := ^uint64(0)
	failed := t.ptrace(unix.PTRACE_SETSIGMASK, 8, unsafe.Pointer(&all))
	if failed == nil {
		failed = f(t)
		// From the kind of stop that it was first in, the kernel restarts the call that was interrupted.
		failed = cmp.Or(failed, t.ptrace(unix.PTRACE_INTERRUPT, 0, nil), unix.PtraceCont(id, 0), t.awaitStop(time.Time{}))
	}
	return cmp.Or(failed, unix.PtraceSetRegs(id, &own), t.ptrace(unix.PTRACE_SETSIGMASK, 8, unsafe.Pointer(&mask)))
}

func (t *tracee) seize() error {
	err := t.ptrace(unix.PTRACE_SEIZE, 0, nil)
	for tries := 0; errors.Is(err, unix.EPERM) && tries < 100; tries++ { // which a thread gives as it ends
		if s, _ := readStatus(t.id); s.ended {
			return unix.ESRCH
		}
		time.Sleep(time.Millisecond)
		err = t.ptrace(unix.PTRACE_SEIZE, 0, nil)
	}
	if err := cmp.Or(err, t.ptrace(unix.PTRACE_INTERRUPT, 0, nil)); err != nil {
		return err
	}
	return t.awaitStop(time.Now().Add(stopPatience))
}

// awaitStop passes on the signals that come first.
func (t *tracee) awaitStop(deadline time.Time) error {
	for {
		signal, event, err := t.wait(deadline)
		if err != nil || event == unix.PTRACE_EVENT_STOP {
			return err
		}
		if err := cmp.Or(t.ptrace(unix.PTRACE_INTERRUPT, 0, nil), unix.PtraceCont(t.id, int(signal))); err != nil {
			return err
		}
	}
}

// wait returns the next stop, or ESRCH. It collects no thread that has ended, since the supervisor may be its parent.
// It blocks only for a twin, since a process's first thread is not reported to have ended before the others.
func (t *tracee) wait(deadline time.Time) (signal unix.Signal, event int, err error) {
	options := unix.WSTOPPED | unix.WALL
	if !t.twin {
		options |= unix.WNOHANG
	}
	for began := time.Now(); ; {
		var info struct {
			_, _, code, _, pid, _, status int32
			_                             [100]byte
		}
		switch err := unix.Waitid(unix.P_PID, t.id, (*unix.Siginfo)(unsafe.Pointer(&info)), options, nil); {
		case errors.Is(err, unix.EINTR):
		case errors.Is(err, unix.ECHILD):
			return 0, 0, unix.ESRCH
		case err != nil:
			return 0, 0, os.NewSyscallError("waitid", err)
		case info.code == trapped:
			return unix.Signal(info.status & 0xff), int(info.status >> 8), nil
		case time.Since(began) < spinFor:
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		case !deadline.IsZero() && time.Now().After(deadline):
			return 0, 0, fmt.Errorf("its thread %d does not stop", t.id)
		default:
			if s, err := readStatus(t.id); err == nil && s.tracer == 0 || s.ended { // an exec gives its id to another
				return 0, 0, unix.ESRCH
			}
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(spinFor/4))), nil)
		}
	}
}

func (t *tracee) read(address int, to []byte) error {
	if len(to) == 0 {
		return nil
	}
	_, err := unix.ProcessVMReadv(t.id, []unix.Iovec{{Base: &to[0], Len: uint64(len(to))}}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(to)}}, 0)
	return os.NewSyscallError("process_vm_readv", err)
}

// findCall points the registers at an instruction that makes a system call. The vDSO has some, but /proc/PID/auxv does
// not say where a restore put it.
func (t *tracee) findCall() error {
	instruction, last := []byte{0x0f, 0x05}, make([]byte, 2)
	if t.read(int(t.regs.Rip)-len(last), last) == nil && bytes.Equal(last, instruction) && int64(t.regs.Orig_rax) >= 0 {
		t.regs.Rip -= uint64(len(last))
		return nil
	}
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", t.id))
	if err != nil {
		return err
	}
	for line := range bytes.Lines(mappings) {
		var start, end int
		if !bytes.HasSuffix(line, []byte(" [vdso]\n")) {
			continue
		} else if _, err := fmt.Sscanf(string(line), "%x-%x", &start, &end); err != nil {
			return err
		}
		code := make([]byte, end-start)
		if err := t.read(start, code); err != nil {
			return err
		} else if at := bytes.Index(code, instruction); at >= 0 {
			t.regs.Rip = uint64(start + at)
			return nil
		}
	}
	return errors.New("it has no vDSO")
}

// abortSequence does what the kernel would for a thread that was stopped in a restartable sequence. The kernel
// forgets the sequence once the thread has run elsewhere.
func (t *tracee) abortSequence(regs *unix.PtraceRegs) error {
	var registered struct{ area, _, _ uint64 }
	if err := t.ptrace(unix.PTRACE_GET_RSEQ_CONFIGURATION, unsafe.Sizeof(registered), unsafe.Pointer(&registered)); err != nil || registered.area == 0 {
		if errors.Is(err, unix.EIO) { // a kernel without them
			return nil
		}
		return err
	}
	var area, sequence [32]byte
	word := func(of [32]byte, i int) uint64 { return binary.NativeEndian.Uint64(of[8*i:]) }
	if err := t.read(int(registered.area), area[:16]); err != nil || word(area, 1) == 0 {
		return err
	}
	err := t.read(int(word(area, 1)), sequence[:])
	if start, length, abort := word(sequence, 1), word(sequence, 2), word(sequence, 3); err == nil && regs.Rip-start < length {
		regs.Rip = abort
	}
	return err
}

// call returns a system call's result. The tracee runs no other instruction.
func (t *tracee) call(number int, args ...int) (int, error) {
	regs := t.regs
	regs.Rax, regs.Orig_rax = uint64(number), ^uint64(0)
	for i, to := range []*uint64{&regs.Rdi, &regs.Rsi, &regs.Rdx, &regs.R10, &regs.R8, &regs.R9} {
		if *to = 0; i < len(args) {
			*to = uint64(args[i])
		}
	}
	if err := unix.PtraceSetRegs(t.id, &regs); err != nil {
		return 0, err
	}
	for stops, pass := 0, 0; stops < 2; { // at its entry and its exit
		if err := unix.PtraceSyscall(t.id, pass); err != nil {
			return 0, err
		}
		signal, event, err := t.wait(time.Time{})
		switch pass = 0; {
		case err != nil:
			return 0, err
		case signal == syscallStop:
			stops++
		case event == unix.PTRACE_EVENT_CLONE:
			id, _ := unix.PtraceGetEventMsg(t.id) // the next step fails too
			t.cloned = int(id)
		case event != 0:
		case signal == unix.SIGSTOP: // which cannot be blocked, and takes effect once the tracer has let go
			pass = int(signal)
		default:
			return 0, fmt.Errorf("a system call gave it the signal %q", signal)
		}
	}
	if err := unix.PtraceGetRegs(t.id, &regs); err != nil {
		return 0, err
	}
	const maxErrno = 4095
	if errno := unix.Errno(-regs.Rax); errno == restartCall {
		return t.call(number, args...)
	} else if errno != 0 && errno <= maxErrno {
		return 0, errno
	}
	return int(regs.Rax), nil
}

// withTwin lends f a new thread with the tracee's credentials, and then ends it.
func (t *tracee) withTwin(f func(*tracee) error) error {
	if _, err := t.call(unix.SYS_CLONE, unix.CLONE_VM|unix.CLONE_FS|unix.CLONE_FILES|unix.CLONE_SIGHAND|unix.CLONE_THREAD|unix.CLONE_SYSVSEM); err != nil {
		return fmt.Errorf("start a thread to look at its keys and sandbox: %w", err)
	}
	twin := &tracee{id: t.cloned, regs: t.regs, twin: true}
	failed := twin.awaitStop(time.Time{})
	if failed == nil {
		// On one CPU, the two hand over several times faster. A cpuset may forbid it.
		var cpu uint32
		var one, usual unix.CPUSet
		_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0)
		if one.Set(int(cpu)); unix.SchedGetaffinity(0, &usual) == nil && unix.SchedSetaffinity(twin.id, &one) == nil {
			_ = unix.SchedSetaffinity(0, &one)
			defer func() { _ = unix.SchedSetaffinity(0, &usual) }()
		}
		failed = f(twin)
	}
	_, _ = twin.call(unix.SYS_EXIT) // which does not return
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Wait4(twin.id, nil, unix.WALL, nil)
	}
	return failed
}
