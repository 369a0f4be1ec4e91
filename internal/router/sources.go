package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/feed/feednet"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/transport"
)

// sources is the Feed of a real router. Each call has a goroutine and a connection of its own, so a
// snapshot never delays a heartbeat, and ending a call on a dead peer leaves nothing to reuse.
type sources struct {
	ctx     context.Context
	cluster *cluster.Cluster
	network transport.Network
	self    addr.Locator
	// replicas is called only on the core's loop.
	replicas func() []addr.Locator
	running  *sync.WaitGroup
	// do runs a function as one of the core's own methods.
	do func(func(time.Time, *Core))

	open       map[Call]context.CancelFunc // guarded by the core's loop
	complained time.Time                   // likewise
}

func (s *sources) Follow(call Call, from addr.Locator, after addr.Revision) {
	s.start(call, from, func(ctx context.Context, source *feednet.Client) error {
		return source.Follow(ctx, after, func(batch feed.Batch) error {
			s.do(func(now time.Time, c *Core) { c.Batch(now, call, batch) })
			return nil
		})
	})
}

func (s *sources) Snapshot(call Call, from addr.Locator) {
	s.start(call, from, func(ctx context.Context, source *feednet.Client) error {
		state, err := source.Snapshot(ctx, func() {
			s.do(func(now time.Time, c *Core) { c.Progress(now, call) })
		})
		if err == nil {
			s.do(func(now time.Time, c *Core) { c.Restore(now, call, state) })
		}
		return err
	})
}

func (s *sources) End(call Call) {
	s.open[call]()
	delete(s.open, call)
}

func (s *sources) start(call Call, from addr.Locator, run func(context.Context, *feednet.Client) error) {
	ctx, cancel := context.WithCancel(s.ctx)
	s.open[call] = cancel
	role := cluster.Router
	if slices.Contains(s.replicas(), from) {
		role = cluster.Replica
	}
	s.running.Go(func() {
		conn, err := rpc.NewClient(rpc.ClientConfig{Cluster: s.cluster, As: cluster.Router, To: role, Network: s.network, From: s.self, Server: from, Single: true})
		if err == nil {
			defer conn.Close()
			defer context.AfterFunc(ctx, conn.Reset)()
			err = run(ctx, feednet.NewClient(conn, conn.URL()))
		}
		if err != nil {
			s.do(func(now time.Time, c *Core) {
				if rpc.IsMismatch(err) && now.Sub(s.complained) >= time.Minute {
					s.complained = now
					c.logger.Error("a source refuses this router", "source", from, "error", err)
				}
				c.Failed(now, call, err)
			})
		}
	})
}
