package version

import "context"

type contextKey struct{}

// NewContext returns a context that carries the cluster version.
func NewContext(ctx context.Context, n Number) context.Context {
	return context.WithValue(ctx, contextKey{}, n)
}

// FromContext returns the cluster version that a context carries, or zero.
func FromContext(ctx context.Context) Number {
	n, _ := ctx.Value(contextKey{}).(Number)
	return n
}
