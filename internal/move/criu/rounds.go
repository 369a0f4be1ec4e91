package criu

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/mover"
)

// A copier sends one stream of a preface, in rounds.
type copier struct {
	stream string
	// round sends what has changed. Memory first says how much it has found. early says that
	// a freeze would be long now, but may not be later.
	round func(ctx context.Context, to io.Writer, found func(bytes uint64)) (early bool, err error)
	// throttle is set for memory. It holds the task back for a percentage of the time, until ctx ends.
	throttle throttleFunc
}

// rounds runs copiers, each at its own pace. When all are ready it asks for the task's turn to freeze, and they go on until
// that comes. Memory changes fastest, so its rounds end last.
type rounds struct {
	unready  sync.WaitGroup
	slow     sync.WaitGroup  // the copiers of all but memory
	turn     context.Context // ends when it has come
	finished context.Context // ends when the slow ones have too
}

// copyInRounds calls atTurn when the task is about to freeze, and atLast when all but memory has had its last round. The rounds go
// on meanwhile.
func copyInRounds(ctx context.Context, out *sender, copiers []copier, atTurn, atLast func() error) error {
	jobs, ctx := errgroup.WithContext(ctx)
	r := new(rounds)
	var come, finish context.CancelFunc
	r.turn, come = context.WithCancel(ctx)
	r.finished, finish = context.WithCancel(ctx)
	for _, c := range copiers {
		end, ended := r.finished, func() {}
		if r.unready.Add(1); c.throttle == nil {
			r.slow.Add(1)
			end, ended = r.turn, r.slow.Done
		}
		ready := sync.OnceFunc(r.unready.Done)
		context.AfterFunc(ctx, ready)
		jobs.Go(func() error {
			defer ended()
			return out.flushable(c.stream, func(to *stream) error { return c.run(ctx, end, to, ready) })
		})
	}
	var failure error
	if r.unready.Wait(); ctx.Err() == nil {
		select {
		case <-mover.Turn(ctx):
			failure = atTurn()
		case <-ctx.Done():
		}
	}
	come()
	r.slow.Wait()
	if failure == nil && ctx.Err() == nil {
		failure = atLast()
	}
	finish()
	return cmp.Or(jobs.Wait(), failure)
}

// run copies until end does.
func (c copier) run(ctx, end context.Context, to *stream, ready func()) error {
	var p pace
	var sent uint64
	var percent atomic.Int64
	var held time.Duration
	var throttling sync.WaitGroup
	defer throttling.Wait()
	end, cancel := context.WithCancel(end)
	defer cancel()
	throttle := sync.OnceFunc(func() { throttling.Go(func() { held = c.throttle(end, &percent) }) })
	for stale := false; ctx.Err() == nil && (stale || end.Err() == nil); {
		began, before := time.Now(), sent
		early, err := c.round(ctx, to, func(bytes uint64) {
			if percent.Store(int64(p.throttle(bytes))); percent.Load() > 0 {
				throttle()
			}
		})
		if err == nil {
			sent, err = to.flush()
		}
		if err == nil && sent > before {
			err = mover.Flush(ctx)
		}
		if err != nil {
			return err
		}
		mover.Progress(ctx)
		next := p.after(round{sent - before, time.Since(began), early, int(percent.Load())})
		if sent > before {
			stamp.At(fmt.Sprintf("round of %s: %d KiB in %v, throttled by %d%%, then %+v", c.stream, (sent-before)>>10, time.Since(began), percent.Load(), next))
		}
		percent.Store(min(percent.Load(), int64(throttles[p.level]))) // The level may have fallen, and a rest can be long.
		if next.ready {
			ready()
		}
		rested := time.Now()
		wait.For(end, next.rest)
		stale = next.rest > staleRest && time.Since(rested) > staleRest
	}
	cancel()
	throttling.Wait()
	if held > 0 {
		const text = "it writes almost as fast as its link, so it was throttled by up to %d%%, and lost %v of running time"
		mover.Warn(ctx, fmt.Sprintf(text, throttles[p.highest], held.Round(time.Millisecond)))
	}
	return context.Cause(ctx)
}
