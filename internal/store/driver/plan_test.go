package driver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/schedule"
	"perch.example/perch/internal/store/state"
)

func (r *rig) hostOf(task addr.ID) string {
	t, _ := r.m.Feed().Table().Get(task)
	return r.m.HostAt(t.Locator).Name
}

func TestAPlanIsKeptThroughChangesOfLeader(t *testing.T) {
	for seed := range uint64(10) {
		r, rng := newRig(t, 12, 4), rand.New(rand.NewPCG(seed, 0))
		r.freeze, r.loss = 24*ms, 0.02 // long enough for every limit to bind
		plan, steps := state.Plan{}, make(map[addr.ID]state.Step)
		limits := map[string]int{"a": 1, "b": 2, "c": 5, "": 1000}
		for _, name := range []string{"a", "b", "c"} {
			plan.Groups = append(plan.Groups, state.GroupLimit{Name: name, Most: uint32(limits[name])})
		}
		for host := range 4 {
			first := r.create(80, fmt.Sprint("h", host)) // more than a host may have open
			for id := first; id < first+80; id++ {
				steps[id] = state.Step{Task: id, To: fmt.Sprint("h", 4+rng.IntN(8)), Order: rng.Uint32N(4), Group: []string{"", "a", "b", "c"}[rng.IntN(4)]}
				plan.Steps = append(plan.Steps, steps[id])
			}
		}
		d := r.drain(state.StartDrain{Plan: plan, Mode: state.MovePlanned})
		for range 5 {
			r.run(time.Duration(rng.IntN(100)) * ms)
			r.elect()
		}
		d.finish(len(steps))
		open, most := make(map[string]int), make(map[string]int)
		for _, e := range d.seen {
			group := steps[e.Task.ID].Group
			switch e.Type {
			case state.MoveStarted:
				open[group]++
				most[group] = max(most[group], open[group])
			case state.MoveEnded:
				open[group]--
			default:
			}
		}
		if most["a"] != 1 || most["b"] != 2 || most["c"] != 5 {
			t.Fatalf("seed %d: the most that were open at once are %v", seed, most)
		}
		for id, step := range steps {
			if r.hostOf(id) != step.To {
				t.Fatalf("seed %d: %+v ended on %s", seed, step, r.hostOf(id))
			}
		}
	}
}

func TestAPlannedDrainIsAsFastAsAnyAndStartsInOrder(t *testing.T) {
	r := newRig(t, 360, 60)
	r.create(360*50, "")
	var plan state.Plan
	order := make(map[addr.ID]uint32)
	for i, h := range r.m.Rack("r0") {
		for j, id := range r.m.TasksOn(h) {
			order[id] = r.rng.Uint32N(100)
			plan.Steps = append(plan.Steps, state.Step{Task: id, To: fmt.Sprint("h", 60+(i*50+j)%300), Order: order[id]})
		}
	}
	d := r.drain(state.StartDrain{Plan: plan})
	if took := d.finish(3000); took > 1200*ms+quietTime+50*ms {
		t.Errorf("it took %v", took)
	}
	started := d.of(state.MoveStarted)
	for i, e := range started[1:] {
		if order[e.Task.ID] < order[started[i].Task.ID] {
			t.Fatalf("order %d started after order %d", order[e.Task.ID], order[started[i].Task.ID])
		}
	}
}

