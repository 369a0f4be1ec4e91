package agent

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

// News that the store has not acted on is repeated, at first quickly, since a commit waits for it.
const (
	firstReportRetry = 20 * time.Millisecond
	maxReportRetry   = time.Second
)

// reporter tells the store how far this host has got.
type reporter struct {
	applied uint64       // the number of the last order
	leader  addr.Locator // the replica that last sent orders
	failed  []addr.Mapping

	due     bool // a report goes out at the next Tick
	wait    time.Duration
	retry   timer.Timer
	message wire.Report
}

func (a *Agent) receiveOrders(now time.Time, from addr.Locator, m *wire.Orders) {
	switch {
	case m.Incarnation < a.cfg.Incarnation:
		a.drop(DropUnexpected)
		return
	case m.Incarnation > a.cfg.Incarnation:
		a.cfg.Logger.Error("fenced: the store has replaced this host", "incarnation", a.cfg.Incarnation, "by", m.Incarnation)
		a.stopAll(now, StopFenced)
		if a.cfg.Fenced != nil {
			a.cfg.Fenced()
		}
		return
	}
	r := &a.reporter
	if !m.Old { // or reports would go to a leader of the past
		r.leader, r.due = from, true
	}
	a.saved.held = true
	defer func() { a.saved.held = false }()
	for i := range m.Orders {
		if m.First+uint64(i) == r.applied+1 {
			r.applied, r.due = r.applied+1, true
			a.obey(now, &m.Orders[i])
		}
	}
}

func (a *Agent) obey(now time.Time, o *wire.Order) {
	switch o.Op {
	case wire.OpStart:
		a.accept(now, o.Task)
		a.start(now, o)
	case wire.OpStop:
		a.fence(now, o.Task.ID, o.Task.Epoch, StopDeleted)
		a.accept(now, o.Task)
	case wire.OpDrop:
		a.dropCopy(now, o.Task)
	case wire.OpRebase:
		a.rebase(now, o.Task.Version)
	case wire.OpMoveOut:
		a.moveOut(now, o)
	case wire.OpMoveIn:
		a.moveIn(now, o)
	case wire.OpPeerGone:
		if mv := a.findMove(o.Move); mv != nil {
			a.giveUp(now, mv)
		}
	case wire.OpCommit, wire.OpAbort:
		if mv := a.findMove(o.Move); mv != nil {
			a.closeMove(now, mv, o.Task)
		}
		a.accept(now, o.Task)
	}
}

// accept takes the store's own word on a task.
func (a *Agent) accept(now time.Time, m addr.Mapping) {
	r := &a.reporter
	r.failed = slices.DeleteFunc(r.failed, func(f addr.Mapping) bool { return f.ID == m.ID && f.Epoch < m.Epoch })
	for i, f := range r.failed {
		if f.ID == m.ID && f.Version < m.Version { // it failed here before the move that brought it committed
			r.failed[i] = m
		}
	}
	a.learnCommitted(now, m)
}

func (a *Agent) reportFailure(m addr.Mapping) {
	a.reporter.failed = append(a.reporter.failed, m)
	a.reportNews()
}

func (a *Agent) reportNews() { a.reporter.due, a.reporter.wait = true, firstReportRetry }

func (a *Agent) repeatReport(time.Time) {
	a.reporter.due, a.reporter.wait = true, min(2*a.reporter.wait, maxReportRetry)
}

func (a *Agent) flushReport(now time.Time) {
	r := &a.reporter
	if !r.due {
		return
	}
	r.due = false
	m := &r.message
	m.Incarnation, m.Applied, m.Quiet = a.cfg.Incarnation, r.applied, now.Sub(a.passedOn)
	m.Moves, m.Failed = m.Moves[:0], r.failed[:min(len(r.failed), wire.MaxFailed)]
	news := len(r.failed) > 0
	for _, mv := range a.moves {
		if mv.word == 0 {
			continue
		}
		if len(m.Moves) == wire.MaxMoveReports {
			a.sendReport(m)
			m.Moves = m.Moves[:0]
		}
		m.Moves = append(m.Moves, wire.MoveReport{Move: mv.id, State: mv.word})
		news = news || mv.word != wire.Released
	}
	a.sendReport(m)
	if news {
		a.timers.Set(&r.retry, now.Add(a.jittered(max(r.wait, firstReportRetry))))
	} else {
		a.timers.Stop(&r.retry)
	}
}

// sendReport tells every replica of a failure, since a new leader has no reason to ask this host.
func (a *Agent) sendReport(m *wire.Report) {
	if a.reporter.leader != 0 { // which a recovered agent does not know
		a.cfg.Sender.Send(a.reporter.leader, m)
		if len(m.Failed) == 0 {
			return
		}
	}
	for _, replica := range a.cfg.Replicas {
		if replica != a.reporter.leader {
			a.cfg.Sender.Send(replica, m)
		}
	}
}
