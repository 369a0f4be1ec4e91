package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/wait"
)

const (
	maxTokenBytes = 64 << 10
	joinPatience  = 10 * time.Second
	rotationPoll  = 100 * time.Millisecond
)

func (a *app) hostTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token NAME",
		Short: "Make a token with which one machine can join",
		Long: "Print a secret with which one machine can join as the host NAME; see `perch host join`.\n" +
			"It ends any earlier token for that name.",
		Args: cobra.ExactArgs(1),
	}
	life := cmd.Flags().Duration("life", time.Hour, "how long the token lasts, up to 720h")
	return a.withStore(cmd, func(ctx context.Context, s session, args []string) error {
		if *life <= 0 {
			return usagef("--life must be more than zero")
		}
		token, err := s.CreateJoinToken(ctx, args[0], *life)
		if err != nil {
			return err
		}
		return a.result(struct {
			Token string `json:"token"`
		}{token}, "%s", token)
	})
}

func (a *app) hostJoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join {--token FILE | --name NAME}",
		Short: "Give this machine a certificate of its own",
		Long: "With a token from `perch host token`, write all that a host needs to the cluster directory.\n" +
			"A machine whose host already runs with the shared host.pem needs no token: give that host's name.",
		Example: "  perch host token h17 | ssh h17 sudo perch host join --cluster /etc/perch/cluster --token -",
		Args:    cobra.NoArgs,
	}
	file := cmd.Flags().String("token", "", "the `file` that has the token, or - for standard input")
	running := cmd.Flags().String("name", "", "the host that runs on this machine")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		dir, name := a.namedCluster(), *running
		cfg := client.Config{Role: cluster.Joiner, Patience: joinPatience}
		switch {
		case dir == "":
			return usagef("name the machine's cluster directory with --cluster")
		case (*file == "") == (name == ""):
			return usagef("give either --token or --name")
		case *file != "":
			cfg.Cluster, name, err = readToken(*file, cmd.InOrStdin())
		default:
			cfg, err = runningHost(cmd.Context(), dir, name)
		}
		if err != nil {
			return err
		}
		if err := keepDefaultName(cmd.Context(), dir, name); err != nil {
			return err
		}
		api, err := client.New(cfg)
		if err != nil {
			return err
		}
		defer api.Close()
		if err := api.Join(cmd.Context(), dir, name); err != nil {
			return err
		}
		return a.result(struct {
			Name      string `json:"name"`
			Directory string `json:"directory"`
		}{name, dir}, "This machine has joined as %s. Start its host, or send it SIGHUP and remove the shared host.pem.", name)
	}
	return cmd
}

func readToken(file string, from io.Reader) (*cluster.Cluster, string, error) {
	if _, _, err := cluster.ParseToken(file); err == nil {
		return nil, "", usagef("--token takes a file, or - for standard input, since other users can see a command's arguments")
	}
	if file != "-" {
		f, err := os.Open(file)
		if err != nil {
			return nil, "", err
		}
		defer func() { _ = f.Close() }()
		from = f
	}
	text, err := io.ReadAll(io.LimitReader(from, maxTokenBytes))
	if err != nil {
		return nil, "", err
	}
	return cluster.ParseToken(string(text))
}

// runningHost configures a client that calls from a host's address, by which the store knows it.
func runningHost(ctx context.Context, dir, name string) (cfg client.Config, err error) {
	cfg = client.Config{Role: cluster.Host, Patience: joinPatience}
	if cfg.Cluster, err = cluster.Load(dir); err != nil {
		return cfg, err
	}
	h, err := findHost(ctx, cfg, name)
	if cfg.From = h.Locator; err == nil && h.Name == "" {
		err = fmt.Errorf("there is no host %q; a new machine needs --token", name)
	}
	return cfg, err
}

