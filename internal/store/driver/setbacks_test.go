package driver

import (
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// allowCold has the first host measure its tasks, and say that each may move cold if a drain asks.
func (r *rig) allowCold() {
	r.assess = func(addr.ID) (wire.Assessment, bool) {
		return wire.Assessment{Cold: wire.ColdIfAsked, StopTimeout: time.Second}, true
	}
	r.hearRoomOf(r.hosts[0], wire.Room{Incarnation: r.hosts[0].incarnation, Kind: []byte(kind)})
}

// spoilAt fails every live move to some hosts, by their numbers.
func (r *rig) spoilAt(cause wire.Cause, bad ...int) {
	r.spoil = func(task addr.ID, to *fakeHost) wire.Cause {
		if mv := r.m.MoveOf(task); mv != nil && !mv.Cold() && slices.Contains(bad, slices.Index(r.hosts, to)) {
			return cause
		}
		return 0
	}
}

// tries counts the drain's live and cold moves.
func (d *watchedDrain) tries() (live, cold int) {
	for _, e := range d.of(state.MoveStarted) {
		if e.Cold {
			cold++
		} else {
			live++
		}
	}
	return live, cold
}

func numbersBelow(end int) (numbers []int) {
	for n := 1; n < end; n++ {
		numbers = append(numbers, n)
	}
	return numbers
}

func TestNoTaskGoesColdWhileASoundHostIsUntried(t *testing.T) {
	for name, c := range map[string]struct {
		cause   wire.Cause
		bad     int
		grouped bool
	}{
		"one slow host":                           {wire.CauseStalled, 1, false},
		"five slow hosts":                         {wire.CauseStalled, 5, false},
		"five hosts that cannot restore":          {wire.CauseRestoreFailed, 5, false},
		"twenty hosts that lack the image":        {wire.CausePrepareFailed, 20, false},
		"the group's free host cannot restore":    {wire.CauseRestoreFailed, 1, true},
		"the group's free hosts lack the image":   {wire.CausePrepareFailed, 4, true},
		"the group's free host is behind a break": {wire.CauseTargetSilent, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, c.bad+2, 1)
			task, sound := r.create(1, "h0"), r.m.HostAt(r.hosts[c.bad+1].locator)
			other := r.create(10, sound.Name)
			for _, h := range r.hosts[1 : c.bad+1] {
				r.create(1, r.m.HostAt(h.locator).Name)
			}
			if c.grouped {
				r.do(&state.SetSpreadGroup{Tasks: []state.Ref{{ID: task}, {ID: other}}, Name: "db"})
			}
			r.allowCold()
			r.spoilAt(c.cause, numbersBelow(c.bad+1)...)
			d := r.drain(state.StartDrain{AllowCold: true, MaxStall: time.Second})
			d.finish(1)
			if live, cold := d.tries(); live != c.bad+1 || cold != 0 {
				t.Errorf("the task had %d live tries and %d cold ones, with %d bad hosts and a sound one", live, cold, c.bad)
			}
		})
	}
}

func TestATaskThatNoHostTakesLiveGoesColdInTheEnd(t *testing.T) {
	for name, c := range map[string]struct {
		cause         wire.Cause
		targets, live int
	}{
		"it stalls at its only target":      {wire.CauseStalled, 1, 2},
		"it stalls everywhere":              {wire.CauseStalled, 50, 8},
		"its only target cannot restore it": {wire.CauseRestoreFailed, 1, 3},
		"five targets refuse it":            {wire.CausePrepareFailed, 5, 5},
		"a whole fleet refuses it":          {wire.CausePrepareFailed, 50, 32},
		"its source cannot checkpoint it":   {wire.CauseCheckpointFailed, 50, 3},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, c.targets+1, 1)
			r.create(1, "h0")
			r.allowCold()
			r.spoilAt(c.cause, numbersBelow(c.targets+1)...)
			d := r.drain(state.StartDrain{AllowCold: true, MaxStall: time.Second})
			d.finish(1)
			if live, cold := d.tries(); live != c.live || cold != 1 {
				t.Errorf("the task had %d live tries and %d cold ones, want %d and 1", live, cold, c.live)
			}
		})
	}
}

