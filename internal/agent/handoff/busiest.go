package handoff

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// Serving comes before moving, so a source's own traffic can starve its movers, and each task that leaves relieves the host
// only of its own part. The host therefore ranks its tasks by their packets, and a drain starts the busiest first.

const (
	// trafficPeriod is the least time over which packets are counted.
	trafficPeriod = time.Second
	// busyRate is in packets a second. It is low, since neighbouring addresses tend to run the same program, and ranking most tasks
	// also spreads those that are dear to move over the drain.
	busyRate = 10
)

// A ranking has the tasks that were busy in the period that ended at countedAt, with the busiest first.
type ranking struct {
	tasks     []addr.ID
	countedAt time.Time
}

// busiest returns wire.Room.Busiest.
func (k *Keeper) busiest(now time.Time) []addr.ID {
	if version.Number(k.version.Load()) < version.V8 {
		return nil
	}
	if period := now.Sub(k.room.ranking.countedAt); period >= trafficPeriod {
		k.room.ranking = ranking{k.rankTasks(period), now}
	}
	return k.room.ranking.tasks
}

// rankTasks goes by the packets that have passed since the last call, which was a period ago.
func (k *Keeper) rankTasks(period time.Duration) []addr.ID {
	var busy []addr.ID
	packets := make(map[addr.ID]uint64)
	kind := k.measuredKind()
	for id, t := range k.tasks {
		if t.kind != kind {
			continue
		}
		before := t.packets
		t.packets = t.slot.Packets()
		if passed := t.packets - before; t.state == running && float64(passed) >= busyRate*period.Seconds() {
			busy, packets[id] = append(busy, id), passed
		}
	}
	slices.SortFunc(busy, func(a, b addr.ID) int { return cmp.Or(cmp.Compare(packets[b], packets[a]), cmp.Compare(a, b)) })
	return busy[:min(len(busy), wire.MaxBusiest)]
}