// findHost returns the zero Host if there is none. The shared certificate may work at only one of the machine's addresses.
func findHost(ctx context.Context, cfg client.Config, name string) (found client.Host, err error) {
	ask := func() error {
		api, err := client.New(cfg)
		if err != nil {
			return err
		}
		defer api.Close()
		for found, err = range api.ListHosts(ctx, client.HostFilter{Name: name}) {
			break
		}
		return err
	}
	denied := ask()
	if client.ReasonOf(denied) != client.Denied {
		return found, denied
	}
	own, err := ownAddresses()
	for _, ip := range own {
		cfg.Patience = time.Second // it may have no route to the store
		if cfg.From, _ = addr.LocatorFrom(netip.AddrPortFrom(ip, 1)); cfg.From != 0 && !ip.IsLoopback() && ask() == nil {
			return found, nil
		}
	}
	return found, cmp.Or(err, denied)
}

func ownAddresses() (own []netip.Addr, err error) {
	all, err := net.InterfaceAddrs()
	for _, a := range all {
		if prefix, err := netip.ParsePrefix(a.String()); err == nil {
			own = append(own, prefix.Addr())
		}
	}
	return own, err
}

// keepDefaultName keeps a join from renaming a host that runs here under the machine's host name, with the shared certificate.
func keepDefaultName(ctx context.Context, dir, joining string) error {
	name, err := os.Hostname()
	if err != nil || name == joining {
		return err
	}
	c, unusable := cluster.Load(dir)
	if unusable != nil || !c.Has(cluster.Host) || c.Member().Name != "" { // no such host can start from there
		return nil
	}
	h, err := findHost(ctx, client.Config{Cluster: c, Role: cluster.Host, Patience: joinPatience}, name)
	if client.ReasonOf(err) == client.Denied { // nor from this machine
		return nil
	} else if err != nil {
		return fmt.Errorf("find out whether a host %q runs here with host.pem; if none does, remove that file: %w", name, err)
	}
	own, err := ownAddresses()
	if err != nil || h.State == client.HostRetired || !slices.Contains(own, h.Locator.AddrPort().Addr()) {
		return err
	}
	return cluster.KeepHostName(dir, name)
}

func (a *app) hostRevokeCommand() *cobra.Command {
	var request client.RevokeRequest
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Shut a machine out of the cluster for good",
		Long: "End the certificate of the machine that has the host NAME, switch its hosts off, and replace the\n" +
			"datagram key. It waits for the nodes in reach, and names the others, which catch up when they return.",
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().BoolVar(&request.Force, "force", false, "revoke it although it has tasks, which are then lost")
	return a.withStore(cmd, func(ctx context.Context, s session, args []string) error {
		request.Name = args[0]
		revoked, err := s.Revoke(ctx, request)
		if err != nil {
			return err
		}
		r, err := s.KeyRotation(ctx)
		for ; err == nil && !r.Done; r, err = s.KeyRotation(ctx) {
			wait.For(ctx, rotationPoll)
		}
		if err != nil { // as text, since the exit code of a refusal would say that nothing has happened
			return fmt.Errorf("%s is revoked, and the store goes on replacing the datagram key, which `perch keys check` confirms: %s", request.Name, err.Error())
		}
		return a.result(struct {
			outcomeJSON
			Lost        int                `json:"lost"`
			Moving      int                `json:"moving"`
			Behind      []client.KeyHolder `json:"behind,omitempty"`
			BehindCount int                `json:"behind_count"`
		}{committed, revoked.Lost, revoked.Moving, r.Behind, r.BehindCount}, "%s is revoked, with %s lost%s. %s",
			request.Name, count(revoked.Lost, "task"), mayBeLost(revoked.Moving), describeRotation(r))
	})
}

func describeRotation(r client.KeyRotation) string {
	if r.BehindCount == 0 {
		return "Every node has dropped the old datagram key."
	}
	return fmt.Sprintf("The old datagram key is dropped, except by %s, which will catch up by itself: %s.", count(r.BehindCount, "node"), nameSome(r.Behind, r.BehindCount))
}

// nameSome lists the first few of so many nodes.
func nameSome[T fmt.Stringer](nodes []T, total int) string {
	var names []string
	for _, node := range nodes[:min(len(nodes), namedHosts)] {
		names = append(names, node.String())
	}
	if more := total - len(names); more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
}
