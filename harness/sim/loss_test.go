package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

// timeEchoes records how long each message of some streams takes to come back, to the millisecond.
func (s stage) timeEchoes(flows []*flow) *[]time.Duration {
	took, seen := new([]time.Duration), make([]int, len(flows))
	for i, f := range flows {
		seen[i] = f.echoed
	}
	s.every(ms, func() {
		for i, f := range flows {
			for ; seen[i] < f.echoed; seen[i]++ {
				*took = append(*took, s.now-f.sent[seen[i]])
			}
		}
	})
	return took
}

// Streams take 200 ms to notice a loss, and at 1% one message in fifty meets one.
func TestHostsRepairLossBelowStreams(t *testing.T) {
	for _, c := range []struct {
		size int
		gap  time.Duration
	}{{200, 200 * ms}, {200, 20 * ms}, {8000, 100 * ms}} {
		t.Run(fmt.Sprintf("%d bytes every %v", c.size, c.gap), func(t *testing.T) {
			direct(t, small, func(s stage) {
				s.habitOf = func(addr.ID) habit { return habit{message: c.size} }
				dialers, listeners := s.startMany(s.a, 10), s.startMany(s.b, 10)
				var flows []*flow
				for i, dialer := range dialers {
					flows = append(flows, s.chatter(s.connect(dialer, listeners[i]), c.gap))
				}
				s.weather.delay, s.weather.loss = 750*time.Microsecond, fairLoss
				took := s.timeEchoes(flows)
				s.run(60 * c.gap)
				d := s.drain([]*hostNode{s.b}, 0, func(state.Event, *hostNode) {})
				s.run(60 * c.gap)
				s.demand(5*time.Second, "the drain", func() bool { return d.end != nil })
				slices.Sort(*took)
				p99 := (*took)[len(*took)*99/100]
				s.expect(p99 <= 30*ms, "one echo in a hundred took %v", p99)
			})
		})
	}
}
