package netguest

import (
	"bytes"
	"net/netip"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/internal/wire"
)

// Unanswered implements path.Doubter.
func (g *guest) Unanswered(peer netip.Addr) { g.tap.Unanswered(peer) }

// TakeOver implements path.Resender.
func (g *guest) TakeOver(now time.Time, peer addr.ID, payload []byte, born time.Time) bool {
	return isPacket(payload) && g.tap.TakeOver(appendUnpacked(nil, g.port.ID(), peer, payload), born, g.port.Congestion(now, peer))
}

// Refused implements path.Refusable. The task gets the answer of a machine that knows nothing of the connection, so
// that it does not wait for its own timeouts.
func (g *guest) Refused(now time.Time, peer addr.ID, payload []byte) {
	if !isPacket(payload) {
		return
	}
	packet := appendUnpacked(nil, g.port.ID(), peer, payload)
	if peer == wire.ToOutside {
		if answer := appendICMPError(nil, packet, DropNotATask); len(answer) > 0 {
			g.Deliver(now, peer, 0, packOutside(answer, false, wire.Inward))
		}
	} else if answer := refusal(packet); len(answer) > 0 {
		g.Deliver(now, peer, 0, pack(answer, false))
	}
}

// Vacant implements path.Vacatable.
func (g *guest) Vacant() bool {
	return g.running && !g.waking && g.device == nil && !g.reconnect.Pending()
}

// maxKnocks bounds the packets that wait for one look at a vacant task's attachment.
const maxKnocks = 16

// knock takes a packet that finds the task vacant. A namespace may have been attached without the agent hearing of it,
// so it looks before it turns anyone away.
func (g *guest) knock(from addr.ID, payload []byte) {
	if !g.Vacant() || len(g.knocks) == maxKnocks {
		return
	}
	if g.knocks = append(g.knocks, waitingPacket{from, bytes.Clone(payload)}); len(g.knocks) > 1 {
		return
	}
	var err error
	g.runtime.later(g.port.ID(), func() { _, err = g.connect() }, func(now time.Time) {
		knocks := g.knocks
		g.knocks = nil
		for _, p := range knocks {
			if g.running && g.device != nil {
				g.Deliver(now, p.from, 0, p.payload)
			} else if err == nil && g.Vacant() {
				g.turnAway(now, p.from, p.payload)
			}
		}
	})
}

// turnAway answers as a machine with no server would, so that a client tries its next address. An open connection is
// left alone, since its namespace may come back.
func (g *guest) turnAway(now time.Time, from addr.ID, payload []byte) {
	packet := appendUnpacked(nil, from, g.port.ID(), payload)
	if s, isTCP := segment.Parse(packet); isTCP && (!s.Has(segment.SYN) || s.Has(segment.ACK)) {
		return
	}
	switch answer := refusal(packet); {
	case len(answer) == 0:
	case wire.WayOf(payload) == wire.Inward:
		g.port.Send(now, wire.ToOutside, packOutside(answer, false, wire.Outward))
	default:
		g.port.Send(now, from, pack(answer, false))
	}
}

// refusal returns the answer to a packet for a task that is gone, if there is one.
func refusal(packet []byte) (answer []byte) {
	switch s, isTCP := segment.Parse(packet); {
	case !isTCP:
		answer = appendICMPError(nil, packet, peerGone)
	case s.Has(segment.RST):
	case s.Has(segment.ACK):
		answer = segment.Header{From: s.To(), To: s.From(), Flags: segment.RST, Seq: s.Ack()}.Build().Packet
	default:
		answer = segment.Header{From: s.To(), To: s.From(), Flags: segment.RST | segment.ACK, Ack: s.Seq() + 1}.Build().Packet
	}
	return answer
}
