// Package bulletin is how a router tells its hosts of moves, so that an idle sender does not find out by
// losing a packet. It is pure. Bulletins only save time: hints keep every promise without them.
//
// A router visits its hosts in laps and gives each the news since its last visit. It keeps one revision
// for each host, and nothing for each cache entry.
package bulletin

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/feed"
	"perch.example/perch/internal/wire"
)

const (
	// A lap is spread over steps, so that hosts that share a machine or a link do not all wake at once, and
	// the router forwards in between.
	step         = time.Millisecond
	hostsPerStep = 20
	maxSteps     = 125 // a router with more hosts takes longer strides
	// pagesPerStep bounds the time that a step keeps the router from forwarding.
	pagesPerStep = 128
	maxRest      = 5 * time.Millisecond

	// minLap is the least time from one lap to the next. A move's commit waits for a lap.
	minLap = 20 * time.Millisecond

	// Other news can wait for a lap that is needed anyway, since senders who were told that a move began
	// already reach its target. That keeps a host under 1 KB a second at six moves a second.
	patience = 100 * time.Millisecond
	backlog  = 8

	// Laps without news expose a lost last bulletin, and grow rarer.
	firstIdleLap = 250 * time.Millisecond
	maxIdleLap   = 5 * time.Second

	// maxPages is the most that a host is sent at once. It fits any socket buffer.
	maxPages = 32

	// Resent pages are limited to one each resendCost, in bursts of up to resendBurst. Gaps come with
	// overload, and answering every host in full would add to it.
	resendCost  = 200 * time.Microsecond
	resendBurst = time.Second

	// Losses and restarts are told at one each faultCost, after a burst of more than a rack's, and the rest are
	// left to hints. No open stream depends on them, and a power cut would send every host much of the table.
	faultCost  = 50 * time.Millisecond
	faultBurst = 4096
)

// Stats counts datagrams.
type Stats struct {
	Sent   uint64
	Resent uint64 // of those, for hosts that found a gap
}

// Publisher sends one router's bulletins.
type Publisher struct {
	Stats Stats
	// Lap, if it is longer than the default, is the time that a lap is spread over.
	Lap time.Duration

	self     addr.Locator
	sender   wire.Sender
	archive  archive
	message  wire.Bulletin
	replicas []addr.Locator // passed on with the routers

	live      []addr.Locator // the routers that share the hosts; empty while this one is not among them
	hosts     []reader       // this router's share, sorted
	reassign  bool
	announced addr.Revision
	resentTo  time.Time // how far the budget for resending has been spent
	faultsTo  time.Time // likewise, for losses and restarts

	// The lap.
	cursor      int // the next host to visit; len(hosts) between laps
	stepAt      time.Time
	timing      time.Time // when the last step began, until the next Tick shows how long it took
	startedAt   time.Time
	listRouters bool

	// The next lap.
	due       time.Time
	waiting   int // news since this lap began
	idle      time.Duration
	routersAt time.Time // when a lap last listed the routers
}

type reader struct {
	host addr.Locator
	sent addr.Revision
}

// NewPublisher returns a publisher with no hosts, whose news starts after a revision.
func NewPublisher(self addr.Locator, sender wire.Sender, revision addr.Revision) *Publisher {
	p := &Publisher{self: self, sender: sender}
	p.Reset(revision)
	return p
}

// Reset skips to a revision, after the router has loaded a snapshot.
func (p *Publisher) Reset(revision addr.Revision) {
	p.archive = archive{base: revision, head: revision}
	p.live, p.hosts, p.cursor, p.announced = nil, nil, 0, revision
}

// Add takes the next committed change.
func (p *Publisher) Add(now time.Time, c feed.Change) {
	p.archive.head = c.Revision
	if n, ok := newsOf(c); ok && p.affords(now, c.Kind) {
		p.archive.add(n)
		if p.waiting++; n.Kind == wire.Begun || p.waiting >= backlog {
			p.lapBy(now)
		} else {
			p.lapBy(now.Add(patience))
		}
	}
	p.reassign = p.reassign || c.Kind == feed.HostRegistered || c.Kind == feed.HostOff
	if c.Kind == feed.RouterAdded || c.Kind == feed.RouterRemoved {
		p.routersAt = time.Time{}
		p.lapBy(now)
	}
}

// affords reports whether a change of this kind may be told now, and charges for it.
func (p *Publisher) affords(now time.Time, kind feed.Kind) bool {
	if kind != feed.TaskLost && kind != feed.TaskRestarted {
		return true
	}
	if unused := now.Add(-faultBurst * faultCost); p.faultsTo.Before(unused) {
		p.faultsTo = unused
	}
	if !p.faultsTo.Before(now) {
		return false
	}
	p.faultsTo = p.faultsTo.Add(faultCost)
	return true
}

// Share names the routers that are sending bulletins, sorted. Each host belongs to the one with the
// highest addr.Affinity, so the others take over a dead router's hosts with no agreement but this list.
func (p *Publisher) Share(now time.Time, live []addr.Locator) {
	if !slices.Contains(live, p.self) {
		live, p.hosts, p.cursor = nil, nil, 0
	}
	if slices.Equal(live, p.live) {
		return
	}
	if len(p.live) == 0 { // others have covered for this router
		p.announced = p.archive.head
	}
	p.live, p.reassign = append(p.live[:0], live...), true
	p.lapBy(now)
}

