package handoff

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// News that the store has not acted on is repeated, at first quickly, since a commit waits for it.
const (
	firstReportRetry = 20 * time.Millisecond
	maxReportRetry   = time.Second
	// A task that runs here waits for nothing, and the store holds its commit back on purpose, for up to a second. It asks if it has not heard.
	runningRetry = 2 * time.Second
)

// reporter tells the store how far this host has got.
type reporter struct {
	applied uint64       // the number of the last order
	counted uint64       // the base of the last census, and once that has ended, its revision
	final   bool         // that census has been given a final account, and has not ended
	leader  addr.Locator // the replica that last sent orders
	failed  []addr.Mapping
	stuck   []addr.ID
	// releases is census.Host.Releases. It outlasts the census, since the store may lose history again before a target has its verdict.
	releases []addr.Revision

	refusedAt time.Time // when the orders of too old a cluster were last complained of

	due     bool // a report goes out at the next Tick
	wait    time.Duration
	retry   timer.Timer
	message wire.Report
}

// token is a revision that the store which owns this host has reached, and that no store which it replaced has.
func (k *Keeper) token() uint64 { return max(k.cfg.Incarnation, k.reporter.counted) }

func (k *Keeper) receiveOrders(now time.Time, from addr.Locator, m *wire.Orders) {
	switch {
	case m.Token < k.token():
		k.cfg.Sender.Send(from, &wire.Superseded{Token: k.token()})
		return
	case m.Incarnation < k.cfg.Incarnation:
		k.stats.Unexpected++
		return
	case m.Incarnation > k.cfg.Incarnation:
		k.cfg.Logger.Error("fenced: the store has replaced this host", "incarnation", k.cfg.Incarnation, "by", m.Incarnation)
		k.giveIn(now)
		return
	case m.NoGap && m.First > k.reporter.applied+1:
		k.cfg.Logger.Error("fenced: this host has forgotten orders that it had obeyed, as after its machine is reverted with its memory")
		k.giveIn(now)
		return
	}
	if err := version.CheckRunning(m.Version); err != nil { // a move to or from an earlier host could lose state
		k.refuseOldCluster(now, err)
		return
	}
	k.hearVersion(min(m.Version, version.Latest), !m.Old)
	r := &k.reporter
	if !m.Old { // or reports would go to a leader of the past
		k.setBandwidth(now, m.Bandwidth)
		r.leader, r.due = from, true
		r.message.Challenge = cmp.Or(m.Challenge, r.message.Challenge)
	}
	for i := range m.Orders {
		if m.First+uint64(i) == r.applied+1 {
			r.applied, r.due = r.applied+1, true
			k.saved.held = true
			k.obey(now, &m.Orders[i])
			k.saved.held = false
		}
	}
}

// giveIn ends the incarnation.
func (k *Keeper) giveIn(now time.Time) {
	k.stopAll(now, StopFenced)
	if k.cfg.Fenced != nil {
		k.cfg.Fenced()
	}
}

func (k *Keeper) obey(now time.Time, o *wire.Order) {
	switch o.Op {
	case wire.OpStart:
		k.accept(now, o.Task)
		k.start(now, o)
	case wire.OpStop:
		k.fence(now, o.Task.ID, o.Task.Epoch, StopDeleted)
		k.endCheckpoint(now, o.Task.ID, StopDeleted)
		k.accept(now, o.Task)
	case wire.OpKeep:
		k.keepCheckpoint(now, o.Task)
	case wire.OpRevive:
		k.accept(now, o.Task)
		k.revive(now, o.Task)
	case wire.OpPeerings:
		k.patchPeerings(o.Args)
	case wire.OpDrop:
		k.dropCopy(now, o.Task)
	case wire.OpFound:
		k.found(now, o.Task)
	case wire.OpRebase:
		k.rebase(now, o.Task.Version)
	case wire.OpMoveOut:
		k.moveOut(now, o)
	case wire.OpMoveIn:
		k.moveIn(now, o)
	case wire.OpPeerGone, wire.OpCancel, wire.OpRun:
		if mv := k.findMove(o.Move); mv != nil {
			k.direct(now, mv, o.Op)
		}
	case wire.OpCommit, wire.OpAbort:
		if mv := k.findMove(o.Move); mv != nil {
			k.closeMove(now, mv, o.Task)
		}
		if k.reportsNoCheckpoint(o.Task.ID) { // the loss that listed the checkpoint is no answer to that report
			k.cfg.Path.Learn(now, o.Task)
		} else {
			k.accept(now, o.Task)
		}
	}
}

