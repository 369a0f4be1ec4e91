// Package metrics shows a node to Prometheus and to health checks. It reads the Stats that each role keeps
// anyway, at the moment of a scrape, so it costs packets nothing and an unscraped node nothing at all.
//
// No label names a task or a host, so a node's series do not grow with the fleet. Each role has a package beneath
// this one, so that a program which embeds a host links no other.
package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"perch.example/perch/internal/node/histogram"
	"perch.example/perch/internal/node/loop"
)

// A Node is a running role.
type Node interface {
	// Ready returns why the node should not be relied on yet. It waits for the node's own thread.
	Ready() error
	// Report gives the node's metrics.
	Report(Sink)
}

// Collector returns a node's metrics. It describes them by a report, so that each is declared once, beside its value.
// A registry unregisters a collector by its descriptions, so the node must report the same metrics after it has stopped.
func Collector(n Node) prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { n.Report(out) })
}

// A Sink takes the metrics of one scrape. It adds the prefix, and the suffix that their type calls for.
type Sink chan<- prometheus.Metric

const prefix = "perch_"

// Gauge reports a level.
func (s Sink) Gauge(name, help string, value float64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name, help, nil, nil), prometheus.GaugeValue, value)
}

// Counter reports a total.
func (s Sink) Counter(name, help string, value uint64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name+"_total", help, nil, nil), prometheus.CounterValue, float64(value))
}

// Gauges reports a level for each value of a label.
func (s Sink) Gauges(name, help, label string, values map[string]float64) {
	desc := prometheus.NewDesc(prefix+name, help, []string{label}, nil)
	for key, value := range values {
		s <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, key)
	}
}

// Counters reports a total for each value of a label.
func (s Sink) Counters(name, help, label string, values map[string]uint64) {
	desc := prometheus.NewDesc(prefix+name+"_total", help, []string{label}, nil)
	for key, value := range values {
		s <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(value), key)
	}
}

// Totals is Counters, for amounts that are not whole.
func (s Sink) Totals(name, help, label string, values map[string]float64) {
	desc := prometheus.NewDesc(prefix+name+"_total", help, []string{label}, nil)
	for key, value := range values {
		s <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, value, key)
	}
}

// Histogram reports durations.
func (s Sink) Histogram(name, help string, h histogram.Histogram) {
	buckets, count := make(map[float64]uint64), uint64(0)
	for i, n := range h.Counts {
		if count += n; i < len(histogram.Bounds) {
			buckets[histogram.Bounds[i].Seconds()] = count
		}
	}
	s <- prometheus.MustNewConstHistogram(prometheus.NewDesc(prefix+name+"_seconds", help, nil, nil), count, h.Sum.Seconds(), buckets)
}

// Socket reports what every role counts of its datagrams, together with the role's own drops.
func (s Sink) Socket(st loop.Stats, drops map[string]uint64) {
	ways := func(in, out uint64) map[string]uint64 { return map[string]uint64{"in": in, "out": out} }
	s.Counters("datagrams", "Datagrams received and sent.", "direction", ways(st.PacketsIn, st.PacketsOut))
	s.Counters("datagram_bytes", "Bytes of datagrams.", "direction", ways(st.BytesIn, st.BytesOut))
	s.Counters("control_bytes", "Bytes of datagrams that carry no task's packet.", "direction", ways(st.ControlBytesIn, st.ControlBytesOut))
	s.Counters("drops", "Datagrams dropped, by reason.", "reason", drops)
}

// OneIf turns a condition into a gauge's value.
func OneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
