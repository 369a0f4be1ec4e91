package driver

import (
	"container/list"
	"errors"
	"slices"
	"time"

	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
)

// maxCalls bounds the callers that wait at once.
const maxCalls = 1 << 17

// A call is a caller that waits for an outcome.
type call struct {
	cmd   state.Command
	done  func(now time.Time, o state.Outcome, err error)
	place *list.Element // in pending; nil once answered or cancelled
	// applied says that the log is done with the request.
	applied bool
	refused bool // its placeholder is with the log
}

// Submit carries out a request, whose command must have a key, and calls done once unless the call
// is cancelled first. It may do so before it returns.
//
// The only error is replica.ErrNotLeader, when nothing was proposed. A move is answered when it has
// closed, and a drain as soon as it is Open; see Follow. Cancelling undoes nothing.
func (d *Driver) Submit(now time.Time, cmd state.Command, done func(now time.Time, o state.Outcome, err error)) (cancel func()) {
	d.settle(now)
	l := d.leader
	if l == nil {
		done(now, state.Outcome{}, replica.ErrNotLeader)
		return func() {}
	}
	c := &call{cmd: cmd, done: done}
	c.place = l.pending.PushBack(c)
	switch {
	case l.recovery != nil:
		l.finish(now, c, state.NotWhole, nil)
	case l.pending.Len() > maxCalls:
		l.finish(now, c, state.Refusal(state.Overloaded, "%d calls are already waiting", maxCalls), nil)
	default:
		if l.needsHost(cmd.Op()) {
			l.seekHost(now)
		}
		d.Confirm(now, func(now time.Time, err error) {
			if err != nil {
				l.finish(now, c, state.Outcome{}, err)
			} else if c.place != nil {
				l.start(now, c)
			}
		})
	}
	return func() { l.forget(c) }
}

func (l *leader) start(now time.Time, c *call) {
	c.cmd = l.m.Amend(c.cmd)
	cmd := c.cmd
	switch o, known := l.m.Recall(cmd); {
	case known:
		l.answer(now, c, o)
	case l.m.MayHaveForgotten(cmd):
		l.finish(now, c, state.TooLate, nil)
	case l.m.MayRepeat(cmd, now):
		l.finish(now, c, state.Undated, nil)
	case cmd.Refusal() != nil:
		l.refuse(now, c, *cmd.Refusal())
	case cmd.Needs() > l.version():
		l.refuse(now, c, state.NeedsVersion(cmd.Needs()))
	case l.needsHost(cmd.Op()):
		l.finish(now, c, Unconfirmed, nil)
	case givesName(cmd.Op()) && l.strayRouter() != 0:
		l.finish(now, c, lacksNotice(l.strayRouter()), nil)
	case l.queuedBytes > maxQueuedBytes:
		l.finish(now, c, state.Refusal(state.Overloaded, "too many requests are waiting for the log"), nil)
	case !l.vet(now, c), l.muster(now, c), l.openInquest(now, c):
	case cmd.BeginsMove():
		l.hold(now, &l.held, c)
	case mayNeedNotice(cmd.Op()):
		l.awaitNotice(now, c)
	case reopens(cmd.Op()) && !cmd.Amended():
		l.reopen(c)
	default:
		l.enqueueCall(now, c)
	}
}

func (l *leader) enqueueCall(_ time.Time, c *call) {
	logged := l.anticipate(c.cmd.Op())
	l.enqueue(proposal{cmd: c.cmd, call: c, done: func(now time.Time, o state.Outcome, err error) {
		logged(now)
		l.applied(now, c, o, err)
	}})
}

