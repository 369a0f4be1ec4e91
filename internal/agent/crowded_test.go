package agent

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func TestACrowdedHostSavesOnlyWhatHasChanged(t *testing.T) {
	const tasks, stopped = 3000, 300
	r := newRig(t)
	task := func(i int) addr.Mapping {
		return addr.Mapping{ID: addr.ID(1000 + i), Locator: hostA, Version: 9, Epoch: 1}
	}
	r.inject(store, hostA, &wire.Orders{Incarnation: 5})
	for i := range tasks {
		r.order(hostA, wire.Order{Op: wire.OpStart, Task: task(i)})
	}
	j, others := r.journal(hostA), r.hosts[hostA].Stats().Tasks-tasks
	j.written = 0
	for i := range stopped {
		r.order(hostA, wire.Order{Op: wire.OpStop, Task: addr.Mapping{ID: task(i).ID, Version: 10, Epoch: 2}})
	}
	if each := j.written / stopped; each > len(j.whole)/20 {
		t.Errorf("each step wrote %d bytes, and the whole state has %d", each, len(j.whole))
	}
	r.begin()
	r.run(20 * time.Millisecond)
	r.restart(hostA, j)
	if word, have := r.word(hostA), r.hosts[hostA].Stats().Tasks; word != wire.Released || have != others+tasks-stopped || len(r.failed(hostA)) > 0 {
		t.Errorf("the next agent says %v, has %d tasks, and reports %v as failed", word, have, r.failed(hostA))
	}
	r.commit()
	r.restart(hostA, j)
	r.expectMover(hostB, "")
}
