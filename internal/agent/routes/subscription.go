package routes

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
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
	table *Table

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

// add is called for each task that enters the cache.
func (s *subscription) add(now time.Time, id addr.ID) {
	if s.ticket == 0 {
		return
	}
	s.pending = append(s.pending, id)
	s.schedule(now)
	s.expect(0)
}

// expect is called before many tasks enter the cache.
func (s *subscription) expect(n int) {
	limit := maxPending
	if !s.complete {
		limit += s.table.cache.Len()
	}
	if s.ticket != 0 && len(s.pending)+n > limit {
		s.abandon()
	}
}

// abandon doubts the entries whose news the router may have left out. If the router does not hear of
// this, it stops once one of its bulletins is refused.
func (s *subscription) abandon() {
	if s.complete {
		if s.tries > 0 {
			s.takeBack(0)
		}
		for _, id := range s.pending {
			if e := s.table.cache.Peek(id); e != nil {
				e.Doubt()
			}
		}
	}
	s.replace(0, 0)
}

func (s *subscription) schedule(now time.Time) {
	switch {
	case s.tries > 0 || s.complete && len(s.pending) == 0:
	case len(s.pending) >= fullPage || !s.complete:
		s.table.timers.Set(&s.timer, now)
	default:
		s.table.timers.Set(&s.timer, s.sentAt.Add(subscribeEvery))
	}
}

// send sends the next Subscribe, or repeats the last.
func (s *subscription) send(now time.Time) {
	switch {
	case s.ticket == 0:
		if router := s.table.Routers.At(s.table.Routers.First(now)); router != 0 {
			s.cancel(router, 0)
		}
		return
	case s.tries == maxSubscribes:
		s.abandon()
		return
	case s.tries == 0:
		s.compose()
	}
	s.table.cfg.Sender.Send(s.router, &s.message)
	s.table.timers.Set(&s.timer, now.Add(s.table.jittered(subscribeRetry<<s.tries)))
	s.sentAt = now
	s.tries++
}

func (s *subscription) compose() {
	m := &s.message
	*m = wire.Subscribe{Ticket: s.ticket, Serial: max(m.Serial+1, 1), Stage: wire.Complete, Interests: m.Interests[:0]}
	for room := wire.InterestRoom; len(s.pending) > 0; s.pending = s.pending[:len(s.pending)-1] {
		e := s.table.cache.Peek(s.pending[len(s.pending)-1])
		if e == nil {
			continue
		}
		i := wire.Interest{ID: e.ID, Version: e.Version}
		room -= i.Size()
		if room < 0 {
			m.Stage = wire.Partial
			return
		}
		m.Interests = append(m.Interests, i)
	}
	if cap(s.pending) > fullPage {
		s.pending = nil
	}
}

func (s *subscription) receive(now time.Time, from addr.Locator, m *wire.Receipt) {
	switch {
	case m.Serial == 0 && !m.Old && !s.is(from, m.Ticket) && s.table.resolver.unsent() <= maxPending:
		s.replace(from, m.Ticket)
		s.listCache()
	case s.tries > 0 && s.is(from, m.Ticket) && m.Serial == s.message.Serial && int(m.Taken) <= len(s.message.Interests):
		s.takeBack(int(m.Taken))
		s.complete = s.complete || s.message.Stage == wire.Complete && int(m.Taken) == len(s.message.Interests)
		s.tries = 0
		s.table.timers.Stop(&s.timer)
		for _, n := range m.News {
			s.table.news.apply(now, n)
		}
	default:
		return
	}
	s.schedule(now)
}

// listCache doubts the entries that it leaves out. The next packet then brings a redirect, which lists one again.
func (s *subscription) listCache() {
	s.pending = make([]addr.ID, 0, s.table.cache.Len())
	for e := range s.table.cache.All() {
		if s.table.cache.Len() > roomyFilter && e.Idle() > idleAges {
			e.Unlist()
		} else {
			e.List()
			s.pending = append(s.pending, e.ID)
		}
	}
}

func (s *subscription) replace(router addr.Locator, t wire.Ticket) {
	if s.ticket != 0 {
		s.cancel(s.router, s.ticket)
	}
	s.table.timers.Stop(&s.timer)
	*s = subscription{table: s.table, router: router, ticket: t, timer: timer.Timer{Fire: s.timer.Fire}}
	// An earlier agent here may have had the same ticket, and the receipt for a late Subscribe of its must not match.
	s.message.Serial = s.table.cfg.Rand.Uint32()
}

// cancel has a router send all the news again, if this host is still one of its own.
func (s *subscription) cancel(router addr.Locator, t wire.Ticket) {
	s.table.cfg.Sender.Send(router, &wire.Subscribe{Ticket: t, Stage: wire.Cancelled})
}
