package supervisor

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"perch.example/perch/mover"
)

// slowDump is a pipeline whose checkpoint ignores its context, as CRIU's dump must.
type slowDump struct {
	pipeline
	takes   time.Duration
	stopped atomic.Bool
}

func (w *slowDump) Checkpoint(context.Context, mover.Task, io.Writer) error {
	time.Sleep(w.takes)
	w.stopped.Store(true)
	return io.ErrClosedPipe
}

func (w *slowDump) Resume(context.Context, mover.Task) error {
	w.stopped.Store(false)
	return nil
}

func (*slowDump) Tidy() error { return nil }

func TestAProgramOutlivesADumpThatOutlastsItsMove(t *testing.T) {
	const stall, grace = 30 * time.Second, 25 * time.Second // as the agent gives them
	for _, takes := range []time.Duration{stall + time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			w, began := &slowDump{takes: takes}, time.Now()
			s := &steps{pipeline: w, left: make(chan struct{})}
			ctx, cancel := context.WithTimeout(t.Context(), stall)
			defer cancel()
			if err := s.Checkpoint(ctx, mover.Task{}, io.Discard); err == nil || time.Since(began) != stall {
				t.Fatalf("the checkpoint ended after %v with %v", time.Since(began), err)
			}
			for range 2 { // the second move comes during the first one's dump
				if s.behind() && s.PrepareCheckpoint(t.Context(), mover.Task{}, io.Discard) == nil {
					t.Error("another move began")
				}
				asked := time.Now()
				if err := s.Resume(t.Context(), mover.Task{}); err != nil || time.Since(asked) >= grace {
					t.Errorf("the resume ended after %v with %v", time.Since(asked), err)
				}
			}
			time.Sleep(time.Until(began.Add(takes)))
			synctest.Wait()
			if w.stopped.Load() || s.held || s.behind() {
				t.Errorf("the program does not run after a dump of %v", takes)
			}
		})
	}
}
