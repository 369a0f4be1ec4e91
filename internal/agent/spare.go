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
	// maxSpares are under review at once. Beyond half of them, the room is for packets that no router has confirmed.
	maxSpares = 256
	// maxWatched more wait on watches. All together take about 600 KiB.
	maxWatched = 128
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
	due     time.Time
	sent    time.Time // to its latest stop
	hedged  bool
	payload [wire.MaxPayload]byte
}

// sparePool is shared, so that an idle agent keeps none.
var sparePool = sync.Pool{New: func() any { return new(spare) }}

// A queue lists spares, oldest first.
type queue struct {
	first, last *spare
	len         int
}

func (q *queue) push(c *spare) {
	if q.len++; q.first == nil {
		q.first = c
	} else {
		q.last.next = c
	}
	q.last, c.next = c, nil
}

// spares has those that are under review. One that went straight to a host waits on that host's watch, with no timer
// of its own, and is reviewed only if the host turns out to be silent or not to have the task.
type spares struct {
	queue
	young   *spare // those before it are past being answered
	timer   timer.Timer
	watched int

	resent, hedged, unconfirmed tally
	called                      time.Time // the last roll call
}

// A tally counts what has been done in the second from since.
type tally struct {
	n     int
	since time.Time
}

func (t *tally) below(now time.Time, limit int) bool {
	if now.Sub(t.since) >= time.Second {
		*t = tally{since: now}
	}
	return t.n < limit
}

func (s *spares) crowded() bool { return s.len > maxSpares/2 }

// keepSpare follows a packet's first sending. w is the watch on the host that it went straight to, if any.
func (a *Agent) keepSpare(now time.Time, m *wire.Data, t *trip, w *watch) {
	s, ours, routed := &a.spares, m.Flags == 0, t.router != 0
	if routed && s.len == maxSpares ||
		!routed && (w == nil || w.silent || !ours || w.spares.len == sparesPerWatch || s.watched == maxWatched) {
		return
	}
	c := sparePool.Get().(*spare)
	c.awaited, c.data, c.trip, c.sent, c.hedged = ours, *m, *t, now, m.Origin != a.cfg.Self
	c.data.Payload = append(c.payload[:0], m.Payload...)
	if routed {
		a.enlist(c, a.nextReview(now, c))
	} else {
		w.spares.push(c)
		s.watched++
	}
}

func (a *Agent) enlist(c *spare, due time.Time) {
	s := &a.spares
	s.push(c)
	c.due, s.young = due, cmp.Or(s.young, c)
	a.timers.Advance(&s.timer, due)
}

// takeSpares ends the wait on a watch. It reviews the spares that are in doubt, at the given time.
func (a *Agent) takeSpares(w *watch, inDoubt func(*spare) bool, due time.Time) {
	a.spares.watched -= w.spares.len
	for c := w.spares.first; c != nil; {
		next := c.next
		if inDoubt(c) && !a.spares.crowded() {
			a.enlist(c, due)
		} else {
			sparePool.Put(c)
		}
		c = next
	}
	w.spares = queue{}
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
		if a.spares.young != nil {
			a.takeAnswer(now, m)
		}
	case *wire.Hints:
		a.takeHints(now, from, m)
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

// takeHints brings forward the spares for the tasks that there is news of. It leaves those tasks time to answer, should
// the packets have arrived.
func (a *Agent) takeHints(now time.Time, from addr.Locator, m *wire.Hints) {
	soon := now.Add(firstPing + a.silence.lag(now))
	named := func(c *spare) bool {
		return slices.ContainsFunc(m.Hints, func(h wire.Hint) bool { return h.ID == c.data.Dst })
	}
	if w := a.silence.watches[from]; w != nil && !m.Old {
		a.takeSpares(w, named, soon)
	}
	a.sift(func(c *spare) bool {
		switch {
		case !named(c):
		case m.Kind == wire.Redirect && !m.Old && c.router != 0 && c.has(stop{node: from}): // or it is for another packet
			c.router, c.due = 0, soon
			return !c.awaited || a.spares.crowded()
		case c.awaited:
			c.due = timer.Earliest(c.due, soon)
		}
		return false
	})
}

func (a *Agent) reviewSpares(now time.Time) {
	a.sift(func(c *spare) bool { return !c.due.After(now) && a.review(now, c) })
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
	if !s.resent.below(now, maxResent) {
		return
	}
	if a.launch(now, &c.data, &c.trip); c.len > before {
		s.resent.n++
		a.stats.Resent++
	}
}
