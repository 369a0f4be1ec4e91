package driver

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

const someRouter addr.Locator = 500

// A censusRig has hosts that each run tasksEach tasks which the store has forgotten.
type censusRig struct {
	*rig
	accounts map[addr.Locator][]byte // a node that has none is silent
	least    map[addr.Locator]uint64 // the base that a node demands
	rival    addr.Locator            // the leader that the router hears
	used     []addr.Locator          // the routers that every host names
	obeyed   []addr.Locator          // the replicas that every node names
	follows  version.Number          // the cluster version that every host names
	trip     time.Duration
}

const tasksEach = 300 // several datagrams

func accountOf(h *fakeHost, copies ...census.Copy) []byte {
	highest := census.Highest{Revision: max(1<<30, addr.Revision(h.incarnation)), ID: 1 << 20, Epoch: 1}
	return (&census.Host{Highest: highest, Name: h.name, Kinds: []string{kind}, Incarnation: h.incarnation, Copies: copies}).Append(nil)
}

func running(first, n int) (copies []census.Copy) {
	for i := range n {
		copies = append(copies, census.Copy{ID: addr.ID(first + i), Version: 1 << 20, Epoch: 1, Kind: kind, Stage: census.Running})
	}
	return copies
}

func newCensusRig(t *testing.T, hosts int) *censusRig { return censusRigOver(newRig(t, hosts, 10)) }

func censusRigOver(base *rig) *censusRig {
	r := &censusRig{rig: base, accounts: make(map[addr.Locator][]byte), least: make(map[addr.Locator]uint64), trip: 2 * latency}
	r.do(&state.SetRouter{Locator: someRouter})
	r.accounts[someRouter] = census.Outline(r.m.Feed()).Append(nil)
	for i, h := range r.hosts {
		r.accounts[h.locator] = accountOf(h, running(1+i*tasksEach, tasksEach)...)
	}
	r.asked = func(to addr.Locator, m wire.Census) {
		if r.accounts[to] != nil && r.rng.Float64() >= r.loss {
			answer := r.answer(to, m)
			r.after(r.trip, func() { r.Receive(r.now, to, answer) })
		}
	}
	return r
}

func (r *censusRig) answer(at addr.Locator, m wire.Census) *wire.Holdings {
	switch h := r.at[at]; {
	case m.Base < r.least[at]:
		return &wire.Holdings{Base: r.least[at]}
	case h != nil && m.Incarnation != h.incarnation:
		return &wire.Holdings{Base: m.Base, Incarnation: h.incarnation, Routers: r.used, Replicas: r.obeyed, Version: r.follows}
	case h != nil:
		h.applied = m.Base
	case r.rival != 0:
		return &wire.Holdings{Base: m.Base, Rival: r.rival}
	}
	page := census.NewSheet(m.Base, r.accounts[at]).Page(m.Offset)
	page.Final, page.Replicas = m.Final, r.obeyed
	return page
}

// addHost adds one that only the lost history knew, with one task.
func (r *censusRig) addHost(incarnation uint64) *fakeHost {
	h := &fakeHost{rig: r.rig, name: "added", locator: 20_000, incarnation: incarnation}
	r.at[h.locator], r.accounts[h.locator] = h, accountOf(h, running(1<<20, 1)...)
	return h
}

func (r *censusRig) untilCounted(h *fakeHost) {
	r.t.Helper()
	r.until(time.Minute, func() bool {
		known := r.m.HostNamed(h.name)
		return !r.m.Rewound() && known != nil && known.Uncounted == 0 && known.Incarnation == h.incarnation && known.Acked == known.LastOrder()
	})
}

func (r *censusRig) expectWhole(hosts int) {
	r.t.Helper()
	for _, h := range r.hosts {
		r.untilCounted(h)
	}
	if n := r.m.Counts(); n.Tasks != hosts*tasksEach || n.Hosts-n.OffHosts != hosts || n.UnknownTasks > 0 {
		r.t.Fatalf("found %+v, want %d hosts' tasks", n, hosts)
	}
}

// expectWaiting also checks that the store has taken no host.
func (r *censusRig) expectWaiting(want Barrier) {
	r.t.Helper()
	r.run(time.Minute)
	if taken := slices.ContainsFunc(r.hosts, func(h *fakeHost) bool { return h.applied > 1<<30 }); taken || !r.m.Rewound() || r.Progress().Barrier != want {
		r.t.Fatalf("a host was taken: %v; the progress is %+v, want %+v", taken, r.Progress(), want)
	}
}

