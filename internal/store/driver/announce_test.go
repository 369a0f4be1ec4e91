package driver

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

func TestAChangeOfNamesIsConfirmedOnlyOnceARouterHasIt(t *testing.T) {
	const named, plain addr.ID = 0, 1 // after the first task
	create := func(name string) state.Op {
		return &state.Create{Groups: []state.Group{{Kind: kind, Count: 1, Name: name}}}
	}
	for what, c := range map[string]struct {
		op   func(first addr.ID) state.Op
		want state.Status
	}{
		"give": {func(id addr.ID) state.Op { return &state.SetName{Task: state.Ref{ID: id + plain}, Name: "web"} }, state.Unknown},
		"take": {func(id addr.ID) state.Op {
			return &state.SetName{Task: state.Ref{ID: id + plain}, Name: "db", Take: true}
		}, state.Unknown},
		"remove": {func(id addr.ID) state.Op { return &state.SetName{Task: state.Ref{ID: id + named}} }, state.Unknown},
		"create": {func(addr.ID) state.Op { return create("web") }, state.Unknown},
		"delete": {func(id addr.ID) state.Op {
			return &state.Delete{Tasks: []state.Ref{{ID: id + named}, {ID: id + plain}}}
		}, state.Unknown},

		"create with no name": {func(addr.ID) state.Op { return create("") }, state.Committed},
		"delete with no name": {func(id addr.ID) state.Op { return &state.Delete{Tasks: []state.Ref{{ID: id + plain}}} }, state.Committed},
	} {
		t.Run(what, func(t *testing.T) {
			r := newRig(t, 2, 1)
			first := r.do(create("db")).Task.ID // no router is registered, so it does not wait
			r.do(create(""))
			router := r.addRouter()
			r.do(&state.SetRouter{Locator: 1})
			router.silent, router.stuck = true, true
			a := r.ask(c.op(first))
			r.await(a, c.want)
			r.elect()
			r.await(r.again(a.cmd), c.want)

			last := r.again(a.cmd)
			r.run(200 * ms)
			router.silent, router.stuck = false, false
			if took := r.await(last, state.Committed); took > time.Second/20 {
				t.Fatalf("confirmed %v after the router returned", took)
			}
		})
	}
}
