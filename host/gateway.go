package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/net/netguest"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/wire"
)

// GatewayKind names the tasks that a gateway makes for itself. The store deletes them when it stops or restarts.
const GatewayKind = wire.GatewayKind

// Gateway makes a host join the tasks' prefix to an ordinary network, and run nothing else. It needs CAP_NET_ADMIN.
type Gateway struct {
	// Prefixes are the outside addresses that may reach namespaces, and that those may reach. To IPv4 ones, tasks are in 240.0.0.0/4.
	Prefixes []netip.Prefix
	// Tenants are those whose tasks it serves, unless it serves AllTenants. With none it serves the default one.
	Tenants    []addr.Tenant
	AllTenants bool
	// Device names the TUN device that it makes. The default is perchgw and a number.
	Device string
	// Namespace is the path of the network namespace for the device. The default is the process's own.
	Namespace string
	// Address, if set, is given to the device, for a machine that has no other in Prefixes.
	Address netip.Addr
}

// GatewayStats counts what has passed a gateway: In is towards the tasks.
type GatewayStats = netguest.GatewayStats

// Check reports what is wrong with the settings.
func (g Gateway) Check() error {
	if len(g.Prefixes) == 0 || len(g.Prefixes) > wire.MaxGatewayPrefixes {
		return fmt.Errorf("a gateway takes 1 to %d prefixes, not %d", wire.MaxGatewayPrefixes, len(g.Prefixes))
	}
	if _, err := g.tenants(); err != nil {
		return err
	}
	for _, p := range g.Prefixes {
		switch {
		case !p.IsValid() || p.Addr().Is4In6():
			return fmt.Errorf("%v is not an IPv4 or IPv6 prefix", p)
		case p != p.Masked():
			return fmt.Errorf("%v has bits after its length; write %v, or %v/%d", p, p.Masked(), p.Addr(), p.Addr().BitLen())
		case p.Bits() >= addr.Prefix().Bits() && addr.Prefix().Overlaps(p), ipv4.Range.Contains(p.Addr()):
			return fmt.Errorf("%v holds only tasks; give the addresses outside", p)
		}
	}
	if a := g.Address; a.IsValid() && (!addr.IsOutside(a) || !slices.ContainsFunc(g.Prefixes, func(p netip.Prefix) bool { return p.Contains(a) })) {
		return fmt.Errorf("the address %v is not an outside one in the gateway's prefixes", a)
	}
	return nil
}

// prefixes returns them as tasks know them, and those that it translates.
func (g Gateway) prefixes() (all, translated []netip.Prefix) {
	for _, p := range g.Prefixes {
		if p.Addr().Is4() {
			translated, p = append(translated, p), ipv4.Embed(p)
		}
		all = append(all, p)
	}
	return all, translated
}

// tenants returns them in order, so the default one is first.
func (g Gateway) tenants() ([]addr.Tenant, error) {
	switch {
	case len(g.Tenants) == 0:
		return nil, nil
	case g.AllTenants:
		return nil, errors.New("a gateway serves either all tenants or those that it is given")
	case len(g.Tenants) > wire.MaxServed:
		return nil, fmt.Errorf("a gateway serves at most %d tenants or else all, not %d", wire.MaxServed, len(g.Tenants))
	}
	tenants := make([]addr.Tenant, len(g.Tenants))
	for i, given := range g.Tenants {
		var err error
		if tenants[i], err = addr.ParseTenant(given.String()); err != nil {
			return nil, err
		}
	}
	slices.Sort(tenants)
	return tenants, nil
}

// ownTenant is that of the gateway's tasks. Where it can be, it is not the default one, so that the store refuses the
// gateway while some router may not know of tenants.
func (g *Gateway) ownTenant() addr.Tenant {
	if g == nil || len(g.Tenants) == 0 {
		return addr.DefaultTenant
	}
	tenants, _ := g.tenants() // Check has passed them
	return tenants[len(tenants)-1]
}

type gateway struct {
	*netguest.Gateway
	device  *netns.GatewayDevice
	started chan addr.ID
	fault   atomic.Pointer[error] // why the device passes nothing
}

// mendEvery is how long a gateway may lack its route once its device is up again.
const mendEvery = 500 * time.Millisecond

// keepRoute polls, since a route can go in more ways than with its link.
func (g *gateway) keepRoute(ctx context.Context, address netip.Addr) {
	for wait.For(ctx, mendEvery) {
		g.fault.Store(new(g.device.Mend(address)))
	}
}

