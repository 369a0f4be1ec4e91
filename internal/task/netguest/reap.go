package netguest

import (
	"context"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/task/netns"
)

// reapPatience bounds one attempt to delete a task.
const reapPatience = 10 * time.Second

// claimNew links a new task to the ADD or `perch run` that asked for it, or deletes it if that has been withdrawn.
// The link is made on the loop, so that it is there before the keeper saves the task.
func (r *Runtime) claimNew(id addr.ID, argument string) error {
	orphan, err := r.cfg.Machine.Created(id, argument)
	if orphan {
		r.working.Go(func() {
			for !r.reap(netns.Attachment{ID: id, Agent: r.cfg.Self}, r.cfg.Machine.Release) && wait.For(r.ctx, tendEvery) {
			}
		})
	}
	return err
}

// reapAbandoned deletes the tasks of each `perch run` that died with its processes, and those that were
// detached during a move that left them here. A runtime's others have a DEL or a GC.
func (r *Runtime) reapAbandoned() {
	all, _ := r.cfg.Machine.Intents() // the next round reads the rest
	r.cfg.Enter(func(time.Time) {
		// Until its ending, a mover may yet attach another namespace, or the task turn out to be lost.
		all = slices.DeleteFunc(all, func(a netns.Attachment) bool {
			if g := r.guests[a.ID]; g != nil {
				return a.Detached && (!g.running || g.way == carried)
			}
			return a.Detached && a.Agent != 0 && a.Agent != r.cfg.Self
		})
		for _, g := range r.guests {
			if a := g.attached; g.running && g.port.Peer() == 0 && a.Allocated {
				all = append(all, a)
			}
		}
	})
	for _, a := range all {
		if a.Detached || a.Abandoned() {
			r.reap(a, r.cfg.Machine.Detach)
		}
	}
}

func (r *Runtime) reap(a netns.Attachment, by func(context.Context, *cluster.Cluster, netns.Attachment) error) bool {
	ctx, cancel := context.WithTimeout(r.ctx, reapPatience)
	defer cancel()
	err := by(ctx, r.cfg.Keys(), a)
	if err != nil && r.ctx.Err() == nil {
		r.cfg.Logger.Warn("cannot delete a task whose maker has gone; still trying", "task", a.ID, "error", err)
	}
	return err == nil
}
