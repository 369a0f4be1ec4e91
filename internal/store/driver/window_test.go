package driver

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/schedule"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

const us = time.Microsecond

// A lapRouter is registered, and announces drains' news a lap after it has it.
type lapRouter struct {
	lap, lag  time.Duration
	status    wire.RouterStatus
	silent    bool
	backlogTo time.Time // it announces none of the drains' news before then
}

func (r *rig) addLapRouter(at addr.Locator, lap time.Duration, room uint32) *lapRouter {
	r.do(&state.SetRouter{Locator: at})
	f := &lapRouter{lap: lap, status: wire.RouterStatus{Room: room, Ready: true, Store: r.m.StoreID()}}
	var beat func()
	beat = func() {
		s, revision := &f.status, r.m.Feed().Revision()
		r.after(f.lag, func() { s.Applied, s.Prompt = max(s.Applied, revision), max(s.Applied, revision) })
		r.after(max(f.lag+f.lap, f.backlogTo.Sub(r.now)), func() { s.Announced = max(s.Announced, revision) })
		if !f.silent {
			r.Receive(r.now, at, s)
		}
		r.after(ms, beat)
	}
	beat()
	r.run(lap + 10*ms)
	return f
}

// hall has 10,000 tasks in each of its racks of 200 hosts.
func hall(t *testing.T, racks int) *rig {
	r := newRig(t, 200*racks, 200)
	r.create(10_000*racks, "")
	r.run(time.Second)
	return r
}

// rate runs the rig, and returns the commits a second.
func (r *rig) rate(d time.Duration) int {
	before := r.Stats().Committed
	r.run(d)
	return int(time.Duration(r.Stats().Committed-before) * time.Second / d)
}

func (r *rig) drainRacks(n int) {
	for i := range n {
		r.await(r.ask(&state.StartDrain{Selection: state.Selection{Rack: fmt.Sprint("r", i)}}), state.Open)
	}
}

func TestThePaceFollowsWhatTheHostsKeepUpWith(t *testing.T) {
	for _, capacity := range []int{500, 2000, 6000} {
		for _, drains := range []int{1, 3} { // which asks for three times as much
			r := hall(t, 4)
			r.perOrder = time.Second / time.Duration(4*capacity) // a move is four orders
			r.drainRacks(drains)
			r.run(500 * ms)
			rate, backlog := r.rate(time.Second), r.busyTo.Sub(r.now)/(4*r.perOrder)
			if rate < capacity*9/10 || backlog > 128 || r.Stats().Aborted > 0 {
				t.Errorf("%d drains on hosts that can make %d moves a second made %d, with %d waiting", drains, capacity, rate, backlog)
			}
		}
	}
}

func TestAQueueThatFewMovesPassStaysShort(t *testing.T) {
	r := hall(t, 4)
	r.distance, r.perOrder = 5*ms, 250*us
	r.spared = func(h *fakeHost) bool { return h.locator%8 != 0 }
	r.drainRacks(3)
	r.run(time.Second)
	var wait time.Duration
	for range 100 {
		r.run(10 * ms)
		wait += r.busyTo.Sub(r.now) / 100
	}
	if rate := r.rate(500 * ms); wait > 2*schedule.HarmlessWait || rate < 6000 {
		t.Errorf("one host in eight has its orders wait %v, at %d moves a second", wait, rate)
	}
}

func TestThePaceFollowsTheLinksBetweenHosts(t *testing.T) {
	r := hall(t, 4)
	r.perHandoff = 200 * us
	r.drainRacks(3)
	r.run(time.Second)
	var wait time.Duration
	for range 100 {
		r.run(10 * ms)
		wait = max(wait, r.linkBusyTo.Sub(r.now))
	}
	if rate := r.rate(500 * ms); wait > 3*schedule.HarmlessWait || rate < 4500 {
		t.Errorf("on links that can take 5,000 moves a second, %d waited up to %v", rate, wait)
	}
}

