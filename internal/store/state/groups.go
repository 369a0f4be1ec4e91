package state

import (
	"maps"

	"perch.example/perch/addr"
)

// Room returns how many more tasks of one of a drain's groups may start to move. A group's name means the same in all
// open drains: their moves count together, against the lowest limit. A limit of 0 holds back only its own drain's tasks.
func (m *Machine) Room(d *Drain, group string) int {
	most, _ := limitOf(d.Limits, group)
	if m.edition < edition3 || m.counts.Drains == 1 {
		return int(most) - len(d.moving[group])
	}
	moving := make(map[addr.ID]bool) // two drains of one host may both count a task
	for _, other := range m.drains {
		if limit, named := limitOf(other.Limits, group); named && !other.Ended {
			if maps.Copy(moving, other.moving[group]); limit > 0 {
				most = min(most, limit)
			}
		}
	}
	return int(most) - len(moving)
}
