package trace

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// AttachForExec begins to trace the first thread of a process that is to run another program. The thread runs on, and its
// process is killed if the calling thread ends. It is attached and not seized, and so behaves as after PTRACE_TRACEME.
func AttachForExec(pid int) (Thread, error) {
	t := Thread(pid)
	if err := t.ptrace(unix.PTRACE_ATTACH, 0); err != nil {
		return 0, err
	}
	for {
		stop, err := t.Wait()
		if err != nil {
			return 0, err
		}
		if err := t.ptrace(unix.PTRACE_SETOPTIONS, unix.PTRACE_O_EXITKILL); err != nil {
			return 0, err
		}
		if stop.Signal() == unix.SIGSTOP {
			return t, t.ptrace(unix.PTRACE_CONT, 0)
		}
		if err := t.ptrace(unix.PTRACE_CONT, uintptr(stop.Signal())); err != nil {
			return 0, err
		}
	}
}

// AwaitExec passes signals on until such a thread has stopped before its new program's first instruction. It leaves that
// stop for Wait.
func (t Thread) AwaitExec() error {
	for {
		var info unix.Siginfo
		err := unix.Waitid(unix.P_PID, int(t), &info, unix.WSTOPPED|unix.WNOWAIT|unix.WALL, nil)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return os.NewSyscallError("waitid", err)
		}
		if unix.Signal(statusIn(&info)) == unix.SIGTRAP {
			return nil
		}
		stop, err := t.Wait()
		if err != nil {
			return err
		}
		if err := t.ptrace(unix.PTRACE_CONT, uintptr(stop.Signal())); err != nil {
			return err
		}
	}
}
