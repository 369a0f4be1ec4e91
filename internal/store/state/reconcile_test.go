package state

import (
	"slices"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/census"
	"perch.example/perch/internal/table"
	"perch.example/perch/internal/wire"
)

const someBase = 1_800_000_000_000_000

// find takes the census that a world's hosts, and a router that has kept up with it, would answer.
func (w *world) find() *census.Findings {
	f := &census.Findings{Router: census.RouterOf(w.Feed()), Hosts: make(map[addr.Locator]*census.Host)}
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
	encoded := f.Append(nil)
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
		if got := old.task(id); got.Locator != 0 || got.Epoch <= w.task(id).Epoch || old.Kind(id) != kind {
			t.Errorf("a lost task is %+v of kind %q", got, old.Kind(id))
		}
	}
	if _, status := old.Feed().Table().Get(deleted); status != table.Deleted {
		t.Error("a deleted task is back")
	}
	if want := (Counts{Tasks: 7, LostTasks: 2, Hosts: 5, CordonedHosts: 1, OffHosts: 1}); old.Counts() != want {
		t.Errorf("the counts are %+v, want %+v", old.Counts(), want)
	}
	if h := old.host(3); h.Ghost.Incarnation < ghost.Incarnation || old.host(1).Incarnation != w.host(1).Incarnation {
		t.Errorf("the ghost is %+v, and the host that restarted %+v", h.Ghost, old.host(1))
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
	if second.createOn(0, 1) <= first.Feed().Table().Last() {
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
	for b.Loop() {
		b.StopTimer()
		old := w.rewound()
		op := old.stage(someBase, f)
		b.StartTimer()
		if o := old.as(Key{}, op); o.Status != Committed {
			b.Fatal(o)
		}
	}
	b.ReportMetric(float64(len(f.Append(nil)))/(1<<20), "MiB")
}
