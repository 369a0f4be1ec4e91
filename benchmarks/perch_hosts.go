package main

import (
	"context"
	"fmt"
	"path/filepath"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
)

const hostsPerRack = 60

type observer struct {
	worker *Worker
	host   int
}

func (o observer) Installed(m addr.Mapping) {
	o.worker.hear(o.host, m.ID, m.Locator, uint64(m.Version))
}

// StartAgents registers the worker's hosts.
func (w *Worker) StartAgents(_ int, _ *int) error {
	keys, err := cluster.Load(filepath.Join(w.Dir, "cluster"))
	if err != nil {
		return err
	}
	w.agents = make([]*host.Agent, w.End-w.First)
	return w.eachHost(func(ctx context.Context, h int) (err error) {
		w.agents[h-w.First], err = host.Start(ctx, host.Config{
			Cluster: keys, Name: hostName(h), Rack: fmt.Sprint("rack-", h/hostsPerRack), Listen: w.Net.host(h), Observer: observer{w, h},
		})
		return err
	})
}

// CountTasks counts those that the worker's hosts run.
func (w *Worker) CountTasks(_ int, n *int) error {
	for _, a := range w.agents {
		*n += a.Stats().Tasks
	}
	return nil
}

// CountSubscribed counts the hosts whose routers know all that they have cached.
func (w *Worker) CountSubscribed(_ int, n *int) error {
	for _, a := range w.agents {
		if a.Stats().Subscribed {
			*n++
		}
	}
	return nil
}

// CountAbandonedGaps counts the times that a host gave up on lost bulletins, and doubted its cache instead.
func (w *Worker) CountAbandonedGaps(_ int, n *int) error {
	for _, a := range w.agents {
		*n += int(a.Stats().GapsAbandoned)
	}
	return nil
}

// FillCaches has each host look up its peers.
func (w *Worker) FillCaches(_ int, _ *int) error {
	return w.eachHost(func(ctx context.Context, h int) error {
		a, ids := w.agents[h-w.First], make([]addr.ID, w.Workload.Peers)
		for k := range ids {
			ids[k] = w.Workload.peer(h, k)
		}
		if err := a.Resolve(ctx, ids); err != nil {
			return err
		}
		if n := a.Stats().CacheEntries; n < len(ids) {
			return fmt.Errorf("host %d has cached %d of its %d peers", h, n, len(ids))
		}
		return nil
	})
}
