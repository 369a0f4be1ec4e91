package agent

import (
	"maps"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

// A node that was sent something is pinged if it stays quiet, and counts as silent when two pings have
// gone unanswered too. Nothing is probed while nothing is being sent to it.
const (
	firstPing = 50 * time.Millisecond // longer than a stream's delayed acknowledgement
	nextPing  = 25 * time.Millisecond
	pings     = 2

	// verdictAfter is when a node that has not answered has been found silent.
	verdictAfter = firstPing + pings*nextPing + 10*time.Millisecond

	// trustFor is how long a node that has spoken is not watched. Without it, each last acknowledgement
	// of an exchange would cost a ping.
	trustFor = 100 * time.Millisecond

	// The least time between pings to a silent node doubles, or a whole fleet would ping routers that are only
	// slow until they are dead. It stays under the longest gap between a stream's retransmissions.
	retrySilent, maxRetrySilent = 100 * time.Millisecond, 800 * time.Millisecond

	// Late answers to pings stretch every wait by up to maxLag, which halves each lagHalfLife. In an
	// overloaded fleet, false verdicts would otherwise multiply the packets and keep it overloaded. Even
	// stretched, a verdict comes before a stream's second retransmission, at 600 ms.
	maxLag      = 120 * time.Millisecond
	lagHalfLife = time.Second

	// sweepEvery is the least time between walks of the cache for a silent node's tasks. A walk only saves
	// them a trip through a router, and an overloaded fleet finds nodes silent all the time.
	sweepEvery = 10 * time.Second

	maxWatches = 4096
)

var ping, pong = &wire.Ping{}, &wire.Ping{Reply: true}

// silence finds the hosts and routers that have stopped answering. A dead one sends no hints.
type silence struct {
	recent  [64]sighting // by hash; a collision costs at most a ping
	watches map[addr.Locator]*watch
	silent  int
	free    []*watch
	lateBy  time.Duration // the latest of the recent answers
	lateAt  time.Time
	swept   time.Time
}

type sighting struct {
	node addr.Locator
	at   time.Time
}

type watch struct {
	node          addr.Locator
	timer         timer.Timer
	began         time.Time
	pings         int
	silent        bool
	first, pinged time.Time     // of its pings
	retry         time.Duration // while silent
	stranded      bool          // it has said that it forwards without answering
	owed          time.Time     // the first ping since then
	spares        queue         // of the packets sent straight to it
}

// lag returns how late answers have been of late.
func (s *silence) lag(now time.Time) time.Duration {
	if s.lateBy == 0 {
		return 0
	}
	return s.lateBy >> uint(max(now.Sub(s.lateAt), 0)/lagHalfLife)
}

func (a *Agent) verdictAt(now time.Time) time.Time {
	return now.Add(verdictAfter + (pings+1)*a.silence.lag(now))
}

func (s *silence) sighting(node addr.Locator) *sighting {
	return &s.recent[addr.Mix(0, uint64(node))%uint64(len(s.recent))]
}

// meet remembers a host as an acquaintance, and no more: it may not hear this one.
func (s *silence) meet(host addr.Locator) {
	if last := s.sighting(host); last.node != host {
		*last = sighting{node: host}
	}
}

// send sends a message that shows its receiver to be dead if nothing comes back, and returns the watch, if any.
func (a *Agent) send(now time.Time, to addr.Locator, m wire.Message) *watch {
	if data, ok := m.(*wire.Data); ok {
		a.sendData(to, data, 0)
	} else {
		a.cfg.Sender.Send(to, m)
	}
	s := &a.silence
	if last := s.sighting(to); to == a.cfg.Self || last.node == to && now.Sub(last.at) < trustFor {
		return nil
	}
	return a.watch(now, to)
}

// sendData sends a packet to a host with some more flags, and leaves it as it was.
func (a *Agent) sendData(to addr.Locator, m *wire.Data, more wire.Flags) {
	if !a.silence.answering(to) {
		more |= wire.FlagUnheard
	}
	flags := m.Flags
	m.Flags |= more
	a.cfg.Sender.Send(to, m)
	m.Flags = flags
}

// watch returns a node's watch, which it starts if there is none. It returns nil if there are too many.
func (a *Agent) watch(now time.Time, to addr.Locator) *watch {
	s := &a.silence
	if w := s.watches[to]; w != nil || len(s.watches)-s.silent >= maxWatches {
		return w
	}
	if len(s.free) == 0 {
		w := new(watch)
		w.timer.Fire = func(now time.Time) { a.probe(now, w) }
		s.free = append(s.free, w)
	}
	w := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	w.node, w.began, w.pings, w.silent, w.stranded = to, now, 0, false, false
	s.watches[to] = w
	a.timers.Set(&w.timer, now.Add(firstPing+s.lag(now)))
	return w
}

// showsReach reports whether a message is a sign that its sender lives and hears this host. A router that does
// not hear it still sends bulletins, and forwards other hosts' packets here.
func (a *Agent) showsReach(from addr.Locator, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Data:
		return !m.Old && m.Flags&(wire.FlagRouted|wire.FlagUnheard) == 0
	case *wire.Handoff: // a source repeats its requests most when it cannot hear the answers
		return !m.Old && m.Step != wire.StepPrepare && m.Step != wire.StepChunk && m.Step != wire.StepRelease
	case *wire.Ping:
		return !m.Old && m.Reply
	case *wire.Hints:
		// One that was delayed would bring a dead router back into use, and a live one will answer the ping.
		// Leads come from stranded routers too.
		w := a.silence.watches[from]
		return !m.Old && m.Kind < wire.Lead && (w == nil || w.pings == 0)
	default:
		return false
	}
}