func TestThePaceHasNoCeilingAndDistanceDoesNotLowerIt(t *testing.T) {
	for _, distance := range []time.Duration{0, 15 * ms} {
		r := hall(t, 4)
		r.distance = distance
		r.drainRacks(2)
		if rate := r.rate(800 * ms); rate < 15_000 {
			t.Errorf("at %v: %d moves a second", distance, rate)
		}
	}
}

func TestThePaceFollowsTheRouters(t *testing.T) {
	r := hall(t, 2)
	r.addLapRouter(1, 100*ms, 1e6)
	slow := r.addLapRouter(2, 100*ms, 200)
	r.drainRacks(1)
	settled := func() int { r.run(300 * ms); return r.rate(500 * ms) }
	if rate := settled(); rate < 1600 || rate > 2100 {
		t.Errorf("with room for 200 in a lap of 100 ms: %d moves a second", rate)
	}
	if slow.lap = 250 * ms; settled() > 900 {
		t.Error("the pace did not fall as the lap stretched")
	}
	slow.silent = true
	if r.run(150 * ms); r.rate(handover-200*ms) > 700 {
		t.Error("the pace rose when the slow router faltered")
	}
	slow.silent, slow.status.Room, slow.lag = false, 1e6, 60*ms
	r.run(300 * ms)
	if rate := settled(); rate < 800 || rate > 1500 {
		t.Errorf("with a router 60 ms behind its feed: %d moves a second", rate)
	}
}

func TestALongLapDelaysARackByNoMoreThanItself(t *testing.T) {
	const lap = 500 * ms
	r := newRig(t, 360, 60)
	r.create(360*50, "")
	r.addLapRouter(1, lap, 1e6)
	if took := r.drain(state.StartDrain{}).finish(3000); took > 300*ms+2*lap+2*quietPoll {
		t.Errorf("it took %v", took)
	}
}

func TestAFewDeadHostsDoNotSlowTheOthers(t *testing.T) {
	r := hall(t, 2)
	for i := 0; i < len(r.hosts); i += 50 {
		r.hosts[i].down = true
	}
	r.drainRacks(1)
	if rate := r.rate(800 * ms); rate < 9000 {
		t.Errorf("%d moves a second", rate)
	}
}

func TestDrainsAndSingleMovesStarveNeither(t *testing.T) {
	for what, limit := range map[string]func(*rig){
		"hosts":   func(r *rig) { r.perOrder = 100 * us },
		"routers": func(r *rig) { r.addLapRouter(1, 200*ms, 500) },
	} {
		r := hall(t, 3)
		limit(r)
		var tasks []addr.ID
		for _, h := range r.m.Rack("r2") {
			tasks = append(tasks, r.m.TasksOn(h)...)
		}
		d := r.drain(state.StartDrain{})
		for _, task := range tasks[:10] {
			r.run(50 * ms)
			if took := r.await(r.move(task, ""), state.Committed); took > 100*ms {
				t.Errorf("limited by %s, a single move took %v", what, took)
			}
		}
		for _, task := range tasks[10:] {
			r.move(task, "")
		}
		before := len(d.of(state.MoveStarted))
		if r.run(time.Second); len(d.of(state.MoveStarted))-before < 700 {
			t.Errorf("limited by %s, a flood of single moves left the drain %d", what, len(d.of(state.MoveStarted))-before)
		}
	}
}

func TestDrainsTakeTurnsAtTheWindow(t *testing.T) {
	r := hall(t, 4)
	r.perOrder = 100 * us
	r.drainRacks(3)
	r.run(2 * time.Second)
	var moved []uint32
	for _, d := range r.m.Drains() {
		moved = append(moved, d.Moved)
	}
	if slices.Min(moved) < slices.Max(moved)*9/10 {
		t.Errorf("they moved %v", moved)
	}
}

