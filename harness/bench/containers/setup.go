package containers

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	worker "perch.example/perch/harness/bench/machine"
	"perch.example/perch/harness/sandbox"
)

// setUp brings the run from nothing to open streams.
func (r *run) setUp(ctx context.Context) error {
	onAll := func(o operation[none, none]) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := o.onAll(ctx, r.parts, none{})
			return err
		}
	}
	for _, step := range []struct {
		name string
		do   func(context.Context) error
	}{
		{"found the programs", r.prepare},
		{"booted the machines", r.boot},
		{"started the cluster", r.startCluster},
		{"installed the images", onAll(opInstallImages)},
		{"filled the containers", r.startContainers},
		{"synced the disk", onAll(opSettle)},
	} {
		began := time.Now()
		ctx, cancel := context.WithTimeout(ctx, hung)
		err := step.do(ctx)
		cancel()
		if err != nil {
			return err
		}
		r.say("%s in %.1f s", step.name, time.Since(began).Seconds())
		r.report.WarmupS += time.Since(began).Seconds()
	}
	return nil
}

// prepare makes the cluster's keys, and describes the run to every site.
func (r *run) prepare(ctx context.Context) (err error) {
	common := setup{Scenario: r.plan.Scenario, Dedicated: r.options.Dedicated, SourceCores: r.options.SourceCores, Engine: r.options.Engine}
	var replicas []addr.Locator
	for _, n := range r.layout.replicas {
		replicas = append(replicas, n.locator())
	}
	if r.keys, err = cluster.Generate(replicas); err != nil {
		return err
	}
	if common.Cluster, err = worker.ClusterFiles(r.keys); err != nil {
		return err
	}
	if common.Tunnels, err = r.tunnels(); err != nil {
		return err
	}
	// Runs that share a machine and a port then keep apart, and a late packet of the last run finds no switch.
	common.FirstVNI = 1 + rand.IntN(maxVNI-len(r.parts))
	var release string
	if r.parts[0].local.perch, release, err = r.options.nodeBinary(); err != nil {
		return err
	}
	r.inventories, err = opPrepare.onEach(ctx, r.parts, func(p part) setup {
		own := common
		own.Site = p.index
		if p.remote != nil {
			own.Release = release
		}
		return own
	})
	if err != nil {
		return err
	}
	return r.compareDigests()
}

// tunnels returns the end of each site's. This machine's has the first worker's port.
func (r *run) tunnels() ([]addr.Locator, error) {
	workers := r.options.Workers
	if len(workers) == 0 {
		return nil, nil
	}
	own, err := addr.LocatorFrom(netip.AddrPortFrom(workers[0].From, workers[0].Ports.First.AddrPort().Port()))
	ends := []addr.Locator{own}
	for _, w := range workers {
		ends = append(ends, w.Ports.First)
	}
	return ends, err
}

func (r *run) compareDigests() error {
	first := map[string]int{} // the first site that has each thing
	for site, inventory := range r.inventories {
		for thing, digest := range inventory.Digests {
			other, found := first[thing]
			if !found {
				first[thing] = site
				continue
			}
			if r.inventories[other].Digests[thing] != digest {
				return fmt.Errorf("%s differs between the workers %s and %s; give them all one directory from perch bench pack",
					thing, r.parts[other].remote.Name, r.parts[site].remote.Name)
			}
		}
	}
	return nil
}

func (r *run) mtu() int {
	return slices.MinFunc(r.inventories, func(a, b inventory) int { return a.MTU - b.MTU }).MTU
}

func (r *run) boot(ctx context.Context) error {
	_, err := opBoot.onAll(ctx, r.parts, r.mtu())
	return err
}

// startCluster returns once every agent can take tasks.
func (r *run) startCluster(ctx context.Context) (err error) {
	operator := dialer{from: r.parts[0].local.machineOf(r.parts[0].local.layout.operator)}
	if r.store, err = client.New(client.Config{Cluster: r.keys, Network: operator, Patience: client.Forever}); err != nil {
		return err
	}
	for _, role := range []role{replicaRole, routerRole} {
		if err := r.startNodes(ctx, role); err != nil {
			return err
		}
	}
	if err := sandbox.Until(ctx, "the routers serve", func() bool {
		leader, _ := r.store.Leader(ctx)
		status, _ := r.store.Status(ctx, leader)
		return len(slices.DeleteFunc(status.Routers, func(r client.RouterStatus) bool { return !r.Serving })) == len(r.layout.routers)
	}); err != nil {
		return err
	}
	if err := r.startNodes(ctx, hostRole, clientRole); err != nil {
		return err
	}
	var clients []string
	for _, n := range r.layout.clients {
		clients = append(clients, n.name)
	}
	return r.store.Cordon(ctx, client.CordonRequest{Hosts: clients})
}

func (r *run) startNodes(ctx context.Context, roles ...role) error {
	_, err := opStartNodes.onAll(ctx, r.parts, roles)
	return err
}

func (r *run) startContainers(ctx context.Context) error {
	ids, err := collect(ctx, opFill, r.parts, none{})
	if err != nil {
		return err
	}
	r.byID = map[addr.ID]*task{}
	for _, c := range r.plan.AllContainers() {
		t := &task{Container: c, id: ids[c.Index], streams: make([]streamLog, c.Group.Connections)}
		r.tasks, r.byID[t.id] = append(r.tasks, t), t
	}
	_, err = opConnect.onAll(ctx, r.parts, ids)
	return err
}
