package stream

import (
	"strings"
	"testing"
	"time"
)

// owed returns a task with so many streams, each of which has a segment whose acknowledgement the peer holds back.
func owed(t *testing.T, streams int) (n *network, x *node, ends []*end) {
	n, x, peer := pair(t)
	for range streams {
		ends = append(ends, x.dial(peer.id, "open"))
	}
	n.run(time.Second)
	for _, e := range ends {
		x.send(e, strings.Repeat("x", 1000))
	}
	n.run(2 * ms)
	if x.ep.Segments() != streams {
		t.Fatalf("%d segments are unacknowledged", x.ep.Segments())
	}
	return n, x, ends
}

func TestHurryShrinksTheCheckpointInOneRoundTrip(t *testing.T) {
	n, x, ends := owed(t, 3*hurryTurn+1)
	before := len(x.ep.AppendCheckpoint(nil))
	x.do(func() { x.ep.Hurry() })
	n.run(3 * ms)
	if after := len(x.ep.AppendCheckpoint(nil)); x.ep.Segments() > 0 || after > before/20 {
		t.Errorf("%d segments are left, and %d of %d bytes", x.ep.Segments(), after, before)
	}
	for _, want := range []int{0, 1} {
		x.send(ends[0], "more")
		if n.run(3 * ms); x.ep.Segments() != want {
			t.Errorf("at %v, %d segments wait a round trip later", n.elapsed, x.ep.Segments())
		}
		n.run(hurryFor)
	}
	if again := n.sent(x, isAgain); len(again) > 0 || !x.ep.Deadline().IsZero() {
		t.Errorf("%d segments were sent again, and the next timer is at %v", len(again), x.ep.Deadline())
	}
}

func TestASmallTaskDoesNotHurry(t *testing.T) {
	n, x, _ := owed(t, worthHurrying-1)
	sent := len(n.log)
	hurried := x.ep.Hurry()
	if n.run(3 * ms); hurried || len(n.log) > sent {
		t.Errorf("Hurry returned %v, and %d packets followed", hurried, len(n.log)-sent)
	}
}
