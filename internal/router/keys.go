package router

import (
	"context"

	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/keyfetch"
	"perch.example/perch/internal/node/loop"
)

// keepKeys follows the store's replacements of the datagram key.
func (r *Router) keepKeys(ctx context.Context) {
	f := keyfetch.New(keyfetch.Config{
		Cluster: r.cfg.Cluster, Role: cluster.Router, Network: r.cfg.Network, From: r.cfg.Listen, Replicas: r.replicas, Logger: r.logger,
	})
	for _, l := range r.loops {
		l.WatchKeys(loop.KeyWatcher{Unreadable: f.Unreadable, Asked: f.Asked})
	}
	_ = f.Fetch(ctx, 0) // if the store is down and the key is old, the first datagram prompts another
	f.Run(ctx)
}
