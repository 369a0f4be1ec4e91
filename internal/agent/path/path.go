package path

import (
	"math/rand/v2"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/routes"
	"perch.example/perch/internal/base/flat"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/peering"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// Keeper is what the path asks of the handoff.
type Keeper interface {
	routes.Keeper
	// Stopped reports whether the host has ended. Lanes call it, in parallel.
	Stopped() bool
	// Version returns the cluster version. Lanes call it too.
	Version() version.Number
}

// Config configures New. Its Sender is for all that is no lane's.
type Config struct {
	routes.Config
	Keeper Keeper
	// Lanes has the sender of each lane, and at least one.
	Lanes []wire.Sender

	// MTUTo, if set, returns the most that the host's route to another may pass. Lanes call it, in parallel.
	MTUTo func(addr.Locator) int
	// Lag, if set, returns how far a lane is behind its input. Lanes call it too.
	Lag func(lane int, now time.Time) time.Duration

	// Marks is for a host whose tasks outlive the agent, and nil otherwise. It is memory that the next process is
	// given as this one leaves it, however it ends, and is zero at first.
	Marks *[Marks]uint64
}

// Path is the lanes of one host, and what they share. It implements handoff.Path, and is a whole wire.Node: its Tick
// and Deadline cover its lanes. Each call needs the host to itself.
type Path struct {
	self   addr.Locator
	sender wire.Sender
	keeper Keeper
	rand   *rand.Rand
	mtuTo  func(addr.Locator) int
	lag    func(int, time.Time) time.Duration
	muted  bool

	peered map[peering.Pair]bool
	routes *routes.Table
	slots  flat.Map[addr.ID, *slot]
	lanes  []*Lane
	driven []*Lane // those that Tick covers

	clock      clock
	attendance attendance
	marks      marks
	held       heldBytes
	budget     hostBudget
	gauge      gauge
	queue      queue
	shared     sharedChannels

	met        acquaintances
	detoured   time.Time // when a Detour last came that was not old
	unexpected uint64
}

// New returns a path with no tasks and an empty cache.
func New(now time.Time, cfg Config) *Path {
	p := &Path{self: cfg.Self, sender: cfg.Sender, keeper: cfg.Keeper, rand: cfg.Rand, mtuTo: cfg.MTUTo, lag: cfg.Lag}
	p.clock.start(now, p.marks.open(cfg.Marks, wallTicks(now)))
	cfg.Config.Keeper, cfg.Sender = cfg.Keeper, control{p}
	p.routes = routes.New(now, cfg.Config)
	for i, sender := range cfg.Lanes {
		// A host that has never passed a packet on counts as long quiet.
		p.lanes = append(p.lanes, &Lane{path: p, index: i, sender: sender, passedOn: now.Add(-time.Hour), repairs: repairRatio{halved: now}})
	}
	p.driven = p.lanes
	return p
}

// control sends what is no lane's.
type control struct{ *Path }

func (c control) Send(to addr.Locator, m wire.Message) {
	if !c.muted {
		c.sender.Send(to, m)
	}
}

// Lanes returns the lanes. A task's is at its wire.Bucket, modulo their number.
func (p *Path) Lanes() []*Lane { return p.lanes }

func (p *Path) laneOf(id addr.ID) *Lane { return p.lanes[wire.Bucket(id)%len(p.lanes)] }

// Routes returns the host's table.
func (p *Path) Routes() *routes.Table { return p.routes }

// Receive implements wire.Node.
func (p *Path) Receive(now time.Time, from addr.Locator, m wire.Message) {
	switch m := m.(type) {
	case *wire.Data:
		t := p.slots.Get(m.Dst)
		if t != nil && p.news(t, m) {
			p.takeNews(now, t, m)
			t = p.slots.Get(m.Dst)
		}
		p.laneOf(m.Dst).receive(now, from, t, m)
	case *wire.Query:
		p.account(from, m)
	case *wire.TrafficQuery:
		p.reportTraffic(from, m)
	case *wire.Exit:
		p.exit(now, from, m)
	case *wire.Probe:
		p.sendProbe(now, from, m)
	case *wire.DNS:
		p.receiveDNS(now, from, m)
	case *wire.Seek:
		p.seek(from, m)
	case *wire.Account:
		p.passGuess(now, m)
	case *wire.Detour:
		p.passDetour(now, from, m)
	case *wire.Ping:
		p.met.add(from)
		p.answerPing(from, m)
	case *wire.Handoff: // the keeper's
		p.met.add(from)
	case *wire.Census, *wire.Check, *wire.Orders: // the keeper's
	default:
		if !p.routes.Receive(now, from, m) {
			p.unexpected++
		}
	}
}

// Tick implements wire.Node.
func (p *Path) Tick(now time.Time) {
	p.routes.Tick(now)
	for _, l := range p.driven {
		l.Tick(now)
	}
}

// Deadline implements wire.Node.
func (p *Path) Deadline() time.Time {
	first := p.routes.Deadline()
	for _, l := range p.driven {
		first = timer.Earliest(first, l.Deadline())
	}
	return first
}

// DetachLanes returns the lanes to a caller that will tick them itself. Tick and Deadline then leave them out.
func (p *Path) DetachLanes() []*Lane {
	p.driven = nil
	return p.lanes
}

// Learn implements handoff.Path.
func (p *Path) Learn(now time.Time, m addr.Mapping) { p.routes.Learn(now, m) }

// Quiet implements handoff.Path.
func (p *Path) Quiet(now time.Time) time.Duration {
	quiet := now.Sub(p.lanes[0].passedOn)
	for _, l := range p.lanes[1:] {
		quiet = min(quiet, now.Sub(l.passedOn))
	}
	return quiet
}

// Highest implements handoff.Path.
func (p *Path) Highest() census.Highest { return p.routes.Highest() }

// Rebase implements handoff.Path.
func (p *Path) Rebase(version addr.Revision) { p.routes.Rebase(version) }

// Mute implements handoff.Path.
func (p *Path) Mute() { p.muted = true }
