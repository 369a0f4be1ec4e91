package driver

import (
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

// The tasks of a namedRig.
const holder, heir addr.ID = 1, 2

var handOver = &state.SetName{Task: state.Ref{ID: heir}, Name: "db", Take: true}

// namedRig has a task named db, one with no name, and three routers, of which it returns the first.
func namedRig(t *testing.T) (*rig, *fakeRouter) {
	r := newRig(t, 2, 1)
	r.do(&state.Create{Groups: []state.Group{{Kind: kind, Count: 1, Name: "db", Host: "h0"}}})
	r.create(1, "h0")
	var first *fakeRouter
	for at := addr.Locator(3); at > 0; at-- {
		first = r.addRouterAt(at)
		r.do(&state.SetRouter{Locator: at})
	}
	return r, first
}

func TestOnlyANameThatLeavesATaskNeedsEveryRouter(t *testing.T) {
	for what, c := range map[string]struct {
		op   state.Op
		want state.Status
	}{
		"take":   {handOver, state.Refused},
		"rename": {&state.SetName{Task: state.Ref{ID: holder}, Name: "old"}, state.Refused},
		"remove": {&state.SetName{Task: state.Ref{ID: holder}}, state.Refused},
		"give":   {&state.SetName{Task: state.Ref{ID: heir}, Name: "web"}, state.Committed},
		"create": {&state.Create{Groups: []state.Group{{Kind: kind, Count: 1, Name: "web"}}}, state.Committed},
		"delete": {&state.Delete{Tasks: []state.Ref{{ID: holder}}}, state.Committed},
	} {
		t.Run(what, func(t *testing.T) {
			for _, silent := range []bool{false, true} {
				r, router := namedRig(t)
				router.silent, router.stuck = silent, true
				a := r.ask(c.op)
				r.await(a, c.want)
				if r.run(100 * ms); r.m.Feed().HasNotices() || c.want == state.Refused && r.m.Name(holder) != "db" {
					t.Fatalf("the task is named %q, and the notices are %v", r.m.Name(holder), r.m.Feed().Notices())
				}
				router.silent, router.stuck = false, false
				r.await(r.again(a.cmd), state.Committed)
				router.silent = true
				r.elect()
				r.await(r.again(a.cmd), state.Committed)
			}
		})
	}
}

func TestASilentRouterIsRemovedOnlyAsStopped(t *testing.T) {
	r, router := namedRig(t)
	r.do(&state.SetRouter{Locator: 2, Remove: true})
	router.silent = true
	a := r.ask(&state.SetRouter{Locator: 1, Remove: true})
	if r.await(a, state.Refused); !strings.Contains(a.Detail, "--stopped") {
		t.Errorf("the refusal says %q", a.Detail)
	}
	r.do(&state.SetRouter{Locator: 1, Remove: true, Stopped: true})
	r.do(handOver)
}

func TestANewLeaderWithdrawsTheNoticesOfTheLast(t *testing.T) {
	r, router := namedRig(t)
	router.stuck = true
	r.ask(handOver)
	r.until(time.Second, r.m.Feed().HasNotices)
	r.elect()
	r.until(time.Second, func() bool { return !r.m.Feed().HasNotices() })
}

func TestHandoversOfOneNameTakeTurns(t *testing.T) {
	r, _ := namedRig(t)
	first := r.create(10, "h0")
	var answers []*answer
	for i := range addr.ID(10) {
		answers = append(answers, r.ask(&state.SetName{Task: state.Ref{ID: first + i}, Name: "db", Take: true}))
	}
	for _, a := range answers {
		r.await(a, state.Committed)
	}
	if got := r.m.Feed().Names().Find("db"); got != first+9 {
		t.Errorf("task %v has the name", got)
	}
}
