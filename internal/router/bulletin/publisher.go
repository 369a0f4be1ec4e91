package bulletin

import (
	"math/bits"
	"math/rand/v2"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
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

	// A host that changes router in a drain lacks a lap of all the news, and has no filter here to sift it. Listing its
	// cache costs less than longGap of news does. So for takeover after the shares change, each ask gets one page, which
	// keeps the host asking until it has subscribed or its router is back.
	longGap  = 2 * movesPerPage * maxPages
	takeover = 4 * time.Second

	// Losses and restarts are told at one each faultCost, after a burst of more than a rack's, and the rest are
	// left to hints. No open stream depends on them, and a power cut would send every host much of the table.
	// Every deletion is told, since its task's host may be running it still. Those beyond as much again are bulk news.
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
	drained  classifier
	replicas []addr.Locator // passed on with the routers

	readers
	share
	gauge

	listing      []*reader // invited, and not yet subscribed
	heardListing int       // Subscribe datagrams since the last invitations
	inviting     int       // counts the groups that have had their turn

	resends, faults, deletions budget
	// News of a hot task wakes every host, and any news wakes those that have not subscribed. It comes after a lull, so
	// such turns have a budget of their own. It saves up for one lap, so a lone move still goes out at once.
	wakes budget

	stepAt    time.Time
	newsAt    time.Time
	sending   bool      // the lines have not emptied since the last step
	timing    time.Time // when the last step began, until the next Tick shows how long it took
	timedFrom uint64    // the bulletins sent before it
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
	p.archive, p.drained, p.gauge = archive{base: revision, head: revision}, classifier{}, gauge{}
	p.dropShare()
}

// Stats returns the counters and the present share.
func (p *Publisher) Stats() Stats {
	s := p.stats
	s.Hosts, s.Subscribed = len(p.byHost), p.subscribed()
	return s
}

// Add takes the next committed change.
func (p *Publisher) Add(now time.Time, c feed.Change) {
	urgency := p.drained.classify(c)
	if c.Kind == feed.TaskDeleted && !p.deletions.affords(now) {
		urgency = bulk
	}
	fault := c.Kind == feed.TaskLost || c.Kind == feed.TaskUnknown || c.Kind == feed.TaskRestarted
	if n, ok := newsOf(c); ok && (!fault || p.faults.affords(now)) {
		p.publish(n, urgency)
		p.noteLull(now)
		p.newsAt, p.confirmed = now, false
		if c.ByDrain() {
			p.drainedAt = now
		}
	}
	p.archive.head = c.Revision
	switch r := p.byHost[c.Locator]; {
	case c.Kind == feed.RouterAdded || c.Kind == feed.RouterRemoved:
		p.relist()
	case c.Kind == feed.ZoneSet:
		p.rezone(c)
	case c.Kind == feed.HostOff && r != nil:
		p.remove(r)
	case c.Kind == feed.HostRegistered && r != nil: // it starts with an empty cache
		r.unsubscribe()
		r.subscription = subscription{}
		r.group.absent &^= r.bit
	case c.Kind == feed.HostRegistered || c.Kind == feed.HostFound && r == nil:
		p.admit(c.Locator)
	case c.Kind == feed.HostUnreachable && r != nil:
		r.group.absent |= r.bit
	case c.Kind == feed.HostReachable && r != nil:
		r.group.absent &^= r.bit
		p.list(r, bulk) // which shows it its gap
	}
}

func (p *Publisher) publish(n wire.News, c class) {
	s, k, subscribers := p.archive.add(n), keyOf(n.ID), 0
	var matches [len(p.filters)]hostSet
	for i, f := range &p.filters { // on its own, so that the loads overlap
		if f != nil {
			matches[i] = f.match(k)
		}
	}
	for i, g := range p.groups {
		var matched uint64
		if g.filtered != 0 {
			matched = g.filtered & matches[i/groupsPerFilters][i%groupsPerFilters]
		}
		if wanting := matched | g.unsifted(); wanting != 0 {
			p.enqueue(g, wanting, c, p.archive.head)
			g.note(matched, s)
			subscribers += bits.OnesCount64(matched)
		}
	}
	p.observe(subscribers)
}

// affords reports whether there is time for one more faultCost, and if so spends it.
func (b *budget) affords(now time.Time) bool {
	ok := b.left(now, faultBurst*faultCost) > 0
	if ok {
		b.spend(faultCost)
	}
	return ok
}

// SetReplicas names the store's members, and keeps the slice.
func (p *Publisher) SetReplicas(replicas []addr.Locator) {
	p.replicas = replicas
	p.relist()
}

// Replicas returns what SetReplicas was given.
func (p *Publisher) Replicas() []addr.Locator { return p.replicas }

func (p *Publisher) list(r *reader, c class) {
	r.wantsList = true
	p.enqueue(r.group, r.bit, c, p.archive.head)
}

func (p *Publisher) relist() {
	for r := range p.all() {
		p.list(r, prompt)
	}
}

