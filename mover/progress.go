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

type warningsKey struct{}

// WithWarnings returns a context for a step, on which [Warn] calls f.
func WithWarnings(ctx context.Context, f func(text string)) context.Context {
	return context.WithValue(ctx, warningsKey{}, f)
}

// Warn tells the step's caller of something that makes a move worse, but does not stop it.
func Warn(ctx context.Context, text string) {
	if f, ok := ctx.Value(warningsKey{}).(func(string)); ok {
		f(text)
	}
}
