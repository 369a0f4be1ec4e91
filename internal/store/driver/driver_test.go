package driver

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/presence"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

func TestOrdersArriveUnderLossAndThenHostsCostOnlyTheRollCall(t *testing.T) {
	r := newRig(t, 50, 10)
	r.loss = 0.2
	r.create(20_000, "")
	r.run(100 * ms)
	r.elect()
	r.until(time.Minute, func() bool { return !slices.ContainsFunc(r.leader.links, func(k *link) bool { return k != nil }) })
	for _, h := range r.hosts {
		stored := r.m.HostNamed(h.name)
		tasks := r.m.TasksOn(stored)
		if len(h.got) != 400 || stored.Acked != 400 || stored.Suspect {
			t.Fatalf("%s got %d orders, and the state has %+v", h.name, len(h.got), stored.Acked)
		}
		for i, o := range h.got {
			if o.Task.ID != tasks[i] {
				t.Fatalf("order %d of %s is %+v", i, h.name, o)
			}
		}
	}
	r.loss = 0
	r.run(presence.RollCall)
	datagrams, digest := r.datagrams, r.m.Digest()
	r.run(6 * presence.RollCall)
	if r.datagrams-datagrams != 6*len(r.hosts) || r.m.Digest() != digest {
		t.Fatalf("an idle fleet was sent %d datagrams, or the log grew", r.datagrams-datagrams)
	}
}

func TestOrdersToAFleetArePaced(t *testing.T) {
	const hosts = 10 * paceDatagrams
	r := newRig(t, hosts, 60)
	a := r.ask(&state.Create{Groups: []state.Group{{Kind: kind, Count: hosts}}})
	if took := r.await(a, state.Committed); took < 9*paceInterval || r.datagrams-r.probes != hosts {
		t.Fatalf("%d datagrams of orders took %v", r.datagrams-r.probes, took)
	}
}

func TestAnAnswerWaitsForRoutersInReach(t *testing.T) {
	for what, c := range map[string]struct {
		router         fakeRouter
		least, longest time.Duration
	}{
		"slow":   {fakeRouter{lag: 60 * ms}, 60 * ms, 80 * ms},
		"silent": {fakeRouter{silent: true, stuck: true}, 90 * ms, 120 * ms},
		"stuck":  {fakeRouter{stuck: true}, 190 * ms, 220 * ms},
	} {
		t.Run(what, func(t *testing.T) {
			r := newRig(t, 2, 1)
			task, router := r.create(1, "h0"), r.addRouter()
			router.lag, router.silent, router.stuck = c.router.lag, c.router.silent, c.router.stuck
			if took := r.await(r.move(task, "h1"), state.Committed); took < c.least || took > c.longest {
				t.Fatalf("answered after %v", took)
			}
			if took := r.await(r.move(task, "h0"), state.Committed); router.stuck && took > 10*ms {
				t.Fatalf("a router that is out of reach held the next move for %v", took)
			}
		})
	}
}

func TestACommitWaitsForItsAnnouncementButNotForEver(t *testing.T) {
	r := newRig(t, 2, 1)
	task, router := r.create(1, "h0"), r.addRouter()
	router.unannounced = true
	move := r.move(task, "h1")
	if r.run(50 * ms); r.m.MoveOf(task) == nil {
		t.Fatal("the move closed before hosts knew that it had begun")
	}
	router.unannounced = false
	if r.run(10 * ms); r.m.MoveOf(task) != nil {
		t.Fatal("the move stayed open after its announcement")
	}
	r.await(move, state.Committed)
	router.unannounced = true
	if took := r.await(r.move(task, "h0"), state.Committed); took < gatePatience || took > gatePatience+30*ms {
		t.Fatalf("a move that was never announced committed after %v", took)
	}
}

func TestAMoveThatNoRouterKnowsOfStaysOpen(t *testing.T) {
	r := newRig(t, 2, 1)
	task, router := r.create(1, "h0"), r.addRouter()
	r.await(r.ask(&state.SetRouter{Locator: 1}), state.Committed)
	router.silent, router.stuck = true, true
	move := r.move(task, "h1")
	if r.run(time.Minute); r.m.MoveOf(task) == nil {
		t.Fatal("the move committed, so its source could be switched off")
	}
	router.silent, router.stuck = false, false
	if took := r.await(move, state.Committed); took > 50*ms {
		t.Fatalf("it committed %v after the router returned", took)
	}
}

func TestAnAnswerWaitsForTheTargetButNotForEver(t *testing.T) {
	r := newRig(t, 2, 1)
	task := r.create(1, "h0")
	r.await(r.move(task, "h1"), state.Committed)
	if got := r.hosts[1].got; got[len(got)-1].Op != wire.OpCommit {
		t.Fatalf("answered before the target had the commit: %+v", got)
	}
	a := r.move(task, "h0")
	r.until(time.Second, func() bool { return r.Stats().Committed == 2 })
	r.hosts[0].down = true
	if took := r.await(a, state.Committed); took < hostSilence || took > hostPatience {
		t.Fatalf("with the target dead, answered after %v", took)
	}
}

