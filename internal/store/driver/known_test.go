package driver

import (
	"fmt"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
	"perch.example/perch/tests/known"
)

func TestADeadlineCountsAllOfALongOutage(t *testing.T) {
	r := newRig(t, 2, 1)
	r.create(1, "h0")
	asked := r.ask(&state.StartDrain{Selection: hosts("h0"), Paused: true, Deadline: 10 * time.Minute})
	r.await(asked, state.Open)
	r.now = r.now.Add(5 * time.Minute)
	r.Driver = New(r.now, Config{Machine: r.m, Log: r, Sender: r, Rand: r.rng})
	r.SetState(r.now, replica.State{Term: r.term})
	r.elect()
	r.run(10 * ms)
	var symptom error
	if left := r.leader.drains[r.m.Drain(asked.cmd.Key())].timeLeft(r.now); left > 5*time.Minute+time.Second {
		symptom = fmt.Errorf("%v is left, and not 5 minutes", left)
	}
	known.Fails(t, "deadline-misses-a-long-outage", symptom)
}

// relayWatch notes the nodes that are asked to pass something on.
type relayWatch struct {
	*rig
	asked map[addr.Locator]bool
}

func (w relayWatch) Send(to addr.Locator, m wire.Message) {
	if _, ok := m.(*wire.Relay); ok {
		w.asked[to] = true
	}
	w.rig.Send(to, m)
}

func TestNoHostIsCalledUnreachableWhileAnotherMayReachIt(t *testing.T) {
	r := newRig(t, 60, 60)
	w := relayWatch{r, make(map[addr.Locator]bool)}
	r.sender, r.hosts[0].down = w, true
	r.until(time.Minute, func() bool { return r.m.HostNamed("h0").Unreachable })
	var symptom error
	if len(w.asked) < len(r.hosts)-1 {
		symptom = fmt.Errorf("only %d other hosts were tried", len(w.asked))
	}
	known.Fails(t, "reachable-host-is-called-unreachable", symptom)
}
