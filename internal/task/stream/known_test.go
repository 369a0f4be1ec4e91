package stream

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/tests/known"
)

func TestADialerThatWasFrozenForAnHourIsAcceptedOnce(t *testing.T) {
	n, a, b := pair(t)
	n.dropIf(func(d datagram) bool { return d.to == a.id && len(b.order) > 0 })
	b.onMessage = func(s *Stream, _ []byte) { s.Reset() }
	a.dial(b.id, "once")
	n.run(time.Second)
	a.freeze()
	n.run(holdUnsure + time.Minute)
	visit(b, 3*forgetAt)
	before := len(b.order)
	n.heal()
	a.thaw()
	var symptom error
	if n.run(5 * time.Second); len(b.order) != before {
		symptom = fmt.Errorf("the opening was accepted %d more times", len(b.order)-before)
	}
	known.Fails(t, "opening-accepted-twice-after-a-long-freeze", symptom)
}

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
