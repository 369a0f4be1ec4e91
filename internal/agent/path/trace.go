package path

import (
	"encoding/binary"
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
	arriving: wire.TaskArriving, restored: wire.TaskArriving, running: wire.TaskRunning,
	freezing: wire.TaskFrozen, frozen: wire.TaskFrozen, released: wire.TaskReleased, gone: wire.TaskAbsent,
}

// A Vacatable inbox can run with nothing behind it.
type Vacatable interface {
	// Vacant reports whether it does so now.
	Vacant() bool
}

// account says what this host knows of a task, and disturbs nothing by looking.
func (p *Path) account(asker addr.Locator, q *wire.Query) {
	m := &wire.Account{Nonce: q.Nonce, Standing: wire.Current, Presence: wire.TaskAbsent}
	if !p.routes.Routers.Silent() {
		m.Routers = p.routes.Routers.All()
	}
	m.Known, m.Suspect = p.routes.Peek(q.Task)
	for _, t := range p.slots.All() {
		if peer := t.peers.byID.Get(q.Task); peer != nil && peer.mode != direct && peer.tried == m.Known.Locator {
			m.Suspect = m.Known.Version != 0
		}
	}
	if t := p.slots.Get(q.Task); t != nil {
		m.Presence, m.Copy = presences[t.state], t.mapping
		if inbox, can := t.inbox.(Vacatable); can {
			m.Vacant = inbox.Vacant()
		}
	}
	control{p}.Send(asker, m)
}

// exit says which gateway's task would get a packet.
func (p *Path) exit(now time.Time, asker addr.Locator, q *wire.Exit) {
	var tenant wire.Tenant
	if t := p.slots.Get(q.Task); t != nil {
		tenant = t.tenant
	}
	if to, final := p.routes.Gateways.Choose(now, control{p}, q.Task, tenant, q.To); final {
		control{p}.Send(asker, &wire.Account{
			Nonce: q.Nonce, Standing: wire.Current, Presence: wire.TaskAbsent, Known: addr.Mapping{ID: to}, Suspect: p.routes.Gateways.Stale(now),
		})
	}
}

// sendProbe sends a packet that takes the very decisions that a task's would.
func (p *Path) sendProbe(now time.Time, asker addr.Locator, probe *wire.Probe) {
	s := &wire.Sighting{Nonce: probe.Nonce, Fate: wire.SourceAbsent}
	if t := p.slots.Get(probe.Src); t != nil && t.present() {
		payload := make([]byte, wire.ProbePayload, wire.MaxPayload)
		binary.BigEndian.PutUint64(payload, probe.Nonce)
		binary.BigEndian.PutUint64(payload[probeAsker:], uint64(asker))
		payload[probeHop] = 1
		if probe.Large {
			payload = payload[:t.PayloadRoom()]
		}
		if t.gateway { // it may come to send this as another tenant
			payload = payload[:min(len(payload), wire.PortablePayload)]
		}
		sent := t.lane.send(now, t, probe.Dst, wire.FlagProbe, payload, false)
		s.Fate, s.To, s.Stamp, s.Tenant = wire.Sent, sent.hop, sent.stamp, t.tenantName
		if sent.hop == 0 {
			s.Fate = wire.Unroutable
		}
	}
	control{p}.Send(asker, s)
}

// receiveProbe treats a probe as any packet, and tells the asker what came of it.
func (l *Lane) receiveProbe(now time.Time, from addr.Locator, t *slot, m *wire.Data) {
	if len(m.Payload) < wire.ProbePayload {
		l.drop(DropUnexpected)
		return
	}
	asker := addr.Locator(binary.BigEndian.Uint64(m.Payload[probeAsker:]))
	s := &wire.Sighting{Nonce: binary.BigEndian.Uint64(m.Payload), Hop: m.Payload[probeHop], From: from}
	m.Payload[probeHop]++
	s.Fate, s.To = l.place(now, t, m)
	if s.Stamp = m.Stamp; s.Fate == wire.Denied {
		s.Tenant = t.tenantName
	}
	if s.Fate != 0 { // or the original tells the story
		l.Send(asker, s)
	}
}
