package supervisor

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/mover"
)

// resumePatience is less than the time that the agent gives the step, after which the task would be lost.
const resumePatience = 20 * time.Second

var (
	errEnding = errors.New("the program is ending")
	errBehind = errors.New("the dump of an aborted move is still running")
)

// rest keeps the supervisor to few threads, since they take process ids. hurry lets a move spread its work.
func rest()  { runtime.GOMAXPROCS(2) }
func hurry() { runtime.GOMAXPROCS(max(2, min(runtime.NumCPU(), 8))) }

// steps runs a workload's steps for the agent.
type steps struct{ *supervisor }

func (s steps) do(step func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return step()
}

// lasting returns the task with a namespace that stays open, for work that may outlast its step.
func (s steps) lasting(t mover.Task) (_ mover.Task, err error) {
	if s.namespace == nil && t.NetNS != nil {
		s.namespace, err = duplicate(t.NetNS)
	}
	return t.In(s.namespace), err
}

// Check implements mover.Checker.
func (s steps) Check(ctx context.Context, t mover.Task) (report mover.Report, err error) {
	if s.behind() {
		return report, errBehind
	}
	err = s.do(func() (err error) {
		if !s.moving && !s.held && s.Kind == containerKind && s.workload.Root() == 0 { // it was started only for this
			defer s.leave()
		}
		report, err = s.workload.Check(ctx, t)
		return err
	})
	return report, err
}

func (s steps) PrepareCheckpoint(ctx context.Context, t mover.Task, preface io.Writer) error {
	if s.behind() {
		return errBehind
	}
	return s.do(func() error {
		s.moving, s.cold = true, t.Cold
		hurry()
		if s.rootEnded || errors.Is(s.mail.obstacle(), errEnding) {
			return errEnding
		}
		network, err := s.workload.Network(t)
		if err != nil {
			return err
		}
		head := string(s.Kind)
		if s.Privileged {
			head += privileged
		}
		if network.Device != netns.DefaultDevice {
			head += deviceMark + network.Device
		}
		if _, err := fmt.Fprintln(preface, formatMark+head); err != nil {
			return err
		}
		if err := json.NewEncoder(preface).Encode(network.Settings); err != nil {
			return err
		}
		return s.passingSignals(ctx, func(ctx context.Context) error { return s.workload.PrepareCheckpoint(ctx, t, preface) })
	})
}

func (s steps) behind() bool { return s.late != nil && !isClosed(s.late) }

// await runs a step after any that is late, and leaves it to be late itself if ctx ends first.
func (s steps) await(ctx context.Context, step func() error) (ended bool, err error) {
	before, done, result := s.late, make(chan struct{}), make(chan error, 1)
	s.late = done
	go func() {
		defer close(done)
		if before != nil {
			<-before
		}
		result <- step()
	}()
	select {
	case <-done:
		return true, <-result
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
}

// Checkpoint returns once it is cancelled, though a dump cannot be interrupted.
func (s steps) Checkpoint(ctx context.Context, t mover.Task, state io.Writer) error {
	t, err := s.lasting(t)
	if err == nil {
		_, err = s.await(ctx, func() error { return s.checkpoint(ctx, t, state) })
	}
	return err
}

func (s steps) checkpoint(ctx context.Context, t mover.Task, state io.Writer) error {
	return s.do(func() error {
		if s.rootEnded {
			return errEnding
		} else if err := cmp.Or(context.Cause(ctx), s.mail.obstacle()); err != nil {
			return err
		}
		s.held = true
		if err := s.workload.Checkpoint(ctx, t, state); err != nil || t.Cold {
			return err
		}
		return s.mail.obstacle()
	})
}

func (s steps) PrepareRestore(ctx context.Context, t mover.Task, preface io.Reader) error {
	return s.do(func() error {
		s.held = true
		hurry()
		var network criu.Settings
		rest := bufio.NewReader(preface)
		line, err := rest.ReadBytes('\n')
		if err := cmp.Or(err, json.Unmarshal(line, &network)); err != nil {
			return fmt.Errorf("read the task's network settings: %w", err)
		}
		if err := network.Apply(); err != nil {
			return err
		}
		return s.workload.PrepareRestore(ctx, t, rest)
	})
}

func (s steps) Restore(ctx context.Context, t mover.Task, state io.Reader) error {
	return s.do(func() error {
		err := s.workload.Restore(ctx, t, state)
		s.unrestored = err != nil
		return err
	})
}

// Resume does not fail for a dump that outlasts it. The program then runs as soon as that has ended.
func (s steps) Resume(ctx context.Context, t mover.Task) error {
	if !s.behind() {
		return s.resume(ctx, t)
	}
	patience, cancel := context.WithTimeout(ctx, resumePatience)
	defer cancel()
	ended, err := s.await(patience, func() error {
		err := s.resume(context.WithoutCancel(ctx), t.In(s.namespace))
		if err != nil { // of which the agent may never hear
			fmt.Fprintln(os.Stderr, "perch: after an aborted move:", err)
		}
		return err
	})
	if !ended {
		return nil
	}
	return err
}

func (s steps) resume(ctx context.Context, t mover.Task) error {
	s.mu.Lock()
	err := s.workload.Resume(ctx, t)
	s.held = s.held && err != nil
	s.mail.wake()
	if err == nil && s.workload.Root() == 0 { // a container that stays with its own parent
		s.leave()
	}
	go func() {
		defer s.mu.Unlock()
		defer rest()
		if err := s.workload.Tidy(); err != nil {
			fmt.Fprintln(os.Stderr, "perch: after a move:", err)
		}
	}()
	return err
}

// Discard kills a copy that a move holds, since another may be running. One that still runs has been deleted or fenced,
// and gets time to save its work.
func (s steps) Discard(ctx context.Context, t mover.Task) error {
	s.mu.Lock()
	running, ours := !s.held && !isClosed(s.discarded), s.workload.Root() != 0
	if c, ok := s.workload.Workload().(*criu.Container); ok && running && !ours {
		c.Terminate(ctx, t, StopGrace)
	}
	s.mu.Unlock()
	if running && ours {
		select {
		case s.stop <- struct{}{}:
		default:
		}
		select {
		case <-s.over:
		case <-time.After(2 * StopGrace): // even SIGKILL waits for some calls
		}
	}
	return s.do(func() error {
		defer s.leave()
		return s.discardWorkload(ctx, t)
	})
}

func (s *supervisor) discardWorkload(ctx context.Context, t mover.Task) error {
	if s.unrestored { // the agent calls that a loss, but no such move commits
		t.Fate = mover.Abandoned
	}
	return s.workload.Discard(ctx, t)
}

// leave ends the supervisor, and frees its socket's name at once for the task's next one.
func (s *supervisor) leave() {
	s.discard.Do(func() {
		_ = os.RemoveAll(SocketPath(s.Task)) // or the next one replaces it
		close(s.discarded)
	})
}
