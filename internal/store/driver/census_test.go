package driver

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

const someRouter addr.Locator = 500

// A censusRig has hosts that each run tasksEach tasks which the store has forgotten.
type censusRig struct {
	*rig
	accounts map[addr.Locator][]byte
	least    map[addr.Locator]uint64 // the base that a node demands
	routed   *feed.State             // what the router has on silent hosts
	rival    addr.Locator            // the leader that the router hears
	used     []addr.Locator          // the routers that every host names
	finals   map[addr.Locator][]byte // hosts' accounts when they are asked again
	obeyed   []addr.Locator          // the replicas that every node names
}

const tasksEach = 300 // several pages

func newCensusRig(t *testing.T, hosts int) *censusRig {
	r := &censusRig{rig: newRig(t, hosts, 10), accounts: make(map[addr.Locator][]byte), least: make(map[addr.Locator]uint64)}
	r.routed = feed.NewState()
	r.do(&state.SetRouter{Locator: someRouter})
	r.accounts[someRouter] = census.RouterOf(r.m.Feed()).Append(nil)
	for i, h := range r.hosts {
		account := census.Host{Highest: census.Highest{Revision: 1 << 30, ID: 1 << 20, Epoch: 1}, Name: h.name, Kinds: []string{kind}, Incarnation: h.incarnation}
		for j := range tasksEach {
			account.Copies = append(account.Copies, census.Copy{ID: addr.ID(1 + i*tasksEach + j), Version: 1 << 20, Epoch: 1, Kind: kind, Stage: census.Running})
		}
		r.accounts[h.locator] = account.Append(nil)
	}
	r.asked = func(to addr.Locator, m wire.Census) {
		if r.accounts[to] == nil || r.rng.Float64() < r.loss {
			return
		}
		answer := &wire.Holdings{Base: r.least[to]}
		switch h := r.at[to]; {
		case m.Base < r.least[to]:
		case h != nil && m.Incarnation != h.incarnation:
			answer = &wire.Holdings{Base: m.Base, Incarnation: h.incarnation, Routers: r.used}
		case m.Final:
			sheet := census.NewSheet(m.Base, r.finals[to])
			sheet.Final = true
			answer = sheet.Page(m.Offset)
		case len(m.About) > 0:
			answer = census.NewSheet(m.Base, census.Hearsay(r.routed, m.About).Append(nil)).Page(m.Offset)
		case to == someRouter && r.rival != 0:
			answer = &wire.Holdings{Base: m.Base, Rival: r.rival}
		default:
			answer = census.NewSheet(m.Base, r.accounts[to]).Page(m.Offset)
			if h != nil {
				h.applied = m.Base
			}
		}
		answer.Replicas = r.obeyed
		if answer.Rival != 0 {
			answer.Replicas = nil
		}
		r.after(2*latency, func() { r.Receive(r.now, to, answer) })
	}
	return r
}

func (r *censusRig) expectWhole(hosts int) {
	r.t.Helper()
	r.until(time.Minute, func() bool { return !r.m.Rewound() })
	if n := r.m.Counts(); n.Tasks != hosts*tasksEach || n.Hosts-n.OffHosts != hosts {
		r.t.Fatalf("found %+v, want %d hosts' tasks", n, hosts)
	}
	r.until(time.Minute, func() bool {
		return !slices.ContainsFunc(r.m.Hosts(), func(h *state.Host) bool { return h.LastOrder() > h.Acked })
	})
}

func (r *censusRig) expectWaiting() Progress {
	r.t.Helper()
	if r.run(time.Minute); !r.m.Rewound() {
		r.t.Fatal("the store did not wait for an operator")
	}
	return r.Progress()
}

func (r *censusRig) reconcile(giveUp bool, ask ...addr.Locator) {
	if err := r.Reconcile(r.now, ask, giveUp); err != nil {
		r.t.Fatal(err)
	}
}

