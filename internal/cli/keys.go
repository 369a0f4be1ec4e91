package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/cli/keycheck"
	"perch.example/perch/internal/node/keyfetch"
	"perch.example/perch/internal/wire"
)

const nextSteps = "Copy the files to every machine, send each node SIGHUP, and run `perch keys check`."

const expiryAdvice = "see `perch keys renew`, or replace the authority"

func (a *app) keysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keys",
		Short: "Replace the datagram key and the certificates of a running cluster",
		Long: "Replace the datagram key and the authority in three stages: add, promote, retire. Each\n" +
			"changes the files in the cluster directory, and must reach every node before the next.\n" + nextSteps,
	}
	renew := &cobra.Command{
		Use: "renew", Short: "Issue every role's certificate afresh under the same authority", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return a.changeKeys("Renewed the certificates.", func(c *cluster.Cluster) error { return cluster.Renew(c.Dir()) })
		},
	}
	cmd.AddCommand(
		a.rotateCommand(cluster.Add, "Make a new key and authority, to be accepted beside the old"),
		a.rotateCommand(cluster.Promote, "Use the new key, and certificates from the new authority"),
		a.rotateCommand(cluster.Retire, "Stop accepting the old key and authority"),
		renew, a.keysCheckCommand(),
	)
	return cmd
}

var stageBefore = map[cluster.Stage]cluster.Stage{cluster.Promote: cluster.Add, cluster.Retire: cluster.Promote}

// rotations are by the value of --only.
var rotations = map[string]func(string, cluster.Stage) error{"": cluster.Rotate, "datagram": cluster.RotateKey, "authority": cluster.RotateAuthority}

func (a *app) rotateCommand(stage cluster.Stage, short string) *cobra.Command {
	cmd := &cobra.Command{Use: string(stage), Short: short, Args: cobra.NoArgs}
	only := cmd.Flags().String("only", "", "replace only the `datagram` key, or only the authority")
	before, follows := stageBefore[stage]
	var force bool
	var confirm func(*cobra.Command, []string) error
	if follows {
		cmd.Flags().BoolVar(&force, "force", false, "do not ask the nodes, because `perch keys check` has passed on another machine")
		confirm = a.confirmKeys(cmd, func(nodes, behind []keyRow) error {
			if slices.ContainsFunc(behind, keyRow.unconfirmed) {
				return a.listBehind(nodes, behind)
			}
			return nil
		}).RunE
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		rotate := rotations[*only]
		if rotate == nil {
			return usagef("--only takes datagram or authority, not %q", *only)
		}
		return a.changeKeys(fmt.Sprintf("The directory is at the stage %q.", stage), func(c *cluster.Cluster) error {
			// A stage overwrites the files of the one before, so a node that lacks those could never be given them.
			if follows && !force && (*only != "datagram" && c.AuthorityStage() == before || *only != "authority" && c.KeyStage() == before) {
				if err := confirm(cmd, args); err != nil {
					return fmt.Errorf("nothing was changed, since every node must first have loaded the stage %q: %w", before, err)
				}
			}
			return rotate(c.Dir(), stage)
		})
	}
	return cmd
}

func (a *app) changeKeys(done string, change func(*cluster.Cluster) error) error {
	c, err := a.loadCluster()
	if err != nil {
		return err
	}
	if err := change(c); err != nil {
		return err
	}
	return a.result(struct {
		Directory string `json:"directory"`
	}{c.Dir()}, "%s %s", done, nextSteps)
}

type keyRow struct {
	Locator addr.Locator     `json:"locator"`
	Role    cluster.Role     `json:"role"`
	Name    string           `json:"name,omitempty"`
	State   keycheck.Verdict `json:"state"`
}

func (r keyRow) cells() []any { return []any{r.Locator, r.Role, r.Name, r.State} }

func (r keyRow) unconfirmed() bool {
	return r.State != keycheck.Expiring && r.State != keycheck.Current
}

func (a *app) keysCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Check that every node has loaded this directory's keys",
		Long:  "Ask every replica, router and host which keys it has loaded. List those that are silent, that\ndiffer from this directory, or whose certificates end within 30 days, and exit 1 if there are any.",
		Args:  cobra.NoArgs,
	}
	return a.confirmKeys(cmd, func(nodes, behind []keyRow) error {
		if len(behind) > 0 {
			return a.listBehind(nodes, behind)
		}
		return a.result(struct {
			Current int `json:"current"`
		}{len(nodes)}, "All %d nodes have this directory's keys.", len(nodes))
	})
}

func (a *app) listBehind(nodes, behind []keyRow) error {
	err := fmt.Errorf("%d of %d nodes have not confirmed this directory's keys; do not go on to the next stage", len(behind), len(nodes))
	if !slices.ContainsFunc(behind, keyRow.unconfirmed) {
		err = fmt.Errorf("every node has this directory's keys, so the next stage is safe, but the certificates of %d end within 30 days; %s", len(behind), expiryAdvice)
	}
	return errors.Join(printSlice(a, []string{"NODE", "ROLE", "NAME", "KEYS"}, behind...), err)
}

