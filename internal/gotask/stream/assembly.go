package stream

import (
	"time"

	"perch.example/perch/internal/base/timer"
)

// A message is delivered whole, so its start has to be kept until its end comes. A stream therefore reserves a large
// message's length before it takes any of it. If there is no room it waits in line, and holds its sender back as a
// paused stream does.
const (
	// largeMessage is what any stream may hold unread, so shorter messages need no room.
	largeMessage = spareWindow * segmentSize
	// assemblyBytes is a task's room for large messages that have partly arrived.
	assemblyBytes = 32 << 20
	// Senders that have died could hold all the room. So one more message is admitted whenever the line has not moved for
	// stalledAfter, unless the last that was admitted is still arriving.
	stalledAfter = 2 * maxTimeout
)

type assembly struct {
	reserved int
	stalled  int           // room that is lent, until fewer bytes are reserved
	last     *Stream       // to be admitted
	grewAt   time.Duration // when that was, or its message last grew
	line     []*Stream
	timer    timer.Timer
}

func (e *Endpoint) assembling() *assembly {
	if e.assembly == nil {
		e.assembly = &assembly{timer: timer.Timer{Fire: func(time.Time) { e.lendRoom() }}}
	}
	return e.assembly
}

// reserve reports whether the stream may begin a message, and otherwise puts it in line.
func (s *Stream) reserve(size int) bool {
	e, f := s.ep, s.flight
	if size <= largeMessage || f.reserved > 0 {
		return true
	}
	a := e.assembling()
	if len(a.line) == 0 && a.hasRoom() {
		s.admit(size)
		return true
	}
	if f.wanted == 0 {
		f.wanted, a.line = size, append(a.line, s)
		e.timers.Advance(&a.timer, clockTime(a.grewAt+stalledAfter))
	}
	return false
}

func (a *assembly) hasRoom() bool { return a.reserved < assemblyBytes+a.stalled }

func (s *Stream) admit(size int) {
	a := s.ep.assembling()
	s.flight.reserved, s.flight.wanted = size, 0
	a.reserved, a.last, a.grewAt = a.reserved+size, s, s.ep.clock
}

// noteGrowth follows each piece of a message.
func (s *Stream) noteGrowth() {
	if a := s.ep.assembly; s.flight.reserved > 0 && a.last == s {
		a.grewAt = s.ep.clock
	}
}

// release gives the stream's room to those in line.
func (s *Stream) release(f *flight) {
	if f.reserved > 0 {
		a := s.ep.assembly
		a.reserved, f.reserved = a.reserved-f.reserved, 0
		s.ep.admitWaiting()
	}
}

func (e *Endpoint) admitWaiting() {
	a := e.assembly
	for len(a.line) > 0 && a.hasRoom() {
		s := a.line[0]
		a.line[0], a.line = nil, a.line[1:]
		if !s.is(dead) {
			s.admit(s.touch().wanted)
		}
	}
	if a.reserved < assemblyBytes {
		a.stalled = 0
	}
}

func (e *Endpoint) lendRoom() {
	a := e.assembly
	if len(a.line) > 0 && e.clock-a.grewAt >= stalledAfter {
		a.stalled = max(a.reserved-assemblyBytes+1, 0)
		e.admitWaiting()
	}
	if len(a.line) > 0 {
		e.timers.Set(&a.timer, clockTime(a.grewAt+stalledAfter))
	}
}
