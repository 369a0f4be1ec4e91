// Package agent is the logic of one host: it forwards its tasks' packets, corrects other hosts' caches,
// obeys the store's orders, and hands tasks to other hosts. It is pure: a wire.Node with no socket,
// clock or goroutine.
//
// An agent keeps nothing on disk. One that starts has no tasks, so it registers as a new incarnation, and
// the store gives it a floor above every version that an earlier one can have used. Only one whose tasks
// outlive it has a Journal.
package agent

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/handoff"
	"perch.example/perch/internal/agent/handoff/transfer"
	"perch.example/perch/internal/agent/path"
	"perch.example/perch/internal/agent/routes"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/presence"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// Config describes one incarnation of a host.
type Config struct {
	Self addr.Locator
	// Member, if set, gives the name and stamp of the machine's own certificate.
	Member func() (string, uint64)
	// Dialers, if set, gives the tasks that only stand for a program's dials.
	Dialers func() []addr.ID
	// Name, Rack and Kinds are as registered. They are for a store that has forgotten them.
	Name, Rack string
	Kinds      []string
	Zone       string // optional
	// Incarnation, Floor, Routers, Replicas and Version come from the host's registration.
	Incarnation       uint64
	Floor             addr.Revision
	Routers, Replicas []addr.Locator
	Version           version.Number
	// CacheEntries bounds the cache. Zero means cache.DefaultLimit.
	CacheEntries int

	Sender wire.Sender
	// Lanes has the sender of each lane. With none, there is one lane, which uses Sender.
	Lanes   []wire.Sender
	Runtime handoff.Runtime
	Rand    *rand.Rand
	Logger  *slog.Logger // optional

	// Conduits and Cores are as in handoff.Config.
	Conduits transfer.Conduits
	Cores    func(now time.Time) handoff.Cores
	// MTUTo and Lag are as in path.Config.
	MTUTo func(addr.Locator) int
	Lag   func(lane int, now time.Time) time.Duration
	// Observe, if set, is told of each mapping that the cache installs.
	Observe func(addr.Mapping)
	// Fenced, if set, is called once the store has replaced this incarnation. Its tasks have been stopped.
	Fenced func()
	// Releasing is as in handoff.Config.
	Releasing func(bool)
	// Journal, if set, must hold Floor already.
	Journal handoff.Journal
	// VersionNote is the last that Journal was given, for Recover.
	VersionNote handoff.VersionNote
	// Marks must be set with Journal. It is as in path.Config. Ledger takes what it has no room for.
	Marks  *Marks
	Ledger path.Ledger
}

// Marks is memory that outlives an agent's process, in which it notes its tasks' packets.
type Marks = [path.Marks]uint64

// Agent is one host: a path for packets, and a keeper of tasks that drives it. They share no state.
type Agent struct {
	*path.Path
	*handoff.Keeper
	presence *presence.Host
}

// New returns an agent with no tasks and an empty cache.
func New(now time.Time, cfg Config) *Agent {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	a := new(Agent)
	lanes := path.Config{
		Config: routes.Config{
			Self: cfg.Self, Floor: cfg.Floor, Routers: cfg.Routers, CacheEntries: cfg.CacheEntries,
			Sender: cfg.Sender, Rand: cfg.Rand, Observe: cfg.Observe,
			AskStore: func(sender wire.Sender, rank int) {
				if replicas, _ := a.Nodes(); len(replicas) > 0 {
					sender.Send(replicas[rank%len(replicas)], &wire.Hello{Incarnation: cfg.Incarnation})
				}
			},
		},
		Keeper: a, Lanes: cfg.Lanes, Marks: cfg.Marks, MTUTo: cfg.MTUTo, Lag: cfg.Lag,
	}
	if len(cfg.Lanes) == 0 {
		lanes.Lanes = []wire.Sender{cfg.Sender}
	}
	a.Path = path.New(now, lanes)
	a.SpillTo(cfg.Ledger)
	a.Keeper = handoff.New(handoff.Config{
		Self: cfg.Self, Name: cfg.Name, Rack: cfg.Rack, Kinds: cfg.Kinds, Member: cfg.Member, Dialers: cfg.Dialers,
		Incarnation: cfg.Incarnation, Floor: cfg.Floor, Routers: a.Routes().Routers.All(), Replicas: cfg.Replicas,
		Path: a.Path, Sender: cfg.Sender, Runtime: cfg.Runtime, Rand: cfg.Rand, Logger: cfg.Logger, Fenced: cfg.Fenced, Journal: cfg.Journal,
		Releasing: cfg.Releasing, Conduits: cfg.Conduits, Cores: cfg.Cores, Version: cfg.Version,
	})
	a.presence = presence.NewHost(now, presence.HostConfig{Incarnation: cfg.Incarnation, Zone: cfg.Zone, Nodes: a.Nodes, Sender: cfg.Sender, Rand: cfg.Rand, Logger: cfg.Logger})
	return a
}

// Recover carries on the incarnation that saved a state, without a word from the store. Of the
// registration's fields, cfg needs only Floor. Tasks that the runtime cannot adopt are reported as failed.
func Recover(now time.Time, cfg Config, state []byte) (*Agent, error) {
	saved, err := handoff.ParseSaved(state)
	if err != nil {
		return nil, err
	}
	cfg.Incarnation, cfg.Routers, cfg.Replicas, cfg.Version = saved.Incarnation, saved.Routers, saved.Replicas, saved.Follows(cfg.VersionNote)
	a := New(now, cfg)
	a.Routes().Unsubscribe(now)
	a.Recover(now, saved)
	return a, nil
}

// Receive implements wire.Node.
func (a *Agent) Receive(now time.Time, from addr.Locator, m wire.Message) {
	if a.Stopped() {
		return
	}
	a.presence.Receive(now, from, m)
	if hello, ok := m.(*wire.Hello); ok {
		a.Routes().HearRouters(hello)
	} else {
		a.Path.Receive(now, from, m)
	}
	a.Keeper.Receive(now, from, m)
}

// Tick implements wire.Node.
func (a *Agent) Tick(now time.Time) {
	if !a.Stopped() {
		a.Path.Tick(now)
		a.Keeper.Tick(now)
		a.presence.Tick(now)
	}
}

// Deadline implements wire.Node.
func (a *Agent) Deadline() time.Time {
	if a.Stopped() {
		return time.Time{}
	}
	return timer.Earliest(a.Path.Deadline(), a.Keeper.Deadline(), a.presence.Deadline(a.HasTasks()))
}

// Ready returns why the host should be given no work, or nil.
func (a *Agent) Ready(now time.Time) error { return a.presence.Ready(now) }

// Lookup returns the cached mapping of an identifier.
func (a *Agent) Lookup(id addr.ID) (addr.Mapping, bool) {
	m, _ := a.Routes().Peek(id)
	return m, m.Version != 0
}

// Resolve fills the cache ahead of use, as routes.Table.Resolve does.
func (a *Agent) Resolve(now time.Time, ids []addr.ID, done func()) {
	a.Routes().Resolve(now, ids, done)
}
