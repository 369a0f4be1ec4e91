package driver

import (
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// A census may end without some silent hosts, if a router can say what they had. Their tasks stay mapped there, and
// cannot change until the host has been counted or is stated to be off.

// hearsay is a question to the router that got furthest, about the silent hosts.
type hearsay struct {
	about []addr.Locator
	pages
	answer census.Findings // about the first so many hosts
}

// next returns the hosts of the next datagram's question.
func (h *hearsay) next() []addr.Locator {
	rest := h.about[len(h.answer.Uncounted):]
	return rest[:min(len(rest), wire.MaxAbout)]
}

// vouchedFor returns what a router has on the silent hosts, or nil if the census must go on waiting for them.
func (c *counter) vouchedFor(silent []addr.Locator) map[addr.Locator]*census.Host {
	unlisted := func(at addr.Locator) bool {
		_, listed := slices.BinarySearch(c.latest.Hosts, at)
		return !listed
	}
	if c.latest == nil || len(silent) == 0 || c.outrun() || slices.ContainsFunc(silent, unlisted) {
		return nil
	}
	if c.hearsay == nil || !slices.Equal(c.hearsay.about, silent) {
		c.hearsay = &hearsay{about: silent, answer: *census.Hearsay(feed.NewState(), nil)}
	}
	if c.askHearsay(); len(c.hearsay.next()) > 0 {
		return nil
	}
	return c.hearsay.answer.Settle(c.accountOf)
}

// accountOf returns a host's account, or nil if it has given none.
func (c *counter) accountOf(at addr.Locator) (h *census.Host) {
	if n := c.nodes[at]; n != nil && n.done && n.account != nil {
		h, _, _ = census.ParsePacked(n.account) // as when it came
	}
	return h
}

func (c *counter) askHearsay() {
	if about := c.hearsay.next(); len(about) > 0 {
		c.sender.Send(c.source, &wire.Census{Base: c.base, Offset: uint32(len(c.hearsay.account)), About: about})
	}
}

func (c *counter) receiveHearsay(m *wire.Holdings) {
	h := c.hearsay
	if len(h.next()) == 0 {
		return
	}
	switch next, last := h.add(m); {
	case last:
		f, err := census.ParseFindings(h.account)
		// A late page may have answered an earlier question.
		if h.account = nil; err == nil && f.Revision <= c.latest.Revision && slices.Equal(slices.Sorted(maps.Keys(f.Uncounted)), h.next()) {
			h.answer.Join(f)
			c.askHearsay()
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
	// final says that it has an arriving copy, and waiting that the store has its account and needs another host's.
	final, waiting bool
	// lastCalls counts down once an operator has given up the silent hosts, and is 0 otherwise.
	lastCalls int
	timer     timer.Timer
}

// stragglerPace spaces the questions out when very many hosts are silent.
const stragglerPace = 100 * time.Microsecond

func (l *leader) stragglerRetry() time.Duration {
	return max(moveRetry, time.Duration(len(l.stragglers))*stragglerPace)
}

func (l *leader) awaitStragglers(now time.Time) {
	l.stragglers, l.finding = make(map[addr.Locator]*straggler), make(map[addr.Locator]bool)
	for i, h := range l.m.Uncounted() {
		l.awaitStraggler(now.Add(time.Duration(i)*stragglerPace), h)
	}
}

func (l *leader) awaitStraggler(from time.Time, h *state.Host) {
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
		l.timers.Set(&s.timer, now.Add(l.jitter(l.stragglerRetry())))
	}
	l.stragglers[at] = s
	l.timers.Set(&s.timer, from)
}

// find takes in a host that has called, if a census missed it.
func (l *leader) find(at addr.Locator, incarnation uint64) {
	if op := (&state.FindHost{Locator: at, Incarnation: incarnation}); !l.finding[at] && op.Applies(l.m) {
		l.logger.Warn("a host that the census missed has turned up", "address", at)
		l.finding[at] = true
		l.propose(op, func(time.Time, state.Outcome, error) { delete(l.finding, at) })
	}
}

func (l *leader) askStraggler(s *straggler) {
	if s.base != s.host.Acked {
		s.base, s.pages = s.host.Acked, pages{}
	}
	l.sender.Send(s.host.Locator, &wire.Census{Base: s.base, Offset: uint32(len(s.account)), Incarnation: s.incarnation, Final: s.final})
}

func (l *leader) hearStraggler(now time.Time, from addr.Locator, m *wire.Holdings) {
	s := l.stragglers[from]
	if s != nil && s.host.Uncounted != 0 {
		s.lastCalls = 0
		l.heard(now, l.link(now, s.host), new(wire.Report)) // its own are ignored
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
	case s.waiting && l.m.Awaits(s.host), s.final && !m.Final:
	default:
		next, last := s.add(m)
		if last && !m.Final && hasArriving(s.account) {
			s.final, s.pages, last = true, pages{}, false
		}
		if last {
			l.recount(s, &state.Recount{Host: s.host.ID, Base: s.base, Account: string(s.account)})
		} else if next {
			l.askStraggler(s)
		}
	}
}

func hasArriving(account []byte) bool {
	h, _, _ := census.ParsePacked(account) // Recount refuses a bad one
	return h != nil && h.HasArriving()
}

func (l *leader) recount(s *straggler, op *state.Recount) {
	s.busy, s.pages = true, pages{}
	if len(op.Account) > state.MaxCommandBytes/2 {
		l.logger.Error("a host has too many tasks to be counted late; state that it is off", "host", s.host.Name)
		return
	}
	l.propose(op, func(_ time.Time, o state.Outcome, _ error) { s.busy, s.waiting = false, o.Status == state.Open })
}

func (l *leader) giveUpStragglers() {
	for _, h := range l.m.Uncounted() {
		if s := l.stragglers[h.Locator]; s != nil && s.lastCalls == 0 {
			s.lastCalls = max(int(3*time.Second/l.stragglerRetry()), unreachableTries)
		}
	}
}
