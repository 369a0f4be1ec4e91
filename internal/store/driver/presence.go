package driver

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/presence"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

const (
	// The roll call is spread over rollSlots beats. A replica that fell behind makes up for rollCatchUp at most.
	rollSlots   = int(presence.RollCall / beatInterval)
	rollCatchUp = 4
	// rollRetry is the first wait of a call that nothing depends on. One lost datagram then makes no host suspect.
	rollRetry = 100 * time.Millisecond
	// A host is unreachable once it has left unreachableTries datagrams unanswered, over unreachableAfter.
	unreachableAfter = 1500 * time.Millisecond
	unreachableTries = 4
	// witnesses are the hosts that a replica asks when no router answers.
	witnesses = 3

	// An incarnation that is given up is told so after firstFence, doubling up to lastFence, until it would have
	// begun to ask by itself. Past maxFences at once, it is told only once.
	firstFence, lastFence = 50 * time.Millisecond, time.Second
	maxFences             = 4096

	// A request that names an unreachable host waits recheckWait for it to answer, at most once in recheckEvery.
	recheckWait, recheckEvery = 50 * time.Millisecond, 3 * time.Second

	forgetEvery = 30 * time.Second
)

// roll is the leader's check on hosts that it has no other business with.
type roll struct {
	began    time.Time
	slot     int // counts those that have been called
	fencing  map[state.FencedIncarnation]bool
	forgetAt time.Time
	releases releases
	// questions are those whose read has ended.
	questions []question
}

// probe runs at each beat of a replica that serves.
func (d *Driver) probe(now time.Time) {
	if l := d.leader; l != nil && l.recovery == nil {
		l.callRoll(now)
		l.tellVersion(now)
		l.forgetHosts(now)
	}
	if !d.prober.Due(now) {
		return
	}
	peers := slices.Concat(d.log.Members(), d.m.Feed().Routers())
	d.fleetMissed++
	if len(d.m.Feed().Routers()) == 0 {
		d.fleetMissed = 0
	}
	if hosts := d.m.Feed().Hosts(); d.doubtful() && len(hosts) > 0 {
		for range witnesses {
			peers = append(peers, hosts[d.rand.IntN(len(hosts))])
		}
	}
	d.prober.Ask(now, d.sender, slices.DeleteFunc(peers, func(l addr.Locator) bool { return l == d.self }))
}

// doubtful reports whether a host's silence may be this replica's fault, or the whole store's.
func (d *Driver) doubtful() bool { return d.prober.Doubtful() || d.fleetMissed > 1 }

// Isolated reports whether no node has answered this replica's datagrams for 2 s. They may all be down.
func (d *Driver) Isolated() bool { return d.state.Serving && d.prober.Isolated() }

func (d *Driver) hello(now time.Time, from addr.Locator, m *wire.Hello) {
	if m.Verdict != 0 {
		d.prober.Answered(from, m)
		if l := d.leader; l != nil {
			l.hearServersRelease(now, from, m)
		}
		if !m.Old && !slices.Contains(d.log.Members(), from) {
			d.fleetMissed = 0
		}
		return
	}
	if l := d.leader; l != nil && m.Nonce != 0 && !m.Old {
		l.answerAfterRead(now, question{from, wire.Hello{Incarnation: m.Incarnation, Nonce: m.Nonce}})
	}
	d.answerHello(now, from, m, 0)
}

// A question is a host's Hello that needs a verdict which is not stale.
type question struct {
	from  addr.Locator
	hello wire.Hello
}

// answerAfterRead has Tick answer a question once this replica is known to have every commit from before it.
func (l *leader) answerAfterRead(now time.Time, q question) {
	l.log.Read(now, func(now time.Time, err error) {
		if err != nil {
			return // the host asks again
		}
		l.Confirm(now, func(_ time.Time, err error) {
			if err == nil {
				l.questions = append(l.questions, q)
			}
		})
	})
}

func (l *leader) answerQuestions(now time.Time) {
	for _, q := range l.questions {
		if h := l.m.HostAt(q.from); h == nil || !l.mayHaveGivenUpCopy(h) { // or the host asks again
			l.answerHello(now, q.from, &q.hello, q.hello.Nonce)
		}
	}
	l.questions = nil
}

