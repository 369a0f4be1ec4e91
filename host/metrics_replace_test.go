package host_test

import (
	"errors"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"perch.example/perch/host"
	"perch.example/perch/host/hostmetrics"
	"perch.example/perch/tests/known"
)

// An agent that was fenced has stopped for good, so its program starts another.
func TestAnEmbedderCanReplaceItsAgentsMetrics(t *testing.T) {
	c := startCluster()
	defer c.stop()
	registry := prometheus.NewRegistry()
	first := c.startHost(host.Config{Rack: "r"})
	collector := hostmetrics.Collector(first)
	registry.MustRegister(collector)
	check(first.Close())
	symptom := errors.New("the stopped agent's collector cannot be unregistered")
	if registry.Unregister(collector) {
		registry.MustRegister(hostmetrics.Collector(c.startHost(host.Config{Rack: "r"})))
		_, symptom = registry.Gather()
	}
	known.Fails(t, "embedder-cannot-replace-metrics", symptom)
}
