package host

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/agent/cache"
	"perch.example/perch/internal/node/histogram"
)

// Stats counts what an agent holds and has done.
type Stats struct {
	Tasks, OpenMoves, CacheEntries, CacheLimit int
	// Subscribed means that a router knows every task in the cache, and sends this host news only of those.
	Subscribed bool
	// HeldBytes is what moving tasks' packets take now, and HeldBytesPeak the most that they ever did.
	HeldBytes, HeldBytesPeak int

	PacketsIn, PacketsOut, BytesIn, BytesOut uint64
	// Control is every datagram that carries no task's packet.
	ControlBytesIn, ControlBytesOut uint64
	// DataPackets were sent by this host's tasks, and ViaRouter of them went to a router.
	DataPackets, ViaRouter uint64
	// PassedOn counts packets that came for a task that is not here.
	PassedOn                  uint64
	CacheEvictions, HintsSent uint64
	// Silences counts the times that packets to a task drew no echo, and Retries the packets that were then sent again.
	Silences, Retries uint64
	// Repairs counts the packets that were sent again for want of a receipt.
	Repairs uint64
	// Absorbed counts the packets that a transport sent again while the host still had them, and that went no further.
	Absorbed uint64
	// Echoes counts those that took a datagram of their own, and Duplicates the copies that were kept from tasks.
	Echoes, Duplicates uint64
	// GapsAbandoned counts the times that lost bulletins could not be had again.
	GapsAbandoned uint64
	// FreezeTimes run from freezing a task to releasing it, or to its running again.
	FreezeTimes Histogram
	// BulkBytes is the state that the host has sent by TCP, and BulkFailures counts the connections for that which it could not open.
	BulkBytes, BulkFailures uint64
	// Drops counts discarded datagrams by reason.
	Drops   map[string]uint64
	Streams StreamStats
	// Failovers counts the times that packets were taken from a silent gateway to another.
	Failovers uint64
	// Gateway is nil unless the host is one.
	Gateway *GatewayStats
}

// A Histogram counts durations in the buckets of [HistogramBounds], and one more for all that are longer.
type Histogram = histogram.Histogram

// HistogramBounds returns the buckets' upper limits.
func HistogramBounds() []time.Duration { return slices.Clone(histogram.Bounds[:]) }

// Stats returns the counters so far. It works after Close too.
func (a *Agent) Stats() Stats {
	var core agent.Stats
	var streams StreamStats
	socket := a.loop.Stats()
	drops := socket.Drops(map[string]uint64{})
	a.enter(func(time.Time) {
		if core, streams = a.core.Stats(), a.runtime.Stats(); a.namespaces != nil {
			a.namespaces.Drops(drops)
		}
	})
	for why, n := range core.Drops {
		drops[agent.Drop(why).String()] = n
	}
	var passed *GatewayStats
	if a.gateway != nil {
		a.gateway.Drops(drops)
		passed = new(a.gateway.Stats())
	}
	var bulkBytes, bulkFailures uint64
	if a.conduits != nil {
		bulkBytes, bulkFailures = a.conduits.Stats()
	}
	return Stats{
		BulkBytes: bulkBytes, BulkFailures: bulkFailures,
		Tasks: core.Tasks, OpenMoves: core.OpenMoves, CacheEntries: core.CacheEntries, Subscribed: core.Subscribed,
		HeldBytes: core.HeldBytes, HeldBytesPeak: core.HeldBytesPeak,
		PacketsIn: socket.PacketsIn, PacketsOut: socket.PacketsOut, BytesIn: socket.BytesIn, BytesOut: socket.BytesOut,
		ControlBytesIn: socket.ControlBytesIn, ControlBytesOut: socket.ControlBytesOut,
		DataPackets: core.DataPackets, ViaRouter: core.ViaRouter, PassedOn: core.PassedOn,
		CacheEvictions: core.CacheEvictions, HintsSent: core.HintsSent,
		Silences: core.Silences, Retries: core.Retries, Repairs: core.Repairs, Echoes: core.Echoes, Duplicates: core.Duplicates,
		CacheLimit: cmp.Or(a.cfg.CacheEntries, cache.DefaultLimit), GapsAbandoned: core.GapsAbandoned, FreezeTimes: core.FreezeTimes,
		Drops: drops, Streams: streams, Absorbed: core.Absorbed, Failovers: core.Failovers, Gateway: passed,
	}
}
