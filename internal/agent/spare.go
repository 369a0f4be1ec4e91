package agent

import (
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
	// maxRounds of about 110 ms leave the rest to a stream's next retransmission.
	maxRounds = 6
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
	// awaited means that the packet is a task's on this host, and its peer has not spoken to that task since.
	awaited bool
	data    wire.Data
	trip
	host    addr.Locator // whose watch stands in for a timer, while due is zero
	due     time.Time
	rounds  int
	payload [wire.MaxPayload]byte
}

// sparePool is shared, so that an idle agent keeps none.
var sparePool = sync.Pool{New: func() any { return new(spare) }}

type spares struct {
	first, last *spare // oldest first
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
	c.next, c.awaited, c.data, c.trip, c.host, c.due, c.rounds = nil, ours, *m, *t, 0, time.Time{}, 1
	c.data.Payload = append(c.payload[:0], m.Payload...)
	switch {
	case t.router == 0:
		c.host = w.node
		w.spares++
	case m.Origin == a.cfg.Self:
		c.due, c.rounds = now.Add(hedgeAfter+a.silence.lag(now)), 0
	default: // its redirect goes to that host, so only the router's silence can tell
		c.due = a.verdictAt(now)
	}
	if s.len++; s.first == nil {
		s.first = c
	} else {
		s.last.next = c
	}
	if s.last = c; !c.due.IsZero() {
		a.timers.Advance(&s.timer, c.due)
	}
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
	a.timers.Set(&s.timer, next)
}

// settleSpares takes from a message what it shows of the packets that have spares.
func (a *Agent) settleSpares(now time.Time, from addr.Locator, m wire.Message) {
	switch m := m.(type) {
	case *wire.Data:
		answers := func(c *spare) bool { return c.awaited && c.data.Dst == m.Src.ID && c.data.Src.ID == m.Dst }
		c := a.spares.first
		for c != nil && !answers(c) {
			c = c.next
		}
		if c != nil && !m.Old {
			// The two may have crossed, so one that went to a router still waits for its redirect.
			a.sift(func(c *spare) bool {
				c.awaited = c.awaited && !answers(c)
				return !c.awaited && c.router == 0
			})
		}
	case *wire.Hints:
		a.sift(func(c *spare) bool { return a.hinted(now, c, from, m) })
	}
}

// hinted gives a task that there is news of only a little longer to answer. It reports whether the spare is done with.
func (a *Agent) hinted(now time.Time, c *spare, from addr.Locator, m *wire.Hints) bool {
	if !slices.ContainsFunc(m.Hints, func(h wire.Hint) bool { return h.ID == c.data.Dst }) {
		return false
	}
	soon := now.Add(firstPing + a.silence.lag(now))
	// Another router's redirect is for another packet.
	if m.Kind == wire.Redirect && !m.Old && c.router != 0 && c.has(stop{node: from}) {
		c.router, c.due, c.rounds = 0, soon, max(c.rounds, 1)
		return !c.awaited || a.spares.crowded()
	}
	if c.awaited {
		c.due = timer.Earliest(c.due, soon)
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
	a.sift(func(c *spare) bool {
		if c.due.IsZero() || c.due.After(now) {
			return false
		}
		before := c.len
		if c.router != 0 {
			a.hedge(now, c)
		}
		if c.awaited && c.rounds > 0 {
			a.relaunch(now, c)
		}
		c.due, c.rounds = a.verdictAt(now), c.rounds+1
		return c.rounds == maxRounds || c.len == before && (c.router == 0 || a.spares.crowded())
	})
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
