package bench

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/bench/machine"
	"perch.example/perch/harness/faultnet"
	"perch.example/perch/harness/scenario"
)

// fleet is the machines of a run, taken together.
type fleet struct {
	layout    *layout.Layout
	machines  []*machine.Client
	addresses faultnet.Addresses
	replicas  []addr.Locator
	board     *machine.Board  // the scheduler's own view of the faults
	nodes     []nodeState     // by number
	claim     io.Closer       // of the loopback port
	clocks    *machine.Clocks // once the traffic has started
}

// connect reaches the machines, and completes l with their addresses.
func connect(ctx context.Context, l *layout.Layout, options Options) (_ *fleet, err error) {
	f := &fleet{layout: l, nodes: make([]nodeState, l.Size())}
	defer func() {
		if err != nil {
			err = errors.Join(err, f.close())
		}
	}()
	if len(options.Workers) == 0 {
		f.machines = []*machine.Client{machine.Local(options.Keep)}
		l.Loopback, f.claim, err = faultnet.ClaimLoopback()
	} else {
		f.machines, err = dialWorkers(ctx, options)
		for _, m := range f.machines {
			l.Workers = append(l.Workers, m.Ports)
		}
	}
	if err != nil {
		return nil, err
	}
	if f.addresses, err = l.Addresses(); err != nil {
		return nil, err
	}
	f.board, err = machine.NewBoard(l)
	return f, err
}

// dialWorkers returns those that it reached, for the caller to close, even with an error.
func dialWorkers(ctx context.Context, options Options) (workers []*machine.Client, err error) {
	key, err := machine.LoadKey(options.KeyFile)
	if err != nil {
		return nil, err
	}
	for _, address := range options.Workers {
		m, err := machine.Dial(ctx, address, key)
		if err != nil {
			return workers, err
		}
		workers = append(workers, m)
	}
	return workers, nil
}

func (f *fleet) close() (err error) {
	for _, m := range f.machines {
		err = errors.Join(err, m.Close())
	}
	if f.board != nil {
		err = errors.Join(err, f.board.Close())
	}
	if f.claim != nil {
		err = errors.Join(err, f.claim.Close())
	}
	return err
}

// each calls do for all machines at once. The first error ends the others' context.
func (f *fleet) each(ctx context.Context, do func(ctx context.Context, i int, m *machine.Client) error) error {
	if len(f.machines) == 1 {
		return do(ctx, 0, f.machines[0])
	}
	g, ctx := errgroup.WithContext(ctx)
	for i, m := range f.machines {
		g.Go(func() error { return do(ctx, i, m) })
	}
	return g.Wait()
}

// all calls a method on every machine.
func (f *fleet) all(ctx context.Context, method string, args any) error {
	return f.each(ctx, func(ctx context.Context, _ int, m *machine.Client) error { return m.Call(ctx, method, args, nil) })
}

// ask calls a method on every machine, and returns their replies.
func ask[Reply any](ctx context.Context, f *fleet, method string, args any) ([]Reply, error) {
	replies := make([]Reply, len(f.machines))
	err := f.each(ctx, func(ctx context.Context, i int, m *machine.Client) error {
		return m.Call(ctx, method, args, &replies[i])
	})
	if err != nil {
		return nil, err
	}
	return replies, nil
}

// watch returns when a node fails by itself, or a machine is lost.
func (f *fleet) watch(ctx context.Context) error {
	return f.each(ctx, func(ctx context.Context, _ int, m *machine.Client) error { return m.Watch(ctx) })
}

// prepare makes the cluster's keys, sets up every machine, and returns the scheduler's client.
func (f *fleet) prepare(ctx context.Context, setup machine.Setup) (*client.Client, error) {
	for _, n := range f.layout.All(scenario.Replica) {
		f.replicas = append(f.replicas, f.addresses.Locator(f.layout.Number(n)))
	}
	keys, err := cluster.Generate(f.replicas)
	if err != nil {
		return nil, err
	}
	files, err := machine.ClusterFiles(keys)
	if err != nil {
		return nil, err
	}
	err = f.each(ctx, func(ctx context.Context, i int, m *machine.Client) error {
		setup := setup
		setup.Layout, setup.Index, setup.Cluster = *f.layout, i, files
		return m.Call(ctx, "Prepare", setup, nil)
	})
	if err != nil {
		return nil, err
	}
	network := faultnet.New(f.board.Board, f.addresses, faultnet.Scheduler, faultnet.Conditions{}, uint64(setup.Scenario.Seed))
	return client.New(client.Config{Cluster: keys, Network: network})
}
