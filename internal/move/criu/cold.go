package criu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/moby/sys/signal"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/mover"
)

// This file has the cold moves of containers. The annotations of those that have no engine stand for an engine's labels.

const stopSignalKey = "org.opencontainers.image.stopSignal"

// Assess implements Assessor.
func (c *Container) Assess(_ context.Context, trees []Tree, report *mover.Report) error {
	for _, tree := range trees {
		if err := c.member(tree).checkTerminal(tree); err != nil {
			report.Obstacles = slices.Insert(report.Obstacles, 0, withRemedy(err, ""))
		}
	}
	var facts transit.Facts
	for _, m := range c.members {
		if m.record != nil {
			return nil
		}
		_, timeout, err := m.stopping()
		if err != nil {
			return err
		}
		facts.Labels, facts.StopTimeout = append(facts.Labels, m.Config.Annotations), max(facts.StopTimeout, timeout)
	}
	facts.AddPolicies(report)
	return nil
}

func (m *member) stopping() (unix.Signal, time.Duration, error) {
	sig, err := signal.ParseSignal(cmp.Or(m.Config.Annotations[stopSignalKey], "TERM"))
	if err != nil {
		return 0, 0, fmt.Errorf("%s: %w", stopSignalKey, err)
	}
	timeout, err := transit.StopTimeout(m.Config.Annotations)
	return sig, timeout, err
}

// Stop implements Stopper. The parent is in the task's network namespace, and starts the containers there if the move aborts.
func (c *Container) Stop(ctx context.Context, t mover.Task) error {
	if c.members[0].record != nil { // whose engine has stopped them, and would start them
		return nil
	}
	if _, err := c.parentPID(); err != nil {
		return err
	}
	if err := c.each((*member).checkRuns); err != nil {
		return err
	}
	if err := checkNoStranger(t, c.found); err != nil {
		return err
	}
	var note []stoppingMember
	for _, m := range c.members {
		note = append(note, stoppingMember{Bundle: m.bundle, Root: m.root})
	}
	if err := writeNote(c.notePath(stoppingNoteName), note); err != nil {
		return err
	}
	return c.stop(context.WithoutCancel(ctx), c.members)
}

// stoppingNoteName names the note that has a stoppingMember for each container, from its stop until the move's end.
const stoppingNoteName = "stopping"

// A stoppingMember has what the next mover needs to start a container that runc may have forgotten.
type stoppingMember struct {
	Bundle bundle
	Root   int
}

// stop ends some of the members, and leaves them due.
func (c *Container) stop(ctx context.Context, members []*member) error {
	if slices.Contains(members, c.members[0]) {
		if err := c.parent.SetRoot(0); err != nil { // since its end is not the task's
			return err
		}
	}
	var jobs errgroup.Group
	for _, m := range members {
		m.home = filepath.Join(c.bundles(), fmt.Sprint(slices.Index(c.members, m)))
		jobs.Go(func() error {
			sig, timeout, err := m.stopping()
			if err != nil {
				return err
			}
			unsignalled := m.signal(ctx, sig, timeout)
			stamp.At("source: signalled")
			if err := errors.Join(unsignalled, m.end(ctx)); err != nil {
				return err
			}
			stamp.At("source: deleted")
			m.ours, m.root = false, 0
			return c.adopt(m, m.bundle)
		})
	}
	return jobs.Wait()
}

// recoverStop finishes a dead mover's Stop, and finds the containers that it had already made again. One that was still
// stopping gets its signal once more, since nothing says whether it had the first.
func (c *Container) recoverStop(ctx context.Context, note []stoppingMember) error {
	if _, err := c.parentPID(); err != nil {
		return err
	}
	var unfinished []*member
	c.members = nil
	for _, noted := range note {
		m := &member{bundle: noted.Bundle, runtime: runc.Default}
		c.members = append(c.members, m)
		state, unknown := m.runtime.Client().State(ctx, m.ID)
		if unknown != nil && !isUnknownToRunc(unknown) {
			return unknown
		}
		m.ours = unknown == nil
		if unknown != nil || state.Status == "stopped" || state.Pid == noted.Root {
			unfinished = append(unfinished, m)
			continue
		}
		m.created = state.Status == "created"
		if err := c.tookChild(m, state.Pid); err != nil {
			return err
		}
	}
	return c.stop(context.WithoutCancel(ctx), unfinished)
}

// checkRuns fails if the container has ended by itself. Its work is then done, and must not be done again.
func (m *member) checkRuns() error {
	state, err := m.runtime.Client().State(context.Background(), m.ID)
	if err == nil && (state.Status != "running" || state.Pid != m.root) {
		return fmt.Errorf("container %s no longer runs", m.ID)
	}
	return err
}

// Load implements Loader. runc does all that can fail, and leaves each first process waiting to execute its program.
func (c *Container) Load(context.Context, mover.Task) error { return c.each(c.create) }
