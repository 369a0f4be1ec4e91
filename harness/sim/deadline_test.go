package sim

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// A task goes cold 15 s before these deadlines.
func smallContainer(addr.ID) wire.Assessment {
	return wire.Assessment{Size: memory(1), Cold: wire.ColdIfAsked, StopTimeout: 10 * time.Second}
}

func TestADeadlineFindsItsWayAmongBadTargets(t *testing.T) {
	const hangs, fails, second = 99 * time.Second, -1, time.Second
	for name, row := range map[string]struct {
		deadline  time.Duration
		targets   [3]time.Duration // how long each takes to prepare, in the order in which they are first tried
		scheduler bool             // begins the first move
		cold      bool
		tries     int
	}{
		"all are slow":                     {deadline: 30 * second, targets: [3]time.Duration{9 * second, 9 * second, 9 * second}, tries: 1},
		"all need most of the time":        {deadline: 47 * second, targets: [3]time.Duration{26 * second, 26 * second, 26 * second}, tries: 1},
		"one hangs":                        {deadline: 40 * second, targets: [3]time.Duration{hangs, 5 * second}, tries: 2},
		"one hangs, with little time":      {deadline: 25 * second, targets: [3]time.Duration{hangs, 4 * second}, tries: 2},
		"one fails, and the next hangs":    {deadline: 40 * second, targets: [3]time.Duration{fails, hangs}, tries: 3},
		"two hang":                         {deadline: 30 * second, targets: [3]time.Duration{hangs, hangs}, cold: true, tries: 3},
		"one fails, with no time left":     {deadline: 19 * second, targets: [3]time.Duration{fails, hangs}, cold: true, tries: 3},
		"a scheduler's target hangs":       {deadline: 30 * second, targets: [3]time.Duration{hangs}, scheduler: true, tries: 2},
		"a scheduler's move has no chance": {deadline: 17 * second, targets: [3]time.Duration{hangs}, scheduler: true, cold: true, tries: 2},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, small, func(s stage) {
				s.measure(smallContainer, 99, 99, 99, 99)
				task, tries, took := s.start(s.a), 0, map[*hostNode]time.Duration{}
				s.preparation = func(h *hostNode) (time.Duration, error) {
					tries++
					if _, tried := took[h]; !tried {
						took[h] = row.targets[len(took)]
					}
					if took[h] == fails {
						return 0, errFlaky
					}
					return took[h], nil
				}
				if row.scheduler {
					s.move(task.id, s.b, forever)
					s.run(100 * ms)
				}
				d := s.drainA(state.StartDrain{Deadline: row.deadline})
				s.demand(row.deadline-10*second, "the task to leave with its stop timeout to spare", func() bool { return len(s.a.copies) == 0 })
				s.expect((s.stats.ColdStops > 0) == row.cold && tries == row.tries, "it had %d tries, and %d stops", tries, s.stats.ColdStops)
				s.preparation = nil
				s.drained(d, state.Committed)
			})
		})
	}
}