func (r *censusRig) reconcile(takeOver bool, hosts ...addr.Locator) {
	if err := r.Reconcile(r.now, hosts, takeOver); err != nil {
		r.t.Fatal(err)
	}
}

func TestARecoveryOutlastsLossLeadersAndAHostThatIsAhead(t *testing.T) {
	const ahead = 2e15
	r := newCensusRig(t, 300)
	r.loss, r.least[r.hosts[7].locator] = 0.3, ahead
	r.m.Rewind()
	for _, d := range []time.Duration{ms / 2, 3 * ms, 150 * ms, time.Second, time.Second} {
		r.run(d)
		r.elect()
	}
	if r.expectWhole(300); r.m.Timeline() < ahead {
		t.Errorf("the timeline is %d", r.m.Timeline())
	}
}

func TestQuickRestoresDoNotOutrunTheClock(t *testing.T) {
	r := newCensusRig(t, 1)
	r.now = time.Unix(1_800_000_000, 0)
	for range 5 {
		last := r.m.Timeline()
		r.m.Rewind()
		if r.expectWhole(1); r.m.Timeline() < last+state.TimelineStep || r.m.Timeline() > addr.Revision(r.now.UnixMicro()) {
			t.Fatalf("timeline %d follows %d at %d", r.m.Timeline(), last, r.now.UnixMicro())
		}
	}
}

func TestAStoreThatIsBehindARouterHalts(t *testing.T) {
	r := newCensusRig(t, 2)
	r.Receive(r.now, someRouter, &wire.RouterStatus{Applied: r.m.Feed().Revision() + 1, Store: r.m.StoreID()})
	if r.expectWaiting(Barrier{}); r.Progress().History != state.Doubted {
		t.Fatalf("the progress is %+v", r.Progress())
	}
	r.reconcile(false)
	r.expectWhole(2)
}

func TestAStoreThatNoNodeAnswersWaitsForAnOperatorsWord(t *testing.T) {
	r := newCensusRig(t, 2)
	accounts := r.accounts
	r.accounts = map[addr.Locator][]byte{someRouter: new(census.Router).Append(nil)} // an empty router shows nothing
	r.m.Rewind()
	r.reconcile(false)
	r.expectWaiting(Barrier{Unanswered: true})
	r.reconcile(true)
	if r.run(time.Minute); len(r.Progress().Silent) != 2 || r.hosts[0].fenced {
		t.Fatalf("a host is fenced, or the progress is %+v", r.Progress())
	}
	r.accounts = accounts
	r.expectWhole(2)
}

func TestOnlyItsAddressesOrAnOperatorsWordGiveAStoreTheFleet(t *testing.T) {
	for _, withRouter := range []bool{true, false} {
		r := newCensusRig(t, 3)
		if !withRouter {
			delete(r.accounts, someRouter)
		}
		r.members, r.obeyed = []addr.Locator{1, 4, 5}, []addr.Locator{1, 2, 3}
		r.m.Rewind()
		r.reconcile(false)
		r.expectWaiting(Barrier{Rival: 2})
		r.reconcile(true)
		r.expectWhole(3)
	}
	r := newCensusRig(t, 3)
	r.members, r.obeyed = []addr.Locator{1, 2, 4}, []addr.Locator{1, 2, 3}
	r.m.Rewind()
	r.expectWhole(3)
}

func TestAWordThatFoundTheStoreServingIsNotKeptForItsOutage(t *testing.T) {
	r := newCensusRig(t, 3)
	r.members, r.obeyed, r.rival = []addr.Locator{4}, []addr.Locator{1}, 77
	r.m.Rewind()
	r.reconcile(true)
	r.until(time.Minute, func() bool { return r.Progress().Rival == 77 })
	r.rival = 0
	r.expectWaiting(Barrier{Rival: 1})
}

func TestABackupOfAnotherHistoryNeverTakesTheFleet(t *testing.T) {
	r := newCensusRig(t, 2)
	router := census.Outline(r.m.Feed())
	router.Store++
	r.accounts[someRouter] = router.Append(nil)
	r.m.Rewind()
	r.reconcile(true)
	r.expectWaiting(Barrier{Foreign: router.Store})
}

