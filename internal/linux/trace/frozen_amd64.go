package trace

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Frozen is a process all of whose threads the calling thread holds as their tracer. They run on if that thread ends, so
// a caller that is killed does no harm.
type Frozen struct{ threads group }

// Freeze stops a running process. The caller must be locked to its thread, and end that thread after [Frozen.Thaw] or a
// failure, since only that frees a thread which was slow to stop.
func Freeze(pid int) (*Frozen, error) {
	f := new(Frozen)
	if err := f.threads.stopRepeating(pid); err != nil {
		f.Thaw()
		return nil, err
	}
	return f, nil
}

// stopRepeating is stop, and has each wait that it has cut short begin anew.
func (g *group) stopRepeating(pid int) error {
	if err := g.stop(pid); err != nil {
		return err
	}
	for _, t := range *g {
		if err := t.repeatInterrupted(Call.failsAtStop); err != nil && !isEnding(int(t)) {
			return err
		}
	}
	return nil
}

// Thaw lets the threads run.
func (f *Frozen) Thaw() {
	for _, t := range f.threads {
		_ = t.ptrace(unix.PTRACE_DETACH, 0) // It may have ended.
	}
	f.threads = nil
}

// Context returns what a stopped thread would go on with, and changes nothing. A restartable sequence is aborted in the
// result. Its Vectors are all that the kernel gives, in room, which must be large enough for any processor's.
func (t Thread) Context(room []byte) (Context, error) {
	d := detour{Caller: Caller{thread: t}}
	if err := inOrder(
		func() error { return t.registers(unix.PTRACE_GETREGS, &d.regs) },
		func() error { return ptraceWith(t, unix.PTRACE_GETSIGMASK, &d.mask) },
		d.leaveCriticalSection,
		d.returnToWait,
	); err != nil {
		return Context{}, err
	}
	if d.regs.Cs != longMode {
		return Context{}, ErrUnfit
	}
	size, err := t.vectors(unix.PTRACE_GETREGSET, room)
	return Context{int(t), d.regs, d.mask, room[:size], size}, err
}

// SetContext gives a stopped thread a context, whose Vectors must be whole.
func (t Thread) SetContext(c *Context) error {
	if err := t.registers(unix.PTRACE_SETREGS, &c.Regs); err != nil {
		return err
	}
	if _, err := t.vectors(unix.PTRACE_SETREGSET, c.Vectors); err != nil {
		return err
	}
	return t.SetMask(c.Mask)
}

// SetMask says which signals a stopped thread blocks.
func (t Thread) SetMask(mask uint64) error { return ptraceWith(t, unix.PTRACE_SETSIGMASK, &mask) }

// A SignalInfo is a siginfo_t, which starts with the signal's number.
type SignalInfo [16]uint64

// Signal returns its number.
func (i SignalInfo) Signal() unix.Signal { return unix.Signal(uint32(i[0])) }

// Queued returns the signals that wait for a stopped thread, or with shared those that wait for its process.
func (t Thread) Queued(shared bool) (all []SignalInfo, err error) {
	request := struct {
		from         uint64
		flags, count uint32
	}{count: 1}
	if shared {
		request.flags = unix.PTRACE_PEEKSIGINFO_SHARED
	}
	for ; ; request.from++ {
		var info SignalInfo
		n, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_PEEKSIGINFO, uintptr(t), uintptr(unsafe.Pointer(&request)), uintptr(unsafe.Pointer(&info)), 0, 0)
		if errno != 0 {
			return nil, os.NewSyscallError("ptrace", errno)
		}
		if n == 0 {
			return all, nil
		}
		all = append(all, info)
	}
}

// NeedsRestartBlock reports whether the thread's call goes on from data that only its kernel has.
func (c *Context) NeedsRestartBlock() bool {
	return int64(c.Regs.Orig_rax) >= 0 && -c.Regs.Rax == restartBlock
}

// RepeatAs has such a thread make a call again from its start, unless a handler runs first.
func (c *Context) RepeatAs(number uint64) error {
	if number == unix.SYS_RESTART_SYSCALL {
		return errors.New("restart_syscall cannot be repeated")
	}
	c.Regs.Orig_rax, c.Regs.Rax = number, ^uint64(restartUnlessHandled-1)
	return nil
}
