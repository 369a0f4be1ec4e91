package state

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

const someBase = 1_800_000_000_000_000

// find takes the census that a world's hosts, and a router that has kept up with it, would answer.
func (w *world) find() *census.Findings {
	f := &census.Findings{Current: true, Store: w.StoreID(), Router: census.RouterOf(w.Feed()), Hosts: make(map[addr.Locator]*census.Host)}
	for _, h := range w.Hosts() {
		if h.Off {
			continue
		}
		found := &census.Host{Highest: f.Router.Highest, Name: h.Name, Rack: h.Rack, Kinds: h.Kinds, Incarnation: h.Incarnation}
		for _, id := range w.TasksOn(h) {
			t := w.task(id)
			found.Copies = append(found.Copies, census.Copy{ID: id, Version: t.Version, Epoch: t.Epoch, Kind: w.Kind(id), Stage: census.Running})
		}
		f.Hosts[h.Locator] = found
	}
	return f
}

// rewound returns a world that has only what this one has now.
func (w *world) rewound() *world {
	old := &world{Machine: restore(w.t, snapshot(w.t, w.Machine)), t: w.t, requests: 1 << 20}
	old.Rewind()
	return old
}

func (w *world) stage(base uint64, f *census.Findings) *Reconcile {
	w.as(Key{}, &BeginCensus{Base: base})
	op := &Reconcile{Base: base}
	dated := *f
	dated.Clock, dated.Rules = cmp.Or(f.Clock, base), census.LatestRules
	encoded := dated.Append(nil)
	for piece := range slices.Chunk(encoded, min(len(encoded)/2+1, 4<<20)) {
		w.as(Key{}, &StageFindings{Base: base, Piece: op.Pieces, Bytes: string(piece)})
		op.Pieces++
	}
	return op
}

func (w *world) reconcile(base uint64, f *census.Findings) {
	w.t.Helper()
	op := w.stage(base, f)
	follower := &world{Machine: restore(w.t, snapshot(w.t, w.Machine)), t: w.t} // one that joined in mid-census
	if o := w.as(Key{}, op); o.Status != Committed {
		w.t.Fatalf("reconcile: %+v", o)
	}
	if follower.as(Key{}, op); follower.Digest() != w.Digest() || restore(w.t, snapshot(w.t, w.Machine)).Digest() != w.Digest() {
		w.t.Fatalf("the digests differ")
	}
}

func TestReconcileFindsWhatHappenedSince(t *testing.T) {
	w := newWorld(t, 4)
	first := w.createOn(0, 5)
	stays, moves, deleted, restarted, open := first, first+1, first+2, first+3, first+4
	lost := w.createOn(3, 1)
	w.begin(open, 1)
	w.must(&StartDrain{Selection: Selection{Hosts: []string{name(0)}}}, Open)
	old := w.rewound()
	if o := old.do(&Delete{[]Ref{{ID: stays}}}); o.Reason != Overloaded {
		t.Fatalf("a rewound machine answers %+v", o)
	}

	w.register(4)
	w.say(4, w.begin(moves, 4), wire.Running)
	w.must(&Delete{[]Ref{{ID: deleted}}}, Committed)
	w.as(Key{}, &Failed{Host: w.host(0).ID, Incarnation: w.host(0).Incarnation, Task: restarted, Epoch: 1})
	w.must(&Restart{Task: Ref{ID: restarted}, Host: name(2)}, Committed)
	created, createdAndLost := w.createOn(4, 1), w.createOn(3, 1)
	ghost := w.find().Hosts[locator(3)]
	w.must(&SwitchOff{Host: name(3)}, Committed)
	w.register(1)
	f := w.find()
	f.Hosts[locator(3)] = ghost // it was only cut off
	old.reconcile(someBase, f)

	for _, id := range []addr.ID{stays, moves, restarted, open, created} {
		if got, want := old.task(id), w.task(id); got.Locator != want.Locator || got.Epoch != want.Epoch || got.Version <= w.Feed().Revision() || old.Kind(id) != kind {
			t.Errorf("found %+v, and the truth is %+v", got, want)
		}
	}
	for id, kind := range map[addr.ID]string{lost: kind, createdAndLost: UnknownKind} {
		if got := old.task(id); got.Locator != 0 || got.Epoch != w.task(id).Epoch || old.recovery.leastEpoch <= got.Epoch || old.Kind(id) != kind {
			t.Errorf("a lost task is %+v of kind %q", got, old.Kind(id))
		}
	}
	if _, status := old.Feed().Table().Get(deleted); status != table.Deleted {
		t.Error("a deleted task is back")
	}
	if want := (Counts{Tasks: 7, LostTasks: 2, Hosts: 5, CordonedHosts: 1, OffHosts: 1}); old.Counts() != want {
		t.Errorf("the counts are %+v, want %+v", old.Counts(), want)
	}
	if h := old.host(3); h.Fenced.Incarnation < ghost.Incarnation || old.host(1).Incarnation != w.host(1).Incarnation {
		t.Errorf("the ghost is %+v, and the host that restarted %+v", h.Fenced, old.host(1))
	}
	if orders := old.orders(4); len(orders) != 1 || orders[0].Op != wire.OpRebase || old.host(4).Acked != someBase {
		t.Errorf("the new host's orders are %+v", orders)
	}
	old.as(Key{}, &Failed{Host: old.host(0).ID, Incarnation: old.host(0).Incarnation, Task: stays, Epoch: 1})
	if old.task(stays).Epoch <= epochLeap || old.createOn(4, 1) <= createdAndLost {
		t.Errorf("an epoch or an identifier may be issued twice: %+v", old.task(stays))
	}
}

