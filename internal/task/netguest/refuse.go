package netguest

import (
	"net/netip"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/task/segment"
	"perch.example/perch/internal/wire"
)

// Unanswered implements path.Doubter.
func (g *guest) Unanswered(peer netip.Addr) { g.tap.Unanswered(peer) }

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