func TestHostsLeadACanvassToRoutersThatTheBackupLacksAndThoseToHosts(t *testing.T) {
	const router addr.Locator = 501
	r := newCensusRig(t, 2)
	added, outline := r.addHost(99), census.Outline(r.m.Feed())
	outline.Revision, outline.Routers, outline.Hosts = 100, []addr.Locator{router}, append(slices.Clone(outline.Hosts), added.locator)
	account := r.accounts[added.locator]
	r.accounts[router], r.accounts[someRouter], r.accounts[added.locator], r.used = outline.Append(nil), nil, nil, outline.Routers
	r.m.Rewind()
	if r.run(time.Minute); !slices.Equal(r.Progress().Silent, []addr.Locator{added.locator}) || !slices.Contains(r.m.Feed().Routers(), router) {
		t.Fatalf("the progress is %+v, and the routers %v", r.Progress(), r.m.Feed().Routers())
	}
	r.await(r.ask(&state.Reopen{}), state.Refused)
	r.accounts[added.locator] = account
	r.untilCounted(added)
	r.do(&state.Reopen{})
}

func TestAHostThatTheStoreLacksRejoinsWhenItCallsOrIsNamed(t *testing.T) {
	for _, turnUp := range []func(*censusRig, *fakeHost){
		func(r *censusRig, h *fakeHost) { r.Receive(r.now, h.locator, &wire.Hello{Incarnation: h.incarnation}) },
		func(_ *censusRig, h *fakeHost) { h.report() }, // as when it takes its predecessor's fence for the roll call
		func(r *censusRig, h *fakeHost) { r.reconcile(false, h.locator) },
	} {
		r := newCensusRig(t, 1)
		added := r.addHost(r.m.Revision() + 1)
		r.m.Rewind()
		r.expectWhole(1)
		turnUp(r, added)
		if r.untilCounted(added); r.m.Counts().Tasks != tasksEach+1 || r.m.Counts().Hosts != 2 || added.fenced {
			t.Errorf("found %+v; fenced: %v", r.m.Counts(), added.fenced)
		}
	}
}

func TestAHostOfALaterTimelineBringsAnotherUnlessItIsAnotherStores(t *testing.T) {
	for _, obeyed := range []addr.Locator{1, 2} {
		r := newCensusRig(t, 1)
		r.members = []addr.Locator{1}
		r.m.Rewind()
		r.expectWhole(1)
		first, added := r.m.Timeline(), r.addHost(r.m.Revision()+1<<28)
		r.obeyed, r.least[added.locator] = []addr.Locator{obeyed}, added.incarnation+census.Margin
		if r.Receive(r.now, added.locator, &wire.Hello{Incarnation: added.incarnation}); obeyed != 1 {
			if r.run(time.Minute); r.m.Rewound() || r.m.Timeline() != first || r.Progress().Rival != obeyed {
				t.Fatalf("the timeline went from %d to %d, and the progress is %+v", first, r.m.Timeline(), r.Progress())
			}
			r.until(time.Minute, func() bool { r.reconcile(true); return r.m.Timeline() != first })
		}
		if r.untilCounted(added); uint64(r.m.Timeline()) <= added.incarnation {
			t.Errorf("the timeline is %d", r.m.Timeline())
		}
	}
}

func TestASilentHostHoldsUpOnlyItsOwnTasks(t *testing.T) {
	r := newCensusRig(t, 2)
	late, other := r.hosts[0], r.hosts[1]
	first := r.create(3, late.name)
	r.do(&state.SetRouter{Locator: someRouter, Remove: true, Stopped: true})
	r.accounts[late.locator], r.accounts[someRouter], late.down = nil, nil, true
	r.m.Rewind()
	r.untilCounted(other)
	r.do(&state.Reopen{LeaveSilent: true})
	r.elect()
	if r.run(time.Minute); !slices.Equal(r.Progress().Silent, []addr.Locator{late.locator}) || !r.m.HostAt(late.locator).Unreachable {
		t.Fatalf("the progress is %+v", r.Progress())
	}
	r.create(1, other.name)
	for _, op := range []state.Op{&state.Delete{Tasks: []state.Ref{{ID: first}}}, &state.StartDrain{Selection: state.Selection{Hosts: []string{late.name}}}} {
		r.await(r.ask(op), state.Refused)
	}
	r.accounts[late.locator], late.down = accountOf(late, running(int(first)+1, 2)...), false // the first has ended meanwhile
	if r.untilCounted(late); r.m.HostAt(late.locator).Tasks() != 2 || r.m.Counts().LostTasks != 1 || r.Progress().Awaited > 0 {
		t.Errorf("found %+v", r.m.Counts())
	}
}