func (a *Agent) heard(now time.Time, from addr.Locator) {
	s := &a.silence
	*s.sighting(from) = sighting{from, now}
	if w := s.watches[from]; w != nil {
		if w.silent {
			s.silent--
		}
		// An answer after a second or more is a node's return, and says nothing of the load.
		if late := now.Sub(w.first); w.pings > 0 && late < time.Second && min(late, maxLag) >= s.lag(now) {
			s.lateBy, s.lateAt = min(late, maxLag), now
		}
		a.takeSpares(w, func(*spare) bool { return false }, now)
		a.timers.Stop(&w.timer)
		delete(s.watches, from)
		s.free = append(s.free, w)
	}
}

func (a *Agent) probe(now time.Time, w *watch) {
	if w.pings < pings {
		if w.pings++; w.pings == 1 {
			w.first = now
		}
		a.ping(now, w)
		a.timers.Set(&w.timer, now.Add(nextPing+a.silence.lag(now)))
		return
	}
	s := &a.silence
	if s.silent == maxWatches {
		maps.DeleteFunc(s.watches, func(_ addr.Locator, w *watch) bool { return w.silent })
		s.silent = 0
	}
	w.silent, w.retry = true, retrySilent
	s.silent++
	a.stats.Silences++
	a.takeSpares(w, func(*spare) bool { return true }, now)
	if now.Sub(s.swept) < sweepEvery {
		return
	}
	s.swept, a.lookups.askedAt = now, now
	for e := range a.cache.All() {
		if e.Locator == w.node {
			a.ask(e.ID)
		}
	}
}

func (a *Agent) ping(now time.Time, w *watch) {
	if w.pinged = now; w.owed.IsZero() {
		w.owed = now
	}
	a.cfg.Sender.Send(w.node, ping)
}

// standing is how good a node is to send to.
type standing int

const (
	silent   standing = iota
	stranded          // a router that cannot catch up: it forwards, and answers only pings
	slow              // it has been quiet for many round trips, and there is no verdict yet
	live
)

// standing also pings a router that is silent or stranded, if it is time.
func (a *Agent) standing(now time.Time, router addr.Locator) standing {
	w := a.silence.watches[router]
	switch {
	case w == nil || !w.silent && now.Sub(w.began) < hedgeAfter+a.silence.lag(now):
		return live
	case !w.silent:
		return slow
	}
	a.pingAgain(now, router)
	if w.stranded && (w.owed.IsZero() || now.Before(a.verdictAt(w.owed))) {
		return stranded
	}
	return silent
}

// pingAgain pings a silent node that is still wanted, now and then, and reports whether it did.
func (a *Agent) pingAgain(now time.Time, node addr.Locator) bool {
	w := a.silence.watches[node]
	if w == nil || !w.silent || now.Sub(w.pinged) < w.retry {
		return false
	}
	w.retry = min(2*w.retry, maxRetrySilent)
	a.ping(now, w)
	return true
}

func (s *silence) answering(node addr.Locator) bool {
	if s.silent == 0 {
		return true
	}
	w := s.watches[node]
	return w == nil || !w.silent
}

// noteStranded leaves a router's watch in place, so that it stays a last resort.
func (s *silence) noteStranded(router addr.Locator) {
	if w := s.watches[router]; w != nil {
		w.stranded, w.owed = true, time.Time{}
	}
}
