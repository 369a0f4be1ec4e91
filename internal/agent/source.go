package agent

import (
	"errors"
	"fmt"
	"time"

	"perch.example/perch/internal/wire"
)

const (
	// chunkWindow datagrams fit the smallest usual socket buffer, 208 KiB.
	chunkWindow = 64

	// The task is frozen while these run, so the first retry is early: a needless one costs a datagram.
	firstHandoffRetry = 4 * time.Millisecond
	maxHandoffRetry   = 100 * time.Millisecond

	// A source that has not released keeps the task if the target has not confirmed the state within this time.
	copyPatience = 30 * time.Second
)

var (
	errTargetSilent  = errors.New("the target does not answer")
	errTargetSlow    = errors.New("the target did not confirm the state in time")
	errTargetRefused = errors.New("the target refused")
)

// outgoing is the source's progress through a move.
type outgoing struct {
	turn   turn
	ready  bool // the target holds packets for the task
	frozen bool // the task was frozen for this move
	copied bool // state is its checkpoint
	state  []byte

	// In chunks. Those below repairTo were out when a retry fell due, and are resent as gaps show.
	acked, sent, repairTo int

	frozenAt, copyStart time.Time
	wait                time.Duration
	patience
}

// copying reports whether the task is frozen for this move, which may yet succeed.
func (mv *move) copying() bool { return mv.out != nil && mv.out.frozen && mv.word == 0 }

// chunks returns how many datagrams carry a state. An empty one still takes one.
func chunks(size int) int { return max(1, (size+wire.MaxChunk-1)/wire.MaxChunk) }

func (a *Agent) moveOut(now time.Time, o *wire.Order) {
	mv := a.openMove(o)
	mv.out = new(outgoing)
	t := a.tasks[o.Task.ID]
	if t == nil || t.move != nil || t.port.epoch != o.Task.Epoch {
		a.keep(now, mv)
		return
	}
	mv.task, t.move = t, mv
	mv.timer.Fire = func(now time.Time) { a.retryHandoff(now, mv) }
	a.prepare(now, mv)
}

func (a *Agent) prepare(now time.Time, mv *move) {
	mv.out.ready = false
	a.tell(mv, wire.Handoff{Step: wire.StepPrepare})
	a.progress(now, mv)
}

// progress restarts the wait for the target.
func (a *Agent) progress(now time.Time, mv *move) {
	mv.out.renew(now)
	mv.out.wait = firstHandoffRetry
	a.timers.Set(&mv.timer, now.Add(mv.out.wait))
}

func (a *Agent) fromTarget(now time.Time, mv *move, m *wire.Handoff) {
	out := mv.out
	if !m.Old {
		out.renew(now)
	}
	if mv.word != 0 {
		if m.Step == wire.StepRunning || m.Step == wire.StepRefuse {
			a.timers.Stop(&mv.timer)
		}
		return
	}
	switch {
	case m.Step == wire.StepRefuse:
		a.abandon(now, mv, errTargetRefused)
	case m.Step == wire.StepReady && !out.ready:
		out.ready = true
		a.timers.Stop(&mv.timer)
		a.freeze(now, mv.task)
	case m.Step == wire.StepReceived && out.copied:
		a.chunksReceived(now, mv, int(m.Offset))
	case m.Step == wire.StepRestored && out.copied:
		a.release(now, mv)
	}
}

