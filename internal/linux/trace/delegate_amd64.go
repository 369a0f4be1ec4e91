package trace

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

func (g *guest) InUserNamespace(f func(Guest)) error {
	tid := int(g.thread)
	if err := unix.PtraceSetOptions(tid, unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_SUSPEND_SECCOMP|unix.PTRACE_O_EXITKILL); err != nil {
		return os.NewSyscallError("ptrace", err)
	}
	theirs, refusal := g.Call(unix.SYS_CLONE, unix.CLONE_NEWUSER|unix.CLONE_VM|unix.CLONE_FILES|unix.CLONE_PTRACE)
	if errors.As(refusal, new(*os.SyscallError)) || errors.Is(refusal, unix.ESRCH) { // which is ptrace's, and not the call's
		return refusal
	} else if theirs == 0 {
		return nil
	}
	return g.inChild(theirs, func(child *guest) { f(child) })
}

// inChild lends f the newest child, which is traced and shares the process's memory, and then ends that.
func (g *guest) inChild(theirs uint64, f func(*guest)) error {
	tid := int(g.thread)
	text, err := os.ReadFile(procPath(tid, "task/", tid, "/children"))
	if err != nil {
		return err
	}
	children := strings.TrimSpace(string(text))
	newest, err := strconv.Atoi(children[strings.LastIndexByte(children, ' ')+1:])
	if err != nil {
		return err
	}
	child := *g
	child.thread = Thread(newest)
	if child.stop, err = child.thread.Wait(); err != nil {
		return err
	}
	f(&child)
	g.scratch = child.scratch
	if err := unix.Kill(newest, unix.SIGKILL); err != nil {
		return os.NewSyscallError("kill", err)
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); { // its tracer collects it first, unless another of our threads has
		_, err = unix.Wait4(newest, nil, unix.WALL, nil)
	}
	_, err = g.Call(unix.SYS_WAIT4, theirs, 0, unix.WALL)
	return err
}

// Impersonate lets f make calls in a new process that has an id in a PID namespace, and the caller's credentials. f is also
// given the caller's id for that process, which ends when f returns. The error is EEXIST if the id is taken.
func Impersonate(namespace *os.File, id int, f func(c Copy, pid int) error) error {
	// Only clone3 chooses an id, and Go cannot call that. So a program that is stopped before its first instruction does.
	return spare.Thread(func() error {
		parent, err := syscall.ForkExec("/proc/self/exe", []string{"stand-in"}, &syscall.ProcAttr{Sys: &syscall.SysProcAttr{Ptrace: true, Pdeathsig: unix.SIGKILL}})
		if err != nil {
			return os.NewSyscallError("fork", err)
		}
		defer func() {
			_ = unix.Kill(parent, unix.SIGKILL)
			_, _ = unix.Wait4(parent, nil, 0, nil) // Another of the caller's threads may have collected it.
		}()
		if _, err := Thread(parent).Wait(); err != nil {
			return err
		}
		if err := Thread(parent).ptrace(unix.PTRACE_DETACH, uintptr(unix.SIGSTOP)); err != nil {
			return err
		}
		return visitCopy(parent, func(g *guest) error { return g.inChildWithID(namespace, id, f) })
	})
}

func (g *guest) inChildWithID(namespace *os.File, id int, f func(c Copy, pid int) error) error {
	theirs, err := g.Receive(int(namespace.Fd()))
	if err != nil {
		return err
	}
	if _, err := g.Call(unix.SYS_SETNS, theirs, unix.CLONE_NEWPID); err != nil {
		return err
	}
	const argumentsSize = 80
	arguments := struct { // a struct clone_args, and then its list of ids
		Flags        uint64
		_            [7]uint64
		IDs, IDCount uint64
		ID           int32
	}{Flags: unix.CLONE_VM | unix.CLONE_PTRACE, IDs: g.scratch + argumentsSize, IDCount: 1, ID: int32(id)}
	child, err := g.CallWith(&arguments, unix.SYS_CLONE3, Data, argumentsSize)
	if err != nil {
		return err
	}
	var failure error
	err = g.inChild(child, func(c *guest) { failure = f(c, int(c.thread)) })
	return errors.Join(failure, err)
}
