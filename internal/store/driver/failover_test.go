package driver

import (
	"testing"
	"time"

	"perch.example/perch/internal/store/state"
)

// The drain is not told when the moves of a host that it has finished with end.
func TestALimitedDrainOutlastsAFailoverBesideAFinishedHostsMoves(t *testing.T) {
	r := newRig(t, 3, 2)
	r.freeze = 200 * ms
	r.create(20, "h1")
	d := r.drain(state.StartDrain{Parallel: 1})
	r.until(10*time.Second, func() bool { return len(d.of(state.HostSafe)) == 1 })
	r.do(&state.Cordon{Selection: hosts("h0"), Undo: true})
	r.ask(&state.Begin{Task: state.Ref{ID: r.create(1, "h0")}, To: "h2"})
	r.until(time.Second, func() bool { return r.m.HostNamed("h0").Outgoing() == 1 })
	r.elect()
	r.until(time.Minute, func() bool { return len(r.m.TasksOn(r.m.HostNamed("h1"))) == 0 })
}
