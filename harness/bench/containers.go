package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/harness/bench/containers"
	"perch.example/perch/harness/scenario"
)

// containerFlags change a scenario of containers.
type containerFlags struct {
	scale     float64
	interrupt string
}

func (f *containerFlags) add(cmd *cobra.Command, options *containers.Options) {
	cmd.Flags().IntVar(&options.SourceCores, "source-cores", 0, "give each host that containers leave `N` cores of its own, and all else the others")
	cmd.Flags().StringVar(&options.Perch, "node-binary", "", "run containers' nodes from this perch `file`, such as an earlier release's; workers take the one of that name from their pack")
	cmd.Flags().StringVar((*string)(&options.Engine), "engine", "", "have agents try this `engine`, standby or criu, first for containers")
	cmd.Flags().Float64Var(&f.scale, "scale", 1, "multiply containers' counts, sizes and rates by this `fraction`")
	cmd.Flags().StringVar(&f.interrupt, "interrupt", "", "kill this `node`, target or leader, while the largest container is being copied")
}

func (f *containerFlags) apply(cmd *cobra.Command, s *scenario.Scenario) (err error) {
	unfit, kind := []string{"scale", "interrupt", "source-cores", "node-binary", "engine"}, "without"
	if s.Containers != nil {
		unfit, kind = []string{"plot", "random-faults", "sample", "profile", "batch"}, "of"
	}
	switch i := slices.IndexFunc(unfit, cmd.Flags().Changed); {
	case i >= 0:
		return fmt.Errorf("--%s is not for a scenario %s containers", unfit[i], kind)
	case s.Containers == nil:
		return nil
	case f.scale > 0 && f.scale <= 1:
		s.Scale(f.scale)
	default:
		return errors.New("--scale takes more than 0, and at most 1")
	}
	if f.interrupt != "" {
		if s.Containers.Interrupt, err = scenario.ParseVictim(f.interrupt); err != nil {
			return fmt.Errorf("--interrupt: %w", err)
		}
	}
	return nil
}

func runContainers(ctx context.Context, s *scenario.Scenario, options Options) (_ *Report, err error) {
	if len(options.Workers) > 0 {
		options.Containers.Workers, err = dialWorkers(ctx, options)
		for _, w := range options.Containers.Workers {
			defer w.Close() //nolint:errcheck // A worker's connection has nothing to report.
		}
		if err != nil {
			return nil, err
		}
	}
	var mu sync.Mutex
	began := time.Now()
	options.Containers.Keep, options.Containers.Dedicated = options.Keep, options.Dedicated
	result, err := containers.Run(ctx, s, options.Containers, func(format string, args ...any) {
		mu.Lock()
		defer mu.Unlock()
		if options.Progress != nil {
			fmt.Fprintf(options.Progress, "%7.2fs  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
		}
	})
	if err != nil {
		return nil, err
	}
	return &Report{
		Report: result.Verdict, Containers: result.Costs, MoveCPU: result.MoveCPU, Floor: result.Floor,
		Machines: result.Clocks, Workers: result.Workers,
	}, nil
}
