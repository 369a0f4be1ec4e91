// Package local runs a throwaway cluster on this machine's loopback network, with
// each node a process of the perch binary, and lets other commands find it.
package local

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/records"
)

// A cluster takes one /24 of 127.0.0.0/8: replicas from .1, routers from .11, a gateway at .51 and
// hosts from .101.
const (
	port        = 7400
	dnsPort     = 7453
	firstRouter = 11
	gatewayAt   = 51
	firstHost   = 101
	maxRouters  = 16
	maxHosts    = 128

	startTimeout = time.Minute
)

// Shape is the size of a local cluster.
type Shape struct{ Replicas, Routers, Racks, HostsPerRack int }

// Check reports a shape that cannot be run.
func (s Shape) Check() error {
	switch {
	case s.Replicas < 1 || s.Replicas > cluster.MaxReplicas:
		return fmt.Errorf("a cluster has 1 to %d replicas, not %d", cluster.MaxReplicas, s.Replicas)
	case s.Routers < 1 || s.Routers > maxRouters:
		return fmt.Errorf("a local cluster has 1 to %d routers, not %d", maxRouters, s.Routers)
	case s.Racks < 1 || s.HostsPerRack < 1 || s.Racks > maxHosts/s.HostsPerRack:
		return fmt.Errorf("a local cluster has 1 to %d hosts, not %d racks of %d", maxHosts, s.Racks, s.HostsPerRack)
	}
	return nil
}

// Config configures Start.
type Config struct {
	Shape
	Home   Home
	Binary string // the perch binary
	// Namespaces makes the hosts run network namespaces, which needs root.
	Namespaces bool
	// Gateway adds one, through which this machine is GatewayAddress to the namespaces.
	Gateway bool
	// DNSUpstreams are as in router.Config.
	DNSUpstreams []netip.AddrPort
	// Exited, if set, is told when a node of the running cluster ends by itself.
	// The rest carry on, so that people can kill nodes and watch.
	Exited func(error)
}

// A Cluster is a running local cluster. Its nodes die with this process.
type Cluster struct {
	Keys                     *cluster.Cluster
	Replicas, Routers, Hosts []*Node
	Gateways                 []*Node

	cfg    Config
	lock   *os.File
	subnet net.Listener // the claim on its addresses, once it has any
}

// Start makes a new cluster, and returns once it can move tasks.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	lock, err := cfg.Home.claim()
	if err != nil {
		return nil, err
	}
	c := &Cluster{cfg: cfg, lock: lock}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Nodes returns the replicas, routers, hosts and gateways.
func (c *Cluster) Nodes() []*Node { return slices.Concat(c.Replicas, c.Routers, c.Hosts, c.Gateways) }

// Close stops the nodes, and removes all but their logs.
func (c *Cluster) Close() error {
	for _, tier := range [][]*Node{c.Gateways, c.Hosts, c.Routers, c.Replicas} {
		var stopping sync.WaitGroup
		for _, n := range tier {
			stopping.Go(n.Stop)
		}
		stopping.Wait()
	}
	attached, machine, err := c.attachments()
	err = errors.Join(err, c.cfg.Home.clear())
	for _, a := range attached { // they outlive agents, and `perch run` stops a program whose device has gone
		err = errors.Join(err, machine.Unplug(a))
	}
	if c.subnet != nil {
		err = errors.Join(err, c.subnet.Close())
	}
	return errors.Join(err, c.lock.Close())
}

func (c *Cluster) attachments() ([]netns.Attachment, *records.Machine, error) {
	if !c.cfg.Namespaces {
		return nil, nil, nil
	}
	machine, err := records.Open(c.cfg.Home.NamespaceDir())
	if err != nil {
		return nil, nil, err
	}
	attached, err := machine.Attachments()
	return attached, machine, err
}

