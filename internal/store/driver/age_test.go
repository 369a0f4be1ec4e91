package driver

import (
	"testing"
	"time"
)

// The log is idle while the move is stuck, and the next leader has only the log to go by.
func TestAgeNeverFalls(t *testing.T) {
	r := newRig(t, 2, 1)
	task := r.create(1, "h0")
	r.hosts[0].down = true
	r.move(task, "h1")
	r.run(5 * time.Minute)
	before := r.m.Since(r.m.MoveOf(task).Begun)
	r.Driver = New(r.now, Config{Machine: r.m, Log: r, Sender: r, Rand: r.rng})
	r.elect()
	r.create(1, "h1")
	if after := r.m.Since(r.m.MoveOf(task).Begun); before < 5*time.Minute-2*clockTick || after < before {
		t.Errorf("the age was %v, and is %v", before, after)
	}
}