func TestCountersRiseWhetherTheClockOrTheWitnessesFail(t *testing.T) {
	w := newWorld(t, 1)
	id := w.createOn(0, 1)
	first, second, third := w.rewound(), w.rewound(), w.rewound()
	first.reconcile(someBase, w.find())
	first.createOn(0, 1)

	second.reconcile(1, first.find())                    // its clock says 1970
	third.reconcile(someBase+3600e6, &census.Findings{}) // an hour later, and nobody answers
	for _, later := range []*world{second, third} {
		if later.task(id).Version <= first.Feed().Revision() || later.recovery.leastEpoch <= first.recovery.leastEpoch {
			t.Errorf("%+v and epoch %d follow revision %d and epoch %d", later.task(id), later.recovery.leastEpoch, first.Revision(), first.recovery.leastEpoch)
		}
	}
	third.register(0)
	third.must(&Cordon{Selection: Selection{Rack: "r0"}, Undo: true, All: true}, Committed)
	if min(second.createOn(0, 1), third.createOn(0, 1)) <= first.Feed().Table().Last() {
		t.Error("an identifier was issued twice")
	}
}

func TestOnlyThePresentCensusTakesEffect(t *testing.T) {
	w := newWorld(t, 1)
	if o := w.as(Key{}, &BeginCensus{Base: someBase}); o.Status != Refused || w.Rewound() {
		t.Fatal("a whole machine began a census")
	}
	if w.as(Key{}, &Doubt{Seen: w.Feed().Revision()}); w.Rewound() {
		t.Fatal("a revision that the machine has made it doubt")
	}
	if w.as(Key{}, &Doubt{Seen: w.Feed().Revision() + 1}); w.History() != Doubted {
		t.Fatal("a revision that the machine lacks left it whole")
	}
	op := w.stage(someBase, w.find())
	w.as(Key{}, &BeginCensus{Base: someBase + 1})
	w.as(Key{}, &StageFindings{Base: someBase + 1, Bytes: "nonsense"})
	for _, op := range []Op{op, &BeginCensus{Base: someBase}, &Reconcile{Base: someBase + 1, Pieces: 1}} {
		if o := w.as(Key{}, op); o.Status != Refused || !w.Rewound() {
			t.Errorf("%+v ended as %+v", op, o)
		}
	}
}

func TestRetire(t *testing.T) {
	w := newWorld(t, 4)
	task := w.createOn(0, 1)
	move := w.begin(task, 2)
	for _, busy := range []string{"r0", "r1"} { // a source and a target
		w.must(&Retire{Selection{Rack: busy}}, Refused)
	}
	w.say(2, move, wire.Running)
	w.must(&Retire{Selection{Rack: "r0"}}, Committed)
	w.must(&Retire{Selection{Hosts: []string{name(0)}}}, Refused)
	if got := restore(t, snapshot(t, w.Machine)); got.Digest() != w.Digest() || got.Counts() != (Counts{Tasks: 1, Hosts: 2}) || got.Rack("r0") != nil {
		t.Errorf("after retiring a rack: %+v", got.Counts())
	}
	w.register(0)
	w.createOn(0, 1)
}

