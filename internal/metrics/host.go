package metrics

import (
	"perch.example/perch/host"
	"perch.example/perch/internal/loop"
)

// Host shows a host agent. It is ready once it has registered, whatever becomes of the store afterwards.
func Host(a *host.Agent) Node { return hostNode{a} }

type hostNode struct{ agent *host.Agent }

func (n hostNode) Ready() error { return n.agent.Do(func() {}) }

func (n hostNode) collect(s sink) {
	st := n.agent.Stats()
	s.socket(loop.Stats{
		PacketsIn: st.PacketsIn, PacketsOut: st.PacketsOut, BytesIn: st.BytesIn, BytesOut: st.BytesOut,
		ControlBytesIn: st.ControlBytesIn, ControlBytesOut: st.ControlBytesOut,
	}, st.Drops)
	s.gauge("host_tasks", "Tasks on the host, with those that are coming or going.", float64(st.Tasks))
	s.gauge("host_open_moves", "Open moves from and to the host.", float64(st.OpenMoves))
	s.histogram("host_freeze", "Time from freezing a task to releasing or thawing it, on the source.", st.FreezeTimes)
	s.gauge("host_held_bytes", "Memory taken by moving tasks' packets.", float64(st.HeldBytes))
	s.counters("host_task_packets", "Packets from the host's tasks, by their first hop.", "path",
		map[string]uint64{"direct": st.DataPackets - st.ViaRouter, "router": st.ViaRouter})
	s.counter("host_passed_on_packets", "Packets that came for a task that is not here.", st.PassedOn)
	s.gauge("host_cache_entries", "Mappings in the cache.", float64(st.CacheEntries))
	s.gauge("host_cache_limit_entries", "The most mappings that the cache may hold.", float64(st.CacheLimit))
	s.counter("host_cache_evictions", "Mappings that made way for others.", st.CacheEvictions)
	s.counter("host_bulletin_gaps_abandoned", "Times that lost bulletins could not be had again.", st.GapsAbandoned)
	s.counter("host_silences", "Times that a host or router stopped answering.", st.Silences)
	s.counter("host_stream_retransmissions", "Stream segments sent again.", st.Streams.Retransmitted)
	s.counter("host_stream_failures", "Streams that ended in an error.", st.Streams.Failed)
}
