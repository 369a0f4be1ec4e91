package stream

// transmit sends what the windows allow, lost segments first, and an acknowledgement if one is due.
func (s *Stream) transmit() {
	e, f := s.ep, s.flight
	switch {
	case !s.bound():
		s.ask(kindHello)
		return
	case s.finished():
		s.ask(kindDone)
		return
	}
	for i := 0; f.lost > 0 && f.inPipe < int(s.cwnd); i++ {
		if seg := f.out.at(i); seg.is(lost) {
			seg.marks = seg.marks&^lost | again
			f.lost--
			f.inPipe++
			e.host.Stats.Retransmitted++
			s.sendSegment(i)
			if i == 0 {
				f.retryAt = never
			}
			if e.link.Retransmitted(s); !s.usable() {
				return
			}
		}
	}
	s.restartWindow()
	for limit := s.sendLimit(); f.sent < f.out.len() && f.inPipe < int(s.cwnd) && s.acked+uint64(f.sent) < limit && !s.gathering(); {
		if f.sent == 0 {
			f.retryAt = never // it was timing a probe
			f.patience.since, f.patience.extra = e.clock, 0
		}
		s.sendSegment(f.sent)
		f.sent++
		f.inPipe++
	}
	f.limited = f.inPipe >= int(s.cwnd)
	if f.out.len() > 0 && f.retryAt == never {
		f.retryAt = e.clock + s.rtt.timeout(f.retries)
	}
	// An acknowledgement that has only just fallen due waits for the tick that follows each batch of
	// packets, and then covers the whole batch.
	if f.ackAt != never && (f.ackAt <= e.clock && e.ticking || s.is(finQueued) && s.is(finDelivered)) {
		s.sendAck(0)
	}
}

// ask sends a signal that is repeated until it is answered, unless it is on its way and no acknowledgement is owed.
func (s *Stream) ask(what kind) {
	f := s.flight
	if f.retryAt == never || f.ackAt != never {
		s.ep.signal(s.key, s.peerEpoch, what)
		f.retryAt, f.ackAt = s.ep.clock+s.rtt.timeout(f.retries), never
	}
}

func (s *Stream) sendSegment(i int) {
	e, f := s.ep, s.flight
	seg := f.out.at(i)
	f.order++
	seg.order, seg.sentAt = f.order, e.clock

	p := packet{flags: flagData, seq: s.acked + uint64(i), data: seg.bytes()}
	if seg.is(final) {
		p.flags |= flagFinal
	}
	if seg.is(again) {
		p.flags |= flagAgain
	}
	// Past the task's budget the next message waits for this acknowledgement, so the peer must not hold it back.
	if e.clock < e.hurry.until || s.is(full) && i == f.out.len()-1 {
		p.flags |= flagProbe
	}
	if s.opening() {
		p.kind, p.cookie, p.oldest = kindOpen, f.cookie, e.oldestOpening(s.Peer())
	} else {
		s.acknowledge(&p, segmentSize-len(p.data))
	}
	e.send(s.key, s.peerEpoch, &p)
}

func (s *Stream) sendAck(flags uint8) {
	p := packet{flags: flags}
	s.acknowledge(&p, window/8)
	s.ep.send(s.key, s.peerEpoch, &p)
}

// acknowledge makes p say what has arrived. If the selective part is over room bytes, it is left out
// and the acknowledgement stays owed.
func (s *Stream) acknowledge(p *packet, room int) {
	f := s.flight
	p.kind, p.ack, p.unread, p.repairs = kindFlow, s.received, uint64(f.unread), s.repairs
	beyond := f.in.len() - f.unread
	size := (beyond + 7) / 8
	waited := f.unacked > 0 && s.ep.clock-f.arrivedAt > promptAck
	if waited {
		size = max(size, 1)
	}
	if size > room {
		return
	}
	p.sacks = s.ep.host.sacks[:size]
	if clear(p.sacks); waited {
		p.sacks[0] = sackWaited
	}
	for i := range beyond {
		if f.in.at(f.unread+i) != nil {
			p.sacks[i/8] |= 1 << (i % 8)
		}
	}
	f.unacked, f.ackAt = 0, never
}
