package state

import (
	"slices"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// without returns the findings of a census that a host does not answer.
func (w *world) without(host int) *census.Findings {
	f := w.find()
	f.Uncounted = hearsay(w.Feed(), []addr.Locator{locator(host)}).Uncounted
	delete(f.Hosts, locator(host))
	return f
}

// recount gives the account of a host of another world.
func (w *world) recount(from *world, host int) {
	w.t.Helper()
	h := w.HostAt(locator(host))
	o := w.as(Key{}, &Recount{Host: h.ID, Base: h.Acked, Account: string(from.find().Hosts[locator(host)].Append(nil))})
	if o.Status != Committed || restore(w.t, snapshot(w.t, w.Machine)).Digest() != w.Digest() {
		w.t.Fatalf("the recount is %+v, or a snapshot differs", o)
	}
}

func TestALateHostKeepsTheTasksThatNoRouterKnewOf(t *testing.T) {
	w := newWorld(t, 2)
	restarted := w.createOn(1, 1)
	w.register(1)
	old, f := w.rewound(), w.without(0)
	created := w.createOn(0, 2)
	w.must(&Restart{Task: Ref{ID: restarted}, Host: name(0)}, Committed)
	old.reconcile(someBase, f)
	old.recount(w, 0)
	if got := old.TasksOn(old.host(0)); !slices.Equal(got, []addr.ID{restarted, created, created + 1}) || old.Kind(created) != kind || old.Counts().LostTasks > 0 {
		t.Errorf("the host has %v, among %+v", got, old.Counts())
	}
	if orders := old.orders(0); slices.ContainsFunc(orders, func(o wire.Order) bool { return o.Op == wire.OpDrop }) {
		t.Errorf("its orders are %+v", orders)
	}
}

func TestOnlyAHostThatNobodyGaveUpCanBeFound(t *testing.T) {
	w := newWorld(t, 1)
	before, old := w.host(0).Incarnation, w.rewound()
	w.register(1)
	w.register(2)
	old.reconcile(someBase, &census.Findings{Silent: []addr.Locator{locator(2)}})
	old = &world{Machine: restore(t, snapshot(t, old.Machine)), t: t, requests: 1 << 21}
	expect := func(host int, incarnation uint64, want Status) {
		t.Helper()
		if o := old.as(Key{}, &FindHost{Locator: locator(host), Incarnation: incarnation}); o.Status != want {
			t.Errorf("host %d at incarnation %d: %+v", host, incarnation, o)
		}
	}
	expect(0, before, Refused)
	expect(2, w.host(2).Incarnation, Refused)
	expect(1, w.host(1).Incarnation, Committed)
	old.recount(w, 1)
	old.must(&SwitchOff{Host: name(1)}, Committed)
	expect(1, w.host(1).Incarnation, Refused)
}

func TestASilentHostIsNotTakenForTheLastAtItsAddress(t *testing.T) {
	w := newWorld(t, 2)
	old := w.rewound()
	w.must(&SwitchOff{Host: name(0)}, Committed)
	w.must(&RegisterHost{Name: name(9), Locator: locator(0), Kinds: []string{kind}}, Committed)
	id := w.createOn(9, 1)
	old.reconcile(someBase, w.without(0))
	old.must(&SwitchOff{Host: name(0)}, Committed)
	if old.recount(w, 0); old.task(id).Locator != locator(0) || old.host(9) == nil {
		t.Errorf("the task is %+v", old.task(id))
	}
}

func TestACensusDeletesThePinnedTasksThatHaveEnded(t *testing.T) {
	w := newWorld(t, 1)
	w.registerMachine(0)
	id := w.must(addressFor(0), Committed).Task.ID
	old, f := w.rewound(), w.find()
	clear(f.Hosts)
	old.reconcile(someBase, f)
	if _, status := old.Feed().Table().Get(id); status != table.Deleted || old.Counts().LostTasks > 0 {
		t.Errorf("the task is %+v", old.task(id))
	}
}

func TestAListenerKeepsItsMachineThroughACensus(t *testing.T) {
	w := newWorld(t, 2)
	listen := func(host int) addr.ID {
		w.must(&RegisterHost{Previous: w.host(host).Incarnation, Name: name(host), Locator: locator(host), Kinds: []string{wire.ProgramKind}}, Committed)
		return w.must(&Create{Groups: []Group{{Kind: wire.ProgramKind, Count: 1, Host: name(host), Owner: wire.ListenerOwner}}}, Committed).Task.ID
	}
	crashed, old := listen(0), w.rewound()
	want := [][]addr.ID{{crashed, listen(0)}, {listen(1)}}
	old.reconcile(someBase, w.without(1))
	old.recount(w, 1)
	for host := range want {
		var got []addr.ID
		for _, task := range old.Owned(old.host(host)) {
			got = append(got, task.ID)
		}
		if !slices.Equal(got, want[host]) {
			t.Errorf("host %d owns %v, want %v", host, got, want[host])
		}
	}
}

func TestASilentHostKeepsItsNameAndRackThoughAllItsTasksAreNew(t *testing.T) {
	w := newWorld(t, 2)
	old := w.rewound()
	w.createOn(0, 1)
	old.reconcile(someBase, w.without(0))
	if h := old.host(0); h.Off || h.Tasks() != 1 || h.Rack != w.host(0).Rack {
		t.Errorf("the host is %+v", h)
	}
}

func TestAHostThatTurnsUpTakesTheCordonsOfItsName(t *testing.T) {
	w := newWorld(t, 1)
	w.must(&SwitchOff{Host: name(0)}, Committed)
	old, f := w.rewound(), w.find()
	w.register(0)
	old.reconcile(someBase, f)
	old.must(&Cordon{Selection: Selection{Hosts: []string{name(0)}}, Reason: "repair"}, Committed)
	old.as(Key{}, &FindHost{Locator: locator(0), Incarnation: w.host(0).Incarnation})
	if old.recount(w, 0); old.host(0).Off || !slices.Contains(old.host(0).CordonReasons(), "repair") {
		t.Errorf("the host is %+v", old.host(0))
	}
}

func TestALateHostsLaterLifeReplacesACountedOne(t *testing.T) {
	w := newWorld(t, 2)
	id := w.createOn(0, 1)
	old, f := w.rewound(), w.find()
	w.register(2)
	w.must(&SwitchOff{Host: name(0)}, Committed)
	w.must(&Restart{Task: Ref{ID: id}, Host: name(2)}, Committed)
	old.reconcile(someBase, f)
	old.as(Key{}, &FindHost{Locator: locator(2), Incarnation: w.host(2).Incarnation})
	move, late := old.begin(id, 1), old.HostAt(locator(2))
	if old.as(Key{}, &Recount{Host: late.ID, Base: late.Acked, Account: string(w.find().Hosts[locator(2)].Append(nil))}); late.Uncounted == 0 {
		t.Fatal("the host was counted while the old copy was moving")
	}
	old.say(0, move, wire.Kept)
	old.recount(w, 2)
	if orders := old.orders(0); old.task(id).Locator != locator(2) || orders[len(orders)-1].Op != wire.OpDrop || old.host(0).Tasks() > 0 {
		t.Errorf("the task is %+v, and the old host's orders %+v", old.task(id), orders)
	}
}

func TestALostTaskKeepsTheEpochThatARouterKnewUntilItIsRestarted(t *testing.T) {
	w := newWorld(t, 2)
	id, old := w.createOn(0, 1), w.rewound()
	w.register(0)
	old.reconcile(someBase, w.find())
	lost := old.task(id)
	if old.must(&Restart{Task: Ref{ID: id}, Host: name(1)}, Committed); lost.Epoch != w.task(id).Epoch || old.task(id).Epoch < lost.Epoch+epochLeap {
		t.Errorf("%+v became %+v, and then %+v", w.task(id), lost, old.task(id))
	}
}

func TestASecondCensusKeepsAnUnsettledMove(t *testing.T) {
	for _, sourceIsOff := range []bool{false, true} {
		w := newWorld(t, 2)
		id, backup := w.createOn(0, 1), w.rewound()
		move, last, silent := w.begin(id, 1), w, []addr.Locator{locator(0), locator(1)}
		for i := range uint64(2) {
			f, next := last.find(), backup.rewound()
			f.Hosts, f.Uncounted = nil, settleHearsay(hearsay(last.Feed(), silent), func(addr.Locator) *census.Host { return nil })
			if next.reconcile(someBase<<i, f); sourceIsOff && i == 0 {
				next.must(&SwitchOff{Host: name(0)}, Committed)
				silent = silent[1:]
			}
			last = &world{Machine: restore(t, snapshot(t, next.Machine)), t: t}
		}
		for _, at := range silent {
			account, h := w.find().Hosts[at], last.HostAt(at)
			stage := map[addr.Locator]census.Stage{locator(0): census.Released, locator(1): census.Arriving}[at]
			account.Copies = []census.Copy{{ID: id, Version: 1, Epoch: 1, Kind: kind, Stage: stage, Move: move}}
			last.as(Key{}, &Recount{Host: h.ID, Base: h.Acked, Account: string(account.Append(nil))})
		}
		if goesOn := last.task(id).Locator == locator(1); goesOn == sourceIsOff || len(last.Uncounted()) > 0 {
			t.Errorf("the source is off: %v, and the task is %+v", sourceIsOff, last.task(id))
		}
	}
}

func TestLiftingTheBackupsReasonDoesNotLiftALaterCordon(t *testing.T) {
	w, host := newWorld(t, 1), Selection{Hosts: []string{name(0)}}
	w.createOn(0, 1) // or its whole rack is cordoned
	w.must(&Cordon{Selection: host, Reason: "kernel"}, Committed)
	old := w.rewound()
	w.must(&Cordon{Selection: host, Reason: "kernel", Undo: true}, Committed)
	w.must(&Cordon{Selection: host, Reason: "power"}, Committed)
	old.reconcile(someBase, w.find())
	if old.must(&Cordon{Selection: host, Reason: "kernel", Undo: true}, Committed); !old.host(0).Cordoned {
		t.Error("the host is in service")
	}
}

func TestAProgramThatWasOffAtARestoreCanDialAgain(t *testing.T) {
	w := newWorld(t, 0)
	register := &RegisterHost{Name: name(0), Rack: "jobs", Locator: locator(0), Kinds: []string{wire.ProgramKind}}
	register.Previous = w.must(register, Committed).Incarnation
	w.must(&SwitchOff{Host: name(0)}, Committed)
	old := w.rewound()
	old.reconcile(someBase, w.find())
	old.must(register, Committed)
	old.must(&Create{Groups: []Group{{Kind: wire.ProgramKind, Count: 1, Host: name(0)}}}, Committed)
}

func TestStatingAnUncountedHostOffSparesTasksThatAStaleRouterHadThere(t *testing.T) {
	for _, current := range []bool{true, false} {
		w := newWorld(t, 1)
		id := w.createOn(0, 1)
		old, f := w.rewound(), w.without(0)
		f.Current = current
		old.reconcile(someBase, f)
		old = &world{Machine: restore(t, snapshot(t, old.Machine)), t: t, requests: 1 << 21}
		if old.must(&SwitchOff{Host: name(0)}, Committed); old.task(id).Locator != 0 || (old.task(id).Epoch > 1) != current {
			t.Errorf("the routers were current: %v, and the task is %+v", current, old.task(id))
		}
	}
}

func TestHostsNumbersFromAnotherCensusNameNobody(t *testing.T) {
	w := newWorld(t, 1)
	first := w.rewound()
	w.register(2)
	w.register(1)
	second := w.rewound()
	first.reconcile(someBase, w.find()) // which numbers them by address
	second.reconcile(2*someBase, first.without(2))
	if got := second.HostAt(locator(2)).Name; got != name(2) {
		t.Errorf("the silent host is taken for %s", got)
	}
	third := w.rewound()
	first.register(2)
	third.reconcile(2*someBase, first.without(2))
	if got := third.HostAt(locator(2)).Name; got != locator(2).String() {
		t.Errorf("after a reboot it is taken for %s", got)
	}
}

func TestGivingAHostUpFencesItsCopyButNotALaterLife(t *testing.T) {
	for _, duringCensus := range []bool{true, false} {
		w := newWorld(t, 1)
		id := w.createOn(0, 1)
		old, f := w.rewound(), w.without(0)
		if f.Current = true; duringCensus {
			f.Uncounted, f.Silent = nil, []addr.Locator{locator(0)}
		}
		w.register(1)
		w.must(&SwitchOff{Host: name(0)}, Committed)
		w.must(&Restart{Task: Ref{ID: id}, Host: name(1)}, Committed)
		old.reconcile(someBase, f)
		old.must(&SwitchOff{Host: name(0)}, Committed)
		lost := old.task(id)
		old.as(Key{}, &FindHost{Locator: locator(1), Incarnation: w.host(1).Incarnation})
		if old.recount(w, 1); lost.Epoch <= 1 || old.task(id).Locator != locator(1) {
			t.Errorf("the task was %+v, and is %+v", lost, old.task(id))
		}
	}
}

func TestALateHostOfAnotherIncarnationIsNotTheBackupsMachine(t *testing.T) {
	w := newWorld(t, 1)
	on := func(machine string, at int) *RegisterHost {
		return &RegisterHost{Name: name(0), Locator: locator(at), Kinds: []string{kind}, Previous: w.host(0).Incarnation, Machine: machine}
	}
	w.must(on("old", 0), Committed)
	backup, stale := w.rewound(), w.without(0)
	w.must(on("new", 0), Committed)
	w.createOn(0, 1)
	for _, f := range []*census.Findings{w.without(0), stale} {
		old := backup.rewound()
		old.reconcile(someBase, f)
		if old.recount(w, 0); len(on("old", 5).InTheWay(old.Machine)) > 0 {
			t.Error("the old machine may take the name")
		}
	}
}

func TestATaskIsUnaccountedOnlyForAMachineThatMayYetClaimIt(t *testing.T) {
	w := newWorld(t, 1)
	moved, stays := w.createOn(0, 1), w.createOn(0, 1)
	old := w.rewound()
	w.register(1)
	w.say(1, w.begin(moved, 1), wire.Running)
	created, f := w.createOn(1, 1), w.find()
	f.Router = nil
	delete(f.Hosts, locator(1))
	old.reconcile(someBase, f)
	expect := func(host int, id addr.ID, want bool) {
		t.Helper()
		if got := old.MayClaim(locator(host).AddrPort().Addr(), id); got != want {
			t.Errorf("host %d may claim %+v: %v", host, old.task(id), got)
		}
	}
	for _, id := range []addr.ID{moved, created, stays} {
		expect(0, id, false)
		expect(1, id, id != stays)
	}
	old.as(Key{}, &FindHost{Locator: locator(1), Incarnation: w.host(1).Incarnation})
	expect(1, created, true)
	old.recount(w, 1)
	expect(1, created+1, false)
}

func TestAHostThatTwoCensusesMissedCanBeFound(t *testing.T) {
	for _, withRouter := range []bool{true, false} {
		w := newWorld(t, 2)
		moved, deleted := w.createOn(0, 1), w.createOn(0, 1)
		w.must(&Delete{[]Ref{{ID: deleted}}}, Committed)
		w.must(&SwitchOff{Host: name(1)}, Committed)
		last, f := w.rewound(), w.find()
		w.register(1)
		w.register(2)
		w.say(1, w.begin(moved, 1), wire.Running)
		created := w.createOn(1, 1)
		f.Hosts[locator(0)].Copies, f.Silent = nil, []addr.Locator{locator(2)}
		last.reconcile(someBase, f)
		for i := range uint64(3) {
			next, f := last.rewound(), last.find()
			if !withRouter {
				f.Router = nil
			}
			next.reconcile((i+2)*someBase, f)
			last = &world{Machine: restore(t, snapshot(t, next.Machine)), t: t, requests: 1 << 21}
		}
		if ghost := last.host(1).Fenced; ghost.Incarnation >= w.host(1).Incarnation || last.Feed().MissedHost(locator(2), w.host(2).Incarnation) {
			t.Fatalf("%+v is fenced, or the host that was given up is not", ghost)
		}
		if o := last.as(Key{}, &FindHost{Locator: locator(1), Incarnation: w.host(1).Incarnation}); o.Status != Committed {
			t.Fatal("the host counts as given up")
		}
		last.recount(w, 1)
		if got := last.TasksOn(last.host(1)); !slices.Equal(got, []addr.ID{moved, created}) || last.Feed().Table().Missing(deleted) {
			t.Errorf("the host has %v, or a deleted task may come back", got)
		}
	}
}

func TestASecondCensusFencesAHostThatRegisteredAfterTheFirstAndWasStatedOff(t *testing.T) {
	w := newWorld(t, 1)
	first, f := w.rewound(), w.find()
	w.register(1)
	first.reconcile(someBase, f)
	first.register(1)
	first.must(&SwitchOff{Host: name(1)}, Committed)
	second := first.rewound()
	if second.reconcile(2*someBase, first.find()); second.host(1).Fenced.Incarnation < first.host(1).Incarnation {
		t.Errorf("the incarnation that was stated off is not fenced: %+v", second.host(1))
	}
}

func TestACensusKeepsAHostThatAnswersThoughTheLastOneMissedIt(t *testing.T) {
	for _, router := range []string{"none", "as old as the backup", "current"} {
		w := newWorld(t, 1)
		first, f := w.rewound(), w.find()
		w.register(1)
		id := w.createOn(1, 1)
		first.reconcile(someBase, f)
		second := first.rewound()
		if router == "current" {
			first.as(Key{}, &FindHost{Locator: locator(1), Incarnation: w.host(1).Incarnation})
			first.recount(w, 1)
		}
		if f = first.find(); router == "none" {
			f.Router = nil
		}
		f.Hosts[locator(1)] = w.find().Hosts[locator(1)]
		if second.reconcile(2*someBase, f); second.task(id).Locator != locator(1) {
			t.Errorf("with a router that is %s, the task is %+v", router, second.task(id))
		}
	}
}

func TestOnlyAClockThatIsFarBehindScattersIdentifiers(t *testing.T) {
	w := newWorld(t, 1)
	first, second := w.rewound(), w.rewound()
	first.reconcile(someBase, w.find())
	first.createOn(0, 1)
	f := first.find()
	f.Luck = idScatter - 1
	second.reconcile(someBase+10e6, f)
	if leap := second.Feed().Table().Last() - first.Feed().Table().Last(); leap > 2*idLeap {
		t.Errorf("identifiers leap by %d", leap)
	}
}

func TestALateHostThatIsAheadOfTheCensusBringsAnother(t *testing.T) {
	w := newWorld(t, 2)
	ahead, old, f := w.rewound(), w.rewound(), w.without(0)
	ahead.reconcile(2*someBase, w.find())
	id := ahead.createOn(0, 1)
	old.reconcile(someBase, f)
	if old.recount(ahead, 0); old.History() != Rewound {
		t.Fatalf("the store goes on, and orders %+v", old.orders(0))
	}
	f = old.find()
	f.Hosts[locator(0)] = ahead.find().Hosts[locator(0)]
	if old.reconcile(someBase+1e6, f); old.task(id).Locator != locator(0) {
		t.Errorf("the task is %+v", old.task(id))
	}
}

func TestAHostIsNotFoundIntoARecordThatADrainHasAsEmpty(t *testing.T) {
	w := newWorld(t, 1)
	old, f := w.rewound(), w.find()
	w.register(1)
	w.createOn(1, 1)
	f.Router.Cordoned = []addr.Locator{locator(1)} // so the census keeps a record under that address
	old.reconcile(someBase, f)
	kept := old.HostNamed(locator(1).String())
	old.must(&StartDrain{Selection: Selection{Hosts: []string{kept.Name}}}, Open)
	drain, find := old.lastKey(), &FindHost{Locator: locator(1), Incarnation: w.host(1).Incarnation}
	if old.as(Key{}, find).Status == Committed {
		old.recount(w, 1)
	}
	old.as(Key{}, &Safe{Drain: drain, Host: kept.ID})
	old.as(Key{}, find)
	if old.recount(w, 1); kept.Safe || kept.Tasks() != 1 {
		t.Errorf("the host is %+v", kept)
	}
}

func TestADrainedRackStaysCordonedThoughItsSilentHostsHaveRebooted(t *testing.T) {
	w := newWorld(t, 1)
	old, rack := w.rewound(), w.host(0).Rack
	w.register(0)
	w.must(&Cordon{Selection: Selection{Rack: rack}}, Committed)
	old.reconcile(someBase, w.without(0))
	old.must(&RegisterHost{Name: name(5), Rack: rack, Locator: locator(5), Kinds: []string{kind}}, Committed)
	if !old.host(5).Cordoned {
		t.Error("a newcomer to the rack takes tasks")
	}
}

func TestASilentHostThatMayHaveLeftADrainedRackDoesNotReopenIt(t *testing.T) {
	w := newWorld(t, 1)
	rack := w.host(0).Rack
	join := func(w *world, i int, rack string, previous uint64) {
		w.must(&RegisterHost{Name: name(i), Rack: rack, Locator: locator(i), Kinds: []string{kind}, Previous: previous}, Committed)
	}
	join(w, 1, rack, 0)
	old := w.rewound()
	join(w, 0, "elsewhere", w.host(0).Incarnation)
	w.createOn(0, 1)
	w.must(&Cordon{Selection: Selection{Rack: rack}}, Committed)
	old.reconcile(someBase, w.without(0))
	if join(old, 5, rack, 0); !old.host(5).Cordoned {
		t.Error("a newcomer to the rack takes tasks")
	}
}

func TestALateHostsTasksAreOfferedToItsRacksDrain(t *testing.T) {
	w := newWorld(t, 1)
	w.register(2)
	w.createOn(0, 1)
	old, f := w.rewound(), w.find()
	w.register(1)
	id := w.createOn(1, 1)
	old.reconcile(someBase, f)
	old.must(&StartDrain{Selection: Selection{Rack: "r0"}}, Open)
	old.as(Key{}, &FindHost{Locator: locator(1), Incarnation: w.host(1).Incarnation})
	var e Effects
	old.Track(&e)
	if old.recount(w, 1); len(e.Replans) != 1 || !slices.Equal(e.Replans[0].Tasks, []addr.ID{id}) {
		t.Errorf("the leader is told of %+v", e.Replans)
	}
}
