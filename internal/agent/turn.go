package agent

import (
	"time"

	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

const (
	// A state is large if it takes more than one round trip to send.
	largeState = chunkWindow * wire.MaxChunk

	// After a large copy the source rests for restFactor times as long, up to maxRest. A copy is slow when a link
	// or a CPU is busy, so a whole rack's sources back off from what they share, without knowing of each other.
	restFactor = 16
	maxRest    = 250 * time.Millisecond

	// firstTurn stands in until a copy has been timed. It is less than a rack's drain leaves between a host's moves.
	firstTurn = 20 * time.Millisecond
)

// turns keeps a source's tasks running until it can send their states. Large ones that were sent together would
// each stay frozen for as long as all of them take.
//
// A state's size is not known before its task is frozen. So a turn lasts about as long as the last large one,
// unless the state proves small. Slow checkpoints still overlap.
type turns struct {
	waiting []*move
	latest  *move // the last that was given its turn
	copying int   // large states on their way
	length  time.Duration
	next    time.Time // when the next turn may start, if nothing is being copied
	timer   timer.Timer
}

// turn is a move's place in its source's turns.
type turn uint8

const (
	turnWaiting turn = iota + 1
	turnGiven
	turnCopying
	turnOver
)

func (q *turns) free(now time.Time) bool { return q.copying == 0 && !now.Before(q.next) }

func (q *turns) give(now time.Time, mv *move) {
	mv.out.turn, q.latest, q.next = turnGiven, mv, now.Add(q.length)
}

// takeTurn reports whether a move whose target is ready may freeze its task. If not, it is prepared again later.
func (a *Agent) takeTurn(now time.Time, mv *move) bool {
	switch q := &a.turns; {
	case mv.out.turn != 0:
	case len(q.waiting) == 0 && q.free(now):
		q.give(now, mv)
	default:
		mv.out.turn, q.waiting = turnWaiting, append(q.waiting, mv)
		a.awaitTurn()
	}
	return mv.out.turn == turnGiven
}

func (a *Agent) awaitTurn() {
	if q := &a.turns; len(q.waiting) > 0 && q.copying == 0 {
		a.timers.Set(&q.timer, q.next)
	}
}

// callNext asks the targets again, since one that has died in the meantime must not cost a freeze.
func (a *Agent) callNext(now time.Time) {
	for q := &a.turns; len(q.waiting) > 0 && q.free(now); {
		mv := q.waiting[0]
		if q.waiting[0], q.waiting = nil, q.waiting[1:]; mv.word == 0 {
			q.give(now, mv)
			a.prepare(now, mv)
		}
	}
	a.awaitTurn()
}

// weighState follows a checkpoint.
func (a *Agent) weighState(now time.Time, mv *move) {
	if q := &a.turns; len(mv.out.state) > largeState {
		mv.out.turn = turnCopying
		q.copying++
	} else {
		q.length /= 2
		a.endTurn(now, mv)
	}
}

// endTurn is for a move that has nothing more to send.
func (a *Agent) endTurn(now time.Time, mv *move) {
	q := &a.turns
	if mv.out.turn == turnCopying {
		took := now.Sub(mv.out.copyStart)
		rest := min(restFactor*took, maxRest)
		q.length, q.next = took+rest, now.Add(rest)
		q.copying--
	} else if q.latest == mv {
		q.next = now
	}
	if mv.out.turn = turnOver; q.latest == mv {
		q.latest = nil
	}
	a.awaitTurn()
}
