package state

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

const firstTimeline addr.Revision = 1_800_000_000e6

// branch restores a copy of the state, onto the timeline that begins so many minutes after the first.
func (w *world) branch(minutes int) *world {
	restored := &world{Machine: restore(w.t, snapshot(w.t, w.Machine)), t: w.t, requests: w.requests}
	restored.Rewind()
	restored.must(&Branch{Timeline: firstTimeline + addr.Revision(minutes)*60e6}, Committed)
	return restored
}

// account returns what a host that has obeyed all its orders would say.
func (w *world) account(i int) *census.Host {
	h := w.host(i)
	a := &census.Host{Highest: census.Highest{Revision: w.feed.Revision()}, Name: h.Name, Rack: h.Rack, Kinds: h.Kinds, Incarnation: h.Incarnation}
	for _, id := range w.TasksOn(h) {
		a.Note(w.task(id))
		a.Copies = append(a.Copies, census.Copy{ID: id, Epoch: w.task(id).Epoch, Kind: w.Kind(id), Stage: census.Running})
	}
	return a
}

// rejoin gives an account in pages that cut copies short. After each, a snapshot must restore to the same state.
func (w *world) rejoin(at addr.Locator, a *census.Host) (o Outcome) {
	w.t.Helper()
	w.as(Key{}, &Seek{Locator: at, Incarnation: a.Incarnation})
	for b, offset := a.Append(nil), uint32(0); w.HostAt(at) != nil; _, offset = w.HostAt(at).AccountRead() {
		page := b[offset:min(int(offset)+4000, len(b))]
		o = w.as(Key{}, &Rejoin{Locator: at, Base: w.HostAt(at).Acked, Sum: 1, Offset: offset, Total: uint32(len(b)), Page: string(page)})
		if again := restore(w.t, snapshot(w.t, w.Machine)); again.Digest() != w.Digest() || again.Counts() != w.Counts() {
			w.t.Fatalf("%+v restores to %+v, or to another digest", w.Counts(), again.Counts())
		}
		if o.Status != Open || len(page) == 0 {
			break
		}
	}
	return o
}

func (w *world) expectOn(at addr.Locator, ids ...addr.ID) {
	w.t.Helper()
	for _, id := range ids {
		if t := w.task(id); t.Locator != at {
			w.t.Fatalf("want %+v at %v", t, at)
		}
	}
}

func TestASecondRestoreKeepsWhatTheTimelineBetweenCreatedAndRestarted(t *testing.T) {
	backup := newWorld(t, 2)
	restarted := backup.createOn(0, 1)
	middle := backup.branch(0)
	middle.rejoin(locator(1), backup.account(1))
	middle.must(&SwitchOff{Host: name(0)}, Committed)
	middle.must(&Reopen{}, Committed)
	middle.register(2)
	middle.must(&Restart{Task: Ref{ID: restarted}, Host: name(2)}, Committed)
	first, created := middle.createOn(1, 1023), middle.createOn(2, 1) // they fill one chunk of the table

	last := backup.branch(1)
	last.rejoin(locator(0), backup.account(0)) // this history never gave it up
	last.rejoin(locator(1), middle.account(1))
	last.must(&Reopen{}, Committed)
	for id := first; id < created; id++ {
		last.must(&Delete{Tasks: []Ref{{ID: id}}}, Committed)
	}
	last.must(&SwitchOff{Host: name(0)}, Committed) // which fences its own copy, and no later one
	last = last.branch(2)
	last.rejoin(locator(2), middle.account(2))
	if last.expectOn(locator(2), restarted, created); last.Counts().Tasks != 2 || last.Counts().Hosts != 3 {
		t.Errorf("found %+v", last.Counts())
	}
}

