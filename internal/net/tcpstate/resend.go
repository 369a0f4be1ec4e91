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
	// Rounds are tendEvery apart, or tendSoon while connections wait for their turn.
	tendEvery, tendSoon = 125 * time.Millisecond, 25 * time.Millisecond
	// A connection's first resend comes no sooner than the kernel's would. Later ones wait twice as long.
	resendAfter = 200 * time.Millisecond
	// resendPackets is a new connection's window. It doubles while resends are acknowledged, as in slow start.
	resendPackets, mostDoublings = 10, 3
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

// tendNow brings the next round forward. If one is under way, the next follows it soon.
func (w *Watch) tendNow() {
	if w.hurried {
		return
	}
	w.hurried = true
	if w.tending == nil || w.tending.Stop() {
		w.tending = time.AfterFunc(0, w.tend)
	}
}

// tend looks at the connections whose data has waited long for an acknowledgement.
func (w *Watch) tend() {
	began := time.Now()
	w.mu.Lock()
	kernel := w.kernel
	w.hurried = false
	maps.DeleteFunc(w.silent, func(_ netip.Addr, at time.Time) bool { return began.Sub(at) > maxTimeout })
	maps.DeleteFunc(w.resumed, func(_ netip.Addr, at time.Time) bool { return began.Sub(at) > slowAfterStall })
	peers, unprobed := w.stalledPeers(began), w.unprobed(began)
	w.mu.Unlock()
	var settled map[netip.Addr]time.Time
	if len(peers) > 0 {
		settled = kernel.Settled(peers)
	}
	w.mu.Lock()
	allowed := w.pace.allowance(began)
	stalled, probes, more := w.chooseStalled(began, settled, allowed)
	w.mu.Unlock()
	found, waiting := findAll(kernel, w.self, stalled), findAll(kernel, w.self, unprobed)

	w.mu.Lock()
	var packets, unpaced [][]byte
	for _, s := range found {
		u := w.kept[s.flow]
		if u != stalled[s.flow] {
			continue
		}
		u.unmeasured, u.measuredBy = s.info.Rtt == 0, u.segments[0].Seq()+netns.MTU
		u.lookedUp = true
		switch {
		case !s.exists() || s.queued == 0: // a repeat can leave the device after its acknowledgement has come
			if !u.headerSeen.After(began) {
				w.release(s.flow)
			}
		case !u.lost && (u.headerSeen.After(began) || u.leftToPath(settled[s.peer])):
		case hasUrgent(u.segments...): // under another header, its pointer would mark the wrong byte
			u.lost = false
		case probes[s.peer] == s.flow:
			unpaced = append(unpaced, u.resend(began)...)
		case len(packets) >= allowed:
			more = true
		case u.lost || s.oversleeps(began.Sub(u.since)):
			packets = append(packets, u.resend(began)...)
		}
	}
	w.pace.spend(began, len(stalled)-len(probes), len(packets), more)
	packets = slices.Concat(packets, unpaced, w.probe(began, waiting))
	w.tending = nil
	switch {
	case w.hurried, more && began.Sub(w.pace.resent) < promptAnswer: // answers may soon pay for more
		w.hurried, w.tending = true, time.AfterFunc(tendSoon, w.tend)
	case len(w.kept)+len(w.resumed)+len(w.silent)+len(w.shut) > 0:
		w.tendLater()
	}
	w.unlock()
	if len(packets) > 0 {
		kernel.Send(packets)
	}
}

// stalled reports whether a connection has waited long enough for a resend.
func (u *unacked) stalled(now time.Time) bool {
	return u.lost || now.Sub(u.since) >= resendAfter<<min(u.repeats, 1)
}

// leftToPath reports whether the agent may still be delivering a connection's data, given its peer's time of Kernel.Settled.
func (u *unacked) leftToPath(settled time.Time) bool { return !u.lost && !u.since.Before(settled) }

func (w *Watch) stalledPeers(now time.Time) []netip.Addr {
	var peers map[netip.Addr]bool
	for f, u := range w.kept {
		if !w.gate.frozen && u.stalled(now) {
			put(&peers, f.peer, true)
		}
	}
	return slices.Collect(maps.Keys(peers))
}

// chooseStalled returns at most so many connections to look up, and whether others need a resend too. On top of those
// comes each peer's probe, one lost connection. The path paces probes, and thousands of dead peers' would starve the living.
func (w *Watch) chooseStalled(now time.Time, settled map[netip.Addr]time.Time, most int) (chosen map[flow]*unacked, probes map[netip.Addr]flow, more bool) {
	if len(settled) == 0 {
		return nil, nil, false
	}
	// The first of these needs a resend most. The last is looked up once all the same, for measure.
	var lost, unanswered, leftToPath []flow
	for f, u := range w.kept {
		switch _, probed := probes[f.peer]; {
		case !u.stalled(now):
		case u.lost && !probed:
			put(&probes, f.peer, f)
			put(&chosen, f, u)
		case u.lost:
			lost = append(lost, f)
		case !u.leftToPath(settled[f.peer]):
			unanswered = append(unanswered, f)
		case !u.lookedUp:
			leftToPath = append(leftToPath, f)
		}
	}
	all := slices.Concat(lost, unanswered, leftToPath)
	for _, f := range all[:min(len(all), most)] {
		put(&chosen, f, w.kept[f])
	}
	return chosen, probes, len(lost)+len(unanswered) > most
}

// resend returns a connection's packets, and counts the try.
func (u *unacked) resend(now time.Time) [][]byte {
	if u.repeats > 0 {
		u.answered = 0
	}
	packets := u.again()
	u.since, u.repeats, u.resent, u.lost = now, u.repeats+1, len(packets), false
	return packets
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
		sockets, err := t.listAny(connections, withInfo, func(s socket) bool {
			return t.throughDevice(s) && s.state != stateSynSent && s.state != stateSynReceived && listed(s)
		})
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
	asked     time.Time
}

// rouse makes a socket send an acknowledgement, which Sent passes to undoBackoff.
func (w *Watch) rouse(kernel Kernel, s socket, deafUntil time.Time) error {
	if s.blocked() {
		deafUntil = time.Time{}
	}
	sleeps := s.blocked() || s.info.Retransmits > 0 && s.inFlight() > 0
	if !sleeps && s.unconfirmed() { // it has nothing to acknowledge, and could send data before it answers
		return nil
	}
	if sleeps && !w.expectAnswer(s, deafUntil) {
		return nil
	}
	return kernel.Inject(s.stray(w.self).Packet)
}

// expectAnswer notes a sleeper, and reports whether it has yet to be asked.
func (w *Watch) expectAnswer(s socket, deafUntil time.Time) bool {
	w.mu.Lock()
	defer w.unlock()
	if earlier, asked := w.rousing[s.flow]; asked {
		w.rousing[s.flow] = sleeper{s, deafUntil, earlier.asked}
		return false
	}
	now := time.Now()
	put(&w.rousing, s.flow, sleeper{s, deafUntil, now})
	time.AfterFunc(time.Second, func() { // it need not answer
		w.mu.Lock()
		defer w.unlock()
		if w.rousing[s.flow].asked.Equal(now) {
			delete(w.rousing, s.flow)
		}
	})
	return true
}

// undoBackoff tells a socket that its tries found no route. It then takes back one doubling for each, and resends if
// its timeout has passed (RFC 6069). The error must quote its oldest unacknowledged byte. An unconfirmed socket's answer
// goes on to its peer with that number.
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
	if s.unconfirmed() {
		answer.Renumber(answer.Seq() - s.inFlight())
	}
}
