package tcpstate

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
)

// Linux takes a handshake's duration for the connection's round trip, and then sleeps five times as long over a loss. If no agent
// has a copy of what was lost, as when it dies with a gateway, nothing can wake the socket. So a handshake that an outage has held
// up must be timed again. A socket does that only if it repeats its SYN or SYN-ACK, which its timer does after a whole second. But
// since Linux 5.6, an acknowledgement of the wrong number makes a connecting socket send a reset, and its SYN again at once.
// The Watch sends such a prompt:
//
//   - to an outside client whose SYN comes late, in the place of an answer;
//   - to its own socket, when a SYN-ACK comes late. It delivers that once the socket has repeated itself.
//
// An outside server's late SYN-ACK is dropped, and the SYN sent again, so that the server repeats itself too.
// See journal/bugs/gateways-death-after-a-slow-handshake.md.

const (
	// From slowHandshake, five round trips come near the promise of 2 s.
	slowHandshake = 300 * time.Millisecond
	// By promptBefore, a socket is about to repeat its SYN unasked.
	promptBefore = 950 * time.Millisecond
	// The Watch remembers maxReplayed handshakes, for about keepAfter. Any others keep their first timing.
	maxReplayed = 4096
)

// wrongAck returns the prompt for a SYN.
func wrongAck(syn segment.Segment) []byte {
	return segment.Header{From: syn.To(), To: syn.From(), Flags: segment.ACK, Seq: 1, Ack: syn.Seq()}.Build().Packet
}

// replays takes an outsider's SYN or SYN-ACK that has been held up inside the cluster. It reports whether the outsider has been made
// to send another, so that this one must be dropped. It does that once for a connection, or a long queue would let none open.
func (w *Watch) replays(f flow, s segment.Segment) bool {
	clock, timed := s.Timestamp() // without a clock, a socket measures nothing from a repeat
	if first, known := w.replayed[f]; known {
		return timed && clock == first
	}
	if !timed || len(s.Data()) > 0 || len(w.replayed) >= maxReplayed || w.kernel == nil {
		return false
	}
	u := w.kept[f]
	switch {
	case !s.Has(segment.ACK) && s.HasOptionsOfLinux() && u == nil && w.opening[f] == nil:
		go w.kernel.Send([][]byte{wrongAck(s)})
	case u.isAcceptedBy(s) && !w.connecting[f]:
		u.lost = true
		w.tendNow()
	default:
		return false
	}
	if w.replayed == nil {
		time.AfterFunc(keepAfter, func() {
			w.mu.Lock()
			defer w.unlock()
			w.replayed = nil
		})
	}
	put(&w.replayed, f, clock)
	return true
}

// postponesAnswer reports whether a segment is a slow handshake's SYN-ACK, which must wait until its socket has repeated the SYN.
func (w *Watch) postponesAnswer(f flow, s segment.Segment) bool {
	if !s.Has(segment.SYN) {
		return false
	}
	u := w.kept[f]
	if !u.isAcceptedBy(s) {
		return false
	}
	if u.prompted {
		return u.answer.Packet != nil
	}
	_, isTask := addr.IDFrom(f.peer)
	_, heldUp := w.replayed[f] // an outsider may just be far away
	aboutToMove := w.roster != nil
	if !isTask && !heldUp || aboutToMove || w.connecting[f] || len(u.segments[0].Data()) > 0 {
		return false
	}
	began, _ := u.segments[0].Timestamp()
	clock, timed := u.clock()
	_, echoed := s.Echo()
	took := time.Duration(clock-began) * time.Millisecond
	if !timed || !echoed || took < slowHandshake || took >= promptBefore {
		return false
	}
	if w.kernel.Inject(wrongAck(u.segments[0])) != nil {
		return false
	}
	u.prompted, u.answer = true, s.WithEcho(clock-uint32(resendAfter.Milliseconds()))
	u.since, u.lost = time.Now(), false // a resend of the Watch's would pass for the socket's
	return true
}

// answersPrompt takes each segment that the task sends, and reports whether it is the reset or the SYN that a prompt has drawn.
// The peer must get neither.
func (w *Watch) answersPrompt(f flow, s segment.Segment) bool {
	if !s.Has(segment.SYN | segment.RST) {
		return false
	}
	u := w.kept[f]
	if u == nil || u.answer.Packet == nil || s.Seq() != u.segments[0].Seq() {
		return false
	}
	if s.Has(segment.SYN) {
		answer := u.answer
		u.answer = segment.Segment{}
		if w.receive(f, answer) {
			_ = w.kernel.Inject(answer.Packet) // as if lost, which the peer repairs
		}
	}
	return true
}