func TestAnUnclaimedTaskIsLostOnlyOnceNoHostIsAwaited(t *testing.T) {
	r := newCensusRig(t, 2)
	late, other := r.hosts[0], r.hosts[1]
	moved := r.create(2, other.name) // in the lost history; the second has ended
	r.accounts[late.locator], late.down = nil, true
	r.m.Rewind()
	r.untilCounted(other)
	r.do(&state.Reopen{LeaveSilent: true})
	expect := func(want ...state.TaskState) {
		t.Helper()
		for i := range want {
			task, _ := r.m.Feed().Table().Get(moved + addr.ID(i))
			if is, _, _ := r.m.Describe(task); is != want[i] {
				t.Errorf("task %d is in state %d, want %d", i, is, want[i])
			}
		}
	}
	expect(state.TaskUnknown, state.TaskUnknown)
	r.accounts[late.locator], late.down = accountOf(late, running(int(moved), 1)...), false
	r.untilCounted(late)
	expect(state.TaskRunning, state.TaskLost)
}

// Each host gives a word, where 0 is no copy, or is stated to be off. The backup is from before the move.
func TestTheHostsOfAnOpenMoveMayRejoinInEitherOrder(t *testing.T) {
	const off, source, target, lost = census.Stage(9), 0, 1, -1
	for _, c := range []struct {
		words [2]census.Stage
		owner int
	}{
		{[...]census.Stage{census.Running, census.Arriving}, source}, {[...]census.Stage{census.Running, 0}, source},
		{[...]census.Stage{census.Running, off}, source},
		{[...]census.Stage{census.Released, census.Arriving}, target}, {[...]census.Stage{census.Released, census.Running}, target},
		{[...]census.Stage{0, census.Running}, target}, {[...]census.Stage{off, census.Running}, target},
		{[...]census.Stage{0, census.Arriving}, lost}, {[...]census.Stage{off, census.Arriving}, lost},
		{[...]census.Stage{census.Released, 0}, lost}, {[...]census.Stage{census.Released, off}, lost}, {[...]census.Stage{off, off}, lost},
	} {
		for _, order := range [][]int{{source, target}, {target, source}} {
			r := newCensusRig(t, 2)
			id := r.create(1, r.hosts[source].name)
			r.accounts = map[addr.Locator][]byte{someRouter: r.accounts[someRouter]}
			r.m.Rewind()
			r.until(time.Minute, func() bool { return !r.m.Rewound() })
			for _, i := range order {
				h := r.hosts[i]
				switch c.words[i] {
				case off:
					r.do(&state.SwitchOff{Host: h.name})
				case 0:
					r.accounts[h.locator] = accountOf(h)
				default:
					r.accounts[h.locator] = accountOf(h, census.Copy{ID: id, Epoch: 1, Kind: kind, Stage: c.words[i], Move: 99, Peer: r.hosts[1-i].locator})
				}
				r.run(time.Second)
				r.elect()
				if r.run(3 * time.Second); slices.Contains(r.Progress().Silent, h.locator) {
					t.Errorf("%+v: a host that waits for its peer is called silent", c)
				}
			}
			var want addr.Locator
			if c.owner != lost {
				want = r.hosts[c.owner].locator
			}
			if m, _ := r.m.Feed().Table().Get(id); m.Locator != want || m.Epoch != 1 || len(r.m.Uncounted()) > 0 {
				t.Errorf("%+v in order %v: the task is %+v, among %+v", c, order, m, r.m.Counts())
			}
		}
	}
}

func TestALargeAccountIsReadThoughNoTermLastsAsLong(t *testing.T) {
	const tasks, terms = 100_000, 10
	r := newCensusRig(t, 1)
	h := r.hosts[0]
	r.accounts[h.locator], r.trip = accountOf(h, running(1, tasks)...), 10*ms
	reading := time.Duration(len(r.accounts[h.locator])/wire.MaxHoldings) * r.trip
	r.m.Rewind()
	for range terms {
		r.run(reading / 2)
		r.elect()
	}
	if n := r.m.Counts(); n.Tasks != tasks || len(r.m.Uncounted()) > 0 {
		t.Errorf("after %d terms of %v, found %+v", terms, reading/2, n)
	}
}

func TestAWholeFleetRejoins(t *testing.T) {
	r := newCensusRig(t, 3000)
	r.m.Rewind()
	r.expectWhole(3000)
}

