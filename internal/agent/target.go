package agent

import (
	"fmt"
	"time"

	"perch.example/perch/internal/wire"
)

// MaxIncoming bounds the checkpoints that a host receives at once. It refuses the moves beyond it.
const MaxIncoming = 1 << 30

// incoming is the target's progress through a move.
type incoming struct {
	state    []byte
	have     []bool // by chunk; nil before the first
	next     int    // the first chunk that is missing
	size     int
	restored bool
}

func (a *Agent) moveIn(now time.Time, o *wire.Order) {
	mv := a.openMove(o)
	mv.in = new(incoming)
	mv.task = a.newTask(now, o.Task, o.Kind, arriving)
	mv.task.move = mv
	mv.timer.Fire = func(time.Time) { a.answer(mv) }
	// The source's Prepare may have come before the order.
	a.answer(mv)
}

// answer tells the source how far the move has got, which is the reply to whatever it sent.
func (a *Agent) answer(mv *move) {
	a.timers.Stop(&mv.timer)
	var m wire.Handoff
	switch in := mv.in; {
	case mv.word == wire.Running:
		m.Step = wire.StepRunning
	case mv.word == wire.Refused:
		m.Step = wire.StepRefuse
	case in.restored:
		m.Step = wire.StepRestored
	case in.have != nil:
		m.Step, m.Offset = wire.StepReceived, uint32(min(in.next*wire.MaxChunk, in.size))
	default:
		m.Step = wire.StepReady
	}
	a.tell(mv, m)
}

func (a *Agent) fromSource(now time.Time, mv *move, m *wire.Handoff) {
	// One answer serves a whole batch of messages.
	a.timers.Set(&mv.timer, now)
	switch {
	case mv.word != 0:
	case m.Step == wire.StepChunk && !mv.in.restored: // an agent that has restarted no longer knows which it had
		a.receiveChunk(now, mv, m)
	case m.Step == wire.StepRelease && mv.in.restored:
		mv.word = wire.Running
		a.reportNews()
		if a.save() {
			a.run(now, mv.task)
		}
	}
}

func (a *Agent) receiveChunk(now time.Time, mv *move, m *wire.Handoff) {
	in, total, offset := mv.in, int(m.Total), int(m.Offset)
	if in.have == nil {
		if total > MaxState || a.stats.IncomingBytes+total > MaxIncoming {
			a.failed(now, mv.task, fmt.Errorf("no room for a checkpoint of %d bytes", total))
			return
		}
		in.state, in.have, in.size = make([]byte, total), make([]bool, chunks(total)), total
		a.stats.IncomingBytes += total
	}
	i := offset / wire.MaxChunk
	if total != in.size || offset%wire.MaxChunk != 0 || i >= len(in.have) || len(m.Chunk) != min(wire.MaxChunk, total-offset) {
		a.drop(DropUnexpected)
		return
	}
	if in.have[i] {
		return
	}
	in.have[i] = true
	copy(in.state[offset:], m.Chunk)
	for in.next < len(in.have) && in.have[in.next] {
		in.next++
	}
	if in.next == len(in.have) {
		a.restore(now, mv)
	}
}

func (a *Agent) restore(now time.Time, mv *move) {
	a.timers.Stop(&mv.timer) // Restored will say more, and soon
	t := mv.task
	a.cfg.Runtime.Restore(now, &t.port, t.kind, a.takeState(mv.in), func(now time.Time, guest Guest, err error) {
		switch {
		case t.state == gone && err == nil:
			guest.Stop(now, StopAbandoned)
		case t.state == gone:
		case err != nil:
			a.failed(now, t, fmt.Errorf("restore: %w", err))
		default:
			t.guest, mv.in.restored = guest, true
			a.save()
			a.answer(mv)
		}
	})
}

func (a *Agent) takeState(in *incoming) []byte {
	state := in.state
	a.stats.IncomingBytes -= len(state)
	in.state = nil
	return state
}

// refuse promises never to run the task. After Restored the source may have released, so nothing but the
// store's word, or the copy's own failure, leads here.
func (a *Agent) refuse(now time.Time, mv *move) {
	mv.word = wire.Refused
	a.reportNews()
	a.takeState(mv.in)
	if t := mv.task; t.state != gone {
		a.remove(now, t, StopAbandoned)
	}
	a.save()
	a.answer(mv)
}
