package sim

import (
	"testing"

	"perch.example/perch/internal/wire"
)

// A copy under a new number is what a path that renumbered its retries would send.
func TestTheRuleOnceCatchesACopy(t *testing.T) {
	failure := perform(1, nil, small, func(s stage) {
		f := s.connect(s.start(s.a), s.start(s.b))
		s.filters = append(s.filters, func(p *packet, m wire.Message) bool {
			if data, ok := m.(*wire.Data); ok && p.from == s.a.node {
				again := *data
				again.Number += 1000
				s.deliverIn(ms, &packet{from: p.from, to: p.to, data: p.from.codec.Seal(nil, p.to.locator, &again)})
			}
			return true
		})
		s.echoes(f)
	})
	if failure == nil || failure.Rule != Once {
		t.Errorf("the run ended with %v", failure)
	}
}
