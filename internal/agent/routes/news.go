package routes

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

const (
	// recentNews is how much news is kept for mappings that arrive just after it.
	recentNews = 256

	// A gap is asked about at each router in turn, each time after twice as long, and given up on if none
	// fills it.
	resendEvery = 100 * time.Millisecond
	maxResends  = 6
)

// news is this host's place in the routers' bulletins.
type news struct {
	table *Table

	place     addr.Revision // all the news up to here has been applied
	head      addr.Revision // the furthest that any bulletin has reached
	routersAt addr.Revision
	agedAt    time.Time

	recent []wire.News // a ring
	oldest int

	source    addr.Locator // the router that showed the gap, which is asked first
	resends   int
	askedAt   addr.Revision
	retry     timer.Timer
	resend    wire.Resend
	abandoned uint64
}

func (b *news) receive(now time.Time, from addr.Locator, m *wire.Bulletin) {
	t := b.table
	if now.Sub(b.agedAt) >= ageEvery { // bulletins never stop, so this needs no timer
		b.agedAt = now
		t.cache.Age()
	}
	whole := m.Ticket == 0 || t.subscription.is(from, m.Ticket)
	if !whole && !m.Old { // it was sifted by a filter that this host does not keep up
		t.subscription.cancel(from, m.Ticket)
	}
	for _, n := range m.News {
		// Order does not matter to the cache, so news beyond a gap counts at once.
		if n.Version > b.place {
			b.apply(now, n)
			b.remember(n)
		}
	}
	if len(m.Routers) > 0 && (m.Through > b.routersAt || m.Through == b.routersAt && !m.Old) {
		b.routersAt, t.Routers.near = m.Through, append(t.Routers.near[:0], m.Routers[:m.Near]...)
		t.Routers.set(t.cfg.Self, m.Routers)
		t.cfg.Keeper.SetNodes(t.Routers.All(), m.Replicas)
	}
	b.head = max(b.head, m.Through)
	if whole && m.After <= b.place {
		b.place = max(b.place, m.Through)
	}
	switch {
	case b.place == b.head:
		b.resends = 0
		t.timers.Stop(&b.retry)
	case !b.retry.Pending():
		b.source = from
		t.timers.Set(&b.retry, now)
	}
}

// HearRouters takes the routers that a replica names. Bulletins would take up to 5 s to reach a host that has been away.
func (t *Table) HearRouters(m *wire.Hello) {
	if len(m.Routers) == 0 || m.Old {
		return
	}
	t.Routers.silence.listed = true
	if m.Revision <= t.news.routersAt || slices.Equal(m.Routers, slices.Sorted(slices.Values(t.Routers.All()))) {
		return
	}
	t.news.routersAt = m.Revision
	t.Routers.set(t.cfg.Self, m.Routers)
	t.cfg.Keeper.SetNodes(t.Routers.All(), nil)
}

func (b *news) remember(n wire.News) {
	if len(b.recent) < recentNews {
		b.recent = append(b.recent, n)
	} else {
		b.recent[b.oldest], b.oldest = n, (b.oldest+1)%recentNews
	}
}

// apply acts only on the tasks that this host has cached.
func (b *news) apply(now time.Time, n wire.News) {
	t := b.table
	if t.cache.Peek(n.ID) == nil {
		return
	}
	switch n.Kind {
	case wire.Mapped:
		t.Learn(now, n.Mapping)
	case wire.Removed:
		t.noteDeletion(now, n.ID)
		t.timers.Set(&timer.Timer{Fire: func(now time.Time) { t.Learn(now, n.Mapping) }}, now.Add(deletionGrace))
	case wire.Begun:
		t.places.noteTarget(now, n.ID, Place{n.Locator, n.Version})
	case wire.Aborted:
		t.places.noteTarget(now, n.ID, Place{Stamp: n.Version})
	}
}

// catchUp gives a task that has just been cached the news that went by while it was not.
func (b *news) catchUp(now time.Time, h wire.Hint) {
	for _, part := range [2][]wire.News{b.recent[b.oldest:], b.recent[:b.oldest]} {
		for i := range part {
			if n := &part[i]; n.ID == h.ID && n.Version > h.Version {
				b.apply(now, *n)
			}
		}
	}
}

func (b *news) fillGap(now time.Time) {
	t := b.table
	if b.place != b.askedAt {
		b.resends, b.askedAt = 0, b.place
	}
	if b.resends == maxResends {
		// Any entry may be stale. Doubting them costs one routed packet for each that is really used, where
		// looking them all up would send a herd to the routers.
		for e := range t.cache.All() {
			e.Doubt()
		}
		b.place, b.resends = b.head, 0
		b.abandoned++
		return
	}
	if router := t.Routers.At(max(slices.Index(t.Routers.All(), b.source), 0) + b.resends); router != 0 {
		b.resend.After = b.place
		t.cfg.Sender.Send(router, &b.resend)
	}
	t.timers.Set(&b.retry, now.Add(t.jittered(resendEvery<<b.resends)))
	b.resends++
}

// rebase skips to a version. No router has news from before a census's leap. Asking for it would end with every
// host doubting its whole cache at once, where hints correct the few entries that are wrong.
func (b *news) rebase(version addr.Revision) {
	b.place, b.head = max(b.place, version), max(b.head, version)
	if b.place == b.head {
		b.table.timers.Stop(&b.retry)
	}
}
