package driver

import (
	"errors"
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
			router.silent, router.stuck = true, true // the leader has yet to miss it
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

// namedRig has a task named db, the one after it, and some routers.
func namedRig(t *testing.T, n int) (r *rig, handOver state.Op, routers []*fakeRouter) {
	r = newRig(t, 2, 1)
	r.do(&state.Create{Groups: []state.Group{{Kind: kind, Count: 1, Name: "db", Host: "h0"}}})
	handOver = &state.SetName{Task: state.Ref{ID: r.create(1, "h0")}, Name: "db", Take: true}
	for i := range n {
		routers = append(routers, r.addRouterAt(addr.Locator(1+i)))
		r.do(&state.SetRouter{Locator: addr.Locator(1 + i)})
	}
	r.run(20 * ms)
	return r, handOver, routers
}

func TestNoNameIsGivenWhileAQuorumIsOutOfReach(t *testing.T) {
	for _, c := range []struct {
		routers, gone int
		replicaGone   bool
		want          state.Status
	}{
		{1, 1, false, state.Refused},
		{2, 0, true, state.Committed},
		{2, 1, false, state.Committed},
		{2, 1, true, state.Refused},
		{3, 1, true, state.Committed},
		{3, 2, false, state.Refused},
	} {
		r, handOver, routers := namedRig(t, c.routers)
		for i, router := range routers {
			router.silent, router.missesReplica = i < c.gone, c.replicaGone
		}
		r.run(routerSilence + 10*ms)
		before, a := r.m.Revision(), r.ask(handOver)
		r.until(time.Minute, func() bool { return a.given })
		if a.Status != c.want || (r.m.Revision() == before) != (c.want == state.Refused) {
			t.Errorf("%+v: %+v, from revision %d to %d", c, a.Outcome, before, r.m.Revision())
		}
	}
}

func TestNoReadShowsANameThatAQuorumLacks(t *testing.T) {
	r, handOver, routers := namedRig(t, 3)
	read := func() error { return r.readName("db") }
	routers[0].stuck, routers[1].stuck = true, true
	r.await(r.ask(handOver), state.Unknown)
	for range 2 {
		if err := read(); !errors.Is(err, ErrNamesUnsettled) {
			t.Fatalf("a read gives %v", err)
		}
		r.elect()
	}
	routers[1].stuck = false
	if err := read(); err != nil {
		t.Fatalf("with two routers current: %v", err)
	}
	for _, router := range routers {
		router.silent = true
	}
	r.run(time.Second)
	if err := read(); err != nil {
		t.Fatalf("once the name has spread, with no router: %v", err)
	}
}

func TestANameThatHasNotSpreadHoldsUpNoOther(t *testing.T) {
	r, _, routers := namedRig(t, 3)
	routers[0].stuck, routers[1].stuck = true, true
	r.await(r.ask(&state.Create{Groups: []state.Group{{Kind: kind, Count: 1, Name: "job"}}}), state.Unknown)
	if u := r.UnsettledNames(r.now); u.Holder("job") != r.m.LastNamed() || u.Holder("db") != 0 || u.Holder("") != 0 || u.NoHolder() != 0 {
		t.Fatalf("after a creation: %+v", u)
	}

	r, _, routers = namedRig(t, 3)
	routers[0].stuck, routers[1].stuck = true, true
	r.await(r.ask(&state.SetName{Task: state.Ref{ID: r.m.Feed().Names().Find("db")}}), state.Unknown)
	if u := r.UnsettledNames(r.now); u.NoHolder() != r.m.LastNamed() {
		t.Fatalf("after a name was freed: %+v", u)
	}
}

// The router still hears that replica, and so reports what it had applied.
func TestNoNameIsGivenOnTheWordOfAReplicaThatHasLostTheLeader(t *testing.T) {
	r, handOver, routers := namedRig(t, 2)
	routers[0].silent, r.missesReplica = true, func() bool { return true }
	r.run(routerSilence + 10*ms)
	r.await(r.ask(handOver), state.Refused)
}
