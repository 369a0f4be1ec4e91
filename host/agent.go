// Package host embeds a Perch host agent in a program. The agent runs the tasks that the store places on
// it, and carries their streams to wherever their peers are.
//
// A program can take part in two ways. It can supply a [Kind] of task, which is driven by callbacks and can
// move between hosts. Or it can use [Agent.Dial] and [Agent.Listen], which block as package net does and
// stay on this host.
package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/agent/handoff"
	"perch.example/perch/internal/agent/handoff/conduit"
	"perch.example/perch/internal/gotask/guest"
	"perch.example/perch/internal/linux/cores"
	"perch.example/perch/internal/node/keyfetch"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// EchoKind names the built-in kind whose tasks send every message back.
const EchoKind = "echo"

// ErrReplaced is the error of an agent whose host has registered again, or was stated to be switched off.
var ErrReplaced = errors.New("the store has given this host's incarnation up; its tasks were stopped")

// Config describes one host.
type Config struct {
	// Cluster needs the datagram keys and the host certificate.
	Cluster *cluster.Cluster
	// Name is the host's name in the store, by default its locator. A name that is in use at another
	// address is refused while that host answers. Otherwise this one replaces it, and its tasks are lost.
	Name, Rack string
	// Zone, if set, has the host prefer the routers of that zone, and its tasks' moves prefer targets there.
	Zone string
	// Cordon, if set, is the reason for which the host joins the fleet cordoned. A known name is not affected.
	Cordon  string
	Listen  addr.Locator
	Network transport.Network // nil is the operating system's
	// CacheEntries bounds the cache of mappings. Zero is the default.
	CacheEntries int
	// NoBusyPoll has the agent sleep between namespaces' packets. That saves up to a core, and is off because a lone client then
	// gets about half its rate. Set it where cores are scarce. See journal/rounds.md.
	NoBusyPoll bool
	// Kinds are the tasks that the host can run, beside EchoKind.
	Kinds map[string]Kind
	// Namespaces, if set, adds NamespaceKind.
	Namespaces *Namespaces
	// Gateway, if set, makes the host a gateway.
	Gateway *Gateway
	// Tenant is that of the addresses which Dial and Listen make. Other tasks get theirs from whoever creates them.
	Tenant addr.Tenant
	// Transient is for a short-lived program that only dials and listens. The host does not offer EchoKind,
	// and Close fails if it cannot state that the host is switched off.
	Transient bool
	// Waiting, if set, is told why each attempt to register has failed.
	Waiting func(error)
	// Occupied, if set, is told when the agent begins or ceases to hold tasks that would end with its process, as
	// namespaces do not. It is called on the agent's loop, and must not block or call the agent.
	Occupied func(bool)
	Observer Observer     // optional
	Logger   *slog.Logger // optional
}

// An Observer watches the cache. It is called on the agent's loop, and must not block or call the agent.
type Observer interface {
	Installed(m addr.Mapping)
}

// An Agent is a running host. Its methods are safe for concurrent use, but must not be called from a
// task's callback unless they say so.
type Agent struct {
	cfg         Config
	incarnation uint64
	loop        *loop.Loop
	keys        *keyfetch.Fetcher
	keeping     sync.WaitGroup
	// registeredWith is zero if the agent carries on an earlier incarnation.
	registeredWith cluster.Member
	namespaces     *namespaces       // nil unless they are configured
	conduits       *conduit.Endpoint // nil if it has only built-in kinds, whose states are small
	gateway        *gateway          // nil unless it is one

	// These belong to the loop, and to afterLoop once it has stopped.
	core      *agent.Agent
	runtime   *guest.Runtime
	listeners map[string]*Listener // by the argument of their task
	leaving   bool                 // Close has begun
	afterLoop sync.Mutex

	dialing sync.Mutex // guards dialer
	dialer  *Listener
	shared  sharedClient
	life    context.Context // of the listeners' calls to the store
	endLife context.CancelFunc

	closeOnce func() error
	halted    atomic.Pointer[error] // why it stopped by itself
}

// Start registers a host with the store, and runs it until Close. It keeps trying the store until ctx
// ends; ctx has no effect afterwards. The running agent holds no connection to the store.
func Start(ctx context.Context, cfg Config) (*Agent, error) {
	cfg.Name = cmp.Or(cfg.Name, cfg.Listen.String())
	a := &Agent{cfg: cfg, listeners: map[string]*Listener{}}
	a.life, a.endLife = context.WithCancel(context.Background())
	a.closeOnce = sync.OnceValue(a.close)
	if err := a.start(ctx); err != nil {
		return nil, fmt.Errorf("start host %q: %w", cfg.Name, err)
	}
	return a, nil
}

