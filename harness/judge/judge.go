package judge

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

const (
	promise      = 2 * time.Second // the longest that a stream may wait
	afterMove    = 2 * time.Second // how long after a move's end a message still belongs to its stall
	quietWindow  = 2 * time.Second
	finalStretch = 5 * time.Second // a majority for this long at the end leaves no reason for an unfinished move
)

// evidence is a run's history, arranged for questions.
type evidence struct {
	plan *scenario.Plan
	run  *history.Run

	hosts   []history.Journal
	network *network
	saves   map[addr.Revision][]save // by move id, earliest first
	tasks   map[addr.ID]*task
	moves   []*move // those that were asked for, in that order
	slots   [][]message
	streams []*stream
}

// Judge measures and checks a run. An error means that the history is too incomplete to judge; a broken promise is
// not an error, but a Report that is not OK.
func Judge(plan *scenario.Plan, run *history.Run) (*Report, error) {
	e, err := gather(plan, run)
	if err != nil {
		return nil, fmt.Errorf("the run cannot be judged: %w", err)
	}
	r := e.measure()
	for _, check := range checkers {
		check(e, &r.Verdict)
	}
	r.OK = r.Violations == Violations{}
	return r, nil
}

// gather arranges the evidence. Each step builds on those before it.
func gather(plan *scenario.Plan, run *history.Run) (*evidence, error) {
	e := &evidence{plan: plan, run: run, tasks: map[addr.ID]*task{}}
	if err := e.admit(); err != nil {
		return nil, err
	}
	e.network = newNetwork(plan.Scenario, run.Faults)
	e.readSaves()
	e.readTable()
	e.readCopies()
	e.readMoves()
	e.findFreezes()
	e.findDeaths()
	e.schedule()
	e.readTraffic()
	e.timeMessages()
	return e, nil
}

// admit refuses a history with a gap that would let a check pass unmade.
func (e *evidence) admit() error {
	switch run := e.run; {
	case run.Start == 0:
		return errors.New("its clock never started")
	case run.End < run.Start.Add(e.plan.Duration):
		return fmt.Errorf("it ended before its %v were over", e.plan.Duration)
	case len(run.Tasks) != e.plan.Fleet.Tasks:
		return fmt.Errorf("it names %d tasks, and the scenario has %d", len(run.Tasks), e.plan.Fleet.Tasks)
	case len(run.Hosts) < e.plan.Fleet.Hosts:
		return fmt.Errorf("it names %d hosts, and the scenario has %d", len(run.Hosts), e.plan.Fleet.Hosts)
	}
	seen := make([]bool, e.plan.Fleet.Hosts)
	for _, j := range e.run.Journals {
		if j.Node.Role != scenario.Host {
			continue
		}
		e.hosts = append(e.hosts, j)
		if j.Node.Index < len(seen) && len(j.Records) > 0 {
			seen[j.Node.Index] = true
		}
	}
	if missing := slices.Index(seen, false); missing >= 0 {
		return fmt.Errorf("host %d left no journal", missing)
	}
	return nil
}

// each calls f with every host's records of one kind.
func (e *evidence) each(kind history.Kind, f func(host int, r *history.Record)) {
	for _, j := range e.hosts {
		for i := range j.Records {
			if j.Records[i].Kind == kind {
				f(j.Node.Index, &j.Records[i])
			}
		}
	}
}

// clock spells a time as the scenario file would.
func (e *evidence) clock(t history.Time) time.Duration {
	return t.Sub(e.run.Start).Round(time.Microsecond)
}
