package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/engine/containerd"
	"perch.example/perch/internal/runtime/salvage"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

const (
	sweepEvery = 2 * time.Second
	// sweepsAtOnce keeps the clearing up after a drain from starving the drain.
	sweepsAtOnce = 4
	// startEvery is how often a runtime is asked for a start that it has taken as needless.
	startEvery = 50 * time.Millisecond
)

func (m *Mover) poke() {
	select {
	case m.due <- struct{}{}:
	default:
	}
}

// Tend takes every note to its end, however often that fails, until ctx ends.
func (m *Mover) Tend(ctx context.Context) {
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	for said := ""; ; {
		if err := m.sweep(ctx); err == nil {
			said = ""
		} else if ctx.Err() == nil && err.Error() != said {
			said = err.Error()
			m.Logger.Warn("cannot clear up after a move of containers; still trying", "err", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-m.due:
		case <-ticker.C:
		}
	}
}

// ownNotes leaves out those of other clusters on this machine.
func (m *Mover) ownNotes() ([]*transit.Note, error) {
	all, err := m.notes.All()
	return slices.DeleteFunc(all, func(n *transit.Note) bool { return n.Machine != m.Machine.Dir() }), err
}

// sweep passes over a note whose task is busy.
func (m *Mover) sweep(ctx context.Context) error {
	all, err := m.ownNotes()
	failures := make([]error, len(all))
	var jobs errgroup.Group
	jobs.SetLimit(sweepsAtOnce)
	byTask := map[addr.ID][]int{}
	for i, n := range all {
		byTask[n.Task] = append(byTask[n.Task], i)
	}
	for _, notes := range byTask {
		jobs.Go(func() error {
			for _, i := range notes { // one by one, or the same note could take the task's turn from another at every sweep
				failures[i] = m.sweepOne(ctx, all[i])
			}
			return nil
		})
	}
	_ = jobs.Wait()
	limited, cancel := context.WithTimeout(ctx, enginePatience)
	defer cancel()
	return errors.Join(err, errors.Join(failures...), m.dropDrafts(), containerd.ReturnUnnoted(limited), m.sweepSalvage())
}

func (m *Mover) sweepSalvage() error {
	orphans, err := salvage.Machine.Sweep(time.Now())
	for _, path := range orphans {
		m.Logger.Warn("a container was deleted after an aborted cold move; in case that was a mistake, its files are kept for a week", "path", path)
	}
	return err
}

// dropDrafts removes those of checks that were cut short.
func (m *Mover) dropDrafts() error {
	drafts, failed := transit.Drafts.All()
	for _, n := range drafts {
		if n.Machine != m.Machine.Dir() {
			continue
		}
		turn, err := m.tryTurn(n.Task)
		if turn != nil {
			err = transit.Drafts.Remove(n)
			turn.end()
		}
		failed = errors.Join(failed, err)
	}
	return failed
}

func (m *Mover) sweepOne(ctx context.Context, n *transit.Note) error {
	turn, err := m.tryTurn(n.Task)
	if turn == nil {
		return err
	}
	defer turn.end()
	ctx, cancel := context.WithTimeout(ctx, enginePatience)
	defer cancel()
	return m.advanceNoted(ctx, turn, n.Token)
}

// advanceNoted reads the note again, since it may have changed before the turn came.
func (m *Mover) advanceNoted(ctx context.Context, turn *turn, token string) error {
	n, err := m.notes.Get(token)
	if n == nil {
		return err
	}
	return m.advance(ctx, turn, n)
}

// advance does what a note's stage calls for.
func (m *Mover) advance(ctx context.Context, turn *turn, n *transit.Note) error {
	engine := m.engine(n.Engine(), turn)
	switch {
	case n.Stage == transit.Restarting && n.Moving():
		return m.startAgain(ctx, engine, n)
	case n.Moving():
		return nil
	case n.Stage == transit.Gone:
		if _, early := m.discarding.Load(n.Token); early { // The mover would pass for another user of the volumes, which would stay.
			return nil
		}
		return m.remove(ctx, turn, n)
	case n.Stage == transit.Staying || n.Stage == transit.Restarting:
		return m.settle(ctx, engine, n)
	case n.Stage == transit.Barred:
	case n.Stage == transit.Resident:
		if runs, err := endOrphans(ctx, n); runs || err != nil {
			return err
		} else if later, err := wrapper.InNetworkAt(n.Namespace); len(later) > 0 || err != nil {
			return err
		} else if err := repin(n); err != nil {
			return err
		}
	default:
		task, err := m.Store.GetTask(ctx, n.Task)
		if err != nil && client.ReasonOf(err) != client.NotFound {
			return err
		} else if runsElsewhere(n, task) {
			return m.remove(ctx, turn, n)
		}
	}
	if exists, err := engine.Exists(ctx, n); exists || err != nil { // or else their owner has removed them
		return err
	}
	return m.forget(ctx, n)
}

// runsElsewhere reports whether a copy that was stopped in mid-move is certainly spare. Once the task has been lost, nothing
// says which side had the last word, or that the other's disk has survived.
func runsElsewhere(n *transit.Note, task client.Task) bool {
	return task.Epoch == n.Epoch && task.State == client.TaskRunning && task.Locator != n.Agent
}

func (m *Mover) startAgain(ctx context.Context, engine Engine, n *transit.Note) error {
	if anyToStart(n) {
		if err := m.start(ctx, engine, n); err != nil {
			return err
		}
	}
	return errors.Join(m.allocate(n, n.Allocated), m.settle(ctx, engine, n))
}

func (m *Mover) start(ctx context.Context, engine Engine, n *transit.Note) error {
	if n.Engine() == transit.Containerd {
		if err := containerd.GuardSnapshots(ctx, n); err != nil { // in case containerd was down at the abort
			return err
		}
	}
	if err := eachStopped(n, func(r *wrapper.Record) error { return r.FinishStop(ctx) }); err != nil { // which a dead agent began
		return err
	}
	if n.Engine() == transit.Containerd {
		if err := containerd.AwaitClients(ctx, n, &m.laggards); errors.Is(err, containerd.ErrClientBehind) {
			m.poke() // since that call has done the waiting
			return err
		} else if err != nil {
			m.Logger.Warn("cannot tell whether containerd's clients have heard of a stop", "task", n.Task, "err", err)
		}
	}
	if err := m.saveWithNamespace(n); err != nil {
		return err
	}
	for {
		if err := engine.Start(ctx, n); err != nil {
			if exists, unknown := engine.Exists(ctx, n); exists || unknown != nil {
				return err
			}
			return nil
		}
		// A runtime that has yet to hear of an exit finds nothing to start.
		err := eachStopped(n, func(r *wrapper.Record) error { return fmt.Errorf("container %s has not started again", r.ID) })
		if err == nil || !wait.For(ctx, startEvery) {
			return err
		} else if exists, err := engine.Exists(ctx, n); !exists {
			return err
		}
	}
}

// eachStopped visits the containers that have had the move's signal, and no start since.
func eachStopped(n *transit.Note, visit func(*wrapper.Record) error) error {
	return eachRecord(n, func(r *wrapper.Record) error {
		if n.Container(r.ID).Spared || !r.Stopping() {
			return nil
		}
		return visit(r)
	})
}

func stillStopping(n *transit.Note) bool {
	return slices.ContainsFunc(n.Containers, func(c transit.Container) bool {
		r, err := wrapper.Find(c.Ref)
		return err == nil && r.OutlivesSignal()
	})
}

func (m *Mover) settle(ctx context.Context, engine Engine, n *transit.Note) error {
	_ = eachRecord(n, (*wrapper.Record).OpenGate) // or else each later call reads the machine's notes, and finds it open
	if err := errors.Join(m.startOwed(ctx, engine, n), engine.Settle(ctx, n)); err != nil {
		return err
	} else if n.Namespace == "" {
		return m.notes.Remove(n)
	}
	n.Stage = transit.Resident
	return m.notes.Save(n)
}

// remove clears a copy away.
func (m *Mover) remove(ctx context.Context, turn *turn, n *transit.Note) error {
	if n.Stage != transit.Gone {
		n.Stage = transit.Gone
		if err := m.notes.Save(n); err != nil {
			return err
		}
	}
	if err := eachRecord(n, func(r *wrapper.Record) error { return r.End(ctx) }); err != nil {
		return err
	}
	if err := m.engine(n.Engine(), turn).Remove(ctx, n); err != nil {
		return err
	}
	if n.Engine() == transit.Kubelet {
		n.Stage = transit.Barred
		return m.notes.Save(n)
	}
	return errors.Join(eachRecord(n, (*wrapper.Record).Forget), m.forget(ctx, n))
}

func (m *Mover) forget(ctx context.Context, n *transit.Note) error {
	if err := m.removeNamespace(ctx, n); err != nil {
		return err
	}
	return m.notes.Remove(n)
}

func eachRecord(n *transit.Note, visit func(*wrapper.Record) error) (failed error) {
	for _, c := range n.Containers {
		r, err := wrapper.Find(c.Ref)
		if err == nil {
			failed = errors.Join(failed, visit(r))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return failed
}

// endOrphans ends the containers whose stand-ins were killed, which containerd lists as stopped. It reports whether
// any other runs.
func endOrphans(ctx context.Context, n *transit.Note) (runs bool, err error) {
	err = eachRecord(n, func(r *wrapper.Record) error {
		if r.Orphaned() {
			return r.End(ctx)
		}
		runs = runs || r.StandIn() != 0
		return nil
	})
	return runs, err
}
