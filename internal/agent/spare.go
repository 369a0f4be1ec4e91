package agent

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

const (
	// maxSpares take under 512 KiB. Beyond half of them, the room is for packets that no router has confirmed.
	maxSpares = 256
	// sparesPerWatch bounds the copying of a flood that draws no answer.
	sparesPerWatch = 8
	// spareFor is how long a packet waits for a new way. By then a stream has sent it again.
	spareFor = time.Second
	// maxResent is how many spares a host launches again in a second. To an overloaded host every route looks bad.
	maxResent = 64
)

// A trip is where one packet has been sent. It goes nowhere twice.
type trip struct {
	stops  [10]stop
	len    int
	router addr.Locator // the last, until one confirms the packet
}

type stop struct {
	node addr.Locator
	twin bool
}

func (t *trip) has(s stop) bool { return slices.Contains(t.stops[:t.len], s) }

// add reports whether the packet may go there.
func (t *trip) add(s stop) bool {
	if t.len == len(t.stops) || t.has(s) {
		return false
	}
	t.stops[t.len] = s
	t.len++
	return true
}

// A spare is a copy of a packet whose way is in doubt: it went to a router, or to a host that has not spoken lately.
// A stream that has backed off sends once a second, and cannot spend a packet on each dead end. So until the task
// answers, the spare takes every new way that this host learns of.
type spare struct {
	next *spare
	// awaited means that the packet is a task's on this host, and its peer has not answered.
	awaited bool
	data    wire.Data
	trip
	host    addr.Locator // whose watch stands in for a timer, while due is zero
	due     time.Time
	sent    time.Time // to its latest stop
	hedged  bool
	payload [wire.MaxPayload]byte
}

// sparePool is shared, so that an idle agent keeps none.
var sparePool = sync.Pool{New: func() any { return new(spare) }}

type spares struct {
	first, last *spare // oldest first
	young       *spare // those before it are past being answered
	len         int
	timer       timer.Timer

	resent int // in the second from since
	since  time.Time
	called time.Time // the last roll call
}

func (s *spares) crowded() bool { return s.len > maxSpares/2 }

// keepSpare follows a packet's first sending. w is the watch on the host that it went straight to, if any.
func (a *Agent) keepSpare(now time.Time, m *wire.Data, t *trip, w *watch) {
	s, ours := &a.spares, m.Flags == 0
	if s.len == maxSpares || t.router == 0 && (w == nil || w.silent || w.spares == sparesPerWatch || !ours || s.crowded()) {
		return
	}
	c := sparePool.Get().(*spare)
	c.next, c.awaited, c.data, c.trip = nil, ours, *m, *t
	c.host, c.due, c.sent, c.hedged = 0, time.Time{}, now, m.Origin != a.cfg.Self
	c.data.Payload = append(c.payload[:0], m.Payload...)
	if t.router != 0 {
		c.due = a.nextReview(now, c)
		a.timers.Advance(&s.timer, c.due)
	} else {
		c.host = w.node
		w.spares++
	}
	if s.len++; s.first == nil {
		s.first = c
	} else {
		s.last.next = c
	}
	s.last, s.young = c, cmp.Or(s.young, c)
}

// hedgeDue reports whether the packet has gone to only one router, which has not confirmed it. One that this host
// passes on counts as hedged: its redirect goes to another host, so only the router's silence can tell.
func (c *spare) hedgeDue() bool { return c.router != 0 && !c.hedged }

func (a *Agent) nextReview(now time.Time, c *spare) time.Time {
	if c.hedgeDue() {
		return now.Add(hedgeAfter + a.silence.lag(now))
	}
	return a.verdictAt(now)
}

// sift discards the spares for which done reports true.
func (a *Agent) sift(done func(*spare) bool) {
	s := &a.spares
	var next time.Time
	s.last = nil
	for link := &s.first; *link != nil; {
		if c := *link; done(c) {
			*link = c.next
			s.len--
			sparePool.Put(c)
		} else {
			link, s.last, next = &c.next, c, timer.Earliest(next, c.due)
		}
	}
	s.young = s.first
	a.timers.Set(&s.timer, next)
}

