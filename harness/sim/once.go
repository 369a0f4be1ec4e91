package sim

import (
	"hash/maphash"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/agent/path"
	"perch.example/perch/internal/wire"
)

// This file is the rule Once. It goes by what packets hold and not by their numbers, which are what it checks. Streams
// repeat themselves, so it counts: a task may be given some bytes only as often as they were sent to it.

var contentSeed = maphash.MakeSeed()

// A content is all that a task can tell packets apart by.
type content struct {
	from, to  addr.ID
	fromEpoch uint32
	payload   uint64 // a hash
}

// A delivery is a content and the life of its task that was given it.
type delivery struct {
	content
	epoch uint32
}

type packetCounts struct {
	sent      map[content]int
	delivered map[delivery]int
}

// countSent takes a packet as its origin sends any copy. The agent's count of its tasks' packets tells a new one from a copy.
func (h *hostNode) countSent(m *wire.Data) {
	if h.agent == nil || m.Origin != h.locator || m == h.w.carrying || m.Flags&wire.FlagBare != 0 {
		return
	}
	if n := h.agent.Path.Stats().DataPackets; n != h.packets || h.logic == nil { // an agent that is being recovered cannot be asked
		h.packets = n
		c := content{m.Src.ID, m.Dst, m.Src.Epoch, maphash.Bytes(contentSeed, m.Payload)}
		h.w.packets.sent[c]++
		h.w.noteSent(c)
	}
}

// A countingRuntime makes guests whose packets are counted.
type countingRuntime struct {
	agent.Runtime
	host *hostNode
}

type countingGuest struct {
	agent.Guest
	host *hostNode
	port *agent.Port
}

func (r countingRuntime) Create(now time.Time, port *agent.Port, kind, args []byte) (agent.Guest, error) {
	r.host.w.noteTenant(port.ID(), args)
	g, err := r.Runtime.Create(now, port, kind, args)
	if err != nil {
		return nil, err
	}
	return countingGuest{g, r.host, port}, nil
}

func (r countingRuntime) Expect(now time.Time, port *agent.Port, kind string) (agent.Guest, error) {
	g, err := r.Runtime.Expect(now, port, kind)
	if err != nil {
		return nil, err
	}
	return countingGuest{g, r.host, port}, nil
}

func (g countingGuest) Deliver(now time.Time, from addr.ID, fromEpoch uint32, payload []byte) {
	w := g.host.w
	d := delivery{content{from, g.port.ID(), fromEpoch, maphash.Bytes(contentSeed, payload)}, g.port.Epoch()}
	w.packets.delivered[d]++
	if got, sent := w.packets.delivered[d], w.packets.sent[d.content]; got > sent {
		w.fail(Once, "task %d on %v is given %d times what task %d sent %d times", uint64(d.to), g.host, got, uint64(from), sent)
	}
	w.checkIsolation(g.host, d.content)
	g.Guest.Deliver(now, from, fromEpoch, payload)
}

// Refused implements path.Refusable, which embedding would hide.
func (g countingGuest) Refused(now time.Time, peer addr.ID, payload []byte) {
	g.Guest.(path.Refusable).Refused(now, peer, payload)
}

// Denied implements path.Deniable.
func (g countingGuest) Denied(now time.Time, peer addr.ID, payload []byte) {
	g.Guest.(path.Deniable).Denied(now, peer, payload)
}

// Whole implements agent.Revivable.
func (g countingGuest) Whole() bool { return g.Guest.(agent.Revivable).Whole() }

// Revive implements agent.Revivable.
func (g countingGuest) Revive(now time.Time) { g.Guest.(agent.Revivable).Revive(now) }
