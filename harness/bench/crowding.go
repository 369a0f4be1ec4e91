package bench

import (
	"time"

	"perch.example/perch/harness/judge"
)

const (
	// A machine with more hosts than this on each core is crowded.
	crowdedAbove = 400
	// With the kernel's TCP, a host costs so much more that this many are too many.
	crowdedAboveWithTCP = 2
	crowdedBatch        = 4 * time.Millisecond
)

// Crowding reports that a run's hosts were served in batches.
type Crowding struct {
	BatchMs float64 `json:"batch_ms"`
	RoundMs float64 `json:"round_ms,omitempty"`
}

// crowding decides how much latency the run gives up in order to fit its machines, and says so.
func (c *coordinator) crowding() (batch, round time.Duration) {
	cores := 0
	for _, m := range c.fleet.machines[c.layout.Dedicated:] {
		cores += m.Cores
	}
	if c.options.Batch != nil {
		batch = *c.options.Batch
	} else if c.plan.Fleet.Hosts/max(cores, 1) > crowdedAbove {
		batch = crowdedBatch
	} else if c.layout.TCP && c.plan.Fleet.Hosts > crowdedAboveWithTCP*cores {
		round = crowdedBatch
		c.report.Crowding = &Crowding{RoundMs: judge.Millis(round)}
		c.say("%d hosts share %s: rounds of up to %v while those are short", c.plan.Fleet.Hosts, count(cores, "core"), round)
	}
	if batch > 0 {
		c.report.Crowding = &Crowding{BatchMs: judge.Millis(batch)}
		c.say("%d hosts share %s: --batch %v", c.plan.Fleet.Hosts, count(cores, "core"), batch)
	}
	return batch, round
}
