package routes

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A survey asks every router for the gateways, since all but one may be cut off from a gateway. It ends when all have
// answered, or searchEvery after the first has. A host makes one only before it acts on a gateway's absence. With up to goneAfter
// routers it needs none, since their turns come to the same.
type survey struct {
	answered map[addr.Locator]time.Time
	oldest   time.Time // of those, or zero if a router has never answered

	latest atomic.Pointer[surveyStart]
}

type surveyStart struct {
	at, previous time.Time
	ends         time.Time // zero until a router answers
	again        time.Time // when the silent routers are next asked
}

func (s *survey) note(now time.Time, from addr.Locator, routers []addr.Locator) {
	if s.answered == nil {
		s.answered = make(map[addr.Locator]time.Time)
	}
	s.answered[from], s.oldest = now, now
	if open := s.latest.Load(); open != nil && open.ends.IsZero() {
		open.ends = now.Add(searchEvery)
	}
	if len(s.answered) > len(routers) {
		maps.DeleteFunc(s.answered, func(r addr.Locator, _ time.Time) bool { return !slices.Contains(routers, r) })
	}
	for _, r := range routers {
		if at := s.answered[r]; at.Before(s.oldest) {
			s.oldest = at
		}
	}
}

// surveyed returns a time since which every router has answered, or has been asked in vain. It is zero if there is none.
func (g *Gateways) surveyed(now time.Time) time.Time {
	if len(g.table.Routers.All()) <= goneAfter {
		return now.Add(1)
	}
	var ended time.Time
	if s := g.survey.latest.Load(); s != nil && !s.ends.IsZero() && !now.Before(s.ends) {
		ended = s.at
	} else if s != nil {
		ended = s.previous
	}
	if ended.After(g.survey.oldest) {
		return ended
	}
	return g.survey.oldest
}

func (g *Gateways) surveying(now time.Time) bool {
	s := g.survey.latest.Load()
	return s != nil && g.surveyed(now).Before(s.at)
}

// askAll begins a survey, or repeats its question to those that have yet to answer.
func (g *Gateways) askAll(now time.Time, sender wire.Sender) {
	last, next := g.survey.latest.Load(), surveyStart{at: now, previous: g.surveyed(now)}
	if last != nil && now.Before(last.again) {
		return
	}
	if last != nil && next.previous.Before(last.at) {
		next = *last
	}
	if next.again = now.Add(2 * askEvery); !g.survey.latest.CompareAndSwap(last, new(next)) {
		return
	}
	for _, router := range g.table.Routers.All() {
		if !g.survey.answered[router].After(next.at) {
			sender.Send(router, &wire.GatewayQuery{})
		}
	}
}
