package wrapper

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/transit"
)

// A call that changed a container after its last round would act on a copy that is thrown away. So each container has a
// gate, which a move closes on both machines just before the freeze. Every call that is not known to be harmless waits
// there. It goes on if this machine's copy stays, and fails if the other's does.
//
// A call holds a shared lock while it passes, and runc inherits that lock.

const (
	// Release 0.7 has these two names, for a gate that held only signals.
	gateClosedName, gateLockName = "signals-held", "signalling"
	// gateHolderFormat has a process's id and start time.
	gateHolderFormat = "held by %d since %d\n"
	// callersName is a directory with the process id of each runtime whose signal has met the closed gate.
	callersName = "callers"

	gatePoll = 2 * time.Millisecond
	// callersTimeout is how long a copy that has left is kept for those runtimes. It is longer than a usual `podman stop` takes
	// to give up, and less than the agent gives a Discard. A daemon never exits.
	callersTimeout = 20 * time.Second
)

// harmlessVerbs change no container, and so need not pass its gate.
var harmlessVerbs = []string{"state", "ps", "events"}

func (c call) needsGate(r *Record) bool {
	switch {
	case slices.Contains(harmlessVerbs, c.verb):
		return false
	case c.verb == "kill":
		return c.signal() != 0
	case c.verb == "exec":
		return r.Pod == nil // A pod's exec passes its sandbox's gate, which probes over the network share.
	}
	return true
}

// CloseGate returns once no call is passing. The gate stays closed for as long as the container's note is of an open move.
func (r *Record) CloseGate(ctx context.Context) error { return r.closeGate(ctx, nil) }

// CloseGateFor is CloseGate, but the gate opens by itself after a time, even if the agent has died.
func (r *Record) CloseGateFor(ctx context.Context, lapse time.Duration) error {
	return r.closeGate(ctx, strconv.AppendInt(nil, int64(monotonic()+lapse), 10))
}

// CloseGateWhileAlive is CloseGate for a move that cannot commit without this process. If the process dies, the gate is open
// whenever the container runs. It stays closed for a frozen container, which a failed health check would otherwise kill.
func (r *Record) CloseGateWhileAlive(ctx context.Context) error {
	started, err := ownStartTime()
	if err != nil {
		return err
	}
	return r.closeGate(ctx, fmt.Appendf(nil, gateHolderFormat, os.Getpid(), started))
}

var ownStartTime = sync.OnceValues(func() (uint64, error) { return startTime(os.Getpid()) })

// MakeGateFirm keeps a closed gate from opening by itself. Unlike CloseGate it does not wait, since no call can be passing.
func (r *Record) MakeGateFirm() error { return os.WriteFile(r.path(gateClosedName), nil, 0o600) }

// isGateClosed reads the gate's file. That is empty if the gate is firm. Otherwise it has the time at which the gate lapses,
// by the machine's monotonic clock, or the process that holds it.
func (r *Record) isGateClosed() bool {
	text, err := os.ReadFile(r.path(gateClosedName))
	if err != nil {
		return r.has(gateClosedName)
	}
	var holder int
	var started uint64
	if _, err := fmt.Sscanf(string(text), gateHolderFormat, &holder, &started); err == nil {
		if !hasDied(holder, started) || !r.isRunning() {
			return true
		}
		last, err := os.ReadFile(r.path(gateClosedName)) // The holder may have made the gate firm just before it died.
		return err != nil || !bytes.Equal(last, text)
	}
	until, err := strconv.ParseInt(string(text), 10, 64)
	return err != nil || monotonic() < time.Duration(until)
}

// hasDied reports whether the process that started at a time has certainly ended.
func hasDied(pid int, started uint64) bool {
	stat, err := statOf(pid)
	if err != nil {
		return hasEnded(err)
	}
	return stat.Starttime != started || stat.State == "Z"
}

// isRunning reports whether the container is certainly neither frozen nor stopped.
func (r *Record) isRunning() bool {
	stat, err := statOf(r.Root())
	if err != nil || stat.State == "T" || stat.State == "t" {
		return false
	}
	state, err := r.Runtime.State(context.Background(), r.ID)
	return err == nil && state.Status == "running"
}

