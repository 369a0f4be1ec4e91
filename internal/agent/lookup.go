package agent

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

const (
	// maxAsks bounds the suspect entries that are asked about at once. The rest are corrected by redirects.
	maxAsks = 8 * wire.MaxHints

	// askInterval limits the second opinions that packets on suspect routes cause.
	askInterval = 20 * time.Millisecond

	// resolveWindow is how many of Resolve's lookups are outstanding at once, which paces a cold host by
	// how fast its router answers.
	resolveWindow   = 4
	resolveRetry    = 200 * time.Millisecond
	maxResolveRetry = 3 * time.Second
)

// lookups asks routers for mappings. No packet ever waits for one.
type lookups struct {
	asks    []addr.ID // sent once, at the next Tick
	askedAt time.Time
	turn    int

	waiting []*resolution
	flying  []*batch
	message wire.Lookup
}

// resolution is one call of Resolve.
type resolution struct {
	unsent     []addr.ID
	unanswered int
	done       func()
}

type batch struct {
	of    *resolution
	ids   []addr.ID
	tries int
	timer timer.Timer
}

func (a *Agent) ask(id addr.ID) {
	if l := &a.lookups; len(l.asks) < maxAsks {
		l.asks = append(l.asks, id)
	}
}

// askAround gets a second opinion on a suspect route, in case this host's own router lags without
// knowing it.
func (a *Agent) askAround(now time.Time, id addr.ID) {
	if l := &a.lookups; now.Sub(l.askedAt) >= askInterval {
		l.askedAt = now
		a.ask(id)
	}
}

func (a *Agent) flushLookups(now time.Time) {
	l := &a.lookups
	if len(l.asks) > 0 {
		l.turn++
		for ids := range slices.Chunk(l.asks, wire.MaxHints) {
			a.lookUp(now, l.turn, ids)
		}
		l.asks = l.asks[:0]
	}
}

func (a *Agent) lookUp(now time.Time, skipRouters int, ids []addr.ID) {
	if router, _ := a.router(now, skipRouters); router != 0 {
		a.lookups.message = wire.Lookup{Floor: a.cache.Floor(), IDs: ids}
		a.send(now, router, &a.lookups.message)
	}
}

// Resolve fills the cache ahead of use, and calls done once a router has answered for every identifier.
// It keeps ids until then, and retries for as long as the agent runs.
func (a *Agent) Resolve(now time.Time, ids []addr.ID, done func()) {
	if len(ids) == 0 {
		done()
		return
	}
	a.lookups.waiting = append(a.lookups.waiting, &resolution{unsent: ids, unanswered: len(ids), done: done})
	a.expectEntries(len(ids))
	a.fillWindow(now)
}

// resolving counts the identifiers that Resolve has yet to ask about.
func (a *Agent) resolving() (n int) {
	for _, r := range a.lookups.waiting {
		n += len(r.unsent)
	}
	return n
}

func (a *Agent) fillWindow(now time.Time) {
	l := &a.lookups
	for len(l.flying) < resolveWindow && len(l.waiting) > 0 {
		r := l.waiting[0]
		n := min(len(r.unsent), wire.MaxHints)
		b := &batch{of: r, ids: r.unsent[:n]}
		if r.unsent = r.unsent[n:]; len(r.unsent) == 0 {
			l.waiting = slices.Delete(l.waiting, 0, 1)
		}
		b.timer.Fire = func(now time.Time) {
			a.lookUp(now, b.tries, b.ids)
			a.timers.Set(&b.timer, now.Add(a.jittered(min(resolveRetry<<min(b.tries, 8), maxResolveRetry))))
			b.tries++
		}
		l.flying = append(l.flying, b)
		b.timer.Fire(now)
	}
}

func (a *Agent) answered(now time.Time, hints []wire.Hint) {
	l := &a.lookups
	i := slices.IndexFunc(l.flying, func(b *batch) bool {
		return slices.EqualFunc(b.ids, hints, func(id addr.ID, h wire.Hint) bool {
			return id == h.ID && h.AsOf >= a.cache.Floor()
		})
	})
	if i < 0 {
		return
	}
	b := l.flying[i]
	l.flying = slices.Delete(l.flying, i, i+1)
	a.timers.Stop(&b.timer)
	if b.of.unanswered -= len(b.ids); b.of.unanswered == 0 {
		b.of.done()
	}
	a.fillWindow(now)
}
