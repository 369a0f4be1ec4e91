package criu

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/moby/sys/signal"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/mover"
)

// This file has the cold moves of containers. The annotations of those that have no engine stand for an engine's labels.

const stopSignalKey = "org.opencontainers.image.stopSignal"

// Assess implements Assessor.
func (c *Container) Assess(_ context.Context, _ []Tree, report *mover.Report) error {
	for _, m := range c.members {
		if err := m.checkNoTerminal(); err != nil {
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
	report.Cold, report.ColdPolicy, report.StopTimeout = true, mover.ColdPolicy(facts.ColdPolicy()), facts.StopTimeout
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

// Stop implements Stopper. The supervisor is in the task's network namespace, and starts the containers there if the move aborts.
func (c *Container) Stop(ctx context.Context, t mover.Task) error {
	if c.members[0].record != nil { // whose engine has stopped them, and would start them
		return nil
	}
	if err := cmp.Or(c.each((*member).checkRuns), checkNoStranger(t, c.found)); err != nil {
		return err
	}
	ctx = context.WithoutCancel(ctx)
	for i, m := range c.members {
		m.home = filepath.Join(c.bundles(), fmt.Sprint(i))
	}
	c.root.Store(0) // since its end is not the task's
	return c.each(func(m *member) error {
		sig, timeout, err := m.stopping()
		if err != nil {
			return err
		}
		if err := cmp.Or(m.signal(ctx, sig, timeout), m.end(ctx)); err != nil {
			return err
		}
		m.ours, m.root = false, 0
		return m.adopt(m.bundle)
	})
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
