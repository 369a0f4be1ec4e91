package wrapper

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/linux/cgroup"
)

// Processes lists those in the container's cgroup.
func (r *Record) Processes() (all []procfs.Proc, err error) {
	groups, err := cgroup.Of(r.Root())
	groups = groups.Mounted()
	if len(groups) == 0 {
		return nil, err
	}
	at := max(0, slices.IndexFunc(groups, func(c cgroup.Cgroup) bool { return slices.Contains(c.Controllers, "freezer") }))
	pids, err := groups[at : at+1].Processes()
	for _, pid := range pids {
		if p, err := procfs.NewProc(pid); err == nil { // or it has ended
			all = append(all, p)
		}
	}
	return all, err
}

// FindExec returns a process that was started in the container from outside, or nil.
func (r *Record) FindExec() (*procfs.ProcStat, error) {
	all, err := r.Processes()
	inside := map[int]bool{}
	for _, p := range all {
		inside[p.PID] = true
	}
	root, standIn := r.Root(), r.StandIn()
	for _, p := range all {
		if stat, ended := p.Stat(); ended == nil && !inside[stat.PPID] && p.PID != root && p.PID != standIn {
			return &stat, nil
		}
	}
	return nil, err
}

// AwaitExecs returns once the container has no such process.
func (r *Record) AwaitExecs(ctx context.Context) error {
	for {
		if found, err := r.FindExec(); found == nil {
			return err
		}
		if !wait.For(ctx, 5*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
}
