package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/mover"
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
		flags.StringVar(&o.tasks, "tasks", streamTasks, "streams; or, as root, sockets for the kernel's TCP and UDP, or criu for programs that use those")
		flags.BoolVar(&o.disks, "disks", false, "give replicas and routers disks that lose unsynced writes in a power cut (needs root, and streams)")
		flags.StringVar(&o.perch, "perch", "", "the perch `binary` (default: build it from this module)")
		flags.StringVar(&o.keep, "keep", "", "a new `directory` for the record and logs (default: a temporary one, kept unless the run passes)")
		if err := flags.Parse(args); err != nil {
			return 0, err
		}
		if !slices.Contains([]string{streamTasks, socketTasks, criuTasks}, o.tasks) {
			return 0, fmt.Errorf("-tasks is streams, sockets or criu, not %q", o.tasks)
		}
		if o.disks {
			if o.tasks != streamTasks { // each machine of the others would keep a copy of every mount
				return 0, errors.New("-disks goes only with -tasks streams")
			}
			if err := lab.OwnMounts(); err != nil {
				return 0, err
			}
		}
		return run(ctx, o)
	case "probe":
		signal.Reset()
		dir, epoch := flags.String("record", ".", "the `directory` to record in"), flags.Uint("epoch", 1, "the task's epoch")
		if err := flags.Parse(args); err != nil {
			return 0, err
		}
		return check.Held, actor.Program(*dir, uint32(*epoch))
	case "judge":
		skew := flags.Duration("skew", 0, "how far apart the machines' clocks may be")
		if err := flags.Parse(args); err != nil || flags.NArg() != 1 {
			return 0, errors.New("usage: audit judge [-skew DURATION] DIR")
		}
		return judge(flags.Arg(0), *skew)
	case "host", "machine", "outside", "scheduler":
		return check.Held, act(ctx, command, flags, args)
	case lab.BootCommand:
		return 0, lab.Boot(args)
	}
	return 0, fmt.Errorf("no command %q; there are judge, host, machine, outside and scheduler", command)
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
	ahead := flags.Duration("clock-ahead", 0, "how far this machine's clock was set ahead on purpose")
	cfg := host.Config{Name: role}
	var hosts int
	var seed uint64
	var runDir, perch string
	var moveEvery time.Duration
	var nameServers []string
	var gateways []addr.Locator
	switch role {
	case "outside":
		flags.StringVar(&perch, "perch", "perch", "the perch `binary`")
		flags.Func("gateway", "the `IP:PORT` of a gateway to run; give two or more", func(s string) error {
			at, err := addr.ParseLocator(s)
			gateways = append(gateways, at)
			return err
		})
	case "host", "machine":
		flags.StringVar(&runDir, "run-dir", "", "the `directory` for what a machine keeps until it is switched off")
		flags.StringVar(&perch, "criu-by", "", "the perch `binary` with which a machine runs programs, and moves them by CRIU")
		flags.StringVar(&cfg.Name, "name", role, "the host's name")
		flags.StringVar(&cfg.Rack, "rack", "", "its rack")
		flags.IntVar(&cfg.CacheEntries, "cache-entries", 0, "the bound on its cache")
		flags.Func("listen", "its `IP:PORT`", func(s string) (err error) { cfg.Listen, err = addr.ParseLocator(s); return err })
	default:
		flags.Func("dns", "the `IP:PORT` at which a router answers DNS; give each", func(s string) error { nameServers = append(nameServers, s); return nil })
		flags.DurationVar(&moveEvery, "move-every", 100*time.Millisecond, "how often to start a move")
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
	record.CorrectClock(*ahead)
	out, err := record.NewWriter(*dir, cfg.Name)
	if err != nil {
		return err
	}
	go out.WatchDelay()
	switch role {
	case "outside":
		return actor.Outside(ctx, gateways, func(name string, at addr.Locator) *exec.Cmd {
			return exec.Command(perch, "gateway", "--cluster", *keys, "--name", name, "--listen", at.String(), "--prefix", record.OutsidePrefix.String(), "--all-tenants")
		}, out)
	case "machine":
		if runDir, err = os.MkdirTemp(runDir, "boot"); err != nil {
			return err
		}
		self, err := os.Executable()
		if err != nil {
			return err
		}
		m := actor.Machine{Name: cfg.Name, Listen: cfg.Listen, Cluster: cfg.Cluster, Dir: runDir, Agent: func() *exec.Cmd {
			return exec.Command(self, slices.Concat([]string{"host"}, args, []string{"--run-dir", runDir})...)
		}}
		if perch != "" {
			m.Agent = func() *exec.Cmd {
				return exec.Command(perch, "host", "--cluster", *keys, "--name", cfg.Name, "--rack", cfg.Rack, "--listen", cfg.Listen.String(),
					"--cache-entries", fmt.Sprint(cfg.CacheEntries), "--namespaces", "--namespace-dir", runDir, "--mover", "criu", "--task-log-dir", runDir+".logs",
					"--task-data-dir", runDir+".data")
			}
			m.Program = func(t client.Task) *exec.Cmd {
				return exec.Command("env", "PERCH_RUN_USER=root", perch, "run", "--cluster", *keys, "--namespace-dir", runDir, "--address", t.ID.String(), "--",
					self, "probe", "--record", *dir, "--epoch", fmt.Sprint(t.Epoch))
			}
		}
		return m.Run(ctx, out)
	case "host":
		if runDir != "" {
			cfg.Namespaces = &host.Namespaces{Dir: runDir, Mover: mover.Socket(actor.MoverSocket(runDir))}
		}
		return actor.Host(ctx, cfg, out)
	}
	return actor.Scheduler(ctx, cfg.Cluster, hosts, seed, moveEvery, nameServers, out)
}
