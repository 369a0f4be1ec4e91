// Package wait pauses a goroutine in real time. Pure protocol logic uses package timer instead.
package wait

import (
	"context"
	"time"
)

// For waits for d, or until ctx ends, and reports whether ctx is still live.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
