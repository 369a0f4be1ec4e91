package supervisor

import (
	"context"
	"fmt"
	"io"
	"os"

	"perch.example/perch/mover"
)

// steps runs a workload's steps for the agent.
type steps struct{ *supervisor }

func (s steps) do(t mover.Task, step func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.Namespace != "" {
		s.Task.Namespace = t.Namespace // a target's supervisor starts before its name for that is known
	}
	return step()
}

func (s steps) PrepareCheckpoint(ctx context.Context, t mover.Task, preface io.Writer) error {
	return s.do(t, func() error {
		if _, err := fmt.Fprintln(preface, s.Kind); err != nil {
			return err
		}
		return s.workload.PrepareCheckpoint(ctx, t, preface)
	})
}

func (s steps) Checkpoint(ctx context.Context, t mover.Task, state io.Writer) error {
	return s.do(t, func() error { return s.workload.Checkpoint(ctx, t, state) })
}

func (s steps) PrepareRestore(ctx context.Context, t mover.Task, preface io.Reader) error {
	return s.do(t, func() error { return s.workload.PrepareRestore(ctx, t, preface) })
}

func (s steps) Restore(ctx context.Context, t mover.Task, state io.Reader) error {
	return s.do(t, func() error { return s.workload.Restore(ctx, t, state) })
}

func (s steps) Resume(ctx context.Context, t mover.Task) error {
	s.mu.Lock()
	err := s.workload.Resume(ctx, t)
	if err == nil && s.workload.Root() == 0 { // a container that stays with its own parent
		s.leave()
	}
	go func() {
		defer s.mu.Unlock()
		if err := s.workload.Tidy(); err != nil {
			fmt.Fprintln(os.Stderr, "perch: after a move:", err)
		}
	}()
	return err
}

func (s steps) Discard(ctx context.Context, t mover.Task) error {
	return s.do(t, func() error {
		defer s.leave()
		return s.workload.Discard(ctx, t)
	})
}

// leave ends the supervisor, and frees its socket's name at once for the task's next one.
func (s *supervisor) leave() {
	s.discard.Do(func() {
		_ = os.Remove(socketPath(s.Task.Dir, s.Task.ID)) // or the next one replaces it
		close(s.discarded)
	})
}
