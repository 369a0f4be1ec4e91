// Command ci runs everything that a commit must pass, as one queue of jobs. Start it through .ci/run, which installs
// the programs that the tests need.
//
// A job's name has parts with colons between them, and the first is its step: "lint:kubernetes", "faults:link-bounce",
// "tests:tests/e2e:TestJSON". An argument chooses the jobs whose names begin with its parts, which may have wildcards.
// steps.go lists the steps. Every job runs, whatever the others do, and a failure is printed as it happens.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"perch.example/perch/tests/internal/queue"
)

type options struct {
	programs string
	logs     string
	repeat   int
	record   bool
	choice   choice
}

func main() {
	if len(os.Args) > 3 && os.Args[1] == keepCommand {
		exit(keepTestBinary(os.Args[2], os.Args[3]))
	}
	var o options
	flag.StringVar(&o.programs, "programs", "", "the `directory` that .ci/install has filled")
	flag.StringVar(&o.logs, "logs", "", "a `directory` for every job's output (default: a temporary one, for failures only)")
	flag.IntVar(&o.repeat, "repeat", 1, "run each test so many `times`, to see whether it is steady")
	flag.BoolVar(&o.record, "record", false, "write the times of the jobs that pass to "+timesFile+", by which later runs are planned")
	flag.Parse()
	o.choice = flag.Args()
	exit(run(o))
}

func exit(err error) {
	if err == nil {
		os.Exit(0)
	}
	fmt.Fprintln(os.Stderr, "ci:", err)
	os.Exit(1)
}

func run(o options) error {
	if o.repeat < 1 {
		return errors.New("-repeat must be at least 1")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)

	tools, err := os.MkdirTemp("", "perch-ci")
	if err != nil {
		return err
	}
	defer os.RemoveAll(tools) //nolint:errcheck // A leftover says nothing of the commit.
	// Scripts start perch as other users.
	if err := os.Chmod(tools, 0o755); err != nil {
		return err
	}
	q, err := queue.New()
	if err != nil {
		return err
	}
	p, err := newPlan(o, tools, q.Cores())
	if err != nil {
		return err
	}

	r := newReport(os.Stdout, o.logs)
	err = q.Run(ctx, p.jobs, func(result queue.Result) {
		r.add(result)
		if result.Job == p.buildPerch && result.Outcome == queue.Failed {
			cancel(errors.New("perch does not build, so nothing was tested"))
		}
	})
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err == nil {
		err = o.choice.checkAllFound(r.names())
	}
	if o.record {
		err = errors.Join(err, p.times.update(r.results).write(filepath.Join(p.checkout, timesFile)))
	}
	return errors.Join(r.finish(), err)
}
