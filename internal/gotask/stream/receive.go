package stream

import (
	"encoding/binary"
	"time"
)

// receive handles a packet of this stream from the right epoch.
func (s *Stream) receive(p *packet) {
	f, wait := s.touch(), ackDelay
	switch p.kind {
	case kindGone, kindReset:
		s.onPeerEnded(ErrReset, p.kind == kindReset) // gone may also come from a peer that has finished
		return
	case kindDone:
		s.onDone()
		return
	case kindOpen:
		f.ackAt = s.ep.clock // the dialer waits to hear that the stream is open
	case kindFlow:
		if p.ack > s.acked+uint64(f.sent) {
			s.fail(ErrProtocol)
			return
		}
		if s.is(abandoned) && p.has(flagDeaf) && !p.has(flagData) {
			s.abort(nil)
			return
		}
		if p.has(flagData) && p.ack > s.acked {
			wait = s.replyAckWait()
		}
		answered := s.opening()
		s.state |= established
		if answered {
			s.ep.opening.remove(s.key)
		}
		s.hearReading(p)
		delivered := s.delivered()
		s.onAck(p)
		if answered {
			s.ep.link.Established(s)
		}
		s.noteDelivered(delivered)
	}
	if p.has(flagProbe) {
		f.ackAt = s.ep.clock
	}
	if p.has(flagData) && s.usable() {
		s.onSegment(p, wait)
	}
}

// replyAckWait returns how long the acknowledgement of a reply waits for a message to ride on. Each bare one
// wakes the peer's host, and each wait that runs out wakes this one.
func (s *Stream) replyAckWait() time.Duration {
	e, wait := s.ep, ackDelay
	if e.clock-s.quietSince > ackDelay { // no conversation is under way, so as in Linux it goes at once
		wait = 0
	}
	// The task's own timer wakes this host anyway, and is the likeliest time for its next message.
	if at := e.link.NextTimer(); !at.IsZero() {
		if until := at.Sub(e.origin) - e.clock; until <= maxAckDelay {
			wait = max(wait, until)
		}
	}
	return wait
}

func (s *Stream) onSegment(p *packet, ackWait time.Duration) {
	e, f := s.ep, s.flight
	inOrder := p.seq == s.received
	f.arrivedAt = e.clock
	if f.unacked++; f.unacked > 1 || !inOrder || f.in.len() > f.unread {
		f.ackAt = e.clock
	} else {
		f.ackAt = min(f.ackAt, e.clock+ackWait)
	}
	if p.seq < s.received || s.is(finReceived) {
		e.host.Stats.Duplicate++
		return
	}
	if s.is(abandoned) && len(p.data) > 0 {
		s.spurn(p)
		return
	}
	if p.seq-s.received >= uint64(window-f.unread) || (!inOrder || f.unread >= spareWindow) && e.segments > taskSegments {
		e.host.Stats.OverWindow++
		return
	}
	place := f.unread + int(p.seq-s.received)
	if place < f.in.len() && f.in.at(place) != nil {
		e.host.Stats.Duplicate++
		return
	}
	if p.has(flagAgain) {
		s.repairs++
	}

	data := p.data
	if inOrder && f.in.len() == 0 && !p.has(flagFinal) {
		// The usual case: the task reads straight from the packet.
		if data = s.deliver(data); len(data) == 0 {
			s.received++
			return
		}
	}
	seg := e.newSegment()
	seg.end = uint16(copy(seg.buf[:], data))
	if p.has(flagFinal) {
		seg.marks = final
	}
	f.in.set(place, seg)
	for f.unread < f.in.len() && f.in.at(f.unread) != nil {
		f.unread++
		s.received++
		if f.in.at(f.unread - 1).is(final) {
			s.state |= finReceived
			e.truncate(&f.in, f.unread)
		}
	}
}

func (s *Stream) reading() bool { return s.usable() && !s.is(paused) && s.flight.wanted == 0 }

// deliverQueued gives the task what waited for a gap to fill or for a pause to end.
func (s *Stream) deliverQueued() {
	f := s.flight
	if f.unread >= smallBacklog && s.reading() {
		f.ackAt = s.ep.clock // the window opens
	}
	for f.unread > 0 && s.reading() {
		seg := f.in.at(0)
		seg.start = seg.end - uint16(len(s.deliver(seg.bytes())))
		if seg.start < seg.end || seg.is(final) && !s.reading() {
			return
		}
		last := seg.is(final)
		s.ep.freeSegment(f.in.pop())
		f.unread--
		switch {
		case last && f.missing > 0:
			s.abort(ErrProtocol)
		case last:
			s.state |= finDelivered
			s.ep.link.Closed(s, nil)
		}
	}
}

// deliver reads messages from the next bytes of the stream, and returns those that the task left.
func (s *Stream) deliver(data []byte) []byte {
	e, f := s.ep, s.flight
	for len(data) > 0 && s.reading() {
		if f.missing == 0 {
			size, n := binary.Uvarint(data)
			if n <= 0 || size > MaxMessage {
				s.abort(ErrProtocol)
				return nil
			}
			if end := n + int(size); end <= len(data) {
				s.message(data[n:end:end])
				data = data[end:]
				continue
			}
			if !s.reserve(int(size)) {
				break
			}
			f.partial, f.missing, data = e.host.takeBuffer(), int(size), data[n:]
		}
		s.noteGrowth()
		n := min(f.missing, len(data))
		f.partial, data = append(f.partial, data[:n]...), data[n:]
		if f.missing -= n; f.missing == 0 {
			s.message(f.partial)
			e.host.putBuffer(f.partial)
			f.partial = nil
			s.release(f)
		}
	}
	return data
}

func (s *Stream) message(msg []byte) {
	s.ep.host.Stats.MessagesReceived++
	s.ep.link.Message(s, msg)
}
