package host_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"perch.example/perch/host"
	"perch.example/perch/host/hostmetrics"
)

func TestAnEmbedderGetsTheHostsMetrics(t *testing.T) {
	c := startCluster()
	defer c.stop()
	from, to := c.startHost(host.Config{Rack: "r", CacheEntries: 7}), c.startHost(host.Config{Rack: "r"})
	check(c.move(c.create(host.EchoKind, from), to))

	registry := prometheus.NewRegistry()
	registry.MustRegister(hostmetrics.Collector(from))
	got := make(map[string]float64)
	for _, family := range must(registry.Gather()) {
		m := family.Metric[0]
		got[family.GetName()] = m.GetGauge().GetValue() + float64(m.GetHistogram().GetSampleCount())
	}
	if got["perch_host_freeze_seconds"] != 1 || got["perch_host_cache_limit_entries"] != 7 {
		t.Errorf("the metrics are %v", got)
	}
}
