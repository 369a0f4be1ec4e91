// Package hostmetrics gives a program that embeds a host agent the metrics of `perch host`. It is apart
// from package host, so that other programs need not link Prometheus.
package hostmetrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"perch.example/perch/host"
	"perch.example/perch/internal/node/metrics"
	"perch.example/perch/internal/node/metrics/hostnode"
)

// Collector returns an agent's metrics, for the program's own registry. A scrape briefly takes the agent's loop,
// as do Register and Unregister. Unregister a stopped agent's collector before registering its successor's.
func Collector(a *host.Agent) prometheus.Collector { return metrics.Collector(hostnode.New(a)) }
