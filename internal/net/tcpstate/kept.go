package tcpstate

import (
	"net/netip"
	"slices"
	"time"

	"perch.example/perch/internal/net/segment"
)

// Near a move, to a silent peer, when it opens or repeats itself, and while it recovers, the first maxKeptPerFlow bytes that a
// connection has sent are kept until they are acknowledged.
const maxKeptPerFlow, maxKept = 4 << 20, 32 << 20

// unacked is what is kept of one connection, in the order of the segments' ends.
type unacked struct {
	segments []segment.Segment
	size     int
	acked    uint32    // the peer has all before this, which may lie inside a segment
	since    time.Time // when the peer last acknowledged any of it, or the Watch resent it
	repeats  int       // how often it has, since that acknowledgement
	resent   int       // the packets of its last resend
	lost     bool      // the path has given up one of its segments, since the last resend
	answered int       // its resends in a row that were acknowledged
	doubts   int       // how often the socket has repeated itself, since then
	troubled time.Time // when the socket last repeated itself, or sent to a silent peer
	// unmeasured says that the socket had no round trip when it last stalled, as after a restore. It has one by the time
	// that a full segment is acknowledged.
	unmeasured bool
	measuredBy uint32
	lookedUp   bool // those two are known

	// heard is the end of the furthest segment that the socket has been given, if hasHeard.
	heard    uint32
	hasHeard bool

	prompted bool            // the socket has been asked to repeat its SYN
	answer   segment.Segment // the SYN-ACK that waits for that

	lastHeader
}

// A lastHeader is the latest that a socket has sent, without its data.
type lastHeader struct {
	header     segment.Segment
	headerSeen time.Time
}

// note takes a segment's header, unless u is nil or has one that acknowledges more. A SYN's acknowledges nothing.
func (u *unacked) note(s segment.Segment) {
	if u != nil && (u.header.Packet == nil || !u.header.Has(segment.ACK) || s.Has(segment.ACK) && !segment.Before(s.Ack(), u.header.Ack())) {
		header := append(u.header.Packet[:0], s.Packet[:len(s.Packet)-len(s.Data())]...)
		u.header, _ = segment.Parse(header)
		u.headerSeen = time.Now()
	}
}

// recovering reports whether u, which may be nil, was in trouble a moment ago. Its socket's timeout is then still long.
func (u *unacked) recovering() bool { return u != nil && time.Since(u.troubled) < keepAfter }

// slowAfterStall is how long a peer's connections are kept once a stall has ended. A socket has then either measured the stall
// as a round trip or, without timestamps, kept its doubled timeout. It takes about 15 round trips to forget. All those to the
// peer count, since not every repeat is noticed.
const slowAfterStall = 15 * time.Second

func (w *Watch) noteResumed(peer netip.Addr) {
	put(&w.resumed, peer, time.Now())
	w.tendLater()
}

func (w *Watch) hasResumed(peer netip.Addr) bool {
	_, lately := w.resumed[peer]
	return lately
}

// covers reports whether u, which may be nil, has that many sequence numbers without a gap.
func (u *unacked) covers(n uint32) bool {
	if u == nil || n == 0 {
		return n == 0
	}
	end := u.segments[len(u.segments)-1].End()
	start := end
	for _, s := range slices.Backward(u.segments) {
		if !segment.Before(s.End(), start) && segment.Before(s.Seq(), start) {
			start = s.Seq()
		}
	}
	return end-start >= n
}

// TakeOver is given a segment that left the task at some time, and that the path has lost. It reports whether the Watch
// will send it again, if the socket still awaits its acknowledgement. It does so at once, unless congestion adds a longer
// delay than its next round would: an overloaded agent cannot afford a round for each segment.
func (w *Watch) TakeOver(packet []byte, left time.Time, congestion time.Duration) bool {
	s, ok := segment.Parse(packet)
	if !ok || s.Bare() || s.Has(segment.RST|segment.URG) || s.Has(segment.SYN) && s.Has(segment.ACK) {
		return false
	}
	f := flowOf(s.From(), s.To())
	w.mu.Lock()
	defer w.unlock()
	u := w.kept[f]
	if u == nil {
		u = &unacked{since: left, acked: s.Seq()}
		u.note(s)
		u.headerSeen = left
	}
	if segment.Before(s.Seq(), u.acked) && !segment.Before(u.acked, s.End()) { // it was sent before the keeping began
		u.acked = s.Seq()
	}
	if !w.insert(f, u, s) {
		return false
	}
	u.lost = true
	w.tendLater()
	if congestion <= tendEvery {
		w.tendNow()
	}
	return true
}

func (w *Watch) keep(f flow, s segment.Segment) {
	u := w.kept[f]
	if u == nil {
		u = &unacked{since: time.Now(), acked: s.Seq()}
	}
	if u.note(s); segment.Before(s.Seq(), u.acked) {
		u.acked = s.Seq() // the socket knows best
	}
	w.insert(f, u, s)
}

// insert adds a copy of a segment to a connection's, and reports whether they now have its bytes.
func (w *Watch) insert(f flow, u *unacked, s segment.Segment) bool {
	// Only one that is sent again does not come last.
	at := len(u.segments)
	for at > 0 && !segment.Before(u.segments[at-1].End(), s.End()) {
		at--
	}
	if at < len(u.segments) && !segment.Before(s.Seq(), u.segments[at].Seq()) {
		return true
	}
	if at == len(u.segments) && u.size >= maxKeptPerFlow || w.keptSize >= maxKept || w.kernel == nil {
		return false
	}
	u.segments = slices.Insert(u.segments, at, s.Clone())
	u.size, w.keptSize = u.size+cost(s), w.keptSize+cost(s)
	put(&w.kept, f, u)
	w.tendLater()
	return true
}

// mayDiscard notes a segment from the peer, and reports whether the socket may have had all of it. Linux drops such a segment unread,
// with its acknowledgement. If the peer's other acknowledgements were lost, the socket then sleeps on.
func (u *unacked) mayDiscard(s segment.Segment) bool {
	if s.Has(segment.SYN | segment.RST) {
		return false
	}
	if u.hasHeard && segment.Before(s.End(), u.heard) {
		return true
	}
	u.heard, u.hasHeard = s.End(), true
	return u.header.Packet != nil && u.header.Has(segment.ACK) && segment.Before(s.End(), u.header.Ack())
}

func (w *Watch) acknowledge(f flow, s segment.Segment) {
	u := w.kept[f]
	if u == nil || u.mayDiscard(s) {
		return
	}
	if s.Has(segment.ACK) && segment.Before(u.acked, s.Ack()) {
		if u.repeats > 0 || u.doubts > 1 { // one may be only a loss probe
			w.noteResumed(f.peer)
		}
		if u.repeats > 0 {
			u.answered = min(u.answered+1, mostDoublings)
			w.pace.earn(u.resent, time.Since(u.since))
		}
		u.acked, u.since, u.repeats, u.doubts = s.Ack(), time.Now(), 0, 0
	}
	for s.Has(segment.ACK) && len(u.segments) > 0 && !segment.Before(s.Ack(), u.segments[0].End()) {
		size := cost(u.segments[0])
		u.size, w.keptSize = u.size-size, w.keptSize-size
		u.segments[0], u.segments = segment.Segment{}, u.segments[1:]
	}
	if len(u.segments) == 0 || s.Has(segment.RST) {
		w.release(f)
	}
}

func (w *Watch) release(f flow) {
	if u := w.kept[f]; u != nil {
		w.keptSize -= u.size
		delete(w.kept, f)
	}
}
