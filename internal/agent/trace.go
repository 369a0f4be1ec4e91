package agent

import (
	"encoding/binary"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// Offsets in a probe's payload, after its nonce.
const (
	probeAsker = 8
	probeHop   = 16
)

var presences = [...]wire.Presence{
	arriving: wire.TaskArriving, running: wire.TaskRunning, freezing: wire.TaskFrozen, frozen: wire.TaskFrozen,
	released: wire.TaskReleased, gone: wire.TaskAbsent,
}

// account says what this host knows of a task, and disturbs nothing by looking.
func (a *Agent) account(asker addr.Locator, q *wire.Query) {
	silent := func(node addr.Locator) bool { return !a.silence.answering(node) }
	m := &wire.Account{
		Nonce: q.Nonce, Standing: wire.Current, Presence: wire.TaskAbsent,
		Routers: slices.DeleteFunc(slices.Clone(a.routers), silent),
	}
	if e := a.cache.Peek(q.Task); e != nil {
		m.Known, m.Suspect = e.Mapping(), e.Doubted || silent(e.Locator)
	}
	if t := a.tasks[q.Task]; t != nil {
		m.Presence, m.Copy = presences[t.state], t.mapping
	}
	a.cfg.Sender.Send(asker, m)
}

func (a *Agent) sendProbe(now time.Time, asker addr.Locator, p *wire.Probe) {
	s := &wire.Sighting{Nonce: p.Nonce, Fate: wire.SourceAbsent}
	if t := a.tasks[p.Src]; t != nil && t.state != arriving && t.state != released {
		payload := make([]byte, wire.ProbePayload, wire.MaxPayload)
		binary.BigEndian.PutUint64(payload, p.Nonce)
		binary.BigEndian.PutUint64(payload[probeAsker:], uint64(asker))
		payload[probeHop] = 1
		if p.Large {
			payload = payload[:wire.MaxPayload]
		}
		m := &wire.Data{Flags: wire.FlagProbe, Origin: a.cfg.Self, Src: t.mapping, Dst: p.Dst, Payload: payload}
		a.follow(s, func() { a.dispatch(now, m) })
	}
	a.cfg.Sender.Send(asker, s)
}

// receiveProbe treats a probe as any packet, and tells the asker what came of it.
func (a *Agent) receiveProbe(now time.Time, from addr.Locator, m *wire.Data) {
	if len(m.Payload) < wire.ProbePayload {
		a.drop(DropUnexpected)
		return
	}
	asker := addr.Locator(binary.BigEndian.Uint64(m.Payload[probeAsker:]))
	s := &wire.Sighting{Nonce: binary.BigEndian.Uint64(m.Payload), Hop: m.Payload[probeHop], From: from, Stamp: m.Stamp}
	m.Payload[probeHop]++
	fenced := a.stats.Drops[DropFenced]
	a.follow(s, func() { a.receiveData(now, m) })
	switch t := a.tasks[m.Dst]; {
	case m.Flags&wire.FlagTwin != 0 && !t.wantsTwins():
		return // the original tells the story
	case t == nil || t.state == released:
	case a.stats.Drops[DropFenced] > fenced:
		s.Fate = wire.SourceFenced
	case t.state == running:
		s.Fate = wire.Arrived
	default:
		s.Fate = wire.Held
	}
	a.cfg.Sender.Send(asker, s)
}

// follow notes where forward first sends a packet. It watches from outside, so that a probe takes the
// very decisions that other packets do, and they pay nothing for it.
func (a *Agent) follow(s *wire.Sighting, forward func()) {
	s.Fate = wire.Unroutable
	sender := a.cfg.Sender
	a.cfg.Sender = tap{sender, s}
	forward()
	a.cfg.Sender = sender
}

type tap struct {
	wire.Sender
	sighting *wire.Sighting
}

func (t tap) Send(to addr.Locator, m wire.Message) {
	if data, ok := m.(*wire.Data); ok && data.Flags&wire.FlagProbe != 0 && t.sighting.To == 0 {
		t.sighting.Fate, t.sighting.To, t.sighting.Stamp = wire.Sent, to, data.Stamp
	}
	t.Sender.Send(to, m)
}