func TestAHostBehindACutLinkDoesNotGetEveryTry(t *testing.T) {
	r := newRig(t, 3, 1)
	r.create(1, "h0")
	failedOnce := false
	r.spoil = func(_ addr.ID, to *fakeHost) wire.Cause {
		if to == r.hosts[2] {
			return wire.CauseTargetSilent
		}
		if failedOnce {
			return 0
		}
		failedOnce = true
		return wire.CauseRestoreFailed
	}
	r.drain(state.StartDrain{}).finish(1)
}

func TestANewTaskOfAGroupAvoidsASuspectHost(t *testing.T) {
	r := newRig(t, 3, 1)
	r.do(&state.Create{Groups: []state.Group{{Kind: kind, Count: 1, Host: "h0", SpreadGroup: "db"}, {Kind: kind, Count: 1, Host: "h1", SpreadGroup: "db"}}})
	r.hosts[2].down = true
	r.await(r.move(r.create(1, "h0"), "h2"), state.Aborted)
	r.until(time.Second, func() bool { return r.m.HostNamed("h2").Suspect })
	r.do(&state.Create{Groups: []state.Group{{Kind: kind, Count: 1, SpreadGroup: "db"}}})
	if r.m.HostNamed("h2").Tasks() != 0 {
		t.Error("the task was put on the host that had just been silent")
	}
}

func TestATaskOfAPausedDrainCountsForItsGroup(t *testing.T) {
	r := newRig(t, 4, 2)
	r.do(&state.Create{Groups: []state.Group{{Kind: kind, Count: 1, Host: "h0", SpreadGroup: "db"}}})
	r.create(5, "h2")
	r.create(5, "h3")
	r.drainOf(state.StartDrain{Selection: hosts("h0"), Paused: true})
	r.do(&state.Create{Groups: []state.Group{{Kind: kind, Count: 1, SpreadGroup: "db"}}})
	if r.m.HostNamed("h1").Tasks() != 0 {
		t.Error("the group's two tasks share a rack, though another is free")
	}
}

func TestADrainThatOnlyWaitsLimitsOthersStalls(t *testing.T) {
	r := newRig(t, 2, 1)
	r.freeze = time.Hour
	asked := r.create(2, "h0")
	r.drain(state.StartDrain{Mode: state.MoveNone, MaxStall: 200 * ms})
	r.move(asked, "h1")
	r.until(time.Second, func() bool { return r.m.MoveOf(asked) != nil })
	dryRun, err := state.NewCommand(state.KeyOf("dry"), &state.StartDrain{Selection: hosts("h0"), AllowCold: true})
	if err != nil {
		t.Fatal(err)
	}
	if preview, _ := r.m.Preview(dryRun); preview.Tasks[0].MaxStall != 200*ms {
		t.Errorf("a dry run takes the limit to be %v", preview.Tasks[0].MaxStall)
	}
	r.drain(state.StartDrain{AllowCold: true})
	evicted := asked + 1
	r.until(time.Second, func() bool { return r.m.MoveOf(evicted) != nil })
	if first, second := r.m.MoveOf(asked).MaxStall, r.m.MoveOf(evicted).MaxStall; first != 200*ms || second != 200*ms {
		t.Errorf("a caller's move has the limit %v, and another drain's %v", first, second)
	}
}

func TestAnObstacleThatHasPassedRestartsNoTask(t *testing.T) {
	r := newRig(t, 2, 1)
	task := r.create(1, "h0")
	r.allowCold()
	r.spoilAt(wire.CauseObstacle, 1)
	d := r.drain(state.StartDrain{MaxStall: time.Second})
	r.until(time.Second, func() bool { return r.m.Drain(d.key).Task(task).Unmovable })
	r.spoil = nil
	d.update(state.UpdateDrain{AllowCold: true})
	d.finish(1)
	if _, cold := d.tries(); cold != 0 {
		t.Error("the task went cold, with no further live try")
	}
}

func TestATaskWhoseTurnComesLateIsCheckedAgainBeforeItGoesCold(t *testing.T) {
	for name, lasting := range map[string]bool{"the obstacle has passed": false, "it lasts": true} {
		r := newRig(t, 2, 1)
		late, passesAt := r.create(2, "h0")+1, r.now.Add(3*time.Second)
		r.allowCold()
		r.assess = func(task addr.ID) (wire.Assessment, bool) {
			a := wire.Assessment{Cold: wire.ColdIfAsked}
			if task == late && (lasting || r.now.Before(passesAt)) {
				a.Obstacle = "a worker is stopped"
			}
			return a, true
		}
		d := r.drain(state.StartDrain{AllowCold: true, Over: 40 * time.Second, Plan: state.Plan{Steps: []state.Step{{Task: late, Order: 1}}}})
		took := d.finish(2)
		if _, cold := d.tries(); (cold == 1) != lasting || took > 25*time.Second {
			t.Errorf("%s: %d tasks went cold, and the drain took %v", name, cold, took)
		}
	}
}