func TestACensusOutlastsLossLeadersAndAHostThatIsAhead(t *testing.T) {
	r := newCensusRig(t, 300)
	r.loss, r.least[r.hosts[7].locator] = 0.3, 1<<55
	r.m.Rewind()
	for _, d := range []time.Duration{ms / 2, 3 * ms, 150 * ms} {
		r.run(d)
		r.elect()
	}
	r.expectWhole(300)
	if r.m.Revision() < 1<<55 {
		t.Errorf("the revision is %d", r.m.Revision())
	}
}

func TestSilenceNeverEndsACensus(t *testing.T) {
	r := newCensusRig(t, 4)
	silent, restarted := r.hosts[0].locator, r.hosts[1].locator
	delete(r.accounts, silent)
	delete(r.accounts, restarted)
	r.m.Rewind()
	r.run(ms)
	r.Restarted(r.now, restarted)
	if p := r.expectWaiting(); !slices.Equal(p.Silent, []addr.Locator{silent}) || p.Answered != 3 {
		t.Fatalf("the progress is %+v", p)
	}
	r.reconcile(true)
	r.expectWhole(2)
	r.until(time.Minute, func() bool { return r.hosts[0].fenced })
}

func TestACensusWithNoRouterThatRemembersNeedsAnOperator(t *testing.T) {
	r := newCensusRig(t, 2)
	r.accounts[someRouter] = new(census.Router).Append(nil) // it has lost its disk too
	const added addr.Locator = 2000
	r.accounts[added] = (&census.Host{Highest: census.Highest{Revision: 99}, Name: "added", Incarnation: 99}).Append(nil)
	r.m.Rewind()
	if p := r.expectWaiting(); !p.Blind || len(p.Silent) > 0 {
		t.Fatalf("the progress is %+v", p)
	}
	r.reconcile(true, added)
	r.until(time.Minute, func() bool { return !r.m.Rewound() })
	if r.m.HostAt(added) == nil || r.m.Counts().Tasks != 2*tasksEach {
		t.Errorf("found %+v", r.m.Counts())
	}
}

