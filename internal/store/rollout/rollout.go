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
	// Incarnation tells a host from the one before it at that address.
	Incarnation uint64
}

// A Rollout follows one step at a time. It is safe for concurrent use, and the zero Rollout follows none.
type Rollout struct {
	mu     sync.Mutex
	step   wire.KeyStep
	behind map[addr.Locator]Node // nil while no step is followed
	met    map[Node]bool
	// confirmed is when a node last had the step, and answered when one last spoke at all.
	confirmed, answered time.Time
	over                bool
}

// Begin follows a step that no node is known to have.
func (r *Rollout) Begin(now time.Time, step wire.KeyStep, nodes []Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.step, r.behind, r.met, r.over = step, make(map[addr.Locator]Node, len(nodes)), make(map[Node]bool, len(nodes)), false
	r.meet(now, nodes)
}

// Meet adds those of the nodes that have joined since the step began, since they may have fetched the one before.
func (r *Rollout) Meet(now time.Time, nodes []Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.meet(now, nodes)
}

func (r *Rollout) meet(now time.Time, nodes []Node) {
	for _, n := range nodes {
		if !r.met[n] {
			r.met[n], r.behind[n.At], r.confirmed, r.answered = true, n, now, now
		}
	}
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
