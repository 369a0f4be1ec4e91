package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// Timeline is a run's delay over time, reduced to what a plot can show.
type Timeline struct {
	Title    string
	Duration time.Duration
	Series   []Series
	Marks    []Mark
}

// Series is one group's longest delay among the messages due in each of the run's equal steps. It is negative for a
// step with none.
type Series struct {
	Name    string
	Longest []time.Duration
}

// Mark is an event of the scenario. Until is At for one that takes no time.
type Mark struct {
	Label     string
	At, Until time.Duration
}

const timelineSteps = 200

func (e *evidence) timeline() Timeline {
	t := Timeline{Title: e.plan.Name, Duration: e.plan.Duration}
	for _, g := range e.plan.Traffic.Streams {
		t.Series = append(t.Series, Series{g.Name, slices.Repeat([]time.Duration{unmeasured}, timelineSteps)})
	}
	for _, s := range e.streams {
		longest := t.Series[s.slot.Group].Longest
		for i := range s.messages {
			step := s.messages[i].due.Sub(e.run.Start) * timelineSteps / e.plan.Duration
			longest[step] = max(longest[step], s.messages[i].delay)
		}
	}
	for index, event := range e.plan.Events {
		label, length := e.describeEvent(index, event)
		t.Marks = append(t.Marks, Mark{label, event.At, min(event.At+length, e.plan.Duration)})
	}
	return t
}

func (e *evidence) describeEvent(index int, event scenario.Event) (label string, length time.Duration) {
	began := e.run.Start.Add(event.At)
	for _, m := range e.moves {
		if m.Event == index {
			length = max(length, m.to.Sub(began))
		}
	}
	switch {
	case event.Drain != nil:
		if i := slices.IndexFunc(e.run.Drains, func(d history.Drain) bool { return d.Rack == event.Drain.Rack }); i >= 0 {
			length = max(length, e.run.Drains[i].Done.Sub(began))
		}
		return fmt.Sprintf("drain rack %d", event.Drain.Rack), length
	case event.Hop != nil:
		return fmt.Sprintf("%d hops of %d tasks", event.Hop.Hops, event.Hop.Count), length
	case event.Migrate != nil:
		return fmt.Sprintf("migrate %g/s", event.Migrate.PerSecond), event.Migrate.For
	case event.Churn != nil:
		return fmt.Sprintf("churn %g/s", event.Churn.PerSecond), event.Churn.For
	case event.Kill != nil:
		return "kill " + event.Kill.Nodes.String(), event.Kill.RestartAfter
	case event.Pause != nil:
		return "pause " + event.Pause.Nodes.String(), cmp.Or(event.Pause.For, e.plan.Duration)
	case event.Hog != nil:
		return fmt.Sprintf("%d busy loops", event.Hog.Loops), event.Hog.For
	default:
		return "cut " + event.Cut.Nodes.String(), cmp.Or(event.Cut.For, e.plan.Duration)
	}
}
