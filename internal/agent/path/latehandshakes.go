package path

import (
	"bytes"
	"time"

	"perch.example/perch/internal/wire"
)

// An outside host takes the time for which a pause or a freeze holds up its SYN or SYN-ACK for its round trip. The task's agent can
// make it time the handshake again (tcpstate/slowhandshake.go), so the path marks such a segment as late.

// A handshake is worth timing again from lateHandshake. From repeatedHandshake, its sender is about to repeat it unasked.
const lateHandshake, repeatedHandshake = 300 * time.Millisecond, 900 * time.Millisecond

func isLateHandshake(age time.Duration) bool { return age >= lateHandshake && age < repeatedHandshake }

// markedIfLate returns a payload that is being delivered, or a marked copy. The packet's number tells when its gateway sent it.
func (p *peer) markedIfLate(number tick, payload []byte) []byte {
	age := time.Duration(p.active - min(number, p.active))
	if !isLateHandshake(age) || wire.WayOf(payload) != wire.Inward || !wire.IsSYN(payload) {
		return payload
	}
	if p.slot.lane.delay(p.active) >= jamDelay { // in a lasting queue, the next handshake would take as long
		return payload
	}
	marked := bytes.Clone(payload)
	wire.SetLateOpening(marked, true)
	return marked
}
