package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
)

// perchSystem runs replicas and routers as `perch store` and `perch router`, and hosts as host.Agents.
type perchSystem struct {
	options
	lab     *lab
	cluster *cluster.Cluster
	store   *client.Client
}

func hostName(h int) string { return fmt.Sprint("host-", h) }

func (p *perchSystem) start(ctx context.Context) (err error) {
	l := p.lab
	var replicas []addr.Locator
	for i := range p.Replicas {
		replicas = append(replicas, l.net.server(i))
	}
	if p.cluster, err = cluster.Generate(replicas); err != nil {
		return err
	}
	if err := p.cluster.Write(l.path("cluster")); err != nil {
		return err
	}
	for i, at := range replicas {
		flags := p.flags(at, "--data-dir", l.path("data-", i), "--runtime-dir", l.path("run-", i))
		if out, err := l.command("perch", append([]string{"store", "init"}, flags...)...).CombinedOutput(); err != nil {
			return fmt.Errorf("store init: %w: %s", err, out)
		}
		if _, err := l.launch(replicaRole, l.command("perch", append([]string{"store"}, flags...)...)); err != nil {
			return err
		}
	}
	for i := range p.Routers {
		if _, err := p.startRouter(l.net.server(p.Replicas + i)); err != nil {
			return err
		}
	}
	if p.store, err = p.newClient(ctx); err != nil {
		return err
	}
	if err := p.awaitRouters(ctx); err != nil {
		return err
	}
	if err := l.startWorkers(ctx, p.workload); err != nil {
		return err
	}
	_, err = l.tell(ctx, "StartAgents", 0)
	return err
}

func (p *perchSystem) flags(at addr.Locator, more ...string) []string {
	return append(more, "--cluster", p.lab.path("cluster"), "--listen", at.String())
}

func (p *perchSystem) startRouter(at addr.Locator) (*process, error) {
	return p.lab.launch(routerRole, p.lab.command("perch", p.flags(at, "router", "--data-dir", p.lab.path("router-", at))...))
}

func (p *perchSystem) newClient(ctx context.Context) (*client.Client, error) {
	c, err := client.New(client.Config{Cluster: p.cluster, Role: cluster.Admin, Patience: time.Minute})
	if err != nil {
		return nil, err
	}
	if _, err := c.Leader(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (p *perchSystem) status(ctx context.Context) (client.Status, error) {
	leader, err := p.store.Leader(ctx)
	if err != nil {
		return client.Status{}, err
	}
	return p.store.Status(ctx, leader)
}

func (p *perchSystem) awaitRouters(ctx context.Context) error {
	return await(ctx, 20*time.Millisecond, func(ctx context.Context) error {
		s, err := p.status(ctx)
		if err == nil && (len(s.Routers) < p.Routers || slices.ContainsFunc(s.Routers, func(r client.RouterStatus) bool { return !r.Reachable || r.Lag > 0 })) {
			err = fmt.Errorf("the routers are not ready: %+v", s.Routers)
		}
		return err
	})
}

func (p *perchSystem) load(ctx context.Context) error {
	hostsAtOnce := max(50_000/p.PerHost, 1)
	for first := 0; first < p.Hosts; first += hostsAtOnce {
		var groups []client.TaskGroup
		for h := first; h < min(first+hostsAtOnce, p.Hosts); h++ {
			groups = append(groups, client.TaskGroup{Kind: host.EchoKind, Count: p.PerHost, Host: hostName(h)})
		}
		created, err := p.store.CreateTasks(ctx, client.CreateRequest{Groups: groups})
		if err != nil {
			return err
		}
		if created.First != addr.ID(1+first*p.PerHost) || created.Count != len(groups)*p.PerHost {
			return fmt.Errorf("created %d tasks from %v for the hosts from %d", created.Count, created.First, first)
		}
	}
	if err := p.awaitRouters(ctx); err != nil {
		return err
	}
	return await(ctx, 20*time.Millisecond, func(ctx context.Context) error {
		running, err := p.lab.tell(ctx, "CountTasks", 0)
		if err == nil && running != p.tasks() {
			err = fmt.Errorf("hosts run %d tasks of %d", running, p.tasks())
		}
		return err
	})
}

func (p *perchSystem) attach(ctx context.Context) error {
	if _, err := p.lab.tell(ctx, "Expect", 0); err != nil {
		return err
	}
	if _, err := p.lab.tell(ctx, "FillCaches", 0); err != nil {
		return err
	}
	for last := 0; last < p.Hosts; time.Sleep(20 * time.Millisecond) { // for as long as the set-up may take
		subscribed, err := p.lab.tell(ctx, "CountSubscribed", 0)
		if err != nil {
			return fmt.Errorf("%d hosts have subscribed: %w", last, err)
		}
		last = subscribed
	}
	return nil
}

// change moves each task: it is frozen, checkpointed, and restored on its target.
func (p *perchSystem) change(ctx context.Context, burst []change) ([]uint64, error) {
	versions := make([]uint64, len(burst))
	var g errgroup.Group
	for i, c := range burst {
		g.Go(func() error {
			moved, err := p.store.Move(ctx, client.MoveRequest{ID: c.ID, To: hostName(c.To)})
			// A scheduler would ask again, and the time that takes counts.
			for client.OutcomeOf(err) == client.Aborted {
				moved, err = p.store.Move(ctx, client.MoveRequest{ID: c.ID, To: hostName(c.To)})
			}
			versions[i] = uint64(moved.Task.Version)
			return err
		})
	}
	return versions, g.Wait()
}

func (p *perchSystem) list(ctx context.Context, each func(addr.ID, addr.Locator)) (n int, err error) {
	for m, err := range p.store.ListMappings(ctx, client.TaskFilter{}) {
		if err != nil {
			return n, err
		}
		if n++; each != nil {
			each(m.ID, m.Locator)
		}
	}
	return n, nil
}

func (p *perchSystem) close() {
	if p.store != nil {
		p.store.Close()
	}
}

type perchWriter struct{ *client.Client }

func (p *perchSystem) connect(ctx context.Context) (writer, error) {
	c, err := p.newClient(ctx)
	return perchWriter{c}, err
}

// create lets the store place the tasks, and returns once their hosts run them and the routers have them.
func (w perchWriter) create(ctx context.Context, n int) (batch, error) {
	created, err := w.CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: host.EchoKind, Count: n}}})
	if err == nil && created.Count != n {
		err = fmt.Errorf("created %d tasks, not %d", created.Count, n)
	}
	return batch{created.First, uint64(created.FirstVersion), n}, err
}

func (w perchWriter) remove(ctx context.Context, b batch) error {
	refs := make([]client.TaskRef, b.count)
	for i := range refs {
		refs[i] = client.TaskRef{ID: b.first + addr.ID(i), Version: addr.Revision(b.version) + addr.Revision(i)}
	}
	n, err := w.DeleteTasks(ctx, client.DeleteRequest{Tasks: refs})
	if err == nil && n != b.count {
		err = fmt.Errorf("deleted %d tasks, not %d", n, b.count)
	}
	return err
}

func (w perchWriter) close() { w.Close() }
