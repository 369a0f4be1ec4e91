package agent

import (
	"bytes"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// drainA starts n tasks with states of one size on A, and orders them all to B at once.
func drainA(r *rig, n, size int) (ids []addr.ID) {
	var tasks []addr.Mapping
	for i := range n {
		m := addr.Mapping{ID: addr.ID(100 + i), Locator: hostA, Version: addr.Revision(100 + i), Epoch: 1}
		r.order(hostA, wire.Order{Op: wire.OpStart, Task: m})
		r.hosts[hostA].guests[m.ID].state = bytes.Repeat([]byte{byte(i)}, size)
		tasks, ids = append(tasks, m), append(ids, m.ID)
	}
	for _, m := range tasks {
		r.order(hostA, wire.Order{Op: wire.OpMoveOut, Task: m, Move: m.Version + 100, Peer: hostB})
		r.order(hostB, wire.Order{Op: wire.OpMoveIn, Task: m, Move: m.Version + 100, Peer: hostA})
	}
	return ids
}

// countTasks returns how many of the tasks run nowhere, and how many on B.
func countTasks(r *rig, ids []addr.ID) (frozen, arrived int) {
	for _, id := range ids {
		if g := r.hosts[hostB].guests[id]; g != nil && g.running {
			arrived++
		} else if !r.hosts[hostA].guests[id].running {
			frozen++
		}
	}
	return frozen, arrived
}

func TestTasksWithLargeStatesFreezeOneAtATime(t *testing.T) {
	const size = 4 * largeState
	r := newRig(t)
	ids := drainA(r, 8, size)
	for end := r.now.Add(time.Second); r.now.Before(end); r.run(latency) {
		if frozen, _ := countTasks(r, ids); frozen > 1 {
			t.Fatalf("%d tasks are frozen at once", frozen)
		}
	}
	for i, id := range ids {
		if g := r.hosts[hostB].guests[id]; g == nil || !g.running || !bytes.Equal(g.state, bytes.Repeat([]byte{byte(i)}, size)) {
			t.Errorf("task %d has not arrived with its state", id)
		}
	}
}

func TestTasksWithSmallStatesDoNotWaitForEachOther(t *testing.T) {
	r := newRig(t)
	ids := drainA(r, 50, largeState)
	r.run(10 * latency)
	if _, arrived := countTasks(r, ids); arrived != len(ids) {
		t.Errorf("%d of %d tasks have arrived after five round trips", arrived, len(ids))
	}
}

func TestATargetThatDiesWhileAMoveWaitsCostsNoFreeze(t *testing.T) {
	r := newRig(t)
	ids := drainA(r, 3, 4*largeState)
	r.run(3 * latency)
	delete(r.hosts, hostB)
	for end := r.now.Add(10 * time.Second); r.now.Before(end); r.run(time.Millisecond) {
		for _, id := range ids[1:] {
			if !r.hosts[hostA].guests[id].running {
				t.Fatalf("task %d was frozen for a dead target", id)
			}
		}
	}
	for _, mv := range r.hosts[hostA].moves {
		if mv.word != wire.Kept || mv.task.state != running {
			t.Errorf("move %d has the word %v, and its task the state %d", mv.id, mv.word, mv.task.state)
		}
	}
}

func TestMovesThatAreClosedWhileTheyWaitHoldUpNoOther(t *testing.T) {
	r := newRig(t)
	ids := drainA(r, 4, 4*largeState)
	r.run(3 * latency)
	for _, id := range ids[:3] { // the first is being copied
		r.order(hostA, wire.Order{Op: wire.OpPeerGone, Move: addr.Revision(id) + 100})
	}
	r.run(firstTurn)
	if frozen, arrived := countTasks(r, ids); frozen != 0 || arrived != 1 {
		t.Errorf("%d tasks are frozen and %d have arrived, want 0 and 1", frozen, arrived)
	}
}
