package bench

import (
	"context"
	"fmt"
	"math"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/bench/machine"
	"perch.example/perch/harness/bench/node"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/load"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/host"
	"perch.example/perch/internal/base/wait"
)

// A creation holds at most this many tasks and groups.
const tasksPerCreate, groupsPerCreate = 10_000, 1000

// setUp brings the cluster from nothing to open streams and warm caches, and starts the clock.
func (c *coordinator) setUp(ctx context.Context) error {
	var warmup node.Warmup
	f := c.plan.Fleet
	all := func(method string, args any) func(context.Context) error {
		return func(ctx context.Context) error { return c.fleet.all(ctx, method, args) }
	}
	steps := []struct {
		name, text string
		do         func(context.Context) error
	}{
		{"replicas", "start " + count(f.StoreReplicas, "replica"), all("Launch", scenario.Replica)},
		{"routers", "start " + count(f.Routers, "router"), all("Launch", scenario.Router)},
		{"movers", "", all("Launch", scenario.Tasks)},
		{"hosts", fmt.Sprintf("start %s in %s", count(c.layout.Count(scenario.Host), "host"), count(c.layout.HostProcesses(), "process")),
			all("Launch", scenario.Host)},
		{"tasks", "create " + count(f.Tasks, "task"), func(ctx context.Context) (err error) {
			if warmup.Revision, err = c.createTasks(ctx); err != nil {
				return err
			}
			return c.fleet.all(ctx, "WarmRouters", warmup)
		}},
		{"caches", "resolve " + count(c.plan.Traffic.PeersPerHost, "address") + " on each host", func(ctx context.Context) error {
			return c.fleet.all(ctx, "WarmHosts", warmup)
		}},
		{"namespaces", "make a namespace for each task that has a stream", all("WarmTasks", machine.None{})},
		{"streams", "open " + count(c.plan.Slots(), "stream"), all("Open", machine.None{})},
		{"subscriptions", "wait for the hosts to subscribe", c.awaitSubscriptions},
		{"prime", "", all("Prime", machine.None{})},
	}
	// The limit only turns a hang into an error, so it is far above what any step should take.
	limit := time.Minute + time.Duration(f.Hosts)*20*time.Millisecond + time.Duration(f.Tasks)*100*time.Microsecond +
		time.Duration(c.plan.Slots())*time.Millisecond + 100*(c.plan.Network.Delay+c.plan.Network.Jitter+c.plan.Network.HintDelay.Max)
	if c.layout.TCP {
		limit += time.Duration(f.Tasks) * 20 * time.Millisecond
	}
	for _, step := range steps {
		if !c.layout.TCP && (step.name == "movers" || step.name == "namespaces") {
			continue
		}
		began := time.Now()
		ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("not done after %v", limit.Round(time.Second)))
		err := step.do(ctx)
		cancel()
		if err != nil {
			return fmt.Errorf("set up %s: %w", step.name, err)
		}
		took := time.Since(began).Round(time.Millisecond)
		c.report.Setup = append(c.report.Setup, Step{step.name, took.Seconds()})
		if step.text != "" {
			c.say("%s (%v)", step.text, took)
		}
	}
	return c.startClock(ctx)
}

// awaitSubscriptions lets the routers learn the caches, as they would have long ago in a fleet that had been up for
// a while. A router may have no room for some hosts, so the run goes ahead once no more come.
func (c *coordinator) awaitSubscriptions(ctx context.Context) error {
	const patience = 5 * time.Second
	fewest, progressed := math.MaxInt, time.Now()
	for {
		waiting, err := c.sum(ctx, "Unsubscribed")
		if err != nil || waiting == 0 {
			return err
		}
		if waiting < fewest {
			fewest, progressed = waiting, time.Now()
		} else if time.Since(progressed) > patience {
			c.say("%s did not subscribe", count(waiting, "host"))
			return nil
		}
		if !wait.For(ctx, 200*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
}

// createTasks creates the plan's tasks in order, and returns the revision of the last.
func (c *coordinator) createTasks(ctx context.Context) (last addr.Revision, err error) {
	f := c.plan.Fleet
	kind := func(int) string { return load.KindName }
	if c.layout.TCP {
		used := c.plan.Used()
		kind = func(task int) string {
			return map[bool]string{false: load.KindName, true: host.NamespaceKind}[used[task]]
		}
	}
	for next := 0; next < f.Tasks; {
		first := next
		var groups []client.TaskGroup
		for next < f.Tasks && next-first < tasksPerCreate && len(groups) < groupsPerCreate {
			home, end := f.HostOf(next), next+1
			for end < min(f.Tasks, first+tasksPerCreate) && f.HostOf(end) == home && kind(end) == kind(next) {
				end++
			}
			groups = append(groups, client.TaskGroup{Kind: kind(next), Count: end - next, Host: layout.Name(layout.Host(home))})
			next = end
		}
		created, err := c.create(ctx, groups...)
		if err != nil {
			return 0, err
		}
		if created.First != layout.ID(first) {
			return 0, fmt.Errorf("task %d was given the address %v, not %v", first, created.First, layout.ID(first))
		}
		for task := range created.Tasks() {
			last = task.Version
		}
	}
	c.ledger.saw(last)
	return last, nil
}

// create asks until the store has decided.
func (c *coordinator) create(ctx context.Context, groups ...client.TaskGroup) (created client.Created, err error) {
	err = untilKnown(ctx, client.NewRequestID(), func(id string) error {
		created, err = c.store.CreateTasks(ctx, client.CreateRequest{RequestID: id, Groups: groups})
		return err
	})
	return created, err
}

func (c *coordinator) startClock(ctx context.Context) (err error) {
	c.findLeader(ctx)
	if c.fleet.clocks, err = machine.CompareClocks(ctx, c.fleet.machines); err != nil {
		return err
	}
	// Every host must have heard before the first message is due.
	lead := 300*time.Millisecond + time.Duration(c.layout.HostProcesses())*time.Millisecond/2 +
		time.Duration(c.plan.Fleet.Hosts)*25*time.Microsecond
	start := history.Now().Add(lead)
	c.mu.Lock()
	c.start = start
	c.mu.Unlock()
	err = c.fleet.each(ctx, func(ctx context.Context, i int, m *machine.Client) error {
		return m.Call(ctx, "Begin", start+c.fleet.clocks.Offsets[i], nil)
	})
	if late := history.Now().Sub(start); err == nil && late > 0 {
		c.say("the last host heard of the start %v late, which counts as delay", late.Round(time.Millisecond))
	}
	return err
}

// count returns "1 host" or "2 hosts".
func count(n int, noun string) string {
	switch {
	case n == 1:
		return "1 " + noun
	case noun[len(noun)-1] == 's':
		return fmt.Sprintf("%d %ses", n, noun)
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
