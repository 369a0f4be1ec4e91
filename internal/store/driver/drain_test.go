package driver

import (
	"errors"
	"testing"
	"time"

	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/schedule"
	"perch.example/perch/internal/store/state"
)

// A watchedDrain follows a drain as a client does, from one leader to the next.
type watchedDrain struct {
	*rig
	key      state.Key
	seen     []timedEvent
	last     Page
	mostOpen int
}

type timedEvent struct {
	state.Event
	at time.Duration // since the drain began
}

func (r *rig) drain(op state.StartDrain) *watchedDrain {
	r.t.Helper()
	op.Rack = "r0"
	return r.drainOf(op)
}

// drainOf is drain for any hosts.
func (r *rig) drainOf(op state.StartDrain) *watchedDrain {
	r.t.Helper()
	a := r.ask(&op)
	r.await(a, state.Open)
	d := &watchedDrain{rig: r, key: a.cmd.Key()}
	d.follow(r.now)
	return d
}

func (d *watchedDrain) follow(began time.Time) {
	d.Follow(d.now, d.key, uint64(len(d.seen)), func(now time.Time, p Page, err error) {
		if err != nil && !errors.Is(err, replica.ErrNotLeader) || err == nil && p.First != uint64(len(d.seen))+1 {
			d.t.Fatalf("after %d events came number %d (%v)", len(d.seen), p.First, err)
		}
		for _, e := range p.Events {
			d.seen = append(d.seen, timedEvent{e, now.Sub(began)})
		}
		d.last, d.mostOpen = p, max(d.mostOpen, d.m.Counts().Moves)
		if p.End == nil {
			d.after(0, func() { d.follow(began) })
		}
	})
}

func (d *watchedDrain) finish(moved int) time.Duration {
	d.t.Helper()
	took := d.until(2*time.Minute, func() bool { return d.last.End != nil })
	if d.last.End.Status != state.Committed || int(d.last.Moved) != moved || len(d.leader.drains) != 0 {
		d.t.Fatalf("ended as %+v with %d moved, want %d", d.last.End, d.last.Moved, moved)
	}
	hosts := d.m.Rack("r0")
	if len(d.of(state.HostEmptied)) != len(hosts) || len(d.of(state.HostSafe)) != len(hosts) {
		d.t.Fatalf("%d hosts emptied and %d safe", len(d.of(state.HostEmptied)), len(d.of(state.HostSafe)))
	}
	for _, h := range hosts {
		if h.Tasks() != 0 {
			d.t.Fatalf("%s still has %d tasks", h.Name, h.Tasks())
		}
	}
	return took
}

func (d *watchedDrain) of(t state.EventType) (events []timedEvent) {
	for _, e := range d.seen {
		if e.Type == t {
			events = append(events, e)
		}
	}
	return events
}

func TestADrainIsEvenlyPacedAndSpread(t *testing.T) {
	for over, span := range map[time.Duration]time.Duration{0: time.Second, 6 * time.Second: 6 * time.Second} {
		r := newRig(t, 360, 60)
		r.freeze = 2 * ms
		r.create(360*50, "")
		d := r.drain(state.StartDrain{Over: over})
		began := r.now
		if took := d.finish(3000); took > span+quietTime+50*ms {
			t.Errorf("over %v took %v", over, took)
		}
		for i, e := range d.of(state.MoveStarted) {
			if at, due := r.when(e.Move).Sub(began), span*time.Duration(i)/3000; (at - due).Abs() > 5*ms {
				t.Fatalf("over %v: move %d started at %v", over, i, at)
			}
		}
		for _, h := range r.m.Hosts()[60:] {
			if h.Tasks() != 60 {
				t.Fatalf("%s has %d tasks", h.Name, h.Tasks())
			}
		}
	}
}

func TestADrainOfFewHostsSpacesEachOnesMoves(t *testing.T) {
	const sourceGap = 20 * ms
	r := newRig(t, 20, 2)
	r.freeze = 2 * ms
	r.create(20*50, "")
	d := r.drain(state.StartDrain{})
	began := r.now
	d.finish(100)
	for i, e := range d.of(state.MoveStarted) {
		if at, due := r.when(e.Move).Sub(began), sourceGap*time.Duration(i)/2; (at - due).Abs() > 5*ms {
			t.Fatalf("move %d started at %v", i, at)
		}
	}
}

func TestADrainsCommitsShareTheRoundsOfItsStarts(t *testing.T) {
	r := newRig(t, 360, 60)
	r.freeze = 2 * ms
	r.create(360*50, "")
	d := r.drain(state.StartDrain{})
	r.run(200 * ms)
	entries, moved := len(r.applied), len(d.of(state.MoveEnded))
	r.run(800 * ms)
	if entries, moved = len(r.applied)-entries, len(d.of(state.MoveEnded))-moved; entries > 400 || moved < 1950 {
		t.Errorf("%d commits took %d entries", moved, entries)
	}
}

func TestMovesThatCostNothingAreNotSpreadAndTakeFewEntries(t *testing.T) {
	for _, c := range []struct{ hosts, leaving int }{{360, 60}, {20, 2}} {
		r := newRig(t, c.hosts, c.leaving)
		r.create(c.hosts*50, "")
		before := len(r.applied)
		took := r.drain(state.StartDrain{}).finish(c.leaving * 50)
		if entries := len(r.applied) - before; took > quietTime+100*ms || entries > 50 {
			t.Errorf("%+v: took %v and %d entries", c, took, entries)
		}
	}
}