// ready is nil for a host that is no gateway.
func (g *gateway) ready() error {
	if g == nil || g.fault.Load() == nil {
		return nil
	}
	return *g.fault.Load()
}

// openGateway comes before the registration, so that a gateway that cannot work replaces none that does.
func (a *Agent) openGateway(core *agent.Config) error {
	cfg := *a.cfg.Gateway
	if a.cfg.Namespaces != nil || len(a.cfg.Kinds) > 0 || a.cfg.Transient {
		return errors.New("a gateway runs no other tasks")
	}
	if err := cfg.Check(); err != nil {
		return err
	}
	device, err := netns.OpenGatewayDevice(cfg.Namespace, cmp.Or(cfg.Device, "perchgw%d"), min(runtime.GOMAXPROCS(0), wire.MostPinned(GatewayKind)))
	if err != nil {
		return err
	}
	g := &gateway{device: device, started: make(chan addr.ID, len(device.Queues))}
	a.gateway = g
	prefixes, translated := cfg.prefixes()
	device.IPv4 = len(translated) > 0
	g.Gateway, err = netguest.NewGateway(netguest.GatewayConfig{
		Queues: device.Queues, Prefixes: prefixes, IPv4: translated, Watch: a.loop.Watch, Failed: a.halt,
		Started: func(id addr.ID) { g.started <- id },
		Placed: func(id addr.ID) bool {
			m, _ := a.core.Lookup(id)
			return m.Locator != 0
		},
	})
	core.Runtime, core.Kinds = g.Gateway, []string{GatewayKind}
	return err
}

// serveGateway gets the gateway its tasks, and only then draws packets to it.
func (a *Agent) serveGateway(ctx context.Context) error {
	g, cfg := a.gateway, a.cfg.Gateway
	var tasks []addr.ID
	err := a.callStore(client.Forever, func(c *client.Client) (err error) {
		tasks, err = a.gatewayTasks(ctx, c, len(g.device.Queues), g.started)
		return err
	})
	if err != nil {
		return err
	}
	if err := g.device.Up(cfg.Address); err != nil {
		return err
	}
	go g.keepRoute(a.life, cfg.Address)
	tenants, _ := cfg.tenants() // Check has passed them
	prefixes, _ := cfg.prefixes()
	a.loop.Do(func(now time.Time) {
		a.core.Routes().Gateways.Announce(now, tasks, prefixes, wire.NewServed(cfg.AllTenants, tenants))
	})
	return nil
}

// gatewayTasks returns once count tasks have started. It asks again for those that a restore or a vouch has cost it.
func (a *Agent) gatewayTasks(ctx context.Context, c *client.Client, count int, started <-chan addr.ID) (tasks []addr.ID, _ error) {
	var awaited []addr.ID // created, and not started
	for first := true; len(tasks) < count; first = false {
		if len(awaited) == 0 {
			group := client.TaskGroup{Kind: GatewayKind, Count: count - len(tasks), Host: a.cfg.Name, Tenant: a.cfg.Gateway.ownTenant()}
			created, err := c.CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{group}})
			switch reason := client.ReasonOf(err); {
			case err == nil:
				for i := range addr.ID(created.Count) {
					awaited = append(awaited, created.First+i)
				}
			case reason == client.Forgotten, reason == client.WrongState: // they may have started, or this host is uncounted
			case reason == client.Conflict && !first: // those of a forgotten request are on their way
			default:
				return nil, fmt.Errorf("create the gateway's tasks: %w", err)
			}
		}
		for waiting := true; waiting && len(tasks) < count; {
			select {
			case id := <-started:
				tasks = append(tasks, id)
			case <-time.After(startPoll):
				waiting = false
			case <-ctx.Done():
				return nil, context.Cause(ctx)
			case <-a.Done():
				return nil, cmp.Or(a.Err(), ErrClosed)
			}
		}
		if len(tasks) < count {
			awaited = slices.DeleteFunc(awaited, func(id addr.ID) bool { return slices.Contains(tasks, id) })
			for len(awaited) > 0 && a.givenUp(ctx, addr.Mapping{ID: awaited[0], Epoch: 1}) {
				// If this fails, the task only stays listed as lost.
				_, _ = c.DeleteTasks(ctx, client.DeleteRequest{Tasks: []client.TaskRef{{ID: awaited[0]}}})
				awaited = awaited[1:]
			}
		}
	}
	return tasks, nil
}

// close is for after the loop has stopped. It does nothing for a host that is no gateway.
func (g *gateway) close() error {
	if g == nil {
		return nil
	}
	return g.device.Close()
}
