package agent

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const largeState, firstTurn = 64 * wire.MaxChunk, 20 * time.Millisecond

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

// longestFreeze runs the rig, and returns the longest time for which one of the tasks ran nowhere.
func longestFreeze(r *rig, ids []addr.ID, d time.Duration) (longest time.Duration) {
	ran := map[addr.ID]time.Time{}
	for start := r.now; r.now.Sub(start) < d; r.run(latency) {
		for _, id := range ids {
			if frozen, _ := countTasks(r, []addr.ID{id}); frozen == 0 || ran[id].IsZero() {
				ran[id] = r.now
			}
			longest = max(longest, r.now.Sub(ran[id]))
		}
	}
	return longest
}

func TestTasksWithLargeStatesDoNotShareTheLink(t *testing.T) {
	const size = 4 * largeState
	r := newRig(t)
	r.perChunk = 100 * time.Microsecond
	ids := drainA(r, 8, size)
	longest := longestFreeze(r, ids, time.Second)
	if alone := size / wire.MaxChunk * r.perChunk; longest > alone*5/4 {
		t.Errorf("a task was frozen for %v, and its state takes %v", longest, alone)
	}
	for i, id := range ids {
		if g := r.hosts[hostB].guests[id]; g == nil || !g.running || !bytes.Equal(g.state, bytes.Repeat([]byte{byte(i)}, size)) {
			t.Errorf("task %d has not arrived with its state", id)
		}
	}
}

func TestTasksWithSmallStatesDoNotWaitForEachOther(t *testing.T) {
	r := newRig(t)
	ids := drainA(r, 50, largeState-64) // with room for what the path carries
	r.run(10 * latency)
	if _, arrived := countTasks(r, ids); arrived != len(ids) {
		t.Errorf("%d of %d tasks have arrived after five round trips", arrived, len(ids))
	}
}

func TestASourceSaysWhileMovesWaitForTheirTurn(t *testing.T) {
	r := newRig(t)
	r.perChunk = 100 * time.Microsecond
	drainA(r, 8, 4*largeState)
	var said []bool
	r.run(time.Second)
	for _, d := range r.outside {
		if m, ok := d.m.(*wire.Report); ok && d.from == hostA {
			said = append(said, m.Queued)
		}
	}
	if said = slices.Compact(said); !slices.Equal(said[max(len(said)-2, 0):], []bool{true, false}) {
		t.Errorf("it said %v", said)
	}
}

func TestATargetReportsItsRoundTripOnce(t *testing.T) {
	r := newRig(t)
	drainA(r, 1, 100)
	r.run(5 * time.Second)
	var trips []time.Duration
	for _, d := range r.outside {
		if m, ok := d.m.(*wire.Report); ok && m.Trip != 0 {
			trips = append(trips, m.Trip)
		}
	}
	if len(trips) != 1 || trips[0].Round(latency) != 2*latency {
		t.Errorf("it reported %v", trips)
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
	r.word(hostA)
	for i, mv := range r.outside[len(r.outside)-1].m.(*wire.Report).Moves {
		if mv.State != wire.Kept || !r.hosts[hostA].guests[ids[i]].running {
			t.Errorf("move %d has the word %v, or its task does not run", mv.Move, mv.State)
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
