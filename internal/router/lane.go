package router

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
	"perch.example/perch/internal/wire/hint"
)

const (
	// A lane that is handed busyBatches batches of fullBatch packets in a row is not keeping up with its
	// socket. It then sends only busyHints redirects a batch: never none, as redirects are what ends the
	// load, and what tells hosts that the router is alive.
	fullBatch   = 24 // of the 32 that a socket reads at once
	busyBatches = 16
	busyHints   = 2

	// hintSlots covers the hints that a lane can send in one hint.Interval, a few times over.
	hintSlots = 4096
)

// A Lane does the part of a router's work that only reads the table, which is nearly all of it. Lanes
// run in parallel with each other and with the core, but calls to one lane may not overlap.
type Lane struct {
	view     *view
	sender   wire.Sender
	hints    hint.Batcher
	answers  wire.Hints // scratch
	moving   wire.Hints // scratch
	counters Counters

	packets, hinted int // in this batch
	full            int // batches in a row
}

// NewLane returns a lane for one more socket. The core has its own.
func (c *Core) NewLane(sender wire.Sender) *Lane {
	return &Lane{view: c.view, sender: sender, hints: hint.Batcher{Slots: hintSlots}}
}

// Handle deals with a message, or reports false if Core.Receive must be given it instead.
func (l *Lane) Handle(now time.Time, from addr.Locator, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Data:
		r := l.view.route(now, m)
		return l.take(now, m, &r)
	case *wire.Lookup:
		l.view.mu.RLock()
		ahead := m.Floor > l.view.state.Revision()
		l.view.mu.RUnlock()
		if !ahead {
			l.answer(now, from, m)
		}
		return !ahead
	case *wire.DNS:
		l.answerDNS(now, from, m)
		return true
	default:
		return false
	}
}

// take finishes a packet, unless it may have to wait or shows that the router lags.
func (l *Lane) take(now time.Time, m *wire.Data, r *route) bool {
	l.packets++
	if r.mode != Serving || r.verdict.waits() || m.Src.Version > r.asOf {
		return false
	}
	l.finish(now, m, r)
	return true
}

// Flush ends a batch of messages.
func (l *Lane) Flush() {
	if l.packets >= fullBatch {
		l.full++
	} else if l.packets > 0 {
		l.full = 0
	}
	l.packets, l.hinted = 0, 0
	l.hints.Flush(l.sender)
}

// Counters returns what the lane has done.
func (l *Lane) Counters() Counters {
	counters := l.counters
	counters.Hints = l.hints.Stats.Sent
	counters.HintsShed += l.hints.Stats.Shed
	return counters
}

// finish forwards or drops a packet that will wait no longer, and corrects its sender.
func (l *Lane) finish(now time.Time, m *wire.Data, r *route) {
	about := r.dst
	switch dropped := &l.counters.Dropped; r.verdict {
	case deliver, overtaken:
		m.Flags |= wire.FlagRouted
		m.Stamp, m.Epoch = r.dst.Version, r.dst.Epoch
		l.sender.Send(r.dst.Locator, m)
		l.counters.Forwarded++
		if r.target != 0 {
			m.Flags |= wire.FlagTwin
			l.sender.Send(r.target, m)
		}
	case moving:
		m.Flags |= wire.FlagRouted
		m.Stamp, m.Epoch = r.move, r.dst.Epoch
		l.sender.Send(r.target, m)
		l.counters.Forwarded++
	case fenced:
		dropped.Fenced++
		about = r.src
	case nowhere:
		dropped.Nowhere++
	case unissued:
		dropped.Unissued++
	case missed:
		dropped.Missed++
	}
	if r.verdict != overtaken {
		l.redirect(now, m.Origin, about, r)
	}
	// The sender may reach a host that this router cannot, and no redirect names these.
	if r.verdict == deliver || r.verdict == moving {
		if r.vouched {
			l.hint(now, m.Origin, wire.Lead, r.dst, r)
		} else if r.mode != Serving {
			l.hint(now, m.Origin, wire.Guess, r.dst, r)
		}
		if r.target != 0 {
			l.hint(now, m.Origin, wire.Moving, addr.Mapping{ID: m.Dst, Locator: r.target, Version: r.move}, r)
		}
	}
}

func (l *Lane) redirect(now time.Time, to addr.Locator, m addr.Mapping, r *route) {
	switch {
	case r.mode != Serving:
	case r.verdict == nowhere && r.deleted:
		l.hint(now, to, wire.Deleted, m, r)
	case r.verdict == nowhere && r.led && !r.unknown:
		l.hint(now, to, wire.Lost, m, r)
	default:
		l.hint(now, to, wire.Redirect, m, r)
	}
}

