package sim

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

func TestADrainLeavesAScheduledTaskToItsScheduler(t *testing.T) {
	direct(t, small, func(s stage) {
		s.measure(func(id addr.ID) wire.Assessment { return wire.Assessment{Size: memory(1), Scheduled: id == 1} }, 9, 9, 9, 9)
		tasks := s.startMany(s.a, 3)
		d := s.drainA(state.StartDrain{})
		s.waitsFor(d, driver.Unplanned, "only by their scheduler")
		s.run(10 * time.Second)
		moved, aborted := s.stats.Changes[feed.TaskMoved], s.stats.Changes[feed.MoveAborted]
		s.expect(moved == 2 && aborted == 0, "%d moves committed, and %d aborted", moved, aborted)
		s.moves(tasks[0], s.b)
		s.drained(d, state.Committed)
	})
}
