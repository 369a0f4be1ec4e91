package driver

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/schedule"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

func TestADrainChecksEachSmallTaskOnceAndShortlyBeforeItsMove(t *testing.T) {
	const tasks, size = 60, 1 << 20
	for name, c := range map[string]struct {
		start state.StartDrain
		large bool
		paced bool
	}{
		"small tasks":      {paced: true},
		"with a large one": {large: true},
		"under a deadline": {start: state.StartDrain{Deadline: time.Hour}},
	} {
		t.Run(name, func(t *testing.T) {
			r, first := newContainerRig(t, tasks)
			checks := 0
			r.assess = func(task addr.ID) (wire.Assessment, bool) {
				checks++
				if c.large && task == first {
					return wire.Assessment{Size: wire.Resources{Memory: 2 * schedule.LargeTask}}, true
				}
				return wire.Assessment{Size: wire.Resources{Memory: size}}, true
			}
			r.hearRoomOf(r.hosts[1], wire.Room{Incarnation: r.hosts[1].incarnation, Kind: []byte(wire.NamespaceKind), Free: wire.Unlimited})
			r.hearBusiest()
			c.start.Parallel, r.hosts[0].turn = 1, 200*ms
			d := r.drain(c.start)
			r.until(time.Minute, func() bool { return d.last.Moved >= 5 })
			started := len(d.of(state.MoveStarted))
			if c.paced && checks > readyAhead+2*started || !c.paced && checks != tasks {
				t.Errorf("%d tasks have been checked when %d have started", checks, started)
			}
			for _, drain := range r.leader.drains {
				if left := drain.findProgress(r.now).Left; c.paced && left < (tasks-uint64(started))*size {
					t.Errorf("the drain has only %d MiB left to copy", left/size)
				}
			}
			r.until(time.Minute, func() bool { return d.last.Moved >= tasks/2 })
			if checks != tasks {
				t.Errorf("%d tasks have been checked when half have moved", checks)
			}
			d.finish(tasks)
			if checks != tasks {
				t.Errorf("%d tasks took %d checks", tasks, checks)
			}
		})
	}
}

func TestTasksThatDoNotStartHoldUpNoOthersCheck(t *testing.T) {
	const tasks = 40
	for name, c := range map[string]struct {
		held   addr.ID
		answer bool
	}{
		"they are their scheduler's": {tasks - 1, true},
		"their checks hang":          {pacedChecks, false},
	} {
		r, first := newContainerRig(t, tasks)
		r.assess = func(task addr.ID) (wire.Assessment, bool) {
			return wire.Assessment{Scheduled: task < first+c.held}, c.answer || task >= first+c.held
		}
		r.hearBusiest()
		d := r.drain(state.StartDrain{})
		r.run(lookaheadInterval + 500*ms)
		if len(d.of(state.MoveStarted)) == 0 {
			t.Errorf("%s, and no other task has started", name)
		}
	}
}
