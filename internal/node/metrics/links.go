package metrics

import (
	"net"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/vishvananda/netlink"
)

var linkDrops = prometheus.NewDesc("perch_link_drops_total", "Packets of any program that a link's queue has dropped.", []string{"device"}, nil)

// links reports what the queues of the node's links drop. No send fails if a queue drops a datagram that it has taken.
type links struct{}

func (links) Describe(to chan<- *prometheus.Desc) { to <- linkDrops }

// Collect leaves out what it cannot read, so that the node's own metrics still come.
func (links) Collect(to chan<- prometheus.Metric) {
	queues, _ := netlink.QdiscList(nil)
	drops := map[int]uint32{}
	for _, q := range queues {
		if attrs := q.Attrs(); q.Type() != "noqueue" && attrs.Statistics != nil && attrs.Statistics.Queue != nil {
			// A queue counts its children's drops too, so a sum would count them twice.
			drops[attrs.LinkIndex] = max(drops[attrs.LinkIndex], attrs.Statistics.Queue.Drops)
		}
	}
	devices, _ := net.Interfaces()
	for _, device := range devices {
		if n, queued := drops[device.Index]; queued {
			delete(drops, device.Index) // a list that was read while links changed may have one twice
			if metric, err := prometheus.NewConstMetric(linkDrops, prometheus.CounterValue, float64(n), device.Name); err == nil {
				to <- metric
			}
		}
	}
}
