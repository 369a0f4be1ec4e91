package path

import (
	"sync/atomic"

	"perch.example/perch/internal/wire"
)

// A link with a long queue drops most packets once it is full. Many pairs then fall silent, and their searches alone
// would keep it full. The senders see too little to tell that from a fault, so the hosts behind the link tell them.

// A jam is a host's view of the way to itself. It takes late packets from two hosts, some time apart, with no prompt one
// between. So neither a slow peer nor the end of a pause makes one. Its methods may run in parallel.
type jam struct {
	suspected atomic.Uint64 // when the first late packet came, or zero
	witness   atomic.Uint64 // its origin
	until     atomic.Uint64
}

func (j *jam) holds(clock tick) bool { return clock < j.until.Load() }

// judge takes a new packet. Copies count too, since little else crosses a full link. Like a backoff, it seldom writes.
func (j *jam) judge(clock tick, m *wire.Data, starved bool) {
	late := jamDelay
	if m.Flags&wire.FlagRetry != 0 { // it may have waited at its origin
		late = retryFor + lateAfter
	}
	number, from, suspected := m.Number, m.Origin, j.suspected.Load()
	switch {
	case clock <= number+ticks(lateAfter):
		if suspected != 0 {
			j.suspected.Store(0)
			j.until.Store(0)
		}
	case clock <= number+ticks(late) || clock >= number+ticks(promise) && !starved:
	case j.holds(clock):
		if clock+ticks(jamLasts-clockSlack) > j.until.Load() {
			j.until.Store(clock + ticks(jamLasts))
		}
	case clock >= suspected+ticks(jamLasts):
		j.suspected.Store(clock)
		j.witness.Store(uint64(from))
	case clock >= suspected+ticks(jamAfter) && j.witness.Load() != uint64(from):
		j.until.Store(clock + ticks(jamLasts))
	}
}

// hearJam takes a new packet's word on the way to its sender.
func (p *peer) hearJam(m *wire.Data) {
	if p.jammedUntil = 0; m.Jammed {
		p.jammedUntil = m.Number + ticks(jamLasts)
	}
}

// jammed reports whether a packet to the peer, or its echo, must cross a jam.
func (p *peer) jammed(clock tick) bool {
	return clock < p.jammedUntil || p.slot.lane.path.jam.holds(clock)
}
