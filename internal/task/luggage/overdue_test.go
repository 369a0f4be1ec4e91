package luggage

import (
	"encoding/binary"
	"slices"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/task/segment"
)

func TestPeerThatTimedOutMeasuresNoRoundTripAcrossTheFreeze(t *testing.T) {
	const self, peer, timedOut, patient = addr.ID(1), addr.ID(2), 1000, 2000
	packet := func(port uint16, seq, clock uint32, data string) []byte {
		p := flow{peer.Addr(), 7, port}.toward(self, segment.ACK, seq, 1).Build().Packet
		p = append(binary.BigEndian.AppendUint32(append(p, 1, 1, 8, 10), clock), 0, 0, 0, 0)
		p[40+12] = 8 << 4
		return append(p, data...)
	}
	held := [][]byte{
		packet(timedOut, 10, 1, "a"), packet(timedOut, 11, 1, "b"), packet(timedOut, 11, 9, "b"),
		packet(timedOut, 10, 201, "a"), packet(timedOut, 10, 601, "a"), packet(timedOut, 12, 700, ""),
		packet(patient, 10, 1, "c"), packet(patient, 11, 900, "d"),
	}
	w := NewWatch(self)
	w.Late(slices.Values(held))
	w.Thaw()

	answer := packet(timedOut, 1, 5, "")
	for _, half := range []struct{ at, size int }{{8, 16}, {40, 2}} { // the addresses and the ports change places
		both := answer[half.at:][:2*half.size]
		copy(both, slices.Concat(both[half.size:], both[:half.size]))
	}
	w.Sent(answer)
	s, _ := segment.Parse(answer)
	if _, timed := s.Timestamp(); timed {
		t.Error("the task's answer has an echo")
	}

	type seen struct {
		data  string
		timed bool
	}
	var got []seen
	for _, p := range append(held, packet(timedOut, 11, 1500, "b")) {
		if w.Received(p) {
			s, _ := segment.Parse(p)
			_, timed := s.Timestamp()
			got = append(got, seen{string(s.Data()), timed})
		}
	}
	if want := []seen{{"a", false}, {"", false}, {"c", true}, {"d", true}, {"b", true}}; !slices.Equal(got, want) {
		t.Errorf("the kernel got %v, want %v", got, want)
	}
}
