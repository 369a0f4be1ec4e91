package sim

import (
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

func foretold(stall, own time.Duration, cold wire.ColdPolicy) func(addr.ID) wire.Assessment {
	return func(addr.ID) wire.Assessment {
		return wire.Assessment{Size: memory(1), Cold: cold, MaxStall: own, Stall: wire.StallForecast{Time: stall, Cause: "it is large", Remedy: "shrink it"}}
	}
}

func TestAMoveIsHeldToTheLeastOfItsLimits(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		forecast, own, asked time.Duration
		cold                 wire.ColdPolicy
		habit                habit
		cause                state.Cause // zero if the move commits
		detail               string
		frozen               time.Duration // at least
	}{
		"the default refuses a long forecast": {forecast: 3 * second, cause: state.Obstacle, detail: "about 3s, and may for 2s: it is large; shrink it, or allow it"},
		"the default aborts nothing":          {forecast: second, habit: habit{restore: 3 * second}, frozen: 3 * second},
		"its caller allows more":              {forecast: 3 * second, asked: 4 * second},
		"the task allows more":                {forecast: 3 * second, own: 4 * second},
		"the task would go cold instead":      {forecast: 3 * second, cold: wire.ColdAllowed},
		"its caller allows less":              {forecast: second, own: 4 * second, asked: 100 * ms, cause: state.Obstacle, detail: "raise its max-stall"},
		"the task allows less":                {forecast: second, own: 100 * ms, asked: wire.NoMaxStall, cause: state.Obstacle, detail: "the task's own"},
		"a slow restore":                      {asked: 100 * ms, habit: habit{restore: second}, cause: state.Stalled, detail: "limit of 100ms", frozen: 100 * ms},
		"a checkpoint that outlasts its move": {own: 100 * ms, habit: habit{freeze: second}, cause: state.Stalled, frozen: second},
		"a checkpoint that hangs":             {own: 100 * ms, habit: habit{freeze: 5 * second}, cause: state.Stalled, frozen: 2100 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, small, func(s stage) {
				s.measure(foretold(c.forecast, c.own, c.cold), 9, 9, 9, 9)
				s.askedLong = c.asked > wire.DefaultMaxStall
				s.habitOf = func(addr.ID) habit { return c.habit }
				want := state.Aborted
				if c.cause == 0 {
					want = state.Committed
				}
				got := s.ends(s.ask(s.scheduler, &state.Begin{Task: state.Ref{ID: s.start(s.a).id}, MaxStall: c.asked}, forever), want)
				s.expect(got.Cause == c.cause && strings.Contains(got.Detail, c.detail), "it ended with cause %d: %s", got.Cause, got.Detail)
				s.expect(got.Frozen >= c.frozen && got.Frozen < c.frozen+100*ms, "it was frozen for %v", got.Frozen)
				s.expect(c.cause != state.Obstacle || got.Frozen == 0, "it was frozen for %v, and then refused", got.Frozen)
			})
		})
	}
}

func TestAMoveThatItsTargetEndsHasTheSourcesFreeze(t *testing.T) {
	direct(t, small, func(s stage) {
		s.habitOf = func(addr.ID) habit { return habit{freeze: 700 * ms} }
		task := s.start(s.a)
		move := s.move(task.id, s.b, forever)
		s.run(100 * ms)
		s.commits(s.ask(s.scheduler, &state.Cancel{Task: task.id}, forever))
		frozen := s.ends(move, state.Aborted).Frozen
		s.expect(frozen >= 700*ms, "it was frozen for %v", frozen)
	})
}

func TestADrainNamesEachTaskThatPassesItsGreatestStall(t *testing.T) {
	direct(t, small, func(s stage) {
		const quick, foreseen, surprise = 1, 2, 3
		s.measure(func(id addr.ID) wire.Assessment {
			if id == foreseen {
				return foretold(time.Second, 0, 0)(id)
			}
			return foretold(10*ms, 0, 0)(id)
		}, 9, 9, 9, 9)
		s.habitOf = func(id addr.ID) habit { return map[addr.ID]habit{surprise: {restore: 400 * ms}}[id] }
		tasks := s.startMany(s.a, 3)
		d := s.drainA(state.StartDrain{MaxStall: 100 * ms})
		s.waitsFor(d, driver.UnmovableTask, "it is large; shrink it")
		s.waitsFor(d, driver.UnmovableTask, "reached the limit of 100ms")
		freezes := func() state.Freezes { return s.leader().core.Machine.Drain(d.command.Key()).Freezes }
		s.expect(tasks[quick-1].host() != s.a && freezes().OverLimit == 3 && freezes().Task == surprise, "so far: %+v", freezes())

		s.leader().crash(true, goodDisk)
		s.commits(s.ask(s.scheduler, &state.UpdateDrain{ID: d.id, MaxStall: new(time.Second)}, forever))
		s.drained(d, state.Committed)
		s.expect(freezes().OverLimit == 3 && freezes().Longest >= 400*ms, "in the end: %+v", freezes())
	})
}

func TestADrainThatAllowsColdMovesLiftsTheDefaultOnlyForTasksThatCanGoCold(t *testing.T) {
	direct(t, small, func(s stage) {
		const willing, forbidding = 1, 2
		s.measure(func(id addr.ID) wire.Assessment {
			return foretold(3*time.Second, 0, map[addr.ID]wire.ColdPolicy{willing: wire.ColdIfAsked, forbidding: wire.ColdForbidden}[id])(id)
		}, 9, 9, 9, 9)
		tasks := s.startMany(s.a, 2)
		d := s.drainA(state.StartDrain{AllowCold: true})
		s.waitsFor(d, driver.UnmovableTask, "may for 2s")
		s.run(time.Second)
		s.expect(tasks[willing-1].host() != s.a && tasks[forbidding-1].host() == s.a, "the wrong tasks have moved")

		// It would end with its host.
		s.commits(s.ask(s.scheduler, &state.UpdateDrain{ID: d.id, Deadline: new(time.Hour)}, forever))
		s.drained(d, state.Committed)
	})
}
