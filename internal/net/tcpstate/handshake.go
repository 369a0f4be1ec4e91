package tcpstate

import "perch.example/perch/internal/net/segment"

// freshen returns a copy of a SYN-ACK that shows its socket a round trip of resendAfter, if the original would show
// one of over a second. A socket takes all the time for which an outage held its SYN for its first round trip, and then
// sleeps five times as long over a loss. Its Watch resends meanwhile, but the next agent's has no copy.
// Within the first second the socket has not repeated its SYN, and goes by its own clock (see slowhandshake.go).
func (u *unacked) freshen(s segment.Segment) (_ segment.Segment, stale bool) {
	const firstTimeout = 1000 // ticks
	if !u.isAcceptedBy(s) {
		return s, false
	}
	clock, timed := u.clock()
	echo, echoed := s.Echo()
	if !timed || !echoed || !segment.Before(echo, clock-firstTimeout) {
		return s, false
	}
	return s.WithEcho(clock - uint32(resendAfter.Milliseconds())), true
}

// isAcceptedBy reports whether u, which may be nil, has a SYN that a segment without data answers.
func (u *unacked) isAcceptedBy(s segment.Segment) bool {
	accepts := s.Has(segment.SYN) && s.Has(segment.ACK) && len(s.Data()) == 0
	return accepts && u != nil && u.segments[0].Has(segment.SYN) && s.Ack() == u.segments[0].Seq()+1
}
