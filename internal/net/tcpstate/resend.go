package tcpstate

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/segment"
)

// A socket sleeps for seconds after an outage, since it doubles its timeout at each try, and after a move, since it has
// measured no round trip. The Watch then resends for it if it has the data, and otherwise wakes it.
const (
	tendEvery = 125 * time.Millisecond
	// A connection's first resend comes no sooner than the kernel's would. Later ones wait twice as long.
	resendAfter = 200 * time.Millisecond
	// resendPackets is a new connection's window. It doubles while resends are acknowledged, as in slow start.
	resendPackets, mostDoublings = 10, 3
	// tendBatch bounds the lookups and packets of one round, and so what an overloaded path gets on top of the kernel's own tries.
	tendBatch = 128
	// maxTimeout is the kernel's. A peer that has not been found silent for that long is no longer being sent to.
	maxTimeout = 2*time.Minute + time.Second
)

// Unanswered says that packets to a peer are not getting through.
func (w *Watch) Unanswered(peer netip.Addr) {
	w.mu.Lock()
	defer w.unlock()
	put(&w.silent, peer, time.Now())
	w.tendLater()
}

func (w *Watch) isSilent(peer netip.Addr) bool {
	_, silent := w.silent[peer]
	return silent
}

func (w *Watch) tendLater() {
	if w.tending == nil {
		w.tending = time.AfterFunc(tendEvery, w.tend)
	}
}

// tend looks at the connections whose data has waited long for an acknowledgement.
func (w *Watch) tend() {
	stalled, began := map[flow]*unacked{}, time.Now()
	w.mu.Lock()
	kernel := w.kernel
	maps.DeleteFunc(w.silent, func(_ netip.Addr, at time.Time) bool { return began.Sub(at) > maxTimeout })
	maps.DeleteFunc(w.resumed, func(_ netip.Addr, at time.Time) bool { return began.Sub(at) > slowAfterStall })
	for f, u := range w.kept {
		if len(stalled) < tendBatch && !w.gate.frozen && began.Sub(u.since) >= resendAfter<<min(u.repeats, 1) {
			stalled[f] = u
		}
	}
	unprobed := w.unprobed(began)
	w.mu.Unlock()
	leftToPath := waitingPeers(kernel, stalled)
	w.mu.Lock()
	// Each is looked up once all the same, for measure. More would take the CPU that a slow host lacks.
	maps.DeleteFunc(stalled, func(f flow, u *unacked) bool { return leftToPath[f.peer] && u.lookedUp })
	w.mu.Unlock()
	found, waiting := findAll(kernel, w.self, stalled), findAll(kernel, w.self, unprobed)

	w.mu.Lock()
	packets := w.probe(began, waiting)
	for _, s := range found {
		u := w.kept[s.flow]
		if u != nil && u == stalled[s.flow] {
			u.unmeasured, u.measuredBy = s.info.Rtt == 0, u.segments[0].Seq()+netns.MTU
			u.lookedUp = true
		}
		switch {
		case u != stalled[s.flow] || u.headerSeen.After(began):
		case !s.exists() || s.queued == 0: // a repeat can leave the device after its acknowledgement has come
			w.release(s.flow)
		case leftToPath[s.peer]:
		case hasUrgent(u.segments...): // under another header, its pointer would mark the wrong byte
		case len(packets) < tendBatch && s.oversleeps(began.Sub(u.since)):
			if u.repeats > 0 {
				u.answered = 0
			}
			packets = append(packets, u.again()...)
			u.since, u.repeats = began, u.repeats+1
		}
	}
	if w.tending = nil; len(w.kept)+len(w.resumed)+len(w.silent)+len(w.shut) > 0 {
		w.tendLater()
	}
	w.unlock()
	if len(packets) > 0 {
		kernel.Send(packets)
	}
}

// waitingPeers returns the peers of some connections for which the agent is still delivering packets. It repeats those itself.
func waitingPeers(kernel Kernel, stalled map[flow]*unacked) map[netip.Addr]bool {
	if len(stalled) == 0 {
		return nil
	}
	peers := make([]netip.Addr, 0, len(stalled))
	for f := range stalled {
		peers = append(peers, f.peer)
	}
	return kernel.Waiting(peers)
}

// oversleeps reports whether a socket will not resend soon, although it has waited for longer than its round trip explains.
func (s socket) oversleeps(waited time.Duration) bool {
	// Its average may be of a packet that an outage held up, and after a move so may its least.
	usual := min(4*time.Duration(s.info.Min_rtt)*time.Microsecond, 2*resendAfter)
	return s.timer > resendAfter && (s.info.Rtt == 0 || waited > usual)
}

// again returns the first packets and the last, whose acknowledgements show the socket what else is missing. They go
// under the socket's latest header, with its clock moved on. A restored peer drops a segment with an old
// acknowledgement, and any peer one with an old clock.
func (u *unacked) again() (packets [][]byte) {
	header, mtu := u.present(), netns.MTUTo(u.header.To().Addr())
	window := resendPackets << u.answered
	// Small segments are joined, as a restored socket has joined them. It measures nothing until a whole one is acknowledged.
	rest := slices.SortedStableFunc(slices.Values(u.segments), bySeq)
	for len(rest) > 0 && len(packets) < window {
		seq, flags, data := rest[0].Seq(), rest[0].Flags(), slices.Clone(rest[0].Data())
		if flags&segment.SYN == 0 && segment.Before(seq, u.acked) && segment.Before(u.acked, rest[0].End()) {
			seq, data = u.acked, data[u.acked-seq:]
		}
		for rest = rest[1:]; len(rest) > 0 && len(data) < window*mtu; rest = rest[1:] {
			next, end := rest[0], seq+uint32(len(data))
			if (flags|next.Flags())&segment.SYN != 0 || segment.Before(end, next.Seq()) {
				break
			} else if segment.Before(end, next.End()) {
				flags, data = next.Flags(), append(data, next.Data()[end-next.Seq():]...)
			}
		}
		for _, part := range header.Carrying(seq, flags, nil).Parts(data, mtu) {
			packets = append(packets, part.Packet)
		}
	}
	packets = packets[:min(len(packets), window)]
	last := u.segments[len(u.segments)-1]
	if sent, _ := segment.Parse(packets[len(packets)-1]); sent.End() != last.End() {
		parts := header.Carrying(last.Seq(), last.Flags(), last.Data()).Split(mtu)
		packets = append(packets, parts[len(parts)-1].Packet)
	}
	return packets
}

