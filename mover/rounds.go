package mover

import "context"

// Rounds is an agent's part in a PrepareCheckpoint that copies the task again and again while it runs. Its methods
// are those of [BeginRound], [Flush] and [Turn], and may be called from any goroutine.
type Rounds interface {
	BeginRound(bytes uint64)
	Flush(ctx context.Context) error
	Turn() <-chan struct{}
}

type roundsKey struct{}

// WithRounds returns the context for such a step.
func WithRounds(ctx context.Context, r Rounds) context.Context {
	return context.WithValue(ctx, roundsKey{}, r)
}

// BeginRound says that about so many bytes of the preface follow. Operators see the rounds, and the time left.
func BeginRound(ctx context.Context, bytes uint64) {
	if r, ok := ctx.Value(roundsKey{}).(Rounds); ok {
		r.BeginRound(bytes)
	}
}

// Flush waits until the target's mover has been given all of the preface so far. Without it, the last bytes may wait for more.
func Flush(ctx context.Context) error {
	if r, ok := ctx.Value(roundsKey{}).(Rounds); ok {
		return r.Flush(ctx)
	}
	return context.Cause(ctx)
}

// Turn says that the task is ready to freeze, and may be repeated. The channel is closed once it is the task's turn at both
// hosts, which is never if ctx ends first. PrepareCheckpoint should go on with its rounds until then, and then return:
// other tasks wait until both preparations have. A mover that does not call Turn waits for its turn after it returns.
func Turn(ctx context.Context) <-chan struct{} {
	if r, ok := ctx.Value(roundsKey{}).(Rounds); ok {
		return r.Turn()
	}
	now := make(chan struct{})
	close(now)
	return now
}
