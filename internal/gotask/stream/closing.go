package stream

import "time"

// "No such stream" never stands for an acknowledgement, since a peer whose reset was lost says the same. So the end
// that finishes first stays, and repeats done until the other is gone. By then it has nothing left to learn, and no
// way of ending is an error to it.

// delivered reports whether this end has closed, and the peer has acknowledged all of it.
func (s *Stream) delivered() bool {
	return s.is(finQueued) && (s.flight == nil || s.flight.out.len() == 0)
}

// finished reports whether both ends have closed, and this one has read everything and had everything acknowledged.
func (s *Stream) finished() bool { return s.is(finDelivered) && s.delivered() }

// noteDelivered tells the task if the stream has become delivered.
func (s *Stream) noteDelivered(before bool) {
	if !before && s.delivered() && s.usable() {
		s.ep.link.Delivered(s)
	}
}

// onDone takes the peer's last acknowledgement.
func (s *Stream) onDone() {
	f := s.flight
	if !s.is(finQueued) || !s.is(finReceived) || f.sent != f.out.len() {
		s.fail(ErrProtocol)
		return
	}
	delivered := s.delivered()
	s.onAck(&packet{ack: s.acked + uint64(f.sent), repairs: s.peerRepairs})
	s.ep.signal(s.key, s.peerEpoch, kindGone)
	s.noteDelivered(delivered)
	if s.usable() && s.finished() {
		s.end(nil)
	}
}

// onPeerEnded handles word that the peer no longer has the stream. Unless the peer has reset it, the task first gets all
// that this end has acknowledged, even if it has paused.
func (s *Stream) onPeerEnded(err error, reset bool) {
	if !s.Dialed() {
		s.state |= established // it will not open the stream again
	}
	s.touch()
	if s.delivered() && s.is(finReceived) && !s.is(finDelivered) {
		return // all has arrived, and the task may still read it
	}
	if !reset {
		s.spill()
	}
	if !s.is(dead) {
		s.end(err)
	}
}

// spill delivers what has been acknowledged, through any pause. An error that waited for the task to read would hang
// a task that waits for Writable or Delivered.
func (s *Stream) spill() {
	for s.usable() && s.flight.unread > 0 {
		if size := s.flight.wanted; size > 0 { // what has arrived takes no more room as a message
			s.admit(size)
		}
		s.state &^= paused
		s.deliverQueued()
	}
}

// farewell tells the peer that this end is giving the stream up.
func (s *Stream) farewell() {
	switch {
	case s.finished():
		s.ep.signal(s.key, s.peerEpoch, kindDone)
	case s.bound():
		s.ep.signal(s.key, s.peerEpoch, kindReset)
	}
}

// abort is Reset on the stream's own initiative.
func (s *Stream) abort(err error) {
	s.farewell()
	s.end(err)
}

// fail gives the stream up, once the task has all that was acknowledged.
func (s *Stream) fail(err error) {
	if s.spill(); !s.is(dead) {
		s.abort(err)
	}
}

// end takes the stream out of its task, and tells the task if there is an error. The buffers go back
// at the next flush, since a message that the task is reading may lie in one.
func (s *Stream) end(err error) {
	failed := err != nil && !s.finished()
	s.state |= dead
	s.touch()
	s.ep.remove(s)
	if failed && s.ep.running {
		s.ep.host.Stats.Failed++
		s.ep.link.Closed(s, err)
	}
}

// linger is how long an abandoned stream waits for a peer that goes on sending, and does not read. It may be
// waiting to send before it reads. The wait is counted in the peer's timeouts, of which the first three are short,
// since only then does a peer say whether it reads.
const (
	linger         = 10 * time.Second
	lingerTimeouts = uint8(linger/maxTimeout) + 3
)

// Abandon closes s for a task that will ignore its messages, and never moves. What has arrived is delivered. Nothing
// later is acknowledged, and it resets the stream once the peer has read what was sent, which a reset would drop.
func Abandon(s *Stream) {
	s.Close()
	s.Unpause()
	s.state |= abandoned
}

// NoteReading is for a task that keeps s paused while it reads the messages that it has put by. A peer that has
// abandoned s then goes on waiting.
func NoteReading(s *Stream) {
	if s.flight != nil {
		s.flight.read = true
	}
}

// tellReading comes before a retransmission, which an abandoned peer may be spurning. Acknowledgements would not show
// that peer a slow reader, since they count whole segments.
func (s *Stream) tellReading() {
	if f := s.flight; f.read && f.unread > 0 {
		f.read = false
		s.sendAck(flagRead)
	}
}

// hearReading renews an abandoned stream's wait.
func (s *Stream) hearReading(p *packet) {
	if s.is(abandoned) && (p.ack-p.unread+window > s.limit || p.has(flagRead) && !p.has(flagData)) {
		s.spurned = 0
	}
}

// spurn handles new data on an abandoned stream. The peer repeats it, with news of what it has read.
func (s *Stream) spurn(p *packet) {
	caughtUp := s.limit == s.acked+window
	if !caughtUp && p.has(flagAgain) && p.seq == s.received {
		s.spurned++
	}
	if caughtUp && s.delivered() || s.spurned >= lingerTimeouts {
		s.abort(nil)
	} else if p.seq == s.received {
		s.sendAck(flagDeaf) // if the peer has abandoned it too, each would spurn the other for ever
	}
}
