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

// roomForMovers returns the memory that is free where movers run. It keeps no spare, since a full host must still be checked.
func roomForMovers() (uint64, error) {
	apart, err := hasTaskCgroup()
	if err != nil {
		return 0, err
	}
	if apart {
		return headroom.AllMemoryIn(cgroupRoot, moverCgroup)
	}
	return headroom.AllMemory()
}
