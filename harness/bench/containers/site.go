package containers

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/harness/bench/node"
	"perch.example/perch/harness/sandbox"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/transport"
)

// The switch has the first address, and serves the images. No packet leaves its namespace's bridge.
const switchAddress = "198.18.0.1"

func imageOf(p scenario.Program) string { return switchAddress + ":5000/server:" + string(p) }

// A machine runs one node.
type machine struct {
	*sandbox.Machine
	name    string
	locator addr.Locator
	off     atomic.Bool
	cpu     cpuClock
}

// A site is a cluster whose machines are joined by a switch.
type site struct {
	transport.Network // but for Dial
	plan              *scenario.Plan
	options           Options
	cores             division
	dir, keys         string
	hub               *machine // the switch
	all               []*machine
	// hosts are the fleet's, and clients those that are added for the traffic.
	replicas, routers, hosts, clients []*machine
	store                             *client.Client
}

func (s *site) hubNetwork() string { return fmt.Sprintf("/proc/%d/ns/net", s.hub.Init) }

// Dial connects from the switch.
func (s *site) Dial(ctx context.Context, to addr.Locator) (net.Conn, error) {
	return dialFrom(ctx, s.hubNetwork(), to.AddrPort())
}

// each calls f for some things at once, but for no more than limit unless that is negative.
func each[T any](ctx context.Context, limit int, all []T, f func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, one := range all {
		group.Go(func() error { return f(ctx, one) })
	}
	return group.Wait()
}

// boot makes the machines and their network.
func (s *site) boot(ctx context.Context) error {
	perch, err := s.options.nodeBinary()
	add := func(role string, n int) []*machine {
		for i := range n {
			m := &machine{name: fmt.Sprint(role, "-", i)}
			m.locator, _ = addr.LocatorFrom(netip.MustParseAddrPort(fmt.Sprintf("198.18.0.%d:7400", len(s.all)+1)))
			if err == nil {
				m.Machine, err = sandbox.New(s.dir, m.name, perch)
			}
			s.all = append(s.all, m)
		}
		return s.all[len(s.all)-n:]
	}
	f := s.plan.Fleet
	s.hub, s.replicas, s.routers = add("switch", 1)[0], add("replica", f.StoreReplicas), add("router", f.Routers)
	if s.hosts, s.clients = add("host", f.Hosts), add("client", s.plan.Containers.ClientHosts); err != nil {
		s.all = nil
		return err
	}
	s.assignCores()
	if err := each(ctx, -1, s.all, func(_ context.Context, m *machine) error {
		m.OwnNetwork = true
		return m.Boot()
	}); err != nil {
		return err
	}
	if err := s.hub.configure(ctx, "ip link add bridge up type bridge; ip address add %s/24 dev bridge", switchAddress); err != nil {
		return err
	}
	return each(ctx, -1, s.all[1:], s.plugIn)
}

// configure runs a script in the machine's network namespace, and among this one's processes.
func (m *machine) configure(ctx context.Context, script string, args ...any) error {
	out, err := exec.CommandContext(ctx, "nsenter", "-t", fmt.Sprint(m.Init), "--net", "sh", "-ec", fmt.Sprintf(script, args...)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("configure the network of %s: %w: %s", m.name, err, out)
	}
	return nil
}

// plugIn gives a machine its link. Each end has a queue of 5 ms, and may send 1 ms of it at once.
func (s *site) plugIn(ctx context.Context, m *machine) error {
	link := s.plan.Containers.Link
	limit := fmt.Sprintf("tbf rate %.0fbit burst %.0f latency 5ms", link, max(link/8000, 128<<10))
	if err := s.hub.configure(ctx, "ip link add %s up master bridge type veth peer name eth0 netns %d", m.name, m.Init); err != nil {
		return err
	}
	place := "root"
	if delay := s.plan.Network.Delay; delay > 0 {
		// Each packet leaves the switch once, so this is the delay one way. The queue is long enough never to drop.
		place = "parent 1:1"
		if err := s.hub.configure(ctx, "tc qdisc add dev %s root handle 1: netem delay %dus limit 1000000", m.name, delay.Microseconds()); err != nil {
			return fmt.Errorf("network.delay needs a kernel with netem (sch_netem); load that, or leave the delay out: %w", err)
		}
	}
	if err := s.hub.configure(ctx, "tc qdisc add dev %s %s %s", m.name, place, limit); err != nil {
		return err
	}
	return m.configure(ctx, "ip address add %v/24 dev eth0; ip link set eth0 up; tc qdisc add dev eth0 root %s", m.locator.AddrPort().Addr(), limit)
}

// switchOff is silent: the cable goes first.
func (s *site) switchOff(ctx context.Context, m *machine) error {
	if m.off.Swap(true) {
		return nil
	}
	unplugged := s.hub.configure(ctx, "ip link set %s down", m.name)
	m.cpu.stop(m.Machine)
	return errors.Join(unplugged, m.CutPower(ctx))
}

