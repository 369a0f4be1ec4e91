package netguest

import (
	"context"
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/ownership"
)

const (
	// reapPatience bounds one attempt to delete a task.
	reapPatience = 10 * time.Second
	// outlivedEvery is how often the store is asked about each namespace that waits for its task.
	outlivedEvery = 3 * time.Second
)

// removeOutlived removes the devices of namespaces that wait for a deleted task, and the tasks of dismissed containers.
func (r *Runtime) removeOutlived() {
	var guests map[addr.ID]*guest
	if !r.cfg.Enter(func(time.Time) { guests = maps.Clone(r.guests) }) {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, reapPatience)
	defer cancel()
	if err := ownership.On(r.cfg.Machine).RemoveOutlived(ctx, r.cfg.Keys(), func(id addr.ID) bool { return guests[id] != nil }); err != nil {
		r.cfg.Logger.Debug("cannot tell whether a waiting namespace's task was deleted; still trying", "error", err)
	}
	if err := ownership.On(r.cfg.Machine).ReleaseDismissed(ctx, r.cfg.Keys(), r.cfg.Self); err != nil && r.ctx.Err() == nil {
		r.cfg.Logger.Warn("cannot look for the tasks of containers that were removed before the agent ran; still trying", "error", err)
	}
}

// claimNew links a new task to the ADD or `perch run` that asked for it, or deletes it if that has been withdrawn.
// The link is made on the loop, so that it is there before the keeper saves the task.
func (r *Runtime) claimNew(id addr.ID, argument string) error {
	orphan, err := r.cfg.Machine.Created(id, argument)
	if orphan {
		r.working.Go(func() {
			for !r.reap(netns.Attachment{ID: id, Agent: r.cfg.Self}, ownership.On(r.cfg.Machine).Release) && wait.For(r.ctx, tendEvery) {
			}
		})
	}
	return err
}

// reapAbandoned deletes the tasks of each `perch run` that died with its processes, and those that were
// detached without the store, or during a move that left them here. A runtime's others have a DEL or a GC.
func (r *Runtime) reapAbandoned() {
	all, _ := r.cfg.Machine.Intents() // the next round reads the rest
	all = slices.DeleteFunc(all, r.cfg.Machine.MayReload)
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
		if a.Detached { // a move may have brought it from an agent whose address this one cannot call from
			a.Agent = r.cfg.Self
		}
		if a.Detached || a.Abandoned() {
			r.reap(a, ownership.On(r.cfg.Machine).Detach)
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
