package node

import (
	"context"
	"log/slog"
	"runtime"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/node/heap"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/store"
)

type replicaMember struct {
	*store.Store
	sockets sockets
}

func (p *Process) startReplica(n scenario.Node, fresh bool) error {
	journal, err := history.Open(p.config.Dirs.Journals(), n)
	if err != nil {
		return err
	}
	network := p.network(n)
	config := store.Config{
		Cluster:    p.cluster,
		Listen:     p.addresses.Locator(p.config.Layout.Number(n)),
		Network:    network,
		DataDir:    p.config.Dirs.Data(n),
		RuntimeDir: p.config.Dirs.Runtime(n),
		Logger:     logger(n, slog.LevelInfo),
		Saved: func(move addr.Revision) {
			journal.Append(history.Record{Kind: history.Saved, Value: uint64(move)})
		},
	}
	if slices.ContainsFunc(p.plan.Events, rebootsReplicas) {
		config.WrapFS = vfs.Volatile
	}
	if fresh {
		if err := store.Init(config); err != nil {
			return err
		}
	}
	heap.Govern() // as `perch store` does
	s, err := store.Start(context.Background(), config)
	if err != nil {
		return err
	}
	p.add(n, replicaMember{s, findSockets()})
	go p.supervise(n, network, s)
	return nil
}

func rebootsReplicas(e scenario.Event) bool {
	return e.Kill != nil && e.Kill.Reboot && e.Kill.Nodes.Has(scenario.Replica)
}

func (replicaMember) warm(context.Context, Warmup) error { return nil }

func (r replicaMember) sample() Sample {
	s := r.Stats()
	queued, dropped := r.sockets.queue()
	return Sample{
		Counters: Counters{Requests: s.Requests, BytesOut: s.BytesOut, Dropped: dropped + s.InboxFull, TurnedAway: s.RPC.TurnedAway},
		Depths:   Depths{SocketBytes: queued, Goroutines: runtime.NumGoroutine()},
	}
}

type routerMember struct {
	*router.Router
	sockets sockets
}

func (p *Process) startRouter(n scenario.Node, fresh bool) error {
	network := p.network(n)
	heap.Govern() // as `perch router` does
	r, err := router.Start(context.Background(), router.Config{
		Zone:    p.config.Layout.ZoneName(n),
		Cluster: p.cluster,
		Listen:  p.addresses.Locator(p.config.Layout.Number(n)),
		Network: network,
		DataDir: p.config.Dirs.Data(n),
		Logger:  logger(n, slog.LevelInfo),
	})
	if err != nil {
		return err
	}
	p.add(n, routerMember{r, findSockets()})
	go p.supervise(n, network, r)
	if fresh {
		return r.WaitReady(context.Background())
	}
	return nil
}

func (r routerMember) warm(ctx context.Context, w Warmup) error {
	return await(ctx, func() bool { return r.Stats().Applied >= w.Revision })
}

func (r routerMember) sample() Sample {
	s := r.Stats()
	queued, dropped := r.sockets.queue()
	return Sample{
		Counters: Counters{BytesOut: s.BytesOut, Dropped: dropped + s.HoldFull, Packets: s.PacketsIn, ViaRouter: s.Forwarded},
		Depths:   Depths{SocketBytes: queued, Held: s.Holding},
	}
}