func (a *Agent) start(ctx context.Context) error {
	cfg := a.cfg
	kinds, err := a.check()
	if err := errors.Join(err, wire.CheckZone(cfg.Zone)); err != nil {
		return err
	}
	keys, err := cfg.Cluster.DatagramKeys()
	if err != nil {
		return err
	}
	// The socket comes first, so that a second agent on one address fails before it can replace the first.
	if a.loop, err = loop.ListenLanes(cfg.Network, cfg.Listen, keys, a.lanes()); err != nil {
		return err
	}
	if cfg.NoBusyPoll {
		a.loop.NeverPoll()
	}
	a.loop.Follow(cfg.Cluster, cluster.Host, cfg.Logger)
	a.watchKeys()
	a.runtime = guest.NewRuntime(guest.Config{
		Kinds: kinds, Lanes: len(a.loop.Lanes()), Overloaded: a.loop.Overloaded,
		Offload: a.offload, Enter: func(f func(time.Time)) { a.loop.Do(f) }, Occupied: cfg.Occupied, Logger: cfg.Logger,
	})
	if err := a.startCore(ctx, slices.Sorted(maps.Keys(kinds))); err != nil {
		if a.core != nil {
			a.enter(a.shutDown)
		}
		return errors.Join(err, a.loop.Close(), a.closeConduits(), a.namespaces.close(false), a.gateway.close())
	}
	a.incarnation = a.core.Incarnation()
	var lanes []loop.LaneNode
	a.loop.Read(func() {
		for _, lane := range a.core.DetachLanes() {
			lanes = append(lanes, lane)
		}
	})
	a.loop.Start(a.core, lanes...)
	a.keepKeys()
	if a.namespaces != nil && a.namespaces.rackUnchecked {
		go a.recheckRack()
	}
	if a.namespaces != nil {
		go a.watchStrays()
	}
	if a.gateway != nil {
		if err := a.serveGateway(ctx); err != nil {
			return errors.Join(err, a.Close())
		}
	}
	return nil
}

// lanes returns how many the host should have.
func (a *Agent) lanes() int {
	for _, kind := range a.cfg.Kinds {
		if !kind.Parallel {
			return 1
		}
	}
	cores := runtime.GOMAXPROCS(0)
	if cores == 1 || a.cfg.Transient {
		return 1
	}
	// A power of two divides the buckets evenly, and more lanes than cores divide the load more evenly.
	return min(1<<bits.Len(uint(cores)), wire.Buckets)
}

func (a *Agent) startCore(ctx context.Context, kinds []string) error {
	cfg := a.cfg
	gauge := cores.Gauge{Period: handoff.CoresPeriod}
	if len(cfg.Kinds) > 0 && cfg.Namespaces == nil {
		a.loop.DeepenSockets()
	}
	core := agent.Config{
		Self: cfg.Listen, Name: cfg.Name, Rack: cfg.Rack, Zone: cfg.Zone, Kinds: kinds, Member: a.member, Dialers: a.dialers,
		CacheEntries: cfg.CacheEntries, Sender: a.loop, Runtime: a.runtime, Logger: cfg.Logger,
		Rand:      rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Fenced:    func() { a.halt(ErrReplaced) },
		Releasing: a.runtime.Occupy,
		MTUTo:     func(to addr.Locator) int { return transport.MTU(cfg.Listen, to) },
		Lag:       func(lane int, now time.Time) time.Duration { return a.loop.Lanes()[lane].Lag(now) },
		Cores: func(now time.Time) (c handoff.Cores) {
			c.All, c.Idle = gauge.Read(now)
			return c
		},
	}
	for _, lane := range a.loop.Lanes() {
		core.Lanes = append(core.Lanes, lane)
	}
	if cfg.Observer != nil {
		core.Observe = cfg.Observer.Installed
	}
	if cfg.Gateway == nil && (cfg.Namespaces != nil || len(cfg.Kinds) > 0) {
		a.conduits = conduit.Listen(conduit.Config{
			Self: cfg.Listen, Network: transport.Or(cfg.Network), Enter: a.loop.Do, Logger: cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)),
		})
		core.Conduits = a.conduits
	}
	if cfg.Gateway != nil {
		if err := a.openGateway(&core); err != nil {
			return err
		}
	} else if cfg.Namespaces != nil {
		return a.startWithNamespaces(ctx, core, kinds)
	}
	if err := a.register(ctx, &core, core.Kinds); err != nil {
		return err
	}
	a.core = agent.New(time.Now(), core)
	return nil
}

func (a *Agent) closeConduits() error {
	if a.conduits == nil {
		return nil
	}
	return a.conduits.Close()
}

