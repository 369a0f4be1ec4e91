package criu

import (
	"context"

	"perch.example/perch/mover"
)

// An Assessor is a [Workload] or a [Carrier] that has sizes or obstacles of its own to report.
type Assessor interface {
	// Assess adds to a report. It changes nothing else.
	Assess(ctx context.Context, trees []Tree, report *mover.Report) error
}

// Check implements mover.Checker.
func (p *Pipeline) Check(ctx context.Context, t mover.Task) (report mover.Report, err error) {
	trees, err := p.listTrees(ctx, t)
	if err != nil {
		o := withRemedy(err, "")
		o.EvenCold = true
		return mover.Report{Obstacles: []mover.Obstacle{o}}, nil
	}
	counted := listed(trees)
	unnamed, err := p.addSize(&report, counted)
	if err != nil {
		return report, err
	}
	departures, notStandby := p.planStandbys(trees)
	departures.close()
	report.Engine = engineFor(notStandby)
	now := running
	if notStandby != nil {
		now |= beforeCRIU
	}
	for o := range p.failures(t, trees, now) {
		report.Obstacles = append(report.Obstacles, o)
	}
	var queued uint64
	_ = p.inNetwork(t, func() (err error) { // The checks have reported a namespace that cannot be read.
		queued, err = countQueued()
		return err
	})
	if report.Stall, err = forecastStall(report.Engine.Name, counted, unnamed, queued); err != nil {
		return report, err
	}
	parts := []any{p.workload}
	for _, c := range p.carriers {
		parts = append(parts, c)
	}
	for _, part := range parts {
		if a, ok := part.(Assessor); ok && err == nil {
			err = a.Assess(ctx, trees, &report)
		}
	}
	return report, err
}
