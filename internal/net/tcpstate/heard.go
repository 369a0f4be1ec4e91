package tcpstate

import (
	"iter"
	"slices"

	"perch.example/perch/internal/net/segment"
)

// Unheard removes from a thawing task's packets the data that its peers have acknowledged in those held for it, of
// which the headers will do. A peer answers a repeat with a bare acknowledgement. That sets two ends that use Nagle's
// algorithm out of step, and each then waits 40 ms for the other.
func Unheard(packets [][]byte, held iter.Seq[[]byte]) [][]byte {
	if len(packets) == 0 {
		return nil
	}
	acked := map[flow]uint32{}
	for packet := range held {
		if s, ok := segment.Parse(packet); ok && s.Has(segment.ACK) && !s.Has(segment.SYN|segment.RST) {
			acked[flowOf(s.To(), s.From())] = s.Ack()
		}
	}
	return slices.DeleteFunc(packets, func(packet []byte) bool {
		s, ok := segment.Parse(packet)
		if !ok || len(s.Data()) == 0 || s.Has(segment.SYN|segment.RST) {
			return false
		}
		ack, heard := acked[flowOf(s.From(), s.To())]
		return heard && !segment.Before(ack, s.End())
	})
}