func TestTheMovesOfALargeDrainShareTheirSourcesDatagrams(t *testing.T) {
	r := newRig(t, 2000, 1000)
	for i := range 1000 {
		r.create(48, fmt.Sprint("h", i))
	}
	r.run(time.Second)
	before := r.datagrams - r.probes
	r.drain(state.StartDrain{}).finish(48_000)
	if each := float64(r.datagrams-r.probes-before) / 48_000; each > 2.6 { // the target's two, and a share of the source's
		t.Errorf("%.1f datagrams of orders for each move", each)
	}
}

func TestADrainOpensMovesAsItsSourcesTakeThemUp(t *testing.T) {
	for _, loss := range []float64{0, 0.05} {
		r := newRig(t, 120, 60)
		r.create(120*50, "")
		r.run(time.Second)
		r.turn, r.freeze, r.loss = 400*ms, 10*ms, loss
		d := r.drain(state.StartDrain{})
		for range 20 {
			if r.run(100 * ms); r.m.Counts().Moves > 3*60 {
				t.Fatalf("with a loss of %v, 60 sources have %d moves open", loss, r.m.Counts().Moves)
			}
		}
		if r.run(48*r.turn - time.Second); len(d.of(state.MoveEnded)) < 3000 {
			t.Errorf("with a loss of %v, the sources were left idle: %d moves have ended", loss, len(d.of(state.MoveEnded)))
		}
	}
}

func TestAMoveAtTheGateCostsNoProbes(t *testing.T) {
	r := newRig(t, 2, 1)
	r.create(1, "h0")
	r.addLapRouter(1, 600*ms, 100)
	r.drain(state.StartDrain{})
	r.run(10 * ms)
	before := r.datagrams
	if r.run(500 * ms); r.datagrams != before || r.m.Counts().Moves != 1 {
		t.Errorf("%d datagrams went out, with %d moves open", r.datagrams-before, r.m.Counts().Moves)
	}
}

func TestTimeAloneMakesNoHostSafe(t *testing.T) {
	const trouble = 5 * time.Second
	for what, c := range map[string]struct {
		strike    func(r *rig, a, b *lapRouter)
		safeAfter time.Duration
	}{
		"a router has a backlog": {func(r *rig, a, _ *lapRouter) { a.backlogTo = r.now.Add(trouble) }, trouble},
		"it falters too": {func(r *rig, a, _ *lapRouter) {
			a.backlogTo = r.now.Add(trouble)
			for at := time.Duration(0); at < trouble; at += 200 * ms {
				r.after(at, func() { a.silent = !a.silent })
			}
			r.after(trouble, func() { a.silent = false })
		}, trouble},
		"every router is out of reach": {func(r *rig, a, b *lapRouter) {
			r.after(50*ms, func() { a.silent, b.silent = true, true })
			r.after(trouble, func() { a.silent, b.silent = false, false })
		}, trouble},
		"a router has died": {func(_ *rig, a, _ *lapRouter) { a.silent = true }, handover},
	} {
		r := newRig(t, 2, 1)
		r.create(1, "h0")
		a, b := r.addLapRouter(1, 10*ms, 100), r.addLapRouter(2, 10*ms, 100)
		c.strike(r, a, b)
		if took := r.drain(state.StartDrain{}).finish(1); took < c.safeAfter-10*ms || took > c.safeAfter+2*quietPoll {
			t.Errorf("%s: safe after %v", what, took)
		}
	}
}

func TestADrainSaysThatItsEmptyHostsWaitForARouter(t *testing.T) {
	r := newRig(t, 2, 1)
	r.addLapRouter(1, 10*ms, 100).silent = true
	r.drain(state.StartDrain{})
	r.run(time.Second)
	if blocked := r.BlockedDrains(r.now); len(blocked) != 1 || blocked[0].Obstacle != NoRouter {
		t.Errorf("blocked: %+v", blocked)
	}
}
