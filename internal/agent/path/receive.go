package path

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// news reports whether a packet for a task brings news for the whole host: that its task or its sender has been
// replaced, or a mapping for the cache.
func (p *Path) news(t *slot, m *wire.Data) bool {
	if t.epoch < m.Epoch {
		return true
	}
	known, _ := p.routes.Peek(m.Src.ID)
	if known.Version >= m.Src.Version || !t.takes(m) {
		return false
	}
	old := p.slots.Get(m.Src.ID)
	return p.routes.Wants(m.Src) || old != nil && old.epoch < m.Src.Epoch
}

// takeNews acts on what news has found.
func (p *Path) takeNews(now time.Time, t *slot, m *wire.Data) {
	if t.epoch < m.Epoch {
		p.keeper.Fence(now, m.Dst, m.Epoch)
	} else {
		p.routes.Learn(now, m.Src)
	}
}

// receive handles a packet whose news has been taken. t is its task's slot, or nil.
func (l *Lane) receive(now time.Time, from addr.Locator, t *slot, m *wire.Data) {
	l.met.add(from)
	if m.Flags&wire.FlagRouted != 0 && !m.Old {
		l.path.routes.Routers.Heard(from)
	}
	if m.Flags&wire.FlagProbe != 0 {
		l.receiveProbe(now, from, t, m)
	} else {
		l.place(now, t, m)
	}
}

// place gives a packet to its task, holds it, or sends it on. It returns what a trace would say of that: the fate
// is zero for a twin that is of no use here, and the hop is zero unless it was sent on.
func (l *Lane) place(now time.Time, t *slot, m *wire.Data) (fate wire.Fate, hop addr.Locator) {
	switch {
	case t != nil && t.takes(m):
		return l.take(now, t, m), 0
	case m.Flags&(wire.FlagTwin|wire.FlagBare) == 0:
		hop = l.passOn(now, m)
		if hop == 0 {
			return wire.Unroutable, 0
		}
		return wire.Sent, hop
	case t != nil && t.state == released && t.next.Stamp > m.Stamp && m.Flags&wire.FlagBare == 0:
		// The twin's original may have no way: it went to a router that cannot reach here, or to an earlier source.
		l.follow(t, m)
	}
	return 0, 0
}

// take is for a packet that has reached its task.
func (l *Lane) take(now time.Time, t *slot, m *wire.Data) wire.Fate {
	if known := l.path.routes.Use(m.Src.ID); known.Epoch > m.Src.Epoch {
		l.notify(now, m.Origin, wire.Stale, known) // which fences the old copy
		if !l.path.routes.JustDeleted(now, m.Src) {
			t.drop(DropFenced)
			return wire.SourceFenced
		}
	}
	if (m.Tenant != t.tenant || m.Denied) && !l.screen(now, t, m) {
		return wire.Denied
	}
	p := t.find(m.Src.ID, l.path.clock.meet(now, m.Number))
	if p.crossed(m) {
		l.counters.Duplicates++
		return wire.Arrived
	}
	p.judgePacket(p.active, m)
	p.hear(m)
	l.takeReceipt(now, p, m)
	if p.sizing != nil {
		p.sizing.confirm(m)
	}
	l.takeEcho(now, p, m)
	if p.ignoresOpening(now, m) || l.enqueues(now, p, m) {
		l.arrival.peer = nil
		return wire.Arrived
	}
	if m.Flags&wire.FlagAsk != 0 {
		l.owe(now, p)
		p.asked = true
	}
	// One that the window has passed may never have been delivered. Without a receipt, a gateway gives it a new number.
	if m.Registered && (m.Number > p.window.floor || wire.WayOf(m.Payload) != wire.Inward) {
		l.sign(now, p, m.Number)
	}

	switch {
	case m.Flags&wire.FlagBare != 0:
		p.takeWithdrawal(m)
	case m.Flags&wire.FlagProbe != 0: // it is not for the task
	case t.state == running:
		l.deliverHeldFrom(now, t, m.Src.ID)
		if m.Flags&wire.FlagRouted == 0 && !m.Registered && !t.gateway && len(l.intake.packets) == 0 {
			l.arrival = arrival{p, now, headerOf(m)}
		}
		l.deliver(now, p, m.Src.Epoch, m.Number, m.Payload)
		if p.asked && mindsRepeats(m.Payload) { // a stall before the echo would have another gateway send it too
			l.sendEcho(now, p)
		}
	default:
		l.hold(t, m)
		// The target gets its copies as they come. Sent all at once on release, those of a long freeze
		// would overflow its socket.
		if t.next.Host != 0 {
			m.Flags |= wire.FlagMissed
			l.follow(t, m)
		} else if t.expected() && m.Stamp < t.mapping.Version && m.Flags&wire.FlagTwin == 0 {
			// It is meant for an earlier stay here, so the source has no copy, and the task may never come.
			l.passOn(now, m)
		}
	}
	if t.state == running {
		return wire.Arrived
	}
	return wire.Held
}

// deliver is the only way to a task, and takes each packet once.
func (l *Lane) deliver(now time.Time, p *peer, epoch uint32, number tick, payload []byte) {
	if !p.slot.admit(p, epoch, number) {
		l.counters.Duplicates++
		return
	}
	l.handOver(now, p, epoch, number, payload)
}

// handOver gives a task a packet that has been admitted.
func (l *Lane) handOver(now time.Time, p *peer, epoch uint32, number tick, payload []byte) {
	t := p.slot
	t.countIn(p, payload)
	t.watchIn(p)
	if !t.noteAnswer(p.id, payload) {
		return
	}
	t.unanswered.noteAnswer(payload)
	p.noteData(payload)
	if !l.postpone(now, p, deferredPacket{epoch, number, payload}) {
		t.inbox.Deliver(now, p.id, epoch, p.markedIfLate(number, payload))
	}
}

// follow sends a packet to the target of its task's move.
func (l *Lane) follow(t *slot, m *wire.Data) {
	m.Stamp, m.Epoch = t.next.Stamp, t.epoch
	l.Send(t.next.Host, m)
}

// passOn handles a packet for a task that is not here, and returns its next hop, or zero. It goes to another host
// only under a strictly higher stamp, so it cannot loop. If it is lost from here on, its origin retries.
func (l *Lane) passOn(now time.Time, m *wire.Data) addr.Locator {
	if !m.Old {
		l.passedOn = now
	}
	l.counters.PassedOn++
	m.Flags |= wire.FlagMissed
	r, committed := l.path.newest(now, m.Dst)
	hop := r.Locator
	switch {
	case r.Version <= m.Stamp || hop == l.path.self:
		hop = 0
	case committed:
		l.notify(now, m.Origin, wire.Stale, r.Mapping)
	case m.Flags&wire.FlagRetry != 0: // the sender may reach a target that this source cannot
		l.notify(now, m.Origin, wire.Moving, addr.Mapping{ID: m.Dst, Locator: hop, Version: r.Version})
	}
	if hop != 0 {
		m.Stamp, m.Epoch = r.Version, r.Epoch
	} else {
		hop = l.path.routes.Routers.At(l.path.routes.Routers.First(now))
	}
	if hop == 0 {
		l.drop(DropNoRouter)
		return 0
	}
	l.Send(hop, m)
	return hop
}

// notify sends a hint. A host knows only that a mapping held at its own version, so that is the AsOf.
func (l *Lane) notify(now time.Time, to addr.Locator, kind wire.HintKind, m addr.Mapping) {
	l.hints.Add(now, to, kind, wire.Hint{Mapping: m, AsOf: m.Version}, 0)
}
