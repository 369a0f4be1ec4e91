package containers

import (
	"fmt"
	"io"
	"time"

	"perch.example/perch/harness/judge"
)

// A Floor is what the machine and the load cost with nothing moving.
type Floor struct {
	// Delay is that of the writes that were due before the drain, or of all if there is none.
	Delay        judge.Distribution            `json:"delay_ms"`
	DelayByGroup map[string]judge.Distribution `json:"delay_ms_by_group"`
	// StolenS is the processor time that a hypervisor kept from this machine, over all the traffic.
	StolenS float64 `json:"stolen_s"`
}

func (r *run) floor() *Floor {
	calm := span{0, r.now()}
	if r.drainEvent() != nil {
		calm.to = r.drain.asked
	}
	var all []time.Duration
	groups := map[string][]time.Duration{}
	for _, c := range r.containers {
		delays, _ := c.delays(calm)
		all = append(all, delays...)
		groups[c.Group.Name] = append(groups[c.Group.Name], delays...)
	}
	floor := &Floor{Delay: judge.Distribute(all), DelayByGroup: map[string]judge.Distribution{}, StolenS: r.stolen}
	for name, delays := range groups {
		floor.DelayByGroup[name] = judge.Distribute(delays)
	}
	return floor
}

// WriteSummary writes the floor for a person.
func (f *Floor) WriteSummary(w io.Writer) {
	worst := 0.0
	for _, d := range f.DelayByGroup {
		worst = max(worst, d.P99)
	}
	fmt.Fprintf(w, "floor     p99 delay %.1f ms with nothing moving, and %.1f in the worst group; %.2f s stolen in the run\n", f.Delay.P99, worst, f.StolenS)
}