func TestACensusIsBlindIfAHostKnowsMoreThanARoutersSavedTable(t *testing.T) {
	r := newCensusRig(t, 2)
	saved := census.RouterOf(r.m.Feed())
	saved.Unproven = true
	r.accounts[someRouter] = saved.Append(nil)
	r.m.Rewind()
	if p := r.expectWaiting(); !p.Blind {
		t.Fatalf("the progress is %+v", p)
	}
	r.reconcile(true)
	r.expectWhole(2)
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

func TestAStoreThatIsBehindARouterHalts(t *testing.T) {
	r := newCensusRig(t, 2)
	r.Receive(r.now, someRouter, &wire.RouterStatus{Applied: r.m.Feed().Revision() + 1, Store: r.m.StoreID()})
	if p := r.expectWaiting(); p.History != state.Doubted || p.Answered > 0 {
		t.Fatalf("the progress is %+v", p)
	}
	r.reconcile(false)
	r.expectWhole(2)
}

func TestACensusOfAWholeFleet(t *testing.T) {
	r := newCensusRig(t, 3000) // so that the findings take several pieces
	r.m.Rewind()
	r.expectWhole(3000)
}

func TestACensusLeavesAFleetThatIsServedAlone(t *testing.T) {
	r := newCensusRig(t, 3)
	r.rival = 77
	r.m.Rewind()
	r.run(2 * time.Second)
	r.rival = 0 // the other store has an outage
	r.elect()
	if p := r.expectWaiting(); p.Rival != 77 || slices.ContainsFunc(r.hosts, func(h *fakeHost) bool { return h.applied > 1<<30 }) {
		t.Fatalf("a host was counted, or the progress is %+v", p)
	}
	r.reconcile(false)
	r.expectWhole(3)
}

func TestOnlyItsAddressesOrAnOperatorsWordGiveAStoreTheFleet(t *testing.T) {
	for _, withRouter := range []bool{true, false} {
		r := newCensusRig(t, 3)
		if !withRouter {
			r.do(&state.SetRouter{Locator: someRouter, Remove: true, Stopped: true})
		}
		r.members, r.obeyed = []addr.Locator{1, 4, 5}, []addr.Locator{1, 2, 3}
		r.m.Rewind()
		r.run(time.Minute)
		r.reconcile(true)
		if p := r.expectWaiting(); p.Rival != 2 || slices.ContainsFunc(r.hosts, func(h *fakeHost) bool { return h.applied > 1<<30 }) {
			t.Fatalf("a host was counted, or the progress is %+v", p)
		}
		r.TakeOver(true)
		r.reconcile(false)
		r.expectWhole(3)
	}
	r := newCensusRig(t, 3)
	r.members, r.obeyed = []addr.Locator{1, 2, 4}, []addr.Locator{1, 2, 3}
	r.m.Rewind()
	r.expectWhole(3)
}

func TestAWordThatFoundTheStoreServingIsNotKeptForItsOutage(t *testing.T) {
	r := newCensusRig(t, 3)
	r.members, r.obeyed, r.rival = []addr.Locator{4}, []addr.Locator{1}, 1
	r.m.Rewind()
	r.run(time.Second)
	r.TakeOver(true)
	r.reconcile(false)
	r.expectWaiting()
	r.rival = 0
	r.TakeOver(false)
	r.reconcile(false)
	r.expectWaiting()
}

func TestNoHostIsCountedWhileARouterIsSilent(t *testing.T) {
	r := newCensusRig(t, 3)
	delete(r.accounts, someRouter)
	r.m.Rewind()
	if p := r.expectWaiting(); !slices.Equal(p.Silent, []addr.Locator{someRouter}) || p.Answered > 0 {
		t.Fatalf("the progress is %+v", p)
	}
	r.reconcile(true)
	r.expectWhole(3)
}

func TestTheLastWordsOfAStoppedStoreHaltNoCensus(t *testing.T) {
	r := newCensusRig(t, 3)
	r.rival = 77
	r.m.Rewind()
	r.run(400 * ms)
	r.rival = 0
	r.expectWhole(3)
}

// silentAfterACensus ends a census without the first of two hosts, which has three tasks by
// the router's word, and returns the account that it has yet to give.
func silentAfterACensus(t *testing.T) (r *censusRig, late *state.Host, account census.Host) {
	r = newCensusRig(t, 2)
	silent, other := r.hosts[0], r.hosts[1]
	r.do(&state.Create{Groups: []state.Group{{Kind: kind, Count: 3, Host: silent.name}}})
	r.routed = r.m.Feed().Clone()
	r.accounts[someRouter] = census.RouterOf(r.routed).Append(nil)
	highest := census.RouterOf(r.routed).Highest
	r.accounts[other.locator] = (&census.Host{Highest: highest, Name: other.name, Kinds: []string{kind}, Incarnation: other.incarnation}).Append(nil)
	delete(r.accounts, silent.locator)
	r.m.Rewind()
	r.until(time.Minute, func() bool { return !r.m.Rewound() })
	r.elect()
	r.run(time.Minute)
	late = r.m.HostAt(silent.locator)
	if p := r.Progress(); late == nil || late.Tasks() != 3 || silent.fenced || !slices.Equal(p.Silent, []addr.Locator{silent.locator}) {
		t.Fatalf("the silent host is %+v, and the progress %+v", late, p)
	}
	return r, late, census.Host{Highest: highest, Name: silent.name, Kinds: []string{kind}, Incarnation: silent.incarnation}
}

func TestASilentHostHoldsUpOnlyItsOwnTasks(t *testing.T) {
	r, late, account := silentAfterACensus(t)
	ids := r.m.TasksOn(late)
	for _, op := range []state.Op{&state.Delete{Tasks: []state.Ref{{ID: ids[0]}}}, &state.StartDrain{Selection: state.Selection{Hosts: []string{late.Name}}}} {
		r.await(r.ask(op), state.Refused)
	}
	for _, id := range ids[1:] { // the first has ended meanwhile
		account.Copies = append(account.Copies, census.Copy{ID: id, Version: 1, Epoch: 1, Kind: kind, Stage: census.Running})
	}
	r.accounts[late.Locator], r.least[late.Locator] = account.Append(nil), 1<<58
	r.until(time.Minute, func() bool { return late.Acked > 1<<58 && late.Uncounted == 0 && late.LastOrder() == late.Acked })
	if !slices.Equal(r.m.TasksOn(late), ids[1:]) || r.m.Counts().LostTasks != 1 || late.Unreachable || len(r.Progress().Silent) > 0 {
		t.Errorf("the host is %+v, among %+v", late, r.m.Counts())
	}
}

func TestAHostThatWasNeverCountedCanBeGivenUp(t *testing.T) {
	r, late, _ := silentAfterACensus(t)
	r.reconcile(true)
	r.until(time.Minute, func() bool { return r.hosts[0].fenced })
	if !late.Off || r.m.Counts().LostTasks != 3 || len(r.Progress().Silent) > 0 {
		t.Errorf("the host is %+v, among %+v", late, r.m.Counts())
	}
}

func TestABackupOfAnotherHistoryWaitsForAnOperator(t *testing.T) {
	r := newCensusRig(t, 2)
	router := census.RouterOf(r.m.Feed())
	router.Store++
	r.accounts[someRouter] = router.Append(nil)
	r.m.Rewind()
	r.run(time.Minute)
	r.reconcile(true)
	if p := r.expectWaiting(); !p.Foreign || slices.ContainsFunc(r.hosts, func(h *fakeHost) bool { return h.applied > 1<<30 }) {
		t.Fatalf("a host was counted, or the progress is %+v", p)
	}
	r.AcceptOtherHistory()
	r.reconcile(false)
	r.expectWhole(2)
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

func TestOnlyARunningRouterHaltsAStoreThatWasMadeAnew(t *testing.T) {
	for _, unproven := range []bool{true, false} {
		r := newRig(t, 0, 1)
		r.Receive(r.now, someRouter, &wire.RouterStatus{Applied: 9, Store: 7, Unproven: unproven})
		if r.run(time.Second); r.m.Rewound() == unproven {
			t.Errorf("with a table that is unproven: %v, the store halted: %v", unproven, r.m.Rewound())
		}
	}
}

func TestOnlyANodeThatStaysSilentAfterTheOrderIsGivenUp(t *testing.T) {
	r := newCensusRig(t, 2)
	back := r.hosts[0].locator
	account := r.accounts[back]
	delete(r.accounts, back)
	r.m.Rewind()
	r.expectWaiting()
	r.reconcile(true)
	r.run(time.Second)
	r.accounts[back] = account
	r.expectWhole(2)

	r, late, found := silentAfterACensus(t)
	r.reconcile(true)
	r.run(time.Second)
	r.accounts[late.Locator] = found.Append(nil)
	if r.run(time.Minute); late.Off || late.Uncounted != 0 {
		t.Errorf("the host is %+v", late)
	}
}

func TestAnOrderSparesAHostThatWasAnswering(t *testing.T) {
	for _, returns := range []bool{true, false} {
		r := newCensusRig(t, 2)
		cut := r.hosts[0].locator
		account := r.accounts[cut]
		delete(r.accounts, someRouter)
		r.m.Rewind()
		if p := r.expectWaiting(); !slices.Equal(p.Silent, []addr.Locator{someRouter}) {
			t.Fatalf("the progress is %+v", p)
		}
		order := func(lasting time.Duration) { // as the command repeats it
			for range lasting / censusPoll {
				r.reconcile(true)
				r.run(censusPoll)
			}
		}
		order(time.Second)
		delete(r.accounts, cut)
		if order(29 * time.Second); !r.m.Rewound() || !slices.Contains(r.Progress().Silent, cut) {
			t.Fatalf("the store does not wait for the host: %+v", r.m.Counts())
		}
		if returns {
			r.accounts[cut] = account
			r.expectWhole(2)
		} else if order(30 * time.Second); r.m.Rewound() {
			t.Errorf("a second order did not end the census: %+v", r.Progress())
		}
	}
}

func TestAnOrderSparesANodeThatIsNamedAfterIt(t *testing.T) {
	r := newCensusRig(t, 2)
	delete(r.accounts, someRouter)
	r.m.Rewind()
	r.expectWaiting()
	r.reconcile(true)
	r.reconcile(false, 2000)
	r.expectWaiting()
	r.reconcile(true, 2000)
	r.until(time.Minute, func() bool { return !r.m.Rewound() })
}

func TestHostsLeadACensusToRoutersThatTheBackupLacks(t *testing.T) {
	r := newCensusRig(t, 2)
	const router, added addr.Locator = 501, 2000
	account := census.RouterOf(r.m.Feed())
	account.Revision, account.Routers, account.Hosts = 100, []addr.Locator{router}, append(slices.Clone(account.Hosts), added)
	r.accounts[router], r.used = account.Append(nil), account.Routers
	r.accounts[added] = (&census.Host{Highest: census.Highest{Revision: 99}, Name: "added", Incarnation: 99}).Append(nil)
	delete(r.accounts, someRouter)
	r.m.Rewind()
	if r.until(time.Minute, func() bool { return !r.m.Rewound() }); r.m.HostAt(added) == nil || !slices.Equal(r.m.Feed().Routers(), account.Routers) {
		t.Errorf("found %+v, and the routers %v", r.m.Counts(), r.m.Feed().Routers())
	}
}

// inMidMove returns a rewound store whose task was moving from the first host to the second, and a maker of accounts with one copy of it.
func inMidMove(t *testing.T) (r *censusRig, id addr.ID, account func(host int, stage census.Stage) []byte) {
	r = newCensusRig(t, 2)
	id = r.create(1, r.hosts[0].name)
	r.routed = r.m.Feed().Clone()
	move := r.routed.Revision() + 1
	if err := r.routed.Apply(feed.Change{Revision: move, Kind: feed.MoveBegun, ID: id, Locator: r.hosts[1].locator}); err != nil {
		t.Fatal(err)
	}
	clear(r.accounts)
	r.accounts[someRouter] = census.RouterOf(r.routed).Append(nil)
	r.m.Rewind()
	return r, id, func(host int, stage census.Stage) []byte {
		h := &census.Host{Highest: census.RouterOf(r.routed).Highest, Name: r.hosts[host].name, Incarnation: r.hosts[host].incarnation}
		if stage != 0 {
			h.Copies = []census.Copy{{ID: id, Version: 1, Epoch: 1, Kind: kind, Stage: stage, Move: move}}
		}
		return h.Append(nil)
	}
}

func TestATargetIsAskedAgainBeforeItsCopyIsDropped(t *testing.T) {
	r, id, account := inMidMove(t)
	target := r.hosts[1].locator
	r.accounts[target], r.finals = account(1, census.Arriving), map[addr.Locator][]byte{target: account(1, census.Running)}
	r.run(time.Second)
	r.reconcile(true)
	r.until(time.Minute, func() bool { return !r.m.Rewound() })
	if m, _ := r.m.Feed().Table().Get(id); m.Locator != target || len(r.m.Uncounted()) > 0 {
		t.Errorf("the task is %+v", m)
	}
}

// Both hosts are silent at the census. Each then gives a word, where 0 is no copy, or is stated to be off.
func TestTheHostsOfAnUnsettledMoveMayAnswerInEitherOrder(t *testing.T) {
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
			r, id, account := inMidMove(t)
			r.until(time.Minute, func() bool { return !r.m.Rewound() })
			r.await(r.ask(&state.Restart{Task: state.Ref{ID: id}}), state.Refused)
			for _, i := range order {
				if h := r.hosts[i]; c.words[i] == off {
					r.do(&state.SwitchOff{Host: h.name})
				} else {
					r.accounts[h.locator] = account(i, c.words[i])
					r.finals = r.accounts
				}
				r.run(time.Second)
				r.elect()
				r.run(time.Second)
			}
			var want addr.Locator
			if c.owner != lost {
				want = r.hosts[c.owner].locator
			}
			if m, _ := r.m.Feed().Table().Get(id); m.Locator != want || (r.m.Counts().LostTasks == 1) != (want == 0) || len(r.m.Uncounted()) > 0 {
				t.Errorf("%+v in order %v: the task is %+v, among %+v", c, order, m, r.m.Counts())
			}
		}
	}
}