func (s *site) startNode(m *machine, args ...string) error {
	return m.Spawn("node.log", slices.Concat([]string{"nice", "-n", fmt.Sprint(node.Nice)}, s.nodeCommand(m, args...))...)
}

func (s *site) nodeCommand(m *machine, args ...string) []string {
	return slices.Concat([]string{"perch"}, args, []string{"--listen", m.locator.String(), "--cluster", s.keys})
}

// startCluster returns once every agent can take tasks.
func (s *site) startCluster(ctx context.Context) error {
	var replicas []addr.Locator
	for _, m := range s.replicas {
		replicas = append(replicas, m.locator)
	}
	keys, err := cluster.Generate(replicas)
	if err != nil {
		return err
	} else if err := keys.Write(s.keys); err != nil {
		return err
	} else if s.store, err = client.New(client.Config{Cluster: keys, Network: s, Patience: client.Forever}); err != nil {
		return err
	}
	if err := each(ctx, -1, s.replicas, s.startReplica); err != nil {
		return err
	}
	for _, m := range s.routers {
		if err := s.startNode(m, "router", "--data-dir", "/var/lib/perch"); err != nil {
			return err
		}
	}
	if err := sandbox.Until(ctx, "the routers serve", func() bool {
		leader, _ := s.store.Leader(ctx)
		status, _ := s.store.Status(ctx, leader)
		return len(slices.DeleteFunc(status.Routers, func(r client.RouterStatus) bool { return !r.Serving })) == len(s.routers)
	}); err != nil {
		return err
	}
	return each(ctx, -1, slices.Concat(s.hosts, s.clients), s.startAgent)
}

func (s *site) startReplica(ctx context.Context, m *machine) error {
	const dirs = " --data-dir /var/lib/perch --runtime-dir /run/perch"
	if _, err := m.Run(ctx, s.nodeCommand(m, strings.Fields("store init"+dirs)...)...); err != nil {
		return err
	}
	return s.startNode(m, strings.Fields("store"+dirs)...)
}

// clientName is that of the network namespace from which a client host's connections come.
const clientName = "client"

func (s *site) startAgent(ctx context.Context, m *machine) error {
	rack, number := "clients", slices.Index(s.hosts, m)
	if number >= 0 {
		rack = rackName(s.plan.Fleet.RackOf(number))
	}
	if err := s.startNode(m, "host", "--name", m.name, "--rack", rack, "--namespaces", "--namespace-dir", sandbox.NamespaceDir, "--mover", "criu"); err != nil {
		return err
	}
	if err := sandbox.Until(ctx, "the agent of "+m.name+" answers", func() bool {
		_, err := records.At(m.Inside(sandbox.NamespaceDir)).Hosts("")
		return err == nil
	}); err != nil {
		return err
	} else if number >= 0 {
		return m.StartContainerd(ctx)
	} else if _, err := m.Attach(ctx, s.keys, clientName); err != nil {
		return err
	}
	return s.store.Cordon(ctx, client.CordonRequest{Hosts: []string{m.name}})
}

func rackName(rack int) string { return fmt.Sprint("rack-", rack) }

// installImages gives every host the image of each program, as a fleet that runs them has.
func (s *site) installImages(ctx context.Context, programs map[scenario.Program]*program) error {
	registry := sandbox.Registry{}
	for name, p := range programs {
		layer, err := p.layer()
		if err != nil {
			return err
		}
		registry.Add(string(name), layer)
	}
	var listener net.Listener
	if err := netns.InsidePath(s.hubNetwork(), func() (err error) {
		listener, err = net.Listen("tcp4", switchAddress+":5000")
		return err
	}); err != nil {
		return err
	}
	server := http.Server{Handler: registry}
	go func() { _ = server.Serve(listener) }()
	defer func() { _ = server.Close() }()
	return each(ctx, -1, s.hosts, func(ctx context.Context, m *machine) error {
		for name := range programs {
			if _, err := m.Run(ctx, "env", "NO_PROXY="+switchAddress, "ctr", "image", "pull", "--plain-http", "--local", imageOf(name)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *site) named(name string) *machine {
	if i := slices.IndexFunc(s.all, func(m *machine) bool { return m.name == name }); i >= 0 {
		return s.all[i]
	}
	return nil
}

// close ends every machine. It copies their logs to keep, unless that is empty.
func (s *site) close(keep string) error {
	if s.store != nil {
		s.store.Close()
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	err := each(ctx, -1, s.all, func(_ context.Context, m *machine) error { return m.CutPower(ctx) })
	for _, pattern := range []string{"*/*.log", "*/var/log/*.*"} {
		logs, _ := fs.Glob(os.DirFS(s.dir), pattern)
		for _, name := range logs {
			if text, _ := os.ReadFile(filepath.Join(s.dir, name)); keep != "" {
				err = errors.Join(err, os.WriteFile(filepath.Join(keep, strings.ReplaceAll(name, "/", "-")), text, 0o666))
			}
		}
	}
	return errors.Join(err, os.RemoveAll(s.dir))
}
