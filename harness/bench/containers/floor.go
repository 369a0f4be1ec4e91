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
	// ClientLate is the benchmark's own share of any delay: the most by which it woke late for a write, on each stream in
	// each 2 s of all the traffic. A stall near this says little of the product.
	ClientLate judge.Distribution `json:"client_late_ms"`
	// StolenS is the processor time that a hypervisor kept from this machine, or from all the workers, over all the traffic.
	StolenS float64 `json:"stolen_s"`
}

func (r *run) floor() *Floor {
	calm := span{0, r.now()}
	if r.drainEvent() != nil {
		calm.to = r.drain.asked
	}
	var all, late []time.Duration
	groups := map[string][]time.Duration{}
	for _, c := range r.tasks {
		delays, _ := c.delays(calm)
		all = append(all, delays...)
		groups[c.Group.Name] = append(groups[c.Group.Name], delays...)
		for _, s := range c.streams {
			late = append(late, s.Overslept...)
		}
	}
	floor := &Floor{Delay: judge.Distribute(all), DelayByGroup: map[string]judge.Distribution{}, ClientLate: judge.Distribute(late)}
	for _, p := range r.nodeParts() {
		floor.StolenS += r.stolen[p.index]
	}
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
	fmt.Fprintf(w, "floor     p99 delay %.1f ms with nothing moving, and %.1f in the worst group; the client woke up to %.1f late (p99); %.2f s stolen in the run\n",
		f.Delay.P99, worst, f.ClientLate.P99, f.StolenS)
}
