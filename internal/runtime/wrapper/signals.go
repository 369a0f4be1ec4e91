package wrapper

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/transit"
)

// A signal that reached a container after its last round would end with the old copy. So a live move holds signals back from
// just before its freeze: each is sent if the move aborts, and fails if that commits. Whoever sends one has a shared lock.

const (
	signalsHeldName, signallingName = "signals-held", "signalling"
	signalPoll                      = 2 * time.Millisecond
)

// HoldSignals returns once none is on its way. It lasts for as long as the container's note is of a move that is open.
func (r *Record) HoldSignals(ctx context.Context) error {
	if err := os.WriteFile(r.path(signalsHeldName), nil, 0o600); err != nil {
		return err
	}
	for {
		lock, err := r.lockSignals(unix.LOCK_EX | unix.LOCK_NB)
		if err == nil {
			return lock.Close()
		}
		if !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
		if !wait.For(ctx, signalPoll) {
			return context.Cause(ctx)
		}
	}
}

// PassSignals undoes an earlier move's HoldSignals, so that it does not last through the next one's copy.
func (r *Record) PassSignals() error { return os.RemoveAll(r.path(signalsHeldName)) }

func (r *Record) lockSignals(how int) (*os.File, error) {
	lock, err := os.OpenFile(r.path(signallingName), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), how); err != nil {
		return nil, errors.Join(os.NewSyscallError("flock", err), lock.Close())
	}
	return lock, nil
}

// signalsSoftly reports whether a call would send another signal than SIGKILL, which ends a copy whether or not it is frozen.
func (c call) signalsSoftly() bool {
	return c.verb == "kill" && !slices.Contains([]string{"0", "9", "KILL", "SIGKILL"}, strings.ToUpper(c.operand(1)))
}

// signal becomes runc once the container is sure to get its signal.
func (c call) signal(r *Record) error {
	for began := time.Now(); time.Since(began) < arrivalPatience; time.Sleep(signalPoll) {
		lock, err := r.lockSignals(unix.LOCK_SH)
		if err != nil {
			return fmt.Errorf("the container has gone: %w", err)
		}
		held, err := r.holdsSignals()
		if err != nil {
			return err
		}
		if !held {
			if _, err := unix.FcntlInt(lock.Fd(), unix.F_SETFD, 0); err != nil { // so that runc keeps the lock
				return os.NewSyscallError("fcntl", err)
			}
			return errors.Join(c.become(r), lock.Close())
		}
		_ = lock.Close()
	}
	return errors.New("the container is frozen for a move, and has got no signal")
}

// holdsSignals fails if the container has left.
func (r *Record) holdsSignals() (bool, error) {
	if !r.has(signalsHeldName) {
		return false, nil
	}
	n, err := transit.Machine.Of(r.Ref)
	if n == nil {
		return false, err
	}
	if n.Stage == transit.Gone {
		return false, fmt.Errorf("the container has moved to another machine, as task %v, and has got no signal", n.Task)
	}
	return n.Stage == transit.Leaving && n.Moving(), nil
}