// freeze starts the copy, if the task runs and its move is ready for it.
func (a *Agent) freeze(now time.Time, t *task) {
	mv := t.move
	if t.state != running || mv == nil || mv.word != 0 || !mv.out.ready || !a.takeTurn(now, mv) {
		return
	}
	a.deliverHeld(now, t, len(t.held))
	t.state, mv.out.frozen, mv.out.frozenAt = freezing, true, now
	t.guest.Freeze(now, func(now time.Time, state []byte, err error) {
		if t.state != freezing {
			return
		}
		t.state = frozen
		switch {
		case mv.word != 0: // given up meanwhile, and another move may be waiting
			a.run(now, t)
			a.freeze(now, t)
		case err != nil:
			a.abandon(now, mv, fmt.Errorf("checkpoint: %w", err))
		case len(state) > MaxState:
			a.abandon(now, mv, fmt.Errorf("the checkpoint has %d bytes, over the limit of %d", len(state), MaxState))
		default:
			mv.out.copied, mv.out.state, mv.out.copyStart = true, state, now
			a.weighState(now, mv)
			a.sendChunks(now, mv)
		}
	})
}

func (a *Agent) sendChunks(now time.Time, mv *move) {
	for out := mv.out; out.sent < min(out.acked+chunkWindow, chunks(len(out.state))); out.sent++ {
		a.sendChunk(mv, out.sent)
	}
	a.progress(now, mv)
}

func (a *Agent) sendChunk(mv *move, i int) {
	state, offset := mv.out.state, i*wire.MaxChunk
	a.tell(mv, wire.Handoff{
		Step: wire.StepChunk, Offset: uint32(offset), Total: uint32(len(state)),
		Chunk: state[offset:min(offset+wire.MaxChunk, len(state))],
	})
}

func (a *Agent) chunksReceived(now time.Time, mv *move, offset int) {
	out := mv.out
	acked := offset / wire.MaxChunk
	if offset == len(out.state) {
		acked = chunks(offset)
	}
	if acked <= out.acked || acked > out.sent {
		return
	}
	if out.acked = acked; acked < out.repairTo {
		a.sendChunk(mv, acked)
	}
	if offset == len(out.state) { // a slow restore keeps no other task waiting
		a.endTurn(now, mv)
	}
	a.sendChunks(now, mv)
}

// release gives the task up for good. Whatever happens next, this host never runs that copy again.
func (a *Agent) release(now time.Time, mv *move) {
	a.timeFreeze(now, mv)
	a.endTurn(now, mv)
	mv.word, mv.out.state = wire.Released, nil
	if !a.save() {
		return
	}
	a.stopGuest(now, mv.task, released, StopMoved)
	a.tell(mv, wire.Handoff{Step: wire.StepRelease})
	a.progress(now, mv)
}

func (a *Agent) retryHandoff(now time.Time, mv *move) {
	out := mv.out
	switch {
	case mv.word == wire.Released:
		a.tell(mv, wire.Handoff{Step: wire.StepRelease})
	case a.outOfPatience(now, mv):
		a.abandon(now, mv, errTargetSilent)
		return
	case !out.copied:
		a.tell(mv, wire.Handoff{Step: wire.StepPrepare})
	case now.Sub(out.copyStart) >= copyPatience:
		a.abandon(now, mv, errTargetSlow)
		return
	default:
		out.repairTo = out.sent
		a.sendChunk(mv, min(out.acked, out.sent-1))
	}
	out.wait = min(2*out.wait, maxHandoffRetry)
	a.timers.Set(&mv.timer, now.Add(out.wait))
}

func (a *Agent) abandon(now time.Time, mv *move, why error) {
	a.cfg.Logger.Warn("move abandoned", "move", uint64(mv.id), "task", mv.task.mapping.ID, "target", mv.peer, "reason", why)
	a.giveUp(now, mv)
}

// keep thaws the task without waiting for the store, which may have no majority.
func (a *Agent) keep(now time.Time, mv *move) {
	a.timeFreeze(now, mv)
	a.endTurn(now, mv)
	mv.word, mv.out.state = wire.Kept, nil
	a.reportNews()
	if t := mv.task; t != nil && t.state == frozen {
		a.run(now, t)
	}
}

func (a *Agent) timeFreeze(now time.Time, mv *move) {
	// An agent that took over a frozen task does not know since when.
	if since := mv.out.frozenAt; !since.IsZero() {
		a.stats.FreezeTimes.Observe(now.Sub(since))
	}
}
