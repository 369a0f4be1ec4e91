package supervisor

import (
	"bufio"
	"context"
	"io"
	"os"
	"sync"

	"perch.example/perch/internal/move/bypass"
	"perch.example/perch/internal/move/priority"
	"perch.example/perch/internal/version"
	"perch.example/perch/mover"
)

// A preface has nearly all of a move's bytes, so it takes a bypass from mover to mover. Its first line is for the target's agent, and
// from 0.8 on bypassMark follows that. In 0.7, JSON does.
const bypassMark = "bypass\n"

// sendPreface has write send the rest of a preface.
func sendPreface(ctx context.Context, t mover.Task, pipe io.Writer, write func(context.Context, io.Writer) error) error {
	if version.Number(t.Version) < version.V8 {
		return write(ctx, pipe)
	}
	if _, err := io.WriteString(pipe, bypassMark); err != nil {
		return err
	}
	ctx, lighten := weighBypass(ctx)
	defer lighten()
	w := bypass.NewWriter(ctx, pipe)
	defer w.Close()
	r := &bypassedRounds{step: ctx, preface: w, turn: make(chan struct{})}
	if err := write(mover.WithRounds(ctx, r), w); err != nil {
		return err
	}
	_, err := w.Flush(ctx) // The agent delivers what is in the pipe.
	return err
}

// bypassedRounds implements mover.Rounds for a preface of which the agent sees only a part.
type bypassedRounds struct {
	// step is the context that has the agent's own.
	step    context.Context
	preface *bypass.Writer
	askTurn sync.Once
	turn    chan struct{}
}

func (r *bypassedRounds) BeginRound(bytes uint64) { mover.BeginRound(r.step, bytes) }

func (r *bypassedRounds) Flush(ctx context.Context) error {
	given, err := r.preface.Flush(ctx)
	if given || err != nil {
		return err
	}
	flush, cancel := context.WithCancelCause(r.step)
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() { cancel(context.Cause(ctx)) })()
	return mover.Flush(flush)
}

// Turn flushes first, as the agent does, so that no turn is held for a target that is behind.
func (r *bypassedRounds) Turn() <-chan struct{} {
	r.askTurn.Do(func() {
		go func() {
			_, _ = r.preface.Flush(r.step) // After a failure, the next write fails too.
			select {
			case <-mover.Turn(r.step):
				close(r.turn)
			case <-r.step.Done():
			}
		}()
	})
	return r.turn
}

// receivePreface returns the rest of a preface, and what must be called once that has been read.
func receivePreface(ctx context.Context, pipe io.Reader) (_ *bufio.Reader, done func()) {
	rest := bufio.NewReader(pipe)
	if start, _ := rest.Peek(len(bypassMark)); string(start) != bypassMark { // The caller meets a failure again.
		return rest, func() {}
	}
	_, _ = rest.Discard(len(bypassMark))
	ctx, lighten := weighBypass(ctx)
	r := bypass.NewReader(ctx, rest)
	return bufio.NewReader(r), func() {
		r.Close()
		lighten()
	}
}

// weighBypass returns a context whose bypass adds to the mover's weight once it is connected. lighten must follow its close.
func weighBypass(ctx context.Context) (_ context.Context, lighten func()) {
	a := &weighingAgent{Agent: bypass.AgentOf(ctx), lighten: func() {}}
	if a.Agent != nil {
		ctx = bypass.WithAgent(ctx, a)
	}
	return ctx, func() { a.lighten() }
}

type weighingAgent struct {
	bypass.Agent
	lighten func()
}

func (a *weighingAgent) Connect(ctx context.Context) (socket *os.File, key []byte, err error) {
	socket, key, err = a.Agent.Connect(ctx)
	if err == nil {
		a.lighten = priority.Carry()
	}
	return socket, key, err
}