func BenchmarkReconcile(b *testing.B) {
	w := fleet(b)
	f := w.find()
	var held time.Duration
	for b.Loop() {
		b.StopTimer()
		old := w.rewound()
		last := entry(b, 0, Key{}, old.stage(someBase, f))
		b.StartTimer()
		began := time.Now()
		work := old.Prepare(last)
		held += time.Since(began)
		work()
		began = time.Now()
		if o := old.Apply(0, last).([]Outcome)[0]; o.Status != Committed {
			b.Fatal(o)
		}
		held += time.Since(began)
	}
	b.ReportMetric(held.Seconds()*1e3/float64(b.N), "ms-on-thread")
	b.ReportMetric(float64(len(f.Append(nil)))/(1<<20), "MiB")
}

func TestAPreparedCensusEndsAsAnyOtherAndLeavesApplyNoWork(t *testing.T) {
	w := newWorld(t, 4)
	w.createOn(0, 5000)
	w.must(&StartDrain{Selection: Selection{Hosts: []string{name(3)}}}, Open)
	w.must(&Cordon{Selection: Selection{Rack: "r1"}, Reason: "work"}, Committed)
	plain := w.rewound()
	for plain.Clock() < Retention { // so that the last entry expires outcomes
		plain.Apply(0, NewBatch(maxElapsed))
	}
	last := entry(t, maxElapsed, Key{}, plain.stage(someBase, w.find()))
	m := restore(t, snapshot(t, plain.Machine))
	before, work := snapshot(t, m), m.Prepare(last)
	if work(); !bytes.Equal(snapshot(t, m), before) || m.Prepare(last) != nil {
		t.Fatal("preparing changed the state, or never ends")
	}
	table := m.prepared.made.Load().Feed().Table()
	got, want := m.Apply(0, last).([]Outcome), plain.Apply(0, last).([]Outcome)
	if !reflect.DeepEqual(got, want) || !bytes.Equal(snapshot(t, m), snapshot(t, plain.Machine)) || m.Digest() != plain.Digest() || m.Rewound() {
		t.Errorf("the states differ, or the outcomes: %+v and %+v", got, want)
	}
	if m.Feed().Table() != table {
		t.Error("the table was built again")
	}
}

func TestATaskWhoseKindWasLostCanRunAgain(t *testing.T) {
	w := newWorld(t, 2)
	w.createOn(0, 1)
	old := w.rewound()
	lost := w.createOn(1, 3) + 1
	w.must(&SwitchOff{Host: name(1)}, Committed)
	old.reconcile(someBase, w.find())
	old.must(&Restart{Task: Ref{ID: lost}}, Refused)
	old.must(&Restart{Task: Ref{ID: lost}, Kind: kind}, Committed)
	m := restore(t, snapshot(t, old.Machine))
	if orders := old.orders(0); m.Digest() != old.Digest() || string(orders[len(orders)-1].Kind) != kind ||
		m.Kind(lost-1) != UnknownKind || m.Kind(lost) != kind || m.Kind(lost+1) != UnknownKind {
		t.Errorf("the kinds are %+v, and the orders %+v", m.kinds.runs, orders)
	}
	old.must(&SwitchOff{Host: name(0)}, Committed)
	if o := old.must(&Restart{Task: Ref{ID: lost}, Kind: "other"}, Refused); o.Reason != WrongState {
		t.Errorf("a change of a known kind ends as %+v", o)
	}
}