// mayHaveGivenUpCopy reports whether a host that is listed may still hold a copy which lost history has replaced.
// Only the hosts' accounts show that, and the host learns it from an order.
func (l *leader) mayHaveGivenUpCopy(h *state.Host) bool {
	if len(l.m.Uncounted()) > 0 {
		return true
	}
	obeyed := h.Acked
	if k := l.links.of(h.ID); k != nil && k.current() {
		obeyed = max(obeyed, k.acked)
	}
	for o := range h.OrdersAfter(obeyed) {
		if o.Op == wire.OpDrop {
			return true
		}
	}
	return false
}

// answerHello says what this replica's state has of the caller. The nonce is zero if that state may be stale.
func (d *Driver) answerHello(now time.Time, from addr.Locator, m *wire.Hello, nonce uint64) {
	reply := wire.Hello{Incarnation: m.Incarnation, Verdict: wire.NoVerdict, Supports: version.Latest, Nonce: nonce}
	switch h := d.m.HostAt(from); {
	case m.Incarnation != 0 && d.m.Rewound() && !d.state.Leading && d.state.Leader != 0:
		return // so the host asks them all, and the leader hears of it
	case m.Incarnation == 0 || !d.state.Serving || d.m.Rewound():
	case d.m.Feed().MissedHost(from, m.Incarnation):
		if l := d.leader; l != nil && !m.Old {
			l.seek(from, m.Incarnation)
		} else if d.state.Leader != 0 {
			return // likewise
		}
	case d.givenUp(from, m.Incarnation):
		d.stats.Fenced++
		d.sender.Send(from, wire.Fence(m.Incarnation, d.m.Feed().Revision()))
		return
	case h == nil || h.Incarnation != m.Incarnation || d.state.Leader == 0 && !d.state.Leading:
	case h.Unreachable:
		reply.Verdict = wire.Unheard
		if l := d.leader; l != nil && l.recovery == nil && !m.Old {
			l.contact(now, h)
		}
	default:
		reply.Verdict = wire.Listed
	}
	if reply.Verdict != wire.NoVerdict {
		reply.Revision, reply.Routers = d.m.Feed().Revision(), d.m.Feed().Routers()
	}
	d.sender.Send(from, &reply)
}

// givenUp reports whether an incarnation is gone for good. An incarnation is the revision of its registration, so
// one above this replica's is merely newer than it knows.
func (d *Driver) givenUp(at addr.Locator, incarnation uint64) bool {
	h := d.m.HostAt(at)
	return incarnation <= d.m.Revision() && !d.m.Feed().MissedHost(at, incarnation) && (h == nil || h.Incarnation != incarnation && h.Uncounted == 0)
}

// callRoll probes the hosts whose turn has come. It fences those that are off, since one with no tasks sets no timer
// by which to ask.
func (l *leader) callRoll(now time.Time) {
	due, hosts := int(now.Sub(l.began)/beatInterval), l.m.Hosts()
	for l.slot = max(l.slot, due-rollCatchUp); l.slot < due; l.slot++ {
		for _, abandoned := range l.m.Abandoned(l.slot / rollSlots) {
			for i := l.slot % rollSlots; i < len(abandoned); i += rollSlots {
				l.fenceUnderEveryKey(abandoned[i])
			}
		}
		for i := l.slot % rollSlots; i < len(hosts); i += rollSlots {
			switch h := hosts[i]; {
			case h.Retired:
			case h.Off:
				l.fence(h.Fenced)
			default:
				l.check(now, h)
			}
		}
	}
}

// check probes a host that is not off, unless it owes an answer already.
func (l *leader) check(now time.Time, h *state.Host) {
	k := l.links.of(h.ID)
	if k == nil || !k.current() {
		k = l.link(now, h)
		k.wait = rollRetry
		l.timers.Set(&k.timer, now.Add(rollRetry))
	}
	if k.asked.IsZero() {
		l.contact(now, h)
	}
}

// silentFor reports whether the host has been asked in vain for so long, while this replica's datagrams pass.
func (l *leader) silentFor(now time.Time, k *link, d time.Duration) bool {
	return !k.asked.IsZero() && now.Sub(k.asked) >= d && k.tries >= unreachableTries && !l.doubtful()
}

