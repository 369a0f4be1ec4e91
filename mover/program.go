package mover

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/netns"
)

// ordinary starts a program without the agent's protection from the OOM killer. Only the new process can give
// that up before it has children.
const ordinary = `echo 0 2>/dev/null >/proc/self/oom_score_adj; exec "$0" "$@"`

// exitUntouched is how a program says ErrUntouched.
const exitUntouched = 100

// Program returns a mover that runs a program for each step, with the argument checkpoint, restore, resume or
// discard. It checks and prepares nothing. The program runs in the agent's namespaces and cgroup, with an ordinary priority, time
// slice and OOM score. A cancellation signals it alone, and the next step waits for its whole process group.
func Program(name string) (Mover, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return nil, fmt.Errorf("the move program: %w", err)
	}
	return stepper(func(ctx context.Context, s step, t Task, in io.Reader, out io.Writer) error {
		if s == prepareCheckpoint || s == prepareRestore || t.Untouched {
			return nil
		}
		result := make(chan error)
		go func() {
			runtime.LockOSThread() // for good: its priority changes, and its end is a signal to the program
			result <- runProgram(ctx, path, s, t, in, out)
		}()
		if err := <-result; err != nil {
			return fmt.Errorf("%s: %w", s, err)
		}
		return nil
	}), nil
}

func (t Task) environment() []string {
	env := append(os.Environ(), "PERCH_ADDRESS="+t.ID.String(), "PERCH_NAMESPACE_DIR="+t.Dir, netns.TokenVariable+"="+t.Token)
	if t.Peer != 0 {
		env = append(env, "PERCH_PEER="+t.Peer.String())
	}
	if t.Namespace != "" || t.Container != "" {
		env = append(env, "PERCH_NETNS="+t.Namespace, "PERCH_CONTAINER="+t.Container)
	}
	return env
}

func runProgram(ctx context.Context, path string, s step, t Task, in io.Reader, out io.Writer) error {
	record := groupRecordOf(t)
	if err := record.settle(); err != nil {
		return fmt.Errorf("wait for the step before: %w", err)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	now, err := unix.SchedGetAttr(0, 0)
	if err == nil {
		err = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: max(now.Nice, 0)}, 0)
	}
	if err != nil {
		return fmt.Errorf("take an ordinary priority: %w", err)
	}
	// Not a pipe, which would kill a program that reports what it undoes after the agent has gone.
	fd, err := unix.MemfdCreate("complaint", unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	complaint := os.NewFile(uintptr(fd), "complaint")
	defer func() { _ = complaint.Close() }()

	cmd := exec.Command("/bin/sh", "-c", ordinary, path, string(s))
	cmd.Env, cmd.Stderr = t.environment(), complaint
	// In the agent's session, the program's exit would bring SIGHUP and SIGCONT to any process that it had left stopped.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	told := make(chan struct{})
	state, err := newStatePipe(in, out, func(why error) {
		cancel(why)
		<-told
	})
	if err != nil {
		return err
	}
	if in != nil {
		cmd.Stdin = state.file()
	} else if out != nil {
		cmd.Stdout = state.file()
	}
	if s == resume || s == discard {
		cmd.SysProcAttr.Pdeathsig = 0 // an ending is always wanted
	}
	if err := cmd.Start(); err != nil {
		close(told)
		return errors.Join(err, state.finish())
	}
	_ = state.file().Close()
	// An ending goes ahead even in a full directory.
	if err := record.write(cmd.Process.Pid, s); err != nil && s != resume && s != discard {
		cancel(err)
	}
	exited := make(chan error, 1)
	go func() { exited <- cmd.Wait() }()
	select {
	case err = <-exited:
		close(told)
	case <-ctx.Done():
		_ = cmd.Process.Signal(syscall.SIGTERM) // fails if it has just ended
		close(told)
		err = errors.Join(context.Cause(ctx), group(cmd.Process.Pid).await(s), <-exited)
	}
	record.remove()
	if err != nil {
		text := make([]byte, maxComplaint)
		n, _ := complaint.ReadAt(text, 0)
		err = fmt.Errorf("%w: %q", err, bytes.TrimSpace(text[:n]))
		if cmd.ProcessState.ExitCode() == exitUntouched {
			err = Untouched(err)
		}
	}
	return cmp.Or(state.finish(), err)
}
