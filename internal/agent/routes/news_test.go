package routes

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

var begun = wire.News{Kind: wire.Begun, Mapping: addr.Mapping{ID: mover.ID, Locator: hostB, Version: moveID}}

func (r *rig) publish(after addr.Revision, n wire.News) {
	r.inject(router1, &wire.Bulletin{After: after, Through: n.Version, News: []wire.News{n}})
}

func TestAHintThatTheNewsOvertookIsCorrected(t *testing.T) {
	r := newRig(t)
	other := addr.Mapping{ID: 9, Locator: hostB, Version: 15, Epoch: 1}
	r.publish(0, wire.News{Kind: wire.Mapped, Mapping: other})
	if m, _ := r.Peek(other.ID); m.Version != 0 {
		t.Fatal("news of a task that nobody uses was cached")
	}
	late := wire.Hint{Mapping: addr.Mapping{ID: other.ID, Locator: hostA, Version: 8, Epoch: 1}, AsOf: 14}
	r.inject(router1, &wire.Hints{Kind: wire.Redirect, Hints: []wire.Hint{late}})
	if m, _ := r.Peek(other.ID); m != other {
		t.Errorf("the cache has %+v", m)
	}
}

func TestAGapIsAskedForUntilItIsFilled(t *testing.T) {
	r := newRig(t)
	r.inject(router1, &wire.Bulletin{After: moveID, Through: 30})
	r.run(2 * resendEvery)
	r.inject(router2, &wire.Bulletin{Through: 30, News: []wire.News{begun}})
	asks := sent[*wire.Resend](r)
	r.run(time.Minute)
	if len(asks) < 2 || asks[0].to == asks[1].to || len(sent[*wire.Resend](r)) != len(asks) {
		t.Errorf("the host asked %+v", sent[*wire.Resend](r))
	}
}

func TestAGapThatNobodyFillsIsGivenUp(t *testing.T) {
	r := newRig(t)
	r.inject(router1, &wire.Bulletin{After: moveID, Through: 30})
	r.run(time.Minute)
	if asks := len(sent[*wire.Resend](r)); asks != maxResends || len(r.sent) != asks || !r.Route(r.now, mover.ID).Doubted {
		t.Errorf("the host sent %d asks among %d messages, and has %+v", asks, len(r.sent), r.Route(r.now, mover.ID))
	}
}
