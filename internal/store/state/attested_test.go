package state

import (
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
		ops, notice := w.Unpeerings()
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
