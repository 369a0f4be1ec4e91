package driver

import (
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/schedule"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

func (d *watchedDrain) waits() []Wait {
	d.run(waitsLife)
	return d.Waits(d.now, d.m.Drain(d.key))
}

// waitsFor demands that the drain wait for one thing.
func (d *watchedDrain) waitsFor(want Obstacle, tasks int) Wait {
	d.t.Helper()
	waits := d.waits()
	if len(waits) != 1 || waits[0].Obstacle != want || waits[0].Tasks != tasks || (len(d.BlockedDrains(d.now)) > 0) != waits[0].Fault() {
		d.t.Fatalf("it waits for %+v, want obstacle %d with %d tasks", waits, want, tasks)
	}
	return waits[0]
}

func (d *watchedDrain) update(op state.UpdateDrain) {
	d.t.Helper()
	op.ID = d.m.Drain(d.key).ID()
	d.do(&op)
}

func TestATaskGetsPastAnyNumberOfBadTargets(t *testing.T) {
	r := newRig(t, 32, 1)
	r.freeze = 3 * time.Second // so that each is forgiven before the next has failed
	r.create(1, "h0")
	r.create(5, "h31")
	r.spoil = func(_ addr.ID, to *fakeHost) wire.Cause {
		if to.name == "h31" {
			return 0
		}
		return wire.CauseRestoreFailed
	}
	d := r.drain(state.StartDrain{})
	d.finish(1)
	ended, failing := d.of(state.MoveEnded), r.FailingTargets(r.now)
	if len(ended) != 3 || len(failing) != 2 || ended[0].Cause != state.RestoreFailed || ended[0].Detail != `host "h1" could not restore the task: no such file` {
		t.Fatalf("the moves ended as %+v, and these are named: %+v", ended, failing)
	}
}

func TestATargetThatKeepsFailingIsLeftAloneForLonger(t *testing.T) {
	r := newRig(t, 3, 1)
	r.create(120, "h0")
	r.create(5, "h2")
	r.spoil = func(_ addr.ID, to *fakeHost) wire.Cause {
		if to.name == "h1" {
			return wire.CauseRestoreFailed
		}
		return 0
	}
	d := r.drain(state.StartDrain{Over: time.Minute})
	if d.finish(120); r.Stats().Aborted > 6 {
		t.Fatalf("%d moves were spoiled", r.Stats().Aborted)
	}
}

func TestAnUnmovableTaskIsNamedAndLeftInPeace(t *testing.T) {
	for cause, tries := range map[wire.Cause]int{wire.CauseCheckpointFailed: 5, wire.CauseRestoreFailed: 8} {
		r := newRig(t, 20, 1)
		bad := r.create(10, "h0")
		r.spoil = func(task addr.ID, _ *fakeHost) wire.Cause {
			if task == bad {
				return cause
			}
			return 0
		}
		d := r.drain(state.StartDrain{})
		r.run(time.Minute)
		r.elect()
		r.run(time.Minute)
		w, named := d.waitsFor(UnmovableTask, 1), d.of(state.TaskUnmovable)
		if int(r.Stats().Aborted) != tries || r.Stats().Committed != 9 || w.Task != bad || len(named) != 1 || !strings.Contains(w.Detail, "no such file") {
			t.Fatalf("%v: after %d aborts and %d commits it waits for %+v", cause, r.Stats().Aborted, r.Stats().Committed, w)
		}
		if blamed := len(r.FailingTargets(r.now)); cause == wire.CauseCheckpointFailed && blamed > 0 {
			t.Fatalf("%d targets are blamed for a checkpoint", blamed)
		}
		r.spoil = nil
		d.update(state.UpdateDrain{Resume: true})
		d.finish(10)
	}
}

func TestAHungHostDelaysOnlyItsOwnTasks(t *testing.T) {
	for _, parallel := range []uint32{0, 1} {
		r := newRig(t, 6, 3)
		r.create(60, "")
		r.hosts[0].down = true
		d := r.drain(state.StartDrain{Parallel: parallel})
		r.run(3 * time.Second)
		if w := d.waitsFor(HungHost, 10); w.Host != "h0" || len(d.of(state.HostSafe)) != 2 {
			t.Fatalf("with a limit of %d, %d hosts are safe and it waits for %+v", parallel, len(d.of(state.HostSafe)), w)
		}
		r.run(abandonAfter)
		if open := r.m.Counts().Moves; open != 0 {
			t.Fatalf("%d moves off the hung host are still open", open)
		}
		r.hosts[0].down = false
		d.finish(30)
	}
}

func TestAHungHostDoesNotUseUpItsGroupsLimit(t *testing.T) {
	r := newRig(t, 3, 2)
	hung, sound := r.create(1, "h0"), r.create(1, "h1")
	r.hosts[0].down = true
	r.drain(state.StartDrain{Plan: state.Plan{
		Steps: []state.Step{{Task: hung, Group: "g"}, {Task: sound, Order: 1, Group: "g"}}, Groups: []state.GroupLimit{{Name: "g", Most: 1}},
	}})
	r.until(hungAfter+2*stallPoll, func() bool { return r.hostOf(sound) == "h2" })
}

func TestCancellingClosesMovesOffASilentSource(t *testing.T) {
	r := newRig(t, 2, 1)
	task := r.create(5, "h0")
	r.hosts[0].down = true
	move := r.move(task, "h1")
	r.run(100 * ms)
	r.do(&state.Cancel{Task: task})
	if r.await(move, state.Aborted); move.Cause != state.Cancelled {
		t.Fatalf("the move ended as %+v", move.Outcome)
	}
	r.do(&state.Delete{Tasks: []state.Ref{{ID: task}}})

	d := r.drain(state.StartDrain{})
	r.until(time.Second, func() bool { return r.m.Counts().Moves == 4 })
	r.do(&state.CancelDrain{ID: r.m.Drain(d.key).ID()})
	d.ends(state.Aborted)
	r.until(50*ms, func() bool { return r.m.Counts().Moves == 0 })
}

func TestACancelThatComesTooLateIsRefused(t *testing.T) {
	r := newRig(t, 2, 1)
	router, task := r.addRouter(), r.create(1, "h0")
	router.unannounced = true // which holds the commit back
	move := r.move(task, "h1")
	r.run(50 * ms)
	r.await(r.ask(&state.Cancel{Task: task}), state.Refused)
	r.await(move, state.Committed)
}

func TestADrainTakesItsMovesBackWhenNoRouterServes(t *testing.T) {
	r := newRig(t, 2, 1)
	r.do(&state.SetRouter{Locator: 1})
	router := r.addRouter()
	r.create(100, "h0")
	r.freeze = 10 * time.Second
	d := r.drain(state.StartDrain{})
	r.run(700 * ms) // until the source has all the moves that it may
	router.silent = true
	r.run(time.Second)
	d.waitsFor(NoRouter, 100)
	if ended := d.of(state.MoveEnded); r.m.Counts().Moves != 0 || len(ended) != schedule.MovesPerHost || slices.ContainsFunc(ended, func(e timedEvent) bool { return e.Cause != state.NoRouter }) {
		t.Fatalf("%d moves are open, and %d have ended", r.m.Counts().Moves, len(ended))
	}
	router.silent, r.freeze = false, 0
	d.finish(100)
}

func TestADrainKeepsItsMovesWhileARouterOnlyFalters(t *testing.T) {
	r := newRig(t, 2, 1)
	r.do(&state.SetRouter{Locator: 1})
	router := r.addRouter()
	r.create(100, "h0")
	r.freeze = 10 * time.Second
	d := r.drain(state.StartDrain{})
	r.run(700 * ms)
	router.stuck = true
	r.create(1, "h1") // which it does not apply
	if r.run(1500 * ms); len(d.of(state.MoveEnded)) > 0 {
		t.Fatal("moves were taken back within 1.5 s")
	}
	if r.run(1500 * ms); r.m.Counts().Moves != 0 {
		t.Fatalf("after 3 s, %d moves are still open", r.m.Counts().Moves)
	}
	router.stuck, r.freeze = false, 0
	d.finish(100)
}

func TestARetryDoesNotWaitForAShareOfTheSpread(t *testing.T) {
	r := newRig(t, 2, 1)
	bad, failures := r.create(2, "h0"), 2
	r.spoil = func(task addr.ID, _ *fakeHost) wire.Cause {
		if task == bad && failures > 0 {
			failures--
			return wire.CauseCheckpointFailed
		}
		return 0
	}
	d := r.drain(state.StartDrain{Over: time.Minute})
	d.finish(2)
	starts := d.of(state.MoveStarted)
	if len(starts) != 4 || starts[2].Task.ID != bad || starts[2].at > 3*time.Second || starts[3].at.Round(time.Second) != 30*time.Second {
		t.Fatalf("the moves began as %+v", starts)
	}
}

func TestHostsThatWakeDoNotWidenADrainsLimit(t *testing.T) {
	r := newRig(t, 6, 5)
	r.freeze = 10 * ms
	for _, h := range r.hosts[:5] {
		r.create(300, h.name)
	}
	for _, h := range r.hosts[:4] {
		h.down = true
	}
	d := r.drain(state.StartDrain{Parallel: 1})
	r.run(6 * time.Second)
	woke := r.m.Feed().Revision()
	for _, h := range r.hosts {
		h.down = false
	}
	r.until(time.Minute, func() bool {
		if fresh := slices.DeleteFunc(r.m.Moves(), func(mv *state.Move) bool { return mv.ID <= woke }); len(fresh) > 1 {
			t.Fatalf("%d new moves are open", len(fresh))
		}
		return d.last.End != nil
	})
}

// The cut may leave the leader the rest of the fleet, and the hosts are heard again one by one.
func TestALeaderThatIsCutOffFromADrainsHostsKeepsToItsLimit(t *testing.T) {
	for _, cut := range []int{8, 9} {
		r := newRig(t, 9, 8)
		r.freeze = 10 * ms
		for _, h := range r.hosts[:8] {
			r.create(5, h.name)
		}
		for i, h := range r.hosts[:cut] {
			h.down = true
			r.after(4*time.Second-time.Duration(i)*30*ms, func() { h.down = false })
		}
		d := r.drain(state.StartDrain{Parallel: 1})
		r.until(time.Minute, func() bool {
			if open := r.m.Counts().Moves; open > 1 {
				t.Fatalf("with %d hosts cut off, %d moves are open", cut, open)
			}
			return d.last.End != nil
		})
	}
}

func TestAMoveFromAGoneSourceToAHungHostDelaysNoOther(t *testing.T) {
	r := newRig(t, 4, 2)
	first := r.create(1, "h0")
	r.create(20, "h1")
	r.hosts[0].down, r.hosts[2].down = true, true
	r.move(first, "h2")
	r.run(10 * ms)
	r.do(&state.SwitchOff{Host: "h0"})
	r.drain(state.StartDrain{Parallel: 1, Targets: []string{"h3"}})
	if r.until(10*time.Second, func() bool { return r.m.HostNamed("h1").Safe }); r.m.MoveOf(first) == nil {
		t.Fatal("the move that hangs has closed")
	}
}
