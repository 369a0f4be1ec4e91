package agent

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/timer"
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

// bulletins is this host's place in the routers' news.
type bulletins struct {
	place     addr.Revision // all the news up to here has been applied
	head      addr.Revision // the furthest that any bulletin has reached
	routersAt addr.Revision
	agedAt    time.Time

	recent []wire.News // a ring
	oldest int

	source  addr.Locator // the router that showed the gap, which is asked first
	resends int
	askedAt addr.Revision
	retry   timer.Timer
	resend  wire.Resend
}

func (a *Agent) receiveBulletin(now time.Time, from addr.Locator, m *wire.Bulletin) {
	b := &a.bulletins
	if now.Sub(b.agedAt) >= ageEvery { // bulletins never stop, so this needs no timer
		b.agedAt = now
		a.cache.Age()
	}
	whole := m.Ticket == 0 || a.subscription.is(from, m.Ticket)
	if !whole && !m.Old { // it was sifted by a filter that this host does not keep up
		a.cancelSubscription(from, m.Ticket)
	}
	for _, n := range m.News {
		if n.Version <= b.place {
			continue
		}
		// Order does not matter to the cache, so news beyond a gap counts at once.
		a.applyNews(now, n)
		if len(b.recent) < recentNews {
			b.recent = append(b.recent, n)
		} else {
			b.recent[b.oldest], b.oldest = n, (b.oldest+1)%recentNews
		}
	}
	if len(m.Routers) > 0 && (m.Through > b.routersAt || m.Through == b.routersAt && !m.Old) {
		b.routersAt = m.Through
		a.setRouters(m.Routers)
		if len(m.Replicas) > 0 && !slices.Equal(m.Replicas, a.cfg.Replicas) {
			a.cfg.Replicas, a.saved.due = slices.Clone(m.Replicas), true
		}
	}
	if b.head = max(b.head, m.Through); whole && m.After <= b.place {
		b.place = max(b.place, m.Through)
	}
	switch {
	case b.place == b.head:
		b.resends = 0
		a.timers.Stop(&b.retry)
	case !b.retry.Pending():
		b.source = from
		a.timers.Set(&b.retry, now)
	}
}

// applyNews acts only on the tasks that this host has cached.
func (a *Agent) applyNews(now time.Time, n wire.News) {
	if a.cache.Peek(n.ID) == nil {
		return
	}
	switch n.Kind {
	case wire.Mapped:
		a.learnCommitted(now, n.Mapping)
	case wire.Begun:
		a.addTwin(now, n.ID, n.Locator, n.Version)
	case wire.Aborted:
		a.dropTwin(n.ID, n.Version)
	}
}

// catchUp gives a task that has just been cached the news that went by while it was not.
func (a *Agent) catchUp(now time.Time, h wire.Hint) {
	b := &a.bulletins
	for _, part := range [2][]wire.News{b.recent[b.oldest:], b.recent[:b.oldest]} {
		for i := range part {
			if n := &part[i]; n.ID == h.ID && n.Version > h.Version {
				a.applyNews(now, *n)
			}
		}
	}
}

func (a *Agent) fillGap(now time.Time) {
	b := &a.bulletins
	if b.place != b.askedAt {
		b.resends, b.askedAt = 0, b.place
	}
	if b.resends == maxResends {
		// Any entry may be stale. Doubting them costs one routed packet for each that is really used, where
		// looking them all up would send a herd to the routers.
		for e := range a.cache.All() {
			e.Doubted = true
		}
		b.place, b.resends = b.head, 0
		a.stats.GapsAbandoned++
		return
	}
	if router, _ := a.router(now, max(slices.Index(a.routers, b.source), 0)+b.resends); router != 0 {
		b.resend.After = b.place
		a.cfg.Sender.Send(router, &b.resend)
	}
	a.timers.Set(&b.retry, now.Add(a.jittered(resendEvery<<b.resends)))
	b.resends++
}
