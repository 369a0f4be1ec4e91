package mover

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
)

// A tally is an agent that counts what it is told.
type tally struct {
	written, flushed, announced, progress atomic.Uint64
	turn                                  chan struct{}
}

func (a *tally) Write(p []byte) (int, error) {
	a.written.Add(uint64(len(p)))
	return len(p), nil
}

func (a *tally) Flush(context.Context) error {
	a.flushed.Store(a.written.Load())
	return nil
}

func (a *tally) BeginRound(bytes uint64) { a.announced.Add(bytes) }
func (a *tally) Turn() <-chan struct{}   { return a.turn }

func TestAResidentMoverCopiesInRoundsUntilItsTurn(t *testing.T) {
	const size, rounds = 700_001, 20
	agent := &tally{turn: make(chan struct{})}
	m := resident(t, stepper(func(ctx context.Context, _ step, _ Task, _ io.Reader, out io.Writer) error {
		Progress(ctx)
		for round := range uint64(rounds) {
			select {
			case <-Turn(ctx):
				return fmt.Errorf("the turn came in round %d", round)
			default:
			}
			BeginRound(ctx, size)
			must(out.Write(make([]byte, size)))
			if err := Flush(ctx); err != nil || agent.flushed.Load() != (round+1)*size {
				return fmt.Errorf("round %d flushed %d bytes: %w", round, agent.flushed.Load(), err)
			}
		}
		close(agent.turn)
		<-Turn(ctx)
		return nil
	}))
	ctx := WithRounds(WithProgress(t.Context(), func() { agent.progress.Add(1) }), agent)
	if err := m.PrepareCheckpoint(ctx, Task{ID: 1}, agent); err != nil || agent.announced.Load() != size*rounds || agent.progress.Load() == 0 {
		t.Errorf("got %v, with %d bytes announced and %d signs of progress", err, agent.announced.Load(), agent.progress.Load())
	}
}

func TestAMoverNeedNotWaitForTheTurnThatItAskedFor(t *testing.T) {
	m := resident(t, stepper(func(ctx context.Context, _ step, _ Task, _ io.Reader, _ io.Writer) error {
		Turn(ctx)
		return nil
	}))
	for range 500 {
		if err := m.PrepareCheckpoint(t.Context(), Task{ID: 1}, io.Discard); err != nil {
			t.Fatal(err)
		}
	}
}
