// Package bulletin is how a router tells its hosts of moves, so that an idle sender does not find out by
// losing a packet. It is pure. Bulletins only save time: hints keep every promise without them.
//
// A host gets all the news until it has subscribed, and then only that of the tasks in its cache. A change puts
// the hosts that want it in a queue, and each is sent what it lacks when its turn comes.
package bulletin

import (
	"math/rand/v2"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/feed"
	"perch.example/perch/internal/wire"
)

const (
	// While news keeps coming, as in a drain, a router's hosts are woken once in a lap on average. After a lull it
	// may run a few laps ahead of that, so that a burst of moves goes out at once.
	minLap    = 60 * time.Millisecond
	lull      = 20 * time.Millisecond
	burstLaps = 3

	// gather is how long news for many hosts waits if nothing else is going out. The rest of its burst is usually
	// a commit or two behind, and would wake them all again.
	gather = 4 * time.Millisecond

	// A router forwards between steps. One that is held back by the pace waits this long, as each step wakes it.
	step         = 4 * time.Millisecond
	turnsPerStep = 32
	pagesPerStep = 128
	maxRest      = 5 * time.Millisecond

	// maxPages is the most that a host is sent at once. It fits any socket buffer.
	maxPages = 32

	// An empty bulletin exposes the loss of the last one. Hosts get one when the news stops, and each gets the
	// lists of routers and replicas in a slow round.
	confirmAfter = 250 * time.Millisecond
	round        = 5 * time.Second

	// settle is how long the routers must have kept their shares before hosts are invited to subscribe, and how
	// long a router that is not serving keeps its own. So routers that falter under load cause no more of it.
	settle = time.Second

	// Resent pages are limited to one each resendCost, in bursts of up to resendBurst. Gaps come with
	// overload, and answering every host in full would add to it. Sifting newsPerResend costs as much as a page.
	resendCost    = 200 * time.Microsecond
	resendBurst   = time.Second
	newsPerResend = 2048

	// Losses and restarts are told at one each faultCost, after a burst of more than a rack's, and the rest are
	// left to hints. No open stream depends on them, and a power cut would send every host much of the table.
	faultCost  = 50 * time.Millisecond
	faultBurst = 4096
)

// Stats describes a publisher.
type Stats struct {
	Sent   uint64 // bulletins
	Resent uint64 // of those, for hosts that found a gap

	Hosts      int // in this router's share
	Subscribed int // of those, are sent only the news that they want
}

// Config configures NewPublisher.
type Config struct {
	Self   addr.Locator
	Sender wire.Sender
	Rand   *rand.Rand
	// Lap, if it is longer than the default, is how often each host is woken while news keeps coming.
	Lap time.Duration
}

// Publisher sends one router's bulletins.
type Publisher struct {
	self   addr.Locator
	sender wire.Sender
	rand   *rand.Rand
	lap    time.Duration
	stats  Stats

	archive  archive
	replicas []addr.Locator // passed on with the routers

	readers
	live     []addr.Locator // the routers that share the hosts, as of when this one was last among them
	serving  bool           // it is among them now
	sharedAt time.Time      // when either last changed
	reassign bool

	listing  []*reader // invited, and not yet subscribed
	inviting int       // counts the groups that have had their turn

	turns, resends, faults budget

	stepAt    time.Time
	newsAt    time.Time
	sending   bool      // the queue has not emptied since the last step
	timing    time.Time // when the last step began, until the next Tick shows how long it took
	confirmed bool      // since the last news
	beatAt    time.Time
	inRound   time.Duration

	// Scratch.
	message wire.Bulletin
	receipt wire.Receipt
	sifted  []wire.News
}

// NewPublisher returns a publisher with no hosts, whose news starts after a revision.
func NewPublisher(cfg Config, revision addr.Revision) *Publisher {
	p := &Publisher{self: cfg.Self, sender: cfg.Sender, rand: cfg.Rand, lap: max(cfg.Lap, minLap)}
	p.Reset(revision)
	return p
}

// Reset skips to a revision, after the router has loaded a snapshot.
func (p *Publisher) Reset(revision addr.Revision) {
	p.archive = archive{base: revision, head: revision}
	p.dropShare()
}

func (p *Publisher) dropShare() {
	p.readers, p.listing, p.live, p.serving = readers{byHost: map[addr.Locator]*reader{}}, nil, nil, false
}

// Stats returns the counters and the present share.
func (p *Publisher) Stats() Stats {
	s := p.stats
	for r := range p.all() {
		if s.Hosts++; r.in(r.group.filtered) {
			s.Subscribed++
		}
	}
	return s
}