func TestANewLeaderTriesAnUnmovableTaskLiveBeforeItGoesCold(t *testing.T) {
	for name, lasting := range map[string]bool{"the obstacle has passed": false, "it lasts, and shows only in the freeze": true} {
		r := newRig(t, 2, 1)
		task := r.create(1, "h0")
		r.spoilAt(wire.CauseObstacle, 1)
		d := r.drain(state.StartDrain{AllowCold: true})
		r.until(time.Second, func() bool { return r.m.Drain(d.key).Task(task).Unmovable })
		if !lasting {
			r.spoil = nil
		}
		r.elect()
		r.allowCold()
		d.finish(1)
		if live, cold := d.tries(); live != 2 || (cold == 1) != lasting {
			t.Errorf("%s: the task had %d live tries and %d cold ones", name, live, cold)
		}
	}
}

func TestATargetWhoseLinkHealsStillTakesTheTaskLive(t *testing.T) {
	r := newRig(t, 3, 1)
	r.create(1, "h0")
	r.allowCold()
	healsAt := r.now.Add(20 * time.Second)
	r.spoil = func(_ addr.ID, to *fakeHost) wire.Cause {
		if to == r.hosts[2] {
			return wire.CauseRestoreFailed
		}
		if r.now.Before(healsAt) {
			return wire.CauseTargetSilent
		}
		return 0
	}
	d := r.drain(state.StartDrain{AllowCold: true})
	d.finish(1)
	if _, cold := d.tries(); cold != 0 {
		t.Errorf("the task had %d cold tries", cold)
	}
}

func TestADrainSaysThatItsLastTargetIsOutOfReach(t *testing.T) {
	r := newRig(t, 3, 1)
	r.create(1, "h0")
	r.spoil = func(_ addr.ID, to *fakeHost) wire.Cause {
		return map[*fakeHost]wire.Cause{r.hosts[1]: wire.CauseStalled, r.hosts[2]: wire.CauseTargetSilent}[to]
	}
	d := r.drain(state.StartDrain{MaxStall: time.Second})
	r.run(40 * time.Second)
	waits := r.Waits(r.now, r.m.Drain(d.key))
	if len(waits) != 1 || !strings.Contains(waits[0].Detail, `host "h2" does not answer`) || !strings.Contains(waits[0].Detail, "stalled") {
		t.Errorf("it waits for %+v", waits)
	}
}

func TestAColdMoveReturnsToTheHostAtWhichTimeRanOutAfterOneTryAtEachOther(t *testing.T) {
	for _, cause := range []wire.Cause{wire.CauseTargetSilent, wire.CauseRestoreFailed} {
		r := newRig(t, 4, 1)
		task := r.create(1, "h0")
		r.create(5, "h2")
		r.create(5, "h3")
		r.allowCold()
		r.hosts[1].slowBy = time.Hour
		r.spoil = func(_ addr.ID, to *fakeHost) wire.Cause {
			if to != r.hosts[1] {
				return cause
			}
			if r.m.MoveOf(task).Cold() {
				to.slowBy = 0
			}
			return 0
		}
		d := r.drain(state.StartDrain{Deadline: 20 * time.Second})
		d.finish(1)
		if _, cold := d.tries(); cold != 3 {
			t.Errorf("with cause %d at two others, the task had %d cold tries", cause, cold)
		}
	}
}

func TestADryRunWithAPlanAsksAboutATaskThatAnotherDrainWaitsFor(t *testing.T) {
	r := newRig(t, 2, 1)
	r.freeze = time.Hour
	task := r.create(1, "h0")
	r.drain(state.StartDrain{Paused: true})
	dryRun, err := state.NewCommand(state.KeyOf("dry"), &state.StartDrain{Selection: hosts("h0"), Mode: state.MovePlanned, Plan: state.Plan{Steps: []state.Step{{Task: task}}}})
	if err != nil {
		t.Fatal(err)
	}
	if preview, refusal := r.m.Preview(dryRun); preview == nil || preview.Tasks[0].Held != "" || len(preview.Waits) != 1 {
		t.Errorf("it gave %+v and %+v", preview, refusal)
	}
}
