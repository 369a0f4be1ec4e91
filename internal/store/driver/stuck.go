package driver

import (
	"maps"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

// stuckFor is how long a host's word that a task is stuck stands. The host repeats it every second.
const stuckFor = 4 * time.Second

type hostedTask struct {
	host state.HostID
	task addr.ID
}

// stuckTasks has the time at which each was last reported.
type stuckTasks map[hostedTask]time.Time

func (s *stuckTasks) hear(now time.Time, host state.HostID, tasks []addr.ID) {
	if len(tasks) == 0 {
		return
	} else if *s == nil {
		*s = stuckTasks{}
	}
	maps.DeleteFunc(*s, func(_ hostedTask, heard time.Time) bool { return now.Sub(heard) >= stuckFor })
	for _, id := range tasks {
		(*s)[hostedTask{host, id}] = now
	}
}

// Stuck reports whether a host says that its mover may have left a task paused.
func (d *Driver) Stuck(now time.Time, h *state.Host, task addr.ID) bool {
	if d.leader == nil {
		return false
	}
	heard, said := d.leader.stuck[hostedTask{h.ID, task}]
	return said && now.Sub(heard) < stuckFor
}
