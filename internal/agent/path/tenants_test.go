package path

import (
	"testing"
	"time"

	"perch.example/perch/internal/mapping/peering"
	"perch.example/perch/internal/wire"
)

// BenchmarkPeersCheck is what a packet between peers pays, with as many peerings as there may be.
func BenchmarkPeersCheck(b *testing.B) {
	var all peering.Set
	for other := range wire.Tenant(4096) {
		all.Pairs = append(all.Pairs, peering.PairOf(1, other+2))
	}
	l := &Lane{path: new(Path)}
	l.path.SetPeerings(all)
	t, m := &slot{lane: l, tenancy: tenancy{tenant: 1}}, &wire.Data{Tenant: 2, Payload: make([]byte, 100)}
	for b.Loop() {
		if !l.screen(time.Time{}, t, m) {
			b.Fatal("it was denied")
		}
	}
}
