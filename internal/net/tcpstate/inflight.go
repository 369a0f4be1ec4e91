package tcpstate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"perch.example/perch/internal/net/segment"
)

// A socket can count bytes as sent that the Watch has never seen. The device may have dropped them, or they may never have
// left: a dump selects the send queue to read it, and if a timer fires just then, Linux marks the whole queue as sent,
// whatever the peer's window. This file finds such bytes, looks for an urgent one among them, and has them sent after an abort.
// See journal/bugs/dump-marks-a-queue-as-sent.md.

const (
	// scanStep is less than the 64 KiB that an urgent pointer reaches, and a multiple of every window scale.
	scanStep = 48 << 10
	// scanTries allows for a paced socket that sends between its answer and the look at its queue.
	scanTries = 3
	// maxAhead bounds how far beyond the next expected byte a window update is numbered. Before 6.6, Linux lets a window
	// shrink only by a segment that is numbered later than the last update.
	maxAhead = 8

	infoHasSACK = 2 // TCPI_OPT_SACK
)

// A flight is what a socket counts as sent and not acknowledged.
type flight struct {
	socket
	segment.Block
	// expected is the next sequence number that it expects from its peer, and latest is the highest that it accepts.
	expected, latest uint32
}

// newFlight takes a socket that was looked up after it gave the answer. If it sent more in between, the block is too early.
// It is never too late, so an acknowledgement of its start cannot discard a byte that the peer lacks.
func newFlight(s socket, answer segment.Segment) flight {
	end := answer.Seq() + s.beyondWindow()
	return flight{
		socket: s, Block: segment.Block{Start: end - s.inFlight(), End: end},
		expected: answer.Ack(), latest: answer.Ack() + uint32(answer.Window())*s.rounding(),
	}
}

// beyondWindow returns how far a socket's answers are numbered before its next byte. They stay within the peer's window,
// unless the difference is only that of rounding.
func (s socket) beyondWindow() uint32 {
	if s.inFlight() < s.info.Snd_wnd+s.rounding() {
		return 0
	}
	return s.inFlight() - s.info.Snd_wnd
}

// rounding is the unit of the scale of its own window, which is the one that Linux allows for.
func (s socket) rounding() uint32 { return 1 << (s.scales >> 4) }

// seenUpTo returns the end of the bytes from the flight's start on that some segments have without a gap.
func (f flight) seenUpTo(segments []segment.Segment) uint32 {
	inOrder := slices.SortedFunc(slices.Values(segments), func(a, b segment.Segment) int {
		return cmp.Compare(int32(a.Seq()-f.Start), int32(b.Seq()-f.Start))
	})
	end := f.Start
	for _, s := range inOrder {
		if !segment.Before(end, s.Seq()) && segment.Before(end, s.End()) {
			end = s.End()
		}
	}
	return end
}

// shownBy reports whether an urgent byte would show in some segments, or in the socket's answer.
func (f flight) shownBy(segments []segment.Segment) bool {
	return f.beyondWindow() == 0 && !segment.Before(f.seenUpTo(segments), f.End)
}

// update returns the header of a window update from the peer, which acknowledges nothing new. The window is rounded down.
func (f flight) update(s *still, seq, window uint32) segment.Header {
	h := f.toward(s.self, segment.ACK, seq, f.Start)
	h.Window = uint16(min(window>>(f.scales&15), math.MaxUint16))
	return h
}

// checkFlight fails unless it can show that a socket, which has given an answer, has no urgent byte to send.
func (g *gathering) checkFlight(t *table, f flow, answer segment.Segment) error {
	for range scanTries {
		if answer.Packet == nil {
			return fmt.Errorf("at port %d, a connection does not tell its state", f.local)
		}
		s, err := t.find(f)
		if err != nil {
			return err
		}
		if !s.exists() { // It has just timed out.
			return nil
		}
		if hasUrgent(answer) || hasUrgent(g.segments[f]...) {
			return fmt.Errorf("at port %d, %w", f.local, errUrgent)
		}
		sent := newFlight(s, answer)
		put(&g.flights, f, sent)
		if sent.shownBy(g.segments[f]) {
			return nil
		}
		urgent, complete := g.scan(sent)
		if urgent {
			return fmt.Errorf("at port %d, %w", f.local, errUrgent)
		}
		if complete {
			g.noteUnsent(sent)
			return nil
		}
		answer = g.askOne(sent)
	}
	return fmt.Errorf("at port %d, %w", f.local, errUnseenData)
}

// askOne has a socket acknowledge a byte that it has had already, which it does however often it is asked.
func (s *still) askOne(f flight) segment.Segment {
	repeat := func(flow) segment.Segment { return f.toward(s.self, segment.ACK, f.expected-2, f.Start).Build(0) }
	return s.ask([]flow{f.flow}, repeat, answerPatience)[f.flow]
}