func TestAClosedStorePlacesNothingAndCallsNothingLostOrSafe(t *testing.T) {
	backup := newWorld(t, 2)
	empty := backup.account(0)
	ended := backup.createOn(0, 1)
	w := backup.branch(0)
	w.rejoin(locator(0), empty)
	w.must(&Reopen{}, Refused)
	w.rejoin(locator(1), backup.account(1))
	placements := []Op{&Create{Groups: []Group{{Kind: kind, Count: 1}}}, &Restart{Task: Ref{ID: ended}}, &StartDrain{Selection: Selection{Hosts: []string{name(1)}}}}
	for _, op := range placements {
		w.must(op, Refused)
	}
	if is, _, _ := w.Describe(w.task(ended)); is != TaskUnknown || w.Counts().LostTasks != 0 {
		t.Errorf("the task is in state %d, among %+v", is, w.Counts())
	}
	w.must(&RegisterHost{Name: "dialer", Locator: locator(9), Kinds: []string{wire.ProgramKind}}, Committed)
	w.must(&Create{Groups: []Group{{Kind: wire.ProgramKind, Count: 1, Host: "dialer"}}}, Committed)

	w.must(&Reopen{}, Committed)
	if changes, _ := w.Log().Read(nil, w.feed.Revision()-1, 1); changes[0].Kind != feed.TaskLost || w.Counts().CordonedHosts != 0 {
		t.Errorf("watchers are told %+v, and the counts are %+v", changes, w.Counts())
	}
	for i, op := range placements {
		w.must(op, []Status{Committed, Committed, Open}[i])
	}
}

func TestTheLaterOfTwoHostsKeepsTheirNameInEitherOrder(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		backup := newWorld(t, 1)
		id := backup.createOn(0, 1)
		backup.must(&Cordon{Selection: Selection{Hosts: []string{name(0)}}, Reason: "fan"}, Committed)
		later := backup.account(0)
		later.Revision, later.Epoch, later.Incarnation, later.Copies[0].Epoch = 99, 2, 99, 2
		w := backup.branch(0)
		for _, i := range order {
			w.rejoin(locator(i), []*census.Host{backup.account(0), later}[i])
		}
		fenced := w.HostAt(locator(0)) == nil && !w.Feed().MissedHost(locator(0), backup.host(0).Incarnation)
		if w.expectOn(locator(1), id); !fenced || w.host(0).Locator != locator(1) || !w.host(0).Cordoned || w.Counts().Hosts != 1 {
			t.Errorf("in order %v the host is %+v, and the earlier is fenced: %v", order, w.host(0), fenced)
		}
	}
}

func TestHostOffFencesNoOtherMachineAtThatAddress(t *testing.T) {
	backup := newWorld(t, 1)
	id := backup.createOn(0, 1)
	other := backup.account(0)
	other.Name, other.Revision, other.Incarnation = "other", 99, 99
	w := backup.branch(0)
	if w.must(&SwitchOff{Host: name(0)}, Committed); w.host(0).Fenced.Incarnation >= other.Incarnation {
		t.Errorf("it fences %+v", w.host(0).Fenced)
	}
	w.rejoin(locator(0), other)
	w.expectOn(locator(0), id)
}

func TestAHostOwnsNoContainerThatMayHaveMovedInTheLostHistory(t *testing.T) {
	for _, rebooted := range []bool{true, false} {
		backup := newWorld(t, 1)
		empty := backup.account(0)
		backup.must(&Create{Groups: []Group{{Kind: kind, Count: 1, Host: name(0), Owner: 77}}}, Committed)
		w := backup.branch(0)
		if len(w.Owned(w.host(0))) != 1 {
			t.Fatal("the restore ended the ownership")
		}
		if rebooted {
			w.register(0)
		} else {
			w.rejoin(locator(0), empty)
		}
		if owned := w.Owned(w.host(0)); owned != nil {
			t.Errorf("rebooted: %v; the host may delete %+v", rebooted, owned)
		}
	}
}

func TestAVouchedLogDeniesNothingByEntriesThatMayNotHaveCommitted(t *testing.T) {
	for _, witnessed := range []bool{false, true} {
		w := newWorld(t, 2)
		lost, deleted := w.createOn(0, 1), w.createOn(0, 1)
		account, rewind := w.account(0), w.Mark()
		w.must(&Delete{Tasks: []Ref{{ID: deleted}}}, Committed)
		w.must(&SwitchOff{Host: name(0)}, Committed)
		w.must(&Create{Groups: []Group{{Kind: kind, Count: 1, Name: "web"}}}, Committed)
		rewind()
		w.must(&Branch{Timeline: firstTimeline, Witnessed: witnessed}, Committed)
		if w.rejoin(locator(0), account); witnessed {
			w.expectOn(0, lost, deleted)
		} else {
			w.expectOn(locator(0), lost, deleted)
		}
		if named := w.Feed().Names().Find("web") != 0; named != witnessed {
			t.Errorf("a router has the entries: %v, and the name is kept: %v", witnessed, named)
		}
	}
}

