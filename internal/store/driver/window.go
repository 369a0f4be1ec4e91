package driver

import (
	"math"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/pace"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/state"
)

// This file decides how many moves may begin, whoever asks for them.

const (
	// Moves may wait in the log, on a link, in a host or in a router's feed for as long again as the way takes, up to
	// harmlessWait. A quick way that has slowed by more is close to giving out, and a caller's move passes it three times.
	harmlessWait = 20 * time.Millisecond
	// leastFlying moves may be in flight whatever has been measured.
	leastFlying = 64
	// usualOver is about how many moves say what is usual.
	usualOver = 16
	// keptTrips of the latest round trips between hosts are dealt out to flights in turn.
	keptTrips = 64
	// leastRoom moves may be unannounced whatever a router says.
	leastRoom = 32
)

// A class is who asked for a move. Either may fill a window, and the other still gets half as much.
type class int

const (
	single class = iota
	drained
	classes
)

type tally [classes]int

func (t tally) admits(c class, size int) bool { return t[single]+t[drained] < size || t[c] < size/2 }

// A flight lasts from a move's admission until its two hosts have their orders and the routers its begin, and then for
// a round trip between hosts, as lately reported. The leader's own datagrams do not meet the queues that tasks' packets do.
// It leaves out the rest of the handoff, whose length is the task's affair, and which the source paces.
type flight struct {
	class class
	began time.Time
	job   *pace.Job
}

// A moveWindow lets moves begin as fast as earlier ones get through. It knows no rate.
type moveWindow struct {
	limiter pace.Limiter
	flying  tally

	usual   time.Duration
	usualAt time.Time

	trips        []time.Duration // a ring
	heard, dealt int

	logging     tally
	unannounced [classes][]addr.Revision // in order
}

func newMoveWindow() moveWindow {
	return moveWindow{limiter: pace.Limiter{Alike: true, Least: leastFlying}}
}

// drop ends a flight that shows nothing about the way.
func (w *moveWindow) drop(now time.Time, f flight) {
	w.limiter.Drop(now, f.job)
	w.flying[f.class]--
}

// hearTrip takes a host's round trip to another. One that took hostSilence was to a host that was paused.
func (w *moveWindow) hearTrip(trip time.Duration) {
	if trip <= 0 || trip >= hostSilence {
		return
	}
	if len(w.trips) < keptTrips {
		w.trips = append(w.trips, 0)
	}
	w.trips[w.heard%keptTrips], w.heard = trip, w.heard+1
}

// arrive follows a flight's orders and news.
func (l *leader) arrive(now time.Time, f flight) {
	w, took := &l.window, now.Sub(f.began)
	if took >= hostSilence { // it was given up on
		w.drop(now, f)
		return
	}
	w.usual, w.usualAt = w.usual+(took-w.usual)/usualOver, now
	land := func(now time.Time) {
		w.limiter.Finish(now, f.job, 0)
		w.limiter.Harmless = min(w.limiter.Quickest(), harmlessWait)
		w.flying[f.class]--
	}
	if len(w.trips) == 0 {
		land(now)
		return
	}
	w.dealt++
	l.timers.Set(&timer.Timer{Fire: land}, now.Add(w.trips[w.dealt%len(w.trips)]))
}

// admits reports whether one more move may begin: the way has room for it, and so have the routers' bulletins.
func (l *leader) admits(now time.Time, c class) bool {
	w, room := &l.window, math.MaxInt32
	for r := range l.answerable(now) {
		room = min(room, max(int(min(r.served.Room, math.MaxInt32)), leastRoom))
	}
	untold := w.logging
	for c, moves := range w.unannounced {
		for len(moves) > 0 && moves[0] <= l.told(now, class(c)) {
			moves = moves[1:]
		}
		w.unannounced[c] = moves
		untold[c] += len(moves)
	}
	size := w.limiter.Limit(now)
	return w.flying.admits(c, size) && untold.admits(c, room)
}

// depart counts a move that is about to be proposed. The function that it returns must be given the result.
func (l *leader) depart(now time.Time, c class) func(time.Time, state.Outcome, error) {
	w, f := &l.window, flight{class: c, began: now, job: l.window.limiter.Begin(now)}
	w.flying[c]++
	w.logging[c]++
	return func(now time.Time, o state.Outcome, err error) {
		w.logging[c]--
		mv := l.m.Move(o.Move)
		if err != nil || o.Status != state.Open || mv == nil || l.ended {
			w.drop(now, f)
			return
		}
		w.unannounced[c] = append(w.unannounced[c], mv.ID)
		l.await(now, &announcement{revision: mv.ID, done: func(now time.Time) { l.arrive(now, f) }}, mv.From, mv.To)
	}
}
