package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/mover"
)

// resumePatience is less than the time that the agent gives the step, after which the task would be lost.
const resumePatience = 20 * time.Second

var errBehind = errors.New("the dump of an aborted move is still running")

// A pipeline is a [criu.Pipeline].
type pipeline interface {
	mover.Mover
	mover.Checker
	Tidy() error
	Network(mover.Task) (criu.Network, error)
	ApplyNetwork(mover.Task, criu.Settings) error
	Workload() criu.Workload
}

// steps is a mover's state for one copy of a task. It runs the agent's steps, and tells the supervisor what they mean.
type steps struct {
	moverSpec
	pipeline   pipeline
	link       *link // nil for a container that has no supervisor
	privileged bool
	life       *expendability
	ending     context.Context // ends when the program has been told to
	left       chan struct{}   // closed when the mover has no more to do for this copy
	leaving    sync.Once

	mu         sync.Mutex // held for each step
	held       bool       // a move may have stopped this copy, or has yet to start it
	moving     bool       // a move has begun in this process
	cold       bool       // the last one is a cold one
	unrestored bool       // its restore has failed
	// late closes when a cancelled checkpoint has ended, and the resumes behind it. Only steps use it, which never overlap.
	late      chan struct{}
	namespace *os.File // the copy's, for those
}

func (s *steps) do(step func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return step()
}

// leave frees the socket's name at once for the task's next mover.
func (s *steps) leave() {
	s.leaving.Do(func() {
		_ = os.RemoveAll(s.Socket) // or the next one replaces it
		close(s.left)
	})
}

// close follows leave, and waits for a move's tidying.
func (s *steps) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.namespace.Close() // which may be nil
	if s.link != nil {
		s.link.close()
	}
}

// followSupervisor cancels a preparation if the program is told to end, and clears up if the task does end. over says that it
// already has, and the mover was started for one last step.
func (s *steps) followSupervisor(over bool) {
	var end context.CancelFunc
	s.ending, end = context.WithCancel(context.Background())
	go func() {
		_ = s.link.await("AwaitEnding") // a supervisor that has died is as good a reason
		end()
	}()
	if over {
		return
	}
	go func() {
		if s.link.await("AwaitOver") != nil { // the agent sees that the supervisor has died, and discards the copy
			return
		}
		end()
		s.mu.Lock()
		defer s.mu.Unlock()
		if isClosed(s.left) {
			return
		}
		defer s.leave()
		if err := s.discard(context.Background(), s.Task); err != nil {
			fmt.Fprintln(os.Stderr, "clear up after the task's end:", err)
		}
	}()
}

// lasting returns the task with a namespace that stays open, for work that may outlast its step.
func (s *steps) lasting(t mover.Task) (_ mover.Task, err error) {
	if s.namespace == nil && t.NetNS != nil {
		s.namespace, err = duplicate(t.NetNS)
	}
	return t.In(s.namespace), err
}

// Check implements mover.Checker.
func (s *steps) Check(ctx context.Context, t mover.Task) (report mover.Report, err error) {
	if s.behind() {
		return report, errBehind
	}
	err = s.do(func() (err error) {
		if !s.moving && !s.held { // it was started only for this
			defer s.leave()
			s.life.begin()
		}
		if err := context.Cause(ctx); err != nil {
			return err
		}
		stamp.At("mover: check")
		report, err = s.pipeline.Check(ctx, t)
		return err
	})
	return report, err
}

func (s *steps) PrepareCheckpoint(ctx context.Context, t mover.Task, preface io.Writer) error {
	if s.behind() {
		return errBehind
	}
	return s.do(func() error {
		stamp.At("mover: prepare the checkpoint")
		defer stamp.At("mover: checkpoint prepared")
		s.moving, s.cold = true, t.Cold
		s.life.begin()
		if err := s.link.tell("CheckMayLeave", none{}); err != nil {
			return err
		}
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(s.ending, func() { cancel(errEnding) })()
		network, err := s.pipeline.Network(t)
		if err != nil {
			return err
		}
		head := string(s.Kind)
		if s.privileged {
			head += privileged
		}
		if network.Device != netns.DefaultDevice {
			head += deviceMark + network.Device
		}
		if _, err := fmt.Fprintln(preface, formatMark+head); err != nil {
			return err
		}
		return sendPreface(ctx, t, preface, func(ctx context.Context, preface io.Writer) error {
			if err := json.NewEncoder(preface).Encode(network.Settings); err != nil {
				return err
			}
			return s.pipeline.PrepareCheckpoint(ctx, t, preface)
		})
	})
}

func (s *steps) behind() bool { return s.late != nil && !isClosed(s.late) }