// askNamed asks the unreachable hosts that a request names whether they are back, since the last probe may be seconds
// old. Until they have had time to answer, it returns false and a refusal, and the caller asks again.
func (l *leader) askNamed(now time.Time, op state.Op) (refusal state.Outcome, decided bool) {
	if l.m.Counts().UnreachableHosts == 0 {
		return refusal, true
	}
	var names []string
	switch op := op.(type) {
	case *state.Begin:
		names = append(names, op.To)
	case *state.Restart:
		names = append(names, op.Host)
	case *state.Create:
		for _, g := range op.Groups {
			names = append(names, g.Host)
		}
	}
	for _, name := range names {
		h := l.m.HostNamed(name)
		if h == nil || !h.Unreachable {
			continue
		}
		k := l.link(now, h)
		if now.Sub(k.rechecked) >= recheckEvery {
			k.rechecked = now
			l.contact(now, h)
		}
		if now.Sub(k.rechecked) < recheckWait || !k.unreachable {
			refusal = state.Refusal(state.Overloaded, "host %q is unreachable, and the store is finding out whether it is back", name)
		}
	}
	return refusal, refusal.Status == 0
}

// changed handles a host that may have a new incarnation, or none.
func (l *leader) changed(now time.Time, h *state.Host) {
	if c := l.claims[h.ID]; c != nil && (h.Off || h.Incarnation != c.incarnation) {
		delete(l.claims, h.ID)
	}
	if h.Uncounted != 0 && l.rejoining[h.Locator] == nil {
		l.awaitHost(now, h)
	}
	if !h.Off && h.LastOrder() == 0 {
		l.check(now, h)
	}
	if !l.fencing[h.Fenced] && l.fence(h.Fenced) {
		l.keepFencing(now, h.Fenced, firstFence)
	}
}

// inheritFence takes over from the last leader, which may have given the incarnation up only just now.
func (l *leader) inheritFence(now time.Time, h *state.Host) {
	if !h.Retired && h.Fenced != (state.FencedIncarnation{}) {
		l.keepFencing(now, h.Fenced, lastFence/2+time.Duration(l.rand.Int64N(int64(lastFence/2))))
	}
}

func (l *leader) keepFencing(now time.Time, g state.FencedIncarnation, wait time.Duration) {
	if len(l.fencing) >= maxFences {
		return
	}
	l.fencing[g] = true
	again, end := new(timer.Timer), now.Add(presence.Overdue)
	again.Fire = func(now time.Time) {
		if !l.fence(g) || now.After(end) {
			delete(l.fencing, g)
			return
		}
		wait = min(2*wait, lastFence)
		l.timers.Set(again, now.Add(l.jitter(wait)))
	}
	l.timers.Set(again, now.Add(wait))
}

// fence stops an incarnation that was given up, and reports whether it can still have its socket.
func (l *leader) fence(g state.FencedIncarnation) bool {
	if g == (state.FencedIncarnation{}) || l.m.HostAt(g.Locator) != nil {
		return false
	}
	l.sender.Send(g.Locator, wire.Fence(g.Incarnation, l.m.Feed().Revision()))
	return true
}

// fenceUnderEveryKey reaches an incarnation that has missed the replacement of the datagram key, and knows no node to ask.
func (l *leader) fenceUnderEveryKey(g state.FencedIncarnation) {
	if l.fence(g) && l.sendRetired != nil {
		l.sendRetired(g.Locator, wire.Fence(g.Incarnation, l.m.Feed().Revision()))
	}
}

// Fence returns the message that stops an incarnation, or nil unless the store has given it up.
func (d *Driver) Fence(at addr.Locator, incarnation uint64) *wire.Orders {
	if !d.state.Serving || d.m.Rewound() || !d.givenUp(at, incarnation) {
		return nil
	}
	return wire.Fence(incarnation, d.m.Feed().Revision())
}

// forgetHosts also keeps the machine's clock running for as long as a retired host waits on it.
func (l *leader) forgetHosts(now time.Time) {
	if l.m.RetiredHosts() == 0 || l.forgetAt.IsZero() {
		l.forgetAt = now.Add(forgetEvery)
	} else if now.After(l.forgetAt) {
		l.forgetAt = now.Add(forgetEvery)
		l.propose(&state.ForgetHosts{}, func(time.Time, state.Outcome, error) {})
	}
}
