package sim

import (
	"testing"
	"time"

	"perch.example/perch/internal/wire"
)

func TestALateCensusIsIgnoredByTheNextIncarnation(t *testing.T) {
	direct(t, small, func(s stage) {
		earlier := s.leader().core.Machine.HostNamed(s.a.name).Incarnation
		s.reimage(s.a)
		s.leader().do(func(time.Time) {
			s.leader().Send(s.a.locator, &wire.Census{Base: 1_800_000_000_000_000, Incarnation: earlier})
		})
		s.run(100 * ms)
		s.moves(s.start(s.a), s.b)
	})
}
