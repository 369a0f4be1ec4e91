package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/host"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/node/heap"
	"perch.example/perch/internal/node/sched"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/runtime/engine"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/task/ownership"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/internal/wire"
)

func storeFlags(cmd *cobra.Command, cfg *store.Config) {
	cmd.Flags().StringVar(&cfg.DataDir, "data-dir", "", "the `directory` of the replica's log and snapshots")
	require(cmd, "data-dir")
	runtimeDirFlag(cmd, &cfg.RuntimeDir)
}

func (a *app) storeCommand() *cobra.Command {
	var cfg store.Config
	cmd := &cobra.Command{
		Use:   "store",
		Short: "Run a replica of the mapping store",
		Long: "Run a replica of the mapping store. One whose directory is empty or old catches up\n" +
			"from the others; only `perch store init` creates a cluster.",
	}
	storeFlags(cmd, &cfg)
	cmd.Flags().BoolVar(&cfg.AdoptData, "adopt-data", false, "state that a data directory of release 0.3, which names no cluster, is this cluster's")
	cmd.Flags().BoolVar(&cfg.Join, "join", false, "start a new replica that is not in cluster.yaml, and wait to be added")
	cmd.AddCommand(a.storeInitCommand(), a.storeRestoreCommand(), a.storeVouchCommand(), a.storeReconcileCommand(), a.storeReopenCommand())
	configure := func(n node) error {
		cfg.Cluster, cfg.Listen, cfg.Logger = n.cluster, n.listen, n.logger
		return errors.Join(checkApart(cfg.RuntimeDir, cfg.DataDir),
			checkPorts(map[string]netip.AddrPort{"listen": n.listen.AddrPort(), "metrics-listen": n.metrics.addrPort()}))
	}
	// A replica that cluster.yaml lacks may start later, once the disk with which it joined is mounted.
	check := func(node) error {
		return errors.Join(cfg.Check(), checkDirectory("data-dir", cfg.DataDir), checkRuntimeDir(cfg.RuntimeDir))
	}
	start := func(ctx context.Context, n node) (_ daemon, err error) {
		if cfg.RuntimeDir, err = runtimeDir(cfg.RuntimeDir, n.cluster, n.listen); err != nil {
			return nil, err
		}
		heap.Govern()
		return store.Start(ctx, cfg)
	}
	return a.asDaemon(cmd, nodeRole{configure, check, start, nil})
}

func (a *app) storeInitCommand() *cobra.Command {
	var cfg store.Config
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Prepare one replica of a new cluster",
		Long: "Prepare one replica's directory for a new cluster. Run it once for each replica.\n" +
			"To replace a lost disk, just start `perch store` on an empty directory.",
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) (err error) {
			if cfg.Cluster, err = a.loadCluster(); err != nil {
				return err
			}
			if cfg.RuntimeDir, err = runtimeDir(cfg.RuntimeDir, cfg.Cluster, cfg.Listen); err != nil {
				return err
			}
			if err := store.Init(cfg); err != nil {
				return err
			}
			return a.result(struct {
				Replica addr.Locator `json:"replica"`
				DataDir string       `json:"data_dir"`
			}{cfg.Listen, cfg.DataDir}, "Prepared replica %v in %s.", cfg.Listen, cfg.DataDir)
		},
	}
	locatorFlag(cmd, &cfg.Listen, "listen", "the replica's `IP:PORT`, as in cluster.yaml")
	require(cmd, "listen")
	storeFlags(cmd, &cfg)
	a.configurable(cmd, cmd.Parent)
	return cmd
}

// locatorArgument checks that a command's one argument is a node's address.
func locatorArgument(locator *addr.Locator) cobra.PositionalArgs {
	return cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, args []string) (err error) {
		*locator, err = addr.ParseLocator(args[0])
		return err
	})
}

func (a *app) storeVouchCommand() *cobra.Command {
	var replica addr.Locator
	cmd := &cobra.Command{
		Use:   "vouch IP:PORT",
		Short: "Vouch for the disks that are left, so that a waiting store starts again",
		Long: "Tell a replica that the disks in its reach are the best that are left. Use it only when\n" +
			"`perch status` says that the store waits, and what it waits for cannot come back.\n" +
			"Commits that only the missing disks held are lost, so the store then asks every host what it runs.",
		Args: locatorArgument(&replica),
	}
	accepted := cmd.Flags().Bool("accept-data-loss", false, "confirm that committed moves may be lost")
	limit := cmd.Flags().Duration("wait", 30*time.Second, "how long to wait for the store to start again")
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		if !*accepted {
			return usagef("vouching can lose committed moves; confirm it with --accept-data-loss")
		}
		r, err := s.Vouch(ctx, replica)
		if err != nil {
			return err
		}
		// A vouch is not saved, so only the store's return shows that it has had its effect.
		for end := time.Now().Add(*limit); r.Leader == 0; {
			if !wait.For(ctx, censusPoll) {
				return ctx.Err()
			}
			status, err := s.Status(ctx, replica)
			if r = status.Replica; err != nil {
				r.WaitingFor = err.Error()
			}
			if err != nil || r.Leader == 0 && time.Now().After(end) {
				return fmt.Errorf("the store has not been seen to start again (%s); a vouch is forgotten if its replica restarts, "+
					"so repeat it if `perch status` still asks for one", r.WaitingFor)
			}
		}
		return a.result(replicaRow{r.Locator, r.Role, r.Term, r.Revision, r.Digest, r.WaitingFor},
			"Vouched for the disks that %v can reach, and the store has started again. Go on with `perch store reconcile` and `perch store reopen`.", replica)
	})
}

