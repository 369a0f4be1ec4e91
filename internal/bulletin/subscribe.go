package bulletin

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/feed"
	"perch.example/perch/internal/table"
	"perch.example/perch/internal/wire"
)

const (
	// invitesPerBeat paces the hosts that list their caches, each of which takes a millisecond or so.
	invitesPerBeat = 4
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

	inviteAt time.Time
	reinvite time.Duration
}

func (r *reader) unsubscribe() {
	r.group.filtered &^= r.bit
	r.ticket, r.added = 0, 0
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
	invited := 0
	for _, g := range p.groups[:min(len(p.groups), filteredGroups)] {
		for r := range g.each(g.present &^ g.filtered) {
			if now.Before(r.inviteAt) {
				continue
			}
			for r.ticket == 0 {
				r.ticket = wire.Ticket(p.rand.Uint32())
			}
			r.reinvite = min(max(2*r.reinvite, firstReinvite), maxReinvite)
			r.inviteAt = now.Add(r.reinvite)
			p.receipt = wire.Receipt{Ticket: r.ticket, News: p.receipt.News[:0]}
			p.sender.Send(r.host, &p.receipt)
			if invited++; invited == invitesPerBeat {
				return
			}
		}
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
		p.take(r, m, state)
		if g := r.group; m.Stage == wire.Complete && int(p.receipt.Taken) == len(m.Interests) && !r.in(g.filtered) {
			g.filtered |= r.bit
			r.listed, r.completedAt = r.added, now
		}
		p.sender.Send(host, &p.receipt)
	}
}

// take fills in the receipt, and stops when that has no room for more news.
func (p *Publisher) take(r *reader, m *wire.Subscribe, state *feed.State) {
	g := r.group
	if g.filters == nil {
		g.filters = new(filters)
	}
	if r.added == 0 && r.in(g.soiled) {
		g.filters.clear(r.bit)
		g.soiled &^= r.bit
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
		if status == table.Deleted { // there will never be news of it
			continue
		}
		if g.soiled |= r.bit; g.filters.add(keyOf(i.ID), r.bit) {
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
