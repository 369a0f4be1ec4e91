package driver

import (
	"math"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/presence"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

const (
	// A host that owes an answer is asked again after firstRetry, doubling up to moveRetry while it
	// has an open move and up to idleRetry otherwise.
	firstRetry = 20 * time.Millisecond
	moveRetry  = 200 * time.Millisecond
	idleRetry  = 800 * time.Millisecond
	// A host is suspect once it has not answered for hostSilence, and for a while after it has
	// spoiled a move. That only steers placement; it never decides a move.
	hostSilence = 250 * time.Millisecond

	// burst datagrams go to one host before it must answer.
	burst = 8
	// paceDatagrams go out in each paceInterval at most, so that the answers to a bulk creation on
	// 40,000 hosts do not overrun the leader's socket. A leader that comes back late to a backlog makes up for
	// paceCatchUp of them, or the busier it was the less it would send.
	paceDatagrams = 128
	paceInterval  = time.Millisecond
	paceCatchUp   = 8
	// recordEvery bounds the orders that a host which never pauses leaves in the state.
	recordEvery = 1024
)

// courier delivers orders. It has a link only to hosts that owe it an answer, or lately did.
type courier struct {
	links  linkTable
	ready  []*link // with something to send, in turn
	unsent bool    // ready has grown since deliver ran
	budget int     // datagrams left until refill
	refill time.Time
	paced  timer.Timer
	orders wire.Orders                   // reused
	relays map[addr.Locator]addr.Locator // for each host whose last report came by way of another node, that node

	backlogged bool      // deliver ran out of budget
	silentAt   time.Time // when a host was last found silent
}

// A linkTable is indexed by host. Hosts are numbered in turn, and a large map misses the cache at each report.
type linkTable []*link

func (t linkTable) of(id state.HostID) *link {
	if int(id) >= len(t) {
		return nil
	}
	return t[id]
}

func (t *linkTable) put(id state.HostID, k *link) {
	if missing := int(id) + 1 - len(*t); missing > 0 {
		*t = append(*t, make(linkTable, missing)...)
	}
	(*t)[id] = k
}

// A link is the leader's exchange with one incarnation of a host.
type link struct {
	host        *state.Host
	incarnation uint64
	acked, sent uint64 // order numbers
	isReady     bool
	probe       bool // send even if there is no order to send
	timer       timer.Timer
	wait        time.Duration
	waiting     []waiter

	asked       time.Time // when the oldest unanswered datagram left; zero if there is none
	tries       int       // how often it has been asked since
	silent      bool
	unreachable bool
	search      relaySearch
	rechecked   time.Time
	shunned     time.Time // until
	recording   bool      // a Progress is on its way through the log

	heard, heardDirectly time.Time
	quiet                time.Duration // as reported then
}

func (k *link) current() bool { return !k.host.Off && k.host.Incarnation == k.incarnation }

// link returns the link to a host that is not off.
func (l *leader) link(now time.Time, h *state.Host) *link {
	k := l.links.of(h.ID)
	if k != nil && k.current() {
		return k
	} else if k != nil {
		l.unlink(now, k)
	}
	k = &link{host: h, incarnation: h.Incarnation, acked: h.Acked, sent: h.Acked, wait: l.patience(), silent: h.Suspect, unreachable: h.Unreachable}
	k.timer.Fire = func(now time.Time) { l.review(now, k) }
	l.timers.Set(&k.timer, now.Add(k.wait))
	l.links.put(h.ID, k)
	return k
}

func (l *leader) unlink(now time.Time, k *link) {
	l.confirm(now, k, math.MaxUint64)
	l.timers.Stop(&k.timer)
	l.links.put(k.host.ID, nil)
}

// ordered handles a host that has new orders or a new incarnation.
func (l *leader) ordered(now time.Time, h *state.Host) {
	if k := l.links.of(h.ID); k != nil && !k.current() {
		l.unlink(now, k)
	}
	if h.LastOrder() == h.Acked {
		return
	}
	k := l.link(now, h)
	if k.silent {
		k.sent = k.acked        // what went before is likely lost, and the host ignores orders past a gap
		if len(h.Moves()) > 0 { // or one lost datagram would outlast the source's patience
			k.wait = min(k.wait, moveRetry)
		}
	} else {
		k.wait = l.patience()
	}
	l.schedule(k)
}

// contact gets a Report from a host.
func (l *leader) contact(now time.Time, h *state.Host) {
	if !h.Off {
		k := l.link(now, h)
		k.probe = true
		l.schedule(k)
	}
}

func (l *leader) schedule(k *link) {
	if !k.isReady {
		k.isReady, l.unsent = true, true
		l.ready = append(l.ready, k)
	}
}

func (l *leader) deliver(now time.Time) {
	l.unsent = false
	if !now.Before(l.refill) {
		intervals := 1
		if l.backlogged {
			intervals = min(1+int(now.Sub(l.refill)/paceInterval), paceCatchUp)
		}
		l.budget, l.refill = intervals*paceDatagrams, now.Add(paceInterval)
	}
	l.backlogged = false
	for len(l.ready) > 0 {
		if l.budget <= 0 {
			l.backlogged = true
			l.wakeAt(&l.paced, l.refill)
			return
		}
		k := l.ready[0]
		l.ready[0], l.ready, k.isReady = nil, l.ready[1:], false
		if l.links.of(k.host.ID) == k && k.current() {
			l.send(now, k)
		}
	}
}

// window is how many orders a host may have been sent and not have answered.
const window = 256

func (l *leader) send(now time.Time, k *link) {
	h, m := k.host, &l.orders
	k.acked = max(k.acked, h.Acked) // an earlier leader's Progress never outruns the host
	k.sent = max(k.sent, k.acked)
	token := max(l.m.Revision(), h.Acked) // a host that was counted late may have had a base above the revision
	for n := 0; n < burst && (k.probe || h.Uncounted == 0 && k.sent < min(h.LastOrder(), k.acked+window)); n++ {
		*m = wire.Orders{Incarnation: k.incarnation, Token: token, First: k.sent + 1, NoGap: k.sent == k.acked && h.Uncounted == 0, Orders: m.Orders[:0]}
		m.Version, m.Bandwidth = l.version(), l.bandwidth(now, h)
		if c := l.claims[h.ID]; c != nil {
			m.Challenge = c.challenge
		}
		room := wire.OrdersRoom
		for o := range h.OrdersAfter(k.sent) {
			if room -= o.Size(); room < 0 || h.Uncounted != 0 { // an order would change the account that it is giving
				break
			}
			m.Orders = append(m.Orders, o)
		}
		l.sendToHost(h.Locator, m)
		if n == 0 {
			l.seekRelay(now, k, m)
		}
		k.sent += uint64(len(m.Orders))
		k.probe = false
		l.budget--
		l.stats.OrderDatagrams++
		if k.asked.IsZero() {
			k.asked = now
		}
		if k.silent {
			l.silentAt = now
			break // one datagram is enough to find out whether it is back
		}
	}
	if k.unreachable { // if only its answers are lost, nothing else would tell it
		l.sender.Send(h.Locator, &wire.Hello{Incarnation: k.incarnation, Verdict: wire.Unheard})
	}
	if k.search.left > 0 {
		l.searchOn(now, k, *m)
	}
	k.tries++
	l.timers.Advance(&k.timer, now.Add(l.jitter(k.wait)))
}

// heard handles the part of a report that is about the link itself.
func (l *leader) heard(now time.Time, k *link, r *wire.Report) {
	h := k.host
	k.heard, k.quiet, k.asked, k.silent = now, r.Quiet, time.Time{}, false
	k.tries, k.unreachable, k.search = 0, false, relaySearch{}
	l.gatewayAnswered(now, h.Locator)
	if h.Unreachable {
		k.wait = firstRetry
		l.timers.Advance(&k.timer, now) // to record that it is back
	}
	if r.Applied <= k.acked {
		return
	}
	k.acked, k.wait = min(r.Applied, h.LastOrder()), l.patience()
	l.timers.Set(&k.timer, now.Add(l.jitter(k.wait)))
	l.confirm(now, k, k.acked)
	if max(k.sent, k.acked) < h.LastOrder() {
		l.schedule(k)
	}
	if k.acked >= h.Acked+recordEvery {
		l.record(now, k)
	}
}

// review runs when a link has been still for a while. It asks again for whatever the host owes, and
// drops the link once there is nothing left to ask or to record.
func (l *leader) review(now time.Time, k *link) {
	h := k.host
	if !k.current() {
		l.unlink(now, k)
		return
	}
	if !k.asked.IsZero() && now.Sub(k.asked) >= hostSilence {
		k.silent, l.silentAt = true, now
		l.confirm(now, k, math.MaxUint64)
	}
	k.unreachable = k.unreachable || l.silentFor(now, k, unreachableAfter)
	// An open move has an order still to come, and one record will do for both.
	if len(h.Moves()) == 0 || k.suspect(now) != h.Suspect || k.unreachable != h.Unreachable {
		l.record(now, k)
	}
	limit := idleRetry
	switch {
	case len(h.Moves()) > 0:
		limit = moveRetry
	case k.acked == h.LastOrder() && !k.asked.IsZero(): // so a dead host comes to cost what a live one does
		limit = min(max(now.Sub(k.asked)/8, idleRetry), presence.RollCall)
	}
	k.wait = min(2*k.wait, limit)
	switch {
	case k.isReady: // still waiting for its turn, so nothing is overdue
	case k.acked < h.LastOrder() || slices.ContainsFunc(h.Moves(), l.undecided) || k.silent || !k.asked.IsZero():
		if k.sent > k.acked {
			l.stats.Resends++
		}
		k.sent = k.acked
		l.contact(now, h)
	case k.recording || k.suspect(now) || h.Suspect:
		l.timers.Set(&k.timer, now.Add(lazyDelay))
	case len(h.Moves()) > 0: // at the gate, until their commits bring orders
		l.timers.Set(&k.timer, now.Add(drainGatePatience))
	default:
		l.unlink(now, k)
	}
}

func (l *leader) reviewSoon(now time.Time, hosts ...state.HostID) {
	for _, id := range hosts {
		if k := l.links.of(id); k != nil {
			l.timers.Advance(&k.timer, now.Add(lazyDelay))
		}
	}
}

// undecided reports whether a move needs a word from its hosts. One that waits at the gate does not.
func (l *leader) undecided(mv *state.Move) bool { return !l.words[mv.ID] }

// patience is how long a host has for its first answer. Asking a fleet again because it is busy would make it busier.
func (l *leader) patience() time.Duration {
	usual, measured := l.scheduler.Usual()
	if l.now.Sub(measured) >= idleRetry {
		return firstRetry
	}
	return min(max(firstRetry, 2*usual), moveRetry)
}

func (k *link) suspect(now time.Time) bool { return k.silent || now.Before(k.shunned) }

// record brings the state up to date with what the link knows.
func (l *leader) record(now time.Time, k *link) {
	h := k.host
	op := &state.Progress{Host: h.ID, Incarnation: k.incarnation, Applied: k.acked, Suspect: k.suspect(now), Unreachable: k.unreachable}
	done := func(time.Time, state.Outcome, error) { k.recording = false }
	switch {
	case k.recording:
	case op.Suspect != h.Suspect || op.Unreachable != h.Unreachable:
		k.recording = true
		l.propose(op, done)
	case op.Applied > h.Acked:
		k.recording = true
		l.proposeBy(now.Add(lazyDelay), op, done)
	}
}