func (a *app) routerCommand() *cobra.Command {
	var cfg router.Config
	cmd := &cobra.Command{Use: "router", Short: "Run a router", Long: "Run a router. It adds itself to the cluster."}
	cmd.Flags().StringVar(&cfg.DataDir, "data-dir", "", "a `directory` for a snapshot, to forward from if it restarts with nobody in reach")
	cmd.Flags().String("runtime-dir", "", "ignored, so that the settings of release 0.4 still work")
	cmd.Flags().Lookup("runtime-dir").Hidden = true
	cmd.Flags().StringVar(&cfg.Zone, "zone", "", "the router's zone, whose hosts prefer it")
	cmd.Flags().IntVar(&cfg.Shards, "shards", 0, "how many cores may forward packets (default: all, up to 8)")
	cmd.Flags().DurationVar(&cfg.BulletinLap, "bulletin-lap", 0, "while moves keep coming, wake each host about this often (default and least: 60ms)")
	cmd.Flags().Var((*dnsValue)(&cfg.DNS), "dns", "answer outside clients' DNS questions at this `IP[:PORT]`")
	cmd.Flags().Var((*tenantList)(&cfg.DNSTenants), "dns-tenant", "give outside clients the names of these `tenants` too, with commas between")
	upstreamsFlag(cmd, &cfg.DNSUpstreams)
	cmd.AddCommand(a.routerRemoveCommand())
	configure := func(n node) error {
		cfg.Cluster, cfg.Listen, cfg.Logger = n.cluster, n.listen, n.logger
		return errors.Join(cfg.Check(),
			checkPorts(map[string]netip.AddrPort{"listen": n.listen.AddrPort(), "metrics-listen": n.metrics.addrPort(), "dns": cfg.DNS}))
	}
	check := func(node) error {
		return errors.Join(checkDirectory("data-dir", cfg.DataDir), checkLocal("dns", cfg.DNS))
	}
	start := func(ctx context.Context, n node) (daemon, error) {
		heap.Govern()
		return router.Start(ctx, cfg)
	}
	return a.asDaemon(cmd, nodeRole{configure, check, start, nil})
}

func (a *app) routerRemoveCommand() *cobra.Command {
	var at addr.Locator
	cmd := &cobra.Command{Use: "remove IP:PORT", Short: "Take a router out of the cluster", Args: locatorArgument(&at)}
	stopped := cmd.Flags().Bool("stopped", false, "state that its process has ended, which a router that does not answer needs")
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		remove := s.RemoveRouter
		if *stopped {
			remove = s.RemoveStoppedRouter
		}
		if err := remove(ctx, at); err != nil {
			return err
		}
		return a.result(committed, "Removed router %v.", at)
	})
}

