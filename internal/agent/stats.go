package agent

import "perch.example/perch/internal/histogram"

// Drop is a reason for discarding a message.
type Drop uint8

// The reasons.
const (
	DropNoRouter   Drop = iota // a miss, with no router to send it to
	DropHoldFull               // for a moving task, beyond the bounds on held packets
	DropFenced                 // from a copy of a task that has been replaced
	DropNotRunning             // from a task that is frozen or stopped
	DropOversize               // a payload over wire.MaxPayload
	DropUnexpected             // a message that is not for hosts, or for another incarnation
	dropEnd
)

func (d Drop) String() string {
	return [dropEnd]string{"no_router", "hold_full", "fenced_source", "not_running", "oversize", "unexpected"}[d]
}

// Stats counts what an agent holds and has done.
type Stats struct {
	Tasks, OpenMoves, CacheEntries int
	// Subscribed means that a router has been told of every task in the cache.
	Subscribed bool
	// HeldBytes is what moving tasks' packets take now, and HeldBytesPeak the most that they ever did.
	HeldBytes, HeldBytesPeak int
	// IncomingBytes is the state of the tasks that are being copied here.
	IncomingBytes int
	// FreezeTimes run from freezing a task to releasing or thawing it.
	FreezeTimes histogram.Histogram

	// DataPackets were sent by this host's tasks, and ViaRouter of them went to a router.
	DataPackets, ViaRouter uint64
	// PassedOn counts packets that came for a task that is not here.
	PassedOn       uint64
	CacheEvictions uint64
	HintsSent      uint64
	// Hedged counts packets sent again through a second router, because the first did not answer.
	Hedged uint64
	// Resent counts the times that an unanswered packet was sent again, because its route had changed.
	Resent uint64
	// Twins counts second copies of packets, sent to the targets of open moves.
	Twins uint64
	// GapsAbandoned counts the times that lost news could not be had again, and the whole cache was doubted.
	GapsAbandoned uint64
	// Silences counts the times that a host or router stopped answering.
	Silences uint64
	Drops    [dropEnd]uint64 // by Drop
}

// Stats returns the counters so far.
func (a *Agent) Stats() Stats {
	s := a.stats
	s.Tasks, s.OpenMoves, s.CacheEntries = len(a.tasks), len(a.moves), a.cache.Len()
	s.CacheEvictions, s.HintsSent = a.cache.Evictions(), a.hints.Stats.Sent
	s.Subscribed = a.subscription.complete && !a.subscription.timer.Pending()
	return s
}

func (a *Agent) drop(why Drop) { a.stats.Drops[why]++ }
