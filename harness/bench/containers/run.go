package containers

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	worker "perch.example/perch/harness/bench/machine"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/judge"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/base/wait"
)

const (
	// hung bounds each step of the set-up, and the check.
	hung = 10 * time.Minute
	// startLead lets every site hear of the traffic's start, and make its streams ready, before a write is due.
	// The slowest of many sites hears later, so each adds leadPerSite.
	startLead, leadPerSite = 200 * time.Millisecond, 10 * time.Millisecond
)

// A run is the coordinator's state.
type run struct {
	options Options
	say     func(format string, args ...any)
	plan    *scenario.Plan
	layout  *layout
	parts   []part // by the sites' numbers
	keys    *cluster.Cluster
	store   *client.Client
	tasks   []*task // by the containers' numbers
	byID    map[addr.ID]*task

	inventories []inventory // by site, as are meters and stolen
	clocks      *worker.Clocks
	began       time.Time // the traffic's clock
	drain       drain
	cpu         cpuReadings
	meters      []meterLog
	stolen      []float64 // seconds, under the traffic

	explained map[*int]int // how many examples the report has of each kind of violation

	mu sync.Mutex // guards struck, and report.Unchecked, while the traffic runs
	// struck has the time by which each node that was killed without warning was certainly silent, by name.
	struck map[string]time.Duration
	report judge.Report
}

// A task is what the coordinator learns of a container.
type task struct {
	scenario.Container
	id      addr.ID
	streams []streamLog // by connection
	weight
	moves   []*move
	history client.History
	died    bool // with a host that the scenario killed
}

// A Result is what a run found. Costs and MoveCPU are nil without a drain, and Clocks and Workers without workers.
type Result struct {
	Verdict *judge.Report
	Costs   *Costs
	MoveCPU *MoveCPU
	Floor   *Floor
	Clocks  []worker.ClockInfo
	Workers []WorkerLoad
}

// Run plays a scenario, and tells say of each step. An error means that it could not. It leaves nothing but the logs
// that the options keep.
func Run(ctx context.Context, s *scenario.Scenario, options Options, say func(format string, args ...any)) (_ *Result, err error) {
	r := &run{options: options, say: say, plan: scenario.NewPlan(s), struck: map[string]time.Duration{}}
	if r.layout, err = newLayout(s, len(options.Workers), options.Dedicated); err != nil {
		return nil, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r.parts = []part{{local: newSite(options.Keep)}}
	for _, w := range options.Workers {
		r.parts = append(r.parts, part{index: len(r.parts), remote: w})
		go func() { fail(w.Watch(ctx)) }()
	}
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx) // the first failure, not one of its consequences
		}
		err = errors.Join(err, r.close())
	}()
	if err := r.setUp(ctx); err != nil {
		return nil, err
	}
	if err := r.play(ctx); err != nil {
		return nil, err
	}
	clocks, clockError, err := r.clocks.Check(ctx)
	if err != nil {
		return nil, err
	}
	r.report.ClockErrorMS = judge.Millis(clockError)
	say("checking every value")
	if err := r.check(ctx); err != nil {
		return nil, err
	}
	result := &Result{Verdict: &r.report, Costs: r.measure(), Floor: r.floor(), Clocks: clocks, Workers: r.workerLoads()}
	result.MoveCPU = r.moveCPU()
	return result, nil
}

func (r *run) close() error {
	if r.store != nil {
		r.store.Close()
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	// One part's failure must not cut the others short.
	return each(ctx, -1, r.parts, func(_ context.Context, p part) error { return p.close(ctx) })
}

func (r *run) now() time.Duration { return time.Since(r.began) }

// until sleeps until a time on the traffic's clock, and reports whether ctx is still live.
func (r *run) until(ctx context.Context, at time.Duration) bool { return wait.For(ctx, at-r.now()) }

func (r *run) partOf(n *node) part { return r.parts[n.site] }

// play runs the traffic, and the events under it.
func (r *run) play(ctx context.Context) error {
	if err := r.startTraffic(ctx); err != nil {
		return err
	}
	if err := r.playEvents(ctx); err != nil {
		return err
	}
	logs, err := opStopTraffic.onAll(ctx, r.parts, none{})
	if err != nil {
		return err
	}
	for _, log := range logs {
		r.stolen = append(r.stolen, log.StolenS)
		for _, s := range log.Streams {
			r.tasks[s.Container].streams[s.Connection] = s
		}
	}
	return nil
}

func (r *run) startTraffic(ctx context.Context) (err error) {
	if r.clocks, err = worker.CompareClocks(ctx, r.options.Workers); err != nil {
		return err
	}
	offsets := append([]history.Time{0}, r.clocks.Offsets...)
	start := history.Now().Add(startLead + time.Duration(len(r.parts))*leadPerSite)
	r.began = start.Local()
	_, err = opStartTraffic.onEach(ctx, r.parts, func(p part) history.Time { return start + offsets[p.index] })
	if late := r.now(); err == nil && late > 0 {
		r.say("the last machine heard of the start %v late, which counts as delay", late.Round(time.Millisecond))
	}
	return err
}

// playEvents returns when the traffic is to end: some time after the drain and the kills, or with the scenario.
func (r *run) playEvents(ctx context.Context) error {
	events, failing := errgroup.WithContext(ctx)
	traffic, stop := context.WithDeadline(failing, r.began.Add(r.plan.Duration))
	defer stop()
	var hogsEnd time.Duration
	for _, e := range r.plan.Events {
		switch {
		case e.Drain != nil:
			events.Go(func() error { return r.playDrain(failing, traffic, e) })
		case e.Kill != nil:
			events.Go(func() error { return r.playKill(failing, traffic, e) })
		case e.Hog != nil: // The sites play it.
			r.say("%d busy loops will run on each host from %v, for %v", e.Hog.Loops, e.At, e.Hog.For)
			hogsEnd = max(hogsEnd, e.At+e.Hog.For)
		}
	}
	if err := events.Wait(); err != nil {
		return err
	}
	end := max(r.now(), 0) + r.plan.Containers.After
	if r.drainEvent() == nil {
		end = max(end, hogsEnd)
	}
	r.until(ctx, min(end, r.plan.Duration))
	return ctx.Err()
}
