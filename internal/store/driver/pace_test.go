package driver

import (
	"testing"
	"time"

	"perch.example/perch/internal/store/schedule"
	"perch.example/perch/internal/store/state"
)

func TestASourceRestsAsLongAsItsMovesCallFor(t *testing.T) {
	for work, span := range map[time.Duration]time.Duration{250 * us: 200 * ms, 500 * us: 400 * ms, 3 * ms: time.Second, 40 * ms: time.Second} {
		r := newRig(t, 20, 10)
		r.create(20*50, "")
		r.freeze = work
		d := r.drain(state.StartDrain{})
		d.finish(500)
		if took := d.of(state.MoveStarted)[499].at; (took - span).Abs() > 30*ms {
			t.Errorf("moves of %v started over %v, not %v", work, took, span)
		}
	}
}

func TestADrainSaysWhichLimitBinds(t *testing.T) {
	for want, arrange := range map[schedule.Limit]func(*rig, *state.StartDrain){
		schedule.Parallel: func(r *rig, op *state.StartDrain) { r.freeze, op.Parallel = 50*ms, 4 },
		schedule.Over:     func(_ *rig, op *state.StartDrain) { op.Over = 10 * time.Second },
		schedule.Rest:     func(r *rig, _ *state.StartDrain) { r.freeze = 2 * ms },
		schedule.Routers:  func(r *rig, _ *state.StartDrain) { r.addLapRouter(1, 100*ms, 50) },
		schedule.Network:  func(r *rig, _ *state.StartDrain) { r.perOrder = 500 * us },
		schedule.Source:   func(r *rig, _ *state.StartDrain) { r.turn = 100 * ms },
		schedule.Handoffs: func(r *rig, _ *state.StartDrain) { r.freeze = time.Minute },
		schedule.Group: func(r *rig, op *state.StartDrain) {
			r.freeze, op.Groups = 50*ms, []state.GroupLimit{{Name: "g", Most: 2}}
			for _, h := range r.m.Rack("r0") {
				for _, task := range r.m.TasksOn(h) {
					op.Steps = append(op.Steps, state.Step{Task: task, Group: "g"})
				}
			}
		},
	} {
		r, op := newRig(t, 80, 40), state.StartDrain{}
		r.create(80*50, "")
		r.run(time.Second)
		arrange(r, &op)
		drain := r.m.Drain(r.drain(op).key)
		r.run(800 * ms)
		if want == schedule.Handoffs {
			r.run(10 * time.Second)
		}
		if bound, times := r.Bound(r.now, drain); bound != want || times[want] < 600*ms || r.Stats().Limited != times {
			t.Errorf("want %q, and it says %q, after %v", want, bound, times)
		}
	}
}

func TestAnEmptyHostGetsItsShareAFewAtATime(t *testing.T) {
	r := newRig(t, 60, 20)
	for _, h := range r.hosts[:59] {
		r.create(50, h.name)
	}
	empty, most := r.m.HostNamed("h59"), 0
	r.freeze = 50 * ms
	d := r.drain(state.StartDrain{})
	r.until(time.Minute, func() bool {
		most = max(most, empty.Incoming()-len(r.hosts[59].words))
		return d.last.End != nil
	})
	if most > 8 || empty.Tasks() < 70 {
		t.Errorf("it awaited %d tasks at once, and has %d", most, empty.Tasks())
	}
}

func TestASlowTargetDelaysOnlyItsOwnTasks(t *testing.T) {
	r := newRig(t, 20, 10)
	r.create(20*50, "")
	r.freeze, r.hosts[19].slowBy = 2*ms, 400*ms
	took := r.drain(state.StartDrain{}).finish(500)
	if got := r.m.HostNamed("h19").Tasks() - 50; got > 8 || took > 1500*ms {
		t.Errorf("it was sent %d tasks of 500, and the drain took %v", got, took)
	}
}
