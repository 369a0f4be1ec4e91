package agent

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func TestAMoveAbortsIfAnyByteOfItsTrailerChanges(t *testing.T) {
	for fromEnd, size := 1, 1; fromEnd <= size; fromEnd++ {
		r := newRig(t)
		r.say("a")
		r.lose = func(_, _ addr.Locator, m wire.Message) bool {
			if isStep(m, wire.StepChunk) && m.(*wire.Handoff).Final {
				chunk := m.(*wire.Handoff)
				size = int(chunk.Trailer)
				chunk.Data[len(chunk.Data)-fromEnd] ^= 2
			}
			return false
		}
		r.begin()
		r.run(10 * time.Millisecond)
		if word := r.word(hostB); word != wire.Refused {
			t.Fatalf("with a change %d bytes from the end, the target says %v", fromEnd, word)
		}
		r.expectMover(hostA, "a")
	}
}
