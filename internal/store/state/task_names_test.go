package state

import (
	"fmt"
	"maps"
	"reflect"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func (w *world) createNamed(host int, taskName string) addr.ID {
	w.t.Helper()
	return w.must(&Create{[]Group{{Kind: kind, Count: 1, Host: name(host), Name: taskName}}}, Committed).Task.ID
}

func (w *world) wantNames(want map[addr.ID]string) {
	w.t.Helper()
	if got := maps.Collect(w.Feed().Names().All()); !maps.Equal(got, want) {
		w.t.Fatalf("the names are %v, want %v", got, want)
	}
}

func TestANameLastsUntilDeletion(t *testing.T) {
	w := newWorld(t, 3)
	web := w.createNamed(0, "web")
	w.say(1, w.do(&Begin{To: name(1)}, "web").Move, wire.Running)
	w.must(&SwitchOff{Host: name(1)}, Committed)
	if o := w.do(&Create{[]Group{{Kind: kind, Count: 1, Name: "other"}, {Kind: kind, Count: 1, Name: "web"}}}); o.Reason != Conflict || w.task(web).Locator != 0 {
		t.Fatalf("a lost task's name was given again: %+v", o)
	}
	if o := w.do(new(Restart), "web"); o.Task.ID != web {
		t.Fatalf("restarted %+v", o)
	}
	w.wantNames(map[addr.ID]string{web: "web"})
	w.do(&Delete{[]Ref{{}}}, "web")
	w.wantNames(map[addr.ID]string{w.createNamed(0, "web"): "web"})
}

func TestARepeatKeepsItsOutcomeWhenANameChangesHands(t *testing.T) {
	w := newWorld(t, 1)
	missing := w.as(KeyOf("early"), &Delete{[]Ref{{}}}, "web")
	w.createNamed(0, "web")
	first := w.as(KeyOf("delete"), &Delete{[]Ref{{}}}, "web")
	heir := w.createNamed(0, "web")
	for id, want := range map[string]Outcome{"early": missing, "delete": first} {
		if got := w.as(KeyOf(id), &Delete{[]Ref{{}}}, "web"); !reflect.DeepEqual(got, want) {
			t.Errorf("%s ended as %+v, and then as %+v", id, want, got)
		}
	}
	if o := w.as(KeyOf("delete"), &Delete{[]Ref{{}}}, "db"); o.Reason != Conflict || missing.Reason != NotFound || first.Count != 1 {
		t.Errorf("the outcomes are %+v, %+v and %+v", missing, first, o)
	}
	w.wantNames(map[addr.ID]string{heir: "web"})
}

func TestTakingANameLeavesNoGap(t *testing.T) {
	w := newWorld(t, 1)
	blue, green := w.createNamed(0, "db"), w.createNamed(0, "green")
	w.notify(blue, green)
	w.must(&SetName{Task: Ref{ID: green}, Name: "db"}, Refused)
	follower := w.Feed().Clone()
	w.do(&SetName{Name: "db", Take: true}, "green")
	changes, _ := w.Log().Read(nil, follower.Revision(), 10)
	for _, c := range changes {
		if err := follower.Apply(c); err != nil || follower.Names().Find("db") != green {
			t.Fatalf("after %+v the name finds %v (%v)", c, follower.Names().Find("db"), err)
		}
	}
	w.wantNames(map[addr.ID]string{green: "db"})
}

func TestACensusFindsTheNamesGivenSince(t *testing.T) {
	w := newWorld(t, 1)
	kept, deleted, removed := w.createNamed(0, "kept"), w.createNamed(0, "reused"), w.createNamed(0, "removed")
	informed, blind := w.rewound(), w.rewound()
	w.must(&Delete{[]Ref{{ID: deleted}}}, Committed)
	w.notify(removed)
	w.must(&SetName{Task: Ref{ID: removed}}, Committed)
	heir := w.createNamed(0, "reused")
	f := w.find()
	f.Router.AddNames(w.Feed())
	informed.reconcile(someBase, f)
	informed.wantNames(map[addr.ID]string{kept: "kept", heir: "reused"})
	f.Router = nil
	blind.reconcile(someBase, f)
	blind.wantNames(map[addr.ID]string{kept: "kept", deleted: "reused", removed: "removed"})
}

func BenchmarkCreateWithNames(b *testing.B) {
	for _, named := range []bool{false, true} {
		b.Run(fmt.Sprint("named=", named), func(b *testing.B) {
			w := newWorld(b, 1000)
			for i := 0; b.Loop(); i++ {
				g := Group{Kind: kind, Count: 1}
				if text := fmt.Sprintf("app-%018d.team", i); named {
					g.Name = text
				}
				w.must(&Create{[]Group{g}}, Committed)
			}
		})
	}
}

// The largest deletion, from a million tasks, is the longest that names keep a replica's thread.
func BenchmarkDeleteWithNames(b *testing.B) {
	for _, named := range []bool{false, true} {
		b.Run(fmt.Sprint("named=", named), func(b *testing.B) {
			w, groups := newWorld(b, 100), make([]Group, MaxNamed)
			for range 1_000_000 / len(groups) {
				for i := range groups {
					if groups[i] = (Group{Kind: kind, Count: 1, Host: name(i % 100)}); named {
						groups[i].Name = fmt.Sprintf("app-%018d.team", int(w.Feed().Table().Last())+i)
					}
				}
				w.must(&Create{groups}, Committed)
			}
			saved, op := snapshot(b, w.Machine), new(Delete)
			for i := range MaxBulk {
				op.Tasks = append(op.Tasks, Ref{ID: addr.ID(1 + 10*i)})
			}
			for b.Loop() {
				b.StopTimer()
				w.Machine = restore(b, saved)
				b.StartTimer()
				w.must(op, Committed)
			}
		})
	}
}
