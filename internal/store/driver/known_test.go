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

// leftAfterOutage returns how much of 10 minutes a drain has left, once the replica has been down for 5 by the wall clock.
func leftAfterOutage(t *testing.T, byUptime time.Duration, routers ...wire.RouterStatus) time.Duration {
	r := newRig(t, 2, 1)
	r.create(1, "h0")
	asked := r.ask(&state.StartDrain{Selection: hosts("h0"), Paused: true, Deadline: 10 * time.Minute})
	r.await(asked, state.Open)
	r.now = r.now.Add(5 * time.Minute)
	r.Driver = New(r.now, Config{Machine: r.m, Log: r, Sender: r, Rand: r.rng, Downtime: func() time.Duration { return byUptime }})
	r.SetState(r.now, replica.State{Term: r.term})
	for i, status := range routers {
		r.Receive(r.now, someRouter+addr.Locator(i), &status)
	}
	r.elect()
	r.run(10 * ms)
	return r.leader.drains[r.m.Drain(asked.cmd.Key())].timeLeft(r.now)
}

func TestADeadlineCountsAnOutageThatTheUptimeBearsOut(t *testing.T) {
	if left := leftAfterOutage(t, 5*time.Minute-10*time.Second); (left - 5*time.Minute).Abs() > 2*time.Second {
		t.Errorf("%v is left, and not 5 minutes", left)
	}
	if left := leftAfterOutage(t, time.Second); left < 9*time.Minute {
		t.Errorf("a jump of the clock leaves %v", left)
	}
}

func TestADeadlineCountsAnOutageThatARouterBearsOut(t *testing.T) {
	restarted := wire.RouterStatus{Leaderless: 2}
	for _, seconds := range []uint32{299, 3600} { // The second router was cut off long before.
		if left := leftAfterOutage(t, 0, restarted, wire.RouterStatus{Leaderless: seconds}); (left - 5*time.Minute).Abs() > 2*time.Second {
			t.Errorf("after %d s without a leader, %v is left, and not 5 minutes", seconds, left)
		}
	}
	if left := leftAfterOutage(t, 0, restarted); left < 9*time.Minute {
		t.Errorf("a jump of the clock leaves %v", left)
	}
}

func TestADeadlineCountsAllOfALongOutage(t *testing.T) {
	var symptom error
	if left := leftAfterOutage(t, 0); left > 5*time.Minute+time.Second {
		symptom = fmt.Errorf("%v is left, and not 5 minutes", left)
	}
	known.Fails(t, "deadline-misses-a-long-outage", symptom)
}

func TestADeadlineWaitsForTargetsThatNeedNearlyAllOfItsTime(t *testing.T) {
	r := newRig(t, 3, 1)
	task, source := r.create(1, "h0"), r.hosts[0]
	r.allowCold()
	r.hosts[1].slowBy, r.hosts[2].slowBy = 100*time.Second, 100*time.Second
	d := r.drain(state.StartDrain{Deadline: 2 * time.Minute}) // It leaves 114 s for a live move.
	for range 120 {
		r.run(time.Second)
		if mv := r.m.MoveOf(task); mv != nil {
			r.hearRoomOf(source, wire.Room{Incarnation: source.incarnation, Kind: []byte(kind), HeldUp: []addr.Revision{mv.ID}})
		}
	}
	var symptom error
	if live, cold := d.tries(); cold > 0 {
		symptom = fmt.Errorf("the task went cold after %d live tries", live)
	}
	known.Fails(t, "deadline-leaves-very-slow-targets", symptom)
}
