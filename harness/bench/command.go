package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"perch.example/perch/harness/bench/machine"
	"perch.example/perch/harness/bench/node"
	"perch.example/perch/harness/judge"
	"perch.example/perch/harness/plot"
	"perch.example/perch/harness/poller"
	"perch.example/perch/harness/scenario"
)

// exitError chooses the process's exit code.
type exitError struct {
	error
	code int
}

func (e exitError) ExitCode() int { return e.code }
func (e exitError) Unwrap() error { return e.error }

// errBroken has no text, since the summary has already said which promise broke.
var errBroken = exitError{errors.New(""), 1}

// runE gives every error but errBroken the code for "could not run".
func runE(f func(cmd *cobra.Command, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		err := f(cmd, args)
		switch {
		case err == nil || errors.Is(err, errBroken):
			return err
		case cmd.Context().Err() != nil:
			err = errors.New("interrupted")
		}
		return exitError{err, 2}
	}
}

// outputs are the files that a verdict is written to.
type outputs struct{ report, plot string }

func (o *outputs) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.report, "report", "", "write the report to this JSON `file`")
	cmd.Flags().StringVar(&o.plot, "plot", "", "draw delay over time in this SVG `file`")
}

// check finds a mistyped path before the run instead of after it.
func (o *outputs) check() error {
	for _, path := range []string{o.report, o.plot} {
		info, err := os.Stat(path)
		switch {
		case path == "":
			continue
		case err == nil && info.IsDir():
			err = unix.EISDIR
		case err == nil:
			err = unix.Access(path, unix.W_OK)
		default:
			err = unix.Access(filepath.Dir(path), unix.W_OK)
		}
		if err != nil {
			return fmt.Errorf("cannot write %s: %w", path, err)
		}
	}
	return nil
}

// write saves the files and prints the summary. It returns errBroken if a promise broke.
func (o *outputs) write(out io.Writer, r *Report) error {
	if o.report != "" {
		text, err := json.MarshalIndent(r, "", "  ")
		if err != nil {
			return err
		}
		if err := os.WriteFile(o.report, append(text, '\n'), 0o666); err != nil {
			return err
		}
	}
	if o.plot != "" {
		var svg bytes.Buffer
		if err := plot.Write(&svg, r.Timeline); err != nil {
			return err
		}
		if err := os.WriteFile(o.plot, svg.Bytes(), 0o666); err != nil {
			return err
		}
	}
	if r.Setup != nil && r.Nice != node.Nice {
		_, _ = fmt.Fprintf(out, "the nodes ran at nice %d, and not at the package's %d\n", r.Nice, node.Nice)
	}
	if len(r.HostDrops) > 0 {
		_, _ = fmt.Fprintf(out, "hosts dropped %s\n", strings.TrimPrefix(fmt.Sprint(r.HostDrops), "map"))
	}
	for _, w := range r.Workers {
		w.WriteSummary(out)
	}
	if r.Floor != nil {
		r.Floor.WriteSummary(out)
	}
	if r.MoveCPU != nil {
		r.MoveCPU.WriteSummary(out)
	}
	if r.Containers != nil {
		r.Containers.WriteSummary(out)
	}
	if err := r.WriteSummary(out); err != nil || r.OK {
		return err
	}
	return errBroken
}

