package agent

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

const (
	// subscribeEvery gathers the new entries of a host that learns many. It is short because until the router has
	// one, a move of that task is not announced here.
	subscribeEvery = 2 * time.Millisecond
	// fullPage is about as many interests as one datagram takes. That many do not wait.
	fullPage = 200

	// A host with more than maxPending to add ends its subscription. It then gets all the news, and lists its
	// cache afresh when the router has time.
	maxPending = 4 * fullPage

	// A cache keeps every task that the host has met, and a router's filter has room for few more than roomyFilter.
	// So a larger cache is listed without the entries that have gone unused for an hour.
	roomyFilter = 6000
	ageEvery    = 10 * time.Minute
	idleAges    = int(time.Hour / ageEvery)

	// An unanswered Subscribe is repeated, each time after twice as long, for up to 13 s.
	subscribeRetry = 200 * time.Millisecond
	maxSubscribes  = 6
)

// subscription tells the router that sends this host's bulletins which tasks are cached here. The router starts
// it, and has one Subscribe to answer at a time.
type subscription struct {
	router   addr.Locator
	ticket   wire.Ticket // zero while there is none
	complete bool        // the router has had the whole cache

	pending []addr.ID // cached since the router was last told
	message wire.Subscribe
	tries   int // of message, which has not been answered
	sentAt  time.Time
	timer   timer.Timer
}

func (s *subscription) is(router addr.Locator, t wire.Ticket) bool {
	return s.router == router && s.ticket == t
}

// takeBack returns to pending what the router has not taken of the last Subscribe.
func (s *subscription) takeBack(taken int) {
	for _, i := range s.message.Interests[taken:] {
		s.pending = append(s.pending, i.ID)
	}
}

// wantNewsOf is called for each task that enters the cache.
func (a *Agent) wantNewsOf(now time.Time, id addr.ID) {
	s := &a.subscription
	if s.ticket == 0 {
		return
	}
	s.pending = append(s.pending, id)
	a.subscribeSoon(now)
	a.expectEntries(0)
}

// expectEntries is called before many tasks enter the cache.
func (a *Agent) expectEntries(n int) {
	s, limit := &a.subscription, maxPending
	if !s.complete {
		limit += a.cache.Len()
	}
	if s.ticket != 0 && len(s.pending)+n > limit {
		a.abandonSubscription()
	}
}

// abandonSubscription doubts the entries whose news the router may have left out. If the router does not hear of
// this, it stops once one of its bulletins is refused.
func (a *Agent) abandonSubscription() {
	if s := &a.subscription; s.complete {
		if s.tries > 0 {
			s.takeBack(0)
		}
		for _, id := range s.pending {
			if e := a.cache.Peek(id); e != nil {
				e.Doubted = true
			}
		}
	}
	a.replaceSubscription(0, 0)
}

func (a *Agent) subscribeSoon(now time.Time) {
	switch s := &a.subscription; {
	case s.tries > 0 || s.complete && len(s.pending) == 0:
	case len(s.pending) >= fullPage || !s.complete:
		a.timers.Set(&s.timer, now)
	default:
		a.timers.Set(&s.timer, s.sentAt.Add(subscribeEvery))
	}
}

// subscribe sends the next Subscribe, or repeats the last.
func (a *Agent) subscribe(now time.Time) {
	s := &a.subscription
	switch {
	case s.ticket == 0:
		if router, _ := a.router(now, 0); router != 0 {
			a.cancelSubscription(router, 0)
		}
		return
	case s.tries == maxSubscribes:
		a.abandonSubscription()
		return
	case s.tries == 0:
		a.nextSubscribe()
	}
	a.cfg.Sender.Send(s.router, &s.message)
	a.timers.Set(&s.timer, now.Add(a.jittered(subscribeRetry<<s.tries)))
	s.sentAt = now
	s.tries++
}

func (a *Agent) nextSubscribe() {
	s := &a.subscription
	m := &s.message
	*m = wire.Subscribe{Ticket: s.ticket, Serial: max(m.Serial+1, 1), Stage: wire.Complete, Interests: m.Interests[:0]}
	for room := wire.InterestRoom; len(s.pending) > 0; s.pending = s.pending[:len(s.pending)-1] {
		e := a.cache.Peek(s.pending[len(s.pending)-1])
		if e == nil {
			continue
		}
		i := wire.Interest{ID: e.ID, Version: e.Version}
		if room -= i.Size(); room < 0 {
			m.Stage = wire.Partial
			return
		}
		m.Interests = append(m.Interests, i)
	}
	if cap(s.pending) > fullPage {
		s.pending = nil
	}
}

func (a *Agent) receiveReceipt(now time.Time, from addr.Locator, m *wire.Receipt) {
	s := &a.subscription
	switch {
	case m.Serial == 0 && !m.Old && !s.is(from, m.Ticket) && a.resolving() <= maxPending:
		a.replaceSubscription(from, m.Ticket)
		a.listCache()
	case s.tries > 0 && s.is(from, m.Ticket) && m.Serial == s.message.Serial && int(m.Taken) <= len(s.message.Interests):
		s.takeBack(int(m.Taken))
		s.complete = s.complete || s.message.Stage == wire.Complete && int(m.Taken) == len(s.message.Interests)
		s.tries = 0
		a.timers.Stop(&s.timer)
		for _, n := range m.News {
			a.applyNews(now, n)
		}
	default:
		return
	}
	a.subscribeSoon(now)
}

// listCache doubts the entries that it leaves out. The next packet then brings a redirect, which lists one again.
func (a *Agent) listCache() {
	s := &a.subscription
	s.pending = make([]addr.ID, 0, a.cache.Len())
	for e := range a.cache.All() {
		if e.Unlisted = a.cache.Len() > roomyFilter && e.Idle() > idleAges; e.Unlisted {
			e.Doubted = true
		} else {
			s.pending = append(s.pending, e.ID)
		}
	}
}

func (a *Agent) replaceSubscription(router addr.Locator, t wire.Ticket) {
	s := &a.subscription
	if s.ticket != 0 {
		a.cancelSubscription(s.router, s.ticket)
	}
	a.timers.Stop(&s.timer)
	*s = subscription{router: router, ticket: t, timer: timer.Timer{Fire: s.timer.Fire}}
	// An earlier agent here may have had the same ticket, and the receipt for a late Subscribe of its must not match.
	s.message.Serial = a.cfg.Rand.Uint32()
}

// cancelSubscription has a router send all the news again, if this host is still one of its own.
func (a *Agent) cancelSubscription(router addr.Locator, t wire.Ticket) {
	a.cfg.Sender.Send(router, &wire.Subscribe{Ticket: t, Stage: wire.Cancelled})
}
