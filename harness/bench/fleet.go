package bench

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/bench/machine"
	"perch.example/perch/harness/faultnet"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// MachineInfo describes a worker's clock.
type MachineInfo struct {
	Address string `json:"address"`
	// OffsetMs is how far it was ahead of the coordinator's. ErrorMs is what may remain once that is taken
	// off: half the quickest round trip, and the drift over the run.
	OffsetMs float64 `json:"clock_offset_ms"`
	ErrorMs  float64 `json:"clock_error_ms"`
}

// fleet is the machines of a run, taken together.
type fleet struct {
	layout    *layout.Layout
	machines  []*machine.Client
	addresses faultnet.Addresses
	replicas  []addr.Locator
	board     *machine.Board // the scheduler's own view of the faults
	nodes     []nodeState    // by number
	claim     io.Closer      // of the loopback port

	offsets []history.Time
	margins []time.Duration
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
		err = f.dial(ctx, options)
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

func (f *fleet) dial(ctx context.Context, options Options) error {
	key, err := machine.LoadKey(options.KeyFile)
	if err != nil {
		return err
	}
	for _, address := range options.Workers {
		m, err := machine.Dial(ctx, address, key)
		if err != nil {
			return err
		}
		f.machines, f.layout.Workers = append(f.machines, m), append(f.layout.Workers, m.Ports)
	}
	return nil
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
func (f *fleet) watch(ctx context.Context) error { return f.all(ctx, "Watch", machine.None{}) }

// prepare makes the cluster's keys, sets up every machine, and returns the scheduler's client.
func (f *fleet) prepare(ctx context.Context, setup machine.Setup) (*client.Client, error) {
	for _, n := range f.layout.All(scenario.Replica) {
		f.replicas = append(f.replicas, f.addresses.Locator(f.layout.Number(n)))
	}
	keys, err := cluster.Generate(f.replicas)
	if err != nil {
		return nil, err
	}
	files, err := clusterFiles(keys)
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

func clusterFiles(keys *cluster.Cluster) (_ map[string][]byte, err error) {
	dir, err := os.MkdirTemp("", "perch-bench-keys-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if err := keys.Write(dir); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{}
	for _, e := range entries {
		if files[e.Name()], err = os.ReadFile(filepath.Join(dir, e.Name())); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// setClocks measures each machine's offset, one at a time so that the round trips do not queue.
func (f *fleet) setClocks(ctx context.Context) error {
	for _, m := range f.machines {
		offset, margin, err := m.Offset(ctx)
		if err != nil {
			return err
		}
		f.offsets, f.margins = append(f.offsets, offset), append(f.margins, margin)
	}
	return nil
}

// checkClocks measures again, and returns the most by which two machines' corrected clocks can differ.
func (f *fleet) checkClocks(ctx context.Context) (infos []MachineInfo, between time.Duration, err error) {
	var worst, second time.Duration
	for i, m := range f.machines {
		offset, margin, err := m.Offset(ctx)
		if err != nil {
			return nil, 0, err
		}
		e := max(f.margins[i], margin+offset.Sub(f.offsets[i]).Abs())
		worst, second = max(worst, e), max(second, min(worst, e))
		if m.Name != "" {
			infos = append(infos, MachineInfo{m.Name, milliseconds(time.Duration(f.offsets[i])), milliseconds(e)})
		}
	}
	return infos, worst + second, nil
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
