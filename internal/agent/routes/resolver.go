package routes

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

const (
	// resolveWindow is how many lookups are outstanding at once, which paces a cold host by how fast its router answers.
	resolveWindow   = 4
	resolveRetry    = 200 * time.Millisecond
	maxResolveRetry = 3 * time.Second
)

// resolver asks routers for mappings ahead of use. No packet ever waits for one.
type resolver struct {
	table   *Table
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

func (l *resolver) start(now time.Time, ids []addr.ID, done func()) {
	l.waiting = append(l.waiting, &resolution{unsent: ids, unanswered: len(ids), done: done})
	l.fillWindow(now)
}

// unsent counts the identifiers that have yet to be asked about.
func (l *resolver) unsent() (n int) {
	for _, r := range l.waiting {
		n += len(r.unsent)
	}
	return n
}

func (l *resolver) fillWindow(now time.Time) {
	for len(l.flying) < resolveWindow && len(l.waiting) > 0 {
		r := l.waiting[0]
		n := min(len(r.unsent), wire.MaxHints)
		b := &batch{of: r, ids: r.unsent[:n]}
		r.unsent = r.unsent[n:]
		if len(r.unsent) == 0 {
			l.waiting = slices.Delete(l.waiting, 0, 1)
		}
		b.timer.Fire = func(now time.Time) { l.ask(now, b) }
		l.flying = append(l.flying, b)
		l.ask(now, b)
	}
}

func (l *resolver) ask(now time.Time, b *batch) {
	t := l.table
	if router := t.Routers.At(t.Routers.First(now) + b.tries); router != 0 {
		l.message = wire.Lookup{Floor: t.cache.Floor(), IDs: b.ids}
		t.cfg.Sender.Send(router, &l.message)
	}
	t.timers.Set(&b.timer, now.Add(t.jittered(min(resolveRetry<<min(b.tries, 8), maxResolveRetry))))
	b.tries++
}

func (l *resolver) answered(now time.Time, hints []wire.Hint) {
	i := slices.IndexFunc(l.flying, func(b *batch) bool {
		return slices.EqualFunc(b.ids, hints, func(id addr.ID, h wire.Hint) bool {
			return id == h.ID && h.AsOf >= l.table.cache.Floor()
		})
	})
	if i < 0 {
		return
	}
	b := l.flying[i]
	l.flying = slices.Delete(l.flying, i, i+1)
	l.table.timers.Stop(&b.timer)
	b.of.unanswered -= len(b.ids)
	if b.of.unanswered == 0 {
		b.of.done()
	}
	l.fillWindow(now)
}
