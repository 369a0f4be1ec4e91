package state

import (
	"slices"
	"testing"

	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/wire"
)

func TestAReasonFromTheBackupDoesNotStandForALaterDrain(t *testing.T) {
	w := newWorld(t, 2)
	one := Selection{Hosts: []string{name(0)}}
	w.must(&Cordon{Selection: one, Reason: "kernel"}, Committed)
	old := w.rewound()
	w.must(&Cordon{Selection: one, Reason: "kernel", Undo: true}, Committed)
	w.must(&StartDrain{Selection: one}, Open)
	old.reconcile(someBase, w.find())
	old.must(&Cordon{Selection: one, Reason: "kernel", Undo: true}, Committed)
	if !old.host(0).Cordoned {
		t.Error("lifting a stale reason put a drained host back in service")
	}
}

// The builds that logged findings with no clock believed any router that no host had outrun. A replica that replays
// their log must leave the same hosts in service, or it would refuse the creations that followed.
func TestFindingsWithNoClockReplayWithoutCordoningEmptyHosts(t *testing.T) {
	for clock, want := range map[uint64]Status{0: Committed, someBase: Refused} {
		w := newWorld(t, 1)
		old, f := w.rewound(), w.find()
		f.Current, f.Clock = false, clock
		old.as(Key{}, &BeginCensus{Base: someBase})
		old.as(Key{}, &StageFindings{Base: someBase, Bytes: string(f.Append(nil))}) // stage would add a clock
		if o := old.as(Key{}, &Reconcile{Base: someBase, Pieces: 1}); o.Status != Committed {
			t.Fatalf("with the clock at %d, the census ends as %+v", clock, o)
		}
		if o := old.do(&Create{Groups: []Group{{Kind: old.host(0).Kinds[0], Count: 1, Host: name(0)}}}); o.Status != want {
			t.Errorf("with the clock at %d, a creation on the empty host ends as %+v", clock, o)
		}
	}
}

func TestARestoreKeepsTheCordonOfARackThatHasTasks(t *testing.T) {
	rack, both := Selection{Rack: "r0"}, []Selection{{Hosts: []string{name(0)}}, {Hosts: []string{name(1)}}}
	for story, c := range map[string]struct {
		before, after []Selection // the backup
		silent, want  bool
	}{
		"the rack is cordoned":             {after: []Selection{rack}, want: true},
		"its hosts were cordoned already":  {before: both, after: []Selection{rack}, want: true},
		"a host has rebooted and is mute":  {after: []Selection{rack}, silent: true, want: true},
		"only one host is cordoned":        {after: both[:1]},
		"the backup has all that happened": {before: both},
	} {
		w := newWorld(t, 2)
		cordon := func(all []Selection) {
			for _, s := range all {
				w.must(&Cordon{Selection: s, Reason: s.Rack}, Committed)
			}
		}
		w.createOn(0, 1)
		w.createOn(1, 1)
		cordon(c.before)
		old := w.rewound()
		if c.silent {
			w.register(0)
			w.createOn(0, 1)
		}
		cordon(c.after)
		f := w.find()
		if c.silent {
			f = w.without(0)
		}
		old.reconcile(someBase, f)
		join := func(i int) bool {
			old.must(&RegisterHost{Name: name(i), Rack: rack.Rack, Locator: locator(i), Kinds: []string{kind}}, Committed)
			return old.host(i).Cordoned
		}
		if got := join(5); got != c.want {
			t.Errorf("%s, and a newcomer is cordoned: %v", story, got)
		}
		if old.must(&Cordon{Selection: rack, Undo: true, Reason: RestoredReason}, Committed); join(6) {
			t.Errorf("%s, and the rack cannot be opened", story)
		}
	}
}

func TestARestoreDoesNotCloseTheRackOfABusyTransientHost(t *testing.T) {
	w := newWorld(t, 0)
	join := func(w *world, i int) {
		w.must(&RegisterHost{Name: name(i), Rack: "transient", Locator: locator(i), Kinds: []string{wire.ProgramKind}}, Committed)
	}
	join(w, 0)
	w.must(&Create{Groups: []Group{{Kind: wire.ProgramKind, Count: 1, Host: name(0)}}}, Committed)
	old := w.rewound()
	w.must(&Cordon{Selection: Selection{Hosts: []string{name(0)}}}, Committed)
	old.reconcile(someBase, w.find())
	if join(old, 1); !old.host(0).Cordoned || old.host(1).Cordoned {
		t.Errorf("the hosts are %+v and %+v", old.host(0), old.host(1))
	}
}

func TestARestoreKeepsARacksCordonOnHostsThatJoinedSinceTheBackup(t *testing.T) {
	const stayed, moved, added = 0, 2, 5
	rack := Selection{Rack: "r0"}
	for story, c := range map[string]struct {
		lifted, unsure, olderLog bool
		want                     bool
	}{
		"the cordon stands":                 {want: true},
		"it was lifted":                     {lifted: true},
		"routers cannot show it was lifted": {lifted: true, unsure: true, want: true},
		"an older log is replayed":          {olderLog: true},
	} {
		w := newWorld(t, 3)
		w.must(&Cordon{Selection: rack, Reason: "power"}, Committed)
		old, op := w.rewound(), w.returning(moved, moved)
		op.Rack = rack.Rack
		w.must(op, Committed)
		w.must(&RegisterHost{Name: name(added), Rack: rack.Rack, Locator: locator(added), Kinds: []string{kind}}, Committed)
		if c.lifted {
			w.must(&Cordon{Selection: rack, Reason: "power", Undo: true}, Committed)
		}
		f := w.find()
		if f.Current = !c.unsure; c.olderLog {
			f.Clock, f.Rules = someBase, census.SureKinds
			old.as(Key{}, &BeginCensus{Base: someBase})
			old.as(Key{}, &StageFindings{Base: someBase, Bytes: string(f.Append(nil))})
			old.as(Key{}, &Reconcile{Base: someBase, Pieces: 1})
		} else {
			old.reconcile(someBase, f)
		}
		old.must(&Cordon{Selection: rack, Reason: RestoredReason, Undo: true}, Committed)
		for host, want := range map[int]bool{stayed: true, moved: c.want, added: c.want} {
			if got := old.host(host).CordonReasons(); slices.Contains(got, "power") != want {
				t.Errorf("%s, and %s is cordoned for %q", story, name(host), got)
			}
		}
	}
}
