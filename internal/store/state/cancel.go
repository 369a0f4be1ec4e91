package state

import (
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// maxCancels requests may wait for the end of one move.
const maxCancels = 16

// Cancel asks both hosts to give a task's open move up. Either one's word is enough, so a silent source holds up
// nothing unless the target has restored the task: the source may then have released it.
//
// A caller's request ends with the move. It commits if the move is aborted, and is refused if the move commits.
type Cancel struct {
	Task  addr.ID
	Move  addr.Revision // zero matches any
	Cause Cause
}

func (*Cancel) opcode() opcode { return opCancel }

func (op *Cancel) code(c *codec) {
	number(c, &op.Task)
	number(c, &op.Move)
	number(c, &op.Cause)
}

func (*Cancel) check() error { return nil }

func (op *Cancel) apply(m *Machine, r request) Outcome {
	mv := m.MoveOf(op.Task)
	switch {
	case mv == nil:
		if _, refusal, ok := m.still(Ref{ID: op.Task}); !ok {
			return refusal
		}
		return Refusal(WrongState, "task %v has no open move", op.Task)
	case op.Move != 0 && op.Move != mv.ID:
		return Refusal(VersionMismatch, "task %v has move %d open, not %d", op.Task, mv.ID, op.Move)
	case r.key != Key{} && len(mv.cancels) >= maxCancels:
		return Refusal(Overloaded, "%d requests already wait for move %d to be cancelled", maxCancels, mv.ID)
	}
	m.cancel(mv, max(op.Cause, Cancelled))
	if r.key == (Key{}) {
		return Outcome{Status: Committed}
	}
	m.editMove(mv, func() { mv.cancels = append(slices.Clip(mv.cancels), r) })
	return Outcome{Status: Open}
}

func (m *Machine) cancel(mv *Move, why Cause) {
	if mv.Cancelled != 0 {
		return
	}
	m.editMove(mv, func() { mv.Cancelled, mv.cancelledBy = why, m.why.Origin })
	o := order{op: wire.OpCancel, move: mv.ID, task: mv.Task}
	if !mv.SourceGone {
		m.order(m.Host(mv.From), o)
	}
	if !mv.TargetGone {
		m.order(m.Host(mv.To), o)
	}
}

// settleCancels answers those who asked to cancel a move that has ended as o.
func (m *Machine) settleCancels(mv *Move, o Outcome) {
	switch {
	case len(mv.cancels) == 0:
		return
	case o.Status == Aborted:
		o = Outcome{Status: Committed, Move: mv.ID}
	case o.Status == Committed:
		o = Refusal(WrongState, "move %d had gone too far, and the task is now on host %q", mv.ID, m.Host(mv.To).Name)
	}
	for _, r := range mv.cancels {
		m.settle(r, o)
	}
}
