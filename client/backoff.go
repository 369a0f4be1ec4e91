package client

import (
	"context"
	"math/rand/v2"
	"time"
)

const longestStep = 4 * time.Second

// A backoff spaces retries, from a tenth of a pace up to five paces or longestStep.
type backoff struct{ step, limit time.Duration }

func newBackoff(pace time.Duration) backoff { return backoff{pace / 10, min(5*pace, longestStep)} }

// next draws each wait from a wide range, so that clients that failed together
// do not return together.
func (b *backoff) next() time.Duration {
	wait := b.step/4 + rand.N(b.step)
	b.step = min(2*b.step, b.limit)
	return wait
}

// both returns a context that ends with either a or b.
func both(a, b context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancel(a)
	if b.Err() != nil { // AfterFunc would cancel from another goroutine, perhaps after a request has left
		cancel()
	}
	stop := context.AfterFunc(b, cancel)
	return ctx, func() { stop(); cancel() }
}