func TestAStoreThatWasAwayTakesNothingUntilANodeOrAnOperatorSpeaks(t *testing.T) {
	for _, word := range []func(*censusRig){func(r *censusRig) { r.reconcile(true) }, func(r *censusRig) { r.addRouterAt(someRouter) }} {
		r := newCensusRig(t, 1)
		r.run(time.Second)
		r.hosts[0].down, r.now = true, r.now.Add(time.Minute)
		off := &state.SwitchOff{Host: r.hosts[0].name}
		for _, op := range []state.Op{off, &state.BeginTerm{Holder: "s"}, &state.SetRouter{Locator: someRouter, Remove: true, Stopped: true}} {
			r.await(r.ask(op), state.Refused)
		}
		if !r.MayBeReplaced() || !r.Progress().Unanswered {
			t.Errorf("the progress is %+v", r.Progress())
		}
		word(r)
		r.do(off)
	}
}

func TestOnlyARunningRouterHaltsAStoreThatWasMadeAnew(t *testing.T) {
	for _, unproven := range []bool{true, false} {
		r := newRig(t, 0, 1)
		r.Receive(r.now, someRouter, &wire.RouterStatus{Applied: 9, Store: 7, Unproven: unproven})
		if r.run(time.Second); r.m.Rewound() == unproven {
			t.Errorf("with a table that is unproven: %v, the store halted: %v", unproven, r.m.Rewound())
		}
	}
}

func TestAnotherStoresTableIsNoWitness(t *testing.T) {
	r := newCensusRig(t, 2)
	const stray addr.Locator = 501
	ahead := census.Router{Highest: census.Highest{Revision: 1 << 31, ID: 1 << 20}, Store: r.m.StoreID() + 2, Unproven: true}
	r.accounts[stray] = ahead.Append(nil) // by which every task is deleted, and every host given up
	speak := func() {
		r.Receive(r.now, stray, &wire.RouterStatus{Applied: ahead.Revision, Store: ahead.Store, Unproven: true})
	}
	speak()
	if r.run(time.Second); r.m.Rewound() {
		t.Fatal("the store halted")
	}
	id := r.m.StoreID()
	r.m.Rewind()
	speak()
	if r.expectWhole(2); r.m.StoreID() != id {
		t.Errorf("the store's id went from %d to %d", id, r.m.StoreID())
	}
}

func TestTwoRestoresUnderAClockThatWasResetIssueDifferentIdentifiers(t *testing.T) {
	var last [2]addr.ID
	for i := range last {
		r := newCensusRig(t, 1) // whose clock is in 2001
		r.rand = rand.New(rand.NewPCG(uint64(i), 0))
		r.m.Rewind()
		r.expectWhole(1)
		last[i] = r.m.Feed().Table().Last()
	}
	if apart := max(last[0], last[1]) - min(last[0], last[1]); apart < 1<<24 {
		t.Errorf("they go on from %d and %d", last[0], last[1])
	}
}

func TestTheLastWordsOfAStoppedStoreHaltNoCanvass(t *testing.T) {
	r := newCensusRig(t, 3)
	r.rival = 77
	r.m.Rewind()
	r.run(400 * ms)
	r.rival = 0
	r.expectWhole(3)
}

func TestARestoredStoreTakesTheVersionThatTheFleetHadReached(t *testing.T) {
	for _, c := range []struct{ hosts, router, want version.Number }{
		{version.V8, version.V8, version.V8}, {version.V7, version.V8, version.V7}, {version.V8, version.V7, version.V7}, {version.V6, version.V8, version.V7},
	} {
		r := censusRigOver(rigOver(t, state.New(0), 2, 1))
		r.follows = c.hosts
		r.m.Rewind()
		r.elect()
		r.Receive(r.now, someRouter, &wire.Hello{Verdict: wire.NoVerdict, Supports: c.router})
		if r.expectWhole(2); r.m.Version() != c.want {
			t.Errorf("%+v: the version is %v", c, r.m.Version())
		}
	}
}

func TestAHostThatRejoinsLateBringsTheVersionThatItHadReached(t *testing.T) {
	for _, router := range []version.Number{version.V7, version.V8} {
		r := censusRigOver(rigOver(t, state.New(0), 1, 1))
		late := r.hosts[0].locator
		account := r.accounts[late]
		r.follows, r.accounts[late] = version.V8, nil
		r.m.Rewind()
		r.elect()
		r.Receive(r.now, someRouter, &wire.Hello{Verdict: wire.NoVerdict, Supports: router})
		r.until(time.Minute, func() bool { return !r.m.Rewound() })
		r.accounts[late] = account
		if r.expectWhole(1); r.m.Version() != router {
			t.Errorf("beside a router of %v, the version is %v", router, r.m.Version())
		}
	}
}
