package machine

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/rpc"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/bench/node"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/harness/tcpload"
)

var (
	roles = []scenario.Role{scenario.Replica, scenario.Router, scenario.Host, scenario.Tasks}

	errNoRun = errors.New("no run is set up")
)

// Machine is the service that a coordinator calls, in the form that net/rpc wants. It serves one run.
type Machine struct {
	ports layout.Ports
	keep  string
	guest Guest // nil except on a worker that has one

	ctx  context.Context // ends with the coordinator's connection, or at the first failure of a node
	stop context.CancelCauseFunc

	mu  sync.Mutex
	run *run
}

// run is a machine's state once it is set up.
type run struct {
	Setup
	ctx   context.Context
	stop  context.CancelCauseFunc
	dirs  *workspace
	board *Board
	logs  map[scenario.Role]*os.File

	unfavour func() // nil on a crowded machine

	damaging sync.Mutex // keeps two kills of one node from changing its disk at once
	teardown sync.Mutex // one dead host at a time, since a rack's together would take every core from the living

	mu        sync.Mutex                 // guards the rest
	processes map[scenario.Node]*process // the living, by their first node
	ended     []*process
	closed    bool
	clock     history.Time
	usage     Usage
	journals  []history.Journal // read and not yet fetched
}

// with calls f on the run, once it has checked that nodes are all this machine's.
func (m *Machine) with(nodes []scenario.Node, f func(*run) error) error {
	m.mu.Lock()
	r := m.run
	m.mu.Unlock()
	if r == nil {
		return errNoRun
	}
	for _, n := range nodes {
		if !r.owns(n) {
			return fmt.Errorf("%q is not a node of this machine", n)
		}
	}
	return f(r)
}

// Hello describes the machine and reads its clock.
func (m *Machine) Hello(_ None, g *Greeting) error {
	*g = Greeting{Version: protocolVersion, Ports: m.ports, Cores: runtime.GOMAXPROCS(0), Now: history.Now()}
	return nil
}

// Watch returns when a node fails by itself.
func (m *Machine) Watch(_ None, _ *None) error {
	<-m.ctx.Done()
	return context.Cause(m.ctx)
}

// Prepare makes the run's directories and its board.
func (m *Machine) Prepare(s Setup, _ *None) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.run != nil || m.ctx.Err() != nil {
		return errors.New("a connection serves one run")
	}
	if err := m.check(s); err != nil {
		return err
	}
	r := &run{
		Setup: s, ctx: m.ctx, stop: m.stop,
		logs: map[scenario.Role]*os.File{}, processes: map[scenario.Node]*process{},
		usage: Usage{Nice: node.Nice, RouterPackets: map[int][]uint64{}},
	}
	if r.board, err = NewBoard(&r.Layout); err != nil {
		return err
	}
	if r.dirs, err = newWorkspace(m.keep); err != nil {
		return errors.Join(err, r.board.Close())
	}
	m.run = r
	if !r.crowded() {
		r.unfavour = favour()
	}
	for _, role := range roles {
		if r.logs[role], err = os.OpenFile(r.dirs.logPath(role), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
			return err
		}
	}
	return WriteCluster(r.dirs.Cluster(), s.Cluster)
}

// check keeps a worker's nodes to the address and ports that it was given.
func (m *Machine) check(s Setup) error {
	l := &s.Layout
	if s.Scenario == nil || l.Fleet != s.Scenario.Fleet || l.Fleet.Processes < 1 || l.Fleet.HostsPerRack < 1 || l.Spares < 0 {
		return errors.New("the layout does not describe the scenario's fleet")
	}
	if m.ports.Count > 0 && (s.Index < 0 || s.Index >= len(l.Workers) || l.Workers[s.Index] != m.ports) {
		return errors.New("the layout does not use the ports that this worker offers")
	}
	if l.TCP && os.Geteuid() != 0 {
		return errors.New("transport: tcp needs root")
	}
	_, err := l.Addresses()
	return err
}

// Launch starts this machine's nodes of one role in a new cluster, and returns once they are ready.
func (m *Machine) Launch(role scenario.Role, _ *None) error {
	return m.with(nil, func(r *run) error {
		groups := map[scenario.Node][]scenario.Node{}
		for _, n := range r.mine(role) {
			first := r.Layout.Process(n)
			groups[first] = append(groups[first], n)
		}
		return inParallel(slices.Collect(maps.Values(groups)), func(nodes []scenario.Node) error {
			p, err := r.spawn(nodes[0])
			if err != nil {
				return err
			}
			return r.call(p, "Start", node.Launch{Nodes: nodes}, nil)
		})
	})
}

// WarmRouters returns once the routers have the plan's tasks.
func (m *Machine) WarmRouters(w node.Warmup, _ *None) error {
	return m.callAll("Warm", w, scenario.Router)
}

// WarmHosts returns once the hosts run their tasks and have resolved their peers.
func (m *Machine) WarmHosts(w node.Warmup, _ *None) error { return m.callAll("Warm", w, scenario.Host) }

// WarmTasks returns once the tasks that use TCP have their namespaces, and listen.
func (m *Machine) WarmTasks(_ None, _ *None) error {
	return m.callAll("Warm", node.Warmup{}, scenario.Tasks)
}

// Open returns once the streams that this machine's tasks send on are open.
func (m *Machine) Open(_ None, _ *None) error {
	return m.callAll("Open", None{}, scenario.Host, scenario.Tasks)
}