// await runs a step after any that is late, and leaves it to be late itself if ctx ends first.
func (s *steps) await(ctx context.Context, step func() error) (ended bool, err error) {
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
func (s *steps) Checkpoint(ctx context.Context, t mover.Task, state io.Writer) error {
	t, err := s.lasting(t)
	if err == nil {
		_, err = s.await(ctx, func() error { return s.checkpoint(ctx, t, state) })
	}
	return err
}

func (s *steps) checkpoint(ctx context.Context, t mover.Task, state io.Writer) error {
	return s.do(func() error {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		s.moving = true
		if err := s.link.tell("Hold", t.Cold); err != nil {
			return err
		}
		s.held = true
		stamp.At("mover: checkpoint")
		defer stamp.At("mover: checkpointed")
		defer s.life.end()
		if err := s.pipeline.Checkpoint(ctx, t, state); err != nil || t.Cold {
			return err
		}
		return s.link.tell("CheckMayLeave", none{})
	})
}

func (s *steps) PrepareRestore(ctx context.Context, t mover.Task, preface io.Reader) error {
	return s.do(func() error {
		stamp.At("mover: prepare the restore")
		defer stamp.At("mover: restore prepared")
		s.moving, s.held = true, true
		s.life.begin()
		var network criu.Settings
		rest, done := receivePreface(ctx, preface)
		defer done()
		line, err := rest.ReadBytes('\n')
		if err == nil {
			err = json.Unmarshal(line, &network)
		}
		if err != nil {
			return fmt.Errorf("read the task's network settings: %w", err)
		}
		if err := s.pipeline.ApplyNetwork(t, network); err != nil {
			return err
		}
		return s.pipeline.PrepareRestore(ctx, t, rest)
	})
}

func (s *steps) Restore(ctx context.Context, t mover.Task, state io.Reader) error {
	return s.do(func() error {
		stamp.At("mover: restore")
		defer stamp.At("mover: restored")
		defer s.life.end()
		err := s.pipeline.Restore(ctx, t, state)
		s.unrestored = err != nil
		return err
	})
}

// Resume does not fail for a dump or a cold stop that outlasts it. The task then runs as soon as that has ended.
func (s *steps) Resume(ctx context.Context, t mover.Task) error {
	s.life.end()
	if !s.behind() && (!t.Cold || s.moving) { // or else the supervisor may be finishing a dead mover's stop
		return s.resume(ctx, t)
	}
	t, err := s.lasting(t)
	if err != nil {
		return err
	}
	patience, cancel := context.WithTimeout(ctx, resumePatience)
	defer cancel()
	ended, err := s.await(patience, func() error {
		err := s.resume(context.WithoutCancel(ctx), t)
		if err != nil { // of which the agent may never hear
			fmt.Fprintln(os.Stderr, "after an aborted move:", err)
		}
		return err
	})
	if !ended {
		return nil
	}
	return err
}

func (s *steps) resume(ctx context.Context, t mover.Task) error {
	s.mu.Lock()
	err := s.pipeline.Resume(ctx, t)
	if err == nil {
		err = s.link.await("Release")
	}
	if err == nil {
		stamp.At("mover: released")
		s.held = false
		s.leave()
	}
	go func() { // packets wait for the answer
		defer s.mu.Unlock()
		stamp.At("mover: tidy")
		if err := s.pipeline.Tidy(); err != nil {
			fmt.Fprintln(os.Stderr, "after a move:", err)
		}
	}()
	return err
}

// Discard kills a copy that a move holds, since another may be running. One that still runs has been deleted or fenced,
// and gets time to save its work.
func (s *steps) Discard(ctx context.Context, t mover.Task) error {
	s.life.end()
	return s.do(func() error {
		defer s.leave()
		stamp.At("mover: discard")
		if !s.held && t.Fate != mover.Moved && t.Fate != mover.Abandoned {
			s.terminate(ctx, t)
		}
		_ = s.link.tell("Leave", none{}) // a supervisor that does not hear that ends with its task
		stamp.At("mover: left")
		return s.discard(ctx, t)
	})
}

// terminate leaves whatever goes wrong to the discard that follows.
func (s *steps) terminate(ctx context.Context, t mover.Task) {
	if s.link != nil {
		if given, err := s.link.Parentage(); err == nil && given.Root != 0 {
			_ = s.link.await("Terminate")
			return
		}
	}
	if c, ok := s.pipeline.Workload().(*criu.Container); ok {
		c.Terminate(ctx, t, StopGrace)
	}
}

func (s *steps) discard(ctx context.Context, t mover.Task) error {
	if s.unrestored { // the agent calls that a loss, but no such move commits
		t.Fate = mover.Abandoned
	}
	return s.pipeline.Discard(ctx, t)
}
