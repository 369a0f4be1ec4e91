package stream

import "time"

// A timeout of at most a second keeps the promise of 2 s through a fault. Under overload it does harm: answers take
// longer than that, and thousands of streams that each repeat a segment every second keep a host overloaded for good.
// So behind a long queue, a stream waits as TCP does. It looks again each second, and so resumes once that ends.
const maxCongestedTimeout = 16 * time.Second

// With a queue shorter than longQueue the promise can still be kept, so the timer keeps its usual pace.
const longQueue = 250 * time.Millisecond

// patience is what a stream knows of how long to wait under overload. It does not travel.
type patience struct {
	since time.Duration // when the present wait for an acknowledgement began
	usual time.Duration // how long the last one took, retransmissions and all
	extra time.Duration // by which the timer has been put off
}

// progress follows an acknowledgement. One long wait does little, since the peer may only have been frozen.
func (p *patience) progress(now time.Duration) {
	*p = patience{since: now, usual: min(now-p.since, max(2*p.usual, maxTimeout/2), maxCongestedTimeout)}
}

// What waits at either end of a congested stream adds to the memory of an overloaded host, and to the moves that
// relieve it. So the stream queues little beyond what it may send, and sends nothing to a peer that has a backlog. A
// receiver cannot ask for that, since a window cannot be taken back.
const smallBacklog = 4 // segments

// backlogged reports whether the peer has left that much unread, as far as this end has heard.
func (s *Stream) backlogged() bool { return s.acked+window-s.limit >= smallBacklog }

// sparing reports whether the stream keeps below its limits. That must only delay it, since a peer that does not read
// may be waiting for this task to finish writing. That is likely if both ends are paused, or after a long wait.
func (s *Stream) sparing() bool {
	f := s.flight
	f.awaited = s.backlogged() && (f.awaited || s.is(paused) || s.ep.clock-s.quietSince >= maxCongestedTimeout)
	return !f.awaited && s.ep.link.Congestion(s.Peer()) > 0
}

// choked reports whether the stream should take no more messages for now.
func (s *Stream) choked() bool {
	queued := s.flight.out.len()
	return queued > smallBacklog && (s.backlogged() || queued > int(s.cwnd)+1) && s.sparing()
}

// sendLimit returns the first segment that may not be sent yet.
func (s *Stream) sendLimit() uint64 {
	if s.flight.awaited = s.flight.awaited && s.backlogged(); s.backlogged() && s.sparing() {
		return s.acked
	}
	return s.limit
}

// gathering reports whether the last segment waits for more messages, as under Nagle's algorithm. It does while an earlier
// one is late in a long queue. So thousands of slow streams put only one packet each in a busy host's queue.
func (s *Stream) gathering() bool {
	f := s.flight
	if f.sent == 0 || f.sent != f.out.len()-1 || int(f.out.at(f.sent).end) >= segmentSize {
		return false
	}
	return s.ep.clock-f.out.at(0).sentAt > minTimeout/2 && s.ep.link.Congestion(s.Peer()) >= longQueue
}

// restartWindow follows a quiet spell, after which what the path carried is old news.
func (s *Stream) restartWindow() {
	if s.flight.sent > 0 || s.ep.clock-s.quietSince <= s.rtt.timeout(0) {
		return
	}
	if s.cwnd = min(s.cwnd, initialWindow); s.flight.out.len() > smallBacklog && s.ep.link.Congestion(s.Peer()) >= longQueue {
		s.cwnd = min(s.cwnd, smallBacklog) // until it has heard whether the peer reads
	}
}

// putOff sets a timer that has run out again, if the way has a long queue and the stream should wait longer.
func (s *Stream) putOff() bool {
	f, p := s.flight, &s.flight.patience
	delay := s.ep.link.Congestion(s.Peer())
	var wait time.Duration
	switch {
	case delay >= longQueue:
		wait = max(s.rtt.timeout(0), 2*max(delay, p.usual)) << min(f.retries, 8)
	case delay > 0 && p.usual > maxTimeout: // three long waits in a row show a queue that the host cannot see
		wait = 2 * p.usual
	}
	more := min(min(wait, maxCongestedTimeout)-s.rtt.timeout(f.retries)-p.extra, maxTimeout)
	if more <= 0 {
		return false
	}
	more = min(more, max(p.extra, minTimeout/2)) // the queue that a pause leaves may be gone in a moment
	f.retryAt, p.extra = s.ep.clock+more, p.extra+more
	return true
}
