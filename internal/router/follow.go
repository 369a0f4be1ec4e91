package router

import (
	"cmp"
	"errors"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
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

var errSilent = errors.New("the source fell silent")

// Batch takes one message of a Follow call. It does not keep the changes.
func (c *Core) Batch(now time.Time, id Call, batch feed.Batch) {
	call := c.calls.find(id)
	if call == nil {
		return
	}
	p, before := call.peer, c.state.Revision()
	kin := c.kin(p, batch.Store, batch.Head)
	if !kin && batch.Head > 0 {
		c.Failed(now, id, errForeign)
		return
	}
	c.calls.answer(now, call, silentAfter)
	err := c.applyNew(now, batch.Store, batch.Changes)
	if err == nil {
		p.failures = 0
	}
	current := kin && !batch.CatchingUp
	if current {
		c.prove()
	}
	c.hear(now, p, batch.Head, current)
	if c.freshness.confirm(now, p); c.state.Revision() > before {
		c.applied(now)
	} else if c.mode != Serving {
		c.review(now)
	}
	if err != nil {
		// Committed history has one order, so one of the two tables is damaged. A snapshot settles it.
		c.logger.Error("a change does not fit the router's table", "source", p.locator, "error", err)
		c.lane.counters.Misfits++
		c.Failed(now, id, err)
		c.fetch(now, p)
	}
}

func (c *Core) applyNew(now time.Time, store wire.StoreID, changes []feed.Change) error {
	if c.state.Revision() == 0 && len(changes) > 0 {
		c.adopt(store)
	}
	for _, change := range changes {
		if change.Revision <= c.state.Revision() {
			continue
		}
		if err := c.apply(now, change); err != nil {
			return err
		}
	}
	return nil
}

// Progress says that a snapshot is still on its way.
func (c *Core) Progress(now time.Time, id Call) {
	if call := c.calls.find(id); call != nil {
		call.peer.heard = now
		c.calls.answer(now, call, call.peer.doubled(patience, maxPatience))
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
	if !c.kin(call.peer, state.Store(), state.Revision()) {
		c.Failed(now, id, errForeign)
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
	p, behind := call.peer, errors.Is(err, feed.ErrBehind)
	if behind {
		c.calls.answer(now, call, 0)
	}
	c.end(call)
	if behind && !c.following(now) {
		c.fetch(now, p)
		return
	}
	c.logger.Debug("lost a source", "source", p.locator, "error", err)
	c.lane.counters.SourcesLost++
	rest := p.doubled(minRest, maxRest)
	p.retryAt = now.Add(rest/2 + time.Duration(c.rand.Int64N(int64(rest))))
	p.failures++
}

// forgive clears the record of a peer that is back from an outage, and has a call that began during it
// made again, since TCP would take a second or more to retry.
func (c *Core) forgive(p *peer) {
	p.failures, p.retryAt = 0, time.Time{}
	for i := range c.calls.open[:snapshot] {
		if call := &c.calls.open[i]; call.peer == p && !call.answered {
			c.end(call)
		}
	}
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

func (c *Core) begin(now time.Time, why purpose, p *peer) Call {
	c.end(&c.calls.open[why])
	return c.calls.begin(now, why, p)
}

// watchPeers ends the calls to peers whose statuses have stopped, without waiting out the patience that a
// slow one would be given.
func (c *Core) watchPeers(now time.Time) {
	for _, call := range c.calls.open {
		if call.heard && !call.peer.inReach(now) {
			c.Failed(now, call.id, errSilent)
		}
	}
}

// watchCalls ends the calls that have gone silent. A dead machine sends no FIN.
func (c *Core) watchCalls(now time.Time) {
	for _, call := range c.calls.open {
		if call.id != 0 && !now.Before(call.deadline) {
			c.Failed(now, call.id, errSilent)
		}
	}
}

// steer points each Follow call at the best source for it.
func (c *Core) steer(now time.Time) {
	if c.calls.behind != nil {
		c.fetch(now, c.calls.behind)
		return
	}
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
		c.feed.Follow(c.begin(now, why, p), p.locator, c.state.Revision())
	}
}

// fetch asks for a snapshot, from fallback if no other peer is known to be ahead.
func (c *Core) fetch(now time.Time, fallback *peer) {
	if c.calls.open[snapshot].id != 0 {
		return
	}
	p := c.choose(now, snapshot)
	// Sending a snapshot would slow the leader's commits, so wait to have heard from the others.
	if (p == nil || p.leader) && now.Sub(c.freshness.woke) < 2*beatEvery {
		c.calls.behind = fallback
		return
	}
	p, c.calls.behind = cmp.Or(p, fallback), nil
	c.feed.Snapshot(c.begin(now, snapshot, p), p.locator)
}