func TestAnOperatorCanRestartOrDeleteATaskThatOnlyTheLostHistoryKnew(t *testing.T) {
	lost := newWorld(t, 1)
	w := lost.branch(0)
	lost.register(1)
	id := lost.createOn(1, 2)
	w.rejoin(locator(0), lost.account(0))
	w.must(&Reopen{}, Committed)
	w.must(&Restart{Task: Ref{ID: id}}, Refused)
	w.must(&Restart{Task: Ref{ID: id}, Kind: kind}, Committed)
	w.must(&Delete{Tasks: []Ref{{ID: id + 1}}}, Committed)
	w.rejoin(locator(1), lost.account(1))
	if w.expectOn(locator(0), id); w.Counts().Tasks != 1 || w.orders(1)[0].Op != wire.OpDrop || w.orders(1)[1].Op != wire.OpDrop {
		t.Errorf("found %+v, and the late host is ordered to %+v", w.Counts(), w.orders(1))
	}
}

// One backup is restored twice. No node of the first restore survives, and the clock has been set back to the same time.
func TestNoIdentifierRepeatsWhenBothTheClockAndTheWitnessesFail(t *testing.T) {
	backup, luck := newWorld(t, 0), rand.New(rand.NewPCG(1, 2))
	var issued [2]addr.ID
	for i := range issued {
		w := backup.rewound()
		w.must(&Branch{Timeline: firstTimeline, Luck: luck.Uint64()}, Committed)
		w.register(0)
		w.must(&Reopen{}, Committed)
		issued[i] = w.createOn(0, 1)
	}
	if apart := max(issued[0], issued[1]) - min(issued[0], issued[1]); apart < 1<<20 {
		t.Errorf("the stores issue %#x", issued)
	}
}

func TestARequestWithNoDateIsNotCarriedOutJustAfterARestore(t *testing.T) {
	w, now := newWorld(t, 1).rewound(), time.UnixMicro(int64(firstTimeline))
	command := func(op Op) Command {
		c, err := NewCommand(Key{}, op)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	w.Apply(0, command(&Branch{Timeline: firstTimeline}).AppendTo(NewBatchAt(version.Latest, now, 0)))
	create, cordon := command(&Create{Groups: []Group{{Kind: kind, Count: 1}}}), command(&Cordon{Selection: Selection{Rack: "r0"}})
	got := []bool{w.MayRepeat(create.Undated(), now), w.MayRepeat(create.Undated(), now.Add(Retention)), w.MayRepeat(create, now), w.MayRepeat(cordon.Undated(), now)}
	if !slices.Equal(got, []bool{true, false, false, false}) {
		t.Errorf("got %v", got)
	}
}

// The source has obeyed the first restore's verdict, which never reached the target.
func TestASecondRestoreKeepsATaskWhoseSourceHasRejoinedOnce(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0, 1}} {
		backup := newWorld(t, 2)
		source, target := backup.account(0), backup.account(1)
		id := backup.createOn(0, 1)
		move := backup.feed.Revision() + 1
		source.Releases = []addr.Revision{move}
		target.Copies = []census.Copy{{ID: id, Epoch: 1, Kind: kind, Stage: census.Arriving, Move: move, Peer: locator(0)}}
		w := backup.branch(1)
		for _, i := range order {
			w.rejoin(locator(i), []*census.Host{source, target}[i])
		}
		w.must(&Reopen{}, Committed)
		w.expectOn(locator(1), id)
		if slices.ContainsFunc(w.orders(1), func(o wire.Order) bool { return o.Op == wire.OpDrop }) {
			t.Errorf("in order %v the target is told %+v", order, w.orders(1))
		}
	}
}