// SetReplicas names the store's members, and keeps the slice. Hosts are told in the next lap.
func (p *Publisher) SetReplicas(replicas []addr.Locator) {
	p.replicas, p.routersAt = replicas, time.Time{}
}

// Replicas returns what SetReplicas was given.
func (p *Publisher) Replicas() []addr.Locator { return p.replicas }

// Announced returns a revision up to which every host of this router has been sent the news.
func (p *Publisher) Announced() addr.Revision {
	if len(p.live) == 0 {
		return p.archive.head
	}
	return p.announced
}

func (p *Publisher) lapBy(at time.Time) {
	if earliest := p.startedAt.Add(max(p.Lap, minLap)); at.Before(earliest) {
		at = earliest
	}
	if p.due.IsZero() || at.Before(p.due) {
		p.due = at
	}
}

// Deadline returns when Tick next has work, or the zero time.
func (p *Publisher) Deadline() time.Time {
	switch {
	case len(p.live) == 0:
		return time.Time{}
	case !p.timing.IsZero():
		return p.timing.Add(time.Microsecond)
	case p.cursor < len(p.hosts) || p.due.Before(p.stepAt):
		return p.stepAt
	default:
		return p.due
	}
}

// Tick sends what is due. The state is the one that the changes were applied to.
func (p *Publisher) Tick(now time.Time, state *feed.State) {
	if !p.timing.IsZero() {
		// A step that overran is followed by a rest. With steps back to back, the router would take one
		// message of its feed between two of them, and fall behind.
		if restTo := now.Add(min(now.Sub(p.timing)/2, maxRest)); restTo.After(p.stepAt) {
			p.stepAt = restTo
		}
		p.timing = time.Time{}
	}
	if at := p.Deadline(); at.IsZero() || now.Before(at) {
		return
	}
	if p.cursor == len(p.hosts) {
		p.startLap(now, state)
	}
	start, end := p.cursor, min(p.cursor+max(hostsPerStep, len(p.hosts)/maxSteps), len(p.hosts))
	for limit := p.Stats.Sent + pagesPerStep; p.cursor < end && p.Stats.Sent < limit; p.cursor++ {
		p.visit(now, &p.hosts[p.cursor], state)
	}
	p.stepAt = now.Add(max(step, p.Lap*time.Duration(p.cursor-start)/time.Duration(max(len(p.hosts), 1))))
	p.timing = now
	// The next host in turn is the one that has waited longest.
	if len(p.hosts) == 0 {
		p.announced = p.archive.head
	} else {
		p.announced = max(p.announced, p.hosts[p.cursor%len(p.hosts)].sent)
	}
}

func (p *Publisher) startLap(now time.Time, state *feed.State) {
	if p.reassign {
		p.assign(state.Hosts())
	}
	if p.listRouters = now.Sub(p.routersAt) >= maxIdleLap; p.listRouters {
		p.routersAt = now
	}
	if p.idle = min(max(2*p.idle, firstIdleLap), maxIdleLap); p.waiting > 0 {
		p.idle = firstIdleLap
	}
	p.cursor, p.startedAt, p.waiting, p.due = 0, now, 0, now.Add(p.idle)
}

// assign works out this router's share. A host that it gains starts at the router's own place, and asks
// for anything before that which it lacks.
func (p *Publisher) assign(all []addr.Locator) {
	old := p.hosts
	p.hosts, p.reassign = make([]reader, 0, len(old)), false
	for _, host := range all {
		mine := addr.Affinity(host, p.self)
		if slices.ContainsFunc(p.live, func(r addr.Locator) bool { return addr.Affinity(host, r) > mine }) {
			continue
		}
		for len(old) > 0 && old[0].host < host {
			old = old[1:]
		}
		if len(old) > 0 && old[0].host == host {
			p.hosts = append(p.hosts, old[0])
		} else {
			p.hosts = append(p.hosts, reader{host, p.announced})
		}
	}
}

func (p *Publisher) visit(now time.Time, r *reader, state *feed.State) {
	if r.sent = p.send(r.host, r.sent); r.sent < p.archive.head {
		p.lapBy(now)
	}
	if routers := state.Routers(); p.listRouters {
		p.message = wire.Bulletin{After: r.sent, Through: r.sent, Routers: routers[:min(len(routers), wire.MaxRouters)], Replicas: p.replicas}
		p.sender.Send(r.host, &p.message)
		p.Stats.Sent++
	}
}

// send gives a host the news above a revision, and returns how far it got.
func (p *Publisher) send(host addr.Locator, after addr.Revision) addr.Revision {
	i := p.archive.find(after)
	for pages := 1; ; pages++ {
		p.message = p.archive.page(i)
		p.sender.Send(host, &p.message)
		p.Stats.Sent++
		if i += len(p.message.News); i == len(p.archive.news) || pages == maxPages {
			return p.message.Through
		}
	}
}

// Resend answers any host that has found a gap, if the archive reaches back to it and the budget allows.
func (p *Publisher) Resend(now time.Time, host addr.Locator, after addr.Revision) {
	if unused := now.Add(-resendBurst); p.resentTo.Before(unused) {
		p.resentTo = unused
	}
	if after < p.archive.base || p.resentTo.After(now) {
		return
	}
	before := p.Stats.Sent
	p.send(host, after)
	pages := p.Stats.Sent - before
	p.Stats.Resent += pages
	p.resentTo = p.resentTo.Add(time.Duration(pages) * resendCost)
}
