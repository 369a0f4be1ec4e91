package sim

import (
	"testing"
	"time"

	"perch.example/perch/internal/wire"
)

// Two hosts are cut off from each other, and one of two routers is dead. No link is full, so nothing should back off.
func TestStreamsGoRoundACutByTheLiveRouter(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{2 * ms, 20 * ms, 40 * ms, 60 * ms} {
		for seed := range uint64(2) {
			directOnce(t, seed, small, func(s stage) {
				x, y := s.start(s.a), s.start(s.b)
				var flows []*flow
				for range 4 {
					flows = append(flows, s.chatter(s.connect(x, y), 20*ms))
				}
				s.filters = append(s.filters, s.distant(s.a, roundTrip/2))
				dead := s.routers[seed]
				dead.crash(goodDisk)
				s.run(2*time.Second + s.upTo(200*ms))
				mend := s.part(nodesOf(s.a), nodesOf(s.b))
				for end := s.now + 15*time.Second; s.now < end; s.run(10 * ms) {
					for _, f := range flows {
						s.expect(f.echoed == len(f.sent) || s.now-f.sent[f.echoed] < 1250*ms, "%v stalls at a round trip of %v", f, roundTrip)
					}
				}
				mend()
				dead.start()
			})
		}
	}
}

// distant delays what a host sends and is sent.
func (s stage) distant(h *hostNode, delay time.Duration) filter {
	return func(p *packet, _ wire.Message) bool {
		if p.from == p.to || p.from != h.node && p.to != h.node {
			return true
		}
		s.deliverIn(delay, p)
		return false
	}
}
