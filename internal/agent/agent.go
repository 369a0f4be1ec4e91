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
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/cache"
	"perch.example/perch/internal/hint"
	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

// Config describes one incarnation of a host.
type Config struct {
	Self addr.Locator
	// Name, Rack and Kinds are as registered. They are for a store that has forgotten them.
	Name, Rack string
	Kinds      []string
	// Incarnation, Floor, Routers and Replicas come from the host's registration.
	Incarnation       uint64
	Floor             addr.Revision
	Routers, Replicas []addr.Locator
	// CacheEntries bounds the cache. Zero means cache.DefaultLimit.
	CacheEntries int

	Sender  wire.Sender
	Runtime Runtime
	Rand    *rand.Rand
	Logger  *slog.Logger // optional

	// Observe, if set, is told of each mapping that the cache installs.
	Observe func(addr.Mapping)
	// Fenced, if set, is called once the store has replaced this incarnation. Its tasks have been stopped.
	Fenced func()
	// Journal, if set, must hold Floor already.
	Journal Journal
}

// Agent is one host.
type Agent struct {
	cfg     Config
	timers  timer.Heap
	cache   *cache.Cache
	hints   hint.Batcher
	stats   Stats
	stopped bool
	saved   saved

	tasks map[addr.ID]*task
	moves []*move // the open ones, by id
	turns turns

	behind   []*task // running, with held packets left
	behindAt time.Time

	routers  []addr.Locator // best first
	silence  silence
	lookups  lookups
	spares   spares
	leads    leads
	reporter reporter
	count    *count // nil outside a census

	bulletins      bulletins
	subscription   subscription
	twins          map[addr.ID]twin
	twinsFullUntil time.Time

	detoured time.Time // when a Detour last came that was not old
	passedOn time.Time // when a packet last came for a task that is not here

	// Messages are built here, so that sending allocates nothing.
	data    wire.Data
	handoff wire.Handoff
}

// New returns an agent with no tasks and an empty cache.
func New(now time.Time, cfg Config) *Agent {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	a := &Agent{
		cfg:   cfg,
		cache: cache.New(cfg.CacheEntries, cfg.Floor),
		tasks: map[addr.ID]*task{},
		twins: map[addr.ID]twin{},
		// A host that has never passed a packet on counts as long quiet.
		passedOn: now.Add(-time.Hour),
	}
	a.silence.watches = map[addr.Locator]*watch{}
	a.reporter.retry.Fire = a.repeatReport
	a.turns.length, a.turns.timer.Fire = firstTurn, a.callNext
	a.spares.timer.Fire = a.reviewSpares
	a.bulletins = bulletins{place: cfg.Floor, head: cfg.Floor, routersAt: cfg.Floor, agedAt: now, retry: timer.Timer{Fire: a.fillGap}}
	a.subscription.timer.Fire = a.subscribe
	a.saved.floor = cfg.Floor
	a.setRouters(cfg.Routers)
	return a
}

// Receive implements wire.Node.
func (a *Agent) Receive(now time.Time, from addr.Locator, m wire.Message) {
	if a.stopped {
		return
	}
	a.settleSpares(now, from, m)
	if reply, ok := m.(*wire.Ping); ok && reply.Stranded && !reply.Old {
		a.silence.noteStranded(from)
	} else if a.showsReach(from, m) {
		a.heard(now, from)
	} else if m.Type() == wire.TypeHandoff || m.Type() == wire.TypePing {
		a.silence.meet(from)
	}
	switch m := m.(type) {
	case *wire.Data:
		if m.Flags &^= wire.FlagUnheard; m.Flags&wire.FlagProbe != 0 {
			a.receiveProbe(now, from, m)
		} else {
			a.receiveData(now, m)
		}
	case *wire.Query:
		a.account(from, m)
	case *wire.Probe:
		a.sendProbe(now, from, m)
	case *wire.Hints:
		a.receiveHints(now, m)
	case *wire.Bulletin:
		a.receiveBulletin(now, from, m)
	case *wire.Receipt:
		a.receiveReceipt(now, from, m)
	case *wire.Handoff:
		a.receiveHandoff(now, from, m)
	case *wire.Detour:
		a.passDetour(now, from, m)
	case *wire.Census:
		a.receiveCensus(now, from, m)
	case *wire.Orders:
		a.receiveOrders(now, from, m)
	case *wire.Ping:
		if !m.Reply {
			a.cfg.Sender.Send(from, pong)
		}
	default:
		a.drop(DropUnexpected)
	}
}

// Tick implements wire.Node.
func (a *Agent) Tick(now time.Time) {
	if a.stopped {
		return
	}
	a.deliverBacklog(now)
	a.timers.Run(now)
	a.flushLookups(now)
	a.hints.Flush(a.cfg.Sender)
	if a.saved.due || a.reporter.due {
		a.save()
	}
	a.flushReport(now)
}

// Deadline implements wire.Node.
func (a *Agent) Deadline() time.Time {
	if a.stopped {
		return time.Time{}
	}
	if len(a.behind) > 0 {
		return a.behindAt
	}
	return a.timers.Deadline()
}

// Lookup returns the cached mapping of an identifier.
func (a *Agent) Lookup(id addr.ID) (addr.Mapping, bool) {
	if e := a.cache.Peek(id); e != nil {
		return e.Mapping(), true
	}
	return addr.Mapping{}, false
}

// Shutdown stops every task. The agent does nothing afterwards.
func (a *Agent) Shutdown(now time.Time) {
	if a.cfg.Journal != nil {
		a.mute() // the next process answers for the open moves
	}
	a.stopAll(now, StopShutdown)
}

func (a *Agent) stopAll(now time.Time, why StopReason) {
	a.stopped = true
	for _, id := range slices.Sorted(maps.Keys(a.tasks)) {
		a.remove(now, a.tasks[id], why)
	}
}

// jittered returns between a half and the whole of d.
func (a *Agent) jittered(d time.Duration) time.Duration {
	return d/2 + time.Duration(a.cfg.Rand.Int64N(int64(d/2)+1))
}
