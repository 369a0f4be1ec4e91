package bench

import (
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"perch.example/perch/harness/scenario"
)

func TestRandomFaultsAreSeededApartAndSurvivable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		between := func(name string, lo, hi int) int { return rapid.IntRange(lo, hi).Draw(t, name) }
		s := &scenario.Scenario{Seed: rapid.Int64().Draw(t, "seed"), Duration: 10 * time.Minute, Fleet: scenario.Fleet{
			Hosts: between("hosts", 1, 100), HostsPerRack: 8, Tasks: 100, StoreReplicas: between("replicas", 1, 7), Routers: between("routers", 1, 4),
		}}
		events, plan := RandomFaults(s, time.Second), scenario.NewPlan(s)
		if len(events) < 50 || !reflect.DeepEqual(events, RandomFaults(s, time.Second)) {
			t.Fatalf("%d faults, or others the second time", len(events))
		}
		var healed time.Duration
		hostsKilled := 0
		for _, e := range events {
			if e.At <= healed {
				t.Fatalf("a fault at %v overlaps the last", e.At)
			}
			switch {
			case e.Pause != nil:
				healed = e.At + e.Pause.For
			case e.Cut != nil:
				healed = e.At + e.Cut.For
			default:
				healed = e.At + e.Kill.RestartAfter
				n, role := len(plan.Nodes(e.Kill.Nodes, 0, plan.Rand("test", 0))), e.Kill.Nodes.Role()
				if role == scenario.Host {
					hostsKilled += n
				}
				if role == scenario.Replica && e.Kill.Disk != scenario.DiskIntact && 2*n >= s.Fleet.StoreReplicas {
					t.Fatalf("%d of %d replicas lose their disks", n, s.Fleet.StoreReplicas)
				}
			}
		}
		if healed > s.Duration-calmEnd || hostsKilled > s.Fleet.Hosts/10 {
			t.Fatalf("the last fault heals at %v, and %d hosts are killed", healed, hostsKilled)
		}
	})
}

func TestPeakIsOverAnyOneSecond(t *testing.T) {
	if got := peakPerSecond([]uint64{9, 0, 0, 5, 5, 5, 5, 0, 0, 0, 0, 9}); got != 20 {
		t.Errorf("the peak is %v, want 20", got)
	}
}
