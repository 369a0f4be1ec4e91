package router

import (
	"context"
	"math/rand/v2"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

const (
	registerEvery = time.Second
	// The table is saved this often, plus saveRest times as long as the last save took, which keeps
	// saving under 1% of a core and of the disk at any size.
	saveEvery = 2 * time.Second
	saveRest  = 100
)

// register has the store list the router. It waits for the router to catch up, so that hosts never hear
// of one that cannot serve, and it acts once for each store, so that an operator's removal stands until the next start.
func (r *Router) register(ctx context.Context) {
	for {
		select {
		case <-r.caughtUp:
			r.registerUntilListed(ctx)
		case <-ctx.Done():
			return
		}
	}
}

func (r *Router) registerUntilListed(ctx context.Context) {
	for warned := false; ; warned = true {
		var listed bool
		r.loops[0].Read(func() { listed = r.core.Listed() })
		if listed {
			return
		}
		err := r.registerOnce(ctx)
		if err == nil || ctx.Err() != nil {
			return
		}
		if !warned {
			r.logger.Warn("cannot register yet, so hosts will not learn of this router", "error", err)
		}
		r.do(func(time.Time, *Core) { r.excused = true })
		if !wait.For(ctx, registerEvery/2+rand.N(registerEvery)) {
			return
		}
	}
}

func (r *Router) storeClient() (*client.Client, error) {
	return client.New(client.Config{Cluster: r.cfg.Cluster.WithReplicas(r.replicas()), Role: cluster.Router, From: r.cfg.Listen, Network: r.cfg.Network})
}

func (r *Router) registerOnce(ctx context.Context) error {
	store, err := r.storeClient()
	if err != nil {
		return err
	}
	defer store.Close()
	_, err = store.RegisterRouter(ctx, r.cfg.Listen)
	return err
}

// A tableStamp differs whenever the table does.
type tableStamp struct {
	store    wire.StoreID
	version  version.Number
	revision addr.Revision
}

func stampOf(s *feed.State) tableStamp { return tableStamp{s.Store(), s.Version(), s.Revision()} }

// keepSaved writes the table to disk now and then, and once more when the router stops.
func (r *Router) keepSaved(ctx context.Context, saved tableStamp) {
	for rest, running := saveEvery, true; running; {
		running = wait.For(ctx, rest)
		start, state := time.Now(), r.core.Snapshot()
		if stampOf(state) == saved {
			rest = saveEvery
			continue
		}
		if err := saveTable(r.dir, r.cfg.Cluster.ID(), state); err != nil {
			r.logger.Warn("the saved table is growing old", "revision", saved.revision, "error", err)
			r.do(func(time.Time, *Core) { r.saveFailures++ })
		} else {
			saved = stampOf(state)
		}
		rest = saveEvery + saveRest*time.Since(start)
	}
}