func TestATargetThatWaitsForItsSourceIsNeitherSilentNorEmpty(t *testing.T) {
	r, _, account := inMidMove(t)
	target := r.hosts[1]
	r.hosts[0].down, r.accounts[target.locator] = true, account(1, census.Arriving)
	r.finals = r.accounts
	r.run(time.Minute)
	for _, op := range []state.Op{
		&state.SwitchOff{Host: target.name, IfSilent: true}, &state.SwitchOff{Host: target.name, IfEmpty: true},
		&state.Retire{Selection: state.Selection{Hosts: []string{target.name}}}, &state.Create{Groups: []state.Group{{Kind: kind, Count: 1}}},
	} {
		r.await(r.ask(op), state.Refused)
	}
	if n := r.m.Counts(); n.UnreachableHosts != 1 {
		t.Errorf("the counts are %+v", n)
	}
}

func TestACensusGoesOnWithoutAnyNumberOfHosts(t *testing.T) {
	const hosts = 2*wire.MaxAbout + 1
	r := newCensusRig(t, hosts)
	r.do(&state.Create{Groups: []state.Group{{Kind: kind, Count: hosts}}})
	r.routed = r.m.Feed().Clone()
	clear(r.accounts)
	r.accounts[someRouter] = census.RouterOf(r.routed).Append(nil)
	r.m.Rewind()
	r.until(time.Minute, func() bool { return !r.m.Rewound() })
	if n := r.m.Counts(); n.Tasks != hosts || n.LostTasks > 0 || len(r.m.Uncounted()) != hosts {
		t.Errorf("found %+v", n)
	}
}

