package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

// discardTries is how many movers may die in one Discard. The agent gives that step only once.
const discardTries = 3

// A dispatcher gives each step to its task's mover, and starts one if the step needs that. It keeps nothing that the
// agent's next process needs.
type dispatcher struct {
	movers pool

	mu    sync.Mutex
	turns map[string]chan struct{} // by token: closed when the copy's present call has ended
}

// absent reports whether a call failed because nothing listens at its socket.
func absent(err error) bool { return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ECONNREFUSED) }

// inTurn runs one call for a copy at a time, since a mover that ends after a check would cut the next call off.
func (d *dispatcher) inTurn(ctx context.Context, t mover.Task, call func() error) error {
	ended := make(chan struct{})
	for before := d.takeTurn(t.Token, ended); before != nil; before = d.takeTurn(t.Token, ended) {
		select {
		case <-before:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.turns, t.Token)
		close(ended)
	}()
	return watched(moverPath(t), call)
}

// takeTurn returns nil if it has, and otherwise what to wait for.
func (d *dispatcher) takeTurn(token string, ended chan struct{}) (before <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if other := d.turns[token]; other != nil {
		return other
	}
	if d.turns == nil {
		d.turns = map[string]chan struct{}{}
	}
	d.turns[token] = ended
	return nil
}

func moverOf(t mover.Task) mover.Mover { return mover.Socket(moverPath(t)) }

// call runs a step at the task's mover, which it starts if there is none. absent holds for its error if the task is
// neither a container nor a supervisor's.
func (d *dispatcher) call(ctx context.Context, why purpose, t mover.Task, step func(mover.Mover) error) error {
	err := step(moverOf(t))
	if !absent(err) || t.Container == "" && !hasLink(t) {
		return err
	}
	return d.callNew(ctx, why, t, step)
}

// callNew gives a task a mover for a step.
func (d *dispatcher) callNew(ctx context.Context, why purpose, t mover.Task, step func(mover.Mover) error) error {
	spec := moverSpec{Kind: containerKind, Task: t, Socket: moverPath(t)}
	link, err := dialLink(t)
	if err != nil && (!absent(err) || t.Container == "" && hasLink(t)) { // only a container outlives its supervisor
		return err
	}
	if err == nil {
		defer link.close()
		spec.Supervised = true
		if spec.Kind, err = ask[kind](link, "Kind", none{}); err != nil {
			return err
		}
	}
	// Neither failure may pass for a task that has no mover, and so nothing to resume.
	if err := d.movers.assign(ctx, why, spec, link); err != nil {
		return fmt.Errorf("%w: start it: %s", mover.ErrUnreachable, err.Error())
	}
	if err := step(mover.Socket(spec.Socket)); !absent(err) {
		return err
	}
	return fmt.Errorf("%w: it has ended as soon as it began", mover.ErrUnreachable)
}

var errUnsupervised = mover.Obstacle{
	Reason: "CRIU moves runc containers, and programs that `perch run` started once the machine had this mover", EvenCold: true,
}

// Check implements mover.Checker.
func (d *dispatcher) Check(ctx context.Context, t mover.Task) (report mover.Report, err error) {
	err = d.inTurn(ctx, t, func() error {
		died, path := false, moverPath(t)
		err := d.call(ctx, toCheck, t, func(m mover.Mover) (err error) {
			report, err = mover.Check(ctx, m, t)
			died = died || errors.Is(err, unix.ECONNREFUSED)
			return err
		})
		if died && !hasLink(t) && !exists(path) { // Resume must still find that out, and no supervisor remembers
			err = errors.Join(err, unix.Mknod(path, unix.S_IFSOCK|unix.S_ISVTX|0o600, 0))
		}
		return err
	})
	if absent(err) {
		return mover.Report{Obstacles: []mover.Obstacle{errUnsupervised}}, nil
	}
	return report, err
}