func TestNeitherTotalsNorTracesCallAnUnknownTaskLost(t *testing.T) {
	backup := newWorld(t, 3)
	empty := backup.account(0)
	unknown, lost := backup.createOn(0, 3), backup.createOn(1, 1)
	w := backup.branch(0)
	expect := func(unknown, lost int) {
		t.Helper()
		if c := w.Counts(); c.UnknownTasks != unknown || c.LostTasks != lost || restore(t, snapshot(t, w.Machine)).Counts() != c {
			t.Errorf("want %d unknown and %d lost, also in a snapshot: %+v", unknown, lost, c)
		}
	}
	w.rejoin(locator(0), empty)
	w.rejoin(locator(1), backup.account(1))
	expect(3, 0)
	w.must(&Reopen{LeaveSilent: true}, Committed)
	w.must(&SwitchOff{Host: name(1)}, Committed)
	expect(3, 1)
	for id, want := range map[addr.ID]bool{unknown: true, lost: false, lost + 1: true, wire.MaxID: false} {
		if a := w.Feed().Account(&wire.Query{Task: id}, wire.Leading); a.Unknown != want {
			t.Errorf("a trace of %v is told %+v", id, a)
		}
	}
	w.must(&Restart{Task: Ref{ID: unknown}}, Committed)
	w.must(&Delete{Tasks: []Ref{{ID: unknown + 1}}}, Committed)
	expect(1, 1)
	w.rejoin(locator(2), backup.account(2))
	expect(0, 2)
}

func TestAHostThatTheBackupLacksKeepsItsTasksBesideACloneWithTasks(t *testing.T) {
	lost := newWorld(t, 1)
	w := lost.branch(0)
	lost.register(1)
	original := lost.account(1)
	original.Copies = []census.Copy{{ID: 7, Epoch: 1, Kind: "echo", Stage: census.Running}}
	w.as(Key{}, &Seek{Locator: locator(1), Incarnation: original.Incarnation})
	w.must(&RegisterHost{Name: name(1), Locator: locator(2)}, Committed)
	w.host(1).count++
	page := original.Append(nil)
	for _, when := range []string{"its return", "another restore"} {
		h := w.HostAt(locator(1))
		w.as(Key{}, &Rejoin{Locator: locator(1), Base: h.Acked, Total: uint32(len(page)), Page: string(page)})
		h = w.HostAt(locator(1))
		if h == nil || h.Uncounted != 0 || h.Name != "h1@10.0.0.1:7400" || w.task(7).Locator != locator(1) {
			t.Fatalf("after %s, the original is %+v, and its task %+v", when, h, w.task(7))
		}
		if clone := w.host(1); clone.Off || clone.Locator != locator(2) {
			t.Fatalf("after %s, the clone is %+v", when, clone)
		}
		w.Rewind()
		w.as(Key{}, &Branch{Timeline: w.LeastTimeline()})
	}
}

func TestOnlyAnEmptyNewcomerGivesWayToAHostThatTheBackupLacks(t *testing.T) {
	lost := newWorld(t, 1)
	w := lost.branch(0)
	lost.register(1)
	empty, busy := lost.account(1), lost.account(1)
	busy.Copies = []census.Copy{{ID: 7, Epoch: 1, Kind: "echo", Stage: census.Running}}
	w.as(Key{}, &Seek{Locator: locator(1), Incarnation: busy.Incarnation})
	w.must(&RegisterHost{Name: name(1), Locator: locator(2)}, Committed)
	usurper := func(a *census.Host) *Host {
		b := a.Append(nil)
		return (&Rejoin{Locator: locator(1), Base: w.HostAt(locator(1)).Acked, Total: uint32(len(b)), Page: string(b)}).Usurper(w.Machine)
	}
	if usurper(busy) != w.host(1) || usurper(empty) != nil {
		t.Error("it must give way just to a host with tasks")
	}
	if w.host(1).count++; usurper(busy) != nil {
		t.Error("a host with a task gives way")
	}
}

func TestADrainedHostCountsAgainstTheBudgetAfterARestore(t *testing.T) {
	backup := newWorld(t, 2)
	drained := Selection{Hosts: []string{name(0)}}
	backup.must(&StartDrain{Selection: drained}, Open)
	backup.must(&Safe{Drain: backup.lastKey(), Host: backup.host(0).ID}, Committed)
	w := backup.branch(0).branch(1)
	w.rejoin(locator(0), backup.account(0))
	w.rejoin(locator(1), backup.account(1))
	w.must(&Reopen{}, Committed)
	if out := restore(t, snapshot(t, w.Machine)).HostsOut(); out != 1 || w.host(0).Safe {
		t.Errorf("%d hosts are out, and the drained one is safe: %v", out, w.host(0).Safe)
	}
	w.must(&Cordon{Selection: drained, Undo: true}, Committed)
	if out := w.HostsOut(); out != 0 {
		t.Errorf("%d hosts are out after the uncordon", out)
	}
}