func TestARestoreReopensNoCordonedHost(t *testing.T) {
	for _, routerRestarted := range []bool{false, true} {
		w := newWorld(t, 6)
		w.createOn(2, 1)
		w.createOn(3, 1)
		old := w.rewound()
		w.must(&StartDrain{Selection: Selection{Rack: "r0"}}, Open)
		w.must(&Cordon{Selection: Selection{Hosts: []string{name(2), name(4)}}}, Committed)
		w.must(&Cordon{Selection: Selection{Hosts: []string{name(4)}}, Undo: true}, Committed)
		f, want := w.find(), []bool{true, true, true, false, false, false, true}
		if routerRestarted {
			saved, err := feed.DecodeSnapshot(w.Feed().AppendSnapshot(nil))
			if err != nil {
				t.Fatal(err)
			}
			f.Router = census.RouterOf(saved)
		}
		old.reconcile(someBase, f)
		old.must(&RegisterHost{Name: name(6), Rack: "r0", Locator: locator(6)}, Committed)
		for i, cordoned := range want {
			if old.host(i).Cordoned != cordoned {
				t.Errorf("after a restart of the router: %v, host %d is cordoned: %v", routerRestarted, i, !cordoned)
			}
		}
	}
}

func TestARouterThatNoHostHasOutrunMayStillHaveMissedACordon(t *testing.T) {
	w := newWorld(t, 1)
	old, f := w.rewound(), w.find()
	w.must(&Cordon{Selection: Selection{Hosts: []string{name(0)}}}, Committed)
	f.Current = false
	if old.reconcile(someBase, f); !old.host(0).Cordoned {
		t.Error("the host is in service")
	}
}

func TestAHostThatTheBackupLacksIsCountedLate(t *testing.T) {
	w := newWorld(t, 1)
	old := w.rewound()
	w.register(2)
	first := w.createOn(2, 3)
	f := w.find()
	account := f.Hosts[locator(2)]
	delete(f.Hosts, locator(2))
	f.Uncounted = hearsay(w.Feed(), []addr.Locator{locator(2)}).Uncounted
	old.reconcile(someBase, f)
	old.must(&Begin{Task: Ref{ID: first}}, Refused)
	// It may stand in any rack, so none can be called safe.
	if got := old.must(&StartDrain{Selection: Selection{Rack: old.host(0).Rack}}, Refused); got.Reason != WrongState {
		t.Errorf("a rack's drain gave %+v", got)
	}

	account.Copies[1].Stage = census.Released
	old.as(Key{}, &Recount{Host: old.HostAt(locator(2)).ID, Base: someBase, Account: string(account.Append(nil))})
	h, orders := old.host(2), old.orders(2)
	if !slices.Equal(old.TasksOn(h), []addr.ID{first, first + 2}) || h.Rack != "r1" || h.Incarnation != w.host(2).Incarnation ||
		old.Kind(first) != kind || old.Kind(first+2) != kind || len(orders) != 2 || orders[0].Op != wire.OpDrop || orders[1].Op != wire.OpRebase {
		t.Errorf("the host is %+v, with orders %+v", h, orders)
	}
	if checkInvariants(t, old.Machine); restore(t, snapshot(t, old.Machine)).Digest() != old.Digest() {
		t.Error("the digest does not survive a snapshot")
	}
	old.begin(first, 0)
}

func TestAfterARestoreAnyEmptyHostIsCordonedIfNoRouterIsCurrent(t *testing.T) {
	for _, answers := range []bool{true, false} {
		w := newWorld(t, 6)
		w.createOn(2, 1)
		w.createOn(3, 1)
		old, behind := w.rewound(), census.RouterOf(w.Feed().Clone())
		w.must(&StartDrain{Selection: Selection{Rack: "r0"}}, Open)
		w.must(&Cordon{Selection: Selection{Hosts: []string{name(2), name(4)}}}, Committed)
		w.must(&Cordon{Selection: Selection{Hosts: []string{name(4)}}, Undo: true}, Committed)
		f := w.find()
		if f.Router = nil; answers {
			f.Router = behind
		}
		old.reconcile(someBase, f)
		old.must(&RegisterHost{Name: name(6), Rack: "r0", Locator: locator(6)}, Committed)
		for i, cordoned := range []bool{true, true, false, false, true, true, true} {
			if old.host(i).Cordoned != cordoned || slices.Contains(old.Feed().Cordoned(), locator(i)) != cordoned {
				t.Errorf("with a router that answers: %v, host %d is %+v, and routers are told of %v", answers, i, old.host(i), old.Feed().Cordoned())
			}
		}
	}
}

