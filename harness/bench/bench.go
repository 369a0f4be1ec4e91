package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/harness/bench/containers"
	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/bench/machine"
	"perch.example/perch/harness/bench/node"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/judge"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/base/wait"
)

// Options are the choices that a scenario leaves open. The zero value runs quietly on this machine.
type Options struct {
	// Containers is for a scenario of those.
	Containers containers.Options
	// Keep, unless empty, is a new or empty directory for the run's logs, disks and history.
	Keep string
	// Profiles, unless empty, is a directory for CPU profiles.
	Profiles string
	// SampleEvery is how often memory, goroutines and disk are recorded; 0 is never.
	SampleEvery time.Duration

	// Batch, unless nil, replaces what the machines' cores would choose; see node.Config.
	Batch *time.Duration

	// Workers are the machines to run on, which hold the key in KeyFile. None is this machine.
	Workers []string
	KeyFile string
	// Dedicated is how many of the first workers run only replicas and routers.
	Dedicated int

	// Progress, unless nil, is told of each step as it happens.
	Progress io.Writer
}

// Report is the judge's report, and what only the coordinator knows.
type Report struct {
	*judge.Report
	Setup []Step `json:"setup,omitempty"`
	// Nice is the priority of the nodes' threads: the package's where every machine allowed that.
	Nice      int        `json:"nice"`
	Crowding  *Crowding  `json:"crowding,omitempty"`
	Queues    *Queues    `json:"queues,omitempty"`
	HostDrops node.Drops `json:"host_drops,omitempty"`
	// SlowestHostRestart is in seconds, from a killed host's new start until it had registered.
	SlowestHostRestart float64                 `json:"slowest_host_restart_s,omitempty"`
	Samples            []Sample                `json:"samples,omitempty"`
	Machines           []machine.ClockInfo     `json:"machines,omitempty"`
	Containers         *containers.Costs       `json:"containers,omitempty"`
	MoveCPU            *containers.MoveCPU     `json:"move_cpu,omitempty"`
	Floor              *containers.Floor       `json:"floor,omitempty"`
	Workers            []containers.WorkerLoad `json:"workers,omitempty"`
}

// Step is one part of the warm-up.
type Step struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"s"`
}

// coordinator is the state of one run.
type coordinator struct {
	options Options
	plan    *scenario.Plan
	layout  *layout.Layout
	fleet   *fleet
	store   *client.Client
	ledger  *ledger
	fail    context.CancelCauseFunc // ends the run as one that could not be played
	start   history.Time
	report  Report

	mu     sync.Mutex // guards the rest, and Progress
	leader int        // the replica last known to lead
}

// Run plays a scenario. An error means that it could not; whether the promises held is in the report.
// However it ends, no process is left. The nodes are this program, which must have Command among its own.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*Report, error) {
	if s.Containers != nil {
		return runContainers(ctx, s, options)
	}
	c := &coordinator{options: options, plan: scenario.NewPlan(s)}
	c.layout = &layout.Layout{Fleet: s.Fleet, Spares: s.Spares(), TCP: s.Traffic.Transport == scenario.TCP, Dedicated: options.Dedicated}
	c.ledger = newLedger(s.Fleet)
	ctx, c.fail = context.WithCancelCause(ctx)
	defer c.fail(nil)
	run, err := c.record(ctx)
	if err != nil {
		return nil, err
	}
	if options.Keep != "" {
		if err := saveHistory(options.Keep, s, run); err != nil {
			return nil, err
		}
	}
	c.say("judge the history")
	if c.report.Report, err = judge.Judge(c.plan, run); err != nil {
		return nil, fmt.Errorf("judge the history: %w", err)
	}
	return &c.report, nil
}

// record runs the cluster from launch to its end, and returns what happened.
func (c *coordinator) record(ctx context.Context) (run *history.Run, err error) {
	launched := history.Now()
	if c.fleet, err = connect(ctx, c.layout, c.options); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx) // the first failure, not one of its consequences
		}
		if c.fail(nil); err == nil {
			c.say("remove the nodes' files")
		}
		err = errors.Join(err, c.fleet.close())
	}()
	go func() { c.fail(c.fleet.watch(ctx)) }()
	setup := machine.Setup{Scenario: c.plan.Scenario, Profile: c.options.Profiles != ""}
	setup.Batch, setup.Round = c.crowding()
	if c.store, err = c.fleet.prepare(ctx, setup); err != nil {
		return nil, err
	}
	defer c.store.Close()
	if err := c.setUp(ctx); err != nil {
		return nil, err
	}
	run = &history.Run{Start: c.start, Warmup: c.start.Sub(launched)}
	c.play(ctx)
	run.End = history.Now()
	return run, c.gather(ctx, run)
}

// say reports progress, with the time on the traffic's clock once that runs.
func (c *coordinator) say(format string, args ...any) {
	if c.options.Progress == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	stamp := "set-up"
	if c.start != 0 {
		stamp = fmt.Sprintf("%.2fs", max(history.Now().Sub(c.start), 0).Seconds())
	}
	_, _ = fmt.Fprintf(c.options.Progress, "%8s  %s\n", stamp, fmt.Sprintf(format, args...))
}

// until sleeps until a time on the traffic's clock.
func (c *coordinator) until(ctx context.Context, at time.Duration) bool {
	return wait.For(ctx, c.start.Add(at).Sub(history.Now()))
}
