// Package driver is what a replica does about its state. Every replica tells the routers how far
// it is. The leader also proposes requests, delivers orders to hosts, closes moves on their word,
// paces drains, and holds each answer back until those who act on it have it.
//
// It is pure: time, randomness, the log and the network are inputs. Nothing here needs to survive,
// since a new leader finds all open work in the state.
package driver

import (
	"container/list"
	"log/slog"
	"math/rand/v2"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/histogram"
	"perch.example/perch/internal/replica"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

// Log is the part of replica.Core that a Driver uses.
type Log interface {
	Propose(now time.Time, command []byte, done func(now time.Time, result any, err error))
	ProposeAtOnce(now time.Time, command []byte, done func(now time.Time, result any, err error))
	Witness(revision uint64)
	Members() []addr.Locator
}

// Config configures a Driver.
type Config struct {
	Machine *state.Machine
	Log     Log
	// Sender is called only from Receive and Tick.
	Sender wire.Sender
	Rand   *rand.Rand
	Logger *slog.Logger // nil discards
}

// Stats counts a driver's work.
type Stats struct {
	Committed, Aborted, Lost uint64 // moves that closed while this replica led
	OrderDatagrams, Resends  uint64
	Fenced                   uint64 // reports from incarnations that are gone
	// Unconfirmed counts answers that were given although a host or router had yet to confirm them.
	Unconfirmed uint64
	// CommitTimes run from proposing an entry to applying it, and MoveTimes from a move's begin to its commit.
	CommitTimes, MoveTimes histogram.Histogram
}

// A Driver is a wire.Node. All its methods run on the log's thread, and Tick must follow each batch
// of them, and whatever makes Pending true.
type Driver struct {
	m      *state.Machine
	log    Log
	sender wire.Sender
	rand   *rand.Rand
	logger *slog.Logger

	state   replica.State
	leader  *leader // nil unless leading
	routers []*router
	beat    time.Time // when the routers are next told
	now     time.Time // of the latest Tick
	clock   time.Duration
	clockAt time.Time // when the machine's clock was first seen at that value
	stats   Stats
}

// leader holds all that is dropped when leadership ends.
type leader struct {
	*Driver
	ended   bool
	timers  timer.Heap
	effects state.Effects

	admission
	proposer
	announcer
	gate
	courier
	// counter is set if the state has lost history. The leader then does nothing else.
	counter  *counter
	doubting bool
	calls    map[state.Key][]*call // waiting for an open move
	words    map[addr.Revision]bool
	failed   map[addr.ID]bool
	ghosts   map[state.HostID]*ghost
	drains   map[*state.Drain]*drainer
	pending  list.List // of every *call that has yet to be answered
}

// New returns the driver of a replica that does not yet serve.
func New(now time.Time, cfg Config) *Driver {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	return &Driver{m: cfg.Machine, log: cfg.Log, sender: cfg.Sender, rand: cfg.Rand, logger: cfg.Logger, now: now, clockAt: now}
}

// SetState must be given every change of the replica's state.
func (d *Driver) SetState(now time.Time, s replica.State) {
	old := d.state
	d.state = s
	if l := d.leader; l != nil && (!s.Leading || s.Term != old.Term) {
		d.resign(now)
	}
	if s.Leading && d.leader == nil {
		d.lead(now)
	}
}

func (d *Driver) resign(now time.Time) {
	l := d.leader
	d.leader, l.ended = nil, true
	d.m.Track(nil)
	l.abandon(now)
}

// settle starts the leader's work afresh when the state has lost its history, or got it back.
func (d *Driver) settle(now time.Time) {
	if l := d.leader; l != nil && (l.counter != nil) != d.m.Rewound() {
		d.resign(now)
		d.lead(now)
	}
}

// lead picks up whatever the last leader left open. It is the only pass over all hosts.
func (d *Driver) lead(now time.Time) {
	l := &leader{
		Driver: d,
		calls:  make(map[state.Key][]*call),
		words:  make(map[addr.Revision]bool),
		failed: make(map[addr.ID]bool),
		ghosts: make(map[state.HostID]*ghost),
		drains: make(map[*state.Drain]*drainer),
	}
	l.links = make(map[state.HostID]*link)
	l.stamped = now
	d.leader = l
	if d.m.Rewound() {
		l.startCensus(now)
		return
	}
	d.m.Track(&l.effects)
	for _, h := range d.m.Hosts() {
		l.haunt(now, h, inheritedGhostAge)
		if h.LastOrder() > h.Acked || len(h.Moves()) > 0 || h.Suspect {
			l.contact(now, h)
		}
	}
	for _, drain := range d.m.Drains() {
		if !drain.Ended {
			l.startDrain(now, drain, inheritedLinger)
		}
	}
}

// Receive implements wire.Node.
func (d *Driver) Receive(now time.Time, from addr.Locator, m wire.Message) {
	d.settle(now)
	switch m := m.(type) {
	case *wire.RouterStatus:
		if !m.Old {
			d.hearRouter(now, from, m)
		}
	case *wire.Query:
		d.sender.Send(from, d.account(m))
	case *wire.Holdings:
		if l := d.leader; l != nil && l.counter != nil {
			l.counter.receive(now, from, m)
		}
	case *wire.Report:
		if l := d.leader; l != nil && l.counter == nil {
			l.absorb(now)
			l.report(now, from, m)
		}
	}
}

func (d *Driver) account(q *wire.Query) *wire.Account {
	switch {
	case !d.state.Serving || d.m.Rewound(): // its table may hold commands that never commit, or lack some that did
		return &wire.Account{Nonce: q.Nonce, Standing: wire.Behind, Presence: wire.TaskAbsent}
	case d.state.Leading:
		return d.m.Feed().Account(q, wire.Leading)
	case d.state.Leader == 0:
		return d.m.Feed().Account(q, wire.Alone)
	}
	return d.m.Feed().Account(q, wire.Current)
}

// Tick implements wire.Node.
func (d *Driver) Tick(now time.Time) {
	d.now = now
	d.settle(now)
	if clock := d.m.Clock(); clock != d.clock {
		d.clock, d.clockAt = clock, now
	}
	// A beat comes a little early if the thread is awake anyway, and so falls in with the log's.
	if d.state.Serving && !now.Before(d.beat.Add(-beatSlack)) {
		d.beat = now.Add(beatInterval + beatSlack/2)
		d.tellRouters(now)
	}
	if l := d.leader; l != nil {
		l.absorb(now)
		l.timers.Run(now)
		l.deliver(now)
		l.openGate(now)
		l.release(now)
		l.admit(now)
		l.flush(now)
	}
}

// Pending reports whether there is work that Tick would do at once.
func (d *Driver) Pending() bool {
	l := d.leader
	return l != nil && (l.affected() || l.flushable() || l.unsent || l.fresh)
}

// Deadline implements wire.Node.
func (d *Driver) Deadline() time.Time {
	var next time.Time
	if d.state.Serving {
		next = latest(d.beat, d.now)
	}
	if d.Pending() {
		return d.now
	}
	if l := d.leader; l != nil {
		return timer.Earliest(next, l.timers.Deadline())
	}
	return next
}

// Stats returns the counters so far.
func (d *Driver) Stats() Stats { return d.stats }

// Age returns about how long a move has been open.
func (d *Driver) Age(now time.Time, mv *state.Move) time.Duration {
	return max(d.clock-mv.Begun+now.Sub(d.clockAt), 0)
}

func (l *leader) affected() bool {
	e := &l.effects
	return len(e.Hosts)+len(e.Closed)+len(e.Drains)+len(e.Settled) > 0
}

// absorb acts on what the commands applied since the last call have done.
func (l *leader) absorb(now time.Time) {
	if !l.affected() {
		return
	}
	e := l.effects
	l.effects = state.Effects{}
	for _, id := range e.Hosts {
		h := l.m.Host(id)
		l.haunt(now, h, 0)
		l.ordered(now, h)
	}
	for _, mv := range e.Closed {
		l.closed(now, mv)
	}
	for _, drain := range e.Drains {
		l.drainChanged(now, drain)
	}
	for _, s := range e.Settled {
		calls := l.calls[s.Key]
		delete(l.calls, s.Key)
		for _, c := range calls {
			l.answer(now, c, s.Outcome)
		}
	}
}

// wakeAt makes sure of a Tick by then, for work that Tick looks for by itself.
func (l *leader) wakeAt(t *timer.Timer, at time.Time) {
	t.Fire = func(time.Time) {}
	l.timers.Advance(t, at)
}

// jitter returns d, lengthened by up to a quarter so that retries drift apart.
func (d *Driver) jitter(wait time.Duration) time.Duration {
	return wait + time.Duration(d.rand.Int64N(int64(wait/4)+1))
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
