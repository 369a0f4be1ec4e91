package routes

import (
	"math/rand/v2"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/cache"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/wire"
)

// Keeper is what the table asks of the handoff.
type Keeper interface {
	// Fence ends this host's copy of a task, if its epoch is below the given one.
	Fence(now time.Time, id addr.ID, epoch uint32)
	// Unmapped is Fence for a task that is mapped nowhere, which may mean deleted or lost.
	Unmapped(now time.Time, m addr.Mapping)
	// SaveFloor comes before a version is used.
	SaveFloor(version addr.Revision)
	// SetNodes passes on the routers and the replicas that a bulletin names.
	SetNodes(routers, replicas []addr.Locator)
}

// Config configures New.
type Config struct {
	Self addr.Locator
	// Floor is at least every version that the host has used before.
	Floor   addr.Revision
	Routers []addr.Locator
	// CacheEntries bounds the cache. Zero means cache.DefaultLimit.
	CacheEntries int

	Keeper Keeper
	Sender wire.Sender
	Rand   *rand.Rand
	// AskStore, if set, asks the replica of a rank, which wraps, for the routers. It runs on a lane.
	AskStore func(sender wire.Sender, rank int)
	// Observe, if set, is told of each mapping that the cache installs.
	Observe func(addr.Mapping)
}

// Stats counts what a table holds and has done.
type Stats struct {
	CacheEntries   int
	CacheEvictions uint64
	// Subscribed means that a router has been told of every task in the cache.
	Subscribed bool
	// GapsAbandoned counts the times that lost news could not be had again, and the whole cache was doubted.
	GapsAbandoned uint64
}

// Table is one host's routes.
type Table struct {
	Routers  Routers
	Gateways Gateways

	cfg          Config
	timers       timer.Heap
	cache        *cache.Cache
	places       places
	news         news
	subscription subscription
	resolver     resolver
}

// New returns an empty table.
func New(now time.Time, cfg Config) *Table {
	t := &Table{cfg: cfg, cache: cache.New(cfg.CacheEntries, cfg.Floor)}
	t.Routers.set(cfg.Self, cfg.Routers)
	t.news = news{table: t, place: cfg.Floor, head: cfg.Floor, routersAt: cfg.Floor, agedAt: now}
	t.news.retry.Fire = t.news.fillGap
	t.subscription.table, t.subscription.timer.Fire = t, t.subscription.send
	t.resolver.table = t
	t.Gateways.table, t.Gateways.began = t, now
	return t
}

// A Route is all that the host has been told of one task.
type Route struct {
	// Mapping is the cached one. Its version is zero if there is none.
	addr.Mapping
	// Doubted means that news of the task may have been missed.
	Doubted bool
	// Named is where a router last sent the task's packets, and Target is that of its open move. Either may be out of date.
	Named, Target Place
	// Answered is a router's last answer to a packet for the task, or zero.
	Answered Answer
}

// An Answer is when a router's hint came, and a number no lower than that of the packet that drew it.
type Answer struct {
	Router addr.Locator
	At     time.Time
	Number uint64
	// Lost says that the task is nowhere as of now, and Deleted that it will never be anywhere again.
	Lost, Deleted bool
}

// Route returns a task's route, and puts off its eviction.
func (t *Table) Route(now time.Time, id addr.ID) (r Route) {
	if e := t.cache.Use(id); e != nil {
		r.Mapping, r.Doubted = e.Mapping(), e.Doubted()
	}
	t.places.fill(now, id, &r)
	return r
}

// Use returns a task's cached mapping, whose version is zero if there is none, and puts off its eviction.
func (t *Table) Use(id addr.ID) addr.Mapping {
	if e := t.cache.Use(id); e != nil {
		return e.Mapping()
	}
	return addr.Mapping{}
}

// Peek returns a task's cached mapping, whose version is zero if there is none, and disturbs nothing.
func (t *Table) Peek(id addr.ID) (m addr.Mapping, doubted bool) {
	if e := t.cache.Peek(id); e != nil {
		return e.Mapping(), e.Doubted()
	}
	return addr.Mapping{}, false
}

// Wants reports whether Learn would install a committed mapping.
func (t *Table) Wants(m addr.Mapping) bool { return t.cache.Wants(committed(m)) }

// LookUp asks a router once for a task's mapping, by the caller's sender.
func (t *Table) LookUp(now time.Time, sender wire.Sender, id addr.ID) {
	if router := t.Routers.At(t.Routers.First(now)); router != 0 {
		sender.Send(router, &wire.Lookup{Floor: t.cache.Floor(), IDs: []addr.ID{id}})
	}
}

// Learn takes a committed mapping.
func (t *Table) Learn(now time.Time, m addr.Mapping) { t.learn(now, committed(m)) }

