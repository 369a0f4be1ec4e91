// Package hostnode has the metrics and the readiness of a host.
package hostnode

import (
	"perch.example/perch/host"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/node/metrics"
)

// New shows a host agent.
func New(a *host.Agent) metrics.Node { return node{a} }

type node struct{ agent *host.Agent }

func (n node) Ready() error { return n.agent.Ready() }

func (n node) Report(s metrics.Sink) {
	st := n.agent.Stats()
	s.Socket(loop.Stats{
		PacketsIn: st.PacketsIn, PacketsOut: st.PacketsOut, BytesIn: st.BytesIn, BytesOut: st.BytesOut,
		ControlBytesIn: st.ControlBytesIn, ControlBytesOut: st.ControlBytesOut,
	}, st.Drops)
	s.Gauge("host_tasks", "Tasks on the host, with those that are coming or going.", float64(st.Tasks))
	s.Gauge("host_open_moves", "Open moves from and to the host.", float64(st.OpenMoves))
	s.Histogram("host_freeze", "Time from freezing a task to releasing it or to its running again, on the source.", st.FreezeTimes)
	s.Gauge("host_held_bytes", "Memory taken by moving tasks' packets.", float64(st.HeldBytes))
	s.Counters("host_task_packets", "Packets from the host's tasks, by their first hop.", "path",
		map[string]uint64{"direct": st.DataPackets - st.ViaRouter, "router": st.ViaRouter})
	s.Counter("host_passed_on_packets", "Packets that came for a task that is not here.", st.PassedOn)
	s.Gauge("host_cache_entries", "Mappings in the cache.", float64(st.CacheEntries))
	s.Gauge("host_cache_limit_entries", "The most mappings that the cache may hold.", float64(st.CacheLimit))
	s.Counter("host_cache_evictions", "Mappings that made way for others.", st.CacheEvictions)
	s.Counter("host_bulletin_gaps_abandoned", "Times that lost bulletins could not be had again.", st.GapsAbandoned)
	s.Counter("host_silences", "Times that packets to a task drew no echo.", st.Silences)
	s.Counter("host_retried_packets", "Packets sent again because they drew no echo.", st.Retries)
	s.Counter("host_repaired_packets", "Packets sent again because they drew no receipt.", st.Repairs)
	s.Counter("host_absorbed_packets", "Repeats by a transport of packets that the host still had, which went no further.", st.Absorbed)
	s.Counter("host_echoes", "Echoes that took a datagram of their own.", st.Echoes)
	s.Counter("host_duplicate_packets", "Copies of packets that were kept from tasks.", st.Duplicates)
	s.Counter("host_bulk_sent_bytes", "Bytes of tasks' states that were sent by TCP.", st.BulkBytes)
	s.Counter("host_bulk_failures", "Connections for large states that could not be opened.", st.BulkFailures)
	s.Counter("host_gateway_failovers", "Times that packets were taken from a silent gateway to another.", st.Failovers)
	if g := st.Gateway; g != nil {
		s.Counters("gateway_packets", "Packets passed, in to the tasks or out from them.", "direction", map[string]uint64{"in": g.PacketsIn, "out": g.PacketsOut})
		s.Counters("gateway_bytes", "Bytes passed, in to the tasks or out from them.", "direction", map[string]uint64{"in": g.BytesIn, "out": g.BytesOut})
	}
	s.Counter("host_stream_retransmissions", "Stream segments sent again.", st.Streams.Retransmitted)
	s.Counter("host_stream_failures", "Streams that ended in an error.", st.Streams.Failed)
}
