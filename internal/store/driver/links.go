package driver

import (
	"math"
	"time"

	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

const (
	// A host that owes an answer is asked again after firstRetry, doubling up to moveRetry while it
	// has an open move and up to idleRetry otherwise.
	firstRetry = 20 * time.Millisecond
	moveRetry  = 200 * time.Millisecond
	idleRetry  = 800 * time.Millisecond
	// A host is suspect once it has not answered for hostSilence, and for shunTime after a move to
	// it was aborted. That only steers placement; it never decides a move.
	hostSilence = 250 * time.Millisecond
	shunTime    = 2 * time.Second

	// burst datagrams go to one host before it must answer.
	burst = 8
	// paceDatagrams go out in each paceInterval at most, so that the answers to a bulk creation on
	// 40,000 hosts do not overrun the leader's socket.
	paceDatagrams = 128
	paceInterval  = time.Millisecond
	// recordEvery bounds the orders that a host which never pauses leaves in the state.
	recordEvery = 1024
)

// courier delivers orders. It has a link only to hosts that it has business with.
type courier struct {
	links  map[state.HostID]*link
	ready  []*link // with something to send, in turn
	unsent bool    // ready has grown since deliver ran
	budget int     // datagrams left until refill
	refill time.Time
	paced  timer.Timer
	orders wire.Orders // reused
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

	asked     time.Time // when the oldest unanswered datagram left; zero if there is none
	silent    bool
	shunned   time.Time // until
	recording bool      // a Progress is on its way through the log

	heard time.Time
	quiet time.Duration // as reported then
}

func (k *link) current() bool { return !k.host.Off && k.host.Incarnation == k.incarnation }

// link returns the link to a host that is not off.
func (l *leader) link(now time.Time, h *state.Host) *link {
	k := l.links[h.ID]
	if k != nil && k.current() {
		return k
	} else if k != nil {
		l.unlink(now, k)
	}
	k = &link{host: h, incarnation: h.Incarnation, acked: h.Acked, sent: h.Acked, wait: firstRetry, silent: h.Suspect}
	k.timer.Fire = func(now time.Time) { l.review(now, k) }
	l.timers.Set(&k.timer, now.Add(firstRetry))
	l.links[h.ID] = k
	return k
}

func (l *leader) unlink(now time.Time, k *link) {
	l.confirm(now, k, math.MaxUint64)
	l.timers.Stop(&k.timer)
	delete(l.links, k.host.ID)
}

// ordered handles a host that has new orders or a new incarnation.
func (l *leader) ordered(now time.Time, h *state.Host) {
	if k := l.links[h.ID]; k != nil && !k.current() {
		l.unlink(now, k)
	}
	if h.LastOrder() == h.Acked {
		return
	}
	k := l.link(now, h)
	if k.silent {
		k.sent = k.acked // what went before is likely lost, and the host ignores orders past a gap
	} else {
		k.wait = firstRetry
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
		l.budget, l.refill = paceDatagrams, now.Add(paceInterval)
	}
	for len(l.ready) > 0 {
		if l.budget <= 0 {
			l.wakeAt(&l.paced, l.refill)
			return
		}
		k := l.ready[0]
		l.ready[0], l.ready, k.isReady = nil, l.ready[1:], false
		if l.links[k.host.ID] == k && k.current() {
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
	for n := 0; n < burst && (k.probe || k.sent < min(h.LastOrder(), k.acked+window)); n++ {
		*m = wire.Orders{Incarnation: k.incarnation, First: k.sent + 1, Orders: m.Orders[:0]}
		room := wire.OrdersRoom
		for o := range h.OrdersAfter(k.sent) {
			if room -= o.Size(); room < 0 {
				break
			}
			m.Orders = append(m.Orders, o)
		}
		l.sender.Send(h.Locator, m)
		k.sent += uint64(len(m.Orders))
		k.probe = false
		l.budget--
		l.stats.OrderDatagrams++
		if k.asked.IsZero() {
			k.asked = now
		}
		if k.silent {
			break // one datagram is enough to find out whether it is back
		}
	}
	l.timers.Advance(&k.timer, now.Add(l.jitter(k.wait)))
}

// heard handles the part of a report that is about the link itself.
func (l *leader) heard(now time.Time, k *link, r *wire.Report) {
	h := k.host
	k.heard, k.quiet, k.asked, k.silent = now, r.Quiet, time.Time{}, false
	if r.Applied <= k.acked {
		return
	}
	k.acked, k.wait = min(r.Applied, h.LastOrder()), firstRetry
	l.timers.Set(&k.timer, now.Add(l.jitter(firstRetry)))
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
		k.silent = true
		l.confirm(now, k, math.MaxUint64)
	}
	l.record(now, k)
	limit := idleRetry
	if len(h.Moves()) > 0 {
		limit = moveRetry
	}
	k.wait = min(2*k.wait, limit)
	switch {
	case k.isReady: // still waiting for its turn, so nothing is overdue
	case k.acked < h.LastOrder() || len(h.Moves()) > 0 || k.silent:
		if k.sent > k.acked {
			l.stats.Resends++
		}
		k.sent = k.acked
		l.contact(now, h)
	case k.recording || k.suspect(now) || h.Suspect:
		l.timers.Set(&k.timer, now.Add(lazyDelay))
	default:
		l.unlink(now, k)
	}
}

func (k *link) suspect(now time.Time) bool { return k.silent || now.Before(k.shunned) }

// record brings the state up to date with what the link knows.
func (l *leader) record(now time.Time, k *link) {
	h := k.host
	op := &state.Progress{Host: h.ID, Incarnation: k.incarnation, Applied: k.acked, Suspect: k.suspect(now)}
	done := func(time.Time, state.Outcome, error) { k.recording = false }
	switch {
	case k.recording:
	case op.Suspect != h.Suspect:
		k.recording = true
		l.propose(op, done)
	case op.Applied > h.Acked:
		k.recording = true
		l.proposeBy(now.Add(lazyDelay), op, done)
	}
}

// shun steers new tasks away from a host for a while.
func (l *leader) shun(now time.Time, h *state.Host) {
	if !h.Off {
		k := l.link(now, h)
		k.shunned = now.Add(shunTime)
		l.record(now, k)
	}
}
