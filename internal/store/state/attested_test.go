package state

import (
	"slices"
	"strings"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/peering"
	"perch.example/perch/internal/wire"
)

func TestReopeningTakesNoNamelessTenantForTheDefault(t *testing.T) {
	for _, other := range []addr.Tenant{"a", "nameless-too"} {
		lost := newWorld(t, 1)
		lost.must(&SetPeering{A: "a", B: "b", Peered: true}, Committed)
		known := lost.Peerings()
		lost.setPeerings(known.With(peering.Change(peering.PairOf(wire.TenantOf("nameless"), wire.TenantOf(other)), true, known.Version+1)))
		w := lost.branch(0)
		w.register(0)
		if !w.doubts(new(Reopen), false) || w.doubts(new(Reopen), true) {
			t.Errorf("beside %v, the store must reopen just if it can end every peering", other)
		}
		ops, notice := new(Reopen).Unpeerings(w.Machine)
		if len(ops) != 1 || min(ops[0].A, ops[0].B) != "a" || max(ops[0].A, ops[0].B) != "b" {
			t.Errorf("beside %v, %d peerings are ended, and not just that of a and b", other, len(ops))
		}
		for _, said := range []string{notice, w.endPeerings()} {
			if strings.Contains(said, "default") || !strings.Contains(said, "#") {
				t.Errorf("beside %v, the operator is told: %s", other, said)
			}
		}
	}
}

// doubts reports whether a leader would refuse the reopening.
func (w *world) doubts(op *Reopen, mayAmend bool) bool {
	c, err := NewCommand(Key{}, op)
	if err != nil {
		w.t.Fatalf("%v", err)
	} else if mayAmend {
		c = w.Amend(c)
	}
	_, doubted := w.DoubtsPeerings(c)
	return doubted
}

// restoredWithPeeredHosts returns a closed store of two hosts, and a function that has one rejoin with some peerings.
func restoredWithPeeredHosts(t *testing.T) (w *world, rejoin func(int, peering.Set)) {
	lost := newWorld(t, 2)
	lost.must(&SetPeering{A: "a", B: "b", Peered: true}, Committed)
	w = lost.branch(0)
	w.amending = true
	return w, func(i int, s peering.Set) {
		account := lost.account(i)
		account.Peerings = s
		w.rejoin(locator(i), account)
	}
}

func TestAHostThatMissedAnUnpeeringRevivesNoPeering(t *testing.T) {
	for other, fault := range map[string]func(*world){
		"rebooted": func(w *world) { w.register(1) },
		"off":      func(w *world) { w.must(&SwitchOff{Host: name(1)}, Committed) },
		"silent":   func(*world) {},
	} {
		for word, left := range map[PeeringsFate]int{KeepPeerings: 1, EndPeerings: 0} {
			w, rejoin := restoredWithPeeredHosts(t)
			rejoin(0, w.Peerings())
			fault(w)
			op := &Reopen{LeaveSilent: true, Peerings: word}
			if !w.doubts(&Reopen{LeaveSilent: true}, true) || w.doubts(op, true) {
				t.Errorf("with the other host %s, it must take an operator's word", other)
			}
			if w.must(op, Committed); len(w.Peerings().Pairs) != left {
				t.Errorf("with the other host %s, word %d leaves %v", other, word, w.Peerings())
			}
		}
	}
}

func TestPeeringsStandOnEveryHostsWord(t *testing.T) {
	w, rejoin := restoredWithPeeredHosts(t)
	for i := range 2 {
		rejoin(i, w.Peerings())
		w.register(i)
	}
	if w.doubts(new(Reopen), true) {
		t.Error("it is refused")
	}
	if w.must(new(Reopen), Committed); len(w.Peerings().Pairs) != 1 {
		t.Error("the peering is gone")
	}
}

func TestHostsThatWereNeverGivenThePeeringsBearNoneOut(t *testing.T) {
	w, rejoin := restoredWithPeeredHosts(t)
	for i := range 2 {
		rejoin(i, peering.Set{})
	}
	if w.must(new(Reopen), Committed); len(w.Peerings().Pairs) != 0 {
		t.Error("the tenants are peered again")
	}
}

func TestALateHostAddsNoPeeringToAStoreReopenedWithNone(t *testing.T) {
	lost := newWorld(t, 1)
	w := lost.branch(0)
	lost.must(&SetPeering{A: "a", B: "b", Peered: true}, Committed)
	op := &Reopen{LeaveSilent: true}
	unpeerings, _ := op.Unpeerings(w.Machine)
	w.must(op, Committed)
	for _, op := range unpeerings {
		w.must(op, Committed)
	}
	account := lost.account(0)
	account.Peerings = lost.Peerings()
	if w.rejoin(locator(0), account); len(w.Peerings().Pairs) != 0 {
		t.Error("the tenants are peered again")
	}
}

func TestALateHostOnlyEndsPeeringsThatReopeningKept(t *testing.T) {
	lost := newWorld(t, 1)
	lost.enter(edition6)
	lost.must(&SetPeering{A: "kept", B: "b", Peered: true}, Committed)
	want := lost.Peerings().Pairs
	lost.must(&SetPeering{A: "ended", B: "b", Peered: true}, Committed)
	w := lost.branch(0)
	lost.must(&SetPeering{A: "ended", B: "b"}, Committed)
	lost.must(&SetPeering{A: "stale", B: "b", Peered: true}, Committed)
	w.must(&Reopen{LeaveSilent: true, Peerings: KeepPeerings}, Committed)
	account := lost.account(0)
	account.Peerings = lost.Peerings()
	w.rejoin(locator(0), account)
	if got := w.Peerings().Pairs; !slices.Equal(got, want) {
		t.Errorf("the peerings are %x, not %x", got, want)
	}
}
