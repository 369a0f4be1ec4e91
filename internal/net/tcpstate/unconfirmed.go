package tcpstate

import (
	"slices"

	"perch.example/perch/internal/net/segment"
)

// A listener whose queue is full may have nothing of a connection but the SYN cookie that it gave out. It takes only a
// segment that is numbered at the connection's first byte, and answers any other with a reset. Left alone, the socket
// sends no other. But its answer to a stray is numbered after its data, and the window probe that ends a dump is numbered
// before. So those never leave a socket that is unconfirmed. Its peer gets an acknowledgement with the right number instead.

// unconfirmed reports whether nothing shows that the peer of a socket, which has its info, has a socket too. The count of
// acknowledged bytes includes the SYN. A restored socket's counts start again. Either way, it has had no data to acknowledge.
func (s socket) unconfirmed() bool {
	open := s.exists() && s.state != stateSynSent && s.state != stateSynReceived
	return open && s.info.Bytes_received == 0 && s.info.Bytes_acked <= 1
}

func isAcknowledgement(s segment.Segment) bool { return s.Bare() && !s.Has(segment.RST) }

// spareCookies replaces the bare acknowledgements that each unconfirmed socket has sent in a freeze with one that is
// numbered at its first unacknowledged byte.
func (g *gathering) spareCookies(t *table) error {
	var unasked []flow
	sockets := map[flow]socket{}
	for f, segments := range g.segments {
		at := slices.IndexFunc(segments, isAcknowledgement)
		if at < 0 {
			continue
		}
		if sent, known := g.flights[f]; known {
			if sent.unconfirmed() {
				g.acknowledgeAt(f, segments[at], sent.Start)
			}
			continue
		}
		s, err := t.find(f)
		if err != nil {
			return err
		}
		if s.owned && s.unconfirmed() {
			unasked, sockets[f] = append(unasked, f), s
		}
	}
	for f, answer := range g.states(unasked) {
		if isAcknowledgement(answer) {
			g.acknowledgeAt(f, answer, newFlight(sockets[f], answer).Start)
		}
	}
	return nil
}

func (g *gathering) acknowledgeAt(f flow, ack segment.Segment, seq uint32) {
	g.segments[f] = append(slices.DeleteFunc(g.segments[f], isAcknowledgement), ack.Carrying(seq, segment.ACK, nil))
}

// unconfirmedAck returns the acknowledgement that ends an old socket's segments, if it is numbered at the start of their
// data. That shows that the socket was unconfirmed, which the restored one cannot tell.
func unconfirmedAck(old []segment.Segment) (_ segment.Segment, unconfirmed bool) {
	if len(old) == 0 {
		return segment.Segment{}, false
	}
	ack := old[len(old)-1]
	startsThere := func(s segment.Segment) bool { return !s.Bare() && s.Seq() == ack.Seq() }
	return ack, isAcknowledgement(ack) && slices.ContainsFunc(old, startsThere)
}

// numberedAsBefore returns a restored socket's answer to a stray, for its peer.
func numberedAsBefore(answer segment.Segment, old []segment.Segment) segment.Segment {
	if ack, unconfirmed := unconfirmedAck(old); unconfirmed {
		return answer.Carrying(ack.Seq(), segment.ACK, nil)
	}
	return answer
}

// restoreEchoes has each restored socket that was unconfirmed echo the timestamp that the old one did, and not zero. A
// cookie keeps the window's scale there. Without it the peer would send only a few bytes in each round trip.
func (s *still) restoreEchoes(old map[flow][]segment.Segment) {
	var acks map[flow]segment.Segment
	for f, segments := range old {
		if ack, unconfirmed := unconfirmedAck(segments); unconfirmed {
			put(&acks, f, ack)
		}
	}
	for _, restored := range findAll(s.kernel, s.self, acks) {
		ack := acks[restored.flow]
		if clock, timed := ack.Echo(); timed && restored.exists() {
			sent := flight{socket: restored, Block: segment.Block{Start: ack.Seq()}}
			s.give(sent.update(s, ack.Ack(), restored.info.Snd_wnd).BuildTimed(clock, 0))
		}
	}
}
