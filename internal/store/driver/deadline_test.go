package driver

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

func TestADeadlineRunsOnWithoutALeader(t *testing.T) {
	for name, c := range map[string]struct {
		restarts   bool
		skew, left time.Duration
	}{
		"a follower leads":                       {false, 0, 50 * time.Second},
		"one whose clock is ahead":               {false, time.Hour, 50 * time.Second},
		"a restarted replica leads":              {true, 0, 50 * time.Second},
		"a restarted one whose clock is ahead":   {true, time.Hour, 30 * time.Second},
		"a restarted one whose clock is lagging": {true, -time.Hour, time.Minute},
	} {
		r := newRig(t, 2, 1)
		r.create(1, "h0")
		asked := r.ask(&state.StartDrain{Selection: hosts("h0"), Paused: true, Deadline: time.Minute})
		r.await(asked, state.Open)
		r.now = r.now.Add(c.skew)
		r.Driver = New(r.now, Config{Machine: r.m, Log: r, Sender: r, Rand: r.rng})
		if !c.restarts {
			r.SetState(r.now, replica.State{Serving: true, Leader: 7, Term: r.term})
			r.m.Apply(0, state.NewBatchAt(r.m.Version(), r.now.Add(-c.skew), ms))
			r.Tick(r.now)
		}
		uncommitted := state.NewBatchAt(r.m.Version(), r.now.Add(-c.skew), ms)
		r.SetState(r.now, replica.State{Serving: !c.restarts, Term: r.term})
		r.now = r.now.Add(10 * time.Second)
		r.m.Apply(0, uncommitted)
		for range 2 { // the second leader must not count it again
			r.elect()
			r.run(10 * ms)
			if left := r.leader.drains[r.m.Drain(asked.cmd.Key())].timeLeft(r.now); (left - c.left).Abs() > 100*ms {
				t.Errorf("%s: %v is left, want %v", name, left, c.left)
			}
		}
	}
}

func TestADeadlineAllowsForASlowLink(t *testing.T) {
	const rate = 5 << 20
	for name, c := range map[string]struct {
		memory           uint64
		deadline, coldAt time.Duration // the files take 20 s
	}{
		"only a cold move ends in time":  {1 << 30, 40 * time.Second, 14 * time.Second},
		"the live move ends in time":     {10 << 20, 30 * time.Second, 0},
		"a cold move would end later on": {1 << 20, 15 * time.Second, 0},
	} {
		r := newRig(t, 2, 1)
		r.freeze = time.Hour
		task, h, size := r.create(1, "h0"), r.hosts[0], wire.Resources{Memory: c.memory, Disk: 100 << 20}
		d := r.drain(state.StartDrain{Deadline: c.deadline})
		r.until(time.Second, func() bool { return r.m.MoveOf(task) != nil })
		a := &assessed{Assessment: wire.Assessment{Size: size, Cold: wire.ColdIfAsked, StopTimeout: time.Second}, at: r.now}
		room := wire.Room{Incarnation: h.incarnation, Kind: []byte(kind)}
		r.hearRoomOf(h, room)
		r.leader.drains[r.m.Drain(d.key)].assessed[task] = a
		var coldAt time.Duration
		for began, move := r.now, r.m.MoveOf(task).ID; room.Sent < size.Bytes() && coldAt == 0; room.Sent += rate / 4 {
			room.Copies = []wire.Copy{{Move: move, Sent: room.Sent, Left: size.Bytes() - room.Sent}}
			r.hearRoomOf(h, room)
			if r.run(time.Second / 4); a.hurried {
				coldAt = r.now.Sub(began)
			}
		}
		if (coldAt - c.coldAt).Abs() > time.Second {
			t.Errorf("%s: the task went cold after %v, want %v", name, coldAt, c.coldAt)
		}
	}
}

func TestASpreadLeavesItsLastLiveMoveTheLittleTimeThatThereIs(t *testing.T) {
	r := newRig(t, 2, 1)
	r.freeze = 4 * time.Second // of the 5 before they must go cold
	first := r.create(3, "h0")
	d := r.drain(state.StartDrain{Over: 10 * time.Minute})
	r.run(100 * ms)
	deadline, began := 20*time.Second, r.now
	d.update(state.UpdateDrain{Deadline: &deadline})
	for task := first; task < first+3; task++ {
		r.leader.drains[r.m.Drain(d.key)].assessed[task] = &assessed{Assessment: wire.Assessment{Cold: wire.ColdIfAsked, StopTimeout: 10 * time.Second}, at: r.now}
	}
	r.until(time.Minute, func() bool { return len(r.m.TasksOn(r.m.HostNamed("h0"))) == 0 })
	if took := r.now.Sub(began); took > 5*time.Second {
		t.Errorf("the last move ended after %v", took)
	}
}

