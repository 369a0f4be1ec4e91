package host_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"perch.example/perch/host"
	"perch.example/perch/host/hostmetrics"
)

// An agent that was fenced has stopped for good, so its program starts another.
func TestAnEmbedderCanReplaceItsAgentsMetrics(t *testing.T) {
	c := startCluster()
	defer c.stop()
	registry := prometheus.NewPedanticRegistry()
	first := c.startHost(host.Config{Rack: "r"})
	collector := hostmetrics.Collector(first)
	registry.MustRegister(collector)
	check(first.Close())
	if !registry.Unregister(collector) {
		t.Fatal("the stopped agent's collector cannot be unregistered")
	}
	registry.MustRegister(hostmetrics.Collector(c.startHost(host.Config{Rack: "r"})))
	if families, err := registry.Gather(); err != nil || len(families) == 0 {
		t.Errorf("a scrape has %d metrics: %v", len(families), err)
	}
}