// refuse answers a request that is not to be applied. A final refusal goes through the log, where a copy may be ahead of it.
func (l *leader) refuse(now time.Time, c *call, refusal state.Outcome) {
	if refusal.Reason == state.Overloaded || refusal.Reason == state.NoMajority {
		l.finish(now, c, refusal, nil)
		return
	}
	c.refused = true
	placeholder, whole := c.cmd.Placeholder(refusal, l.version())
	l.enqueue(proposal{cmd: placeholder, call: c, done: func(now time.Time, o state.Outcome, err error) {
		if err == nil && o.Reason == state.Conflict {
			o, _ = l.m.Recall(c.cmd)
		} else if o.Reason != state.Overloaded && !whole {
			o = refusal
		}
		l.applied(now, c, o, err)
	}})
}

func (l *leader) applied(now time.Time, c *call, o state.Outcome, err error) {
	switch {
	case err == nil:
		l.logDestruction(now, c.cmd, o)
		if o.Status == state.Open {
			o, _ = l.m.Recall(c.cmd) // it may have closed since
		}
		l.answer(now, c, o)
	case errors.Is(err, replica.ErrNotLeader):
		l.finish(now, c, state.Outcome{}, replica.ErrNotLeader)
	case errors.Is(err, replica.ErrNoMajority):
		l.finish(now, c, state.Refusal(state.NoMajority, "the leader cannot reach a majority of replicas"), nil)
	case errors.Is(err, replica.ErrRefused):
		l.finish(now, c, state.Refusal(state.Overloaded, "%v", err), nil)
	default:
		l.finish(now, c, unknown, nil)
	}
}

var unknown = state.Outcome{Status: state.Unknown, Detail: "the leader changed; ask again with the same request id"}

// answer gives a caller its outcome once the hosts and routers that act on it have it.
func (l *leader) answer(now time.Time, c *call, o state.Outcome) {
	key := c.cmd.Key()
	c.applied = true
	switch {
	case c.place == nil:
	case l.ended && o.Status != state.Refused:
		l.finish(now, c, unknown, nil)
	case l.m.Drain(key) != nil:
		l.finish(now, c, o, nil)
	case o.Status == state.Open:
		l.calls[key] = append(l.calls[key], c)
	case o.Status == state.Lost || o.Status == state.Committed && (o.Task.ID != 0 || o.Count > 0):
		hosts := []state.HostID{o.To}
		for _, p := range o.Placements {
			hosts = append(hosts, p.Host)
		}
		l.announce(now, o.Revision, hosts, func(now time.Time) { l.finish(now, c, o, nil) })
	default:
		l.finish(now, c, o, nil)
	}
}

func (l *leader) finish(now time.Time, c *call, o state.Outcome, err error) {
	if c.place != nil {
		l.forget(c)
		c.done(now, o, err)
	}
}

func (l *leader) forget(c *call) {
	if c.place == nil {
		return
	}
	l.pending.Remove(c.place)
	c.place = nil
	key := c.cmd.Key()
	if rest := slices.DeleteFunc(l.calls[key], func(other *call) bool { return other == c }); len(rest) > 0 {
		l.calls[key] = rest
	} else {
		delete(l.calls, key)
	}
}

// abandon answers everyone who waits on a leader that no longer leads. Those whose requests are
// with the log are left to it, since only it knows whether it had proposed them.
func (l *leader) abandon(now time.Time) {
	for _, p := range l.queue {
		if p.call != nil {
			l.finish(now, p.call, state.Outcome{}, replica.ErrNotLeader)
		}
	}
	l.abandonNoticed(now)
	for _, h := range l.held {
		l.finish(now, h.call, state.Outcome{}, replica.ErrNotLeader)
	}
	for _, m := range l.musters {
		l.finish(now, m.call, state.Outcome{}, replica.ErrNotLeader)
	}
	for _, q := range l.inquests {
		l.finish(now, q.call, state.Outcome{}, replica.ErrNotLeader)
	}
	var waiting []*call
	for e := l.pending.Front(); e != nil; e = e.Next() {
		if c := e.Value.(*call); c.applied {
			waiting = append(waiting, c)
		}
	}
	for _, c := range waiting {
		l.finish(now, c, unknown, nil)
	}
	for _, drain := range l.m.Drains() {
		if r := l.drains[drain]; r != nil {
			r.abandon(now)
		}
	}
}