func TestAPlanChangesAsTheDrainGoes(t *testing.T) {
	r := newRig(t, 4, 1)
	a := r.create(4, "h0")
	b, c, unplanned := a+1, a+2, a+3
	r.do(&state.Cordon{Selection: hosts("h3")})
	d := r.drain(state.StartDrain{Mode: state.MovePlanned, Paused: true, Plan: state.Plan{
		Steps:  []state.Step{{Task: a, To: "h1"}, {Task: b, To: "h1", Group: "g"}, {Task: c, To: "h3"}, {Task: unplanned}},
		Groups: []state.GroupLimit{{Name: "g"}},
	}})
	d.waitsFor(Paused, 4)
	d.update(state.UpdateDrain{Plan: state.Plan{Steps: []state.Step{{Task: a, To: "h2"}}}, Unplan: []addr.ID{unplanned}, Resume: true})
	r.run(time.Second)
	if w := d.waits(); len(w) != 3 || w[0].Obstacle != NoTarget || w[1].Obstacle != GroupHeld || w[2].Obstacle != Unplanned || r.hostOf(a) != "h2" {
		t.Fatalf("it waits for %+v, and the first task is on %s", w, r.hostOf(a))
	}
	d.update(state.UpdateDrain{Plan: state.Plan{Steps: []state.Step{{Task: c, To: "h2"}}, Groups: []state.GroupLimit{{Name: "g", Most: 1}}}})
	r.run(20 * ms)
	d.waitsFor(Unplanned, 1)
	r.await(r.move(unplanned, "h1"), state.Committed)
	d.finish(4)
}

func TestADrainSaysWhyItHasNoTargetNow(t *testing.T) {
	r := newRig(t, 3, 1)
	a := r.create(2, "h0")
	r.do(&state.Cordon{Selection: hosts("h1")})
	d := r.drain(state.StartDrain{Paused: true, Plan: state.Plan{Steps: []state.Step{{Task: a, To: "h1"}, {Task: a + 1, To: "h1"}}}})
	d.update(state.UpdateDrain{Resume: true})
	says := func(reason string) {
		t.Helper()
		r.run(time.Second)
		if w := d.waits(); len(w) != 1 || w[0].Obstacle != NoTarget || w[0].Tasks != 2 || !strings.Contains(w[0].Detail, reason) {
			t.Errorf("with its target %s, it waits for %+v", reason, w)
		}
	}
	says("cordoned")
	r.do(&state.SwitchOff{Host: "h1"})
	says("switched off")
}

func TestASlowDrainCanBeSpedUp(t *testing.T) {
	r := newRig(t, 2, 1)
	r.create(10, "h0")
	d := r.drain(state.StartDrain{Over: time.Hour})
	r.run(time.Second)
	d.update(state.UpdateDrain{Over: new(time.Duration)})
	if took := d.finish(10); took > time.Second {
		t.Fatalf("it took %v", took)
	}
}

func TestADrainThatOnlyWaitsMovesNothing(t *testing.T) {
	r := newRig(t, 2, 1)
	task := r.create(1, "h0")
	r.do(&state.Cordon{Selection: hosts("h1")}) // it needs no target
	d := r.drain(state.StartDrain{Mode: state.MoveNone})
	d.waitsFor(Unplanned, 1)
	r.do(&state.Delete{Tasks: []state.Ref{{ID: task}}})
	d.finish(0)
}

func TestExplicitPlacementLeavesEveryChoiceToTheCaller(t *testing.T) {
	r := newRig(t, 3, 1)
	first := r.create(2, "h0")
	r.do(&state.SetPlacement{Explicit: true})
	r.await(r.ask(&state.Create{Groups: []state.Group{{Kind: kind, Count: 1, Rack: "r1"}}}), state.Refused)
	r.await(r.move(first, ""), state.Refused)
	d := r.drain(state.StartDrain{Plan: state.Plan{Steps: []state.Step{{Task: first, To: "h2"}}}})
	d.waitsFor(Unplanned, 1)
	r.do(&state.SetPlacement{})
	d.finish(2)
}

func TestASecondDrainDoesNotOverrideTheFirst(t *testing.T) {
	r := newRig(t, 3, 1)
	r.create(10, "h0")
	first := r.drain(state.StartDrain{Targets: []string{"h1"}, Over: time.Hour})
	r.run(time.Second)
	rival := r.ask(&state.StartDrain{Selection: hosts("h0"), Targets: []string{"h2"}})
	if r.await(rival, state.Refused); rival.Reason != state.Conflict {
		t.Fatalf("a drain with other targets ended as %+v", rival.Outcome)
	}
	second := r.drain(state.StartDrain{})
	r.run(time.Second)
	second.waitsFor(OtherDrain, 9)
	r.do(&state.CancelDrain{ID: r.m.Drain(first.key).ID(), Uncordon: true})
	first.ends(state.Aborted)
	second.finish(9)
}

