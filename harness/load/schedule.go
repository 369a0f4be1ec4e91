package load

import (
	"time"

	"perch.example/perch/harness/scenario"
)

// Place is how far a sender has got. It travels with the task.
type Place struct {
	Last       scenario.Message // the last one sent, or given up because its stream was dead
	Unechoed   uint32
	Generation uint32 // of the last stream dialled
	Open       bool   // that stream has been neither closed nor reset
}

// A Link is the streams of one slot, one generation at a time.
type Link interface {
	// Dial opens the stream of a generation, and reports whether it could.
	Dial(generation uint32) bool
	// Full reports whether the open stream has no room for a message.
	Full() bool
	// Send gives a message to the open stream.
	Send(seq uint32)
	// Hangup closes the open stream, whose echoes may still come.
	Hangup()
}

// A Schedule plays one slot over a Link. It never waits for the network: a message that finds no room goes later, and
// its delay still runs from when it was due.
type Schedule struct {
	Place
	Slot scenario.Slot

	plan *scenario.Plan
	link Link
	next scenario.Message
	more bool // next is within the run
}

// NewSchedule returns a slot's schedule from a place on.
func (s *Script) NewSchedule(slot scenario.Slot, at Place, link Link) Schedule {
	next, more := s.plan.Next(slot, at.Last)
	return Schedule{Place: at, Slot: slot, plan: s.plan, link: link, next: next, more: more}
}

// Begin replaces the open stream, if any, with that of a generation.
func (s *Schedule) Begin(generation uint32) {
	s.End()
	s.Generation = generation
	s.Open = s.link.Dial(generation)
}

// End closes the open stream, if any.
func (s *Schedule) End() {
	if s.Open {
		s.link.Hangup()
	}
	s.Open = false
}

// Play sends every message that is due by now, and returns when to call it again. With no such time, either the
// schedule is over or the stream is full.
func (s *Schedule) Play(now time.Duration) (wake time.Duration, waiting bool) {
	for s.more && s.next.At <= now {
		// A later generation is dialled only now, so that its first message pays for the opening.
		if generation := uint32(s.plan.Generation(s.Slot, s.next.At)); generation != s.Generation {
			s.Begin(generation)
		}
		if s.Open {
			if s.link.Full() {
				return 0, false
			}
			s.Unechoed++
			s.link.Send(s.next.Seq)
		}
		s.Last = s.next
		s.next, s.more = s.plan.Next(s.Slot, s.Last)
	}
	wake, waiting = s.next.At, s.more
	if lifetime := s.plan.Group(s.Slot).Lifetime; lifetime > 0 && s.Open {
		if end := time.Duration(s.Generation+1) * lifetime; end <= now {
			s.End()
		} else if !waiting || end < wake {
			wake, waiting = end, true
		}
	}
	return wake, waiting
}

// Echoed notes an echo.
func (s *Schedule) Echoed() { s.Unechoed = max(s.Unechoed, 1) - 1 }

// Outstanding reports whether a message is still to be sent, or an echo to come.
func (s *Schedule) Outstanding() bool { return s.more || s.Unechoed > 0 }
