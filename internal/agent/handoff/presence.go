package handoff

import "perch.example/perch/addr"

// Nodes returns the replicas and the routers, as last heard.
func (k *Keeper) Nodes() (replicas, routers []addr.Locator) { return k.cfg.Replicas, k.cfg.Routers }

// HasTasks reports whether the host has a copy of any task.
func (k *Keeper) HasTasks() bool { return len(k.tasks) > 0 }