// check vets the configuration, and returns every kind that the host runs.
func (a *Agent) check() (map[string]Kind, error) {
	switch {
	case a.cfg.Cluster == nil:
		return nil, errors.New("no cluster is configured")
	case a.cfg.Listen == 0:
		return nil, errors.New("no address to listen on is configured")
	case a.cfg.CacheEntries < 0:
		return nil, fmt.Errorf("a cache cannot have %d entries", a.cfg.CacheEntries)
	}
	kinds := map[string]Kind{wire.ProgramKind: {New: a.newProgram, Inline: true, Parallel: true}}
	if !a.cfg.Transient {
		kinds[EchoKind] = guest.Echo()
	}
	for name, kind := range a.cfg.Kinds {
		switch {
		case name == "" || len(name) > wire.MaxKind:
			return nil, fmt.Errorf("the name of kind %q must have 1 to %d bytes", name, wire.MaxKind)
		case name == wire.ProgramKind || name == EchoKind || name == GatewayKind || isNamespace(name):
			return nil, fmt.Errorf("kind %q is built in", name)
		case kind.New == nil || kind.Restore == nil && kind.RestoreFrom == nil:
			return nil, fmt.Errorf("kind %q needs both New and Restore", name)
		}
		kinds[name] = kind
	}
	return kinds, nil
}

func (a *Agent) offload(work func(), done func(time.Time)) {
	go func() {
		work()
		a.enter(done)
	}()
}

// enter runs f on the loop, or after the agent's shutdown if the loop has stopped.
func (a *Agent) enter(f func(time.Time)) {
	if !a.loop.Do(f) {
		a.afterLoop.Lock()
		defer a.afterLoop.Unlock()
		now := time.Now()
		a.shutDown(now)
		f(now)
	}
}

func (a *Agent) shutDown(now time.Time) {
	a.core.Shutdown(now)
	a.runtime.Close()
}

func (a *Agent) halt(why error) {
	a.halted.CompareAndSwap(nil, &why)
	go func() { _ = errors.Join(a.closeConduits(), a.loop.Close()) }() // the loop is calling; Err has the cause
}

// Name returns the host's name in the store.
func (a *Agent) Name() string { return a.cfg.Name }

// Locator returns the host's address.
func (a *Agent) Locator() addr.Locator { return a.cfg.Listen }

// Resolve fills the cache ahead of use, and returns once a router has answered for every identifier.
// Streams do not need it: a miss goes by way of a router.
func (a *Agent) Resolve(ctx context.Context, ids []addr.ID) error {
	ids, done := slices.Clone(ids), make(chan struct{})
	a.loop.Do(func(now time.Time) { a.core.Resolve(now, ids, func() { close(done) }) })
	return a.wait(ctx, done)
}

func (a *Agent) wait(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-a.Done():
		return cmp.Or(a.Err(), ErrClosed)
	}
}

// Lookup returns the cached mapping of an identifier.
func (a *Agent) Lookup(id addr.ID) (m addr.Mapping, ok bool) {
	a.loop.Do(func(time.Time) { m, ok = a.core.Lookup(id) })
	return m, ok
}

// Cached is Lookup for a task's callback or a function given to Do, and for nowhere else.
func (a *Agent) Cached(id addr.ID) (addr.Mapping, bool) { return a.core.Lookup(id) }

// Do runs f on the agent's loop, which does nothing else meanwhile. To act as a task, use Env.Do.
func (a *Agent) Do(f func()) error {
	if !a.loop.Do(func(time.Time) { f() }) {
		return ErrClosed
	}
	return nil
}

// Done is closed once the agent has stopped: by Close, because its socket failed, or with ErrReplaced.
// Close must still be called.
func (a *Agent) Done() <-chan struct{} { return a.loop.Done() }

// Err says why the agent stopped by itself. It is nil while it runs, and after a plain Close.
func (a *Agent) Err() error {
	select {
	case <-a.Done():
		if why := a.halted.Load(); why != nil {
			return *why
		}
		return a.loop.Close()
	default:
		return nil
	}
}

// Close stops the agent and its tasks, which are lost unless the host was drained first or they are
// namespaces. Only the streams of Dial and Listen tell their peers. It deletes their addresses and, unless the host has
// Namespaces, states that it is switched off; each waits until the store has been silent for 2 s. It waits up to 2 s
// for a move's target to learn that it has released a task, but not for a Checkpoint or
// Restore that is under way. It returns what went wrong in closing; Err says what went wrong before.
func (a *Agent) Close() error { return a.closeOnce() }

func (a *Agent) close() error {
	a.enter(func(now time.Time) { a.core.Leave(now, isNamespace) })
	left := a.closeListeners()
	a.windDown()
	failed := a.Err() != nil
	err := a.loop.Close()
	a.keeping.Wait()
	if failed {
		err = nil
	}
	replaced := errors.Is(a.Err(), ErrReplaced)
	err = errors.Join(left, err, a.closeConduits(), a.namespaces.close(replaced), a.gateway.close())
	if !replaced && (a.namespaces == nil || a.cfg.Transient) {
		err = errors.Join(err, a.switchOff())
	}
	return err
}
