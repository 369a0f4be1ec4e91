package driver

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/state"
)

const (
	// hostPatience and routerPatience bound how long an answer waits for hosts, and then for routers
	// that are in reach but slow. The outcome is committed either way.
	hostPatience   = 300 * time.Millisecond
	routerPatience = 500 * time.Millisecond
	routerPoll     = 10 * time.Millisecond // how soon an answer notices that a router fell silent
)

// announcer holds back news of a commit until the hosts and routers that act on it have it, so that
// the store may lose its majority the moment a caller is answered and nothing is hidden.
type announcer struct {
	forRouters []*announcement // in the order in which their hosts confirmed them
	fresh      bool            // forRouters has grown since release ran
	poll       timer.Timer
}

type announcement struct {
	revision addr.Revision
	hosts    int // that have yet to confirm it
	timer    timer.Timer
	giveUp   time.Time // on the routers; zero while it waits for hosts
	done     func(now time.Time)
	answer   bool // a caller waits for it
}

// announce calls done, from a later Tick, once the hosts have the orders given to them so far and
// the routers have the revision.
func (l *leader) announce(now time.Time, revision addr.Revision, hosts []state.HostID, done func(now time.Time)) {
	l.await(now, &announcement{revision: revision, done: done, answer: true}, hosts...)
}

func (l *leader) await(now time.Time, a *announcement, hosts ...state.HostID) {
	for _, id := range hosts {
		h := l.m.Host(id)
		if h == nil || h.Off || h.Acked == h.LastOrder() {
			continue
		}
		if k := l.link(now, h); !k.silent && k.acked < h.LastOrder() {
			k.waiting = append(k.waiting, waiter{h.LastOrder(), a})
			a.hosts++
		}
	}
	if a.hosts == 0 {
		l.toRouters(now, a)
		return
	}
	a.timer.Fire = func(now time.Time) {
		l.unconfirmed(a)
		l.toRouters(now, a)
	}
	l.timers.Set(&a.timer, now.Add(hostPatience))
}

// A waiter is an announcement that waits for a host to apply an order.
type waiter struct {
	order uint64
	*announcement
}

// confirm lets go of what waits for the link's orders up to number n.
func (l *leader) confirm(now time.Time, k *link, n uint64) {
	for len(k.waiting) > 0 && k.waiting[0].order <= n {
		a := k.waiting[0].announcement
		k.waiting = k.waiting[1:]
		if a.hosts--; a.hosts == 0 && a.giveUp.IsZero() {
			l.timers.Stop(&a.timer)
			l.toRouters(now, a)
		}
	}
}

func (l *leader) toRouters(now time.Time, a *announcement) {
	a.giveUp = now.Add(routerPatience)
	l.forRouters, l.fresh = append(l.forRouters, a), true
}

func (l *leader) release(now time.Time) {
	if len(l.forRouters) == 0 {
		return
	}
	have := l.routersHave(now)
	for len(l.forRouters) > 0 {
		a := l.forRouters[0]
		if a.revision > have {
			if now.Before(a.giveUp) {
				l.wakeAt(&l.poll, now.Add(routerPoll))
				break
			}
			l.unconfirmed(a)
		}
		l.forRouters[0], l.forRouters = nil, l.forRouters[1:]
		a.done(now)
	}
	l.fresh = false
}

func (l *leader) unconfirmed(a *announcement) {
	if a.answer {
		l.stats.Unconfirmed++
	}
}
