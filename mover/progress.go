package mover

import "context"

type progressKey struct{}

// WithProgress returns a context for a step, on which [Progress] calls f.
func WithProgress(ctx context.Context, f func()) context.Context {
	return context.WithValue(ctx, progressKey{}, f)
}

// Progress says that a step is getting on though no state passes, so that the agent does not cancel it after 30 s.
func Progress(ctx context.Context) {
	if f, ok := ctx.Value(progressKey{}).(func()); ok {
		f()
	}
}
