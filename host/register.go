package host

import (
	"context"
	"fmt"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

const (
	// closePatience bounds how long Close spends telling the store what it no longer needs.
	closePatience = 2 * time.Second
	// A host that cannot register logs why after quietFor, which outlasts an election, and then each complainEvery.
	quietFor      = 2 * time.Second
	complainEvery = time.Minute
)

// complainer returns a function that is told of each failed attempt at the store.
func (a *Agent) complainer(ctx context.Context) func(error) {
	complainAt := time.Now().Add(quietFor)
	return func(err error) {
		if dates := a.cfg.Cluster.CheckDates(cluster.Host); dates != nil { // of which TLS 1.3 may show only a reset
			err = fmt.Errorf("%w; %w", err, dates)
		}
		if a.cfg.Waiting != nil {
			a.cfg.Waiting(err)
		}
		if a.cfg.Logger != nil && ctx.Err() == nil && time.Now().After(complainAt) {
			complainAt = time.Now().Add(complainEvery)
			a.cfg.Logger.Warn("cannot register with the store yet", "error", err)
		}
	}
}

// register starts a new incarnation, and fills it in.
func (a *Agent) register(ctx context.Context, core *agent.Config, kinds []string) error {
	failed, member := a.complainer(ctx), a.cfg.Cluster.Member()
	return a.callStore(client.Forever, func(c *client.Client) error {
		reg, err := c.RegisterHost(ctx, client.RegisterHostRequest{
			Name: a.cfg.Name, Rack: a.cfg.Rack, Cordon: a.cfg.Cordon, Locator: a.cfg.Listen, Kinds: kinds, Machine: a.cfg.Cluster.MachineSecret(), Failed: failed,
		})
		if err != nil {
			return fmt.Errorf("register: %w", err)
		}
		if err := version.CheckRunning(reg.Version); err != nil {
			return err
		}
		core.Incarnation, core.Floor, core.Routers, core.Replicas = reg.Incarnation, reg.Floor, reg.Routers, reg.Replicas
		core.Version, a.registeredWith = reg.Version, member
		if step := wire.KeyStep(reg.KeyStep); step > a.cfg.Cluster.Grant().Step {
			_ = a.keys.Fetch(ctx, step) // failing that, the store's first datagram prompts another
		}
		return nil
	})
}

func (a *Agent) currentCluster() *cluster.Cluster {
	store := a.cfg.Cluster
	a.loop.Read(func() {
		if a.core != nil && len(a.core.Replicas()) > 0 { // they may all have been replaced since the start
			store = store.WithReplicas(a.core.Replicas())
		}
	})
	return store
}

func (a *Agent) newClient(patience time.Duration) (*client.Client, error) {
	return client.New(client.Config{Cluster: a.currentCluster(), Role: cluster.Host, From: a.cfg.Listen, Network: a.cfg.Network, Patience: patience})
}

// callStore lends f a connection to the store, over which it may act on this host and its tasks.
func (a *Agent) callStore(patience time.Duration, f func(*client.Client) error) error {
	c, err := a.newClient(patience)
	if err != nil {
		return err
	}
	defer c.Close()
	return f(c)
}

// switchOff tells the store that this incarnation has ended. Otherwise its tasks would be listed as running, and it
// would be given more, which its successor would lose.
func (a *Agent) switchOff() error {
	ctx, cancel := context.WithTimeout(context.Background(), closePatience)
	defer cancel()
	err := a.callStore(closePatience, func(c *client.Client) error {
		_, err := c.SwitchOff(ctx, client.SwitchOffRequest{Host: a.cfg.Name, ExpectedIncarnation: a.incarnation})
		return err
	})
	switch {
	case err == nil || client.ReasonOf(err) == client.VersionMismatch:
		return nil
	case a.cfg.Transient || a.gateway != nil:
		return fmt.Errorf("switch host %q off: %w", a.cfg.Name, err)
	case a.cfg.Logger != nil: // as when the whole cluster stops; its next registration will say as much
		a.cfg.Logger.Warn("could not tell the store that the host has stopped", "error", err)
	}
	return nil
}

// windDown shuts the agent down once others know what only it does, or patience runs out. A target runs a released
// task only on hearing so. And a host whose incarnation lives on in its namespaces is not switched off, so the store must note the
// end of each Go task; failing that, the next agent tells it.
func (a *Agent) windDown() {
	began, over := time.Now(), false
	try := func(now time.Time) {
		noted := a.namespaces == nil || a.core.EndAllBut(now, isNamespace)
		if over = noted && !a.core.Releasing() || now.Sub(began) >= closePatience; over {
			a.shutDown(now) // in this turn, since the next could release another
		}
	}
	for a.enter(try); !over; a.enter(try) {
		time.Sleep(leaseRetry)
	}
}
