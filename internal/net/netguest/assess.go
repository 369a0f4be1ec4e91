package netguest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/linux/headroom"
	"perch.example/perch/internal/wire"
	"perch.example/perch/mover"
)

var _ agent.Assessor = (*Runtime)(nil)

// A resident mover that has said that it checks nothing is not asked before each move for uncheckedFor. It may be replaced.
const uncheckedFor = time.Minute

// MeasuredKind implements agent.Assessor.
func (r *Runtime) MeasuredKind() string {
	if !r.Checks() || time.Since(r.uncheckedAt) < uncheckedFor {
		return ""
	}
	return wire.NamespaceKind
}

// Assess implements agent.Assessor.
func (r *Runtime) Assess(ctx context.Context, now time.Time, id addr.ID, peer addr.Locator, done agent.Assessed) {
	if r.guests[id] == nil || time.Since(r.uncheckedAt) < uncheckedFor { // the first is another runtime's task
		done(now, wire.Assessment{})
		return
	}
	r.assess(peer, func() (mover.Report, error) { return r.Check(ctx, id) }, func(now time.Time, a wire.Assessment, err error) {
		if errors.Is(err, mover.ErrUnchecked) {
			r.uncheckedAt = now
		}
		done(now, a)
	})
}

// AssessArrival implements agent.Assessor.
func (r *Runtime) AssessArrival(ctx context.Context, _ time.Time, id addr.ID, peer addr.Locator, needs []byte, done agent.Assessed) {
	var demands []headroom.Demand
	r.assess(peer, func() (mover.Report, error) {
		obstacles, err := r.CheckTarget(ctx, id, needs)
		if m, ok := r.cfg.Mover.(headroom.Forecaster); ok && err == nil {
			demands, err = m.Demands(needs)
		}
		return mover.Report{Obstacles: obstacles, Cold: true}, err
	}, func(now time.Time, a wire.Assessment, err error) {
		for i := 0; err == nil && i < min(len(demands), wire.MaxDemands); i++ {
			a.Demands = append(a.Demands, wire.Demand(demands[i]))
		}
		done(now, a)
	})
}

// assess runs a check off the loop.
func (r *Runtime) assess(peer addr.Locator, check func() (mover.Report, error), done func(time.Time, wire.Assessment, error)) {
	r.working.Go(func() {
		a := wire.Assessment{Cold: wire.ColdIfAsked}
		var err error
		if !r.sharesMachine(peer) { // or only the device changes hands
			var report mover.Report
			if report, err = check(); err == nil {
				a = assessmentOf(report)
			} else if !errors.Is(err, mover.ErrUnchecked) {
				a.Obstacle, a.Failed = "the task could not be checked: "+err.Error(), true
			}
		}
		r.cfg.Enter(func(now time.Time) { done(now, a, err) })
	})
}

func (r *Runtime) sharesMachine(peer addr.Locator) bool {
	if peer == 0 {
		return false
	}
	local, _ := r.cfg.Machine.Runs(peer) // the move's first step meets the error again
	return local
}

// assessmentOf leaves passing obstacles to the steps, which meet those that are still there.
func assessmentOf(report mover.Report) wire.Assessment {
	a := wire.Assessment{
		Size: wire.Resources{Memory: report.Memory, Disk: report.Disk}, StopTimeout: report.StopTimeout, Needs: report.Needs,
		SourceExtra: wire.Resources(report.SourceExtra), TargetExtra: wire.Resources(report.TargetExtra), Scheduled: report.Scheduled, OtherDisk: report.OtherDisk,
	}
	passing := func(o mover.Obstacle) bool { return o.Passing }
	if i := slices.IndexFunc(report.Obstacles, passing); i >= 0 && a.Size == (wire.Resources{}) { // it hides the size
		return wire.Assessment{Obstacle: report.Obstacles[i].Error(), Failed: true, Scheduled: report.Scheduled}
	}
	report.Obstacles = slices.DeleteFunc(report.Obstacles, passing)
	var reasons, remedies []string
	for _, o := range report.Obstacles {
		if reasons = append(reasons, cmp.Or(o.Reason, "its mover gave no reason")); o.Remedy != "" {
			remedies = append(remedies, o.Remedy)
		}
	}
	a.Obstacle, a.Remedy = strings.Join(reasons, "; "), strings.Join(slices.Compact(remedies), "; ")
	if a.Obstacle == "" {
		a.Engine, a.Stall = engineOf(report.Engine), stallOf(report.Stall)
	}
	a.MaxStall = min(max(report.MaxStall, 0), wire.NoMaxStall)
	a.AddPaths(report.Paths)
	switch {
	case report.ColdPolicy == mover.ForbidCold:
		a.Cold = wire.ColdForbidden
	case report.ColdObstacle() != nil:
	case report.ColdPolicy == mover.AllowCold:
		a.Cold = wire.ColdAllowed
	default:
		a.Cold = wire.ColdIfAsked
	}
	return a
}

func stallOf(s mover.Stall) wire.StallForecast {
	clipped := func(text string, most int) string { return strings.ToValidUTF8(text[:min(len(text), most)], "") }
	return wire.StallForecast{Time: min(max(s.Time, 0), wire.NoMaxStall), Cause: clipped(s.Cause, wire.MaxStallCause), Remedy: clipped(s.Remedy, wire.MaxStallRemedy)}
}

// Free implements agent.Assessor.
func (r *Runtime) Free(_ time.Time, done func(time.Time, wire.Resources, error)) {
	r.working.Go(func() {
		free, err := r.free()
		r.cfg.Enter(func(now time.Time) { done(now, free, err) })
	})
}

func (r *Runtime) free() (_ wire.Resources, err error) {
	free := mover.Room{Disk: wire.MaxResource}
	if m, ok := r.cfg.Mover.(Meter); ok {
		free, err = m.Free()
	} else {
		free.Memory, err = headroom.Memory()
	}
	if err != nil {
		return wire.Resources{}, err
	}
	return wire.Resources{Memory: free.Memory, Disk: min(free.Disk, wire.MaxResource)}, nil
}

// A Meter is a mover that knows where its tasks go. With any other, they are taken to share the agent's memory, and
// their disk is not counted.
type Meter interface{ Free() (mover.Room, error) }
