// Command benchmarks runs Perch and etcd in turn on the same work, checks every answer, and prints what
// each cost. It is a module of its own so that etcd's dependencies stay out of the product's.
// journal/third-release-beside-etcd.md has the method and the figures.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

const usage = `usage: go run . ROW [flags], in this directory

  spread   changes, from their request to the last host that has the task cached
  writes   creations and deletions a second
  table    a full table: loading, listing, memory, idle CPU, and a new router
`

type options struct {
	workload
	Replicas, Routers int
	Systems           string
	Rounds            int
	Bin               string
	SetUp, Patience   time.Duration
	Span              time.Duration
	Loads             string
}

// A row measures one freshly started system, and returns lines to print.
type row func(ctx context.Context, o options, s system, l *lab) ([]string, error)

var rows = map[string]row{"spread": spread, "writes": writes, "table": table}

func main() {
	if os.Getenv(workerEnv) != "" {
		serveWorker()
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:], os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func parse(args []string) (options, row, error) {
	var o options
	f := flag.NewFlagSet("benchmarks", flag.ContinueOnError)
	f.Usage = func() { fmt.Fprint(f.Output(), usage, "\n"); f.PrintDefaults() }
	f.StringVar(&o.Systems, "systems", "perch,etcd", "which to run, in turn: perch, etcd (hosts watch everything), etcd-keys (hosts watch each peer)")
	f.IntVar(&o.Rounds, "rounds", 1, "how many turns each system gets")
	f.IntVar(&o.Replicas, "replicas", 5, "replicas, or etcd members")
	f.IntVar(&o.Routers, "routers", 4, "Perch's routers")
	f.IntVar(&o.Hosts, "hosts", 1000, "hosts")
	f.IntVar(&o.PerHost, "tasks-per-host", 50, "tasks on each host")
	f.IntVar(&o.Peers, "peers", 5000, "spread: addresses that each host caches")
	f.IntVar(&o.Changes, "changes", 3000, "spread: tasks to move")
	f.IntVar(&o.Rate, "rate", 1000, "spread: changes a second")
	f.IntVar(&o.Burst, "burst", 100, "spread: changes that are due together, which etcd gets as one transaction")
	f.Uint64Var(&o.Seed, "seed", 1, "chooses the peers and the changes")
	f.DurationVar(&o.SetUp, "set-up", 5*time.Minute, "spread: how long caches or watches may take to be ready")
	f.DurationVar(&o.Patience, "patience", time.Minute, "spread: how long to wait after the last request")
	f.DurationVar(&o.Span, "span", 3*time.Second, "writes: how long to create for; table: how long to watch idle nodes")
	f.StringVar(&o.Loads, "loads", "1000/8/1,1000/1000/1,64/8/100,16/8/1000", "writes: callers/connections/tasks in each request, for each load")
	f.StringVar(&o.Bin, "bin", "", "a `directory` that keeps the two programs between runs; they are built if absent")
	if len(args) == 0 || rows[args[0]] == nil {
		f.Usage()
		return o, nil, errors.New("name a row")
	}
	if err := f.Parse(args[1:]); err != nil {
		return o, nil, err
	}
	if f.NArg() > 0 {
		return o, nil, fmt.Errorf("unexpected argument %q", f.Arg(0))
	}
	if min(o.Rounds, o.Replicas, o.Routers, o.PerHost, o.Peers, o.Changes, o.Rate, o.Burst) < 1 || o.Hosts < 2 || o.Hosts > maxHosts || o.Replicas+o.Routers > maxServers {
		return o, nil, fmt.Errorf("counts must be positive, with 2 to %d hosts and at most %d servers", maxHosts, maxServers)
	}
	if args[0] == "spread" && max(o.Peers, o.Changes) > o.tasks() {
		return o, nil, fmt.Errorf("%d tasks are too few for %d peers and %d changes", o.tasks(), o.Peers, o.Changes)
	}
	return o, rows[args[0]], nil
}

func run(ctx context.Context, args []string, out io.Writer) error {
	o, measure, err := parse(args)
	if err != nil {
		return err
	}
	if o.Bin == "" {
		if o.Bin, err = os.MkdirTemp("", "perch-peers-bin-"); err != nil {
			return err
		}
		defer func() { _ = os.RemoveAll(o.Bin) }()
	}
	if err := build(ctx, o.Bin); err != nil {
		return err
	}
	for range o.Rounds {
		for name := range strings.SplitSeq(o.Systems, ",") {
			lines, err := turn(ctx, o, name, measure)
			for _, line := range lines {
				fmt.Fprintf(out, "%s: %s\n", name, line)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

// turn gives one system the machine to itself.
func turn(ctx context.Context, o options, name string, measure row) ([]string, error) {
	l, err := newLab(o.Bin)
	if err != nil {
		return nil, err
	}
	defer l.close()
	var s system
	switch name {
	case "perch":
		s = &perchSystem{options: o, lab: l}
	case "etcd", "etcd-keys":
		s = &etcdSystem{options: o, lab: l, eachKey: name == "etcd-keys"}
	default:
		return nil, errors.New("no such system")
	}
	defer s.close()
	if err := s.start(ctx); err != nil {
		return nil, errors.Join(err, l.deaths())
	}
	lines, err := measure(ctx, o, s, l)
	return lines, errors.Join(err, l.deaths())
}
