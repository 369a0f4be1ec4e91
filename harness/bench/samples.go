package bench

import (
	"context"

	"perch.example/perch/harness/bench/machine"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// Sample is what each role held at about one time on the traffic's clock.
type Sample struct {
	Seconds float64   `json:"at_s"`
	Store   Footprint `json:"store"`
	Routers Footprint `json:"routers"`
	Hosts   Footprint `json:"hosts"`
}

// Footprint adds up the living processes of a role.
type Footprint struct {
	Processes  int     `json:"processes"`
	MemoryMiB  float64 `json:"memory_mib"`
	Goroutines int     `json:"goroutines"`
	DiskMiB    float64 `json:"disk_mib"`
}

func (c *coordinator) sample(ctx context.Context) {
	every := c.options.SampleEvery
	for at := every / 2; every > 0 && at+every/2 <= c.plan.Duration && c.until(ctx, at); at += every {
		began := history.Now()
		machines, err := ask[map[scenario.Role]machine.Footprint](ctx, c.fleet, "Footprints", every/4)
		if !c.check(err) {
			return
		}
		total := func(role scenario.Role) Footprint {
			var sum machine.Footprint
			for _, m := range machines {
				f := m[role]
				sum.Processes, sum.Goroutines = sum.Processes+f.Processes, sum.Goroutines+f.Goroutines
				sum.Memory, sum.Disk = sum.Memory+f.Memory, sum.Disk+f.Disk
			}
			return Footprint{sum.Processes, mebibytes(sum.Memory), sum.Goroutines, mebibytes(sum.Disk)}
		}
		c.report.Samples = append(c.report.Samples,
			Sample{round(began.Sub(c.start).Seconds()), total(scenario.Replica), total(scenario.Router), total(scenario.Host)})
	}
}
