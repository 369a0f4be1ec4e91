package supervisor

import (
	"context"
	"errors"

	"perch.example/perch/internal/linux/headroom"
	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/mover"
)

// CheckTarget implements mover.TargetChecker. A task's needs are its processors' features, and then those of its files.
func (*Mover) CheckTarget(_ context.Context, t mover.Task, needs []byte) (all []mover.Obstacle, err error) {
	if len(needs) == 0 { // its source could not look at it
		return nil, nil
	}
	needs, err = criu.CheckProcessor(needs)
	if o, is := errors.AsType[mover.Obstacle](err); is {
		all, err = append(all, o), nil
	}
	if err != nil || len(needs) == 0 {
		return all, err
	}
	ledger, err := ledgerOf(t)
	if err != nil {
		return nil, err
	}
	inTheWay, err := files.CheckTarget(files.Task{Ledger: ledger, Machine: t.Dir, Name: t.ID.String()}, needs)
	return append(all, fileObstacles(inTheWay)...), err
}

func fileObstacles(found []*files.Obstacle) (all []mover.Obstacle) {
	for _, o := range found {
		all = append(all, mover.Obstacle{Reason: o.Reason, Remedy: o.Remedy, EvenCold: o.EvenCold()})
	}
	return all
}

// Demands implements headroom.Forecaster.
func (m *Mover) Demands(needs []byte) ([]headroom.Demand, error) {
	needs, _ = criu.CheckProcessor(needs) // of which CheckTarget tells
	return files.Demands(needs, m.dataDir)
}
