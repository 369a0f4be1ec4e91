package stream

import (
	"time"
)

// Streams recover no faster than Linux TCP, so that a packet lost by the mapping layer shows. The only
// timer that sends a segment again is the one below.
const (
	minTimeout = 200 * time.Millisecond
	maxTimeout = time.Second

	// An acknowledgement waits ackDelay for a message to ride on, or up to maxAckDelay for the task's next timer.
	// One that has waited for over promptAck says so.
	ackDelay    = 40 * time.Millisecond
	maxAckDelay = 120 * time.Millisecond
	promptAck   = time.Millisecond

	// maxSilence timeouts in a row, about 15 minutes, end a stream. Counting them leaves out the time for
	// which this host was itself paused.
	maxSilence = 900

	initialWindow = 10

	// A segment counts as lost when an acknowledgement shows that it was overtaken by this much time or
	// by this many packets. A move reorders by less: the detour through the old host.
	reorderTime    = 20 * time.Millisecond
	reorderPackets = 16
	maxPatience    = 4
)

// estimator smooths round trips as RFC 6298 does, in microseconds. Zero means no sample yet.
type estimator struct{ mean, deviation int32 }

// add takes a round trip. One that includes the peer's wait gives only bounds, and would otherwise put off
// every retransmission.
func (r *estimator) add(sample time.Duration, waited bool) {
	if waited {
		sample = max(min(sample, r.smoothed()), sample-maxAckDelay)
	}
	us := int32(max(min(sample, maxTimeout).Microseconds(), 1))
	if r.mean == 0 {
		*r = estimator{us, us / 2}
		return
	}
	r.deviation += (max(us-r.mean, r.mean-us) - r.deviation) / 4
	r.mean += (us - r.mean) / 8
}

func (r *estimator) smoothed() time.Duration { return time.Duration(r.mean) * time.Microsecond }

func (r *estimator) timeout(retries int) time.Duration {
	base := r.smoothed() + max(4*time.Duration(r.deviation)*time.Microsecond, minTimeout)
	return min(base<<min(retries, 3), maxTimeout)
}

// recovery is one episode of loss.
type recovery struct {
	until uint64 // it lasts until the segments below this are acknowledged

	// What is needed to take it back, if the first segment in doubt proves to have arrived unaided.
	undoable        bool
	first           uint64
	repairs         uint8
	cwnd, threshold uint16
	overtaken       bool // reordering began it, not the timer
}

// beginRecovery halves the congestion window, once for each window of data.
func (s *Stream) beginRecovery(first uint64, overtaken bool) {
	f := s.flight
	if s.acked < f.recovery.until {
		return
	}
	f.recovery = recovery{
		until:    s.acked + uint64(f.sent),
		undoable: true, first: first, repairs: s.peerRepairs, cwnd: s.cwnd, threshold: s.threshold,
		overtaken: overtaken,
	}
	s.threshold = max(s.cwnd/2, 2)
	s.cwnd = s.threshold
}

func (f *flight) markLost(seg *segment) {
	if !seg.is(sacked | lost) {
		seg.marks |= lost
		f.lost++
		f.inPipe--
	}
}

func (s *Stream) timeout() {
	f := s.flight
	f.silence += 1 + s.missedTimeouts() + int(f.patience.extra/maxTimeout)
	f.patience.extra = 0
	f.retryAt, f.retries = never, min(f.retries+1, maxSilence)
	if f.silence > maxSilence {
		s.fail(ErrTimeout)
		return
	}
	switch {
	case s.finished(): // transmit asks again
		return
	case !s.bound():
		s.ep.host.Stats.Timeouts++
		s.ep.host.Stats.Retransmitted++
		s.ep.link.Retransmitted(s)
		return
	case f.sent == 0:
		s.sendAck(flagProbe) // the window is shut, and the word that it has opened may be lost
		return
	}
	s.ep.host.Stats.Timeouts++
	s.tellReading()
	s.beginRecovery(s.acked, false)
	s.cwnd = 1
	for i := range f.sent {
		f.markLost(f.out.at(i))
	}
}

// tally sums up the segments that one acknowledgement is news of.
type tally struct {
	count    int
	repaired bool // the peer has had use for a retransmission since its last acknowledgement
	resent   bool
	newest   *segmentHead
}