func (l *Lane) hint(now time.Time, to addr.Locator, kind wire.HintKind, m addr.Mapping, r *route) {
	switch {
	case to == 0:
	case l.full >= busyBatches && l.hinted >= busyHints:
		l.counters.HintsShed++
	default:
		l.hints.Add(now, to, kind, wire.Hint{Mapping: m, AsOf: r.asOf}, r.number)
		l.hinted++
	}
}

func (l *Lane) answer(now time.Time, to addr.Locator, m *wire.Lookup) {
	l.answers = wire.Hints{Kind: wire.Answer, Hints: l.answers.Hints[:0]}
	l.moving = wire.Hints{Kind: wire.Moving, Hints: l.moving.Hints[:0]}
	if l.view.lookup(now, m.IDs, &l.answers, &l.moving); len(l.answers.Hints) == 0 {
		l.counters.Dropped.Lookups++
		return
	}
	l.sender.Send(to, &l.answers)
	l.counters.Lookups++
	// An answer ends the host's doubt, so it must not be the last word on a source that has released the task and restarted.
	if len(l.moving.Hints) > 0 {
		l.sender.Send(to, &l.moving)
	}
}

// lookup appends an answer for each identifier and a lead for each open move, or nothing unless the router is serving.
func (v *view) lookup(now time.Time, ids []addr.ID, answers, moving *wire.Hints) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if v.modeAt(now) != Serving {
		return
	}
	asOf := v.state.Revision()
	for _, id := range ids {
		m, _ := v.state.Table().Get(id)
		answers.Hints = append(answers.Hints, wire.Hint{Mapping: m, AsOf: asOf})
		if move, open := v.state.Move(id); open {
			moving.Hints = append(moving.Hints, wire.Hint{Mapping: addr.Mapping{ID: id, Locator: move.Target, Version: move.ID}, AsOf: asOf})
		}
	}
}

// A verdict is what the table says of a packet.
type verdict uint8

const (
	deliver verdict = iota
	moving          // it has missed its task, whose move is open; the source may have released it and restarted
	fenced          // its sender is an old copy of a task that was lost or deleted
	nowhere         // its task is lost or deleted

	// A change that is on its way may overturn these.
	unissued  // its identifier is past the end of the table
	missed    // it has missed its task, and the table has no newer place
	overtaken // its stamp is ahead of the table, whose place is still better than none
)

func (v verdict) waits() bool { return v >= unissued }

// A route is one consistent reading of the view for one packet.
type route struct {
	src, dst addr.Mapping
	target   addr.Locator // of the open move, if dst has one
	move     addr.Revision
	asOf     addr.Revision
	number   uint64 // the packet's
	mode     Mode
	vouched  bool // stranded, but caught up
	led      bool // it keeps up with the leader
	deleted  bool // dst is
	unknown  bool // if dst is mapped nowhere, a host that has yet to rejoin may have it
	verdict  verdict
}

func (v *view) route(now time.Time, m *wire.Data) route {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.routeLocked(now, m)
}

func (v *view) routeLocked(now time.Time, m *wire.Data) (r route) {
	var status table.Status
	r.src, _ = v.state.Table().Get(m.Src.ID)
	r.dst, status = v.state.Table().Get(m.Dst)
	missing := status == table.Deleted && v.state.Table().Missing(m.Dst)
	r.deleted, r.unknown = status == table.Deleted && !missing, missing || v.state.Unclaimed(r.dst)
	if move, open := v.state.Move(m.Dst); open {
		r.target, r.move = move.Target, move.ID
	}
	r.asOf, r.mode, r.number = v.state.Revision(), v.modeAt(now), m.Number
	r.vouched = r.mode == Stranded && now.Before(v.vouched)
	r.led = v.trust.led

	ahead := m.Stamp > r.asOf
	switch {
	case m.Src.Epoch < r.src.Epoch:
		r.verdict = fenced
	case status == table.Unissued:
		r.verdict = unissued
	case r.deleted || r.dst.Locator == 0 && !ahead:
		r.verdict = nowhere
	case r.dst.Locator == 0 || m.Flags&wire.FlagMissed != 0 && r.dst.Version <= m.Stamp:
		if r.verdict = missed; r.move > m.Stamp {
			r.verdict = moving
		}
	case ahead:
		r.verdict = overtaken
	}
	return r
}
