package trace

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Frozen is a process all of whose threads the calling thread holds as their tracer. They run on if that thread ends, so
// a caller that is killed does no harm.
type Frozen struct {
	threads group
	waits   *waitKeeper
}

// Freeze stops a running process. The caller must be locked to its thread, and end that thread after [Frozen.Thaw] or a
// failure, since only that frees a thread which was slow to stop.
//
// No thread stops in the midst of clockCode, which is the vDSO. If one is in a handler that will return there, the error is
// [ErrInHandler], and the caller may try again. likely are threads that the process has lately had, which spares their listing.
//
// parked may be nil. Otherwise the caller is in its Run.
func Freeze(pid int, parked *Parked, clockCode Code, likely ...int) (*Frozen, error) {
	f := &Frozen{threads: parked.group(), waits: newWaitKeeper(pid, time.Now())}
	stopped, err := f.threads.stop(pid, clockCode, likely, f.waits)
	if err == nil {
		err = f.awaitEnds(pid, stopped)
	}
	if err != nil {
		f.Thaw()
		return nil, err
	}
	return f, nil
}

// awaitEnds returns once the process has only the threads that have stopped. The kernel's iterators end early if a thread
// goes while they are at it.
func (f *Frozen) awaitEnds(pid, stopped int) error {
	for deadline := time.Now().Add(stopPatience); !hasThreads(pid, stopped); {
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: it is slow to end", ErrSlow)
		}
		for _, t := range f.threads {
			t.collect()
		}
		_ = unix.Nanosleep(&unix.Timespec{Nsec: 1000}, nil) // It lasts as long as the timer's slack.
	}
	return nil
}

// Thaw lets the threads run.
func (f *Frozen) Thaw() {
	f.waits.shortenAll()
	f.waits.close()
	for _, t := range f.threads {
		_ = t.ptrace(unix.PTRACE_DETACH, 0) // It may have ended.
	}
	f.threads = nil
}

// Resumable returns the registers with which a copy of a stopped thread should go on. A restartable sequence is aborted
// in them, and a timed wait that the thread was about to carry on is shown as interrupted.
func (t Thread) Resumable() (unix.PtraceRegs, error) {
	d := detour{Caller: Caller{thread: t}}
	err := inOrder(func() error { return t.registers(unix.PTRACE_GETREGS, &d.regs) }, d.leaveCriticalSection, d.returnToWait)
	return d.regs, err
}

// SetRegisters gives a stopped thread its general ones.
func (t Thread) SetRegisters(regs *unix.PtraceRegs) error {
	return t.registers(unix.PTRACE_SETREGS, regs)
}

// Vectors fills room with a stopped thread's further registers, in XSAVE's standard form, and returns their size.
func (t Thread) Vectors(room []byte) (int, error) { return t.vectors(unix.PTRACE_GETREGSET, room) }

// SetVectors takes all that Vectors would give.
func (t Thread) SetVectors(all []byte) error {
	_, err := t.vectors(unix.PTRACE_SETREGSET, all)
	return err
}

// SetMask says which signals a stopped thread blocks.
func (t Thread) SetMask(mask uint64) error { return ptraceWith(t, unix.PTRACE_SETSIGMASK, &mask) }

// A SignalInfo is a siginfo_t, which starts with the signal's number.
type SignalInfo [16]uint64

// Signal returns its number.
func (i SignalInfo) Signal() unix.Signal { return unix.Signal(uint32(i[0])) }

// Queued returns the signals that wait for a stopped thread, or with shared those that wait for its process.
func (t Thread) Queued(shared bool) ([]SignalInfo, error) { return t.QueuedAfter(shared, 0) }

// QueuedAfter is Queued without some number of the oldest signals.
func (t Thread) QueuedAfter(shared bool, skipped int) (all []SignalInfo, err error) {
	request := struct {
		from         uint64
		flags, count uint32
	}{from: uint64(skipped), count: 1}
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
