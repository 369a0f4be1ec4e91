package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/cluster"
	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/faultnet"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/load"
	"perch.example/perch/harness/poller"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/node/heap"
	"perch.example/perch/internal/node/sched"
)

// hostsAtOnce bounds how many hosts of one process register or resolve together.
const hostsAtOnce = 4

// A member is one life of one node.
type member interface {
	// warm returns once the node knows all that it should before the clock starts.
	warm(ctx context.Context, w Warmup) error
	// sample counts from the node's start.
	sample() Sample
}

// A loaded member runs tasks.
type loaded interface {
	// open returns once the streams that its tasks send on are open.
	open(ctx context.Context) error
	// start sets the tasks going, once the clock is set.
	start() error
}

// Process is the service that a node process offers its parent, in the form that net/rpc wants.
type Process struct {
	board  *faultnet.Board
	failed chan error

	// Configure sets these.
	config    Config
	plan      *scenario.Plan
	script    *load.Script
	poller    *poller.Poller // only on a crowded machine
	lodging   *lodging       // nil unless config has a Round
	cluster   *cluster.Cluster
	addresses faultnet.Addresses

	mu      sync.Mutex // guards the rest
	members map[scenario.Node]member
	past    Counters // of discarded hosts, less everything from before the clock started
	profile *os.File
}

func newProcess(board *faultnet.Board) *Process {
	return &Process{board: board, failed: make(chan error, 1), members: map[scenario.Node]member{}}
}

// Configure must be the first call. It returns the nice value that the process has from then on.
func (p *Process) Configure(c Config, nice *int) (err error) {
	if c.Favoured {
		_ = sched.Change(os.Getpid(), func(a *unix.SchedAttr) { a.Nice = Nice }) // needs CAP_SYS_NICE
	}
	attr, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return err
	}
	*nice = int(attr.Nice)
	p.config, p.plan = c, scenario.NewPlan(c.Scenario)
	p.script = load.NewScript(p.plan)
	p.script.SetTasks(layout.ID)
	if c.Round > 0 {
		if p.lodging, err = newLodging(c.Round); err != nil {
			return err
		}
	}
	if c.Batch > 0 {
		if p.poller, err = poller.New(); err != nil {
			return err
		}
		go func() { p.failed <- fmt.Errorf("poll the hosts' sockets: %w", p.poller.Run()) }()
	}
	if p.addresses, err = c.Layout.Addresses(); err != nil {
		return err
	}
	p.cluster, err = cluster.Load(c.Dirs.Cluster())
	return err
}

// Start starts nodes. In a new cluster it returns once they are ready; later, without waiting for the
// store, which may be away.
func (p *Process) Start(l Launch, _ *None) error {
	p.setClock(l.Clock)
	if len(l.Nodes) > 0 && l.Nodes[0].Role == scenario.Host && p.config.Batch == 0 {
		_ = sched.Prompt() // as `perch host` does
		heap.Govern()
	}
	var g errgroup.Group
	g.SetLimit(hostsAtOnce)
	for _, n := range l.Nodes {
		g.Go(func() (err error) {
			switch n.Role {
			case scenario.Replica:
				err = p.startReplica(n, l.Clock == 0)
			case scenario.Router:
				err = p.startRouter(n, l.Clock == 0)
			case scenario.Host:
				err = p.startHost(n, l.Clock == 0)
			case scenario.Tasks:
				err = p.startTasks(n)
			}
			return blame(n, err)
		})
	}
	return g.Wait()
}

// Warm waits for the plan's tasks and fills the hosts' caches.
func (p *Process) Warm(w Warmup, _ *None) error {
	return p.each(hostsAtOnce, func(m member) error { return m.warm(context.Background(), w) })
}

// Open opens the streams of the hosts' tasks.
func (p *Process) Open(_ None, _ *None) error {
	return p.each(hostsAtOnce, func(m member) error {
		if l, ok := m.(loaded); ok {
			return l.open(context.Background())
		}
		return nil
	})
}

// Prime collects the warm-up's garbage, which a node that had been up for a while would not have.
func (p *Process) Prime(_ None, _ *None) error {
	runtime.GC()
	if p.config.Batch > 0 {
		useHugePages()
	}
	return nil
}

// Begin sets the traffic's clock, and counts from now on. It returns the state before that.
func (p *Process) Begin(clock history.Time, before *Sample) error {
	p.setClock(clock)
	*before = p.sample()
	p.mu.Lock()
	p.past = p.past.Minus(before.Counters)
	p.mu.Unlock()
	return p.each(1, func(m member) error {
		if l, ok := m.(loaded); ok {
			return l.start()
		}
		return nil
	})
}

