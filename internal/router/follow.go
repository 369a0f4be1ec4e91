package router

import (
	"errors"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/feed"
)

// Call names one request to a Feed.
type Call uint64

// Feed carries the core's requests to replicas and other routers. Its methods never block or call the
// core. Results come later, through Core.Batch, Progress, Restore and Failed, which ignore ended calls.
type Feed interface {
	// Follow asks for the changes after a revision, and a heartbeat when there are none.
	Follow(call Call, from addr.Locator, after addr.Revision)
	// Snapshot asks for the whole state.
	Snapshot(call Call, from addr.Locator)
	// End is called once for each call, however it went.
	End(call Call)
}

const (
	// The time allowed for a first answer, and for each part of a snapshot. Both double with each failure
	// of the same peer, so that a slow network or a huge table delays a router but never locks it out.
	connectPatience  = 250 * time.Millisecond
	snapshotPatience = time.Second
	// retryAfter is a peer's rest after a failure. It doubles too, and is jittered.
	retryAfter   = 100 * time.Millisecond
	maxDoublings = 4
)

var errSilent = errors.New("the source fell silent")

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
	id       Call // zero if none is open
	peer     *peer
	answered bool
	deadline time.Time
}

type calls struct {
	open [purposes]call
	last Call
}

func (cs *calls) find(id Call) *call {
	for i := range cs.open {
		if id != 0 && cs.open[i].id == id {
			return &cs.open[i]
		}
	}
	return nil
}

func (cs *calls) excuse(d time.Duration) {
	for i := range cs.open {
		cs.open[i].deadline = cs.open[i].deadline.Add(d)
	}
}

func doubled(d time.Duration, p *peer) time.Duration { return d << min(p.failures, maxDoublings) }

// Batch takes one message of a Follow call. It does not keep the changes.
func (c *Core) Batch(now time.Time, id Call, batch feed.Batch) {
	call := c.calls.find(id)
	if call == nil {
		return
	}
	p, before := call.peer, c.state.Revision()
	call.answered, call.deadline = true, now.Add(silentAfter)
	err := c.applyNew(batch.Changes)
	if err == nil {
		p.failures = 0
	}
	c.hear(now, p, batch.Head, !batch.CatchingUp)
	if c.state.Revision() > before {
		c.applied(now)
	}
	if err != nil {
		// Committed history has one order, so one of the two tables is damaged. A snapshot settles it.
		c.logger.Error("a change does not fit the router's table", "source", p.locator, "error", err)
		c.lane.counters.Misfits++
		c.Failed(now, id, err)
		c.fetch(now, p)
	}
}

func (c *Core) applyNew(changes []feed.Change) error {
	for _, change := range changes {
		if change.Revision <= c.state.Revision() {
			continue
		}
		if err := c.apply(change); err != nil {
			return err
		}
	}
	return nil
}

// Progress says that part of a snapshot has arrived.
func (c *Core) Progress(now time.Time, id Call) {
	if call := c.calls.find(id); call != nil {
		call.deadline = now.Add(doubled(snapshotPatience, call.peer))
	}
}

// Restore takes the result of a Snapshot call, and takes over the state unless that would go back.
func (c *Core) Restore(now time.Time, id Call, state *feed.State) {
	call := c.calls.find(id)
	if call == nil {
		return
	}
	if state.Revision() <= c.state.Revision() {
		c.Failed(now, id, errors.New("the snapshot is no newer than the router's table"))
		return
	}
	c.logger.Info("restored a snapshot", "source", call.peer.locator, "revision", state.Revision(), "mappings", state.Table().Len())
	call.peer.failures = 0
	for i := range c.calls.open {
		c.end(&c.calls.open[i])
	}
	c.restore(state)
	c.peers.list(now, state.Routers())
	c.applied(now)
	c.steer(now)
}

// Failed says that a call has ended in an error, which is feed.ErrBehind if the source no longer keeps
// the next change.
func (c *Core) Failed(now time.Time, id Call, err error) {
	call := c.calls.find(id)
	if call == nil {
		return
	}
	p := call.peer
	c.end(call)
	if errors.Is(err, feed.ErrBehind) && !c.following(now) {
		c.fetch(now, p)
		return
	}
	c.logger.Debug("lost a source", "source", p.locator, "error", err)
	c.lane.counters.SourcesLost++
	rest := doubled(retryAfter, p)
	p.retryAt = now.Add(rest/2 + time.Duration(c.rand.Int64N(int64(rest))))
	p.failures++
}

// following reports whether a source that is itself up to date is sending changes.
func (c *Core) following(now time.Time) bool {
	for _, call := range c.calls.open[:snapshot] {
		if call.answered && call.peer.inReach(now) && call.peer.applied >= c.freshness.history[0] && call.peer.current {
			return true
		}
	}
	return false
}

func (c *Core) end(open *call) {
	if open.id != 0 {
		c.feed.End(open.id)
		*open = call{}
	}
}

func (c *Core) begin(now time.Time, why purpose, p *peer, patience time.Duration) Call {
	c.end(&c.calls.open[why])
	c.calls.last++
	c.calls.open[why] = call{id: c.calls.last, peer: p, deadline: now.Add(doubled(patience, p))}
	return c.calls.last
}

// watch ends the calls that have gone silent. A dead machine sends no FIN.
func (c *Core) watch(now time.Time) {
	for _, call := range c.calls.open {
		if call.id != 0 && !now.Before(call.deadline) {
			c.Failed(now, call.id, errSilent)
		}
	}
}

// steer points each Follow call at the best source for it.
func (c *Core) steer(now time.Time) {
	if c.calls.open[snapshot].id != 0 {
		return
	}
	for why := range snapshot {
		p := c.choose(now, why)
		if p == nil || p == c.calls.open[why].peer {
			continue
		}
		if p == c.calls.open[standby].peer {
			c.calls.open[primary], c.calls.open[standby] = c.calls.open[standby], c.calls.open[primary]
			continue
		}
		c.feed.Follow(c.begin(now, why, p, connectPatience), p.locator, c.state.Revision())
	}
}

// fetch asks for a snapshot, from fallback if no other peer is known to be ahead.
func (c *Core) fetch(now time.Time, fallback *peer) {
	if c.calls.open[snapshot].id != 0 {
		return
	}
	p := c.choose(now, snapshot)
	if p == nil {
		p = fallback
	}
	c.feed.Snapshot(c.begin(now, snapshot, p, snapshotPatience), p.locator)
}
