// Package rollout decides when the fleet has had one step of a new datagram key for long enough that the next may begin.
package rollout

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/wire"
)

const (
	// silence is how long a step waits for nodes that say nothing.
	silence = 2 * time.Second
	// stall is how long it waits for nodes that answer and yet cannot fetch, while no other confirms.
	stall = 8 * time.Second
)

// A Node is one that must have each step.
type Node struct {
	At   addr.Locator
	Role cluster.Role
	Name string // of a host
}

// A Rollout follows one step at a time. It is safe for concurrent use, and the zero Rollout follows none.
type Rollout struct {
	mu     sync.Mutex
	step   wire.KeyStep
	behind map[addr.Locator]Node // nil while no step is followed
	// confirmed is when a node last had the step, and answered when one last spoke at all.
	confirmed, answered time.Time
	over                bool
}

// Begin follows a step that no node is known to have.
func (r *Rollout) Begin(now time.Time, step wire.KeyStep, nodes []Node) {
	behind := make(map[addr.Locator]Node, len(nodes))
	for _, n := range nodes {
		behind[n.At] = n
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.step, r.behind, r.confirmed, r.answered, r.over = step, behind, now, now, false
}

// Answered notes which step a node has.
func (r *Rollout) Answered(now time.Time, from addr.Locator, step wire.KeyStep) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, awaited := r.behind[from]; !awaited {
		return
	}
	if r.answered = now; step == r.step {
		r.confirmed = now
		delete(r.behind, from)
	}
}

// Behind returns the nodes to ask, after it has forgotten those that have left the cluster.
func (r *Rollout) Behind(left func(Node) bool) []addr.Locator {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.behind, func(_ addr.Locator, n Node) bool { return left(n) })
	return slices.Collect(maps.Keys(r.behind))
}

// Over reports whether the step has waited enough. Those behind must all have been asked since the last call.
func (r *Rollout) Over(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.over = r.over || len(r.behind) == 0 || now.Sub(r.answered) > silence || now.Sub(r.confirmed) > stall
	return r.over
}

// Progress returns the nodes that are not known to have a step, and whether the wait for them is over.
func (r *Rollout) Progress(step wire.KeyStep) (behind []Node, over bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if step != r.step {
		return nil, false
	}
	return slices.SortedFunc(maps.Values(r.behind), func(a, b Node) int { return cmp.Compare(a.At, b.At) }), r.over
}