// Add takes the next committed change.
func (p *Publisher) Add(now time.Time, c feed.Change) {
	if n, ok := newsOf(c); ok && p.affords(now, c.Kind) {
		p.archive.add(n)
		k := keyOf(n.ID)
		for _, g := range p.groups {
			for r := range g.each(g.wanting(k, g.present&^g.queued)) {
				p.enqueue(r, p.archive.head)
			}
		}
		p.noteLull(now)
		p.newsAt, p.confirmed = now, false
	}
	p.archive.head = c.Revision
	switch r := p.byHost[c.Locator]; {
	case c.Kind == feed.RouterAdded || c.Kind == feed.RouterRemoved:
		p.relist()
	case c.Kind == feed.HostOff && r != nil:
		p.removeFunc(func(other *reader) bool { return other == r })
	case c.Kind == feed.HostRegistered && r != nil: // it starts with an empty cache
		r.unsubscribe()
		r.subscription = subscription{}
	case c.Kind == feed.HostRegistered && p.owns(c.Locator):
		p.add(c.Locator, p.archive.latest())
	}
}

// affords reports whether a change of this kind may be told now, and charges for it.
func (p *Publisher) affords(now time.Time, kind feed.Kind) bool {
	if kind != feed.TaskLost && kind != feed.TaskRestarted {
		return true
	}
	ok := p.faults.left(now, faultBurst*faultCost) > 0
	if ok {
		p.faults.spend(faultCost)
	}
	return ok
}

// Share names the routers that are sending bulletins, sorted. Each host belongs to the one with the
// highest addr.Affinity, so the others take over a dead router's hosts with no agreement but this list.
func (p *Publisher) Share(now time.Time, live []addr.Locator) {
	serving := slices.Contains(live, p.self)
	if !p.serving && len(p.live) > 0 && now.Sub(p.sharedAt) >= settle {
		p.dropShare()
	}
	if serving != p.serving {
		p.serving, p.sharedAt = serving, now
	}
	if serving && !slices.Equal(live, p.live) {
		p.live, p.reassign, p.sharedAt = append(p.live[:0], live...), true, now
	}
}

func (p *Publisher) owns(host addr.Locator) bool {
	mine := addr.Affinity(host, p.self)
	return len(p.live) > 0 && !slices.ContainsFunc(p.live, func(r addr.Locator) bool { return addr.Affinity(host, r) > mine })
}

// assign works out this router's share. A host that it gains starts at the router's own place, and asks
// for anything before that which it lacks.
func (p *Publisher) assign(all []addr.Locator) {
	p.reassign = false
	p.removeFunc(func(r *reader) bool { return !p.owns(r.host) })
	for _, host := range all {
		if p.owns(host) && p.byHost[host] == nil {
			p.list(p.add(host, p.archive.latest()))
		}
	}
}

// SetReplicas names the store's members, and keeps the slice.
func (p *Publisher) SetReplicas(replicas []addr.Locator) {
	p.replicas = replicas
	p.relist()
}

// Replicas returns what SetReplicas was given.
func (p *Publisher) Replicas() []addr.Locator { return p.replicas }

func (p *Publisher) list(r *reader) {
	r.wantsList = true
	p.enqueue(r, p.archive.head)
}

func (p *Publisher) relist() {
	for r := range p.all() {
		p.list(r)
	}
}

// Announced returns a revision up to which every host of this router has been sent the news that it wants.
func (p *Publisher) Announced() addr.Revision {
	if !p.serving || len(p.queue) == 0 {
		return p.archive.head
	}
	// The first in the queue may have been sent part of its news, and so be ahead of the second.
	return min(p.queue[0].checked, p.queue[min(1, len(p.queue)-1)].checked)
}

// Beat does the work that is in no hurry. It is to be called about 40 times a second.
func (p *Publisher) Beat(now time.Time) {
	elapsed := min(now.Sub(p.beatAt), round/50) // a pause is not made up for
	if p.beatAt = now; !p.serving {
		return
	}
	places := len(p.groups) * groupSize
	placeAt := func(d time.Duration) int { return int(int64(d) * int64(places) / int64(round)) }
	for i := placeAt(p.inRound); i < placeAt(p.inRound+elapsed); i++ {
		g := p.groups[i%places/groupSize]
		if r := &g.readers[i%groupSize]; r.in(g.present) {
			r.renewIfFull(now)
			p.list(r)
		}
	}
	p.inRound = (p.inRound + elapsed) % round
	if !p.confirmed && now.Sub(p.newsAt) >= confirmAfter && len(p.queue) < turnsPerStep {
		p.confirmed = true
		for r := range p.all() {
			if r.unconfirmed {
				p.enqueue(r, p.archive.head)
			}
		}
	}
	if now.Sub(p.sharedAt) >= settle {
		p.invite(now)
	}
}

// Deadline returns when Tick next has work, or the zero time.
func (p *Publisher) Deadline() time.Time {
	switch {
	case !p.serving || len(p.queue) == 0:
		return time.Time{}
	case !p.timing.IsZero():
		return p.timing.Add(time.Microsecond)
	default:
		return p.stepAt
	}
}

