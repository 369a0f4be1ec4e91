package tcpstate

import (
	"maps"
	"slices"

	"perch.example/perch/internal/net/segment"
)

// After an outage, a gateway resends an outside client's first segment, though the connection may have finished through another
// gateway. A listener that uses SYN cookies would then take it for a new connection, and the server would read a request twice.
// So the Watch delivers such a segment only to a connection that it knows to be opening, or whose socket has received nothing.

// maxVetted bounds the segments of one connection that wait for its lookup. The client resends the rest.
const maxVetted = 64

// ReceivedLateOpening is Received for a connection's first segment, SYN or SYN-ACK that the path has marked as late.
func (w *Watch) ReceivedLateOpening(packet []byte) (deliver bool) {
	s, ok := segment.Parse(packet)
	if !ok {
		return false
	}
	f := flowOf(s.To(), s.From())
	w.mu.Lock()
	defer w.unlock()
	if s.Has(segment.SYN) {
		return !w.replays(f, s) && w.receive(f, s)
	}
	w.firsts.repeats(f, s) // any further copy is vetted too
	return w.receiveIfAwaited(f, s)
}

// receiveIfAwaited is receive for a first segment whose connection may have finished.
func (w *Watch) receiveIfAwaited(f flow, s segment.Segment) (deliver bool) {
	if _, waits := w.vetting[f]; waits || w.kernel == nil {
		return false
	}
	if o := w.opening[f]; o != nil && o.received[0].Seq()+1 == s.Seq() {
		return w.receive(f, s)
	}
	if len(w.vetting) == 0 {
		go w.vet(w.kernel)
	}
	put(&w.vetting, f, []segment.Segment{s.Clone()})
	return false
}

// queuesForVetting reports whether a segment must wait for a lookup. Meanwhile it could finish the connection, or draw a reset
// from a listener that has only a cookie.
func (w *Watch) queuesForVetting(f flow, s segment.Segment) bool {
	queue, waits := w.vetting[f]
	if !waits || s.Has(segment.SYN) {
		return false
	}
	if len(queue) < maxVetted {
		w.vetting[f] = append(queue, s.Clone())
	}
	return true
}

// vet looks up the connections that wait, until none is left. A lookup is too slow for the task's lane.
func (w *Watch) vet(kernel Kernel) {
	w.mu.Lock()
	defer w.unlock()
	for w.kernel == kernel && len(w.vetting) > 0 {
		asked := maps.Clone(w.vetting)
		w.unlock()
		found := findAll(kernel, w.self, asked)
		w.mu.Lock()
		if w.kernel != kernel {
			return
		}
		for _, s := range found {
			if !w.gate.frozen {
				w.deliverVetted(s)
			}
		}
		for f := range asked {
			delete(w.vetting, f)
		}
	}
}

// deliverVetted gives a socket the segments that have waited for its lookup.
func (w *Watch) deliverVetted(to socket) {
	queue := w.vetting[to.flow]
	if len(queue) == 0 {
		return
	}
	if !to.exists() || to.info.Bytes_received > 0 { // the server has had the request, and has closed or may be about to
		first := queue[0]
		w.answerRepeat(to.flow, first)
		queue = slices.DeleteFunc(queue, func(s segment.Segment) bool { return !to.exists() || s.Seq() == first.Seq() })
	}
	for _, s := range queue {
		if w.receive(to.flow, s) {
			_ = w.kernel.Inject(s.Seal().Packet) // as if lost, which the client repairs
		}
	}
}

// answerRepeat follows the dropping of a first segment, whose client may lack an answer. The kernel gets an old segment without data
// in its place, which draws an acknowledgement from a socket and a reset from a listener. If the Watch has not seen the SYN, the
// listener may still have only a cookie, and must not reset the connection.
func (w *Watch) answerRepeat(f flow, first segment.Segment) {
	const beyondCookie = 8 // Linux takes a cookie that is numbered up to three bytes off
	if w.firsts.generationOf(firstSegmentKey(f, first.Seq())) != nil {
		_ = w.kernel.Inject(first.Carrying(first.Seq()-beyondCookie, segment.ACK, nil).Packet) // the client repeats itself again
	}
}