func (c *Cluster) start(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("the cluster was not ready in %v; see %s", startTimeout, c.cfg.Home.LogDir()))
	defer cancel()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if err := c.create(); err != nil {
		return err
	}
	for _, n := range c.Nodes() {
		n.exited = func(err error) {
			if ctx.Err() == nil {
				fail(err)
			} else if c.cfg.Exited != nil {
				c.cfg.Exited(err)
			}
		}
	}
	api, err := client.New(client.Config{Cluster: c.Keys, Role: cluster.Reader})
	if err != nil {
		return err
	}
	defer api.Close()
	// Each tier waits for the last, so that no node begins by backing off.
	for _, tier := range []struct {
		nodes []*Node
		ready func(client.Status) bool
	}{
		{c.Replicas, func(client.Status) bool { return true }},
		{c.Routers, c.routersReady},
		{c.Hosts, func(s client.Status) bool { return s.Hosts == len(c.Hosts) && c.routersReady(s) }},
		{c.Gateways, func(client.Status) bool { return !c.cfg.Gateway || hasAddress(GatewayAddress) }},
	} {
		for _, n := range tier.nodes {
			if err := n.Start(); err != nil {
				return err
			}
		}
		err := poll(ctx, func() (bool, error) {
			status, ok := c.leaderStatus(ctx, api)
			return ok && tier.ready(status), nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// leaderStatus returns the leader's status, if every other replica follows.
func (c *Cluster) leaderStatus(ctx context.Context, api *client.Client) (leader client.Status, ok bool) {
	for _, n := range c.Replicas {
		status, err := api.Status(ctx, n.Locator)
		switch {
		case err == nil && status.Replica.Role == client.Leader:
			leader, ok = status, true
		case err != nil || status.Replica.Role != client.Follower || status.Replica.Leader == 0:
			return client.Status{}, false
		}
	}
	return leader, ok
}

func (c *Cluster) routersReady(s client.Status) bool {
	behind := func(r client.RouterStatus) bool { return !r.Reachable || !r.Serving || r.Lag > 0 }
	return len(s.Routers) == len(c.Routers) && !slices.ContainsFunc(s.Routers, behind)
}

// create lays out the nodes, and makes the keys and the replicas' disks.
func (c *Cluster) create() error {
	at, subnet, err := claimSubnet()
	if err != nil {
		return err
	}
	c.subnet = subnet
	home := c.cfg.Home
	replicas := make([]addr.Locator, c.cfg.Replicas)
	for i := range replicas {
		replicas[i] = at(1 + i)
	}
	if c.Keys, err = cluster.Generate(replicas); err != nil {
		return err
	}
	if err := c.Keys.Write(home.ClusterDir()); err != nil {
		return err
	}
	for i, locator := range replicas {
		name := fmt.Sprint("replica-", i)
		data, runtime := home.path("nodes", name, "data"), home.path("nodes", name, "run")
		n := c.node(name, cluster.Replica, locator, "store", "--data-dir", data, "--runtime-dir", runtime)
		// The binary writes the disk, since it may be of another release than this process.
		if out, err := exec.Command(n.Command[0], slices.Insert(slices.Clone(n.Command[1:]), 1, "init")...).CombinedOutput(); err != nil {
			return fmt.Errorf("create %s: %w: %s", name, err, out)
		}
		c.Replicas = append(c.Replicas, n)
	}
	for i := range c.cfg.Routers {
		name := fmt.Sprint("router-", i)
		c.Routers = append(c.Routers, c.node(name, cluster.Router, at(firstRouter+i), "router", "--data-dir", home.path("nodes", name, "data")))
		c.serveDNS(c.Routers[i])
	}
	for i := range c.cfg.Racks * c.cfg.HostsPerRack {
		name, rack := fmt.Sprint("host-", i), fmt.Sprint("rack-", i/c.cfg.HostsPerRack)
		n := c.node(name, cluster.Host, at(firstHost+i), "host", "--name", name, "--rack", rack)
		if c.cfg.Namespaces {
			n.Command = append(n.Command, "--namespaces", "--namespace-dir", home.NamespaceDir())
		}
		n.Rack = rack
		c.Hosts = append(c.Hosts, n)
	}
	if c.cfg.Gateway {
		c.Gateways = []*Node{c.node("gateway", cluster.Host, at(gatewayAt), "gateway", "--name", "gateway", "--prefix", GatewayAddress+"/128", "--address", GatewayAddress)}
	}
	return nil
}

// GatewayAddress is the only one that a local cluster's gateway passes.
const GatewayAddress = "fd70:6572:6368:1::1"

// hasAddress reports whether this machine has one, and a way from it to the tasks.
func hasAddress(address string) bool {
	conn, err := net.DialUDP("udp6", &net.UDPAddr{IP: net.ParseIP(address)}, &net.UDPAddr{IP: addr.ID(1).Addr().AsSlice(), Port: port}) // which sends nothing
	return err == nil && conn.Close() == nil
}

func (c *Cluster) node(name string, role cluster.Role, at addr.Locator, args ...string) *Node {
	command := slices.Concat([]string{c.cfg.Binary}, args, []string{"--listen", at.String(), "--cluster", c.cfg.Home.ClusterDir()})
	return &Node{Name: name, Role: role, Locator: at, Command: command, Log: c.cfg.Home.path("logs", name+".log")}
}

// claimSubnet picks a loopback /24, and returns its locators by their last byte. No other local cluster gets it until the
// claim is closed, even while this one's nodes are down.
func claimSubnet() (at func(int) addr.Locator, claim net.Listener, err error) {
	for range 16 {
		second, third := byte(1+rand.N(254)), byte(rand.N(256))
		at = func(last int) addr.Locator {
			locator, _ := addr.LocatorFrom(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, second, third, byte(last)}), port))
			return locator
		}
		if claim, err = net.Listen("tcp4", at(0).String()); err == nil { // which no node has
			return at, claim, nil
		}
	}
	return nil, nil, fmt.Errorf("find a free loopback address: %w", err)
}
