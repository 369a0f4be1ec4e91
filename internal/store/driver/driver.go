package driver

import (
	"container/list"
	"log/slog"
	"math/rand/v2"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/presence"
	"perch.example/perch/internal/node/histogram"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/schedule"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// Log is the part of replica.Core that a Driver uses.
type Log interface {
	Propose(now time.Time, command []byte, done func(now time.Time, result any, err error))
	ProposeAtOnce(now time.Time, command []byte, done func(now time.Time, result any, err error))
	Read(now time.Time, done func(now time.Time, err error))
	Witness(revision uint64)
	WitnessMembers(n int)
	Members() []addr.Locator
}

// Config configures a Driver.
type Config struct {
	Self    addr.Locator
	Machine *state.Machine
	Log     Log
	// Sender is called only from Receive and Tick.
	Sender wire.Sender
	// SendRetired, if set, is Sender for a fence under each datagram key that has been replaced.
	SendRetired func(to addr.Locator, fence *wire.Orders)
	// Downtime, if set, returns for how long the replica is known to have been down or leaderless before this run.
	Downtime func() time.Duration
	Rand     *rand.Rand
	Logger   *slog.Logger // nil discards
}

// Stats counts a driver's work.
type Stats struct {
	Committed, Aborted, Lost uint64 // moves that closed while this replica led
	OrderDatagrams, Resends  uint64
	Fenced                   uint64 // datagrams from incarnations that are gone
	RelayedReports           uint64 // those that came by way of another node
	// Unconfirmed counts answers that were given although a host or router had yet to confirm them.
	Unconfirmed uint64
	// Limited is for how long each limit has bound drains.
	Limited schedule.Times
	// CommitTimes run from proposing an entry to applying it, and MoveTimes from a move's begin to its commit.
	CommitTimes, MoveTimes histogram.Histogram
	// FreezeTimes are those of live moves, aborted ones too. LongFreezes of them were longer than their limits.
	FreezeTimes histogram.Histogram
	LongFreezes uint64
}

// A Driver is a wire.Node. All its methods run on the log's thread, and Tick must follow each batch
// of them, and whatever makes Pending true.
type Driver struct {
	self   addr.Locator
	m      *state.Machine
	log    Log
	sender wire.Sender
	rand   *rand.Rand
	logger *slog.Logger

	sendRetired func(addr.Locator, *wire.Orders)

	state       replica.State
	leader      *leader // nil unless leading
	routers     []*router
	prober      presence.Prober
	relay       presence.Relay
	absence     absence
	standstill  standstill
	downtime    func() time.Duration // nil once a leader has added to the log that this run began with
	upgrading   bool                 // the state has lacked an id, and no router has since been heard with the one that it took
	fleetMissed int                  // the prober's rounds since a router or a host answered
	beat        time.Time            // when the routers are next told
	offerAt     time.Time            // when the silent ones are next sought
	offers      uint64               // rounds of that so far
	now         time.Time            // of the latest Tick
	stats       Stats
}

// leader holds all that is dropped when leadership ends.
type leader struct {
	*Driver
	ended   bool
	timers  timer.Heap
	effects state.Effects

	deletions deletions
	stuck     stuckTasks
	scheduler *schedule.Scheduler
	admission
	notifier
	proposer
	announcer
	gate
	courier
	roll
	checker
	rooms
	// recovery is set if the state has lost history. The leader then does nothing else.
	recovery  *recovery
	rejoining map[addr.Locator]*rejoiner
	seeking   map[addr.Locator]bool // a Seek is with the log
	tookOver  time.Time             // when an operator last said that no other store has the fleet
	resumes   resumeWatch
	inquiry   inquiry
	calls     map[state.Key][]*call // waiting for an open move
	words     map[addr.Revision]bool
	// noting and cancelling hold the moves for which such a command is on its way through the log.
	noting, cancelling map[addr.Revision]bool
	refusedAt          map[addr.Revision]time.Time // see awaitsSource
	failing            map[state.HostID]*FailingTarget
	failed             map[addr.ID]bool
	zoning             map[addr.Locator]bool // a SetZone is with the log
	claims             map[state.HostID]*claims
	drains             map[*state.Drain]*drainer
	gateways           map[addr.Locator]heardGateway
	pending            list.List // of every *call that has yet to be answered
}

// New returns the driver of a replica that does not yet serve.
func New(now time.Time, cfg Config) *Driver {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	return &Driver{self: cfg.Self, m: cfg.Machine, log: cfg.Log, sender: cfg.Sender, rand: cfg.Rand, logger: cfg.Logger,
		sendRetired: cfg.SendRetired, downtime: cfg.Downtime, now: now}
}

// SetState must be given every change of the replica's state.
func (d *Driver) SetState(now time.Time, s replica.State) {
	d.watchClock(now)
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
	l.endInquiry(now)
	l.abandon(now)
	l.abandonChecks(now)
}

// settle starts the leader's work afresh when the state has lost its history, or got it back.
func (d *Driver) settle(now time.Time) {
	d.upgrading = d.upgrading || d.m.LacksID()
	if l := d.leader; l != nil && (l.recovery != nil) != d.m.Rewound() {
		d.resign(now)
		d.lead(now)
		d.leader.releases.ofServers = l.releases.ofServers
	}
	d.watchAbsence(now)
}

// lead picks up whatever the last leader left open.
func (d *Driver) lead(now time.Time) {
	l := &leader{
		Driver:     d,
		calls:      make(map[state.Key][]*call),
		words:      make(map[addr.Revision]bool),
		noting:     make(map[addr.Revision]bool),
		refusedAt:  make(map[addr.Revision]time.Time),
		cancelling: make(map[addr.Revision]bool),
		failing:    make(map[state.HostID]*FailingTarget),
		failed:     make(map[addr.ID]bool),
		zoning:     make(map[addr.Locator]bool),
		claims:     make(map[state.HostID]*claims),
		roll:       roll{began: now, fencing: make(map[state.FencedIncarnation]bool)},
		drains:     make(map[*state.Drain]*drainer),
		gateways:   make(map[addr.Locator]heardGateway),
	}
	l.stamped, l.relays = now, make(map[addr.Locator]addr.Locator)
	l.checker, l.rooms = newChecker(d.state.Term), rooms{make(map[state.HostID]*hostRoom), make(map[addr.ID]promise)}
	l.scheduler = schedule.New(&l.timers, routerNews{d}, &d.stats.Limited)
	d.leader = l
	if d.m.Rewound() {
		l.startRecovery(now)
		return
	}
	d.m.Track(&l.effects)
	l.awaitHosts(now)
	for _, h := range d.m.Hosts() {
		l.inheritFence(now, h)
		l.watchStandIns(now, h, now.Add(-gatewayDoubt))
		if h.LastOrder() > h.Acked || len(h.Moves()) > 0 || h.Suspect {
			l.contact(now, h)
		}
	}
	for _, drain := range d.m.Drains() {
		if !drain.Ended {
			l.startDrain(now, drain, inheritedLinger).chargeOutage(now)
		}
	}
}

// Receive implements wire.Node.
func (d *Driver) Receive(now time.Time, from addr.Locator, m wire.Message) {
	d.settle(now)
	from, m = d.unwrap(now, from, m)
	switch m := m.(type) {
	case *wire.RouterStatus:
		if !m.Old {
			d.hearRouter(now, from, d.testimony(m), true)
			if l := d.leader; l != nil {
				delete(l.inquiry.awaited, from)
			}
		}
	case *wire.Detour:
		d.hearDetour(now, m)
	case *wire.Gateways:
		if l := d.leader; l != nil {
			l.hearGateways(now, m)
		}
	case *wire.CheckReply:
		if l := d.leader; l != nil {
			l.hearCheck(now, from, m)
		}
	case *wire.Room:
		if l := d.leader; l != nil {
			l.hearRoom(now, from, m)
		}
	case *wire.Zone:
		if l := d.leader; l != nil && l.recovery == nil {
			l.hearZone(from, m)
		}
	case *wire.Superseded:
		if l := d.leader; l != nil {
			l.superseded(from, addr.Revision(m.Token))
		}
	case *wire.Hello:
		if l := d.leader; l != nil && l.recovery != nil && m.Verdict == 0 && m.Incarnation != 0 {
			l.recovery.hear(now, from)
		}
		d.hello(now, from, m)
	case *wire.Query:
		d.sender.Send(from, d.account(m))
	case *wire.Holdings:
		if l := d.leader; l != nil {
			l.hearHoldings(now, from, m)
		}
	case *wire.Report:
		if h := d.m.HostAt(from); h != nil && h.Uncounted != 0 { // it counts the orders of the lost history
			return
		}
		if l := d.leader; l != nil && l.recovery == nil {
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
	d.watchClock(now)
	d.settle(now)
	// A beat comes a little early if the thread is awake anyway, and so falls in with the log's.
	if d.state.Serving && !now.Before(d.beat.Add(-beatSlack)) {
		d.beat = now.Add(beatInterval + beatSlack/2)
		if !d.m.LacksID() {
			d.tellRouters(now)
			d.seekRouters(now)
		}
		d.probe(now)
	}
	if l := d.leader; l != nil {
		l.absorb(now)
		l.timers.Run(now)
		l.endInquiry(now)
		l.answerQuestions(now)
		l.deliver(now)
		l.openGate(now)
		l.release(now)
		l.reviewNotices(now)
		l.reviewStrays()
		l.admit(now)
		l.keepTime(now)
		l.flush(now)
	}
}

// Pending reports whether there is work that Tick would do at once.
func (d *Driver) Pending() bool {
	l := d.leader
	return l != nil && (l.affected() || l.flushable() || l.unsent || l.fresh || len(l.questions) > 0 || len(l.inquiry.callers) > 0 && !l.unsure())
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
		l.changed(now, h)
		l.ordered(now, h)
	}
	for _, mv := range e.Closed {
		l.closed(now, mv)
	}
	for _, p := range e.Replans {
		if r := l.drains[p.Drain]; r != nil {
			r.replan(now, p.Tasks)
		}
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
