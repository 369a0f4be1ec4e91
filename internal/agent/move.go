package agent

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

// move is this host's side of an open move. Only an order opens one, and orders are applied once, so a
// late message can never reopen a move that was closed.
type move struct {
	id   addr.Revision
	peer addr.Locator
	task *task // nil if the task was not here to move out
	// word is this side's answer to the store. It is set once, and kept until the store closes the move.
	word  wire.MoveState
	timer timer.Timer

	// One of these is set.
	out *outgoing
	in  *incoming
}

func (a *Agent) moveIndex(id addr.Revision) (int, bool) {
	return slices.BinarySearchFunc(a.moves, id, func(mv *move, id addr.Revision) int { return cmp.Compare(mv.id, id) })
}

func (a *Agent) findMove(id addr.Revision) *move {
	if i, ok := a.moveIndex(id); ok {
		return a.moves[i]
	}
	return nil
}

func (a *Agent) openMove(o *wire.Order) *move {
	mv := &move{id: o.Move, peer: o.Peer}
	i, _ := a.moveIndex(mv.id)
	a.moves = slices.Insert(a.moves, i, mv)
	return mv
}

func (a *Agent) receiveHandoff(now time.Time, from addr.Locator, m *wire.Handoff) {
	switch mv := a.findMove(m.Move); {
	case mv != nil && mv.out != nil && from == a.cfg.Self:
		mv.out.markerBack(m)
	case mv == nil || mv.peer != from: // its order is still on the way, or it is closed
	case mv.out != nil:
		a.fromTarget(now, mv, m)
	default:
		a.fromSource(now, mv, m)
	}
}

func (a *Agent) tell(mv *move, m wire.Handoff) {
	m.Move = mv.id
	a.handoff = m
	a.cfg.Sender.Send(mv.peer, &a.handoff)
}

// giveUp settles this side of a move against it, unless it is settled already.
func (a *Agent) giveUp(now time.Time, mv *move) {
	a.timers.Stop(&mv.timer)
	switch {
	case mv.word != 0:
	case mv.out != nil:
		a.keep(now, mv)
	default:
		a.refuse(now, mv)
	}
}

// closeMove ends a move on the store's word. m is the task's mapping from now on.
func (a *Agent) closeMove(now time.Time, mv *move, m addr.Mapping) {
	a.giveUp(now, mv)
	i, _ := a.moveIndex(mv.id)
	a.moves = slices.Delete(a.moves, i, i+1)
	t := mv.task
	if t == nil || t.state == gone {
		return
	}
	t.move, t.mapping = nil, m
	if t.state == released && m.Locator == a.cfg.Self { // the target's copy failed, and this one is gone
		a.reportFailure(m)
	}
	if t.state == released || m.Locator != a.cfg.Self {
		a.remove(now, t, StopFenced)
	}
}
