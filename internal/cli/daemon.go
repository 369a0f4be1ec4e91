package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/metrics"
	"perch.example/perch/internal/node/watchdog"
)

// A daemon is a running replica, router or host.
type daemon interface {
	Done() <-chan struct{}
	Err() error
	Close() error
}

// A node holds what every daemon starts from.
type node struct {
	cluster  *cluster.Cluster
	listen   addr.Locator
	metrics  metricsAddress
	log      *logQueue
	logger   *slog.Logger
	watchdog *watchdog.Watchdog
	waiting  func(error) // shows why the start is taking long; may be nil
}

// A nodeRole is what differs between daemons.
type nodeRole struct {
	// configure comes first, both in a check and in a start. It refuses the settings that can never work.
	configure func(node) error
	// check looks for what else would keep start from succeeding on this machine.
	check func(node) error
	start func(context.Context, node) (daemon, error)
	// stopped follows an orderly stop. It may be nil.
	stopped func()
}

// asDaemon makes cmd a command that runs a node until it is interrupted or fails.
func (a *app) asDaemon(cmd *cobra.Command, role nodeRole) *cobra.Command {
	var (
		n     node
		level slog.Level
	)
	locatorFlag(cmd, &n.listen, "listen", "the `IP:PORT` to listen on, which is also how other nodes reach this one")
	require(cmd, "listen")
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "the lowest `level` to log: debug, info, warn or error")
	cmd.Flags().Var(&n.metrics, "metrics-listen", "serve /metrics, /livez and /readyz over plain HTTP on this `IP:PORT` (default: none)")
	checkOnly := cmd.Flags().Bool("check", false, "check the settings, print where each came from, and exit")
	a.configurable(cmd, func() *cobra.Command { return cmd })
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *checkOnly {
			return a.checkNode(cmd, n, role)
		}
		n.log = newLogQueue(a.stderr)
		defer n.log.flush()
		a.stderr = n.log
		n.logger = a.newLogger(level).With("role", cmd.Name(), "node", n.listen)
		err := a.runNode(cmd, n, role)
		if err == nil {
			return nil
		}
		if _, misused := errors.AsType[usageError](err); misused || !a.json {
			return exitStatus(a.reportError(cmd, err))
		}
		n.logger.Error("failed", "error", err) // the line that matters most must parse like the rest
		return exitStatus(exitFailed)
	}
	return cmd
}

func (a *app) runNode(cmd *cobra.Command, n node, role nodeRole) (err error) {
	hangups := catchHangups()
	if err := heedCoreLimit(); err != nil {
		return err
	}
	if n.cluster, err = a.loadCluster(); err != nil {
		return err
	}
	if err := role.configure(n); err != nil {
		return usageError{err}
	}
	if n.watchdog, err = watchdog.Start(); err != nil {
		return err
	}
	defer reloadOnHangup(hangups, n.cluster, n.logger)()
	ctx, version := cmd.Context(), readVersion().Version
	n.logger.Info("starting", "cluster", n.cluster.ID(), "version", version)
	for _, warning := range a.nodeWarnings() {
		n.logger.Warn(warning)
	}
	// First, so that a taken port fails a host before it replaces its last incarnation.
	var monitor *metrics.Server
	if n.metrics != "" {
		monitor, err = metrics.Serve(metrics.Config{
			Listen: string(n.metrics), Role: cmd.Name(), Version: version, Logger: n.logger, LostLines: n.log.lost.Load,
			Expires: func() time.Time { return n.cluster.Expires(certificates[cmd.Name()]) },
		})
		if err != nil {
			return err
		}
		n.waiting = monitor.Waiting
		defer func() { _ = monitor.Close() }()
	}
	d, err := role.start(ctx, n)
	if err != nil {
		if ctx.Err() != nil {
			return nil // stopped while waiting for the store
		}
		return err
	}
	if n.logger.Info("started"); monitor != nil {
		monitor.Show(metricsOf(d))
	}
	n.watchdog.Watch(func() { awaitThreads(ctx, d) })
	select {
	case <-ctx.Done():
		n.watchdog.Stop()
		n.logger.Info("stopping")
		if replica, ok := d.(interface{ HandOver(context.Context) }); ok {
			replica.HandOver(context.WithoutCancel(ctx))
		}
		if role.stopped != nil {
			defer role.stopped()
		}
		return d.Close()
	case <-d.Done():
		n.watchdog.Stop()
		return cmp.Or(d.Err(), d.Close())
	}
}

func (a *app) newLogger(level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if a.json {
		return slog.New(slog.NewJSONHandler(plainJSON{a.stderr}, options))
	}
	return slog.New(slog.NewTextHandler(a.stderr, options))
}

func runtimeDirFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "runtime-dir", "", "a `directory` that outlives the process but not the boot (default: under /dev/shm)")
}

// runtimeDir returns the chosen directory, or else one in memory that belongs to
// this user, cluster and node. Unlike /run and $XDG_RUNTIME_DIR, /dev/shm is
// writable without root and the same however the node was started.
func runtimeDir(chosen string, c *cluster.Cluster, at addr.Locator) (string, error) {
	if chosen != "" {
		return chosen, nil
	}
	base := fmt.Sprintf("/dev/shm/perch-%d", os.Getuid())
	if err := ownDirectory(base); err != nil {
		return "", fmt.Errorf("%w; choose another with --runtime-dir", err)
	}
	return nodeDirectory(base, c, at), nil
}

func nodeDirectory(base string, c *cluster.Cluster, at addr.Locator) string {
	return filepath.Join(base, c.ID()+"-"+at.String())
}

// ownDirectory makes a private directory in a shared one, where another user may
// have taken the name first.
func ownDirectory(dir string) error {
	if err := os.Mkdir(dir, 0o700); !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	if !info.IsDir() || info.Mode().Perm()&0o077 != 0 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() {
		return fmt.Errorf("%s is not a directory private to this user", dir)
	}
	return nil
}
