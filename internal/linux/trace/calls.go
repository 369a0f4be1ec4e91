package trace

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Call is a system call.
type Call struct {
	Number uint64
	Args   [6]uint64
}

// LastTwo, as an argument of a call in a batch, stands for the address of that call's fifth and sixth.
const LastTwo = 1 << 63

// NewCall takes up to six arguments.
func NewCall(number uint64, args ...uint64) Call {
	c := Call{Number: number}
	copy(c.Args[:], args)
	return c
}

func (c Call) result(returned uint64) (uint64, error) {
	const maxErrno = 4095
	if returned > math.MaxUint64-maxErrno {
		return 0, fmt.Errorf("system call %d: %w", c.Number, unix.Errno(-returned))
	}
	return returned, nil
}

// A Caller is a thread that waits at the start of a system call.
type Caller struct {
	thread Thread
	stop   Stop
	regs   unix.PtraceRegs
}

// Intercept runs f while a thread waits at its next call, or at the one that it is blocked in. The thread is killed if the
// tracer is, so this is not for a task's only copy.
func Intercept(tid int, f func(*Caller) error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	t, err := seize(tid, unix.PTRACE_O_EXITKILL)
	if err != nil {
		return err
	}
	c := &Caller{thread: t}
	if c.stop, err = t.Wait(); err == nil {
		err = c.enter()
	}
	if err == nil {
		err = f(c)
	}
	detachErr := t.Detach(c.stop)
	if errors.Is(detachErr, unix.ESRCH) { // it has been killed, and its parent hears of that only after its tracer
		_, _ = unix.Wait4(tid, nil, unix.WALL, nil)
	}
	return errors.Join(err, detachErr)
}

func (c *Caller) step() error { return c.thread.Step(&c.stop, nil) }

func (c *Caller) enter() error {
	if err := c.step(); err != nil {
		return err
	}
	return unix.PtraceGetRegs(int(c.thread), &c.regs)
}

// Pending returns the call that the thread is about to make.
func (c *Caller) Pending() Call { return callIn(&c.regs) }

// Next lets it make that, and waits for the start of its next.
func (c *Caller) Next() error {
	if err := c.step(); err != nil {
		return err
	}
	return c.enter()
}

// Change gives the pending call other arguments.
func (c *Caller) Change(args ...uint64) error {
	c.regs = withCall(c.regs, NewCall(c.Pending().Number, args...))
	return unix.PtraceSetRegs(int(c.thread), &c.regs)
}

// Insert has the thread make a call ahead of the pending one.
func (c *Caller) Insert(number uint64, args ...uint64) error {
	call, tid := NewCall(number, args...), int(c.thread)
	regs := withCall(c.regs, call)
	if err := inOrder(
		func() error { return unix.PtraceSetRegs(tid, &regs) },
		c.step,
		func() error { return unix.PtraceGetRegs(tid, &regs) },
		func() error { return unix.PtraceSetRegs(tid, new(rewound(c.regs))) },
		c.step,
	); err != nil {
		return err
	}
	_, err := call.result(resultIn(&regs))
	return err
}

func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// ShareProcessor keeps the thread on its tracer's until the result is called. A stop then wakes no idle one.
func (c *Caller) ShareProcessor() (undo func()) {
	var cpu uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0)
	var one, all unix.CPUSet
	one.Set(int(cpu))
	all.Fill()
	had := map[int]unix.CPUSet{}
	for _, tid := range []int{int(c.thread), 0} {
		var old unix.CPUSet
		if unix.SchedGetaffinity(tid, &old) != nil || unix.SchedSetaffinity(tid, &one) != nil { // its cpuset may lack that one
			break
		}
		had[tid] = old
	}
	return func() {
		for tid, old := range had {
			var now unix.CPUSet
			// A thread that had made no choice must still follow its cpuset.
			if unix.SchedSetaffinity(tid, &all) != nil || unix.SchedGetaffinity(tid, &now) != nil || now != old {
				_ = unix.SchedSetaffinity(tid, &old) // which fails only if it has ended
			}
		}
	}
}
