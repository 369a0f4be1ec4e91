package store

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// smallPage is how many events are sent with no turn, so that a watcher of a few tasks never queues behind bulk.
	smallPage = 16
	// longestTurn is about what a page takes. A watcher that is still sending then waits for its reader, and a longer
	// turn would hold all the others to that reader's pace.
	longestTurn = 2 * time.Millisecond
)

// watchTurns keeps the process's watchers to a quarter of its cores. Each encodes every event for itself, and the
// log's thread would wait for a core behind thousands of them.
var watchTurns = make(turns, max(runtime.GOMAXPROCS(0)/4, 1))

type turns chan struct{}

// take runs send, for a page of so many events, once it is its turn.
func (t turns) take(ctx context.Context, events int, send func() error) error {
	if events <= smallPage {
		return send()
	}
	select {
	case t <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	pass := sync.OnceFunc(func() { <-t })
	defer pass()
	defer time.AfterFunc(longestTurn, pass).Stop()
	return send()
}
