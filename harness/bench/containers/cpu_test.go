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
	began := time.Now()
	at := func(second, millis int) reading {
		return reading{at: began.Add(time.Duration(second) * time.Second), used: time.Duration(millis) * time.Millisecond}
	}
	s := &scenario.Scenario{
		Fleet: scenario.Fleet{Hosts: 2, HostsPerRack: 1}, Containers: &scenario.Containers{},
		Events: []scenario.Event{{At: time.Second, Drain: &scenario.Drain{}}},
	}
	moved := &move{ended: 5 * time.Second, over: true, MoveEnded: client.MoveEnded{To: "b", Outcome: client.Committed}}
	r := &run{
		site:       &site{plan: &scenario.Plan{Scenario: s}, hosts: []*machine{{name: "a"}, {name: "b"}}},
		began:      began,
		containers: []*container{{Container: scenario.Container{Rate: 10}, moves: []*move{moved}}},
		cpu: cpuReadings{
			calm: []reading{at(0, 0), at(0, 0)}, asked: []reading{at(1, 600), at(1, 100)},
			ended:     []reading{at(7, 600+6*100+4*500+1500), at(11, 100+10*100+6*500+700)},
			tasksCalm: []reading{at(0, 0)}, tasksAsked: []reading{at(1, 300)},
		},
	}
	r.report.Moves.Committed = 1
	cost, err := r.moveCPU()
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprintf("%.3f", *cost); got != "{1.500 0.700 0.100 0.500}" {
		t.Errorf("got %s", got)
	}
}