func (r *rig) hearRoomOf(h *fakeHost, room wire.Room) { r.Receive(r.now, h.locator, &room) }

func TestATargetThatIsBusyWithAnotherArrivalIsNotBarred(t *testing.T) {
	r := newRig(t, 2, 1)
	r.hosts[1].slowBy = 30 * time.Second
	r.create(2, "h0")
	var first addr.ID
	r.spoil = func(task addr.ID, _ *fakeHost) wire.Cause {
		if first == 0 {
			first = task
		} else if r.m.MoveOf(first) != nil {
			return wire.CausePrepareFailed
		}
		return 0
	}
	r.drain(state.StartDrain{}).finish(2)
}

func TestADeadlineTakesBackTheMovesToItsHost(t *testing.T) {
	for name, c := range map[string]struct {
		sourcesDeadline, deadline time.Duration
		cancelled                 bool
	}{
		"its task is already going cold": {5 * time.Second, 8 * time.Second, false},
		"the source has time":            {0, time.Minute, true},
		"the source ends as soon":        {50 * time.Second, time.Minute, true},
		"the source ends much earlier":   {20 * time.Second, time.Minute, false},
	} {
		r := newRig(t, 3, 1)
		r.freeze = time.Hour
		task := r.create(1, "h0")
		r.allowCold()
		r.drain(state.StartDrain{Deadline: c.sourcesDeadline})
		r.until(time.Second, func() bool { return r.m.MoveOf(task) != nil })
		first := r.m.MoveOf(task).To
		r.drainOf(state.StartDrain{Selection: hosts(r.m.Host(first).Name), Deadline: c.deadline})
		r.run(time.Second)
		if cancelled := r.m.MoveOf(task).To != first; cancelled != c.cancelled {
			t.Errorf("%s: the move was sent elsewhere: %v", name, cancelled)
		}
	}
}

func TestADeadlineHoldsThoughTheFirstCheckFails(t *testing.T) {
	for name, answers := range map[string]bool{"the source is silent": false, "its mover fails": true} {
		r := newRig(t, 2, 1)
		r.freeze = time.Hour
		task := r.create(1, "h0")
		r.allowCold()
		sound, backAt := r.assess, r.now.Add(4*time.Second)
		r.assess = func(task addr.ID) (wire.Assessment, bool) {
			if r.now.Before(backAt) {
				return wire.Assessment{Failed: true, Obstacle: "the mover has gone"}, answers
			}
			return sound(task)
		}
		r.drain(state.StartDrain{Deadline: 20 * time.Second})
		r.run(15 * time.Second)
		if mv := r.m.MoveOf(task); mv == nil || !mv.Cold() {
			t.Errorf("%s: 5 s before the deadline, the task has no cold move", name)
		}
	}
}

func TestASlowStartRestartsNoTask(t *testing.T) {
	for name, c := range map[string]struct {
		start  state.StartDrain
		slow   time.Duration
		update state.UpdateDrain
	}{
		"small files come first":     {state.StartDrain{Deadline: 5 * time.Minute}, 20 * time.Second, state.UpdateDrain{}},
		"they take half of the time": {state.StartDrain{Deadline: 2 * time.Minute}, time.Minute, state.UpdateDrain{}},
		"a cap is lifted":            {state.StartDrain{Bandwidth: 4e6}, time.Minute, state.UpdateDrain{Bandwidth: new(uint64(0)), Deadline: new(2 * time.Minute)}},
	} {
		r := newRig(t, 2, 1)
		r.freeze = time.Hour
		task, h, size := r.create(1, "h0"), r.hosts[0], wire.Resources{Memory: 200 << 20, Disk: 200 << 20}
		r.allowCold()
		r.assess = func(addr.ID) (wire.Assessment, bool) {
			return wire.Assessment{Size: size, Cold: wire.ColdIfAsked}, true
		}
		d := r.drain(c.start)
		r.until(time.Second, func() bool { return r.m.MoveOf(task) != nil })
		room, move := wire.Room{Incarnation: h.incarnation, Kind: []byte(kind)}, r.m.MoveOf(task).ID
		for range c.slow / time.Second {
			room.Sent += 500e3
			room.Copies = []wire.Copy{{Move: move, Sent: room.Sent, Left: size.Bytes() - room.Sent}}
			r.hearRoomOf(h, room)
			r.run(time.Second)
		}
		d.update(c.update)
		r.run(2 * time.Second)
		if _, cold := d.tries(); cold != 0 {
			t.Errorf("%s: the task went cold, with minutes left", name)
		}
	}
}

