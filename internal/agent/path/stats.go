package path

import "perch.example/perch/internal/agent/routes"

// Drop is a reason for discarding a message.
type Drop uint8

// The reasons.
const (
	DropNoRouter   Drop = iota // a miss, with no router to send it to
	DropHoldFull               // for a moving task, beyond the bounds on held packets
	DropFenced                 // from a copy of a task that has been replaced
	DropNotRunning             // from a task that is frozen or stopped
	DropOversize               // a payload over wire.PayloadRoom
	DropUnexpected             // a message that is not for hosts, or for another incarnation
	DropNoGateway              // for an outside address that no known gateway passes
	DropDNS                    // a DNS question that is malformed, or over its task's or its lane's limit
	DropTenant                 // from a tenant that may not reach its task's
	DropFlood                  // beyond the rate to which a flood is held
	dropEnd
)

func (d Drop) String() string {
	return [dropEnd]string{"no_router", "hold_full", "fenced_source", "not_running", "oversize", "unexpected", "no_gateway", "dns", "tenant", "flood"}[d]
}

// Counters is what a lane has done.
type Counters struct {
	// DataPackets were sent by this host's tasks, and ViaRouter of them went to a router.
	DataPackets, ViaRouter uint64
	// PassedOn counts packets that came for a task that is not here.
	PassedOn uint64
	// Twins counts second copies of packets, sent to tentative places.
	Twins uint64
	// Echoes counts those that found no packet to ride on.
	Echoes uint64
	// Silences counts the times that a way drew no echo, and Retries the packets that were then sent again.
	Silences, Retries uint64
	// Repairs counts the packets that were sent again for want of a receipt.
	Repairs uint64
	// Absorbed counts the packets that a transport sent again while this host still had them, and that went no further.
	Absorbed uint64
	// Failovers counts the times that packets were taken from a silent gateway to another.
	Failovers uint64
	// Duplicates counts packets that a task was not given, because it has had them or may have.
	Duplicates uint64
	Drops      [dropEnd]uint64 // by Drop
}

func (c *Counters) add(d *Counters) {
	c.DataPackets += d.DataPackets
	c.ViaRouter += d.ViaRouter
	c.PassedOn += d.PassedOn
	c.Twins += d.Twins
	c.Echoes += d.Echoes
	c.Silences += d.Silences
	c.Retries += d.Retries
	c.Repairs += d.Repairs
	c.Absorbed += d.Absorbed
	c.Failovers += d.Failovers
	c.Duplicates += d.Duplicates
	for why, n := range d.Drops {
		c.Drops[why] += n
	}
}

// Stats counts what a path holds and has done.
type Stats struct {
	Counters
	routes.Stats
	HintsSent uint64
	// HeldBytes is what moving tasks' packets take now, and HeldBytesPeak the most that they ever did.
	HeldBytes, HeldBytesPeak int
	// Kept is how many packets await an echo, and Awaited how many a receipt.
	Kept, Awaited int
}

// Stats returns the counters so far.
func (p *Path) Stats() Stats {
	s := Stats{Stats: p.routes.Stats(), HeldBytes: int(p.held.now.Load()), HeldBytesPeak: int(p.held.peak.Load())}
	s.Drops[DropUnexpected] = p.unexpected
	for _, l := range p.lanes {
		s.add(&l.counters)
		s.HintsSent += l.hints.Stats.Sent
		s.Kept += l.kept
		s.Awaited += l.awaited.packets
	}
	return s
}