func (a *app) hostCommand() *cobra.Command {
	var cfg host.Config
	cmd := &cobra.Command{
		Use:   "host",
		Short: "Run a host agent, or list, add and remove hosts",
		Long: "Run a host agent with the built-in echo tasks. It starts empty, so the tasks of an\n" +
			"earlier host of the same name become lost. To run your own tasks, embed package host,\n" +
			"or add --namespaces and use `perch run`.",
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Name, "name", "", "the host's name in the cluster (default: the one that the machine joined under, or its hostname)")
	flags.StringVar(&cfg.Rack, "rack", "", "the host's rack")
	flags.StringVar(&cfg.Zone, "zone", "", "the host's zone, in which it prefers routers and its tasks' moves prefer targets")
	flags.StringVar(&cfg.Cordon, "cordon", "", "join cordoned for this `reason`, if the host is new to the fleet")
	require(cmd, "rack")
	flags.BoolVar(&cfg.NoBusyPoll, "no-busy-poll", false, "sleep between packets, which saves up to a core and about halves a lone client's rate")
	flags.IntVar(&cfg.CacheEntries, "cache-entries", 0, "the most mappings to cache (default: the agent chooses)")
	var namespaces host.Namespaces
	withNamespaces := flags.Bool("namespaces", false, "also run programs and containers, in network namespaces that outlive the agent (needs root)")
	namespaceDirFlag(cmd, &namespaces.Dir)
	flags.StringVar(&namespaces.MoveProgram, "move-program", "", "the `program` that checkpoints and restores a namespace's processes between machines")
	flags.BoolVar(&namespaces.MachineAddress, "machine-address", false, "give the machine an address of its own, so that its programs and tasks reach each other")
	var moving moverOptions
	moving.addFlags(flags)
	cmd.AddCommand(a.hostListCommand(), a.hostOffCommand(), a.hostRetireCommand(), a.hostTokenCommand(), a.hostJoinCommand(), a.hostRevokeCommand())
	configure := func(n node) (err error) {
		cfg.Cluster, cfg.Listen, cfg.Logger = n.cluster, n.listen, n.logger
		if *withNamespaces {
			cfg.Namespaces = &namespaces
		} else if flags.Changed("namespace-dir") || flags.Changed("move-program") || flags.Changed("mover") || namespaces.MachineAddress {
			return errors.New("--namespace-dir, --mover, --move-program and --machine-address need --namespaces")
		}
		joined, err := n.cluster.HostName()
		if err != nil {
			return err
		}
		if cfg.Name = cmp.Or(cfg.Name, joined); cfg.Name == "" {
			if cfg.Name, err = os.Hostname(); err != nil {
				return err
			}
		}
		if cfg.CacheEntries < 0 {
			return fmt.Errorf("cache-entries cannot be %d", cfg.CacheEntries)
		}
		// What the store would refuse to register.
		_, err = state.NewCommand(state.Key{}, &state.RegisterHost{Name: cfg.Name, Rack: cfg.Rack, Locator: cfg.Listen, Cordon: cfg.Cordon})
		return errors.Join(err, wire.CheckZone(cfg.Zone))
	}
	// A start leaves the names to the store, which passes those that it already has.
	checkNames := func() error { return (&state.RegisterHost{Name: cfg.Name, Rack: cfg.Rack}).CheckNames(nil) }
	noRack := usagef("rack cannot be empty")
	check := func(n node) error {
		problems := []error{checkNoReplica(n), moving.check(cmd.Context(), namespaces, a.warn)}
		if err := checkNames(); err != nil {
			problems = append(problems, usageError{err})
		}
		if cfg.Rack == "" {
			problems = append(problems, noRack)
		}
		if *withNamespaces && os.Geteuid() == 0 { // no other user runs such an agent
			problems = append(problems, checkDirectory("namespace-dir", cmp.Or(namespaces.Dir, records.DefaultDir(n.cluster.ID()))))
		}
		return errors.Join(problems...)
	}
	start := func(ctx context.Context, n node) (daemon, error) {
		if cfg.Rack == "" && !*withNamespaces {
			return nil, noRack
		} else if cfg.Rack == "" { // one that has run since the boot may carry on, since taking a rack would lose its tasks
			machine, err := records.Open(cmp.Or(namespaces.Dir, records.DefaultDir(n.cluster.ID())))
			if err != nil {
				return nil, err
			} else if ran, err := machine.Has(n.listen); !ran {
				return nil, cmp.Or(err, noRack)
			}
		}
		err := moving.check(ctx, namespaces, func(text string) { n.logger.Warn(text) })
		if err != nil {
			return nil, err
		}
		if namespaces.Mover, err = moving.open(n, namespaces.Dir); err != nil {
			return nil, err
		}
		heap.Govern()
		if err := sched.Prompt(); err != nil {
			n.logger.Warn("packets may wait longer for a busy core", "error", err)
		}
		cfg.Waiting, cfg.Occupied = n.waiting, n.watchdog.Spare
		if !*withNamespaces && os.Geteuid() == 0 { // the setting may have been dropped by mistake
			newcomer := ownership.Newcomer{
				Cluster: n.cluster.ID(), Name: cfg.Name, At: n.listen,
				CallStore: func(f func(*client.Client) error) error { return ownership.CallStore(n.cluster, n.listen, f) },
				Failed:    func(err error) { n.logger.Warn("cannot ask the store about this machine's tasks yet", "error", err) },
			}
			strays, err := newcomer.Settle(ctx)
			if err != nil {
				return nil, err
			}
			go newcomer.Watch(ctx, strays, n.logger)
		}
		agent, err := host.Start(ctx, cfg)
		if client.ReasonOf(err) == client.Invalid && checkNames() != nil {
			return nil, usageError{err}
		}
		return agent, err
	}
	stopped := func() {
		if engines, ok := namespaces.Mover.(*engine.Mover); ok {
			engines.Close()
		}
	}
	return a.asDaemon(cmd, nodeRole{configure, check, start, stopped})
}
