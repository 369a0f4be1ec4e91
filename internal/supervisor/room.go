package supervisor

import (
	"errors"

	"perch.example/perch/internal/linux/headroom"
	"perch.example/perch/mover"
)

// Free implements netguest.Meter.
func (m *Mover) Free() (free mover.Room, err error) {
	apart, err := hasTaskCgroup()
	switch {
	case err != nil:
	case apart:
		free.Memory, err = headroom.MemoryIn(cgroupRoot, taskCgroup)
	default:
		free.Memory, err = headroom.Memory()
	}
	disk, diskErr := headroom.Disk(m.dataDir)
	free.Disk = disk
	return free, errors.Join(err, diskErr)
}
