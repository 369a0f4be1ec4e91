package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/wait"
)

// A turn is the right to change a task's notes, and what its runtime has of it. It is a lock on the task's byte of a file.
// A command keeps it even if it outlives the agent, so nothing is created after its note has gone.
type turn struct{ lock *os.File }

func (m *Mover) awaitTurn(ctx context.Context, id addr.ID) (*turn, error) {
	for {
		if turn, err := m.tryTurn(id); turn != nil || err != nil {
			return turn, err
		} else if !wait.For(ctx, 2*time.Millisecond) {
			return nil, fmt.Errorf("the container runtime is still busy with the task: %w", context.Cause(ctx))
		}
	}
}

// tryTurn returns nil if another has the turn.
func (m *Mover) tryTurn(id addr.ID) (*turn, error) {
	lock, err := os.OpenFile(filepath.Join(m.Machine.Dir(), "engine"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	switch err := unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: int64(id % (1 << 62)), Len: 1}); {
	case errors.Is(err, unix.EAGAIN):
		return nil, lock.Close()
	case err != nil:
		return nil, errors.Join(err, lock.Close())
	}
	return &turn{lock}, nil
}

func (t *turn) end() { _ = t.lock.Close() }

// keeper holds descriptor 3 for as long as a command runs, and keeps it from the daemons that the command starts. It
// also gives up the agent's protection from the OOM killer.
const keeper = `echo 0 2>/dev/null >/proc/self/oom_score_adj; "$0" "$@" 3>&-; exit $?`

// unitVariables would have Podman take its containers for part of the agent's systemd unit.
var unitVariables = []string{"INVOCATION_ID", "NOTIFY_SOCKET", "LISTEN_FDS", "LISTEN_PID"}

// run returns a command's output. If ctx ends first, only a pull is interrupted: the others could leave half a container.
func (m *Mover) run(ctx context.Context, turn *turn, name string, args []string) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	var output [2]*os.File // not pipes, which would kill it with the agent
	for i := range output {
		fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
		if err != nil {
			return nil, os.NewSyscallError("memfd_create", err)
		}
		output[i] = os.NewFile(uintptr(fd), name)
		defer func() { _ = output[i].Close() }()
	}
	lock, err := unix.FcntlInt(turn.lock.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	cmd := exec.Command("/bin/sh", append([]string{"-c", keeper, name}, args...)...)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(pair string) bool {
		name, _, _ := strings.Cut(pair, "=")
		return slices.Contains(unitVariables, name)
	})
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = "/", output[0], output[1], []*os.File{os.NewFile(uintptr(lock), "turn")}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := m.Start(cmd); err != nil {
		return nil, err
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	select {
	case <-ctx.Done():
		if args[0] == "pull" {
			_ = unix.Kill(-cmd.Process.Pid, unix.SIGTERM) // fails if it has just ended
		}
		return nil, context.Cause(ctx)
	case err := <-ended:
		if err != nil {
			complaint, _ := content(output[1]) // err stands without it
			return nil, fmt.Errorf("%s %s: %w: %.400s", name, args[0], err, bytes.TrimSpace(complaint))
		}
		return content(output[0])
	}
}

func content(file *os.File) ([]byte, error) { return io.ReadAll(io.NewSectionReader(file, 0, 1<<62)) }
