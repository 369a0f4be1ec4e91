// Package presence is how a node learns whether its datagrams pass in both directions, and how a host learns that
// the store has given it up. It is pure.
//
// Replicas and routers are few, and keep asking each other. Hosts are many, so the leader calls each in turn, and a
// host asks only when its call is overdue. The store therefore need not remember a host in order to fence it.
package presence

import (
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	probeEvery = 500 * time.Millisecond
	// maxMissed rounds may go unanswered. Rounds are counted and not timed, so a pause of this node is no silence.
	maxMissed = 4
)

// A Prober asks a replica's or router's peers for signs of life. The zero Prober is ready for use.
type Prober struct {
	next     time.Time
	missed   int // rounds since anybody answered
	missedBy map[addr.Locator]int
}

// Due reports whether it is time to call Ask.
func (p *Prober) Due(now time.Time) bool { return !now.Before(p.next) }

// Ask begins a round.
func (p *Prober) Ask(now time.Time, sender wire.Sender, peers []addr.Locator) {
	if p.missedBy == nil {
		p.missedBy = make(map[addr.Locator]int)
	}
	maps.DeleteFunc(p.missedBy, func(l addr.Locator, _ int) bool { return !slices.Contains(peers, l) })
	for _, l := range peers {
		p.missedBy[l]++
		sender.Send(l, &wire.Hello{})
	}
	p.next = now.Add(probeEvery)
	p.missed++
	if len(peers) == 0 {
		p.missed = 0
	}
}

// Answered takes a reply.
func (p *Prober) Answered(from addr.Locator, m *wire.Hello) {
	if !m.Old {
		p.missed = 0
		delete(p.missedBy, from)
	}
}

// AnsweredByDetour takes a reply that came and went by way of a host. Datagrams pass, though not to that peer.
func (p *Prober) AnsweredByDetour() { p.missed = 0 }

// Doubtful reports whether a whole round has gone unanswered. Another node's silence may then be this one's fault.
func (p *Prober) Doubtful() bool { return p.missed > 1 }

// Isolated reports whether nobody has answered for 2 s.
func (p *Prober) Isolated() bool { return p.missed > maxMissed }

// Reaches is false once a peer has not answered for 2 s.
func (p *Prober) Reaches(peer addr.Locator) bool { return p.missedBy[peer] <= maxMissed }
