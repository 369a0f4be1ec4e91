package driver

import (
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// A census may end without some silent hosts, if a router can say what they had. Their tasks stay mapped there, and
// cannot change until the host has been counted or is stated to be off.

// hearsay is a question to the router that got furthest, about the silent hosts.
type hearsay struct {
	about []addr.Locator
	pages
	answer *census.Findings // nil until it is whole
}

// vouchedFor returns what a router has on the silent hosts, or nil if the census must go on waiting for them.
func (c *counter) vouchedFor(silent []addr.Locator) map[addr.Locator]*census.Host {
	unlisted := func(at addr.Locator) bool {
		_, listed := slices.BinarySearch(c.latest.Hosts, at)
		return !listed
	}
	if c.latest == nil || len(silent) == 0 || len(silent) > wire.MaxAbout || slices.ContainsFunc(c.all, c.outran) || slices.ContainsFunc(silent, unlisted) {
		return nil
	}
	if c.hearsay == nil || !slices.Equal(c.hearsay.about, silent) {
		c.hearsay = &hearsay{about: silent}
	}
	if c.hearsay.answer == nil {
		c.askHearsay()
	}
	if answer := c.hearsay.answer; answer != nil {
		return answer.Settle(c.accountOf)
	}
	return nil
}

// accountOf returns a host's account, or nil if it has given none.
func (c *counter) accountOf(at addr.Locator) (h *census.Host) {
	if n := c.nodes[at]; n != nil && n.done && n.account != nil {
		h, _, _ = census.Parse(n.account) // as when it came
	}
	return h
}

// outran reports whether a host has heard of more than the best router, whose word on the others is then stale.
func (c *counter) outran(n *node) bool { return n.done && n.highest.Revision > c.latest.Revision }

func (c *counter) askHearsay() {
	c.sender.Send(c.source, &wire.Census{Base: c.base, Offset: uint32(len(c.hearsay.account)), About: c.hearsay.about})
}

func (c *counter) receiveHearsay(m *wire.Holdings) {
	h := c.hearsay
	if h.answer != nil {
		return
	}
	switch next, last := h.add(m); {
	case last:
		f, err := census.ParseFindings(h.account)
		// A late page may have answered an earlier question.
		if h.account = nil; err == nil && f.Revision <= c.latest.Revision && slices.Equal(slices.Sorted(maps.Keys(f.Uncounted)), h.about) {
			h.answer = f
		}
	case next:
		c.askHearsay()
	}
}

// A straggler is a host that the census went on without, and that the leader keeps asking.
type straggler struct {
	host *state.Host
	base uint64
	pages
	incarnation   uint64
	busy, givenUp bool // its account, or the word that it is off, is with the log
	// lastCalls counts down once an operator has given up the silent hosts, and is 0 otherwise.
	lastCalls int
	timer     timer.Timer
}

func (l *leader) awaitStragglers(now time.Time) {
	l.stragglers = make(map[addr.Locator]*straggler)
	for _, h := range l.m.Uncounted() {
		s, at := &straggler{host: h}, h.Locator
		s.timer.Fire = func(now time.Time) {
			if h.Uncounted == 0 {
				delete(l.stragglers, at)
				return
			}
			if s.lastCalls == 1 && !s.givenUp && !s.busy {
				s.givenUp = true
				l.propose(&state.SwitchOff{Host: h.Name, Incarnation: h.Incarnation}, func(time.Time, state.Outcome, error) { s.givenUp = false })
			}
			s.lastCalls = max(s.lastCalls-1, 0)
			l.askStraggler(s)
			l.timers.Set(&s.timer, now.Add(l.jitter(moveRetry)))
		}
		l.stragglers[at] = s
		l.timers.Set(&s.timer, now)
	}
}

func (l *leader) askStraggler(s *straggler) {
	if s.base != s.host.Acked {
		s.base, s.pages = s.host.Acked, pages{}
	}
	l.sender.Send(s.host.Locator, &wire.Census{Base: s.base, Offset: uint32(len(s.account)), Incarnation: s.incarnation})
}

func (l *leader) hearStraggler(from addr.Locator, m *wire.Holdings) {
	s := l.stragglers[from]
	if s != nil {
		s.lastCalls = 0
	}
	switch {
	case s == nil || s.busy || s.host.Uncounted == 0 || m.Base < s.base:
	case m.Base > s.base:
		l.recount(s, &state.Recount{Host: s.host.ID, Base: m.Base + census.Margin})
	case m.Incarnation != 0:
		if s.incarnation != m.Incarnation {
			s.incarnation = m.Incarnation
			l.askStraggler(s)
		}
	default:
		if next, last := s.add(m); last {
			l.recount(s, &state.Recount{Host: s.host.ID, Base: s.base, Account: string(s.account)})
		} else if next {
			l.askStraggler(s)
		}
	}
}

func (l *leader) recount(s *straggler, op *state.Recount) {
	s.busy, s.pages = true, pages{}
	if len(op.Account) > state.MaxCommandBytes/2 {
		l.logger.Error("a host has too many tasks to be counted late; state that it is off", "host", s.host.Name)
		return
	}
	l.propose(op, func(time.Time, state.Outcome, error) { s.busy = false })
}

func (l *leader) giveUpStragglers() {
	for _, h := range l.m.Uncounted() {
		if s := l.stragglers[h.Locator]; s.lastCalls == 0 {
			s.lastCalls = int(3 * time.Second / moveRetry)
		}
	}
}
