package driver

import (
	"errors"
	"testing"
	"time"

	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
)

// drainedRack returns a fleet whose first two hosts are safe to switch off, and whose first is off.
func drainedRack(t *testing.T) *rig {
	r := newRig(t, 4, 2)
	r.create(40, "")
	r.drain(state.StartDrain{}).finish(20)
	r.hosts[0].down = true
	return r
}

func TestAHostThatIsUncordonedWhileOffGetsNoTasks(t *testing.T) {
	r := drainedRack(t)
	off, on := r.m.HostNamed("h0"), r.m.HostNamed("h1")
	r.uncordon(state.Selection{Rack: "r0"})
	if r.create(10, ""); off.Tasks() != 0 || on.Tasks() != 10 {
		t.Fatalf("the host that is off has %d tasks, and the other %d", off.Tasks(), on.Tasks())
	}
	r.hosts[0].down = false
	r.until(2*time.Second, func() bool { return !off.Unreachable && !off.Suspect })
}

func TestAnUncordonWaitsOnlyForTheAnswer(t *testing.T) {
	r := drainedRack(t)
	if took := r.await(r.ask(&state.Cordon{Selection: hosts("h1"), Undo: true}), state.Committed); took > 50*ms || r.m.HostNamed("h1").Unreachable {
		t.Fatalf("it took %v, and left %+v", took, r.m.HostNamed("h1"))
	}
}

func TestAnUncordonThatWaitsIsAnsweredWhenTheLeadIsLost(t *testing.T) {
	r := drainedRack(t)
	a := r.ask(&state.Cordon{Selection: hosts("h0"), Undo: true})
	r.run(100 * ms)
	if r.elect(); !errors.Is(a.err, replica.ErrNotLeader) {
		t.Fatalf("the caller heard %+v", a)
	}
}

func TestACancelThatUncordonsGivesNoTasksToAHostThatIsOff(t *testing.T) {
	r := newRig(t, 4, 2)
	r.create(10, "h1")
	d, off := r.drain(state.StartDrain{Paused: true}), r.m.HostNamed("h0")
	r.until(time.Minute, func() bool { return off.Safe })
	r.hosts[0].down = true
	r.do(&state.CancelDrain{ID: r.m.Drain(d.key).ID(), Uncordon: true})
	if r.create(10, ""); off.Tasks() != 0 || off.Cordoned {
		t.Fatalf("the host that is off has %d tasks, and the cordons %v", off.Tasks(), off.Cordons)
	}
}
