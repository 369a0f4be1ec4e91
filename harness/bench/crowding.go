package bench

import (
	"time"

	"perch.example/perch/harness/bench/node"
	"perch.example/perch/harness/poller"
)

const (
	// A machine with more hosts than this on each core is crowded.
	crowdedAbove = 400

	crowdedBatch = 4 * time.Millisecond
	maxBatch     = poller.MaxGap
	// bulletinsPerCore is how many hosts a second each core of a crowded machine is woken for.
	bulletinsPerCore = 1250
	maxLap           = time.Minute
)

// Crowding reports a run's node.Crowding.
type Crowding struct {
	BatchMs       float64 `json:"batch_ms"`
	BulletinLapMs float64 `json:"bulletin_lap_ms"`
}

// crowding decides what the run gives up in order to fit its machines, and says so.
func (c *coordinator) crowding() (chosen node.Crowding) {
	cores := 0
	for _, m := range c.fleet.machines[c.layout.Dedicated:] {
		cores += m.Cores
	}
	if perCore := c.plan.Fleet.Hosts / max(cores, 1); perCore > crowdedAbove {
		chosen = node.Crowding{Batch: crowdedBatch, BulletinLap: min(time.Duration(perCore)*time.Second/bulletinsPerCore, maxLap)}
	}
	if c.options.Batch != nil {
		chosen.Batch = *c.options.Batch
	}
	if c.options.BulletinLap != nil {
		chosen.BulletinLap = *c.options.BulletinLap
	}
	if chosen != (node.Crowding{}) {
		c.report.Crowding = &Crowding{milliseconds(chosen.Batch), milliseconds(chosen.BulletinLap)}
		c.say("%d hosts share %s: --batch %v --bulletin-lap %v", c.plan.Fleet.Hosts, count(cores, "core"), chosen.Batch, chosen.BulletinLap)
	}
	return chosen
}