func (s *Stream) onAck(p *packet) {
	e, f := s.ep, s.flight
	f.silence = 0
	if p.ack < s.acked {
		return
	}
	s.limit = max(s.limit, p.ack-p.unread+window)
	var newest segmentHead
	t := tally{repaired: p.repairs != s.peerRepairs, newest: &newest}
	advanced := p.ack > s.acked
	for ; s.acked < p.ack; s.acked++ {
		seg := f.out.pop()
		f.arrived(seg, &t)
		f.sent--
		f.buffered -= int(seg.end)
		e.freeSegment(seg)
	}
	// The first bit is never believed: were the oldest segment sacked, no timeout would send anything.
	for i := 1; i < min(f.sent, 8*len(p.sacks)); i++ {
		if p.sacks[i/8]&(1<<(i%8)) != 0 {
			f.arrived(f.out.at(i), &t)
		}
	}
	if f.sent > 0 && f.out.at(0).is(sacked) {
		f.out.at(0).marks &^= sacked
		f.inPipe++
	}
	if t.count > 0 {
		s.peerRepairs = p.repairs
	}
	if newest.order > f.newest {
		f.newest, f.newestRTT = newest.order, e.clock-newest.sentAt
		// A round trip that spans a retransmission or a freeze says nothing of the path.
		if !t.resent && f.retries == 0 && newest.sentAt > e.thawedAt {
			s.rtt.add(f.newestRTT, p.waited())
		}
	}
	if advanced {
		f.retries, f.retryAt, s.quietSince = 0, never, e.clock
		f.patience.progress(e.clock)
		s.grow(t.count)
		s.reviewRecovery(p.repairs)
	}
	s.detectLoss()
}

func (f *flight) arrived(seg *segment, t *tally) {
	switch {
	case seg.is(sacked):
		return
	case seg.is(lost):
		f.lost--
	default:
		f.inPipe--
	}
	seg.marks = seg.marks&^lost | sacked
	t.count++
	t.resent = t.resent || seg.is(again)
	if seg.order > t.newest.order && (t.repaired || !seg.is(again)) {
		*t.newest = seg.segmentHead
	}
}

// grow widens the congestion window as Reno does, if it was what held the stream back.
func (s *Stream) grow(arrived int) {
	f := s.flight
	switch {
	case !f.limited:
	case s.cwnd < s.threshold:
		s.cwnd = uint16(min(int(s.cwnd)+arrived, int(s.threshold)))
	case s.acked >= f.recovery.until:
		if f.credit += arrived; f.credit >= int(s.cwnd) {
			f.credit = 0
			s.cwnd = min(s.cwnd+1, window)
		}
	}
}

// reviewRecovery takes back a recovery that was needless, as when the peer was only frozen.
func (s *Stream) reviewRecovery(repairs uint8) {
	f := s.flight
	r := &f.recovery
	if !r.undoable || s.acked <= r.first {
		return
	}
	r.undoable = false
	if repairs != r.repairs {
		return
	}
	s.ep.host.Stats.Spurious++
	s.cwnd, s.threshold, r.until = max(s.cwnd, r.cwnd), r.threshold, 0
	if r.overtaken {
		s.patience = min(s.patience+1, maxPatience)
	}
	for i := 0; f.lost > 0; i++ {
		if seg := f.out.at(i); seg.is(lost) {
			seg.marks &^= lost
			f.lost--
			f.inPipe++
		}
	}
}

// detectLoss applies the rule of RACK (RFC 8985), but only as acknowledgements arrive. RACK's own timer
// would be a retransmission timer under minTimeout.
func (s *Stream) detectLoss() {
	f := s.flight
	allowance := f.newestRTT + max(reorderTime, s.rtt.smoothed()/4)<<s.patience
	for i := range f.sent {
		seg := f.out.at(i)
		if seg.order >= f.newest {
			if !seg.is(again) {
				return // all that follow were sent later still
			}
			continue
		}
		if !seg.is(sacked|lost) && (f.newest-seg.order >= reorderPackets<<s.patience || s.ep.clock-seg.sentAt > allowance) {
			s.beginRecovery(s.acked+uint64(i), true)
			f.markLost(seg)
		}
	}
}