func TestAColdMoveAvoidsTheHostAtWhichTimeRanOut(t *testing.T) {
	r := newRig(t, 3, 1)
	r.create(1, "h0")
	r.create(30, "h2")
	r.hosts[1].slowBy = time.Hour
	r.allowCold()
	if took := r.drain(state.StartDrain{Deadline: 20 * time.Second}).finish(1); took > 20*time.Second {
		t.Errorf("the drain took %v", took)
	}
}

func TestAColdMoveKeepsItsTargetOnlyIfTheLiveCopyStillFlowed(t *testing.T) {
	for flowsFor, want := range map[time.Duration]string{time.Hour: "h1", 5 * time.Second: "h2"} {
		r := newRig(t, 3, 1)
		task := r.create(1, "h0")
		r.create(1, "h2")
		r.freeze = time.Hour
		r.allowCold()
		d, began := r.drain(state.StartDrain{Deadline: 20 * time.Second}), r.now
		r.until(time.Second, func() bool { return r.m.MoveOf(task) != nil })
		if want == "h1" {
			r.create(5, "h1") // so that it is no longer the best host
		}
		r.run(100 * ms)
		r.freeze = 0
		for live := (wire.Copy{Move: r.m.MoveOf(task).ID, Left: 1 << 30}); r.m.Move(live.Move) != nil; r.run(time.Second) {
			if r.now.Sub(began) < flowsFor {
				live.Sent += 1 << 20
			}
			r.hearRoomOf(r.hosts[0], wire.Room{Incarnation: r.hosts[0].incarnation, Kind: []byte(kind), Copies: []wire.Copy{live}})
		}
		d.finish(1)
		if to := r.m.Host(d.of(state.MoveStarted)[1].To).Name; to != want {
			t.Errorf("after a copy to h1 that flowed for %v, the cold move went to %s", flowsFor, to)
		}
	}
}

func TestADeadlineLeavesATargetThatHoldsAMoveUp(t *testing.T) {
	for name, c := range map[string]struct {
		hosts    int
		deadline time.Duration
		leaves   bool
	}{
		// A task goes cold with 6 s left.
		"for another host":              {3, 13 * time.Second, true},
		"not if there is none":          {2, 13 * time.Second, false},
		"not while it may be only slow": {3, 15 * time.Second, false},
		"not if the source can wait":    {3, time.Minute, false},
	} {
		r := newRig(t, c.hosts, 1)
		task := r.create(1, "h0")
		r.freeze = time.Hour
		r.allowCold()
		d := r.drain(state.StartDrain{Deadline: c.deadline})
		r.run(5 * time.Second)
		first := r.m.MoveOf(task)
		r.freeze = 0
		r.hearRoomOf(r.hosts[0], wire.Room{Incarnation: r.hosts[0].incarnation, Kind: []byte(kind), HeldUp: []addr.Revision{first.ID}})
		r.run(time.Second)
		started := d.of(state.MoveStarted)
		if left := len(started) == 2 && !started[1].Cold && started[1].To != first.To; left != c.leaves {
			t.Errorf("%s: the moves were %+v", name, started)
		}
	}
}

func TestAllOfAHostsColdMovesRunSideBySide(t *testing.T) {
	r := newRig(t, 3, 1)
	r.freeze = 5 * time.Second
	r.create(200, "h0")
	r.allowCold()
	if took := r.drain(state.StartDrain{Deadline: 6 * time.Second}).finish(200); took > 6*time.Second {
		t.Errorf("the drain took %v", took)
	}
}

func TestADeadlineThatWouldMissAHostIsRefused(t *testing.T) {
	r := newRig(t, 4, 2)
	r.freeze = time.Hour
	r.create(1, "h0")
	r.create(1, "h1")
	own, whole := r.drainOf(state.StartDrain{Selection: hosts("h0")}), r.drain(state.StartDrain{})
	update := state.UpdateDrain{ID: r.m.Drain(whole.key).ID(), Deadline: new(time.Minute)}
	r.await(r.ask(&update), state.Refused)
	own.update(state.UpdateDrain{Deadline: new(time.Hour)})
	r.await(r.ask(&update), state.Refused)
	own.update(update)
	whole.update(update)
}

