// Audit checks Perch against its promises from the outside. It shares no code with the harness, and
// uses only the public packages and the perch command. See docs/audit.md.
//
//	audit [-seed N]            run a cluster under faults on this machine, and judge the record
//	audit judge DIR            judge a record
//	audit host, audit scheduler  be one of the clients, on any machine
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/tests/audit/actor"
	"perch.example/perch/tests/audit/check"
	"perch.example/perch/tests/audit/lab"
	"perch.example/perch/tests/audit/record"
)

func main() {
	command, args := "", os.Args[1:]
	if len(args) > 0 && !strings.HasPrefix(args[0], "-") {
		command, args = args[0], args[1:]
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	verdict, err := dispatch(ctx, command, args)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(3)
	}
	os.Exit(int(verdict))
}

func dispatch(ctx context.Context, command string, args []string) (check.Verdict, error) {
	flags := flag.NewFlagSet("audit "+command, flag.ContinueOnError)
	switch command {
	case "":
		var o options
		flags.Uint64Var(&o.seed, "seed", rand.Uint64N(1e6), "draws the faults and the load")
		flags.Func("only", "play only the faults whose names match this `regexp`, five times each", func(s string) (err error) { o.only, err = regexp.Compile(s); return err })
		flags.StringVar(&o.perch, "perch", "", "the perch `binary` (default: build it from this module)")
		flags.StringVar(&o.keep, "keep", "", "a new `directory` for the record and logs (default: a temporary one, kept unless the run passes)")
		if err := flags.Parse(args); err != nil {
			return 0, err
		}
		return run(ctx, o)
	case "judge":
		skew := flags.Duration("skew", 0, "how far apart the machines' clocks may be")
		if err := flags.Parse(args); err != nil || flags.NArg() != 1 {
			return 0, errors.New("usage: audit judge [-skew DURATION] DIR")
		}
		return judge(flags.Arg(0), *skew)
	case "host", "scheduler":
		return check.Held, act(ctx, command, flags, args)
	case lab.BootCommand:
		return 0, lab.Boot(args)
	}
	return 0, fmt.Errorf("no command %q; there are judge, host and scheduler", command)
}

func judge(dir string, skew time.Duration) (check.Verdict, error) {
	events, err := record.Read(dir)
	if err != nil {
		return 0, err
	}
	report := check.Judge(events, skew)
	fmt.Print(report)
	return report.Verdict, nil
}

// act runs a client until it is interrupted.
func act(ctx context.Context, role string, flags *flag.FlagSet, args []string) error {
	keys := flags.String("cluster", "", "the cluster's `directory`")
	dir := flags.String("record", ".", "the `directory` to record in")
	cfg := host.Config{Name: role}
	var hosts int
	var seed uint64
	if role == "host" {
		flags.StringVar(&cfg.Name, "name", role, "the host's name")
		flags.StringVar(&cfg.Rack, "rack", "", "its rack")
		flags.IntVar(&cfg.CacheEntries, "cache-entries", 0, "the bound on its cache")
		flags.Func("listen", "its `IP:PORT`", func(s string) (err error) { cfg.Listen, err = addr.ParseLocator(s); return err })
	} else {
		flags.IntVar(&hosts, "hosts", 2, "how many hosts to wait for, in at least two racks")
		flags.Uint64Var(&seed, "seed", 1, "draws the load")
	}
	err := flags.Parse(args)
	if err != nil {
		return err
	}
	if cfg.Cluster, err = cluster.Load(*keys); err != nil {
		return err
	}
	out, err := record.NewWriter(*dir, cfg.Name)
	if err != nil {
		return err
	}
	go out.WatchDelay()
	if role == "host" {
		return actor.Host(ctx, cfg, out)
	}
	return actor.Scheduler(ctx, cfg.Cluster, hosts, seed, out)
}