// setClock also starts the batching, which would only slow the warm-up's many round trips.
func (p *Process) setClock(clock history.Time) {
	p.script.SetStart(clock)
	if clock != 0 && p.poller != nil {
		p.poller.Batch(p.config.Batch)
	}
}

// Sample returns the process's state.
func (p *Process) Sample(_ None, s *Sample) error {
	*s = p.sample()
	return nil
}

func (p *Process) sample() Sample {
	p.mu.Lock()
	total, members := Sample{Counters: p.past}, slices.Collect(maps.Values(p.members))
	p.mu.Unlock()
	for _, m := range members {
		s := m.sample()
		total.Counters = total.Counters.Plus(s.Counters)
		total.Depths = total.Depths.Max(s.Depths)
		total.Drops = total.Drops.Plus(s.Drops)
		total.Unsubscribed += s.Unsubscribed
		total.Pending += s.Pending
		total.CacheEntries += s.CacheEntries
	}
	total.Goroutines = runtime.NumGoroutine()
	return total
}

// Halt stops a host that shares its process, as SIGSTOP would.
func (p *Process) Halt(n scenario.Node, _ *None) error { return p.onHost(n, (*hostMember).halt) }

// Continue undoes Halt.
func (p *Process) Continue(n scenario.Node, _ *None) error { return p.onHost(n, (*hostMember).release) }

// Discard ends a host that shares its process. The fault board has already silenced it.
func (p *Process) Discard(n scenario.Node, _ *None) error {
	return p.onHost(n, func(h *hostMember) {
		last := h.discard()
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.members, n)
		p.past = p.past.Plus(last)
	})
}

// Watch returns when a node fails by itself.
func (p *Process) Watch(_ None, _ *None) error { return <-p.failed }

// StartProfile starts a CPU profile.
func (p *Process) StartProfile(n scenario.Node, _ *None) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.profile, err = os.Create(filepath.Join(p.config.Dirs.Profiles(), layout.Name(n)+".pprof")); err != nil {
		return err
	}
	return pprof.StartCPUProfile(p.profile)
}

// StopProfile writes the profile, if there is one.
func (p *Process) StopProfile(_ None, _ *None) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.profile == nil {
		return nil
	}
	pprof.StopCPUProfile()
	return p.profile.Close()
}

func (p *Process) add(n scenario.Node, m member) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.members[n] = m
}

func (p *Process) each(limit int, f func(member) error) error {
	p.mu.Lock()
	members := maps.Clone(p.members)
	p.mu.Unlock()
	var g errgroup.Group
	g.SetLimit(limit)
	for n, m := range members {
		g.Go(func() error { return blame(n, f(m)) })
	}
	return g.Wait()
}

func (p *Process) onHost(n scenario.Node, f func(*hostMember)) error {
	p.mu.Lock()
	h, ok := p.members[n].(*hostMember)
	p.mu.Unlock()
	if !ok {
		return fmt.Errorf("%v does not run here", n)
	}
	f(h)
	return nil
}

func (p *Process) network(n scenario.Node) *faultnet.Network {
	net, fleet := p.plan.Network, p.plan.Fleet
	return faultnet.New(p.board, p.addresses, p.config.Layout.Number(n), faultnet.Conditions{
		Delay: net.Delay, Jitter: net.Jitter, Loss: net.Loss, Duplicate: net.Duplicate,
		MinHintDelay: net.HintDelay.Min, MaxHintDelay: net.HintDelay.Max,
		FarDelay: net.ZoneDelay,
		Far:      func(peer faultnet.Node) bool { return fleet.ZoneOf(p.config.Layout.Numbered(peer)) != fleet.ZoneOf(n) },
	}, uint64(p.plan.Seed))
}

// A stoppable is any of the product's runtimes.
type stoppable interface {
	Done() <-chan struct{}
	Err() error
}

// supervise reports a node that stops without having been killed.
func (p *Process) supervise(n scenario.Node, network *faultnet.Network, r stoppable) {
	<-r.Done()
	p.fail(n, network, errors.Join(errors.New("stopped by itself"), r.Err()))
}

func (p *Process) fail(n scenario.Node, network *faultnet.Network, err error) {
	if !network.Dead() {
		select {
		case p.failed <- blame(n, err):
		default:
		}
	}
}

func blame(n scenario.Node, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%v: %w", n, err)
}

func logger(n scenario.Node, level slog.Level) *slog.Logger {
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level})).With("node", layout.Name(n))
}

// await polls, and is for the warm-up only.
func await(ctx context.Context, ready func() bool) error {
	for !ready() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(10 * time.Millisecond):
		}
	}
	return nil
}
