package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/wire"
)

// table measures memory before the listing, which would flatter Perch: etcd builds its whole answer at once.
func table(ctx context.Context, o options, s system, l *lab) ([]string, error) {
	began := time.Now()
	if err := s.load(ctx); err != nil {
		return nil, err
	}
	lines := []string{fmt.Sprintf("%d tasks loaded in %.2f s", o.tasks(), time.Since(began).Seconds())}
	p, isPerch := s.(*perchSystem)
	var agent *process
	if isPerch {
		var err error
		if agent, err = l.launch(hostRole, l.command("perch", p.flags(l.net.host(o.Hosts), "host", "--name", "idle", "--rack", "idle")...)); err != nil {
			return lines, err
		}
	}
	time.Sleep(o.Span / 2)
	idle := make(map[role]func() string)
	for _, r := range []role{replicaRole, routerRole} {
		idle[r] = meter(l.all(r)...)
	}
	if isPerch {
		idle[hostRole] = meter(agent)
	}
	time.Sleep(o.Span)
	line := "idle: each replica " + idle[replicaRole]()
	if isPerch {
		line += fmt.Sprintf(", each router %s, an agent %s and %s", idle[routerRole](), idle[hostRole](), memory(agent))
	}
	lines = append(lines, l.serverMemory(), line)

	began = time.Now()
	if err := checkTable(ctx, o, s, l, nil); err != nil {
		return lines, err
	}
	lines = append(lines, fmt.Sprintf("listed in %.2f s", time.Since(began).Seconds()))
	if !isPerch {
		return lines, nil
	}
	line, err := p.timeRecords(ctx)
	if err != nil {
		return lines, err
	}
	lines = append(lines, line)
	line, err = p.timeNewRouters(ctx)
	return append(lines, line), err
}

// meter returns a function that gives the mean share of a core that the processes have used since.
func meter(processes ...*process) func() string {
	before, start := cpu(processes...), time.Now()
	return func() string {
		return fmt.Sprintf("%.3f%% of a core", 100*(cpu(processes...)-before).Seconds()/time.Since(start).Seconds()/float64(len(processes)))
	}
}

func count[T any](what string, want int, all func(func(T, error) bool)) (took time.Duration, err error) {
	began, n := time.Now(), 0
	for _, err := range all {
		if err != nil {
			return 0, err
		}
		n++
	}
	if n != want {
		return 0, fmt.Errorf("listed %d %s, not %d", n, what, want)
	}
	return time.Since(began), nil
}

func (p *perchSystem) timeRecords(ctx context.Context) (string, error) {
	took, err := count("tasks", p.tasks(), p.store.ListTasks(ctx, client.TaskFilter{}))
	return fmt.Sprintf("listed with hosts and kinds in %.2f s", took.Seconds()), err
}

func (p *perchSystem) timeStatus(ctx context.Context) (string, error) {
	listing, err := count("hosts", p.Hosts, p.store.ListHosts(ctx, client.HostFilter{}))
	if err != nil {
		return "", err
	}
	began := time.Now()
	if out, err := p.lab.command("perch", "status", "--cluster", p.lab.path("cluster")).CombinedOutput(); err != nil {
		return "", fmt.Errorf("perch status: %w: %s", err, out)
	}
	return fmt.Sprintf("perch status takes %d ms, listing hosts %d ms", time.Since(began).Milliseconds(), listing.Milliseconds()), nil
}

// timeNewRouters starts a few routers with empty disks, one after another, while one caller commits without pause.
func (p *perchSystem) timeNewRouters(ctx context.Context) (string, error) {
	var starts, before, during []time.Duration
	for i := range 5 {
		quiet, err := p.commitDuring(ctx, func() error { time.Sleep(p.Span / 20); return nil })
		if err != nil {
			return "", err
		}
		busy, err := p.commitDuring(ctx, func() error {
			at, began := p.lab.net.server(p.Replicas+p.Routers+i), time.Now()
			_, err := p.startRouter(at)
			if err == nil {
				err = p.awaitAnswer(ctx, at, addr.ID(p.tasks()))
			}
			starts = append(starts, time.Since(began))
			return err
		})
		if err != nil {
			return "", err
		}
		before, during = slices.Concat(before, quiet), slices.Concat(during, busy)
	}
	return fmt.Sprintf("a new router answers after %s; commits before %s, during %s", quantiles(starts), quantiles(before), quantiles(during)), nil
}

func (p *perchSystem) commitDuring(ctx context.Context, during func() error) (times []time.Duration, err error) {
	var done atomic.Bool
	var g errgroup.Group
	g.Go(func() (err error) {
		for err == nil && !done.Load() {
			began := time.Now()
			_, err = perchWriter{p.store}.create(ctx, 1)
			times = append(times, time.Since(began))
		}
		return err
	})
	err = during()
	done.Store(true)
	err = errors.Join(err, g.Wait())
	return times, err
}

// awaitAnswer asks a router where a task is, as a host would, until it gives the task's home.
func (p *perchSystem) awaitAnswer(ctx context.Context, router addr.Locator, id addr.ID) error {
	keys, _ := p.cluster.DatagramKeys() // a generated cluster has them
	socket, err := loop.Listen(nil, p.lab.net.host(p.Hosts+1), keys)
	if err != nil {
		return err
	}
	defer func() { _ = socket.Close() }()
	answers := new(lastAnswer)
	socket.Start(answers)
	return await(ctx, time.Millisecond, func(context.Context) (err error) {
		socket.Do(func(time.Time) {
			if answers.ID != id || answers.Locator != p.lab.net.host(p.home(id)) {
				err = fmt.Errorf("the router's last answer for %v was %+v", id, answers.Mapping)
				socket.Send(router, &wire.Lookup{IDs: []addr.ID{id}})
			}
		})
		return err
	})
}

// lastAnswer is a wire.Node that keeps the last hint it was sent.
type lastAnswer struct{ wire.Hint }

func (*lastAnswer) Tick(time.Time)      {}
func (*lastAnswer) Deadline() time.Time { return time.Time{} }

func (a *lastAnswer) Receive(_ time.Time, _ addr.Locator, m wire.Message) {
	if hints, ok := m.(*wire.Hints); ok && len(hints.Hints) > 0 {
		a.Hint = hints.Hints[0]
	}
}
