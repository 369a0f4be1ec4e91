package router

import (
	"context"
	"time"

	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/node/keyfetch"
	"perch.example/perch/internal/node/loop"
)

// keepKeys follows the store's replacements of the datagram key.
func (r *Router) keepKeys(ctx context.Context) {
	f := keyfetch.New(keyfetch.Config{
		Cluster: r.cfg.Cluster, Role: cluster.Router, Network: r.cfg.Network, From: r.cfg.Listen, Replicas: r.replicas, OwnDir: r.cfg.DataDir, Logger: r.logger,
	})
	for _, l := range r.loops {
		l.WatchKeys(loop.KeyWatcher{Unreadable: f.Unreadable, Asked: f.Asked})
	}
	_ = f.Fetch(ctx, 0) // if the store is down and the key is old, the first datagram prompts another
	r.running.Go(func() { r.showReceipt(ctx, f) })
	f.Run(ctx)
}

const receiptEvery, receiptPatience = 500 * time.Millisecond, 2 * time.Second

// showReceipt calls every replica while no leader is heard. Replicas that were made anew lack a replaced key, and so
// cannot hear that the router is ahead of them. They send it nothing that would prompt a fetch.
func (r *Router) showReceipt(ctx context.Context, f *keyfetch.Fetcher) {
	for wait.For(ctx, receiptEvery) {
		step := r.cfg.Cluster.Grant().Step
		if step == 0 {
			continue
		}
		var heard time.Time
		if r.loops[0].Read(func() { heard = r.core.lead.at }); time.Since(heard) > receiptEvery {
			ctx, cancel := context.WithTimeout(ctx, receiptPatience)
			_ = f.Fetch(ctx, step+1) // which no replica need have
			cancel()
		}
	}
}
