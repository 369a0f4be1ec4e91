package cli

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/host"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/node/heap"
	"perch.example/perch/internal/node/sched"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// gatewayRack is where `perch status` finds them.
const gatewayRack = "gateways"

type gatewayRow struct {
	Name    string       `json:"name"`
	Locator addr.Locator `json:"locator"`
	State   string       `json:"state"`
}

func (r gatewayRow) cells() []any { return []any{r.Name, r.Locator, r.State} }

// addGateways needs a leader. An unreachable one is already a problem, as any host is.
func (h *health) addGateways(ctx context.Context, s session) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for g, err := range s.ListHosts(ctx, client.HostFilter{Rack: gatewayRack}) {
		row := gatewayRow{g.Name, g.Locator, "serving"}
		switch {
		case err != nil:
			h.Notes = append(h.Notes, "the gateways cannot be listed: "+err.Error())
			return
		case !slices.Contains(g.Kinds, host.GatewayKind):
			continue
		case g.State == client.HostOff:
			row.State = "off"
		case g.Unreachable:
			row.State = "unreachable"
		}
		h.Gateways = append(h.Gateways, row)
	}
}

// checkDeviceName follows Linux's dev_valid_name, to which the byte 0xa0 is a space too. An empty name is fine.
func checkDeviceName(name string) error {
	switch {
	case len(name) >= unix.IFNAMSIZ:
		return fmt.Errorf("a device's name has at most %d bytes", unix.IFNAMSIZ-1)
	case name == "." || name == ".." || strings.ContainsAny(name, "/: \t\n\v\f\r") || strings.IndexByte(name, 0xa0) >= 0:
		return fmt.Errorf("%q cannot name a device: Linux refuses \".\", \"..\", slashes, colons and white space", name)
	}
	return nil
}

// checkNamespace reports a path at which no namespace is mounted. An empty one is fine.
func checkNamespace(path string) error {
	if path == "" {
		return nil
	}
	var mounted unix.Statfs_t
	if err := unix.Statfs(path, &mounted); err != nil {
		return fmt.Errorf("netns: %s: %w", path, err)
	} else if mounted.Type != unix.NSFS_MAGIC {
		return fmt.Errorf("netns: %s is not a namespace", path)
	}
	return nil
}

func (a *app) gatewayCommand() *cobra.Command {
	var (
		gateway  host.Gateway
		cfg      = host.Config{Gateway: &gateway, Rack: gatewayRack}
		prefixes []string
	)
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Run a gateway between the tasks and an ordinary IPv6 network",
		Long: "Run a gateway. It makes a TUN device and routes the tasks' prefix to it, for as long as it\n" +
			"runs. Only addresses in its prefixes reach tasks, or are reached by them. It needs CAP_NET_ADMIN.",
		Example: "  perch gateway --listen 192.0.2.5:7403 --prefix 2001:db8::/32",
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&prefixes, "prefix", nil, "the outside IPv6 or IPv4 `prefixes` to pass, with commas between")
	require(cmd, "prefix")
	flags.Var((*tenantList)(&gateway.Tenants), "tenant", "the `tenants` to serve, with commas between (default: the default tenant)")
	flags.BoolVar(&gateway.AllTenants, "all-tenants", false, "serve every tenant")
	flags.StringVar(&cfg.Name, "name", "", "the gateway's name among the hosts (default: the machine's, and -gateway)")
	flags.StringVar(&cfg.Zone, "zone", "", "the gateway's zone, in which it prefers routers")
	flags.IntVar(&cfg.CacheEntries, "cache-entries", 0, "the most mappings to cache (default: the agent chooses)")
	flags.StringVar(&gateway.Device, "device", "", "the `name` of the device to make (default: perchgw and a number)")
	flags.StringVar(&gateway.Namespace, "netns", "", "make the device in the network namespace at this `path`")
	flags.TextVar(&gateway.Address, "address", netip.Addr{}, "give the device this `address`, if the machine has none in the prefixes")
	configure := func(n node) error {
		cfg.Cluster, cfg.Listen, cfg.Logger = n.cluster, n.listen, n.logger
		gateway.Prefixes = nil
		for _, text := range prefixes {
			p, err := netip.ParsePrefix(strings.TrimSpace(text))
			if err != nil {
				return fmt.Errorf("%q is not a prefix: want one such as 2001:db8::/32", text)
			}
			gateway.Prefixes = append(gateway.Prefixes, p)
		}
		if cfg.Name == "" {
			machine, err := os.Hostname()
			if err != nil {
				return err
			}
			cfg.Name = machine + "-gateway"
		}
		if cfg.CacheEntries < 0 {
			return fmt.Errorf("cache-entries cannot be %d", cfg.CacheEntries)
		}
		return errors.Join(checkDeviceName(gateway.Device), gateway.Check(), wire.CheckZone(cfg.Zone), (&state.RegisterHost{Name: cfg.Name, Rack: cfg.Rack}).CheckNames(nil))
	}
	check := func(n node) error {
		return errors.Join(checkNoReplica(n), netns.CheckDriver(), checkNamespace(gateway.Namespace))
	}
	start := func(ctx context.Context, n node) (daemon, error) {
		cfg.Waiting = n.waiting
		heap.Govern()
		if err := sched.Prompt(); err != nil {
			n.logger.Warn("packets may wait longer for a busy core", "error", err)
		}
		return host.Start(ctx, cfg)
	}
	return a.asDaemon(cmd, nodeRole{configure, check, start, nil})
}
