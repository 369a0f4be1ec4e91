package containers

import (
	"fmt"
	"math"
	"testing"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/harness/sandbox"
	"perch.example/perch/harness/scenario"
)

func TestEachSourceGetsCoresOfItsOwn(t *testing.T) {
	all := sandbox.Cores{2, 3, 4, 8, 9}
	d, err := divide(all, 2, 2)
	if got := fmt.Sprint(d.others, d.sources); err != nil || got != "2 [3,4 8,9]" {
		t.Errorf("got %s, %v", got, err)
	}
	for _, each := range []int{-1, 5, math.MaxInt} {
		if _, err := divide(all, 1, each); err == nil {
			t.Errorf("a source got %d of 5 cores", each)
		}
	}
}

// An empty host takes 0.1 cores, and the container 0.5, of which 0.2 are the agent's. It moves 4 s into a drain of 10 s,
// and its source is switched off 2 s later.
func TestAMovesCPULeavesOutTheTasksAndTheIdleRate(t *testing.T) {
	at := func(second, millis int) reading {
		return reading{At: time.Duration(second) * time.Second, Used: time.Duration(millis) * time.Millisecond}
	}
	s := &scenario.Scenario{
		Fleet: scenario.Fleet{Hosts: 2, HostsPerRack: 1}, Containers: &scenario.Containers{},
		Events: []scenario.Event{{At: time.Second, Drain: &scenario.Drain{}}},
	}
	moved := &move{ended: 5 * time.Second, over: true, MoveEnded: client.MoveEnded{To: "host-1", Outcome: client.Committed}}
	nodes, err := newLayout(s, 0, 0)
	must(t, err)
	r := &run{
		plan: &scenario.Plan{Scenario: s}, layout: nodes,
		tasks: []*task{{Container: scenario.Container{Rate: 10}, moves: []*move{moved}}},
		cpu: cpuReadings{
			calm: map[int]reading{0: at(0, 0), 1: at(0, 0)}, asked: map[int]reading{0: at(1, 600), 1: at(1, 100)},
			ended:     map[int]reading{0: at(7, 600+6*100+4*500+1500), 1: at(11, 100+10*100+6*500+700)},
			tasksCalm: map[int]reading{0: at(0, 0)}, tasksAsked: map[int]reading{0: at(1, 300)},
		},
	}
	r.report.Moves.Committed = 1
	if got := fmt.Sprintf("%.3f", *r.moveCPU()); got != "{1.500 0.700 0.100 0.500}" {
		t.Errorf("got %s", got)
	}
}
