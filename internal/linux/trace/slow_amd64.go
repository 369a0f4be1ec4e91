package trace

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// An interrupt cannot be taken back. A thread that is slow to act on one still ends its call, so its tracer must stay to see that.

// Tests change these.
var (
	// stopPatience bounds the time for which some threads of a process wait for another to stop.
	stopPatience = 250 * time.Millisecond
	// runnableGrace is added for a thread that only lacks a processor, as on a busy host. The sum keeps a stall well below 2 s.
	runnableGrace = 750 * time.Millisecond
	// releaseTimeout bounds the wait for a slow thread once the others run again. It outlasts any period of a cgroup's quota.
	releaseTimeout = 10 * time.Second
)

// awaitStop is waitUntil with that grace.
func (t Thread) awaitStop(deadline time.Time) (Stop, error) {
	stop, err := t.waitUntil(deadline)
	for errors.Is(err, ErrSlow) && time.Since(deadline) < runnableGrace {
		if !t.isRunnable() {
			return t.wait(unix.WNOHANG) // It may just have stopped.
		}
		stop, err = t.waitUntil(time.Now().Add(time.Millisecond))
	}
	return stop, err
}

func (t Thread) isRunnable() bool {
	status, _ := os.ReadFile(procPath(int(t), "status")) // It may have ended.
	return bytes.Contains(status, []byte("\nState:\tR"))
}

// mayBeCut is false for a thread that sleeps in any call but a blocking transfer, as in vfork or for a disk.
func (t Thread) mayBeCut() bool {
	text, _ := os.ReadFile(procPath(int(t), "syscall")) // It may have ended.
	var c Call
	if _, err := fmt.Sscan(string(text), &c.Number, &c.Args[0], &c.Args[1], &c.Args[2], &c.Args[3]); err != nil {
		return bytes.HasPrefix(text, []byte("running"))
	}
	m := memory{tid: int(t)}
	defer m.close()
	found, err := transferIn(c, &m)
	if err != nil || len(found.buffers) == 0 {
		return false
	}
	_, isWhole := found.blocking(int(t))
	return isWhole
}

// mayAwaitDisk is for a thread that sleeps. It is false if the thread waits for a child, or for the lock of its memory, which every
// round of a copy takes. It is also false in a blocking transfer, which only a prompt tracer keeps whole.
func (t Thread) mayAwaitDisk() bool {
	text, _ := os.ReadFile(procPath(int(t), "syscall")) // It may have ended.
	var number int
	if _, err := fmt.Sscan(string(text), &number); err != nil {
		return bytes.HasPrefix(text, []byte("running")) // It has woken since, and may still be in that call.
	}
	const inFault = -1
	switch number {
	case inFault, unix.SYS_MMAP, unix.SYS_MUNMAP, unix.SYS_MREMAP, unix.SYS_MPROTECT, unix.SYS_MADVISE, unix.SYS_BRK, unix.SYS_FUTEX,
		unix.SYS_CLONE, unix.SYS_CLONE3, unix.SYS_FORK, unix.SYS_VFORK, unix.SYS_EXECVE, unix.SYS_EXECVEAT, unix.SYS_EXIT, unix.SYS_EXIT_GROUP:
		return false
	}
	return !t.mayBeCut()
}

// releaseSlow lets each of some interrupted threads go as soon as it has stopped, and has it carry on its call. If it fails, the
// calling thread must end to free the rest. began is as for a [waitKeeper].
func releaseSlow(slow []Thread, began time.Time, repeats func(Call) bool) (failure error) {
	for deadline := time.Now().Add(releaseTimeout); len(slow) > 0; {
		slow = slices.DeleteFunc(slow, func(t Thread) bool {
			err := t.releaseIfStopped(began, repeats)
			if errors.Is(err, ErrSlow) && time.Now().Before(deadline) && t.mayBeCut() {
				return false
			}
			if errors.Is(err, ErrSlow) { // It may have stopped since.
				err = t.releaseIfStopped(began, repeats)
			}
			failure = errors.Join(failure, err)
			return true
		})
		_ = unix.Nanosleep(&unix.Timespec{Nsec: 100_000}, nil) // The runtime's sleeps last a millisecond.
	}
	return failure
}

func (t Thread) releaseIfStopped(began time.Time, repeats func(Call) bool) error {
	var regs unix.PtraceRegs
	if _, err := t.awaitPlainStop(time.Time{}, &regs); err != nil {
		return err
	}
	waits := newWaitKeeper(int(t), began)
	defer waits.close()
	return errors.Join(t.finishTransfer(&regs), waits.keep(t, &regs), t.repeatIn(&regs, repeats), t.ptrace(unix.PTRACE_DETACH, 0))
}

// giveUp is for a stop that some threads have been too slow for. It lets the others go first.
func (g *group) giveUp(slow []Thread, began time.Time) {
	for _, t := range *g {
		if !slices.Contains(slow, t) {
			_ = t.ptrace(unix.PTRACE_DETACH, 0) // It may have ended.
		}
	}
	_ = releaseSlow(slow, began, Call.IsEndless) // The stop has failed in any case.
}