// committed returns the hint that a host may make of a mapping, which it knows to hold only at its own version.
func committed(m addr.Mapping) wire.Hint { return wire.Hint{Mapping: m, AsOf: m.Version} }

// learn is the only way into the cache.
func (t *Table) learn(now time.Time, h wire.Hint) {
	if h.Locator == 0 {
		t.cfg.Keeper.Unmapped(now, h.Mapping)
	} else {
		t.cfg.Keeper.Fence(now, h.ID, h.Epoch)
	}
	e := t.cache.Peek(h.ID)
	cached := e != nil
	if cached && e.Unlisted() {
		e.List()
		t.subscription.add(now, h.ID)
	}
	if !t.cache.Learn(h) {
		return
	}
	t.cfg.Keeper.SaveFloor(h.Version)
	if t.cfg.Observe != nil {
		t.cfg.Observe(h.Mapping)
	}
	if !cached {
		t.news.catchUp(now, h)
		t.subscription.add(now, h.ID)
	}
}

// Receive handles a message, and reports false if it is not one of the table's.
func (t *Table) Receive(now time.Time, from addr.Locator, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Hints:
		t.receiveHints(now, from, m)
	case *wire.Bulletin:
		t.news.receive(now, from, m)
	case *wire.Gateways:
		t.Gateways.receive(now, from, m)
	case *wire.Receipt:
		t.subscription.receive(now, from, m)
	default:
		return false
	}
	return true
}

func (t *Table) receiveHints(now time.Time, from addr.Locator, m *wire.Hints) {
	for _, h := range m.Hints {
		switch m.Kind {
		case wire.Moving:
			t.places.noteTarget(now, h.ID, Place{h.Locator, h.Version})
		case wire.Guess:
			t.places.noteGuess(now, h.ID, Place{h.Locator, h.Version})
		case wire.Lead:
			t.places.noteAnswer(now, from, h.ID, Place{h.Locator, h.Version}, m.Number, m.Kind)
		case wire.Redirect, wire.Lost, wire.Deleted:
			if m.Kind == wire.Deleted {
				t.noteDeletion(now, h.ID)
			}
			// The place serves if the cache refuses the mapping, or soon evicts it.
			t.places.noteAnswer(now, from, h.ID, Place{h.Locator, h.Version}, m.Number, m.Kind)
			t.learn(now, h)
		case wire.Answer, wire.Stale:
			t.learn(now, h)
		}
	}
	if m.Kind == wire.Answer {
		t.resolver.answered(now, m.Hints)
	}
	if m.Old {
		return
	}
	switch m.Kind {
	case wire.Answer, wire.Redirect, wire.Lost, wire.Deleted:
		t.Routers.Prefer(now, from)
	case wire.Lead, wire.Guess: // a router that is behind still forwards
		t.Routers.silence.interrupt()
	case wire.Stale, wire.Moving:
	}
}

// Tick does the work that is due.
func (t *Table) Tick(now time.Time) { t.timers.Run(now) }

// Deadline returns when Tick next has work, or the zero time for never.
func (t *Table) Deadline() time.Time { return t.timers.Deadline() }

// Resolve fills the cache ahead of use, and calls done once a router has answered for every identifier.
// It keeps ids until then, and retries for as long as the agent runs.
func (t *Table) Resolve(now time.Time, ids []addr.ID, done func()) {
	if len(ids) == 0 {
		done()
		return
	}
	t.subscription.expect(len(ids))
	t.resolver.start(now, ids, done)
}

// Unsubscribe cancels the subscription that an earlier process of this incarnation may have had.
func (t *Table) Unsubscribe(now time.Time) { t.timers.Set(&t.subscription.timer, now) }

// Highest returns the highest numbers that the table has seen, for a census.
func (t *Table) Highest() census.Highest {
	h := census.Highest{Revision: max(t.cache.Floor(), t.news.head)}
	for e := range t.cache.All() {
		h.Note(e.Mapping())
	}
	return h
}

// Rebase follows a census, after which the store's revisions have leapt to version.
func (t *Table) Rebase(version addr.Revision) { t.news.rebase(version) }

// Stats returns the counters so far.
func (t *Table) Stats() Stats {
	return Stats{
		CacheEntries: t.cache.Len(), CacheEvictions: t.cache.Evictions(),
		Subscribed: t.subscription.complete && !t.subscription.timer.Pending(), GapsAbandoned: t.news.abandoned,
	}
}

// jittered returns between a half and the whole of d.
func (t *Table) jittered(d time.Duration) time.Duration {
	return d/2 + time.Duration(t.cfg.Rand.Int64N(int64(d/2)+1))
}