func TestAnEntryThatNeverCommittedOverrulesNobodyAfterAVouch(t *testing.T) {
	for _, withRouter := range []bool{true, false} {
		w := newWorld(t, 2)
		moved, kept := w.createOn(0, 1), w.createOn(1, 1)
		old := &world{Machine: restore(t, snapshot(t, w.Machine)), t: t, requests: 1 << 20}
		rewind, mine := old.Mark(), KeyOf("mine")
		old.as(mine, &Create{Groups: []Group{{Kind: kind, Count: 100, Host: name(1)}}})
		old.must(&SwitchOff{Host: name(0)}, Committed)
		old.must(&Delete{[]Ref{{ID: kept}}}, Committed)
		rewind()

		w.say(1, w.begin(moved, 1), wire.Running)
		w.register(2)
		theirs, f := w.createOn(2, 1), w.find()
		if !withRouter {
			f.Router = nil
		}
		old.reconcile(someBase, f)
		for _, id := range []addr.ID{moved, kept, theirs} {
			if got, want := old.task(id), w.task(id); got.Locator != want.Locator || got.Epoch != want.Epoch {
				t.Errorf("found %+v, and the truth is %+v", got, want)
			}
		}
		if o, _ := old.Outcome(mine); o.Status != Unknown || old.Counts().OffHosts > 0 {
			t.Errorf("the creation is remembered as %+v, among %+v", o, old.Counts())
		}
	}
}

func TestWhatAVouchedLogMayHaveConfirmedIsKept(t *testing.T) {
	w := newWorld(t, 2)
	deleted, behind := w.createOn(0, 1), w.find().Router
	rewind := w.Mark()
	created := w.createOn(1, 1)
	w.must(&Delete{[]Ref{{ID: deleted}}}, Committed)
	f := w.find()
	f.Router, f.Hosts[locator(1)].Copies = behind, nil
	rewind()
	w.reconcile(someBase, f)
	if _, status := w.Feed().Table().Get(created); status != table.Present || w.Counts().Tasks != 1 {
		t.Errorf("the new task has status %d, among %+v", status, w.Counts())
	}
}

func TestARequestFromBeforeACensusIsNeverDecidedAgain(t *testing.T) {
	w := newWorld(t, 1)
	before, old := Command{}.Dated(w.Date()), w.rewound()
	old.reconcile(someBase, w.find())
	if after := (Command{}).Dated(old.Date()); !old.MayHaveForgotten(before) || old.MayHaveForgotten(after) {
		t.Errorf("the dates %+v and %+v are misjudged", before.date, after.date)
	}
}

// withoutItsWord returns a restored world in which host 1 has a task and is uncounted. The backup lacks it, or has it as off.
func withoutItsWord(t *testing.T, wasOff bool) (old *world, account *census.Host) {
	w := newWorld(t, 1)
	if wasOff {
		w.register(1)
		w.must(&SwitchOff{Host: name(1)}, Committed)
	}
	old = w.rewound()
	w.register(1)
	w.createOn(1, 1)
	f := w.find()
	account, f.Uncounted = f.Hosts[locator(1)], hearsay(w.Feed(), []addr.Locator{locator(1)}).Uncounted
	delete(f.Hosts, locator(1))
	old.reconcile(someBase, f)
	return old, account
}

func TestAHostThatWasOffAtTheBackupGetsItsNameBack(t *testing.T) {
	old, account := withoutItsWord(t, true)
	old.must(&StartDrain{Selection: Selection{Hosts: []string{name(1)}}}, Refused)
	old.as(Key{}, &Recount{Host: old.HostAt(locator(1)).ID, Base: someBase, Account: string(account.Append(nil))})
	if h := old.host(1); h.Off || h.Tasks() != 1 || old.Counts().Hosts != 2 || restore(t, snapshot(t, old.Machine)).Digest() != old.Digest() {
		t.Errorf("the host is %+v, among %+v", h, old.Counts())
	}
}

func TestAnUncountedHostThatRebootsCanRegister(t *testing.T) {
	for _, wasOff := range []bool{false, true} {
		old, _ := withoutItsWord(t, wasOff)
		old.register(1)
		if n := old.Counts(); n.Hosts != 2 || n.OffHosts != 0 || n.LostTasks != 1 || len(old.Uncounted()) > 0 || restore(t, snapshot(t, old.Machine)).Digest() != old.Digest() {
			t.Errorf("the counts are %+v", n)
		}
	}
}

