package trace

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// OpenIn has a running process make a call that opens a file, and takes that file from it. The process runs on unharmed
// even if the caller is killed meanwhile: the code that it is given closes the file, and leads back to where it was.
func OpenIn(pid int, number, arg uint64) (file *os.File, err error) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	defer func() { _ = unix.Close(process) }()
	tracing.Lock()
	defer tracing.Unlock()
	err = spare.Thread(func() error {
		others, err := stopOthers(pid) // or one might fork while the file is open
		defer func() {
			for _, t := range others {
				_ = t.ptrace(unix.PTRACE_DETACH, 0) // or this thread's end frees it
			}
		}()
		if err != nil {
			return err
		}
		d, err := beginDetour(pid, number, arg)
		if err != nil {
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

// stopPatience bounds the time for which some threads of a process wait for another to stop.
const stopPatience = 250 * time.Millisecond

// stopOthers stops all of a process's threads but the first.
func stopOthers(pid int) (all []Thread, err error) {
	seen, deadline := map[int]bool{pid: true}, time.Now().Add(stopPatience)
	for stopped := -1; stopped < len(all); {
		stopped = len(all)
		entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return all, err
		}
		for _, e := range entries {
			if tid, _ := strconv.Atoi(e.Name()); !seen[tid] {
				seen[tid] = true
				if t, _ := Seize(tid); t != 0 { // or it is ending
					all = append(all, t)
				}
			}
		}
		for _, t := range all[stopped:] {
			if err := t.settle(deadline); err != nil && !errors.Is(err, unix.ESRCH) && !errors.Is(err, unix.ECHILD) {
				return all, err
			}
		}
	}
	return all, nil
}

// settle waits for a stop that holds no signal back.
func (t Thread) settle(deadline time.Time) error {
	for {
		stop, err := t.waitUntil(deadline)
		if err != nil || stop.Signal() == 0 {
			return err
		} else if err := errors.Join(t.Interrupt(), t.ptrace(unix.PTRACE_CONT, uintptr(stop.Signal()))); err != nil {
			return err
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

func beginDetour(pid int, number, arg uint64) (*detour, error) {
	t, err := seize(pid, unix.PTRACE_O_SUSPEND_SECCOMP)
	if err != nil {
		return nil, err
	}
	d := &detour{Caller: Caller{thread: t}}
	if d.stop, err = t.waitUntil(time.Now().Add(stopPatience)); err != nil {
		return nil, err
	} else if !d.stop.requested() {
		return nil, errors.Join(errors.New("a signal came first"), t.Detach(d.stop))
	}
	return d, d.divert(func() []byte { return d.code(number, arg) })
}

// divert points a stopped thread at some code, and blocks its signals.
func (d *detour) divert(write func() []byte) error {
	const longMode = 0x33
	t, pid := d.thread, int(d.thread)
	end, err := vdsoEnd(pid)
	if err := errors.Join(err, unix.PtraceGetRegs(pid, &d.regs), ptraceWith(t, unix.PTRACE_GETSIGMASK, &d.mask)); err != nil {
		return err
	} else if d.regs.Cs != longMode {
		return errors.New("it is a 32-bit program")
	} else if err := d.leaveCriticalSection(); err != nil {
		return err
	}
	code, regs := write(), d.regs
	d.at, d.saved = end-uintptr(len(code)), make([]byte, len(code)) // which is padding, or the headers of sections
	if d.regs.Rip-uint64(d.at) < uint64(len(code)) {
		return errors.New("it is still on the detour of a caller that was killed")
	}
	regs.Rip, regs.Orig_rax = uint64(d.at), math.MaxUint64
	return inOrder(
		func() error { return access(unix.PtracePeekData, pid, d.at, d.saved) },
		func() error { return access(unix.PtracePokeData, pid, d.at, code) },
		func() error { return unix.PtraceSetRegs(pid, &regs) },
		func() error { return ptraceWith(t, unix.PTRACE_SETSIGMASK, new(uint64(math.MaxUint64))) },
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

// code makes the call, closes its result, unblocks the thread's signals, and gives it back its registers.
func (d *detour) code(number, arg uint64) (code []byte) {
	const rax, rcx, rdx, rsi, rdi, r10, r11 = 0, 1, 2, 6, 7, 10, 11
	add := func(bytes ...byte) { code = append(code, bytes...) }
	word := func(value uint64) { code = binary.LittleEndian.AppendUint64(code, value) }
	set := func(register byte, value uint64) {
		add(0x48|register>>3, 0xb8|register&7)
		word(value)
	}
	call := func(number uint64) {
		set(rax, number)
		add(0x0f, 0x05)
	}
	set(rdi, arg)
	call(number)
	add(0x48, 0x89, 0xc7) // mov rdi, rax
	call(unix.SYS_CLOSE)
	add(0x48, 0x8d, 0x35, 2, 0, 0, 0, 0xeb, 8) // lea rsi, [the next word]; jmp over it
	word(d.mask)
	set(rdi, unix.SIG_SETMASK)
	set(rdx, 0)
	set(r10, 8)
	call(unix.SYS_RT_SIGPROCMASK)
	back := restarted(d.regs)
	for register, value := range map[byte]uint64{rax: back.Rax, rcx: back.Rcx, rdx: back.Rdx, rsi: back.Rsi, rdi: back.Rdi, r10: back.R10, r11: back.R11} {
		set(register, value)
	}
	add(0xff, 0x25, 0, 0, 0, 0) // jmp [the next word]
	word(back.Rip)
	return code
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

func vdsoEnd(pid int) (uintptr, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	areas, err := process.ProcMaps()
	for _, a := range areas {
		if a.Pathname == "[vdso]" {
			return a.EndAddr, nil
		}
	}
	return 0, errors.Join(err, errors.New("it has no vDSO"))
}
