package netguest

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/mover"
)

// Check reports what moving a task to another machine would take, and freezes nothing. It runs off the loop, and
// returns mover.ErrUnchecked if the mover cannot tell.
func (r *Runtime) Check(ctx context.Context, id addr.ID) (mover.Report, error) {
	var report mover.Report
	err := fmt.Errorf("%v does not run on this host", id)
	checked := r.later(id, func() {
		var g *guest
		r.cfg.Enter(func(time.Time) { g = r.guests[id] })
		if g != nil && ctx.Err() == nil {
			report, err = g.check(ctx)
		}
	}, nil)
	select {
	case <-checked:
		return report, err
	case <-ctx.Done():
		return mover.Report{}, context.Cause(ctx)
	}
}

// Checks reports whether the mover may be able to. Only a call shows that a resident one cannot.
func (r *Runtime) Checks() bool {
	_, checks := r.cfg.Mover.(mover.Checker)
	return checks
}

// CheckTarget reports what would keep a task with the needs of its source's report from coming here. It runs off the loop.
func (r *Runtime) CheckTarget(ctx context.Context, id addr.ID, needs []byte) ([]mover.Obstacle, error) {
	if r.cfg.Mover == nil {
		return []mover.Obstacle{r.noMover()}, nil
	}
	return mover.CheckTarget(ctx, r.cfg.Mover, r.taskFor(id, 0), needs)
}

func (r *Runtime) noMover() mover.Obstacle {
	return mover.Obstacle{Reason: fmt.Sprintf("host %s has no mover", r.cfg.Host), Remedy: "set `mover: criu` there", EvenCold: true}
}

// check runs in a chore.
func (g *guest) check(ctx context.Context) (report mover.Report, err error) {
	r := g.runtime
	blocked := func(o mover.Obstacle) (mover.Report, error) {
		return mover.Report{Obstacles: []mover.Obstacle{o}}, nil
	}
	if g.ending != nil {
		return blocked(mover.Obstacle{Reason: "it is moving", Passing: true, EvenCold: true})
	}
	a, err := g.connect()
	if a == nil || err != nil {
		return mover.Report{Cold: true}, err // only its address moves
	} else if r.cfg.Mover == nil {
		return blocked(r.noMover())
	}
	e := ending{Task: r.taskFor(a.ID, 0), Epoch: a.Epoch}
	e.attach(a)
	err = e.call(func(task mover.Task) (err error) {
		task.Version = uint8(g.port.Version())
		report, err = mover.Check(ctx, r.cfg.Mover, task)
		return err
	})
	return report, err
}

// checkCold fails unless the mover can move the task cold. One that knows nothing of that would move it live.
func (g *guest) checkCold(ctx context.Context) error {
	report, err := g.check(ctx)
	if err = cmp.Or(err, report.ColdObstacle()); err != nil {
		return fmt.Errorf("the task cannot move cold: %w", err)
	}
	return nil
}