func TestASilentHostInMidMoveHoldsUpNoCensusIfTheOtherKnowsTheEnd(t *testing.T) {
	for _, c := range []struct {
		counted int
		says    census.Stage
		owner   int
	}{{0, census.Running, 0}, {0, census.Released, 1}, {1, census.Running, 1}, {1, 0, 0}} {
		r, id, account := inMidMove(t)
		r.accounts[r.hosts[c.counted].locator] = account(c.counted, c.says)
		r.until(time.Minute, func() bool { return !r.m.Rewound() })
		if m, _ := r.m.Feed().Table().Get(id); m.Locator != r.hosts[c.owner].locator || len(r.m.Uncounted()) != 1 {
			t.Errorf("%+v: the task is %+v", c, m)
		}
	}
}

func TestADrillThatEndsBehindAFirewallFencesNobodyLater(t *testing.T) {
	r := newCensusRig(t, 2)
	id := r.m.StoreID()
	clear(r.accounts)
	r.m.Rewind()
	r.expectWaiting()
	r.reconcile(true)
	if r.run(time.Minute); r.m.Rewound() || r.hosts[0].fenced || r.m.StoreID() == id {
		t.Errorf("the store is %+v with id %d, and was %d; a host is fenced: %v", r.Progress(), r.m.StoreID(), id, r.hosts[0].fenced)
	}
}

