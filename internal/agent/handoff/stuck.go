package handoff

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// stuckEvery is how often the store is reminded of stuck tasks. It keeps them only in its leader's memory.
const stuckEvery = time.Second

// SetStuck says whether the task may have been left paused. It keeps its packets and may move, but is not listed as running.
func (p *Port) SetStuck(stuck bool) {
	k := p.task.keeper
	if p.task.stuck = stuck; stuck && !slices.Contains(k.reporter.stuck, p.id) {
		k.reporter.stuck = append(k.reporter.stuck, p.id)
		k.reportNews()
	}
}

// reportStuck follows a report, and says whether any task is stuck.
func (k *Keeper) reportStuck(last *wire.Report) bool {
	r := &k.reporter
	r.stuck = slices.DeleteFunc(r.stuck, func(id addr.ID) bool { return k.tasks[id] == nil || !k.tasks[id].stuck })
	for some := range slices.Chunk(r.stuck, wire.MaxStuck) {
		m := *last
		m.Moves, m.Failed, m.Stuck = nil, nil, some
		k.sendReport(&m)
	}
	return len(r.stuck) > 0
}
