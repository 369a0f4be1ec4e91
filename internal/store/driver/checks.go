package driver

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

const (
	checkRetry = 100 * time.Millisecond
	// A check fails once checkTries in a row have drawn no word. A host that says that it is at work gets checkPatience.
	checkTries    = 20
	checkPatience = 40 * time.Second
	// So many are with hosts at once.
	checksPerHost, checksAtOnce = 4, 512
)

// ErrNoAnswer is the error of a check whose host gave no result.
var ErrNoAnswer = errors.New("the host does not answer")

// checker puts wire.Checks to hosts.
type checker struct {
	lastNonce uint64
	checks    map[uint64]*check         // those that have been sent
	lines     map[state.HostID][]*check // each host's, of which the first checksPerHost are sent or in overflow
	overflow  []*check
}

type check struct {
	host    *state.Host
	message wire.Check
	done    func(now time.Time, reply wire.CheckReply, err error)
	retry   timer.Timer
	sentAt  time.Time
	tries   int
}

// Check asks a host about a move that has not begun. It calls done once, unless the call is cancelled first. The
// errors are ErrNoAnswer and replica.ErrNotLeader.
func (d *Driver) Check(now time.Time, host state.HostID, question wire.Check, done func(time.Time, wire.CheckReply, error)) (cancel func()) {
	l, c := d.leader, &check{host: d.m.Host(host), message: question, done: done}
	switch {
	case l == nil:
		done(now, wire.CheckReply{}, replica.ErrNotLeader)
	case c.host == nil || c.host.Off:
		done(now, wire.CheckReply{}, ErrNoAnswer)
	default:
		if l.lines[host] = append(l.lines[host], c); len(l.lines[host]) <= checksPerHost {
			l.startCheck(now, c)
		}
	}
	return func() { c.done = func(time.Time, wire.CheckReply, error) {} }
}

func newChecker(term uint64) checker {
	// No two leaders share a term, so a late reply to an earlier one answers nothing.
	return checker{lastNonce: term << 40, checks: make(map[uint64]*check), lines: make(map[state.HostID][]*check)}
}

func (l *leader) startCheck(now time.Time, c *check) {
	if len(l.checks) >= checksAtOnce {
		l.overflow = append(l.overflow, c)
		return
	}
	l.lastNonce++
	c.message.Nonce, c.sentAt, l.checks[l.lastNonce] = l.lastNonce, now, c
	c.retry.Fire = func(now time.Time) {
		if c.tries++; c.tries > checkTries || c.host.Unreachable || now.Sub(c.sentAt) >= checkPatience {
			l.endCheck(now, c, wire.CheckReply{}, ErrNoAnswer)
			return
		}
		l.sendToHost(c.host.Locator, &c.message)
		l.timers.Set(&c.retry, now.Add(l.jitter(checkRetry)))
	}
	l.timers.Set(&c.retry, now)
}

func (l *leader) hearCheck(now time.Time, from addr.Locator, m *wire.CheckReply) {
	switch c := l.checks[m.Nonce]; {
	case c == nil || c.host.Locator != from:
	case m.Pending:
		c.tries = 0
	default:
		reply := *m
		a := &reply.Assessment
		a.Needs, a.Obstacle, a.Remedy = bytes.Clone(a.Needs), state.Printable(a.Obstacle), state.Printable(a.Remedy)
		a.Stall.Cause, a.Stall.Remedy = state.Printable(a.Stall.Cause), state.Printable(a.Stall.Remedy)
		a.Paths = append([]string(nil), a.Paths...)
		a.StopTimeout = min(max(a.StopTimeout, 0), state.MaxOver)
		l.endCheck(now, c, reply, nil)
	}
}

func (l *leader) endCheck(now time.Time, c *check, reply wire.CheckReply, err error) {
	l.timers.Stop(&c.retry)
	delete(l.checks, c.message.Nonce)
	line := slices.DeleteFunc(l.lines[c.host.ID], func(other *check) bool { return other == c })
	if l.lines[c.host.ID] = line; len(line) == 0 {
		delete(l.lines, c.host.ID)
	} else if len(line) >= checksPerHost {
		l.overflow = append(l.overflow, line[checksPerHost-1])
	}
	if len(l.overflow) > 0 {
		next := l.overflow[0]
		l.overflow = l.overflow[1:]
		l.startCheck(now, next)
	}
	c.done(now, reply, err)
}

// abandonChecks is for a leader that no longer leads.
func (l *leader) abandonChecks(now time.Time) {
	for _, host := range slices.Sorted(maps.Keys(l.lines)) {
		for _, c := range l.lines[host] {
			c.done(now, wire.CheckReply{}, replica.ErrNotLeader)
		}
	}
}
