package trace

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/wire"
)

const (
	// stuckAfter is how long a failure must last while a move is open. Every handoff has an instant when neither host runs the task.
	stuckAfter = askTries * askEvery
	// settleWithin bounds the rounds that moving tasks cause, and roundEvery paces them.
	settleWithin = 10 * time.Second
	roundEvery   = 20 * time.Millisecond
)

var errRestless = errors.New("the tasks moved during every attempt to trace them; try again when they stand still")

// settle gathers evidence until it is fit for a verdict. A round reads its nodes one after another, so a task that
// moves meanwhile seems to be nowhere.
func (t *Tracer) settle(ctx context.Context, tasks [2]addr.ID) (*evidence, error) {
	start := time.Now()
	var last whereabouts
	var since time.Time // the first of the rounds that have found the tasks there
	for {
		began, e := time.Now(), t.gather(ctx, tasks)
		if e.newest() == nil || e.report().Reachable {
			return e, ctx.Err()
		}
		then := e.whereabouts()
		if since.IsZero() || then != last {
			last, since = then, began
		}
		if t.stillAt(ctx, e, then) && (!e.inMotion() || began.Sub(since) >= stuckAfter) {
			return e, ctx.Err()
		}
		if time.Since(start) >= settleWithin {
			return nil, connect.NewError(connect.CodeAborted, errRestless)
		}
		if !wait.For(ctx, roundEvery) {
			return nil, ctx.Err()
		}
	}
}

// whereabouts is all that the newest table says of where the two tasks are.
type whereabouts [2]struct {
	known  addr.Mapping
	target addr.Locator
}

func (e *evidence) whereabouts() (w whereabouts) {
	for _, of := range ends {
		w[of].known, w[of].target = e.truth(of).Known, e.truth(of).Target
	}
	return w
}

// stillAt asks every table that answered again. The newest one then may be a follower, which learns of a move after its hosts do.
func (t *Tracer) stillAt(ctx context.Context, e *evidence, then whereabouts) bool {
	var nodes []addr.Locator
	for _, w := range slices.Concat(e.replicas, e.routers) {
		if !w.silent() {
			nodes = append(nodes, w.node)
		}
	}
	now := evidence{replicas: t.ask(ctx, nodes, e.tasks)}
	return now.newest() != nil && now.whereabouts() == then
}

// inMotion reports whether a task has an open move, or its host knows of one that no table in reach shows yet.
func (e *evidence) inMotion() bool {
	return slices.ContainsFunc(ends[:], func(of end) bool {
		truth := e.truth(of)
		w := e.host(truth.Known.Locator)
		return truth.Target != 0 || !w.silent() && (w.of[of].Presence == wire.TaskReleased || w.of[of].Known.Version > truth.Known.Version)
	})
}