// measure keeps an unmeasured socket from taking its stall for its first round trip, from which BBR sets its pace: a
// kilobyte a second. The socket is not told of what has arrived out of order. A packet that acknowledges more may have
// waited anywhere, so that acknowledgement goes ahead of it with an echo of the present.
func (w *Watch) measure(f flow, s segment.Segment) {
	u := w.kept[f]
	if u == nil || !u.unmeasured || !s.Has(segment.ACK) || s.Has(segment.SYN|segment.RST) {
		return
	}
	if s.HideSACK(); segment.Before(s.Ack(), u.segments[0].End()) {
		return
	}
	u.unmeasured = segment.Before(s.Ack(), u.measuredBy)
	if clock, ok := u.clock(); ok {
		if ack, ok := s.Echoing(clock); ok {
			_ = w.kernel.Inject(ack.Packet) // at worst the socket is slow for a while
		}
	}
}

// present returns a copy of the header, with its clock moved on.
func (u *lastHeader) present() segment.Segment {
	header := u.header.Clone()
	if clock, ok := u.clock(); ok {
		header.RaiseTimestamp(clock)
	}
	return header
}

// clock returns the socket's clock of milliseconds, if it has one, and is never ahead of that.
func (u *lastHeader) clock() (uint32, bool) {
	clock, ok := u.header.Timestamp()
	return clock + uint32(max(time.Since(u.headerSeen).Milliseconds()*999/1000-1, 0)), ok
}

// repeated reports whether a segment starts where its connection's last one did, as after a timeout. Connections that
// share a slot hide each other's, so a task with hundreds of busy ones relies on Unanswered.
func (w *Watch) repeated(s segment.Segment) bool {
	ports := uint32(s.From().Port())<<16 | uint32(s.To().Port())
	mark := uint64(ports)<<32 | uint64(s.Seq())
	return w.lastSent[ports*0x9e3779b1>>16%uint32(len(w.lastSent))].Swap(mark) == mark
}

// Rouse is for a device that has had no reader, and so has lost all that was sent. Each socket tells its peer how much
// it has and can take, one that has backed off sends again, and a window that may have opened is probed.
func (w *Watch) Rouse() error {
	w.mu.Lock()
	kernel := w.kernel
	w.keepAWhile()
	w.unlock()
	if kernel == nil {
		return nil
	}
	return w.rouseAll(kernel, func(socket) bool { return true }, func(socket) bool { return true })
}

// rouseAll rouses the connections for which listed holds, and then found, once those that have data have been looked up.
func (w *Watch) rouseAll(kernel Kernel, listed, found func(socket) bool) error {
	return withTable(kernel, w.self, func(t *table) error {
		sockets, err := t.list(connections, func(s socket) bool { return s.state != stateSynSent && s.state != stateSynReceived && listed(s) })
		for i := 0; i < len(sockets) && err == nil; i++ {
			if sockets[i].queued > 0 {
				sockets[i], err = t.find(sockets[i].flow)
			}
			if err == nil && sockets[i].exists() && found(sockets[i]) {
				err = w.rouse(kernel, sockets[i], time.Now().Add(resendAfter))
			}
		}
		return err
	})
}

// A sleeper is a socket that has backed off or is blocked, and has been asked for its sequence number.
type sleeper struct {
	socket
	// Until then it gets no packet. One that acknowledged a few bytes would leave it asleep, and deaf to undoBackoff.
	deafUntil time.Time
}

// rouse makes a socket send an acknowledgement, which Sent passes to undoBackoff.
func (w *Watch) rouse(kernel Kernel, s socket, deafUntil time.Time) error {
	if s.blocked() {
		deafUntil = time.Time{}
	}
	if s.blocked() || s.info.Retransmits > 0 && s.inFlight() > 0 {
		w.mu.Lock()
		_, asked := w.rousing[s.flow]
		put(&w.rousing, s.flow, sleeper{s, deafUntil})
		if w.unlock(); asked {
			return nil
		}
		time.AfterFunc(time.Second, func() { // it need not answer
			w.mu.Lock()
			defer w.unlock()
			delete(w.rousing, s.flow)
		})
	}
	return kernel.Inject(s.stray(w.self).Packet)
}

// undoBackoff tells a socket that its tries found no route. It then takes back one doubling for each, and resends if
// its timeout has passed (RFC 6069). The error must quote its oldest unacknowledged byte.
func (w *Watch) undoBackoff(f flow, answer segment.Segment) {
	s, asked := w.rousing[f]
	if !asked {
		return
	}
	if delete(w.rousing, f); s.blocked() {
		w.suspectShut(f, answer)
		return
	}
	noRoute := answer.Carrying(answer.Seq()-s.inFlight(), segment.ACK, nil).NoRoute()
	for range s.info.Backoff {
		_ = w.kernel.Inject(noRoute) // at worst it waits for its timer
	}
}
