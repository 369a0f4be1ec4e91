package state

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
)

// A fleet goes through restores of any of its backups, seconds apart, with or without a router's table. Between two, a
// host joins, gets a task and is cut off. In the end they all turn up, in any order. One that is ahead of the store is
// not taken on its own word, but is named to a census.
func TestHostsThatAnyNumberOfCensusesMissedKeepTheirTasks(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		type absent struct {
			at      addr.Locator
			account *census.Host
		}
		w, censuses := newWorld(t, 1), 0
		var backups []*world
		var away []absent
		var issued addr.ID
		count := func(next *world, f *census.Findings) {
			censuses++
			next.reconcile(someBase+1e5<<censuses, f) // no two intervals are equal to the microsecond
			w = &world{Machine: next.Machine, t: t, requests: censuses << 21}
		}
		for i := range rapid.IntRange(1, 5).Draw(rt, "restores") {
			backups = append(backups, w.rewound())
			f := w.find()
			w.register(i + 1)
			w.must(&Cordon{Selection: Selection{Hosts: []string{name(i + 1)}}, Undo: true, All: true}, Committed)
			if id := w.createOn(i+1, 1); id <= issued {
				rt.Fatalf("%d is issued after %d", id, issued)
			} else {
				issued = id
			}
			away = append(away, absent{locator(i + 1), w.find().Hosts[locator(i+1)]})
			if rapid.Bool().Draw(rt, "the routers are empty") {
				f.Router, f.Hosts = nil, nil
			}
			count(backups[rapid.IntRange(0, i).Draw(rt, "backup")].rewound(), f)
		}
		for _, a := range rapid.Permutation(away).Draw(rt, "order") {
			ahead := a.account.Incarnation > w.Revision()
			if o := w.as(Key{}, &FindHost{Locator: a.at, Incarnation: a.account.Incarnation}); (o.Status == Committed) == ahead {
				rt.Fatalf("finding %s gives %+v, and it is ahead: %v", a.account.Name, o, ahead)
			}
			if h := w.HostAt(a.at); ahead {
				w.Rewind()
			} else {
				w.as(Key{}, &Recount{Host: h.ID, Base: h.Acked, Account: string(a.account.Append(nil))})
			}
			if w.Rewound() {
				f := w.find()
				f.Hosts[a.at] = a.account
				count(w, f)
			}
			if got := w.TasksOn(w.HostAt(a.at)); !slices.Equal(got, []addr.ID{a.account.Copies[0].ID}) {
				rt.Fatalf("%s has %v, and runs %+v", a.account.Name, got, a.account.Copies)
			}
		}
	})
}

// The digests are those that commit 3965939 gave.
func TestFindingsWithNoClockApplyAsTheyFirstDid(t *testing.T) {
	w := &world{Machine: New(0), t: t, layouts: edition2.version()}
	w.register(0)
	w.register(1)
	w.createOn(0, 3)
	for i, want := range []uint64{0x3d8f523a8b5fd1e1, 0x5027a77b02575cf6, 0xc01dede2cd1d205c} {
		f, base := w.find(), []uint64{someBase, someBase + 5e6, 1 << 40}[i]
		f.Luck = 12345
		delete(f.Hosts, locator(1))
		encoded := f.Append(nil)
		encoded[0] = 7 // the layout that ends before the clock
		w.Rewind()
		w.as(Key{}, &BeginCensus{Base: base})
		w.as(Key{}, &StageFindings{Base: base, Bytes: string(encoded[:len(encoded)-1])})
		if w.as(Key{}, &Reconcile{Base: base, Pieces: 1}); w.Digest() != want {
			t.Errorf("census %d gives the digest %#x", i, w.Digest())
		}
		w.createOn(0, 1)
	}
}
