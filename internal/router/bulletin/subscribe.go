package bulletin

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

const (
	// Hosts list their caches a datagram at a time, so a busy router is sent less. minListing do so at once, and more,
	// up to maxListing, while round trips are so long that a beat brings under listedPerBeat datagrams.
	minListing, maxListing = 4, 32
	listedPerBeat          = 50
	// A host counts from its invitation, for a short time if it does not answer, and until it has finished or fallen silent.
	answerWithin  = 40 * time.Millisecond
	listingWithin = 500 * time.Millisecond
	// A host that does not subscribe, or not for long, is invited after twice as long each time.
	firstReinvite, maxReinvite = time.Second, time.Minute
	// filteredGroups bounds the filters at 96 MiB. Further hosts get all the news.
	filteredGroups = 128
	// A filter cannot forget, so one that has filled is started afresh, though never more often than this.
	renewAfter = 10 * time.Minute
)

// A subscription lets a router leave out the news of tasks that a host has not cached.
type subscription struct {
	ticket      wire.Ticket // zero until it is invited
	added       int         // tasks in its filter
	listed      int         // of those, when it had listed its whole cache
	completedAt time.Time

	listingUntil time.Time
	inviteAt     time.Time
	reinvite     time.Duration
}

func (r *reader) unsubscribe() {
	r.group.filtered &^= r.bit
	r.group.tracked &^= r.bit
	r.ticket, r.added, r.listingUntil = 0, 0, time.Time{}
}

func (r *reader) renewIfFull(now time.Time) {
	if !r.in(r.group.filtered) {
		return
	}
	age := now.Sub(r.completedAt)
	if age >= maxReinvite {
		r.reinvite = 0
	}
	if age >= renewAfter && r.added > max(filterHolds, r.listed+r.listed/4) {
		r.unsubscribe()
	}
}

func (p *Publisher) invite(now time.Time) {
	p.listing = slices.DeleteFunc(p.listing, func(r *reader) bool { return r.in(r.group.filtered) || !now.Before(r.listingUntil) })
	limit := minListing
	if p.heardListing < listedPerBeat || !p.swampedTo.IsZero() { // drains then wait for the listings
		limit = min(len(p.listing)+minListing, maxListing)
	}
	p.heardListing = 0
	groups := p.groups[:min(len(p.groups), filteredGroups)]
	for range groups {
		g := groups[p.inviting%len(groups)]
		for r := range g.each(g.present &^ g.filtered) {
			if len(p.listing) >= limit {
				return
			}
			if now.Before(r.inviteAt) || now.Before(r.listingUntil) {
				continue
			}
			for r.ticket == 0 {
				r.ticket = wire.Ticket(p.rand.Uint32())
			}
			r.reinvite = min(max(2*r.reinvite, firstReinvite), maxReinvite)
			r.inviteAt = now.Add(r.reinvite)
			p.countListing(r, now.Add(answerWithin))
			p.receipt = wire.Receipt{Ticket: r.ticket, News: p.receipt.News[:0]}
			p.sender.Send(r.host, &p.receipt)
		}
		p.inviting++
	}
}

func (p *Publisher) countListing(r *reader, until time.Time) {
	if r.listingUntil = until; !slices.Contains(p.listing, r) {
		p.listing = append(p.listing, r)
	}
}

// Subscribe adds to a host's filter, and tells it what it has missed of those tasks. The state is the one that
// the changes were applied to.
func (p *Publisher) Subscribe(now time.Time, host addr.Locator, m *wire.Subscribe, state *feed.State) {
	r := p.byHost[host]
	switch {
	case m.Old || r == nil || r.ticket == 0:
	case m.Stage == wire.Cancelled:
		if m.Ticket == r.ticket || m.Ticket == 0 {
			r.unsubscribe()
		}
	case m.Ticket == r.ticket && p.serving:
		p.heardListing++
		p.take(r, m, state)
		switch g := r.group; {
		case r.in(g.filtered):
		case m.Stage == wire.Complete && int(p.receipt.Taken) == len(m.Interests):
			g.filtered |= r.bit
			r.listed, r.completedAt = r.added, now
		default:
			p.countListing(r, now.Add(listingWithin))
		}
		p.sender.Send(host, &p.receipt)
	}
}

// take fills in the receipt, and stops when that has no room for more news.
func (p *Publisher) take(r *reader, m *wire.Subscribe, state *feed.State) {
	g, f := r.group, p.filter(r)
	if r.added == 0 && r.in(g.soiled) {
		unused := g.soiled &^ g.present // clearing is slow, so those that nobody needs go together
		for other := range g.each(g.soiled & g.present) {
			if other.added == 0 {
				unused |= other.bit
			}
		}
		f.clear(unused)
		g.soiled &^= unused
	}
	p.receipt = wire.Receipt{Ticket: m.Ticket, Serial: m.Serial, News: p.receipt.News[:0]}
	room := wire.ReceiptRoom
	tell := func(n wire.News) {
		p.receipt.News, room = append(p.receipt.News, n), room-n.Size(0)
	}
	for _, i := range m.Interests {
		if room < 2*wire.MaxNewsSize {
			return
		}
		p.receipt.Taken++
		mapping, status := state.Table().Get(i.ID)
		if status == table.Deleted && !state.Table().Missing(i.ID) { // there will be no later news, so the filter leaves it out
			if mapping.Version > i.Version {
				tell(wire.News{Kind: wire.Removed, Mapping: mapping})
			}
			continue
		}
		if g.soiled |= r.bit; f.add(keyOf(i.ID)) {
			r.added++
		}
		if mapping.Version > i.Version {
			tell(wire.News{Kind: wire.Mapped, Mapping: mapping})
		}
		if move, open := state.Move(i.ID); open {
			tell(begun(move))
		}
	}
}