// PrepareCheckpoint implements mover.Mover.
func (d *dispatcher) PrepareCheckpoint(ctx context.Context, t mover.Task, preface io.Writer) error {
	err := d.inTurn(ctx, t, func() error {
		return d.call(ctx, toMove, t, func(m mover.Mover) error { return m.PrepareCheckpoint(ctx, t, preface) })
	})
	if absent(err) {
		return errUnsupervised
	}
	return err
}

// Checkpoint implements mover.Mover.
func (d *dispatcher) Checkpoint(ctx context.Context, t mover.Task, state io.Writer) error {
	return d.inTurn(ctx, t, func() error {
		return d.call(ctx, toMove, t, func(m mover.Mover) error { return m.Checkpoint(ctx, t, state) }) // a new mover says that it was not prepared
	})
}

// PrepareRestore implements mover.Mover. The task has its network namespace, and its supervisor if it needs one.
func (d *dispatcher) PrepareRestore(ctx context.Context, t mover.Task, preface io.Reader) error {
	return d.inTurn(ctx, t, func() error {
		return d.callNew(ctx, toMove, t, func(m mover.Mover) error { return m.PrepareRestore(ctx, t, preface) })
	})
}

// Restore implements mover.Mover.
func (d *dispatcher) Restore(ctx context.Context, t mover.Task, state io.Reader) error {
	return d.inTurn(ctx, t, func() error { return moverOf(t).Restore(ctx, t, state) })
}

// Resume implements mover.Mover.
func (d *dispatcher) Resume(ctx context.Context, t mover.Task) error {
	err := d.resume(ctx, t)
	if !isOverdue(err) {
		return err
	}
	// Its mover has been killed, and the agent does not repeat a step that is late.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), resumePatience)
	defer cancel()
	return d.resume(ctx, t)
}

func (d *dispatcher) resume(ctx context.Context, t mover.Task) error {
	return d.inTurn(ctx, t, func() error {
		resume := func(m mover.Mover) error { return m.Resume(ctx, t) }
		err := resume(moverOf(t))
		// Only a mover that died leaves its socket, and it may have left its task stopped.
		if errors.Is(err, unix.ECONNREFUSED) {
			err = d.call(ctx, toFinish, t, resume)
		}
		if absent(err) { // nothing of ours has stopped the task, or else its supervisor has died too, which loses it
			return nil
		}
		return err
	})
}

// Discard implements mover.Mover.
func (d *dispatcher) Discard(ctx context.Context, t mover.Task) error {
	restored, err := os.ReadFile(containerNote(t))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	t.Container = cmp.Or(t.Container, string(restored)) // for a new mover, if the supervisor has died
	return d.inTurn(ctx, t, func() (err error) {
		for range discardTries {
			if err = d.discardOnce(ctx, t); absent(err) || !errors.Is(err, mover.ErrUnreachable) || ctx.Err() != nil {
				break
			}
		}
		if err != nil && !absent(err) {
			return err
		}
		return removeSockets(t)
	})
}

func (d *dispatcher) discardOnce(ctx context.Context, t mover.Task) error {
	discard := func(m mover.Mover) error { return m.Discard(ctx, t) }
	if t.Container != "" {
		return d.call(ctx, toFinish, t, discard)
	}
	if err := discard(moverOf(t)); !absent(err) {
		return err
	}
	// A new mover would know nothing that the supervisor does not.
	link, err := dialLink(t)
	if err == nil {
		defer context.AfterFunc(ctx, link.close)()
		defer link.close()
		err = errors.Join(link.await("Terminate"), link.tell("Leave", none{}))
	}
	if errors.Is(err, errSupervisorSilent) && !listens(linkPath(t)) { // it has ended with its program
		return nil
	}
	return err
}

func removeSockets(t mover.Task) error {
	if t.Token == "" {
		return os.RemoveAll(SocketPath(t))
	}
	return errors.Join(os.RemoveAll(SocketPath(t)), os.RemoveAll(linkPath(t)), os.RemoveAll(supervisedMoverPath(t)))
}