// Tick sends what is due. The state is the one that the changes were applied to.
func (p *Publisher) Tick(now time.Time, state *feed.State) {
	if !p.timing.IsZero() {
		// A step is followed by a rest. With steps back to back, the router would take one message of its feed
		// between two of them, and fall behind.
		if restTo := now.Add(min(now.Sub(p.timing)/2, maxRest)); restTo.After(p.stepAt) {
			p.stepAt = restTo
		}
		p.timing = time.Time{}
	}
	if p.serving && p.reassign {
		p.assign(state.Hosts())
	}
	if !p.serving || len(p.queue) == 0 {
		return
	}
	if !p.sending && len(p.queue) > turnsPerStep {
		p.sending, p.stepAt = true, now.Add(gather)
	}
	if !now.Before(p.stepAt) {
		p.takeStep(now, state)
	}
}

func (p *Publisher) noteLull(now time.Time) {
	if now.Sub(p.newsAt) >= lull {
		p.turns = budget{}
	}
}

func (p *Publisher) takeStep(now time.Time, state *feed.State) {
	p.noteLull(now)
	owed := func() time.Duration { return -p.turns.left(now, burstLaps*p.lap) }
	limit := p.stats.Sent + pagesPerStep
	for turns := 0; turns < turnsPerStep && len(p.queue) > 0 && p.stats.Sent < limit && owed() <= 0; turns++ {
		p.turns.spend(p.lap / time.Duration(len(p.byHost)))
		if !p.visit(p.queue[0], state) {
			break
		}
		p.dequeue()
	}
	if p.sending, p.stepAt = len(p.queue) > 0, now; p.sending {
		p.timing = now
	}
	if p.sending && owed() > 0 {
		p.stepAt = now.Add(max(step, min(owed(), lull)))
	}
}

// visit sends a host what it is owed, and reports whether that was all.
func (p *Publisher) visit(r *reader, state *feed.State) bool {
	i := p.archive.find(r.checked)
	if r.checked < p.archive.base || r.filterTicket() == 0 {
		// If news has been forgotten, or left out under a subscription that has ended, this shows the host its gap.
		r.after = p.archive.before(i)
	}
	if r.unconfirmed = i < len(p.archive.news); r.unconfirmed || !r.wantsList {
		i = p.send(r.host, r, r.after, i)
		if r.after = p.archive.before(i); i < len(p.archive.news) {
			r.checked = r.after
			return false
		}
	}
	if routers := state.Routers(); r.wantsList {
		p.message = wire.Bulletin{
			After: r.after, Through: p.archive.head, Ticket: r.filterTicket(),
			Routers: routers[:min(len(routers), wire.MaxRouters)], Replicas: p.replicas,
		}
		p.sender.Send(r.host, &p.message)
		p.stats.Sent++
		r.after, r.wantsList = p.archive.latest(), false
	}
	return true
}

// filterTicket is zero for a reader that gets all the news, and for none.
func (r *reader) filterTicket() wire.Ticket {
	if r == nil || !r.in(r.group.filtered) {
		return 0
	}
	return r.ticket
}

// send gives a host the news from position i, and returns how far it got. The host is known to want none between
// after and there. Its reader is nil if it belongs to another router.
func (p *Publisher) send(host addr.Locator, r *reader, after addr.Revision, i int) int {
	a, ticket := &p.archive, r.filterTicket()
	for range maxPages {
		p.message = wire.Bulletin{After: after, Through: a.head, Ticket: ticket}
		if ticket == 0 {
			p.message.News, i = a.page(after, i)
		} else {
			p.sifted, i = a.sift(p.sifted[:0], after, i, r.group.filters, r.bit)
			p.message.News = p.sifted
		}
		if i < len(a.news) {
			after = a.before(i)
			p.message.Through = after
		}
		p.sender.Send(host, &p.message)
		if p.stats.Sent++; i == len(a.news) {
			break
		}
	}
	return i
}

// Resend answers any host that has found a gap, if the archive reaches back to it and the budget allows.
func (p *Publisher) Resend(now time.Time, host addr.Locator, after addr.Revision) {
	if after < p.archive.base || p.resends.left(now, resendBurst) < 0 {
		return
	}
	before, start := p.stats.Sent, p.archive.find(after)
	end := p.send(host, p.byHost[host], p.archive.before(start), start)
	pages := p.stats.Sent - before
	p.stats.Resent += pages
	p.resends.spend(time.Duration(max(int(pages), (end-start)/newsPerResend)) * resendCost)
}

// A budget is time that accrues as it passes.
type budget struct{ spentTo time.Time }

// left returns what has accrued, up to a limit. It is negative while the budget is overdrawn.
func (b *budget) left(now time.Time, limit time.Duration) time.Duration {
	if unused := now.Add(-limit); b.spentTo.Before(unused) {
		b.spentTo = unused
	}
	return now.Sub(b.spentTo)
}

func (b *budget) spend(d time.Duration) { b.spentTo = b.spentTo.Add(d) }