func (r *Record) closeGate(ctx context.Context, terms []byte) error {
	if err := os.WriteFile(r.path(gateClosedName), terms, 0o600); err != nil {
		return err
	}
	for {
		lock, err := r.lockGate(unix.LOCK_EX | unix.LOCK_NB)
		if err == nil {
			return lock.Close()
		}
		if !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
		if !wait.For(ctx, gatePoll) {
			return fmt.Errorf("a command of its runtime is still acting on container %s: %w", r.ID, context.Cause(ctx))
		}
	}
}

// OpenGate undoes CloseGate.
func (r *Record) OpenGate() error { return os.RemoveAll(r.path(gateClosedName)) }

// ResetGate begins a move. It opens the gate for the copy, and forgets the calls that earlier moves met.
func (r *Record) ResetGate() (failed error) {
	for _, name := range []string{gateClosedName, callersName, stopAskedName, updatedName} {
		failed = errors.Join(failed, os.RemoveAll(r.path(name)))
	}
	return failed
}

func (r *Record) lockGate(how int) (*os.File, error) {
	lock, err := os.OpenFile(r.path(gateLockName), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), how); err != nil {
		return nil, errors.Join(os.NewSyscallError("flock", err), lock.Close())
	}
	return lock, nil
}

// passGate returns once the call is sure to act on the copy that lives. The caller must keep the lock, which may
// be nil, open until it has acted.
func (c call) passGate(r *Record) (*os.File, error) {
	for began := time.Now(); time.Since(began) < arrivalPatience; time.Sleep(gatePoll) {
		lock, err := r.lockGate(unix.LOCK_SH)
		if err != nil && !r.has(gateClosedName) { // The record has just gone, or /run is full. Neither must prevent a delete.
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		closed, err := c.findsGateClosed(r)
		if err == nil && !closed {
			_, err = unix.FcntlInt(lock.Fd(), unix.F_SETFD, 0) // so that runc keeps the lock
			return lock, os.NewSyscallError("fcntl", err)
		}
		_ = lock.Close()
		if err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("the container is frozen for a move, so its %s has had no effect", c.verb)
}

// findsGateClosed fails if the container runs on another machine.
func (c call) findsGateClosed(r *Record) (bool, error) {
	if !r.isGateClosed() || !r.lives() { // runc answers for a copy that has ended, in the words that runtimes know.
		return false, nil
	}
	n, err := transit.Machine.Of(r.Ref)
	if n == nil {
		return false, err
	}
	isOpenMove := n.Moving() && n.Stage != transit.Restarting
	if !isOpenMove && n.Stage != transit.Gone {
		return false, nil
	}
	if c.verb == "kill" {
		_ = os.MkdirAll(r.path(callersName+"/"+strconv.Itoa(os.Getppid())), 0o700) // The call fails all the same.
	}
	if n.Stage == transit.Leaving && r.Pod == nil && c.asksForStop(r) && c.signal() != unix.SIGKILL {
		_ = os.WriteFile(r.path(stopAskedName), nil, 0o600) // The mover aborts the move if it still can.
	}
	if n.Stage == transit.Gone {
		return false, fmt.Errorf("the container runs on another machine, as task %v, so its %s has had no effect", n.Task, c.verb)
	}
	return true, nil
}

// lives reports whether the container's first process or its stand-in may still exist.
func (r *Record) lives() bool {
	root := r.Root()
	return r.StandIn() != 0 || root != 0 && unix.Kill(root, 0) == nil
}

// AwaitCallers comes before a copy that has left is killed. `podman stop` ignores the failure of its signal, and
// succeeds if the container then ends. So the copy must outlast the commands that the gate has refused.
func (r *Record) AwaitCallers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callersTimeout)
	defer cancel()
	runs := func(caller os.DirEntry) bool {
		pid, _ := strconv.Atoi(caller.Name())
		stat, err := statOf(pid)
		return err == nil && stat.State != "Z"
	}
	for {
		callers, _ := os.ReadDir(r.path(callersName)) // Most containers have had none.
		if !slices.ContainsFunc(callers, runs) || !wait.For(ctx, gatePoll) {
			return
		}
	}
}
