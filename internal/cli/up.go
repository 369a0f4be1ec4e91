package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/cli/local"
)

type nodeRow struct {
	Name    string       `json:"name"`
	Role    cluster.Role `json:"role"`
	Rack    string       `json:"rack,omitempty"`
	Locator addr.Locator `json:"locator"`
	PID     int          `json:"pid"`
	Command []string     `json:"command"`
}

func (r nodeRow) cells() []any { return []any{r.Name, r.Rack, r.Locator, r.PID} }

// upReport describes a local cluster that is ready.
type upReport struct {
	PID     int       `json:"pid"`
	Cluster string    `json:"cluster"`
	Logs    string    `json:"logs"`
	DNS     []string  `json:"dns"`
	Nodes   []nodeRow `json:"nodes"`
}

func (a *app) upCommand() *cobra.Command {
	var cfg local.Config
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Start a throwaway cluster on this machine",
		Long: "Start a new cluster on the loopback network, each node its own process, and run it until\n" +
			"Ctrl-C or `perch down`. Other commands find it with no flags. Its tasks end with it.\n" +
			"Its files are under $PERCH_HOME, by default ~/.local/state/perch.",
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.IntVar(&cfg.Replicas, "replicas", 3, "how many replicas")
	flags.IntVar(&cfg.Routers, "routers", 2, "how many routers")
	flags.IntVar(&cfg.Racks, "racks", 2, "how many racks")
	flags.IntVar(&cfg.HostsPerRack, "hosts-per-rack", 3, "how many hosts in each rack")
	flags.BoolVar(&cfg.Namespaces, "namespaces", false, "let the hosts run programs in network namespaces (needs root)")
	flags.BoolVar(&cfg.Gateway, "gateway", false, "run a gateway too, which adds a device and a route by which this machine and namespaces reach each other (needs root)")
	upstreamsFlag(cmd, &cfg.DNSUpstreams)
	detach := flags.BoolP("detach", "d", false, "return once the cluster is ready, and leave it running")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		// Otherwise the next command would go to that cluster instead of this one.
		if a.namedCluster() != "" {
			return usagef("up makes its own cluster; drop --cluster and unset PERCH_CLUSTER")
		}
		if err := cfg.Check(); err != nil {
			return usageError{err}
		}
		if cfg.Home, err = local.DefaultHome(); err != nil {
			return err
		}
		if cfg.Binary, err = os.Executable(); err != nil {
			return err
		}
		if *detach {
			return a.upDetached(cmd.Context(), cfg)
		}
		return a.up(cmd.Context(), cfg)
	}
	return cmd
}

func (a *app) up(ctx context.Context, cfg local.Config) error {
	cfg.Exited = func(err error) { fmt.Fprintln(a.stderr, "perch:", plain(err.Error())) }
	c, err := local.Start(ctx, cfg)
	if err != nil {
		return err
	}
	report := upReport{PID: os.Getpid(), Cluster: cfg.Home.ClusterDir(), Logs: cfg.Home.LogDir()}
	for _, n := range c.Nodes() {
		report.Nodes = append(report.Nodes, nodeRow{n.Name, n.Role, n.Rack, n.Locator, n.PID(), n.Command})
	}
	for _, n := range c.Routers {
		report.DNS = append(report.DNS, n.DNS().String())
	}
	if err = a.printUp(report, "Ctrl-C"); err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, c.Close())
}

// upDetached runs up in a session of its own, and relays its first line.
func (a *app) upDetached(ctx context.Context, cfg local.Config) error {
	child := exec.Command(cfg.Binary, "up", "--json",
		fmt.Sprint("--replicas=", cfg.Replicas), fmt.Sprint("--routers=", cfg.Routers),
		fmt.Sprint("--racks=", cfg.Racks), fmt.Sprint("--hosts-per-rack=", cfg.HostsPerRack), fmt.Sprint("--namespaces=", cfg.Namespaces))
	child.Args = append(child.Args, fmt.Sprint("--gateway=", cfg.Gateway))
	child.Args = append(child.Args, cfg.DNSFlags()...)
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	out, err := child.StdoutPipe()
	if err != nil {
		return err
	}
	if err := child.Start(); err != nil {
		return err
	}
	keep := context.AfterFunc(ctx, func() { _ = child.Process.Signal(syscall.SIGTERM) })
	var first struct {
		upReport
		Error string `json:"error"`
	}
	err = json.NewDecoder(out).Decode(&first)
	if keep() && err == nil && first.Error == "" {
		return a.printUp(first.upReport, "`perch down`")
	}
	exit := child.Wait()
	if first.Error != "" {
		return errors.New(first.Error)
	}
	return fmt.Errorf("the cluster did not start: %w", cmp.Or(ctx.Err(), exit, err))
}

func (a *app) printUp(report upReport, stop string) error {
	if a.json {
		return a.printJSON(report)
	}
	return cmp.Or(
		printSlice(a, []string{"NODE", "RACK", "ADDRESS", "PID"}, report.Nodes...),
		a.say(""),
		a.say("Keys: %s", report.Cluster),
		a.say("Logs: %s", report.Logs),
		a.say("DNS:  %s", strings.Join(report.DNS, " ")),
		a.say("Ready. Try `perch status` and `perch task create`; stop it with %s.", stop),
	)
}

func (a *app) downCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "down",
		Short: "Stop the cluster that `perch up` started",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			home, err := local.DefaultHome()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeoutCause(cmd.Context(), 30*time.Second, errors.New("the local cluster has not stopped"))
			defer cancel()
			type stopped struct {
				Stopped bool `json:"stopped"`
			}
			switch err := home.Stop(ctx); {
			case errors.Is(err, local.ErrNotRunning):
				return a.result(stopped{false}, "No local cluster is running.")
			case err != nil:
				return err
			}
			return a.result(stopped{true}, "Stopped the local cluster. Its logs remain in %s.", home.LogDir())
		},
	}
}
