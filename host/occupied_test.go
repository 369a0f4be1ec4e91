package host_test

import (
	"sync/atomic"
	"testing"
	"time"

	"perch.example/perch/host"
)

func TestAnAgentIsOccupiedFromItsFirstTaskUntilItsLastHasLeft(t *testing.T) {
	c := startCluster()
	defer c.stop()
	var fromOccupied, toOccupied atomic.Bool
	from := c.startHost(host.Config{Rack: "r", Occupied: fromOccupied.Store})
	to := c.startHost(host.Config{Rack: "r", Occupied: toOccupied.Store})
	expect := func(onFrom, onTo int) {
		t.Helper()
		for end := time.Now().Add(time.Minute); from.Stats().Tasks != onFrom || to.Stats().Tasks != onTo; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("the hosts never had %d and %d tasks", onFrom, onTo)
			}
		}
		if fromOccupied.Load() != (onFrom > 0) || toOccupied.Load() != (onTo > 0) {
			t.Errorf("with %d and %d tasks, occupied is %v and %v", onFrom, onTo, fromOccupied.Load(), toOccupied.Load())
		}
	}
	expect(0, 0)
	first, second := c.create(host.EchoKind, from), c.create(host.EchoKind, from)
	expect(2, 0)
	check(c.move(first, to))
	expect(1, 1)
	check(c.move(second, to))
	expect(0, 2)
}