func TestATaskIsTriedLiveAgainOnceItsDeadlineIsPutOff(t *testing.T) {
	for name, c := range map[string]struct {
		update   state.UpdateDrain
		wantLive int
	}{
		"it is put off":                  {state.UpdateDrain{Deadline: new(time.Hour)}, 1},
		"it is lifted, and cold allowed": {state.UpdateDrain{Deadline: new(time.Duration(0)), AllowCold: true}, 1},
		"it is given again":              {state.UpdateDrain{Deadline: new(5 * time.Second)}, 0},
	} {
		r := newRig(t, 3, 1)
		task := r.create(1, "h0")
		r.allowCold()
		r.spoil = func(addr.ID, *fakeHost) wire.Cause { return wire.CausePrepareFailed }
		d := r.drain(state.StartDrain{Deadline: 5 * time.Second})
		r.until(time.Second, func() bool { return len(d.of(state.MoveEnded)) > 0 && r.m.MoveOf(task) == nil })
		if live, cold := d.tries(); live != 0 || cold != 1 {
			t.Fatalf("%s: it began with %d live and %d cold tries", name, live, cold)
		}
		r.spoil = nil
		d.update(c.update)
		d.finish(1)
		if live, _ := d.tries(); live != c.wantLive {
			t.Errorf("%s: the task had %d live tries", name, live)
		}
	}
}

func TestADeadlineKeepsACopyThatNoHostCouldRepeat(t *testing.T) {
	const size, capped = 320 << 20, 128e6 // The copy takes 21 s.
	for name, c := range map[string]struct {
		bandwidth, sent uint64
		leaves          bool
	}{
		"most of it has arrived":      {capped, size * 4 / 5, false},
		"its target could not finish": {capped, size / 10, true},
		"the link may be quick":       {0, size * 4 / 5, true},
	} {
		r := newRig(t, 3, 1)
		task, h := r.create(1, "h0"), r.hosts[0]
		r.freeze = time.Hour
		r.allowCold()
		r.assess = func(addr.ID) (wire.Assessment, bool) {
			return wire.Assessment{Size: wire.Resources{Memory: size}, Cold: wire.ColdIfAsked, StopTimeout: time.Second}, true
		}
		r.drain(state.StartDrain{Deadline: 36 * time.Second, Bandwidth: c.bandwidth})
		r.run(22 * time.Second) // 8 s are left for a live move.
		first := r.m.MoveOf(task).ID
		copies := []wire.Copy{{Move: first, Sent: c.sent, Left: size - c.sent}}
		r.hearRoomOf(h, wire.Room{Incarnation: h.incarnation, Kind: []byte(kind), Copies: copies, HeldUp: []addr.Revision{first}})
		r.run(2 * time.Second)
		if left := r.m.Move(first) == nil; left != c.leaves {
			t.Errorf("%s: the move was taken back: %v", name, left)
		}
	}
}

func TestADeadlineTakesBackASchedulersMoveOnlyIfItCanReplaceIt(t *testing.T) {
	for name, c := range map[string]struct {
		mode                 state.DrainMode
		scheduled, takenBack bool
	}{
		"the drain moves all tasks":    {state.MoveAll, false, true},
		"it only waits":                {state.MoveNone, false, false},
		"only a scheduler can move it": {state.MoveAll, true, false},
	} {
		r := newRig(t, 2, 1)
		task := r.create(1, "h0")
		r.freeze = time.Hour
		r.allowCold()
		r.assess = func(addr.ID) (wire.Assessment, bool) {
			return wire.Assessment{Cold: wire.ColdIfAsked, StopTimeout: time.Second, Scheduled: c.scheduled}, true
		}
		r.move(task, "h1")
		r.until(time.Second, func() bool { return r.m.MoveOf(task) != nil })
		first := r.m.MoveOf(task).ID
		r.drain(state.StartDrain{Deadline: 10 * time.Second, Mode: c.mode})
		r.run(6 * time.Second)
		if takenBack := r.m.Move(first) == nil; takenBack != c.takenBack {
			t.Errorf("%s: the move was taken back: %v", name, takenBack)
		}
	}
}
