package routes

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/flat"
	"perch.example/perch/internal/wire"
)

const (
	// namedFor spans the longest gap between a stream's retransmissions.
	namedFor = 2 * time.Second
	// targetFor ends the twins of a move whose end was never heard of.
	targetFor = time.Minute
	// maxPlaces is how many tasks a generation holds. Two take about 2.5 MiB.
	maxPlaces = 4096
)

// A Place is where a task may be. It is no mapping, and never enters the cache.
type Place struct {
	Host addr.Locator
	// Stamp orders the place among the task's versions. A move's target has the move's id.
	Stamp addr.Revision
}

// A note is a place, and when it was last named.
type note struct {
	Place
	at time.Time
}

func (n *note) current(now time.Time, life time.Duration) Place {
	if now.Sub(n.at) >= life {
		return Place{}
	}
	return n.Place
}

func (n *note) update(now time.Time, p Place, life time.Duration) {
	if p.Stamp >= n.current(now, life).Stamp {
		*n = note{p, now}
	}
}

type notes struct {
	named, target note
	guessed       note
	router        addr.Locator // the last to answer
	number        uint64       // the highest that a router has answered
	lost          bool         // by an answer to that number
	deleted       bool
	// Packets of a deleted task are taken until graceEnd, from graceEpoch on.
	graceEnd   time.Time
	graceEpoch uint32
}

// places keeps notes in two generations, so that it is bounded without a timer, and no busy task displaces the notes
// on one that speaks once a second.
type places struct {
	young, old flat.Map[addr.ID, *notes]
	until      time.Time // when the last note lapses
}

func (s *places) find(id addr.ID) notes {
	n := s.young.Get(id)
	if n == nil {
		n = s.old.Get(id)
	}
	if n == nil {
		return notes{}
	}
	return *n
}

func (s *places) fill(now time.Time, id addr.ID, r *Route) {
	if now.Before(s.until) {
		n := s.find(id)
		r.Named, r.Target, r.Answered = n.named.current(now, namedFor), n.target.current(now, targetFor), Answer{n.router, n.named.at, n.number, n.lost, n.deleted}
		if guess := n.guessed.current(now, namedFor); guess.Stamp > r.Named.Stamp {
			r.Named = guess
		}
	}
}

// noteAnswer takes a router's word on where it sent a packet.
func (s *places) noteAnswer(now time.Time, router addr.Locator, id addr.ID, p Place, number uint64, kind wire.HintKind) {
	n := s.find(id)
	n.router = router
	if number > n.number {
		n.number, n.lost = number, false
	}
	n.lost, n.deleted = n.lost || kind == wire.Lost && number == n.number, kind == wire.Deleted
	n.named.update(now, p, namedFor)
	s.put(now, id, n, namedFor)
}

// noteGuess is noteAnswer for a router that may be far behind, and so settles nothing.
func (s *places) noteGuess(now time.Time, id addr.ID, p Place) {
	n := s.find(id)
	n.guessed.update(now, p, namedFor)
	s.put(now, id, n, namedFor)
}

// noteTarget takes word of an open move. A place with no host ends the moves below its stamp.
func (s *places) noteTarget(now time.Time, id addr.ID, p Place) {
	n := s.find(id)
	n.target.update(now, p, targetFor)
	s.put(now, id, n, targetFor)
}

func (s *places) put(now time.Time, id addr.ID, n notes, life time.Duration) {
	switch {
	case !now.Before(s.until):
		s.young, s.old = flat.Map[addr.ID, *notes]{}, flat.Map[addr.ID, *notes]{}
	case s.young.Len() == maxPlaces:
		s.young, s.old = flat.Map[addr.ID, *notes]{}, s.young
	}
	place := s.young.Add(id)
	if *place == nil {
		*place = new(notes)
	}
	**place = n
	if until := now.Add(life); until.After(s.until) {
		s.until = until
	}
}
