package sim

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// flood makes a host read its socket late, and lose a share of what it is sent. Its timers stay on time.
func (s stage) flood(h *hostNode, lag time.Duration, loss float64) (end func()) {
	s.weather.loss = 2 * fairLoss // no promise of time holds for such a host
	over := false
	s.filters = append(s.filters, func(p *packet, _ wire.Message) bool {
		if over || p.to != h.node {
			return true
		}
		if !s.chance(loss) {
			s.deliverIn(lag, p)
		}
		return false
	})
	return func() { over = true }
}

func TestFloodedHostIsDrained(t *testing.T) {
	direct(t, small, func(s stage) {
		s.habitOf = func(addr.ID) habit { return habit{state: 3000} }
		s.startMany(s.a, 5)
		end := s.flood(s.a, 1500*ms, 0.3)
		d := s.drain([]*hostNode{s.a}, 0, func(e state.Event, _ *hostNode) {
			s.expect(e.Status != state.Aborted, "a move is aborted")
		})
		s.demand(20*time.Second, "the drain", func() bool { return d.end != nil })
		end()
	})
}

func TestSourceThatWasOffTheCPUAsksAgain(t *testing.T) {
	direct(t, small, func(s stage) {
		x, answers := s.start(s.a), s.withhold(step(wire.StepRestored))
		c := s.move(x.id, s.b, forever)
		s.untilSent(step(wire.StepChunk))
		s.a.pause()
		s.run(time.Second)
		answers.stop()
		s.a.unpause()
		s.commits(c)
	})
}

func TestFloodedSourceGivesUpOnADeadTarget(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		s.move(x.id, s.b, forever)
		s.untilSent(step(wire.StepChunk))
		s.b.crash()
		end := s.flood(s.a, time.Second, 0)
		s.demand(1700*ms, "the task to thaw", func() bool { return x.host() == s.a })
		end()
		s.b.start()
	})
}
