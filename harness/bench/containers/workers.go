package containers

import (
	"fmt"
	"io"
	"strings"
)

// A WorkerLoad says what a worker ran, and how hard it worked, so that a reader can find the one that binds.
type WorkerLoad struct {
	Address string   `json:"address"`
	Nodes   []string `json:"nodes"`
	Cores   int      `json:"cores"`
	// MTU is that of its nodes' links.
	MTU int `json:"mtu"`
	// StolenS is over all the traffic.
	StolenS float64 `json:"stolen_s"`
	// These are averages over the drain: of the whole machine, and of its nodes' links together.
	BusyCores    float64 `json:"busy_cores"`
	StolenCores  float64 `json:"stolen_cores"`
	SentGbit     float64 `json:"sent_gbit_per_s"`
	ReceivedGbit float64 `json:"received_gbit_per_s"`
}

// tolerableTheft is the share of a machine's time that a hypervisor may take before a run says nothing of speed.
const tolerableTheft = 0.1

// WriteSummary writes one line for a person, or none for a run without a drain.
func (l WorkerLoad) WriteSummary(w io.Writer) {
	if l.BusyCores == 0 {
		return
	}
	warning := ""
	if l.StolenCores > tolerableTheft*float64(l.Cores) {
		warning = " (over a tenth: distrust the times)"
	}
	fmt.Fprintf(w, "worker    %.1f of %d cores busy in the drain, %.2f stolen%s; %.2f Gbit/s out, %.2f in: %s\n",
		l.BusyCores, l.Cores, l.StolenCores, warning, l.SentGbit, l.ReceivedGbit, strings.Join(l.Nodes, " "))
}

func (r *run) workerLoads() (loads []WorkerLoad) {
	seconds := (r.drain.ended - r.drain.asked).Seconds()
	for _, p := range r.parts[1:] {
		load := WorkerLoad{Address: p.remote.Name, Cores: r.inventories[p.index].Cores, MTU: r.mtu(), StolenS: r.stolen[p.index]}
		for _, n := range r.layout.all {
			if n.site == p.index {
				load.Nodes = append(load.Nodes, n.name)
			}
		}
		if r.meters != nil {
			log := r.meters[p.index]
			load.BusyCores, load.StolenCores = log.Time.Busy/seconds, log.Time.Stolen/seconds
			for _, link := range log.Links {
				load.SentGbit += 8e-9 * float64(link.Sent) / seconds
				load.ReceivedGbit += 8e-9 * float64(link.Received) / seconds
			}
		}
		loads = append(loads, load)
	}
	return loads
}

// nodeParts returns the parts that run the nodes. A coordinator's machine counts only if it has no workers.
func (r *run) nodeParts() []part {
	if len(r.parts) > 1 {
		return r.parts[1:]
	}
	return r.parts
}
