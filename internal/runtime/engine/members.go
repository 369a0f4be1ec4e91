package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
	"perch.example/perch/mover"
)

// A note lists its containers once, by id. This file deals with those that come, go or take an id meanwhile.

func spareAll(n *transit.Note, spared bool) {
	for i := range n.Containers {
		n.Containers[i].Spared = spared
	}
}

// anyToStart reports whether an engine's Start has work to do.
func anyToStart(n *transit.Note) bool {
	return slices.ContainsFunc(n.Containers, func(c transit.Container) bool { return !c.Spared && !c.Pause })
}

// checkMembers fails unless those that run in a task's namespace are still its note's.
func checkMembers(n *transit.Note, t mover.Task) error {
	running, err := wrapper.InNetwork(t.NetNS)
	if err != nil {
		return err
	}
	for _, c := range n.Containers {
		if !slices.ContainsFunc(running, func(r *wrapper.Record) bool { return r.Ref == c.Ref }) {
			return fmt.Errorf("container %s no longer runs", c.ID)
		}
	}
	if len(running) > len(n.Containers) {
		return errors.New("a container has joined the task during its move")
	}
	return nil
}

// checkIDsFree fails if another container, or another arrival, has one of an arriving note's ids. The note has been
// saved, and keeps any other from starting. So once this has passed, whatever has such an id is the note's to end.
func (m *Mover) checkIDsFree(ctx context.Context, n *transit.Note) error {
	if n.Engine() == transit.Kubelet { // whose containers wait already, under ids that are never used again
		return nil
	}
	all, _ := m.notes.All() // the wrapper starts nothing beside a note that cannot be read
	for _, c := range n.Containers {
		if slices.ContainsFunc(all, func(other *transit.Note) bool { return other.Token != n.Token && other.Governs(c.Ref) }) {
			return fmt.Errorf("another move has a container %s on the target", c.ID)
		}
	}
	return eachRecord(n, func(r *wrapper.Record) error {
		if r.Exists(ctx) {
			return fmt.Errorf("the target already has a container %s", r.ID)
		}
		return nil
	})
}

// startOwed makes the starts that were refused during a move which has aborted. Like them, it is tried once.
func (m *Mover) startOwed(ctx context.Context, engine Engine, n *transit.Note) error {
	for i, c := range n.Containers {
		n.Containers[i].Spared = !m.notes.Owed(n, c)
	}
	if !anyToStart(n) {
		return nil
	}
	return errors.Join(engine.Start(ctx, n), m.notes.ClearOwed(n))
}
