package state

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestCreationStopsAtTheFleetsLimit(t *testing.T) {
	w := newWorld(t, 2)
	first := w.createOn(0, MaxBulk)
	for w.Counts().Tasks < maxTasks(2) {
		w.createOn(0, MaxBulk)
		w.confirmAll()
	}
	one := &Create{Groups: []Group{{Kind: kind, Count: 1}}}
	w.refused(one, Overloaded)
	w.must(&Delete{Tasks: []Ref{{ID: first}}}, Committed)
	w.must(one, Committed)
	if maxTasks(40_000) < 4*2_000_000 || maxTasks(100_000) < 2*10_000_000 {
		t.Error("the documented fleets have no slack")
	}
}

func TestOneHostHasOnlySoManyDrains(t *testing.T) {
	w := newWorld(t, 4)
	w.createOn(0, 1)
	drain := func(host int) *StartDrain { return &StartDrain{Selection: Selection{Hosts: []string{name(host)}}} }
	for range MaxHostDrains {
		w.must(drain(0), Open)
	}
	w.refused(drain(0), Overloaded)
	w.must(drain(1), Open)
}

func TestDrainsAreRefusedBeforeTheirEventsFillTheStore(t *testing.T) {
	w := newWorld(t, 4)
	for range 3 {
		w.createOn(0, MaxBulk)
	}
	drain := &StartDrain{Selection: Selection{Hosts: []string{name(0)}}}
	for range MaxKeptEvents / (2 * 3 * MaxBulk) {
		w.must(drain, Open)
	}
	w.refused(drain, Overloaded)
	w.must(&CancelDrain{ID: w.Drains()[1].ID()}, Committed)
	w.must(drain, Open)
}

func TestExcludedRacksAreNotSearched(t *testing.T) {
	w, rng := newWorld(t, 0), rand.New(rand.NewPCG(1, 2))
	racks := []string{"", "a", "b", "c", "d"}
	for i := range 500 {
		w.must(&RegisterHost{Name: name(i), Rack: racks[i%5], Locator: locator(i), Kinds: []string{kind}}, Committed)
		w.createOn(i, 1+rng.IntN(50))
	}
	for range 200 {
		excluded := slices.DeleteFunc(slices.Clone(racks[1:]), func(string) bool { return rng.IntN(2) == 0 })
		var want *Host
		for _, h := range w.Hosts() {
			if !slices.Contains(excluded, h.Rack) && (want == nil || h.rank() < want.rank()) {
				want = h
			}
		}
		if got := w.choose(wish{kind: kind, excludeRacks: excluded}); got != want {
			t.Fatalf("without %q it chose %s, not %s", excluded, got.Name, want.Name)
		}
		w.must(&Create{Groups: []Group{{Kind: kind, Count: 60, Host: want.Name}}}, Committed)
	}

	// Whatever looks at the top of the fleet's pool, which is where the hosts of an avoided rack end up, trips over this.
	(*w.pool(kind, ""))[0].seat = nil
	if got := w.choose(wish{kind: kind, excludeRacks: racks[1:]}); got.Rack != "" {
		t.Fatalf("it chose a host in rack %q", got.Rack)
	}
}

func TestAMoveCannotNameAHostInARackThatItExcludes(t *testing.T) {
	w := newWorld(t, 4)
	w.refused(&Begin{Task: Ref{ID: w.createOn(0, 1)}, To: name(2), ExcludeRacks: []string{"r1"}}, NoTarget)
}

// Pruning runs in one turn of the log, with a run for each change of kind in the fleet.
func TestPruningKindsCostsLessThanCreatingTheirTasks(t *testing.T) {
	w := newWorld(t, 0)
	w.must(&RegisterHost{Name: name(0), Locator: locator(0), Kinds: []string{"a", "b"}}, Committed)
	began := time.Now()
	w.must(&Create{Groups: slices.Repeat([]Group{{Kind: "a", Count: 1}, {Kind: "b", Count: 1}}, MaxBulk/2)}, Committed)
	creating, pruning := time.Since(began), time.Hour
	for range 10 { // the best of which nothing has disturbed
		w.kinds.pruned, began = 0, time.Now()
		w.pruneKinds()
		pruning = min(pruning, time.Since(began))
	}
	if t.Log(creating, pruning); pruning > creating/3 || len(w.kinds.runs) != MaxBulk {
		t.Fatalf("creating took %v, and pruning %v, which left %d runs", creating, pruning, len(w.kinds.runs))
	}
}