// settleSpares takes from a message what it shows of the packets that have spares.
func (a *Agent) settleSpares(now time.Time, from addr.Locator, m wire.Message) {
	switch m := m.(type) {
	case *wire.Data:
		a.takeAnswer(now, m)
	case *wire.Hints:
		a.sift(func(c *spare) bool { return a.hinted(now, c, from, m) })
	}
}

// takeAnswer counts only a prompt packet. A later one may belong to another stream between the same two tasks.
func (a *Agent) takeAnswer(now time.Time, m *wire.Data) {
	s, since := &a.spares, now.Add(-hedgeAfter-a.silence.lag(now))
	for s.young != nil && s.young.sent.Before(since) {
		s.young = s.young.next
	}
	found := false
	for c := s.young; c != nil && !m.Old; c = c.next {
		if c.data.Dst == m.Src.ID && c.data.Src.ID == m.Dst && c.awaited && !c.sent.Before(since) {
			c.awaited, found = false, true
		}
	}
	if found { // the two may have crossed, so one that went to a router still waits for its redirect if there is room
		a.sift(func(c *spare) bool { return !c.awaited && (c.router == 0 || s.crowded()) })
	}
}

// hinted reports whether a spare is done with.
func (a *Agent) hinted(now time.Time, c *spare, from addr.Locator, m *wire.Hints) bool {
	if !slices.ContainsFunc(m.Hints, func(h wire.Hint) bool { return h.ID == c.data.Dst }) {
		return false
	}
	// The redirect of a router that has not had the packet is for another one.
	if m.Kind == wire.Redirect && !m.Old && c.router != 0 && c.has(stop{node: from}) {
		c.router, c.due = 0, time.Time{}
		if !c.awaited || a.spares.crowded() {
			return true
		}
	}
	// The news may open a way. First the task has time to answer, should the packet have arrived.
	if c.awaited {
		c.due = timer.Earliest(c.due, now.Add(firstPing+a.silence.lag(now)))
	}
	return false
}

// watchEnded discards the spares that waited on a host that has spoken, or gives them their turn if it is silent.
func (a *Agent) watchEnded(now time.Time, w *watch) {
	if w.spares == 0 {
		return
	}
	w.spares = 0
	a.sift(func(c *spare) bool {
		if c.host != w.node || !c.due.IsZero() {
			return false
		}
		c.due = now
		return !w.silent
	})
}

func (a *Agent) reviewSpares(now time.Time) {
	a.sift(func(c *spare) bool { return !c.due.IsZero() && !c.due.After(now) && a.review(now, c) })
}

// review sends a spare wherever it should go next, and reports whether it is done with.
func (a *Agent) review(now time.Time, c *spare) bool {
	before, early := c.len, c.hedgeDue()
	if c.router != 0 {
		a.hedge(now, c)
	}
	if c.awaited && !early {
		a.relaunch(now, c)
	}
	if c.due = a.nextReview(now, c); c.len > before {
		c.sent = now
		return false
	}
	switch {
	case c.router == 0 || a.spares.crowded():
		return true
	case c.awaited:
		return now.Sub(c.sent) >= spareFor
	default: // a router that died just after it spoke takes a second verdict
		return now.After(a.verdictAt(a.verdictAt(c.sent)))
	}
}

// relaunch sends a packet as a new one would go, but only to the nodes that have not had it.
func (a *Agent) relaunch(now time.Time, c *spare) {
	s, before := &a.spares, c.len
	if now.Sub(s.since) >= time.Second {
		s.since, s.resent = now, 0
	}
	if s.resent == maxResent {
		return
	}
	if a.launch(now, &c.data, &c.trip); c.len > before {
		s.resent++
		a.stats.Resent++
	}
}
