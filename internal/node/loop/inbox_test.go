package loop

import (
	"slices"
	"testing"
	"time"

	"perch.example/perch/internal/wire"
)

func TestNewsWaitsAfterASlowStopButOrdersDoNot(t *testing.T) {
	var b inbox
	b.taken(origin, time.Millisecond)
	some := func(t wire.Type, n int) []wire.Opened { return slices.Repeat([]wire.Opened{{Steer: wire.Steer(t)}}, n) }
	if shed := b.add(some(wire.TypeHints, 10*inboxSize)); shed != 9*inboxSize || b.full() || b.due() != instant(newsShare*time.Millisecond) {
		t.Errorf("of a flood of hints %d were shed, and the rest are due at %v", shed, time.Duration(b.due()))
	}
	if shed := b.add(append(some(wire.TypeBulletin, 1), some(wire.TypeOrders, 1)...)); shed != 0 || b.due() > 1 {
		t.Errorf("behind it, %d of a bulletin and an order were shed, and they are due at %v", shed, time.Duration(b.due()))
	}
}