func TestAStoreThatNoNodeAnsweredFencesNobody(t *testing.T) {
	w := newWorld(t, 1)
	w.must(&SetRouter{Locator: 9}, Committed)
	old := w.rewound()
	old.reconcile(someBase, &census.Findings{Silent: []addr.Locator{locator(0)}, Unclaimed: true})
	if old.host(0).Fenced != (FencedIncarnation{}) || old.HasRouters() || old.StoreID() == w.StoreID() || old.StoreID() == 0 {
		t.Errorf("the host is %+v, and the store's id went from %d to %d", old.host(0), w.StoreID(), old.StoreID())
	}
}

func TestARackWhoseHostsAreAllOffTakesNewcomersAfterARestore(t *testing.T) {
	w := newWorld(t, 1)
	w.must(&SwitchOff{Host: name(0)}, Committed)
	first, old := w.rewound(), w.rewound()
	first.reconcile(someBase, w.find())
	old.reconcile(2*someBase, first.find()) // the same backup, restored again
	if old.register(1); !old.host(0).Cordoned || old.host(1).Cordoned {
		t.Errorf("the hosts are %+v and %+v", old.host(0), old.host(1))
	}
}

func TestNoRackIsDrainedWhileASilentHostMayHaveMovedIntoIt(t *testing.T) {
	w := newWorld(t, 3)
	old := w.rewound()
	w.must(&RegisterHost{Name: name(0), Rack: "r1", Locator: locator(0), Kinds: []string{kind}, Previous: w.host(0).Incarnation}, Committed)
	w.createOn(0, 1)
	f := w.find()
	f.Uncounted = hearsay(w.Feed(), []addr.Locator{locator(0)}).Uncounted
	delete(f.Hosts, locator(0))
	old.reconcile(someBase, f)
	old.must(&StartDrain{Selection: Selection{Rack: "r1"}}, Refused)
}

// Two replicas of an old store differ in where their queue of outcomes starts, if one has been through a snapshot.
func TestReplicasOfAnOldStoreStayEqualThroughAVouch(t *testing.T) {
	for seed := range uint64(40) {
		rng, w := rand.New(rand.NewPCG(seed, 0)), &world{Machine: New(0), t: t}
		play := func(steps int) {
			for range steps {
				w.Apply(0, randomEntry(t, w.Machine, rng.IntN))
				w.Apply(0, NewBatch(Retention/100))
			}
		}
		play(200)
		f, rewind := w.find(), w.Mark()
		f.Router = census.RouterOf(w.Feed().Clone()) // which the next entries leave alone
		play(rng.IntN(5))
		if rewind(); w.records.first == 0 {
			t.Fatalf("seed %d: no outcome has expired", seed)
		}
		w.reconcile(someBase, f)
	}
}

func TestADrainedHostThatIsOffStaysCordonedThoughTheBackupLacksIt(t *testing.T) {
	w := newWorld(t, 1)
	old := w.rewound()
	w.register(2)
	w.must(&Cordon{Selection: Selection{Hosts: []string{name(0), name(2)}}}, Committed)
	w.must(&SwitchOff{Host: name(0)}, Committed)
	w.must(&SwitchOff{Host: name(2)}, Committed)
	old.reconcile(someBase, w.find())
	old.register(2)
	old.register(1) // a newcomer to the rack that is all cordoned and off
	if n := old.Counts(); !old.host(2).Cordoned || !old.host(1).Cordoned || n.Hosts != 3 || restore(t, snapshot(t, old.Machine)).Digest() != old.Digest() {
		t.Errorf("the hosts are %+v and %+v, among %+v", old.host(2), old.host(1), n)
	}
}

func TestALostTaskDoesNotTakeItsKindFromAnEntryThatNeverCommitted(t *testing.T) {
	w := newWorld(t, 2)
	sure := w.createOn(1, 1)
	old := &world{Machine: restore(t, snapshot(t, w.Machine)), t: t, requests: 1 << 20}
	rewind := old.Mark()
	old.createOn(0, 1)
	rewind()
	theirs := w.createOn(1, 1)
	w.must(&SwitchOff{Host: name(1)}, Committed)
	if old.reconcile(someBase, w.find()); old.Kind(sure) != kind || old.Kind(theirs) != UnknownKind {
		t.Errorf("the kinds are %q and %q", old.Kind(sure), old.Kind(theirs))
	}
}
