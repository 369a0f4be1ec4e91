package tcpstate

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/mover/tcprepair"
)

const (
	// A SYN that meets a socket in TIME_WAIT is answered with that socket's next number plus this.
	timeWaitStep = 65535 + 2
	// replayChunk is large, since a socket finds room for more data in fewer packets.
	replayChunk = 32 << 10
)

// Unpack gives the TCP state to a task whose processes have been restored, and whose device is paused. It returns
// the packets to send, in order, before the device is read again.
func (w *Watch) Unpack(l *State) ([][]byte, error) {
	s := w.still()
	if s.kernel == nil {
		return nil, errNoDevice
	}
	w.mu.Lock()
	for _, p := range w.early {
		s.add(p)
	}
	w.early = nil
	w.mu.Unlock()
	old := newStill(nil, w.self)
	for _, p := range l.tail {
		old.add(p)
	}
	for _, o := range l.opening { // their handshakes are played again
		old.segments[o.flow] = nil
	}
	for _, c := range l.closing {
		old.include(flowOf(c.Local, c.Remote))
	}
	for _, t := range l.sacked {
		old.include(receiver(t))
	}
	s.restoreEchoes(old.segments)
	// A restored socket's answer is also the acknowledgement and the window that the old one may have owed. The window
	// probe that ends repair mode is neither, since its sequence number is too old, but it shows who may owe them.
	s.drain(0)
	for f := range s.segments {
		old.include(f)
	}
	for _, f := range l.connecting {
		delete(old.segments, f)
	}
	flows := slices.Collect(maps.Keys(old.segments))
	states := s.insist(flows, s.ask(flows, s.stray, answerPatience))
	maps.DeleteFunc(states, func(_ flow, state segment.Segment) bool { return state.Has(segment.RST) })
	for _, t := range l.sacked { // the answers are no news to the peer
		if states[receiver(t)].Packet != nil {
			s.give(t)
			s.drain(0)
		}
	}
	for f, state := range states {
		old.segments[f] = append(fit(old.segments[f], state), numberedAsBefore(state, old.segments[f]))
		s.segments[f] = slices.DeleteFunc(s.segments[f], segment.Segment.Bare)
		if clock, ok := state.Timestamp(); ok { // the peer drops a segment that is older than one that it has seen
			for _, t := range s.segments[f] {
				t.RaiseTimestamp(clock)
			}
		}
	}
	// A mover may have carried these in a way of its own.
	opening := slices.DeleteFunc(slices.Clone(l.opening), func(o *opening) bool { return states[o.flow].Packet != nil })
	closing := slices.DeleteFunc(slices.Clone(l.closing), func(c tcprepair.Socket) bool { return states[flowOf(c.Local, c.Remote)].Packet != nil })
	s.check(s.closeAgain(closing))
	s.openAgain(opening)

	w.mu.Lock()
	defer w.unlock()
	if w.kernel != s.kernel { // the move was given up meanwhile
		return nil, errNoDevice
	}
	w.gate.frozen = true
	for _, f := range l.connecting {
		put(&w.connecting, f, true)
		w.checkLater()
	}
	for _, o := range opening {
		if w.follow(o); !o.answered {
			w.gate.hold(o)
		}
	}
	return append(old.packets(), s.packets()...), s.err
}

// fit returns the parts of an old socket's segments that the restored one counts as sent, under the restored one's
// header. The old socket may have sent more after it was dumped, and its clock has run on.
func fit(old []segment.Segment, state segment.Segment) (fitted []segment.Segment) {
	for _, t := range old {
		if t.Bare() || t.Has(segment.SYN|segment.RST) || !segment.Before(t.Seq(), state.Seq()) {
			continue
		}
		data, flags := t.Data(), t.Flags()&(segment.PSH|segment.FIN)
		if !segment.Before(t.DataEnd(), state.Seq()) {
			data, flags = data[:state.Seq()-t.Seq()], flags&^segment.FIN
		}
		fitted = append(fitted, state.Carrying(t.Seq(), flags|segment.ACK, data).Split(netns.MTUTo(t.To().Addr()))...)
	}
	return fitted
}

