package trace

import (
	"errors"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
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
