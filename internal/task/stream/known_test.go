package stream

import (
	"encoding/binary"
	"fmt"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/tests/known"
)

func TestIncompleteMessagesCountAgainstTheTasksBudget(t *testing.T) {
	_, _, b := pair(t)
	first := binary.AppendUvarint(nil, MaxMessage)
	rest := make([]byte, segmentSize)
	for i := range addr.ID(80) {
		for seq := range uint64(MaxMessage / segmentSize) { // all but the end
			p := packet{kind: kindOpen, flags: flagDialer | flagData, number: 1, epoch: 1, oldest: 1, seq: seq, data: rest}
			if seq == 0 {
				p.data = first
			}
			b.receive(datagram{from: 1000 + i, epoch: 1, payload: p.appendTo(nil)})
		}
	}
	held := 0
	for s := range b.ep.Streams() {
		held += len(s.flight.partial)
	}
	var symptom error
	if held > 64<<20 {
		symptom = fmt.Errorf("the task holds %d MiB", held>>20)
	}
	known.Fails(t, "large-messages-pass-the-tasks-budget", symptom)
}