func TestLongFreezesOverlapWithinTheLimits(t *testing.T) {
	for _, c := range []struct{ each, parallel, open, rounds int }{{50, 0, 200, 1}, {100, 0, 4 * schedule.MovesPerHost, 2}, {5, 7, 7, 3}} {
		r := newRig(t, 20, 4)
		r.create(20*c.each, "")
		r.freeze = 5 * time.Second
		d := r.drain(state.StartDrain{Parallel: uint32(c.parallel)})
		if took := d.finish(4 * c.each); int(took/r.freeze) != c.rounds || d.mostOpen != c.open {
			t.Errorf("%+v: took %v with %d open", c, took, d.mostOpen)
		}
	}
}

func TestADrainRetriesAwayFromADeadTarget(t *testing.T) {
	r := newRig(t, 6, 2)
	r.create(60, "")
	r.hosts[2].down = true
	d := r.drain(state.StartDrain{Targets: []string{"h2", "h3"}})
	if took := d.finish(20); took > time.Second || r.Stats().Aborted != 8 || r.m.HostNamed("h3").Tasks() != 30 {
		t.Fatalf("took %v with %+v", took, r.Stats())
	}
}

func TestADrainWaitsForATargetAndSaysWhy(t *testing.T) {
	r := newRig(t, 2, 1)
	r.create(10, "h0")
	d := r.drain(state.StartDrain{Over: time.Second})
	others := state.Selection{Rack: "r1"}
	r.do(&state.Cordon{Selection: others})
	r.run(5 * time.Second)
	if last := d.seen[len(d.seen)-1]; last.Reason != state.NoTarget || len(d.seen) > 100 {
		t.Fatalf("%d events, the last %+v", len(d.seen), last)
	}
	r.do(&state.Cordon{Selection: others, Undo: true})
	d.finish(10)
}

func TestADrainTakesTasksThatWereOnTheirWayIn(t *testing.T) {
	r := newRig(t, 2, 1)
	r.freeze = 100 * ms
	r.move(r.create(1, "h1"), "h0")
	r.run(10 * ms)
	r.drain(state.StartDrain{}).finish(1)
}

func TestADrainCountsTheTasksOfAHostThatGoes(t *testing.T) {
	r := newRig(t, 4, 2)
	r.create(400, "")
	r.hosts[0].down = true
	d := r.drain(state.StartDrain{})
	r.run(time.Second)
	r.do(&state.SwitchOff{Host: "h0"})
	if d.finish(100); d.last.Lost != 100 {
		t.Fatalf("%d were lost", d.last.Lost)
	}
}

func TestADrainSurvivesLossAndChangesOfLeader(t *testing.T) {
	r := newRig(t, 40, 10)
	r.create(2000, "")
	r.loss, r.freeze = 0.05, 10*ms
	d := r.drain(state.StartDrain{})
	for range 12 {
		r.run(37 * ms)
		r.elect()
	}
	d.finish(500)
	if started, ended := len(d.of(state.MoveStarted)), len(d.of(state.MoveEnded)); started != 500 || ended != 500 {
		t.Fatalf("%d started and %d ended", started, ended)
	}
	// A caller that comes late is told all of it.
	late := &watchedDrain{rig: r, key: d.key}
	late.follow(r.now)
	if late.finish(500); len(late.seen) != len(d.seen) {
		t.Fatalf("%d events, want %d", len(late.seen), len(d.seen))
	}
}

func TestWhenAHostIsSafe(t *testing.T) {
	for what, c := range map[string]struct {
		forwardsFor, safeAfter time.Duration
		dies                   bool
	}{
		"quiet":          {0, quietTime, false},
		"forwarding":     {400 * ms, 400*ms + quietTime, false},
		"never quiet":    {time.Hour, linger, false},
		"does not reply": {0, linger, true},
	} {
		r := newRig(t, 2, 1)
		r.create(1, "h0")
		r.hosts[0].forwarded = r.now.Add(c.forwardsFor)
		d := r.drain(state.StartDrain{})
		r.run(20 * ms)
		r.hosts[0].down = c.dies
		d.finish(1)
		if wait := d.of(state.HostSafe)[0].at - d.of(state.MoveEnded)[0].at; wait < c.safeAfter-5*ms || wait > c.safeAfter+quietPoll+5*ms {
			t.Errorf("%s: safe %v after the last commit", what, wait)
		}
	}
}

// The simulation found a panic here: the host still had a turn, and nothing left to do with it.
func TestAHostThatBecomesSafeWhileItWaitsForItsTurn(t *testing.T) {
	r := newRig(t, 3, 2)
	first := r.create(2, "h0")
	r.create(2, "h1")
	d := r.drain(state.StartDrain{Over: 8 * time.Second})
	r.run(100 * ms)
	r.do(&state.Delete{Tasks: []state.Ref{{ID: first + 1}}})
	d.finish(3)
}

func TestASpreadGivesWayOnlyToADeadlineThatItWouldMiss(t *testing.T) {
	for deadline, spread := range map[time.Duration]bool{8 * time.Second: false, 2 * time.Minute: true} {
		r := newRig(t, 2, 1)
		r.create(10, "h0")
		d := r.drain(state.StartDrain{Over: 30 * time.Second})
		d.update(state.UpdateDrain{Deadline: &deadline})
		if took := d.finish(10); (took > 8*time.Second) != spread {
			t.Errorf("with a deadline of %v it took %v", deadline, took)
		}
	}
}

func TestADeadlineOnlyShortensASpread(t *testing.T) {
	for over, least := range map[time.Duration]time.Duration{20 * time.Second: 18 * time.Second, time.Minute: 8 * time.Second} {
		r := newRig(t, 2, 1)
		r.freeze = 400 * ms
		r.create(20, "h0")
		if took := r.drain(state.StartDrain{Over: over, Deadline: 20 * time.Second}).finish(20); took < least || took > 20*time.Second {
			t.Errorf("a spread of %v took %v", over, took)
		}
	}
}
