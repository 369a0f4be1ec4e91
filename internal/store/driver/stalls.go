package driver

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/state"
)

const (
	// A host is hung once it has owed the leader an answer for hungAfter. A drain then works around it.
	hungAfter = time.Second
	// That host's moves leave the drain's limit only once its other hosts have been heard for witnessedFor, with no gap
	// as long. Until then it may be the leader that is cut off, or was so when it last asked.
	witnessedFor = 500 * time.Millisecond
	// It cancels a move off that host that holds up no other task only after abandonAfter,
	// since a flooded host may still carry them out.
	abandonAfter = 10 * time.Second
	// A drain takes back its moves once no router has been heard for unroutedAfter. Most have yet to freeze.
	unroutedAfter = 500 * time.Millisecond
	// Routers that are heard get falterFor to serve again. Overload makes them falter, and only moves relieve that.
	falterFor = 2 * time.Second
	stallPoll = 100 * time.Millisecond
)

// stalls keeps a hung host, or the lack of a router, from costing a drain more than it must.
type stalls struct {
	sweep  timer.Timer
	routed time.Time // when a router was last seen to serve
	// unheard counts the last sweeps that found no word from a router, and so leaves out the leader's own pauses.
	unheard int
	swept   time.Time
	// The drain's hosts have been heard from hearingSince to heardAt.
	hearingSince, heardAt time.Time
}

func (s *stalls) noteAnswer(now time.Time) {
	if now.Sub(s.heardAt) >= witnessedFor {
		s.hearingSince = now
	}
	s.heardAt = now
}

// witnessed reports whether a host's silence is its own fault.
func (s *stalls) witnessed(now time.Time) bool {
	return now.Sub(s.heardAt) < witnessedFor && now.Sub(s.hearingSince) >= witnessedFor
}

// askWitnesses gets a word from a few of the drain's hosts, which have nothing to report while it is at its limit.
func (r *drainer) askWitnesses(now time.Time) {
	asked := 0
	for _, s := range r.emptying() {
		if asked < witnesses && !s.host.Off && !r.silent(s.host) && r.silence(now, s.host) == 0 {
			r.check(now, s.host)
			asked++
		}
	}
}

// silent reports whether a host is known not to answer.
func (l *leader) silent(h *state.Host) bool {
	k := l.links.of(h.ID)
	return h.Unreachable || k != nil && k.current() && k.silent
}

// silence returns how long a host has owed an answer.
func (l *leader) silence(now time.Time, h *state.Host) time.Duration {
	if k := l.links.of(h.ID); k != nil && k.current() && !k.asked.IsZero() {
		return now.Sub(k.asked)
	}
	return 0
}

func (l *leader) hung(now time.Time, id state.HostID) bool {
	h := l.m.Host(id)
	return h.Unreachable || l.silence(now, h) >= hungAfter
}

func (r *drainer) watchStalls(now time.Time) {
	r.routed, r.stalled = now, make(map[addr.Revision]bool)
	r.sweep.Fire = func(now time.Time) {
		if !r.drain.Ended {
			r.seekAdmission()
			r.keepDeadline(now)
			r.fitSpread(now)
			r.wakeGroups(now)
			r.sweepStalls(now)
			r.timers.Set(&r.sweep, now.Add(stallPoll))
		}
	}
	r.timers.Set(&r.sweep, now.Add(stallPoll))
}

// sweepStalls cancels the moves that hold the drain up to no purpose: its own off a hung host, and anybody's from a
// hung host to one of its hosts.
func (r *drainer) sweepStalls(now time.Time) {
	if r.MayMove(now) {
		r.routed = now
	}
	unrouted := r.unrouted(now)
	clear(r.stalled)
	// A host is found silent before it is hung, and again at each probe. Without one, no move needs a look.
	calm := r.routed.Equal(now) && now.Sub(r.silentAt) >= hungAfter && r.m.Counts().UnreachableHosts == 0
	if !calm && r.open >= r.parallel() {
		r.askWitnesses(now)
	}
	for _, s := range r.emptying() {
		r.queue.Wake(now, &s.Gate) // it may answer again
		if calm {
			continue
		}
		for _, mv := range r.m.Orphans(s.host) {
			if r.witnessed(now) && r.hung(now, mv.To) {
				r.stalled[mv.ID] = true
			}
		}
		for _, mv := range s.host.Moves() {
			sourceHung := !mv.SourceGone && r.hung(now, mv.From)
			if mv.From == s.host.ID && r.witnessed(now) && (sourceHung || !mv.TargetGone && r.hung(now, mv.To)) {
				r.stalled[mv.ID] = true
			}
			own := mv.Drain == r.drain.Key()
			holdsOthers := mv.To == s.host.ID || own && r.drain.Task(mv.Task.ID).Group != ""
			switch {
			case sourceHung && (holdsOthers || own && r.silence(now, s.host) >= abandonAfter):
				r.cancelMove(mv, state.SourceSilent)
			case own && unrouted:
				r.cancelMove(mv, state.NoRouter)
			}
		}
	}
	r.queue.Kick(now)
}

// unrouted is called once in each sweep, and reports whether the drain's moves should be taken back.
func (r *drainer) unrouted(now time.Time) bool {
	served := r.routed
	r.unheard++
	for _, l := range r.m.Feed().Routers() {
		if router := r.router(l); router != nil {
			if served = latest(served, router.servedAt); router.heard.After(r.swept) {
				r.unheard = 0
			}
		}
	}
	r.swept = now
	silent := time.Duration(r.unheard)*stallPoll >= unroutedAfter
	return now.Sub(r.routed) >= unroutedAfter && (silent || now.Sub(served) >= falterFor)
}

func (l *leader) cancelMove(mv *state.Move, why state.Cause) {
	if mv.Cancelled != 0 || mv.Released || l.words[mv.ID] || l.cancelling[mv.ID] {
		return
	}
	l.cancelling[mv.ID] = true
	l.propose(&state.Cancel{Task: mv.Task.ID, Move: mv.ID, Cause: why}, func(time.Time, state.Outcome, error) { delete(l.cancelling, mv.ID) })
}