func TestAVouchedLogThatIsAheadOfTheRoutersIsNotBlind(t *testing.T) {
	r := newCensusRig(t, 2)
	rewind := r.m.Mark()
	r.do(&state.SetRouter{Locator: someRouter + 1})
	rewind()
	r.expectWhole(2)
}

func TestALargeAccountIsReadAsFastAsItComes(t *testing.T) {
	r := newCensusRig(t, 1)
	h := r.hosts[0]
	account := census.Host{Highest: census.Highest{Revision: 1 << 30, ID: 1 << 20, Epoch: 1}, Name: h.name, Incarnation: h.incarnation}
	for id := range addr.ID(100_000) {
		account.Copies = append(account.Copies, census.Copy{ID: id + 1, Version: 1, Epoch: 1, Kind: kind, Stage: census.Running})
	}
	r.accounts[h.locator] = account.Append(nil)
	r.m.Rewind()
	pages := len(r.accounts[h.locator]) / wire.MaxHoldings
	r.until(time.Duration(pages)*2*latency+4*censusPoll, func() bool { return !r.m.Rewound() })
}

func TestABlindCensusAsksAHostThatCallsTheStore(t *testing.T) {
	r := newCensusRig(t, 1)
	const added addr.Locator = 2000
	r.accounts[someRouter] = new(census.Router).Append(nil)
	r.accounts[added] = (&census.Host{Highest: census.Highest{Revision: 99}, Name: "added", Incarnation: 99}).Append(nil)
	r.m.Rewind()
	r.expectWaiting()
	r.Receive(r.now, added, &wire.Hello{Incarnation: 99})
	r.reconcile(true)
	if r.until(time.Minute, func() bool { return !r.m.Rewound() }); r.m.HostAt(added) == nil {
		t.Errorf("found %+v", r.m.Counts())
	}
}

