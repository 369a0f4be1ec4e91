package driver

import (
	"fmt"
	"slices"
	"time"

	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/state"
)

const (
	// maxInFlight batches may be with the log at once. Commands that arrive meanwhile share the next
	// one, so the cost of an entry is spread over more of them as the load rises.
	maxInFlight    = 8
	batchBytes     = 1 << 20
	maxQueuedBytes = 64 << 20
	// maxWork bounds those batches by Command.Work, since the log's thread may apply them all in one turn.
	maxWork = state.MaxBulk
	// Bookkeeping waits lazyDelay for a batch that is going anyway, and a drain's commit rideDelay for its next starts.
	lazyDelay = 100 * time.Millisecond
	rideDelay = 10 * time.Millisecond
)

// proposer gathers commands into log entries.
type proposer struct {
	queue       []proposal
	queuedBytes int
	urgent      bool // the queue should not wait
	inFlight    int
	work        int       // of the batches in flight
	stamped     time.Time // up to which time has been added to the machine's clock
	lazy        timer.Timer
}

type proposal struct {
	cmd  state.Command
	call *call // nil for the leader's own
	done func(now time.Time, o state.Outcome, err error)
}

func (l *leader) enqueue(p proposal) {
	l.queue = append(l.queue, p)
	l.queuedBytes += p.cmd.Size()
	l.urgent = true
}

// propose queues one of the leader's own commands. Callers keep their number bounded, by having one
// at most for each host, move or task. Once leadership has ended, done is not called. Fields that the cluster
// version lacks are left out.
func (l *leader) propose(op state.Op, done func(now time.Time, o state.Outcome, err error)) {
	cmd, err := state.NewCommand(state.Key{}, op)
	if err != nil {
		panic(fmt.Sprintf("driver: made a malformed %T: %v", op, err))
	}
	if !cmd.KnownTo(l.version()) { // it would stop every replica of that release
		l.logger.Error("the leader asked for more than the cluster version allows, which is a bug", "operation", fmt.Sprintf("%T", op))
		refuse := func(now time.Time) { done(now, state.NeedsVersion(cmd.Needs()), nil) }
		l.timers.Set(&timer.Timer{Fire: refuse}, l.now.Add(lazyDelay))
		return
	}
	l.enqueue(proposal{cmd: l.m.Amend(cmd), done: func(now time.Time, o state.Outcome, err error) {
		if !l.ended {
			done(now, o, err)
		}
	}})
}

// proposeBy is propose for a command that need not start a batch of its own before a deadline.
func (l *leader) proposeBy(deadline time.Time, op state.Op, done func(now time.Time, o state.Outcome, err error)) {
	urgent := l.urgent
	l.propose(op, done)
	l.urgent = urgent
	l.lazy.Fire = func(time.Time) { l.urgent = len(l.queue) > 0 }
	l.timers.Advance(&l.lazy, deadline)
}

func (l *leader) flushable() bool { return l.urgent && l.inFlight < maxInFlight && l.work < maxWork }

func (l *leader) flush(now time.Time) {
	for l.flushable() {
		entry, n, work := state.NewBatchAt(l.version(), now, now.Sub(l.stamped)), 0, 0
		l.stamped = now
		for ; n < len(l.queue) && len(entry) < batchBytes && l.work+work < maxWork; n++ {
			work += l.queue[n].cmd.Work()
			entry = l.queue[n].cmd.AppendTo(entry)
			l.queuedBytes -= l.queue[n].cmd.Size()
		}
		batch := l.queue[:n]
		if l.queue = l.queue[n:]; len(l.queue) == 0 {
			l.queue, l.urgent = make([]proposal, 0, n), false
			l.timers.Stop(&l.lazy)
		}
		l.inFlight++
		l.work += work
		proposed := now
		propose := l.log.ProposeAtOnce
		if slices.ContainsFunc(batch, func(p proposal) bool { return p.call != nil }) {
			propose = l.log.Propose // a caller must be refused if there is no majority
		}
		propose(now, entry, func(now time.Time, result any, err error) {
			l.work -= work
			if l.inFlight--; err == nil {
				l.stats.CommitTimes.Observe(now.Sub(proposed))
			}
			outcomes, ok := result.([]state.Outcome)
			if err == nil && !ok {
				panic(fmt.Sprintf("driver: the machine rejected the leader's own entry: %v", result))
			}
			for i, p := range batch {
				var o state.Outcome
				if err == nil {
					o = outcomes[i]
				}
				p.done(now, o, err)
			}
		})
	}
}
