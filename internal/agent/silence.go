package agent

import (
	"cmp"
	"maps"
	"slices"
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

	// trustFor is how long a node that has spoken is not watched. Without it, each last acknowledgement
	// of an exchange would cost a ping.
	trustFor = 100 * time.Millisecond

	// The least time between pings to a silent node doubles, or a whole fleet would ping routers that are only
	// slow until they are dead. It stays under the longest gap between a stream's retransmissions.
	retrySilent, maxRetrySilent = 100 * time.Millisecond, 800 * time.Millisecond

	// trustStranded spans the longest gap between a stream's retransmissions, each of which renews it.
	trustStranded = 2 * time.Second

	// Late answers to pings stretch every wait by up to maxLag, which halves each lagHalfLife. In an
	// overloaded fleet, false verdicts would otherwise multiply the packets and keep it overloaded. Even
	// stretched, a verdict comes before a stream's second retransmission, at 600 ms.
	maxLag      = 120 * time.Millisecond
	lagHalfLife = time.Second

	// sweepEvery is the least time between walks of the cache for a silent node's tasks. A walk only saves
	// them a trip through a router, and an overloaded fleet finds nodes silent all the time.
	sweepEvery = 10 * time.Second

	// When a router is found silent, the next rollCallSize are pinged, at most once in rollCallFor, and for that
	// long those that answered are preferred. No verdict follows from it, so it cannot feed an overload.
	rollCallSize = 4
	rollCallFor  = time.Second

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

	challenged sighting

	called  time.Time      // the last roll call
	present []addr.Locator // the routers that have answered it
}

type sighting struct {
	node addr.Locator
	at   time.Time
}

type watch struct {
	node          addr.Locator
	timer         timer.Timer
	pings         int
	silent        bool
	first, pinged time.Time     // of its pings
	retry         time.Duration // while silent
	stranded      time.Time     // when it last said that it forwards without answering
}

// lag returns how late answers have been of late.
func (s *silence) lag(now time.Time) time.Duration {
	if s.lateBy == 0 {
		return 0
	}
	return s.lateBy >> uint(max(now.Sub(s.lateAt), 0)/lagHalfLife)
}

func (s *silence) sighting(node addr.Locator) *sighting {
	return &s.recent[addr.Mix(0, uint64(node))%uint64(len(s.recent))]
}

// send sends a message that shows its receiver to be dead if nothing comes back.
func (a *Agent) send(now time.Time, to addr.Locator, m wire.Message) {
	a.cfg.Sender.Send(to, m)
	s := &a.silence
	if last := s.sighting(to); to == a.cfg.Self || last.node == to && now.Sub(last.at) < trustFor {
		return
	}
	a.watch(now, to)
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
	w.node, w.pings, w.silent, w.stranded = to, 0, false, time.Time{}
	s.watches[to] = w
	a.timers.Set(&w.timer, now.Add(firstPing+s.lag(now)))
	return w
}

// challenge pings a router that has left a packet unconfirmed, and yet is not silent. It may have died just after it spoke.
func (a *Agent) challenge(now time.Time, router addr.Locator) {
	last := &a.silence.challenged
	if last.node == router && now.Sub(last.at) < trustFor {
		return
	}
	*last = sighting{router, now}
	if w := a.watch(now, router); w != nil && w.pings == 0 {
		a.probe(now, w)
	}
}

// showsReach reports whether a message is a sign that its sender lives and hears this host. A router that does
// not hear it still sends bulletins, and forwards other hosts' packets here.
func (a *Agent) showsReach(from addr.Locator, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Data:
		return !m.Old && m.Flags&wire.FlagRouted == 0
	case *wire.Handoff:
		return !m.Old
	case *wire.Ping:
		return !m.Old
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
		w.pinged = now
		a.cfg.Sender.Send(w.node, ping)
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
	a.callRoll(now, w.node)
	if now.Sub(s.swept) < sweepEvery {
		return
	}
	s.swept = now
	for e := range a.cache.All() {
		if e.Locator == w.node {
			a.ask(e.ID)
		}
	}
}

// callRoll looks for a live router. Routers often die together, and finding that out one verdict at a time
// would take longer than a stream that has backed off can spare.
func (a *Agent) callRoll(now time.Time, silent addr.Locator) {
	s, first := &a.silence, slices.Index(a.routers, silent)
	if first < 0 || now.Sub(s.called) < rollCallFor {
		return
	}
	s.called, s.present = now, s.present[:0]
	for i := range min(rollCallSize, len(a.routers)-1) {
		a.cfg.Sender.Send(a.routers[(first+1+i)%len(a.routers)], ping)
	}
}

func (a *Agent) ponged(now time.Time, from addr.Locator) {
	s := &a.silence
	if now.Sub(s.called) < rollCallFor && slices.Contains(a.routers, from) && !slices.Contains(s.present, from) {
		s.present = append(s.present, from)
	}
}

// answering reports whether a node is worth sending to. If it is not, it is pinged again now and then.
func (a *Agent) answering(now time.Time, node addr.Locator) bool {
	if a.silence.silent == 0 {
		return true
	}
	w := a.silence.watches[node]
	if w == nil || !w.silent {
		return true
	}
	if now.Sub(w.pinged) >= w.retry {
		w.pinged, w.retry = now, min(2*w.retry, maxRetrySilent)
		a.cfg.Sender.Send(node, ping)
	}
	return false
}

// noteStranded leaves a router silent, so that it stays a last resort.
func (s *silence) noteStranded(now time.Time, router addr.Locator) {
	if w := s.watches[router]; w != nil {
		w.stranded = now
	}
}

func (s *silence) isStranded(now time.Time, router addr.Locator) bool {
	w := s.watches[router]
	return w != nil && now.Sub(w.stranded) < trustStranded
}

// owesPong reports whether a stranded router has left its latest ping unanswered.
func (s *silence) owesPong(router addr.Locator) bool {
	w := s.watches[router]
	return w != nil && w.stranded.Before(w.pinged)
}

func (s *silence) justPinged(now time.Time, node addr.Locator) bool {
	w := s.watches[node]
	return w != nil && w.silent && w.pinged.Equal(now)
}

func (a *Agent) setRouters(routers []addr.Locator) {
	a.saved.due = true
	a.routers = slices.SortedFunc(slices.Values(routers), func(x, y addr.Locator) int {
		return cmp.Compare(addr.Affinity(a.cfg.Self, y), addr.Affinity(a.cfg.Self, x))
	})
}

// router returns this host's best router that answers. If none does, it returns any, or zero.
func (a *Agent) router(now time.Time) (router addr.Locator, live bool) { return a.routerFrom(now, 0) }

// routerFrom is router, starting some way down the ranking.
func (a *Agent) routerFrom(now time.Time, skip int) (router addr.Locator, live bool) {
	if len(a.routers) == 0 {
		return 0, false
	}
	choosy := len(a.silence.present) > 0 && now.Sub(a.silence.called) < rollCallFor
	for i := range a.routers {
		r := a.routers[(skip+i)%len(a.routers)]
		if !a.answering(now, r) {
			continue
		}
		if !choosy || slices.Contains(a.silence.present, r) {
			return r, true
		}
		router = cmp.Or(router, r)
	}
	if router != 0 {
		return router, true
	}
	// A router that cannot catch up still forwards. Any other may be dead.
	for i := range a.routers {
		if r := a.routers[(skip+i)%len(a.routers)]; a.silence.isStranded(now, r) {
			return r, false
		}
	}
	return a.routers[a.cfg.Rand.IntN(len(a.routers))], false
}