// accept takes the store's own word on a task.
func (k *Keeper) accept(now time.Time, m addr.Mapping) {
	r := &k.reporter
	r.failed = slices.DeleteFunc(r.failed, func(f addr.Mapping) bool { return f.ID == m.ID && f.Epoch < m.Epoch })
	for i, f := range r.failed {
		if f.ID == m.ID && f.Version < m.Version { // it failed here before the move that brought it committed
			r.failed[i] = m
		}
	}
	k.cfg.Path.Learn(now, m)
}

func (k *Keeper) reportFailure(m addr.Mapping) {
	k.reporter.failed = append(k.reporter.failed, m)
	k.reportNews()
}

func (k *Keeper) reportNews() { k.reporter.due, k.reporter.wait = true, firstReportRetry }

// reportQueue lets a drain open moves only as fast as this host takes them up.
func (k *Keeper) reportQueue() {
	if r, queued := &k.reporter, k.turns.queued(); queued != r.message.Queued {
		r.message.Queued, r.due = queued, true
	}
}

func (k *Keeper) repeatReport(time.Time) {
	k.reporter.due, k.reporter.wait = true, min(2*k.reporter.wait, maxReportRetry)
}

func (k *Keeper) flushReport(now time.Time) {
	r := &k.reporter
	if !r.due {
		return
	}
	r.due = false
	m := &r.message
	m.Incarnation, m.Applied, m.Quiet = k.cfg.Incarnation, r.applied, k.cfg.Path.Quiet(now)
	m.Supports = version.Latest
	m.Moves, m.Failed = m.Moves[:0], r.failed[:min(len(r.failed), wire.MaxFailed)]
	news, running, room := len(r.failed) > 0, false, wire.MovesRoom
	for _, mv := range k.moves {
		word := mv.word()
		if word.State == 0 {
			continue
		}
		if word.Size() > room {
			k.sendReport(m)
			m.Moves, room = m.Moves[:0], wire.MovesRoom
		}
		m.Moves, room = append(m.Moves, word), room-word.Size()
		if word.State == wire.Running {
			running = true
		} else {
			news = news || word.State != wire.Released || mv.out.unconfirmed()
		}
	}
	k.sendReport(m)
	m.Trip = 0
	k.reportRoom(now)
	switch stuck := k.reportStuck(m); {
	case news:
		k.timers.Set(&r.retry, now.Add(k.jittered(max(r.wait, firstReportRetry))))
	case stuck:
		k.timers.Set(&r.retry, now.Add(stuckEvery))
	case running:
		k.timers.Set(&r.retry, now.Add(k.jittered(max(r.wait, runningRetry))))
	default:
		k.timers.Stop(&r.retry)
	}
}

// sendReport tells every replica of a failure, since a new leader has no reason to ask this host.
func (k *Keeper) sendReport(m *wire.Report) {
	if k.reporter.leader != 0 { // which a recovered agent does not know
		k.cfg.Sender.Send(k.reporter.leader, m)
		if len(m.Failed)+len(m.Stuck) == 0 {
			return
		}
	}
	for _, replica := range k.cfg.Replicas {
		if replica != k.reporter.leader {
			k.cfg.Sender.Send(replica, m)
		}
	}
}
