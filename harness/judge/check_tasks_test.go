package judge

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
)

const drainAndKill = "events: [{at: 5s, drain: {rack: 1, then: kill, when: drained}}]"

// safe records a drain of rack 1, which is host 1, that ended at a time.
func (w *world) safe(when time.Duration) {
	times := map[int]history.Time{1: at(when)}
	w.run.Drains = []history.Drain{{Rack: 1, Asked: at(5 * sec), Done: at(when), Ended: times, Safe: times}}
}

// The worst that a drain can do: it moves nothing and says that the host is safe to switch off.
func TestAStrikeExcusesNothing(t *testing.T) {
	w := newWorld(t, "", drainAndKill)
	w.safe(5200 * ms)
	w.fault(history.Strike, hosts(1), nil, 5201*ms, 0)
	w.traffic(current, silentFrom(5200*ms))
	unanswered := len(w.due(5200*ms, 20*sec))
	if r := w.expect(Violations{Lost: unanswered, Stalled: unanswered, Unfinished: 1, TaskLost: 1, FalselySafe: 1}); r.Streams.Excused != 0 {
		t.Errorf("%d streams were excused", r.Streams.Excused)
	}
}

func TestAHostCalledSafeBeforeItsTaskLeft(t *testing.T) {
	w := newWorld(t, "", drainAndKill)
	w.safe(5200 * ms)
	w.move(1, 2, 6*sec, 0)
	w.traffic(current, prompt)
	w.expect(Violations{FalselySafe: 1})
}

func TestADrainThatNeverEnds(t *testing.T) {
	for name, c := range map[string]struct {
		play func(w *world)
		want int
	}{
		"though its task left":     {func(w *world) { w.move(3, 2, 5*sec, 0) }, 1},
		"because its task died":    {func(w *world) { w.fault(history.Kill, hosts(3), nil, 5*sec, 0) }, 0},
		"while another task died":  {func(w *world) { w.move(3, 0, 5*sec, 0); w.fault(history.Kill, hosts(2), nil, 5*sec, 0) }, 1},
		"for want of any majority": {func(w *world) { w.fault(history.Kill, replicas(0, 1), nil, 4*sec, 0) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "", "events: [{at: 5s, drain: {rack: 3}}]")
			w.run.Drains = []history.Drain{{Rack: 3, Asked: at(5 * sec)}}
			c.play(w)
			w.traffic(current, prompt)
			w.expect(Violations{Unfinished: c.want})
		})
	}
}

// Task 2 has no stream, like most tasks in every scenario.
func TestTaskLost(t *testing.T) {
	frozen := func(w *world) {
		w.ask(2, 3, 5*sec, 0, history.Unknown).Answered = 0
		w.mark(2, 5*sec+ms, history.Suspended, 2, 0)
	}
	created := func(w *world) { w.run.Created = []history.Creation{{Task: id(9), Host: 3, Asked: at(5 * sec)}} }
	for name, c := range map[string]struct {
		play func(w *world)
		want int
	}{
		"by a move": {func(w *world) {
			w.ask(2, 3, 5*sec, 5*sec+10*ms, history.Lost)
			w.mark(2, 5*sec+ms, history.Suspended, 2, 0)
			w.mark(2, 5*sec+2*ms, history.Stopped, 2, 0)
		}, 1},
		"stopped for no reason":   {func(w *world) { w.mark(2, 5*sec, history.Stopped, 2, 0) }, 1},
		"stopped by its deletion": {func(w *world) { w.mark(2, 5*sec, history.Stopped, 2, 0); w.run.Deleted = w.run.Tasks[2:3] }, 0},
		"listed on another host":  {func(w *world) { w.run.Table[2].Locator++ }, 1},
		"not listed":              {func(w *world) { w.run.Table = w.run.Table[:3] }, 1},
		"killed":                  {func(w *world) { w.fault(history.Kill, hosts(2), nil, 5*sec, 0) }, 0},
		"struck":                  {func(w *world) { w.fault(history.Strike, hosts(2), nil, 5*sec, 0) }, 1},
		"struck, and then killed": {func(w *world) {
			w.fault(history.Strike, hosts(2), nil, 5*sec, 0)
			w.fault(history.Kill, hosts(2), nil, 6*sec, 0)
		}, 1},
		"frozen for ever":               {frozen, 1},
		"frozen, with the store away":   {func(w *world) { frozen(w); w.fault(history.Kill, replicas(0, 1), nil, 6*sec, 0) }, 0},
		"created and never started":     {created, 1},
		"created on a host that is off": {func(w *world) { created(w); w.fault(history.Kill, hosts(3), nil, 4*sec, 0) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "", "")
			c.play(w)
			w.traffic(current, prompt)
			w.expect(Violations{TaskLost: c.want})
		})
	}
}

// Five moves are aborted, each after a freeze of 1 s, before one commits.
func TestAWastedFreezeIsDelayUnlessAFaultCausedIt(t *testing.T) {
	for name, c := range map[string]struct {
		on     []int
		wasted bool
	}{"no fault": {nil, true}, "a fault elsewhere": {[]int{3}, true}, "a dead target": {[]int{2}, false}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "", "moves: {freeze: 1s}")
			w.fault(history.Kill, hosts(c.on...), nil, 4*sec, 0)
			asked := 5 * sec
			for range 5 {
				w.ask(1, 2, asked, asked+sec+2*ms, history.Aborted)
				w.mark(1, asked+ms, history.Suspended, 1, 0)
				w.mark(1, asked+ms, history.Frozen, 1, uint64(sec))
				w.mark(1, asked+sec+2*ms, history.Resumed, 1, 0)
				asked += sec + 2*ms
			}
			w.move(1, 0, asked, sec)
			w.traffic(current, held(5*sec, asked+sec+3*ms))
			if r := w.judge(); r.OK == c.wasted || r.Stall.Max > 4900 != c.wasted {
				t.Errorf("ok = %v, with a longest stall of %v ms: %q", r.OK, r.Stall.Max, r.Examples)
			}
		})
	}
}

func TestATaskThatNobodyAskedFor(t *testing.T) {
	for unconfirmed, want := range []int{1, 0} {
		w := newWorld(t, "", "")
		w.run.Table, w.run.Unconfirmed = append(w.run.Table, addr.Mapping{ID: id(9), Locator: 1, Version: 9}), unconfirmed
		w.traffic(current, prompt)
		w.expect(Violations{UnaskedTask: want})
	}
}

func TestAResetOfRealSocketsIsALoss(t *testing.T) {
	w := newWorld(t, "", "  transport: tcp")
	w.traffic(current, prompt)
	w.mark(1, 19*sec, history.Reset, 1, 0)
	w.expect(Violations{Reset: 1, Lost: 1})
}
