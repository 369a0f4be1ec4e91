package netguest

import (
	"bytes"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/internal/wire"
)

// A device does not say how long a packet has waited in it, so a gateway that wakes from a stall would pass old segments as new.
// An outsider would take the stall for its round trip, and a connection that has finished through another gateway would open again.
// So a queue reads its device at a steady pace, and marks the openings that it finds after a gap as late. The task's agent knows
// what to do with those: see slowhandshake.go and lateopening.go in package tcpstate.

const (
	// An idle queue reads its device each pulseEvery, which is how exactly it knows the length of a stall.
	pulseEvery = 100 * time.Millisecond
	// From stalledAfter a handshake is worth timing again, and a client may have sent its first segment another way.
	stalledAfter = 300 * time.Millisecond
	// A backlog is read within backlogLasts. An overloaded device is never empty, and what follows has only waited in line.
	backlogLasts = 100 * time.Millisecond
	// maxHeld bounds the openings that wait for the end of a backlog. Any others pass unmarked.
	maxHeld = 1024
)

// A stallWatch follows one queue's turns.
type stallWatch struct {
	turned      time.Time
	backlogEnds time.Time // zero unless the queue is reading the backlog of a stall
	held        []heldOpening
}

// A heldOpening waits until the rest of the backlog has shown whether its client has repeated it, or followed it with data.
type heldOpening struct {
	to      addr.ID
	segment segment.Segment
	payload []byte
}

// begin starts a turn.
func (s *stallWatch) begin(now time.Time) {
	if !s.turned.IsZero() && now.Sub(s.turned) >= stalledAfter {
		s.backlogEnds = now.Add(backlogLasts)
	}
	s.turned = now
}

// lateOpening returns a copy of a packet that is in a backlog and opens a connection. For any other it reports false.
func (s *stallWatch) lateOpening(h *handshakes, packet []byte) (segment.Segment, bool) {
	if s.backlogEnds.IsZero() {
		return segment.Segment{}, false
	}
	found, isTCP := segment.Parse(packet)
	if !isTCP || found.Has(segment.RST) || !found.Has(segment.SYN) && h.find(found.From(), found.To(), found.Seq()-1) == nil {
		return segment.Segment{}, false
	}
	return found.Clone(), true
}

// holds takes the first payload of a late opening. It keeps a client's SYN or bare acknowledgement and reports true, or else marks
// the payload. The task's agent may drop what is marked, and no client repeats a bare acknowledgement. But that could open a
// finished connection again for the data behind it, so it makes way for such data.
func (s *stallWatch) holds(to addr.ID, opening segment.Segment, payload []byte) bool {
	if opening.Has(segment.ACK) && !opening.Bare() {
		s.held = slices.DeleteFunc(s.held, func(held heldOpening) bool {
			return held.segment.Bare() && held.segment.From() == opening.From() && held.segment.To() == opening.To()
		})
		wire.SetLateOpening(payload, true)
		return false
	}
	if len(s.held) == maxHeld {
		return false
	}
	s.held = append(s.held, heldOpening{to, opening, bytes.Clone(payload)})
	return true
}

// end ends a turn, and returns the openings that must now be sent. Linux repeats a SYN on request only if it has not yet repeated
// it by itself, so only such a SYN is marked.
func (s *stallWatch) end(now time.Time, h *handshakes, more bool) []heldOpening {
	if s.backlogEnds.IsZero() || more && now.Before(s.backlogEnds) {
		return nil
	}
	due := s.held
	s.backlogEnds, s.held = time.Time{}, nil
	for _, held := range due {
		wire.SetLateOpening(held.payload, held.segment.Has(segment.SYN) && !h.isRepeated(held.segment))
	}
	return due
}

// pulse gives the queue a turn whether or not its device has a packet.
func (q *queue) pulse(now time.Time) {
	q.port.Timers().Set(&q.pulses, now.Add(pulseEvery))
	q.turn(now)
}
