package mover

import (
	"context"
	"errors"
)

// An EngineName is one of the ways in which a mover can carry processes.
type EngineName string

// Perch's own mover has these. Their names are stored and shown.
const (
	// Standby builds a stopped copy on the target while the task runs.
	Standby EngineName = "standby"
	// CRIU dumps and restores the task in its freeze.
	CRIU EngineName = "criu"
)

// An Engine says what carries a task in a live move.
type Engine struct {
	Name EngineName `json:"name"`
	// NotStandby says why that is not the standby, whose freeze is shorter. It is empty if the standby is switched off.
	NotStandby string `json:"notStandby,omitempty"`
}

type engineKey struct{}

// WithEngine returns a context for a PrepareRestore, on which [UsesEngine] calls f.
func WithEngine(ctx context.Context, f func(Engine)) context.Context {
	return context.WithValue(ctx, engineKey{}, f)
}

// UsesEngine tells the target's agent what carries the task, for the move's event.
func UsesEngine(ctx context.Context, e Engine) {
	if f, ok := ctx.Value(engineKey{}).(func(Engine)); ok {
		f(e)
	}
}

// ErrFallback, wrapped in the error of a step at either host, says that the mover has another engine, which may succeed.
// The move aborts, and is then made once more. It needs cluster version 0.7.
var ErrFallback = errors.New("another engine may carry the task")

// Fallback returns an error that reads as err, and is also [ErrFallback]. It returns nil for nil.
func Fallback(err error) error {
	if err == nil {
		return nil
	}
	return fallback{err}
}

type fallback struct{ error }

// HasFallback marks the error for the agent's protocol, which knows nothing of movers.
func (fallback) HasFallback() {}

func (f fallback) Unwrap() []error { return []error{f.error, ErrFallback} }