func TestADeadTargetAbortsAndIsAvoided(t *testing.T) {
	r := newRig(t, 3, 1)
	task := r.create(1, "h0")
	r.create(5, "h2")
	r.hosts[1].down = true
	first := r.move(task, "")
	r.await(first, state.Aborted)
	r.run(time.Minute)
	second := r.move(task, "")
	if r.await(second, state.Committed); first.To != 2 || second.To != 3 {
		t.Fatalf("went to hosts %d and %d", first.To, second.To)
	}
	r.hosts[1].down = false
	r.until(2*time.Second, func() bool { return !r.m.HostNamed("h1").Suspect })
}

func TestASilentSourceLeavesTheMoveOpenUntilItIsGone(t *testing.T) {
	r := newRig(t, 2, 1)
	task := r.create(1, "h0")
	r.hosts[0].down = true
	a := r.move(task, "h1")
	if r.run(time.Hour); a.given || r.m.Counts().Moves != 1 {
		t.Fatalf("silence ended the move as %+v", a.Outcome)
	}
	if age := r.m.Since(r.m.MoveOf(task).Begun); age < 59*time.Minute || age > time.Hour {
		t.Errorf("its age is %v", age)
	}
	r.do(&state.SwitchOff{Host: "h0"})
	r.await(a, state.Lost)
}

// The leader changes at every instant of a move in turn, and the caller asks again.
func TestANewLeaderFinishesAMove(t *testing.T) {
	for at := time.Duration(0); at < 6*ms; at += latency / 2 {
		r := newRig(t, 2, 1)
		r.freeze = ms
		task := r.create(1, "h0")
		a := r.move(task, "h1")
		r.run(at)
		r.elect()
		r.until(time.Second, func() bool { return a.given })
		if a.Status == state.Refused {
			t.Fatalf("at %v: %+v", at, a.Outcome)
		}
		r.await(r.again(a.cmd), state.Committed)
		if got, _ := r.m.Feed().Table().Get(task); got.Locator != r.hosts[1].locator || r.m.Revision() != 5 {
			t.Fatalf("at %v: the task is %+v at revision %d", at, got, r.m.Revision())
		}
	}
}

func TestACommitIsRetriedUntilItIsSaved(t *testing.T) {
	r := newRig(t, 2, 1)
	r.freeze = 50 * ms
	a := r.move(r.create(1, "h0"), "h1")
	r.run(10 * ms)
	r.logErr = replica.ErrNoMajority
	r.run(5 * time.Second)
	r.logErr = nil
	if took := r.await(a, state.Committed); took > 2*moveRetry {
		t.Fatalf("committed %v after the majority returned", took)
	}
}

func TestACallerThatLeavesDoesNotStopItsMove(t *testing.T) {
	r := newRig(t, 2, 1)
	r.freeze = 50 * ms
	a := r.move(r.create(1, "h0"), "h1")
	r.run(10 * ms)
	a.cancel()
	if len(r.leader.calls)+r.leader.pending.Len() != 0 {
		t.Fatal("the call is still held")
	}
	if r.run(time.Second); a.given || r.Stats().Committed != 1 {
		t.Fatalf("answered %v, with %+v", a.given, r.Stats())
	}
}

func TestTrapRefuseOnlyBeforeProposing(t *testing.T) {
	r := newRig(t, 2, 1)
	task := r.create(1, "h0")

	r.logErr = replica.ErrNoMajority
	refused := r.move(task, "h1")
	if r.await(refused, state.Refused); refused.Reason != state.NoMajority || r.m.Counts().Moves != 0 {
		t.Fatalf("%+v, with %+v", refused.Outcome, r.m.Counts())
	}

	// Proposed, and then the leader steps down: the entry commits after the heal.
	r.logErr, r.logCommit = replica.ErrUnknown, true
	proposed := r.move(task, "h1")
	r.Tick(r.now)
	queued := r.move(task, "h1")
	r.SetState(r.now, replica.State{Serving: true, Term: r.term})
	r.await(proposed, state.Unknown)
	if !errors.Is(queued.err, replica.ErrNotLeader) || !errors.Is(r.move(task, "h1").err, replica.ErrNotLeader) {
		t.Fatalf("a request that was never proposed ended as %+v (%v)", queued.Outcome, queued.err)
	}
	r.logErr = nil
	r.elect()
	r.await(r.again(proposed.cmd), state.Committed)
}

func TestAFailedTaskIsLost(t *testing.T) {
	r := newRig(t, 1, 1)
	h := r.hosts[0]
	task, _ := r.m.Feed().Table().Get(r.create(1, "h0"))
	h.failed = []addr.Mapping{task}
	h.report()
	r.until(time.Second, func() bool { return h.failed == nil })
	r.do(&state.Restart{Task: state.Ref{ID: task.ID}})

	h.failed = []addr.Mapping{task} // a delayed report, of the earlier epoch
	h.report()
	if r.run(time.Second); r.m.Counts().LostTasks != 0 {
		t.Fatal("the old copy's failure lost the new one")
	}
}