// Beat does the work that is in no hurry. It is to be called about 40 times a second.
func (p *Publisher) Beat(now time.Time) {
	elapsed := min(now.Sub(p.beatAt), round/50) // a pause is not made up for
	if p.beatAt = now; !p.serving {
		return
	}
	p.measure(now)
	places := len(p.groups) * groupSize
	placeAt := func(d time.Duration) int { return int(int64(d) * int64(places) / int64(round)) }
	for i := placeAt(p.inRound); i < placeAt(p.inRound+elapsed); i++ {
		g := p.groups[i%places/groupSize]
		if r := &g.readers[i%groupSize]; r.in(g.present) {
			r.renewIfFull(now)
			p.list(r, bulk)
		}
	}
	p.inRound = (p.inRound + elapsed) % round
	if !p.confirmed && now.Sub(p.newsAt) >= confirmAfter && p.waiting() < turnsPerStep {
		p.confirmed = true
		for r := range p.all() {
			if r.unconfirmed {
				p.enqueue(r.group, r.bit, bulk, p.archive.head)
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
	case !p.serving || p.waiting() == 0:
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
		p.time(now.Sub(p.timing), p.stats.Sent-p.timedFrom)
		p.timing = time.Time{}
	}
	if p.forgetStale(len(state.Hosts())); p.serving && p.reassign {
		p.assign(state)
		p.measure(now)
	}
	if !p.serving || p.waiting() == 0 {
		return
	}
	if !p.sending && p.waiting() > turnsPerStep {
		p.sending, p.stepAt = true, now.Add(gather)
	}
	if !now.Before(p.stepAt) {
		p.takeStep(now, state)
	}
}

func (p *Publisher) noteLull(now time.Time) {
	if now.Sub(p.newsAt) >= lull {
		p.lines[prompt].budget = budget{}
	}
}

func (p *Publisher) takeStep(now time.Time, state *feed.State) {
	p.noteLull(now)
	p.timedFrom = p.stats.Sent
	overdrawn := min(p.serve(now, prompt, state), p.serve(now, bulk, state))
	if p.sending, p.stepAt = p.waiting() > 0, now; p.sending {
		p.timing = now
	}
	if p.sending && overdrawn > 0 {
		p.stepAt = now.Add(max(step, overdrawn))
	}
}

// serve gives one line a step's turns, and returns how long it can then be left alone.
func (p *Publisher) serve(now time.Time, c class, state *feed.State) time.Duration {
	l, limit := &p.lines[c], p.stats.Sent+pagesPerStep
	for turns := 0; len(l.turns) > 0; p.dequeue(c) {
		r := l.turns[0].reader
		// One that is not owing has had a turn in the other line. If that brought it all of the drains' news, it is paid for
		// here, or single moves would speed the drains up.
		owing, sifted := r.in(r.group.owing), r.in(r.group.filtered)
		if !owing && (sifted || c == prompt) {
			continue
		}
		overdrawn := -l.left(now, burstLaps*p.lap)
		unpaced := owing && (!sifted || c == prompt)
		if unpaced {
			overdrawn = max(overdrawn, -p.wakes.left(now, max(burstLaps*p.lap, time.Duration(len(p.byHost))*p.bulkTurn())))
		}
		if turns == turnsPerStep || p.stats.Sent >= limit || overdrawn > 0 {
			return min(overdrawn, lull)
		}
		turns++
		l.spend(p.turn(now, c, sifted))
		if unpaced {
			p.wakes.spend(p.bulkTurn())
		}
		if owing && !p.visit(r, state) {
			return 0
		}
	}
	return lull
}

// turn returns the least time from a host's turn in a line to the next host's.
func (p *Publisher) turn(now time.Time, c class, sifted bool) time.Duration {
	least := p.lap / time.Duration(len(p.byHost))
	switch {
	case c == prompt:
		return least
	case sifted && now.Sub(p.drainedAt) >= windDown: // a drain that tells every host only waits for room
		return max((p.lap-minLap)/time.Duration(len(p.byHost)), quickTurn)
	}
	return max(least, p.bulkTurn())
}

// visit sends a host what it is owed, and reports whether that was all.
func (p *Publisher) visit(r *reader, state *feed.State) bool {
	i := p.archive.find(r.checked)
	if r.checked < p.archive.base || r.filterTicket() == 0 {
		// If news has been forgotten, or left out under a subscription that has ended, this shows the host its gap.
		r.after = p.archive.before(i)
		r.group.tracked &^= r.bit
	}
	if r.unconfirmed = i < len(p.archive.news); r.unconfirmed || !r.wantsList {
		i = p.send(r.host, r, r.after, i, r.in(r.group.tracked), maxPages)
		if r.after = p.archive.before(i); i < len(p.archive.news) {
			r.checked = r.after
			return false
		}
	}
	r.group.owing &^= r.bit
	if r.wantsList {
		routers, near := nearFirst(state, r.host)
		p.message = wire.Bulletin{
			After: r.after, Through: p.archive.head, Ticket: r.filterTicket(),
			Routers: routers, Near: near, Replicas: p.replicas,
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
// after and there. Its reader is nil if it belongs to another router. If tracked, the reader lists that news.
func (p *Publisher) send(host addr.Locator, r *reader, after addr.Revision, i int, tracked bool, pages int) int {
	a, ticket := &p.archive, r.filterTicket()
	for range pages {
		p.message = wire.Bulletin{After: after, Through: a.head, Ticket: ticket}
		switch {
		case ticket == 0:
			p.message.News, i = a.page(after, i)
		case tracked:
			p.sifted, i = a.pick(p.sifted[:0], after, i, r.owed)
			p.message.News = p.sifted
		default:
			p.sifted, i = a.sift(p.sifted[:0], after, i, p.filter(r))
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
	if after < p.archive.base {
		return
	}
	if p.resends.left(now, resendBurst) < 0 {
		p.noteSwamped(now)
		return
	}
	r, before, start, most := p.byHost[host], p.stats.Sent, p.archive.find(after), maxPages
	if r.filterTicket() == 0 && len(p.archive.news)-start > longGap && now.Sub(p.sharedAt) < takeover {
		if most = 1; r != nil {
			p.noteSwamped(now)
		}
	}
	end := p.send(host, r, p.archive.before(start), start, false, most)
	pages := p.stats.Sent - before
	p.stats.Resent += pages
	p.resends.spend(time.Duration(max(int(pages), (end-start)/newsPerResend)) * resendCost)
}