// confirmKeys has a command ask every node which keys it has, and give judge those that are not current.
func (a *app) confirmKeys(cmd *cobra.Command, judge func(nodes, behind []keyRow) error) *cobra.Command {
	var listen addr.Locator
	locatorFlag(cmd, &listen, "listen", "the `IP:PORT` that nodes reply to (default: a free port on the route to the leader)")
	wait := cmd.Flags().Duration("wait", 5*time.Second, "how long to keep asking the nodes that are silent or differ")
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		nodes, joinedOff, err := allNodes(ctx, s)
		if err != nil {
			return err
		}
		if len(joinedOff) > 0 && s.cluster.AuthorityStage() != cluster.Retire {
			fmt.Fprintf(a.stderr, "perch: warning: hosts that are off cannot renew their certificates, so start these before `perch keys retire`, or give them new tokens afterwards: %s\n",
				strings.Join(joinedOff, ", "))
		}
		if listen == 0 {
			if listen, err = freeLocator(nodes[0].Locator); err != nil {
				return err
			}
		}
		roles := make(map[addr.Locator]cluster.Role)
		for _, n := range nodes {
			roles[n.Locator] = n.Role
		}
		if err := fetchKeys(ctx, s, nodes); err != nil {
			return err
		}
		verdicts, err := keycheck.Run(ctx, s.cluster, listen, roles, *wait)
		if err != nil {
			return err
		}
		var behind []keyRow
		for _, n := range nodes {
			if n.State = verdicts[n.Locator]; n.State != keycheck.Current {
				behind = append(behind, n)
			}
		}
		return judge(nodes, behind)
	})
}

// fetchKeys gets the datagram key from the store, if a revocation has replaced the one in the files.
func fetchKeys(ctx context.Context, s session, nodes []keyRow) error {
	rotation, err := s.KeyRotation(ctx)
	if err != nil || rotation.Generation == 0 && rotation.Done {
		return err
	}
	var replicas []addr.Locator
	for _, n := range nodes {
		if n.Role == cluster.Replica {
			replicas = append(replicas, n.Locator)
		}
	}
	fetcher := keyfetch.New(keyfetch.Config{Cluster: s.cluster, Role: cluster.Admin, Replicas: func() []addr.Locator { return replicas }})
	return fetcher.Fetch(ctx, wire.SettledAt(uint32(rotation.Generation)))
}

// allNodes lists the replicas, the routers, and the hosts that are not off. It names those that are, and have certificates of their own.
func allNodes(ctx context.Context, s session) (nodes []keyRow, joinedOff []string, err error) {
	leader, err := s.Leader(ctx)
	if err != nil {
		return nil, nil, err
	}
	status, err := s.Status(ctx, leader)
	if err != nil {
		return nil, nil, err
	}
	for _, at := range status.Replicas {
		nodes = append(nodes, keyRow{Locator: at, Role: cluster.Replica})
	}
	for _, r := range status.Routers {
		nodes = append(nodes, keyRow{Locator: r.Locator, Role: cluster.Router})
	}
	for h, err := range s.ListHosts(ctx, client.HostFilter{}) {
		if err != nil {
			return nil, nil, err
		}
		if h.State != client.HostOff {
			nodes = append(nodes, keyRow{Locator: h.Locator, Role: cluster.Host, Name: h.Name})
		} else if h.Member != "" {
			joinedOff = append(joinedOff, h.Name)
		}
	}
	return nodes, joinedOff, nil
}

// catchHangups keeps SIGHUP from ending the process. A node calls it before it first reads its keys, which may be replaced meanwhile.
func catchHangups() <-chan os.Signal {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	return hangups
}

// reloadOnHangup reads the cluster's keys again at each SIGHUP, until stop is called.
func reloadOnHangup(hangups <-chan os.Signal, c *cluster.Cluster, logger *slog.Logger) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for {
			select {
			case <-stopped:
				return
			case <-hangups:
			}
			if err := c.Reload(); err != nil {
				logger.Error("could not reload the keys; keeping the old ones", "error", err)
			} else {
				logger.Info("reloaded the keys")
			}
		}
	}()
	return func() { close(stopped) }
}

// keysPoll is well within the time for which `perch keys` waits for a node.
const keysPoll = 250 * time.Millisecond

// followKeys reloads the keys whenever their files change, until stop is called. It is for commands, which SIGHUP ends.
func (a *app) followKeys(c *cluster.Cluster, role cluster.Role) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var following sync.WaitGroup
	following.Go(func() {
		// A copy that is under way fails for a moment, and is not worth a warning.
		const failuresToWarn = int(2 * time.Second / keysPoll)
		for failures := 0; ; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(keysPoll):
			}
			if err := reloadIfChanged(c, role); err == nil {
				failures = 0
			} else if failures++; failures == failuresToWarn {
				fmt.Fprintln(a.stderr, "perch: warning: keeping the old keys:", plain(err.Error()))
			}
		}
	})
	return func() {
		cancel()
		following.Wait()
	}
}

func reloadIfChanged(c *cluster.Cluster, role cluster.Role) error {
	files, err := cluster.Load(c.Dir())
	if err != nil {
		return err
	}
	if files.Fingerprint(role) == c.Fingerprint(role) && files.CertificateSum(role) == c.CertificateSum(role) {
		return nil
	}
	return c.Reload()
}
