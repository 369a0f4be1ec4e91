package linearizability

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

type verb string

// A move takes effect in two steps, which reads can tell apart. So it is two
// operations, begin and end, that share the call's span of time.
const (
	create verb = "create"
	get    verb = "get"
	begin  verb = "begin"
	end    verb = "end"
	remove verb = "delete"
)

// A step is one operation and its answer.
type step struct {
	verb   verb
	call   int // tells moves apart; never zero
	task   addr.ID
	expect addr.Revision // zero matches any version
	to     string

	outcome client.Outcome
	reason  client.Reason
	state   client.TaskState // of a get
	host    string           // of a create or get; the source of a move
	version addr.Revision    // of a create, get or committed move
}

// A task is the model's state. Tasks are independent, so each is checked alone.
type task struct {
	exists, deleted bool
	host            string
	version         addr.Revision
	unseen          bool // a move of unknown outcome raised the version, and nobody has read it since
	moving          int  // the call of the open move
}

// obstacle returns why the store must refuse a write, or "" if it must not.
func (t task) obstacle(s step) client.Reason {
	switch {
	case !t.exists || t.deleted:
		return client.NotFound
	case s.expect != 0 && (t.unseen || s.expect != t.version):
		return client.VersionMismatch
	case t.moving != 0:
		return client.Moving
	case s.verb == begin && s.to == t.host:
		return client.NoTarget
	}
	return ""
}

// next returns the states that a step can lead to: none if it is impossible here.
func (t task) next(s step) []task {
	only := func(possible bool, after task) []task {
		if possible {
			return []task{after}
		}
		return nil
	}
	after := t
	switch s.verb {
	case create:
		return only(!t.exists, task{exists: true, host: s.host, version: s.version})
	case get:
		if s.state == client.TaskDeleted {
			return only(t.deleted, t)
		}
		after.version, after.unseen = s.version, false
		return only(t.exists && !t.deleted && s.host == t.host && s.state != client.TaskLost &&
			(s.state == client.TaskMoving) == (t.moving != 0) &&
			(t.unseen && s.version > t.version || !t.unseen && s.version == t.version), after)
	case end:
		return t.end(s)
	case begin:
		after.moving = s.call
	case remove:
		after = task{exists: true, deleted: true}
	}
	switch obstacle := t.obstacle(s); s.outcome {
	case client.Refused:
		return only(s.reason == obstacle, t)
	case client.Unknown:
		return append(only(obstacle == "", after), t)
	default:
		return only(obstacle == "" && (s.verb != begin || s.host == t.host), after)
	}
}

func (t task) end(s step) []task {
	aborted := t
	aborted.moving = 0
	moved := aborted
	moved.host = s.to
	switch {
	case t.moving != s.call && s.outcome == client.Unknown:
		return []task{t}
	case t.moving != s.call:
		return nil
	case s.outcome == client.Unknown:
		moved.unseen = true
		return []task{moved, aborted}
	case s.outcome == client.Aborted:
		return []task{aborted}
	case s.outcome == client.Committed && s.version > t.version:
		moved.version, moved.unseen = s.version, false
		return []task{moved}
	}
	return nil // no host dies here, so no task may be lost
}

var model = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{task{}} },
	Step: func(state, input, _ any) (states []any) {
		for _, t := range state.(task).next(input.(step)) {
			states = append(states, t)
		}
		return states
	},
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		byTask := make(map[addr.ID][]porcupine.Operation)
		for _, op := range history {
			byTask[op.Input.(step).task] = append(byTask[op.Input.(step).task], op)
		}
		return slices.Collect(maps.Values(byTask))
	},
	DescribeOperation: func(input, _ any) string { return fmt.Sprintf("%+v", input) },
}).ToModel()

// TestModelHasTeeth feeds the checker short histories, one call after another.
func TestModelHasTeeth(t *testing.T) {
	read := func(host string, version addr.Revision) step {
		return step{verb: get, state: client.TaskRunning, host: host, version: version}
	}
	move := func(outcome client.Outcome, from, to string, expect, version addr.Revision) step {
		return step{verb: begin, outcome: outcome, host: from, to: to, expect: expect, version: version}
	}
	refused := func(reason client.Reason) step {
		return step{verb: begin, outcome: client.Refused, reason: reason, to: "b", expect: 1}
	}
	committed, unknown := move(client.Committed, "a", "b", 0, 5), move(client.Unknown, "", "b", 0, 0)
	for name, test := range map[string]struct {
		legal bool
		steps []step
	}{
		"a move is seen":                {true, []step{committed, read("b", 5)}},
		"an unknown move commits late":  {true, []step{unknown, read("a", 1), read("b", 9)}},
		"an unknown move never commits": {true, []step{unknown, read("a", 1)}},
		"a stale read":                  {false, []step{committed, read("a", 1)}},
		"a version goes back":           {false, []step{committed, move(client.Committed, "b", "c", 0, 4)}},
		"two moves win one version":     {false, []step{committed, move(client.Committed, "b", "c", 1, 7)}},
		"an unknown move is undone":     {false, []step{unknown, read("b", 9), read("a", 1)}},
		"an unknown move happens twice": {false, []step{unknown, read("b", 3), move(client.Committed, "b", "c", 0, 5), read("b", 7)}},
		"an aborted move commits":       {false, []step{move(client.Aborted, "a", "b", 0, 0), read("b", 5)}},
		"a refused move commits":        {false, []step{refused(client.NoMajority), read("b", 5)}},
		"a refusal without cause":       {false, []step{refused(client.VersionMismatch)}},
		"a deleted task returns":        {false, []step{{verb: remove, outcome: client.Committed}, read("a", 1)}},
	} {
		h := newHistory()
		for i, s := range append([]step{{verb: create, host: "a", version: 1}}, test.steps...) {
			h.add(s, int64(2*i), int64(2*i+1))
		}
		if got := porcupine.CheckOperations(model, h.operations); got != test.legal {
			t.Errorf("%s: judged legal=%v", name, got)
		}
	}
}
