package driver

import (
	"testing"
	"time"

	"perch.example/perch/internal/mapping/presence"
)

// One operation is a whole roll call of 40,000 hosts, with the rig's share of the work and without sockets.
func BenchmarkRollCall(b *testing.B) {
	r := newRig(b, 40_000, 60)
	r.run(time.Second)
	for b.Loop() {
		r.run(presence.RollCall)
	}
}
