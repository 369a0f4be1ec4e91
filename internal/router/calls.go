package router

import (
	"slices"
	"time"
)

const (
	// patience is the least time allowed for a first answer, and between signs of a snapshot's progress.
	patience    = 250 * time.Millisecond
	maxPatience = 8 * time.Second
	// A peer that failed is left alone for about this long, doubling.
	minRest = 100 * time.Millisecond
	maxRest = 400 * time.Millisecond
)

// A purpose is one of the calls that a router has open at once. It follows two sources and takes each
// change from whichever brings it first, so the loss of either costs no time.
type purpose int

const (
	primary  purpose = iota // the leader if possible, which has each change first
	standby                 // a router if possible, which helps when the store is out of reach
	snapshot                // open only while the router is too far behind to follow
	purposes
)

type call struct {
	id              Call // zero if none is open
	peer            *peer
	began, deadline time.Time
	heard           bool // the peer was in reach at the start, so its silence means something
	patient         bool // it has been allowed extra time for its first answer
	excused         bool // its deadline passed while the router was off the CPU
	answered        bool
}

// calls keeps the open calls and their deadlines.
type calls struct {
	open    [purposes]call
	last    Call
	connect time.Duration // how long the latest first answer took
	behind  *peer         // said that the router needs a snapshot, which has yet to be asked for
}

func (cs *calls) find(id Call) *call {
	for i := range cs.open {
		if id != 0 && cs.open[i].id == id {
			return &cs.open[i]
		}
	}
	return nil
}

// begin allows a peer that has failed more time, in case the network is merely slow, but only one such
// call at once. The other stays quick, in case the network was broken and has just healed.
func (cs *calls) begin(now time.Time, why purpose, p *peer) Call {
	allowed := min(max(patience, 2*cs.connect), maxPatience)
	patient := p.failures > 0 && why != snapshot &&
		!slices.ContainsFunc(cs.open[:], func(c call) bool { return c.patient && !c.answered })
	if patient {
		allowed = p.doubled(allowed, maxPatience)
	}
	cs.last++
	cs.open[why] = call{id: cs.last, peer: p, began: now, deadline: now.Add(allowed), heard: p.inReach(now), patient: patient}
	return cs.last
}

// answer notes a sign of life, and how soon the next is due.
func (cs *calls) answer(now time.Time, c *call, next time.Duration) {
	// An answer past the deadline has waited for a paused router, and says nothing of the network.
	if !c.answered && !c.excused && now.Before(c.deadline) {
		cs.connect = now.Sub(c.began)
	}
	c.answered, c.deadline = true, now.Add(next)
}

// excuse gives every call until the given time, after the router itself has been off the CPU.
func (cs *calls) excuse(until time.Time) {
	for i := range cs.open {
		if c := &cs.open[i]; c.deadline.Before(until) {
			c.deadline, c.excused = until, true
		}
	}
}