func TestAGroupsLimitBindsEveryMover(t *testing.T) {
	r := newRig(t, 2, 1)
	task := r.create(2, "h0")
	hold := state.Plan{Steps: []state.Step{{Task: task, Group: "db"}}, Groups: []state.GroupLimit{{Name: "db"}}}
	holder := r.drain(state.StartDrain{Mode: state.MoveNone, Plan: hold})
	r.await(r.move(task, "h1"), state.Refused)
	mover := r.drain(state.StartDrain{})
	if r.run(10 * time.Second); r.hostOf(task) != "h0" || r.hostOf(task+1) != "h1" {
		t.Fatalf("the held task is on %s, and the other on %s", r.hostOf(task), r.hostOf(task+1))
	}
	mover.waitsFor(GroupHeld, 1)
	waiter := r.drain(state.StartDrain{})
	for _, update := range []state.UpdateDrain{{Plan: hold}, {Pause: true}, {Parallel: new(uint32(1))}} {
		update.ID = r.m.Drain(waiter.key).ID()
		a := r.ask(&update)
		if r.await(a, state.Refused); a.Reason != state.Conflict {
			t.Fatalf("%+v was refused as %+v", update, a.Outcome)
		}
	}
	holder.update(state.UpdateDrain{Plan: state.Plan{Groups: []state.GroupLimit{{Name: "db", Most: 1}}}})
	r.until(10*time.Second, func() bool { return mover.last.End != nil })
}

func TestADrainThatWaitsAtOneHostCanBePausedAtItsOthers(t *testing.T) {
	r := newRig(t, 3, 2)
	r.create(10, "h0")
	r.create(10, "h1")
	r.await(r.ask(&state.StartDrain{Selection: hosts("h0"), Over: time.Minute}), state.Open)
	r.drain(state.StartDrain{Over: time.Minute}).update(state.UpdateDrain{Pause: true})
	if r.run(time.Minute); r.m.HostNamed("h1").Tasks() < 9 {
		t.Fatal("the drain went on")
	}
}

func TestNoMoveBeginsOverALimitThatHasJustBeenLowered(t *testing.T) {
	r := newRig(t, 6, 4)
	r.freeze = 20 * ms
	for _, h := range r.hosts[:4] {
		r.create(2000, h.name)
	}
	d := r.drain(state.StartDrain{})
	for i := range 20 {
		d.update(state.UpdateDrain{Parallel: new(uint32(500))})
		r.run(30*ms + time.Duration(i)*schedule.GroupFor/20)
		lowered := r.do(&state.UpdateDrain{ID: r.m.Drain(d.key).ID(), Parallel: new(uint32(1))}).Revision
		r.run(2 * syncTime)
		if open := r.m.Moves(); len(open) > 1 && slices.ContainsFunc(open, func(mv *state.Move) bool { return mv.ID > lowered }) {
			t.Fatalf("a move began after revision %d, and %d are open", lowered, len(open))
		}
	}
}

func TestAPlanKeepsToItsDrainsTargets(t *testing.T) {
	for _, op := range []state.StartDrain{{ExcludeRacks: []string{"r2"}}, {Targets: []string{"h1"}}} {
		r := newRig(t, 3, 1)
		task := r.create(1, "h0")
		to := func(host string) state.Plan { return state.Plan{Steps: []state.Step{{Task: task, To: host}}} }
		op.Rack, op.Paused, op.Plan = "r0", true, to("h2")
		r.await(r.ask(new(op)), state.Refused)
		op.Plan = to("h1")
		d := r.drain(op)
		id := r.m.Drain(d.key).ID()
		r.await(r.ask(&state.UpdateDrain{ID: id, Plan: to("h2")}), state.Refused)
		r.do(&state.UpdateDrain{ID: id, Plan: to("h1"), Resume: true})
		d.finish(1)
	}
}
