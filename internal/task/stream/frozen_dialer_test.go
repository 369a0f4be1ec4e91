package stream

import (
	"errors"
	"testing"
	"time"

	"perch.example/perch/tests/known"
)

// A frozen task's clock stands still, so it cannot tell that the acceptor has had time to forget it.
func TestOpeningOfALongFrozenDialerIsAcceptedOnce(t *testing.T) {
	n, a, b := pair(t)
	n.dropIf(func(d datagram) bool { return d.to == a.id && len(b.order) > 0 })
	b.onMessage = func(s *Stream, _ []byte) { s.Reset() }
	a.dial(b.id, "once")
	n.run(time.Second)
	if len(b.order) != 1 {
		t.Fatalf("%d streams were accepted", len(b.order))
	}
	a.freeze()
	n.run(2 * holdUnsure)
	visit(b, 3*forgetAt)
	n.heal()
	before := len(b.order)
	a.thaw()
	n.run(5 * time.Second)
	var symptom error
	if len(b.order) != before {
		symptom = errors.New("the opening was accepted again")
	}
	known.Fails(t, "opening-accepted-twice", symptom)
}