// The router that answers and the hosts that it lists may all have been cut off together.
func TestACensusWaitsForASilentRouterThoughNoHostKnowsMore(t *testing.T) {
	r := newCensusRig(t, 2)
	r.do(&state.SetRouter{Locator: someRouter + 1})
	account := census.RouterOf(r.m.Feed())
	account.Revision = 1 << 30 // as the hosts have
	const added addr.Locator = 2000
	r.accounts[someRouter] = account.Append(nil)
	r.accounts[added] = (&census.Host{Highest: census.Highest{Revision: 1 << 31}, Name: "added", Incarnation: 1 << 31}).Append(nil)
	r.m.Rewind()
	if p := r.expectWaiting(); !slices.Equal(p.Silent, []addr.Locator{someRouter + 1}) {
		t.Fatalf("the progress is %+v", p)
	}
	r.Receive(r.now, added, &wire.Hello{Incarnation: 1 << 31})
	r.reconcile(true)
	if r.until(time.Minute, func() bool { return !r.m.Rewound() }); r.m.HostAt(added) == nil {
		t.Errorf("a host that called the store was missed: %+v", r.m.Counts())
	}
}

func TestReplaysOfAStoppedStoreHaltNoCensus(t *testing.T) {
	r := newCensusRig(t, 1)
	account := r.accounts[someRouter]
	delete(r.accounts, someRouter)
	r.m.Rewind()
	for _, rival := range []addr.Locator{77, 0, 77} { // as from a new router, which cannot tell replays
		r.run(rivalFor * 3 / 4)
		r.Receive(r.now, someRouter, &wire.Holdings{Base: r.m.CensusBase(), Rival: rival})
	}
	r.accounts[someRouter] = account
	r.expectWhole(1)
}

// callsFromBeyond ends a census, and returns the call of a host that registered further on than the store has got.
func (r *censusRig) callsFromBeyond(at addr.Locator) (call func()) {
	r.m.Rewind()
	r.expectWhole(len(r.hosts))
	incarnation := r.m.Revision() + 1<<28
	r.accounts[at] = (&census.Host{Highest: census.Highest{Revision: addr.Revision(incarnation)}, Name: "beyond", Incarnation: incarnation}).Append(nil)
	return func() { r.Receive(r.now, at, &wire.Hello{Incarnation: incarnation}) }
}

// A rehearsal that was finished later has higher counters than the real store, and so do its hosts.
func TestARehearsalsHostBringsNoCensus(t *testing.T) {
	const at addr.Locator = 2000
	r := newCensusRig(t, 1)
	call := r.callsFromBeyond(at)
	r.accounts[someRouter] = census.RouterOf(r.m.Feed()).Append(nil)
	r.run(5 * time.Second)
	before := r.m.Revision()
	for range 10 {
		call()
		r.Receive(r.now, at, &wire.Superseded{Token: before + 1<<28})
		r.run(time.Second)
	}
	if r.m.Rewound() || r.m.Revision() != before || r.m.HostAt(at) != nil {
		t.Errorf("the store went from revision %d to %d, and the host is %+v", before, r.m.Revision(), r.m.HostAt(at))
	}
}

func TestAStoreThatMayHaveBeenReplacedFindsNoHostFromBeyond(t *testing.T) {
	const at addr.Locator = 2000
	r := newCensusRig(t, 1)
	call := r.callsFromBeyond(at)
	r.hosts[0].down, r.now = true, r.now.Add(time.Minute)
	for range 10 {
		call()
		r.run(time.Second)
	}
	if r.m.Rewound() || r.m.HostAt(at) != nil {
		t.Errorf("the history is %d and the host %+v", r.m.History(), r.m.HostAt(at))
	}
}
