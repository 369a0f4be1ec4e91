package state

import (
	"slices"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// from applies a request with an origin, whose request id is the key.
func (w *world) from(o Origin, op Op) Outcome {
	w.t.Helper()
	cmd, err := o.Command(KeyOf(o.RequestID), op)
	if err != nil {
		w.t.Fatalf("%T: %v", op, err)
	}
	return w.Apply(0, cmd.AppendTo(NewBatch(0))).([]Outcome)[0]
}

func TestAWriteInAStaleTermChangesNothing(t *testing.T) {
	w := newWorld(t, 2)
	task := w.createOn(0, 1)
	old := w.must(&BeginTerm{Holder: "a"}, Committed).Term
	cordon := &Cordon{Selection: Selection{Hosts: []string{"h1"}}}
	w.from(Origin{RequestID: "in time", Term: old}, cordon)
	now := w.must(&BeginTerm{Holder: "b", Previous: &old}, Committed).Term
	w.must(&BeginTerm{Holder: "c", Previous: &old}, Refused)
	w.Machine = restore(t, snapshot(t, w.Machine))

	revision := w.Revision()
	for i, op := range []Op{&SwitchOff{Host: "h0"}, &Cordon{Selection: cordon.Selection, Undo: true}, &Delete{[]Ref{{ID: task}}}, &StartDrain{Selection: cordon.Selection}} {
		if o := w.from(Origin{RequestID: name(i), Term: old}, op); o.Reason != StaleTerm || w.Revision() != revision {
			t.Fatalf("%T ended as %+v", op, o)
		}
	}
	for _, term := range []uint64{old, now} {
		if o := w.from(Origin{RequestID: "in time", Term: term}, cordon); o.Status != Committed {
			t.Fatalf("the repeat of a write that took effect ended as %+v", o)
		}
	}
	if o := w.from(Origin{RequestID: "new", Term: now}, &SwitchOff{Host: "h0"}); o.Status != Committed {
		t.Fatalf("in the term in force: %+v", o)
	}
}

func TestARestoreEndsTheTerm(t *testing.T) {
	w := newWorld(t, 2)
	w.createOn(0, 1)
	first := w.must(&BeginTerm{Holder: "a"}, Committed).Term
	old := w.rewound()
	second := w.must(&BeginTerm{Holder: "b"}, Committed).Term
	old.reconcile(someBase, w.find())
	if o := old.from(Origin{RequestID: "woken", Term: first}, &SwitchOff{Host: "h0"}); o.Reason != StaleTerm {
		t.Fatalf("a scheduler that was replaced after the backup: %+v", o)
	}
	if third := old.must(&BeginTerm{Holder: "b"}, Committed).Term; third <= second {
		t.Fatalf("term %d follows term %d", third, second)
	}
}

func TestLiftingOneCordonLeavesTheOthers(t *testing.T) {
	w := newWorld(t, 4)
	w.createOn(0, 1)
	rack := Selection{Rack: "r0"}
	w.must(&Cordon{Selection: Selection{Hosts: []string{"h0"}}}, Committed)
	w.must(&Cordon{Selection: rack, Reason: "fan"}, Committed)
	w.from(Origin{RequestID: "d"}, &StartDrain{Selection: rack})
	w.must(&CancelDrain{ID: "d", Uncordon: true}, Committed)
	if a, b := w.host(0).CordonReasons(), w.host(1).CordonReasons(); !slices.Equal(a, []string{"", "fan"}) || !slices.Equal(b, []string{"fan"}) {
		t.Fatalf("after the drain lifted its own, the cordons are %q and %q", a, b)
	}
	if o := w.must(&Cordon{Selection: rack, Undo: true, Reason: "fan"}, Committed); o.Count != 1 || !w.host(0).Cordoned || w.host(1).Cordoned {
		t.Fatalf("lifting one reason: %+v", o)
	}
}

func TestAHostJoinsCordonedOnlyOnce(t *testing.T) {
	w := newWorld(t, 0)
	op := RegisterHost{Name: name(0), Locator: locator(0), Kinds: []string{kind}, Cordon: "burn-in"}
	op.Previous = w.must(new(op), Committed).Incarnation
	w.must(&Create{Groups: []Group{{Kind: kind, Count: 1}}}, Refused)
	w.must(&Cordon{Selection: Selection{Hosts: []string{name(0)}}, Undo: true, Reason: "burn-in"}, Committed)
	w.must(&op, Committed)
	w.createOn(0, 1)
}

func TestADeadRackTakesOneCallToStateOffAndOneToRestart(t *testing.T) {
	w := newWorld(t, 4)
	first := w.createOn(0, 3)
	w.createOn(1, 3)
	off := SwitchOff{More: Selection{Rack: "r0"}, IfSilent: true}
	w.edit(w.host(0), func() { w.host(0).Unreachable = true })
	if w.must(new(off), Refused); w.host(0).Off {
		t.Fatal("a refusal switched a host off")
	}
	w.edit(w.host(1), func() { w.host(1).Unreachable = true })
	if o := w.must(&off, Committed); o.Count != 6 {
		t.Fatalf("the rack went off with %+v", o)
	}
	var restart RestartMany
	for id := first; id < first+6; id++ {
		restart.Tasks = append(restart.Tasks, Restart{Task: Ref{ID: id}})
	}
	if w.must(&RestartMany{append(restart.Tasks, Restart{Task: Ref{ID: first + 6}})}, Refused); w.Counts().LostTasks != 6 {
		t.Fatal("a refusal restarted a task")
	}
	if o := w.must(&restart, Committed); len(o.Placements) != 6 || w.host(2).Tasks() != 3 || w.host(3).Tasks() != 3 {
		t.Fatalf("they restarted as %+v", o)
	}
}

func TestChangesSayWhoAskedAndWhy(t *testing.T) {
	w := newWorld(t, 2)
	task := w.createOn(0, 1)
	asker := Origin{Caller: "scheduler@10.0.0.9", RequestID: "d"}
	w.from(asker, &StartDrain{Selection: Selection{Hosts: []string{"h0"}}})
	move, h := w.as(Key{}, &Evict{Drain: KeyOf("d"), Task: task}).Move, w.host(0)
	w.as(Key{}, w.NewWord(h, &wire.Report{Incarnation: h.Incarnation}, wire.MoveReport{
		Move: move, State: wire.Kept, Cause: wire.CauseCheckpointFailed, Detail: "disk\x1b\xfffull\n", Frozen: 7,
	}))
	aborted := addr.Revision(w.Revision())
	killer := Origin{Caller: "admin@10.0.0.8", RequestID: "off"}
	w.from(killer, &SwitchOff{Host: "h0"})
	w.Machine = restore(t, snapshot(t, w.Machine))
	for revision, want := range map[addr.Revision]Why{
		move:                 {Origin: asker, Drain: "d"},
		aborted:              {asker, "d", CheckpointFailed, "host \"h0\" could not checkpoint the task: disk \ufffdfull", 7, false, wire.Engine{}},
		w.task(task).Version: {Origin: killer, Cause: HostGone, Detail: `host "h0" is gone`},
	} {
		if got := w.Why(revision); got != want {
			t.Errorf("revision %d is explained as %+v, want %+v", revision, got, want)
		}
	}
}
