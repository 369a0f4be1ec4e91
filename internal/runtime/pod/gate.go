package pod

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/wait"
)

// A process that exec started cannot move, and probes start them all the time. So each sandbox has a gate, which closes
// just before the freeze. Whoever is passing through it holds a shared lock.

const (
	closedName, passingName = "closed", "passing"
	taskName                = "task"
	gatePoll                = 2 * time.Millisecond
)

// Pass waits until a sandbox's gate is open. The result must stay open until the new process exists, and outlasts execve.
func (s Sandboxes) Pass(ctx context.Context, sandbox string) (*os.File, error) {
	for {
		lock, err := s.lock(ctx, sandbox, unix.LOCK_SH)
		if err != nil {
			return nil, err
		}
		if _, err := os.Stat(s.path(sandbox, closedName)); errors.Is(err, fs.ErrNotExist) {
			_, err := unix.FcntlInt(lock.Fd(), unix.F_SETFD, 0)
			return lock, err
		}
		if _ = lock.Close(); !wait.For(ctx, 5*gatePoll) {
			return nil, context.Cause(ctx)
		}
	}
}

// CloseGate returns once nobody is passing.
func (s Sandboxes) CloseGate(ctx context.Context, sandbox string) error {
	if err := os.MkdirAll(s.path(sandbox, closedName), 0o700); err != nil {
		return err
	}
	lock, err := s.lock(ctx, sandbox, unix.LOCK_EX)
	if err != nil {
		return err
	}
	return lock.Close()
}

// NoteTask records whose a sandbox is, before its gate closes.
func (s Sandboxes) NoteTask(sandbox string, task addr.ID) error {
	if err := os.MkdirAll(s.path(sandbox, ""), 0o700); err != nil {
		return err
	} else if err := os.Symlink(task.Addr().String(), s.path(sandbox, taskName)); !errors.Is(err, fs.ErrExist) { // which appears whole
		return err
	}
	return nil
}

// A Silence names a task that cannot answer in its sandbox, since it may be frozen or has yet to arrive.
type Silence struct {
	Task addr.ID
	// AwaitsReadyPod says that the sandbox is a twin's, and that each of the pod's containers was ready.
	AwaitsReadyPod bool
}

// Silent returns the node's.
func (s Sandboxes) Silent() (all []Silence, failed error) {
	entries, failed := os.ReadDir(string(s))
	if errors.Is(failed, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if silence, err := s.silent(e.Name()); silence.Task != 0 {
			all = append(all, silence)
		} else if !errors.Is(err, fs.ErrNotExist) { // or it has just been forgotten
			failed = errors.Join(failed, err)
		}
	}
	return all, failed
}

func (s Sandboxes) silent(sandbox string) (Silence, error) {
	arrival, err := s.Expected(sandbox)
	if err != nil {
		return Silence{}, err
	}
	if arrival != nil {
		return Silence{Task: arrival.Task, AwaitsReadyPod: len(arrival.Unready) == 0}, nil
	}
	if closed, err := s.IsClosed(sandbox); !closed || err != nil {
		return Silence{}, err
	}
	address, err := os.Readlink(s.path(sandbox, taskName))
	if err != nil {
		return Silence{}, err
	}
	task, err := addr.ParseID(address)
	return Silence{Task: task}, err
}

// IsClosed reports whether a sandbox's gate is, and so whether its pod may be frozen.
func (s Sandboxes) IsClosed(sandbox string) (bool, error) {
	return s.has(sandbox, closedName)
}

// OpenGate undoes CloseGate.
func (s Sandboxes) OpenGate(sandbox string) error { return os.RemoveAll(s.path(sandbox, closedName)) }

func (s Sandboxes) lock(ctx context.Context, sandbox string, how int) (*os.File, error) {
	if err := os.MkdirAll(s.path(sandbox, ""), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(s.path(sandbox, passingName), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for {
		switch err := unix.Flock(int(file.Fd()), how|unix.LOCK_NB); {
		case err == nil:
			return file, nil
		case !errors.Is(err, unix.EWOULDBLOCK):
			return nil, errors.Join(os.NewSyscallError("flock", err), file.Close())
		case !wait.For(ctx, gatePoll):
			return nil, errors.Join(context.Cause(ctx), file.Close())
		}
	}
}
