package router

import (
	"time"

	"perch.example/perch/addr"
)

// Mode says how far a router trusts its table. Only a serving router sends hints or answers lookups.
// Hosts leave any other, and fall back on a stranded one only if none serves.
type Mode uint8

const (
	// CatchingUp is a router that has just started, or is behind someone in reach. It passes packets to
	// a serving router, or holds them briefly.
	CatchingUp Mode = iota
	// Serving is a router that knows of nothing it should have by now.
	Serving
	// Stranded is a router that cannot vouch for its table, and can reach no better one. It forwards by
	// what it has, for as long as it takes.
	Stranded
)

func (m Mode) String() string {
	return [...]string{CatchingUp: "catching up", Serving: "serving", Stranded: "stranded"}[m]
}

const (
	// lagBeats is how long a revision may be known of and not yet applied. A status or a packet often
	// outruns the feed by a little.
	lagBeats = 2
	// staleBeats is the same for a peer, whose report may itself be a beat old.
	staleBeats = 4
	// surveyFor is how long a router listens for a better table before it trusts one not the leader's.
	surveyFor = 100 * time.Millisecond
	// aloneAfter is the silence of every peer at once that makes a router suspect itself.
	aloneAfter = 250 * time.Millisecond
)

// freshness decides the mode from evidence of the store's revision. Every revision that reaches a router
// in an authentic message has been committed, so the evidence never expires.
type freshness struct {
	known   addr.Revision                 // the highest seen
	history [staleBeats + 1]addr.Revision // known at the latest beats, newest first
	contact time.Time                     // when a peer was last heard
	ran     time.Time                     // when the router last looked at the clock
	woke    time.Time                     // when it started, or came back from a pause
	paused  bool                          // it came back, so what it hears may have been queued for long
	survey  *survey                       // nil once it has caught up
}

// A survey finds out how far a router must catch up, after it has started or been out of touch.
type survey struct {
	ends    time.Time // zero until it has had the feed of a peer that has itself caught up
	hasGoal bool
	goal    addr.Revision
}

func newFreshness(now time.Time) freshness {
	return freshness{contact: now, ran: now, woke: now, survey: new(survey)}
}

func (f *freshness) learn(r addr.Revision) { f.known = max(f.known, r) }

func (f *freshness) lag(applied addr.Revision) addr.Revision { return max(f.known, applied) - applied }

// lacked returns the highest revision that it knows of, if a router at this one is stale.
func (f *freshness) lacked(applied addr.Revision) addr.Revision {
	if !f.stale(applied) {
		return 0
	}
	return f.history[0]
}

// overhear takes what another router has lacked. While the store has no majority, nobody else may know of that commit.
func (f *freshness) overhear(r addr.Revision) {
	if f.survey != nil {
		f.learn(r)
	}
}

// stale reports whether a peer at this revision has fallen behind.
func (f *freshness) stale(applied addr.Revision) bool { return applied < f.history[staleBeats] }

func (f *freshness) hear(now time.Time, p *peer, others bool) {
	f.checkAlone(now, others)
	f.contact = now
	f.learn(p.applied)
}

// confirm follows hear, for a word that came over a feed. A status may be a replay, which a new process cannot tell.
func (f *freshness) confirm(now time.Time, p *peer) {
	switch s := f.survey; {
	case s == nil || !p.current:
	case p.leader && !f.paused:
		s.ends = now
	case s.ends.IsZero():
		s.ends = now.Add(surveyFor)
	}
}

func (f *freshness) beat(now time.Time, others bool) {
	copy(f.history[1:], f.history[:])
	f.history[0] = f.known
	f.checkAlone(now, others)
}

// checkAlone starts a new survey if nobody is heard, since nobody could then tell the router that it
// lags. A cluster's only router carries on, as its hosts have no other to leave it for.
func (f *freshness) checkAlone(now time.Time, others bool) {
	if others && now.Sub(f.contact) >= aloneAfter {
		f.survey = new(survey)
		if now.Sub(f.ran) >= aloneAfter/2 {
			f.woke, f.paused = now, true
		}
	}
	f.ran = now
}

// mode is told whether some peer in reach has a higher revision.
func (f *freshness) mode(now time.Time, applied addr.Revision, anyAhead bool) Mode {
	if s := f.survey; s != nil && !s.ends.IsZero() {
		if now.Before(s.ends) {
			return CatchingUp
		}
		if !s.hasGoal {
			s.goal, s.hasGoal = f.known, true
		}
		if applied >= s.goal {
			f.survey, f.paused = nil, false
		}
	}
	switch {
	case f.survey == nil && applied >= f.history[lagBeats]:
		return Serving
	case anyAhead || now.Sub(f.woke) < surveyFor:
		return CatchingUp
	default:
		return Stranded
	}
}