// openAgain plays to the restored listeners the handshakes whose answer the peer knows. A socket in TIME_WAIT makes
// a listener choose the old sequence number. Its clock cannot be steered, so the connection goes without timestamps.
func (s *still) openAgain(all []*opening) {
	answered, syns := []flow(nil), map[flow]segment.Segment{}
	var waiting []tcprepair.Socket
	for _, o := range all {
		if syn := o.received[0]; o.answered {
			answered, syns[o.flow] = append(answered, o.flow), syn.HideTimestamps().Seal()
			waiting = append(waiting, tcprepair.Socket{
				Local: netip.AddrPortFrom(s.self.Addr(), o.local), Remote: o.far(), Closed: true, Finished: true, PeerClosed: true,
				SendSeq: o.isn - timeWaitStep - 1, Sent: 1, ReceiveSeq: syn.Seq() - 2,
				Window: tcprepair.Window{UpdateSeq: syn.Seq() - 3, Send: 1, MaxSend: 1, Receive: 1 << 16, ReceiveFrom: syn.Seq() - 2},
			})
		}
	}
	if len(answered) == 0 {
		return
	}
	s.check(s.rebuild(waiting, func(f flow) (local, remote netip.AddrPort) { return f.ends(s.kernel.IPv4(), s.self, true) }))
	for _, f := range answered {
		delete(s.segments, f)
	}
	// Every SYN comes before any handshake ends, since a listener whose queue is full takes none.
	answers := s.ask(answered, func(f flow) segment.Segment { return syns[f] }, answerPatience)
	s.check(withTable(s.kernel, s.self, func(t *table) error {
		for _, o := range all {
			if o.answered {
				if err := s.replay(t, o, answers[o.flow]); err != nil {
					return fmt.Errorf("carry a connection that waits at port %d: %w", o.local, err)
				}
			}
		}
		return nil
	}))
}

// replay gives a connection all that it had received after its SYN.
func (s *still) replay(t *table, o *opening, answer segment.Segment) error {
	if answer.Packet == nil || !answer.Has(segment.SYN) || answer.Seq() != o.isn {
		if there, err := t.find(o.flow); err != nil || there.state == 0 || there.state == stateTimeWait {
			return err // nothing listens there now, so the peer is refused
		}
		return errors.New("the listener did not take its handshake")
	}
	// The peer will not send again what the old socket acknowledged, so the new one must take all of that.
	start, data := o.acknowledged()
	last := o.lastValid().HideTimestamps()
	for taken, window := 0, int(answer.Window()); taken < len(data); {
		// A window that never quite closes is rounded up at each acknowledgement, which is how the old socket may
		// have come to hold more than its share.
		size := min(len(data)-taken, replayChunk)
		if size >= window && taken+window < len(data) {
			size = max(window-1, 1)
		}
		s.give(last.Carrying(start+uint32(taken), segment.ACK, data[taken:taken+size]))
		now, err := t.find(o.flow)
		if err != nil || !now.exists() || int(now.unread) <= taken {
			return cmp.Or(err, errors.New("its socket does not take what the old one had"))
		}
		if taken = int(now.unread); taken < len(data) {
			s.drain(0)
			repeat := func(flow) segment.Segment { return last.Carrying(start, segment.ACK, data[:1]) }
			if ack, ok := s.ask([]flow{o.flow}, repeat, answerPatience)[o.flow]; ok {
				window = int(ack.Window()) << (now.scales >> 4)
			}
		}
	}
	for _, packet := range o.received[1:] {
		if end := start + uint32(len(data)); segment.Before(end, packet.End()) || packet.Seq() == end {
			s.give(packet.HideTimestamps().Seal())
		}
	}
	// Only the last of its acknowledgements is news to the peer.
	s.drain(0)
	s.segments[o.flow] = s.segments[o.flow][max(0, len(s.segments[o.flow])-1):]
	return nil
}

// lastValid returns the latest segment whose acknowledgement the socket would take, or else the SYN.
func (o *opening) lastValid() segment.Segment {
	for _, s := range slices.Backward(o.received) {
		if s.Has(segment.ACK) && s.Ack() == o.isn+1 {
			return s
		}
	}
	return o.received[0]
}

// acknowledged returns the data that the connection's socket held, and its first sequence number.
func (o *opening) acknowledged() (start uint32, data []byte) {
	start, data = o.received[0].Seq()+1, make([]byte, min(int(o.unread), o.size))
	for _, s := range o.received {
		at := s.Seq() - start
		if s.Has(segment.SYN) {
			at = 0
		}
		if int(at) < len(data) {
			copy(data[at:], s.Data())
		}
		if s.Has(segment.FIN) && s.End() == start+o.unread {
			data = data[:min(len(data), int(o.unread-1))]
		}
	}
	return start, data
}
