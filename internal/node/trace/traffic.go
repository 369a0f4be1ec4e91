package trace

import (
	"context"
	"errors"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const trafficRetry, trafficTries = 100 * time.Millisecond, 20

// ErrSilent is Traffic's error for a host that does not answer.
var ErrSilent = errors.New("it does not answer; it may be down, cut off, or of an earlier release")

// Traffic reads a host's counts for all its tasks.
func (t *Tracer) Traffic(ctx context.Context, host addr.Locator) (all []wire.TaskTraffic, err error) {
	for first := addr.ID(1); first != 0; {
		page, err := t.trafficFrom(ctx, host, first)
		if err != nil {
			return nil, err
		}
		all, first = append(all, page.Tasks...), page.Next
	}
	return all, nil
}

func (t *Tracer) trafficFrom(ctx context.Context, host addr.Locator, first addr.ID) (*wire.Traffic, error) {
	nonce, box, done := t.exchange()
	defer done()
	for range trafficTries {
		t.send(host, &wire.TrafficQuery{Nonce: nonce, First: first})
		select {
		case l := <-box:
			if l.traffic != nil {
				return l.traffic, nil
			}
		case <-time.After(trafficRetry):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, ErrSilent
}

func cloneTraffic(m *wire.Traffic) *wire.Traffic {
	clone := &wire.Traffic{Next: m.Next, Tasks: slices.Clone(m.Tasks)}
	for i := range clone.Tasks {
		clone.Tasks[i].Peers = slices.Clone(m.Tasks[i].Peers)
	}
	return clone
}