func TestField03AHostThatWasOnlyCutOffIsFenced(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("new leader ", newLeader), func(t *testing.T) {
			r := newRig(t, 2, 1)
			task, cut := r.create(1, "h0"), r.hosts[0]
			cut.down = true
			r.do(&state.SwitchOff{Host: "h0"})
			r.do(&state.Restart{Task: state.Ref{ID: task}})
			if r.run(5 * time.Second); newLeader {
				r.elect()
			}
			cut.down = false
			r.until(2*time.Second, func() bool { return cut.fenced })
		})
	}
}

func TestOnlyAnIncarnationThatIsGoneIsFenced(t *testing.T) {
	r := newRig(t, 2, 1)
	old, newer := r.hosts[0], r.hosts[1]
	r.do(&state.RegisterHost{Name: old.name, Locator: old.locator, Previous: old.incarnation})
	newer.incarnation = 1000 // registered with a leader that this one has yet to hear of
	old.report()
	newer.report()
	if r.run(time.Second); !old.fenced || newer.fenced {
		t.Fatalf("fenced: old %v, newer %v", old.fenced, newer.fenced)
	}
}

func TestSingleMovesWaitForBulletins(t *testing.T) {
	const extra = 30
	for name, relieve := range map[string]func(*rig, *fakeRouter) (state.Status, error){
		"routers catch up": func(_ *rig, f *fakeRouter) (state.Status, error) { f.unannounced = false; return state.Committed, nil },
		"they never do":    func(*rig, *fakeRouter) (state.Status, error) { return state.Refused, nil },
		"the lead is lost": func(r *rig, _ *fakeRouter) (state.Status, error) { r.elect(); return 0, replica.ErrNotLeader },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 20, 10)
			first, router := r.create(routerRoom+extra+1, ""), r.addRouter()
			router.unannounced = true
			var moves []*answer
			for i := range addr.ID(routerRoom + extra + 1) {
				moves = append(moves, r.move(first+i, ""))
			}
			moves[routerRoom+extra].cancel()
			r.run(time.Second)
			if r.create(1, ""); r.Stats().Committed != routerRoom || r.m.Counts().Moves != 0 {
				t.Fatalf("%d moves committed and %d are open", r.Stats().Committed, r.m.Counts().Moves)
			}
			status, err := relieve(r, router)
			r.run(admitPatience)
			want := uint64(routerRoom)
			for _, a := range moves[routerRoom:][:extra] {
				if !a.given || a.Status != status || !errors.Is(a.err, err) || status == state.Refused && a.Reason != state.Overloaded {
					t.Fatalf("a move that was held ended as %+v (%v)", a.Outcome, a.err)
				}
				if status == state.Committed {
					want++
				}
			}
			if r.Stats().Committed != want || r.leader.queuedBytes != 0 {
				t.Fatalf("%d moves committed, want %d; %d bytes still count as queued", r.Stats().Committed, want, r.leader.queuedBytes)
			}
		})
	}
}

// The leader has come to ask the host only rarely, and its first datagram about the move is lost.
func TestATargetThatWasSilentGetsItsOrderBeforeTheSourceGivesUp(t *testing.T) {
	r := newRig(t, 2, 1)
	task, target := r.create(1, "h0"), r.hosts[1]
	target.down = true
	r.await(r.move(task, "h1"), state.Aborted)
	r.run(time.Second)
	sent := r.datagrams
	r.until(time.Second, func() bool { return r.datagrams > sent })
	a := r.move(task, "h1")
	if r.run(10 * ms); a.given {
		t.Fatalf("the move ended as %+v", a.Outcome)
	}
	target.down = false
	r.until(giveUp*3/4, func() bool { return len(target.got) > 0 })
}

func TestARemovedRouterLetsNoMoveCommit(t *testing.T) {
	r := newRig(t, 2, 1)
	task := r.create(1, "h0")
	r.addRouter()
	r.do(&state.SetRouter{Locator: 1})
	r.do(&state.SetRouter{Locator: 2}) // which is dead
	r.freeze = 100 * ms
	move := r.move(task, "h1")
	r.run(10 * ms)
	r.do(&state.SetRouter{Locator: 1, Remove: true})
	if r.run(time.Minute); move.Status == state.Committed {
		t.Fatal("the move committed, though no router that hosts ask knows of it")
	}
}

func TestBulkRequestsGoThroughTheLogOneAtATime(t *testing.T) {
	r := newRig(t, 1, 1)
	r.hosts[0].down = true
	var last *answer
	for range 3 {
		last = r.ask(&state.Create{Groups: []state.Group{{Kind: kind, Count: state.MaxBulk}}})
	}
	for had := 0; had < 3*state.MaxBulk; had += state.MaxBulk {
		if r.until(time.Second, func() bool { return r.m.Counts().Tasks > had }); r.m.Counts().Tasks != had+state.MaxBulk {
			t.Fatalf("one turn took the store from %d tasks to %d", had, r.m.Counts().Tasks)
		}
	}
	r.await(last, state.Committed)
}
