package path

import (
	"math"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// Marks is the length of Config.Marks: the floors, and then the lives.
const Marks = floorWords + lifeWords

const floorWords = wire.Buckets * len(floors{})

// floors has, by hash, a number for each peer that none admitted from it is above. It is what is left of a window
// that has been forgotten. Peers that share one may only be refused more, and only if their clocks disagree.
type floors [256]tick

// floorOf returns the index of the floor for one life of a peer. Peer zero stands for the numbers that the task has sent.
func floorOf(task, peer addr.ID, epoch uint32) int {
	return int(addr.Mix(addr.Mix(uint64(task), uint64(peer)), uint64(epoch)) % uint64(len(floors{})))
}

// marks are the floors of each bucket's tasks, kept current in memory that outlives the process. So a task may outlive
// its agent and still get no packet twice. A lane writes only those of its own buckets.
type marks struct {
	live    []tick // nil if tasks end with the agent
	earlier []tick // as the last process left them, or nil
	ledger  Ledger // for what the lives have no room for, or nil
}

// open returns the highest mark. One that no clock could reach is damage, and counts as now.
func (m *marks) open(memory *[Marks]tick, now tick) tick {
	if memory == nil {
		return 0
	}
	m.live = memory[:]
	all := m.live[:floorWords]
	for i, n := range all {
		if n > math.MaxInt64 {
			all[i] = now
		}
	}
	highest := slices.Max(all)
	if highest > 0 {
		m.earlier = slices.Clone(all)
	}
	return highest
}

func bucketFloors(all []tick, task addr.ID) *floors {
	return (*floors)(all[wire.Bucket(task)*len(floors{}):])
}

// raise comes before a number is sent or admitted.
func (m *marks) raise(task addr.ID, floor int, n tick) {
	if m.live != nil {
		f := bucketFloors(m.live, task)
		f[floor] = max(f[floor], n)
	}
}

// inherited returns a copy of what the last process left for a task, or nil.
func (m *marks) inherited(task addr.ID) *floors {
	if m.earlier == nil {
		return nil
	}
	return new(*bucketFloors(m.earlier, task))
}