// Command returns `perch bench`.
func Command() *cobra.Command {
	var (
		options         Options
		out             outputs
		rack            containerFlags
		seed            int64
		noEvents, quiet bool
		faultGap        time.Duration
		batch           time.Duration
	)
	cmd := &cobra.Command{
		Use:   "bench SCENARIO.yaml",
		Short: "Play a scenario on a real cluster and check every promise",
		Long: `Starts a cluster with every node in a process of its own, plays the scenario's
traffic and events, and checks each promise against what was recorded.

Exits 0 if every promise held, 1 if one broke, and 2 if it could not run.`,
		Example: "  perch bench scenarios/smoke.yaml --report report.json --plot delay.svg",
		Args:    cobra.ExactArgs(1),
	}
	cmd.RunE = runE(func(cmd *cobra.Command, args []string) error {
		s, err := scenario.Load(args[0])
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("seed") {
			s.Seed = seed
		}
		if err := rack.apply(cmd, s); err != nil {
			return err
		}
		if noEvents {
			s.Events = nil
		}
		if faultGap != 0 {
			s.Events = append(s.Events, RandomFaults(s, faultGap)...)
			if !cmd.Flags().Changed("sample") {
				options.SampleEvery = max(s.Duration/60, time.Second)
			}
		}
		if cmd.Flags().Changed("batch") {
			options.Batch = &batch
		}
		if !quiet {
			options.Progress = cmd.ErrOrStderr()
		}
		if err := errors.Join(checkFlags(options, faultGap), makeDirs(options), out.check()); err != nil {
			return err
		}
		report, err := Run(cmd.Context(), s, options)
		if err != nil {
			return err
		}
		return out.write(cmd.OutOrStdout(), report)
	})
	out.addFlags(cmd)
	rack.add(cmd, &options.Containers)
	flags := cmd.Flags()
	flags.Int64Var(&seed, "seed", 0, "replace the scenario's seed")
	flags.BoolVar(&noEvents, "no-events", false, "play the traffic alone, which gives the machine's floor")
	flags.DurationVar(&faultGap, "random-faults", 0, "add faults drawn from the seed, about this far apart")
	flags.DurationVar(&options.SampleEvery, "sample", 0, "record memory, goroutines and disk this often (with --random-faults, 60 times)")
	flags.StringVar(&options.Keep, "keep", "", "keep the logs, disks and history in this new `directory`")
	flags.StringVar(&options.Profiles, "profile", "", "write the nodes' CPU profiles to this `directory`")
	flags.StringSliceVar(&options.Workers, "workers", nil, "run the nodes on the workers at these `addresses`")
	flags.StringVar(&options.KeyFile, "key", "", "the workers' key `file`, from perch bench key")
	flags.IntVar(&options.Dedicated, "dedicated", 0, "keep the first `N` workers for replicas and routers alone")
	flags.DurationVar(&batch, "batch", 0, "wake each host process at most this often (default: 0 unless the machine is crowded)")
	flags.BoolVarP(&quiet, "quiet", "q", false, "print the summary only")
	cmd.AddCommand(judgeCommand(), workerCommand(), keyCommand(), packCommand())
	cmd.AddCommand(machine.ChildCommands()...)
	return cmd
}

func checkFlags(o Options, faultGap time.Duration) error {
	const least = 100 * time.Millisecond
	switch {
	case faultGap != 0 && faultGap < least, o.SampleEvery != 0 && o.SampleEvery < least:
		return fmt.Errorf("--random-faults and --sample take at least %v", least)
	case o.Batch != nil && (*o.Batch < 0 || *o.Batch > poller.MaxGap):
		return fmt.Errorf("--batch takes 0 to %v", poller.MaxGap)
	case (len(o.Workers) > 0) != (o.KeyFile != ""):
		return errors.New("--workers and --key go together")
	}
	if entries, _ := os.ReadDir(o.Keep); len(entries) > 0 {
		return fmt.Errorf("--keep: %s is not empty", o.Keep)
	}
	return nil
}

func makeDirs(o Options) (err error) {
	for _, dir := range []string{o.Keep, o.Profiles} {
		if dir != "" {
			err = errors.Join(err, os.MkdirAll(dir, 0o777))
		}
	}
	return err
}

func judgeCommand() *cobra.Command {
	var out outputs
	cmd := &cobra.Command{
		Use:   "judge DIRECTORY",
		Short: "Judge again the history of a run that was made with --keep",
		Args:  cobra.ExactArgs(1),
		RunE: runE(func(cmd *cobra.Command, args []string) error {
			s, run, err := LoadHistory(args[0])
			if err != nil {
				return err
			}
			verdict, err := judge.Judge(scenario.NewPlan(s), run)
			if err != nil {
				return err
			}
			return out.write(cmd.OutOrStdout(), &Report{Report: verdict})
		}),
	}
	out.addFlags(cmd)
	return cmd
}