func (m *Machine) callAll(method string, args any, of ...scenario.Role) error {
	return m.with(nil, func(r *run) error {
		return inParallel(r.living(of...), func(p *process) error { return r.call(p, method, args, nil) })
	})
}

// Prime does all that remains before the clock can be set.
func (m *Machine) Prime(_ None, _ *None) error {
	return m.with(nil, func(r *run) error {
		for _, role := range []scenario.Role{scenario.Replica, scenario.Router} {
			if slices.ContainsFunc(r.Scenario.Events, func(e scenario.Event) bool {
				return e.Kill != nil && e.Kill.Disk == scenario.DiskOld && e.Kill.Nodes.Has(role)
			}) {
				if err := inParallel(r.mine(role), r.dirs.saveDisk); err != nil {
					return err
				}
			}
		}
		if err := m.callAll("Prime", None{}, roles...); err != nil || !r.Profile {
			return err
		}
		return r.startProfiles()
	})
}

func (m *Machine) close() error {
	m.stop(errors.New("the run has ended"))
	err := m.CloseGuest(None{}, nil)
	if failure := m.with(nil, (*run).close); !errors.Is(failure, errNoRun) {
		err = errors.Join(err, failure)
	}
	return err
}

func (r *run) close() error {
	r.killAll()
	if r.unfavour != nil {
		r.unfavour()
	}
	err := r.board.Close()
	for _, log := range r.logs {
		err = errors.Join(err, log.Close())
	}
	return errors.Join(err, r.dirs.close())
}

// killAll ends every process, and lets no other start.
func (r *run) killAll() {
	r.mu.Lock()
	r.closed = true
	all := slices.AppendSeq(slices.Clone(r.ended), maps.Values(r.processes))
	r.mu.Unlock()
	for _, p := range all {
		p.doomed.Store(true)
		_ = p.cmd.Process.Kill() // it may have ended already
	}
	for _, p := range all {
		_ = p.reap() // "signal: killed"
	}
}

func (r *run) owns(n scenario.Node) bool { return r.Layout.Has(n) && r.Layout.Machine(n) == r.Index }

func (r *run) mine(role scenario.Role) []scenario.Node {
	return slices.DeleteFunc(r.Layout.All(role), func(n scenario.Node) bool { return !r.owns(n) })
}

func (r *run) living(of ...scenario.Role) (list []*process) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for first, p := range r.processes {
		if slices.Contains(of, first.Role) {
			list = append(list, p)
		}
	}
	return list
}

// spawn starts the process whose first node is given, with no node running in it yet.
func (r *run) spawn(first scenario.Node) (*process, error) {
	p, err := spawn(first, layout.Name(first), r.cores(first), r.board.File(), r.logs[first.Role])
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	refused := r.closed || r.processes[first] != nil
	if !refused {
		r.processes[first] = p
	}
	r.mu.Unlock()
	if refused {
		_ = p.reap()
		return nil, fmt.Errorf("%v is running already, or the run has ended", first)
	}
	config := node.Config{Scenario: r.Scenario, Layout: r.Layout, Dirs: r.dirs.Dirs, Batch: r.Batch, Round: r.Round, Favoured: !r.crowded() && first.Role != scenario.Tasks}
	if first.Role != scenario.Host {
		config.Batch, config.Round = 0, 0
	}
	var nice int
	if err := r.call(p, "Configure", config, &nice); err != nil {
		return nil, err
	}
	if first.Role != scenario.Tasks {
		r.mu.Lock()
		r.usage.Nice = max(r.usage.Nice, nice)
		r.mu.Unlock()
	}
	go func() {
		if err := r.call(p, "Watch", None{}, nil); !p.doomed.Load() {
			r.stop(err)
		}
	}()
	return p, nil
}

// cores sizes a process, or returns 0 to leave that to Go. Go's idle threads spin after every packet, and
// many processes with cores to spare take the machine from each other.
func (r *run) cores(first scenario.Node) int {
	const hostsPerCore, most, smallFleet = 50, 4, 100
	crowded := r.crowded()
	switch {
	case crowded && first.Role == scenario.Replica:
		// A replica admits hosts in proportion to its cores, and idle ones cost it little: see journal/whole-fleet.md.
		return max(2, runtime.NumCPU()/4)
	case crowded:
		return 1
	case first.Role == scenario.Tasks:
		return min(tcpload.Threads, runtime.GOMAXPROCS(0))
	case r.Layout.Fleet.Hosts <= smallFleet && r.Layout.Sharing(first) == 1:
		return 0
	case first.Role == scenario.Host:
		return min(1+r.Layout.Sharing(first)/hostsPerCore, most, runtime.GOMAXPROCS(0))
	}
	return 0
}

func (r *run) crowded() bool { return r.Batch > 0 && r.Index >= r.Layout.Dedicated }

// call explains a process that died by its log.
func (r *run) call(p *process, method string, args, reply any) error {
	err := p.call(method, args, reply)
	if _, answered := errors.AsType[rpc.ServerError](err); err == nil || answered || p.doomed.Load() {
		return err
	}
	end := p.reap()
	return fmt.Errorf("the process of %v ended by itself: %w\n%s", p.name, errors.Join(end, err), strings.TrimSpace(r.dirs.lastWords(p.name.Role)))
}

// inParallel calls f for each item, a few for each core at a time.
func inParallel[T any](items []T, f func(T) error) error {
	g, ctx := errgroup.WithContext(context.Background())
	g.SetLimit(max(2*runtime.NumCPU(), 16))
	for _, item := range items {
		if ctx.Err() == nil {
			g.Go(func() error { return f(item) })
		}
	}
	return g.Wait()
}
