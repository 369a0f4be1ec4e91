package driver

import (
	"fmt"
	"testing"
	"time"

	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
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