// scan looks for an urgent byte in the whole of a socket's queue. An answer is numbered at the end of the peer's window
// at most, and shows an urgent byte within 64 KiB of its number. So the window is shut, and then opened step by step.
// The scan is complete only if every answer had the number that it should have. The socket gets its window back.
//
// It sees nothing of a flight that is shorter than the rounding of a window. The window probe that ends a dump shows that.
func (s *still) scan(f flight) (urgent, complete bool) {
	if f.state == stateSynReceived { // With Fast Open, an acknowledgement would end its handshake.
		return false, false
	}
	// within reports whether the socket's answer shows that it has taken a window.
	within := func(seq, window uint32) bool {
		s.give(f.update(s, seq, window).Build())
		answer := s.askOne(f)
		if answer.Packet == nil {
			return false
		}
		urgent = urgent || hasUrgent(answer)
		if window >= f.inFlight() {
			return !segment.Before(answer.Seq(), f.End)
		}
		// Within the rounding of its last byte, it answers with that.
		return answer.Seq() == f.Start+window || f.inFlight()-window < f.rounding() && answer.Seq() == f.End
	}
	seq := f.expected
	for complete = within(seq, 0); !complete && seq-f.expected < maxAhead; {
		seq++
		complete = within(seq, 0)
	}
	// A socket ignores an update that is numbered before its last one. If the peer's data was lost, that may lie anywhere in
	// its own window. The latest number is only a last resort, since the peer's updates are then ignored in their turn, until
	// it acknowledges more.
	if !complete && segment.Before(seq, f.latest) {
		seq = f.latest
		complete = within(seq, 0)
	}
	unit := uint32(1) << (f.scales & 15)
	whole := (f.inFlight() + unit - 1) / unit * unit
	for window := uint32(0); complete && !urgent && window < whole; {
		window = min(window+scanStep, whole)
		complete = within(seq, window)
	}
	usual := max(f.info.Snd_wnd, whole)
	if f.beyondWindow() > 0 {
		// A window can shrink only to nothing. An older Linux keeps the wide one until the peer acknowledges more.
		usual = f.info.Snd_wnd
		s.give(f.update(s, seq, 0).Build())
	}
	s.give(f.update(s, seq, usual).Build())
	return urgent, complete
}

// A lossReport makes a socket send at once the bytes that never left, and not only when its timeout has passed.
// It is a selective acknowledgement of the last of them, by which the socket finds all before to be lost. A socket keeps
// what is acknowledged in that way, and sends that too when the peer turns out to lack it.
type lossReport struct {
	// header is of the peer's last acknowledgement before the freeze.
	header segment.Header
	last   segment.Block
	// sentUpTo is the end of what really left. The report waits until the peer has that, or else the acknowledgements of
	// those bytes would make the socket take it for reordering.
	sentUpTo uint32
	// The socket measures a round trip by the report, which must not seem shorter than a true one. And once its own
	// timeout has passed, it needs no report.
	notBefore, notAfter time.Time
}

// noteUnsent prepares a lossReport, if a socket counts its whole queue as sent and the end of that was not seen.
func (g *gathering) noteUnsent(f flight) {
	r := lossReport{header: f.update(g.still, f.expected, f.info.Snd_wnd), sentUpTo: f.Start}
	for _, s := range g.segments[f.flow] {
		if !s.Bare() && segment.Before(r.sentUpTo, s.End()) {
			r.sentUpTo = s.End()
		}
	}
	if r.sentUpTo == f.End || f.info.Notsent_bytes > 0 || f.info.Retransmits > 0 || f.info.Options&infoHasSACK == 0 {
		return
	}
	// Linux heeds only whole segments, and no block that starts at the oldest byte.
	r.last = segment.Block{Start: f.End - min(2*f.info.Snd_mss, f.End-r.sentUpTo-1), End: f.End}
	now := time.Now()
	r.notBefore = now.Add(time.Duration(min(f.info.Min_rtt, f.info.Rtt)) * time.Microsecond)
	r.notAfter = now.Add(time.Duration(f.info.Rto) * time.Microsecond)
	put(&g.lossReports, f.flow, r)
}

// reportLoss gives a flow's socket its lossReport, if it has one that an acknowledgement from the peer makes due.
func (w *Watch) reportLoss(f flow, ack segment.Header) {
	r, has := w.lossReports[f]
	if !has || segment.Before(ack.Ack, r.sentUpTo) {
		return
	}
	delete(w.lossReports, f)
	if now := time.Now(); !now.Before(r.notBefore) && now.Before(r.notAfter) {
		_ = w.kernel.Inject(ack.BuildSACK(r.last).Packet) // At worst the socket waits for its timeout.
	}
}
