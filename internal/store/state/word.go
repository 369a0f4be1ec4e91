package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// MoveReport is a host's final word on its side of a move.
type MoveReport struct {
	Move        addr.Revision
	Host        HostID
	Incarnation uint64
	State       wire.MoveState
	Applied     uint64 // the last order that the host had applied when it spoke
	Cause       Cause
	Detail      string
	Frozen      time.Duration
	Checkpoint  bool // see wire.MoveReport
	Unstopped   bool // likewise
	Engine      wire.Engine
}

// Printable cleans a host's text, which may quote a user's program.
func Printable(text string) string {
	return strings.TrimSpace(strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, text))
}

// NewWord returns what a host's report says of one move.
func (m *Machine) NewWord(h *Host, r *wire.Report, mv wire.MoveReport) *MoveReport {
	cause := hostCauses[mv.Cause]
	if m.edition < edition3 {
		cause = cmp.Or(causesBefore3[cause], cause)
	}
	engine := wire.Engine{Name: mv.Engine.Name, NotStandby: Printable(mv.Engine.NotStandby)}
	if m.edition < edition5 {
		engine = wire.Engine{}
		if cause >= Fallback {
			cause = CheckpointFailed
		}
	}
	if mv.Frozen == wire.PerhapsFrozen {
		mv.Frozen = 0
	}
	return &MoveReport{
		Move: mv.Move, Host: h.ID, Incarnation: r.Incarnation, State: mv.State, Applied: r.Applied,
		Cause: cause, Detail: Printable(mv.Detail), Frozen: max(mv.Frozen, 0), Checkpoint: mv.Checkpoint && m.edition >= edition3,
		Unstopped: mv.Unstopped && m.edition >= edition3, Engine: engine,
	}
}

func (*MoveReport) opcode() opcode { return opWord }

func (op *MoveReport) code(c *codec) {
	number(c, &op.Move)
	number(c, &op.Host)
	number(c, &op.Incarnation)
	number(c, &op.State)
	number(c, &op.Applied)
	added(c, edition2, func() {
		number(c, &op.Cause)
		text(c, &op.Detail)
		number(c, &op.Frozen)
	})
	added(c, edition3, func() {
		flag(c, &op.Checkpoint)
		flag(c, &op.Unstopped)
	})
	codeEngine(c, &op.Engine)
}

func codeEngine(c *codec, e *wire.Engine) {
	added(c, edition5, func() {
		number(c, &e.Name)
		text(c, &e.NotStandby)
	})
}

func (*MoveReport) check() error { return nil }

// speaker says which end of an open move gave the word. A later incarnation knows nothing of what the
// one in the move did, and is neither.
func (op *MoveReport) speaker(m *Machine) (mv *Move, source, target bool) {
	mv = m.moves[op.Move]
	if mv == nil || m.current(op.Host, op.Incarnation) == nil {
		return mv, false, false
	}
	return mv, op.Host == mv.From && !mv.SourceGone, op.Host == mv.To && !mv.TargetGone
}

func (op *MoveReport) noCopy() bool { return op.State == wire.Refused || op.State == wire.Discarded }

// orphans reports whether a source's word leaves it to the target to say if there is a checkpoint.
func (op *MoveReport) orphans(mv *Move) bool {
	return op.State == wire.Kept && op.Cause == TaskFailed && op.Checkpoint && !mv.TargetGone && !mv.Discarded
}

// Verdict returns how the word closes its move, or Open if it does not. This is the whole rule:
// besides it, only both hosts being gone closes a move, and time never does.
func (op *MoveReport) Verdict(m *Machine) Status {
	switch mv, source, target := op.speaker(m); {
	case target && op.State == wire.Running:
		return Committed
	case target && op.noCopy() && (mv.SourceGone || mv.Orphaned):
		return Lost
	case target && op.noCopy() && op.Cause == ResumeFailed && m.edition < edition3: // since then the source has a checkpoint
		return Lost
	case source && op.orphans(mv):
		return Open
	case source && op.State == wire.Kept && op.Cause == TaskFailed:
		return Lost
	case target && op.State == wire.Refused && !mv.Released, source && op.State == wire.Kept:
		return Aborted
	case source && op.State == wire.Released && (mv.TargetGone || mv.Discarded) && op.Applied >= mv.Told:
		// Before it was told, the source might still have thawed the task on the target's refusal.
		return Lost
	}
	return Open
}

// IsNews reports whether a word that leaves its move open is one that the other host must be told of.
// The two may be cut off from each other.
func (op *MoveReport) IsNews(m *Machine) bool {
	mv, source, target := op.speaker(m)
	return source && op.State == wire.Released && !mv.Released && !mv.TargetGone && !mv.Discarded ||
		target && op.noCopy() && !mv.Discarded || source && op.orphans(mv) && !mv.Orphaned
}

func (op *MoveReport) apply(m *Machine, _ request) Outcome {
	mv, status := m.moves[op.Move], op.Verdict(m)
	switch {
	case status != Open:
		if op.Unstopped {
			m.editMove(mv, func() { mv.why.Cold = false })
		}
		m.closeMove(mv, op.ending(m, mv, status))
	case m.edition < edition2 || !op.IsNews(m):
		return outdated
	case op.State == wire.Released:
		// The target's copy is now the only one. This order comes before any that says the source is gone.
		m.editMove(mv, func() { mv.Released, mv.why.Frozen = true, op.Frozen })
		m.order(m.Host(mv.To), order{op: wire.OpRun, move: mv.ID, task: mv.Task})
	case op.State == wire.Kept:
		m.editMove(mv, func() { mv.Orphaned, mv.why.Cause, mv.why.Detail = true, op.Cause, op.Detail })
		m.tellGone(mv, m.Host(mv.To))
	default:
		// Only the source knows whether it still has the task.
		m.editMove(mv, func() { mv.Discarded, mv.why.Cause, mv.why.Detail = true, op.Cause, op.Detail })
		m.tellGone(mv, m.Host(mv.From))
	}
	return Outcome{Status: Committed}
}

func (op *MoveReport) ending(m *Machine, mv *Move, status Status) ending {
	e := ending{Status: status, Frozen: max(op.Frozen, mv.why.Frozen), Engine: op.Engine}
	if status == Committed {
		return e
	}
	if m.edition < edition2 {
		e.Detail = op.detail1(status)
		return e
	}
	from, to := m.Host(mv.From), m.Host(mv.To)
	cause, detail := op.Cause, op.Detail
	if mv.Discarded && cause != TaskFailed || mv.Orphaned {
		cause, detail = mv.why.Cause, mv.why.Detail
	}
	byOrder := cause == 0 || cause == Cancelled // and the store knows why it gave the order
	switch {
	case mv.SourceGone && cause != ResumeFailed:
		e.Cause, e.Detail = HostGone, fmt.Sprintf("host %q is gone, and host %q has no copy that may run", from.Name, to.Name)
	case mv.TargetGone && byOrder:
		e.Cause, e.Detail = HostGone, fmt.Sprintf("host %q is gone", to.Name)
	case byOrder && mv.Cancelled == DeadlineNear && m.edition >= edition6 && slices.ContainsFunc(to.drains, (*Drain).hasDeadline):
		e.Cause, e.Detail = DeadlineNear, fmt.Sprintf("host %q is being drained under a deadline", to.Name)
	case byOrder && mv.Cancelled != 0:
		e.Cause, e.Detail = mv.Cancelled, mv.Cancelled.explain(from, to)+mv.cancelledBy.by()
	default:
		e.Cause, e.Detail = cause, cmp.Or(cause.explain(from, to), fmt.Sprintf("host %q did not take the task", to.Name))
		if detail != "" {
			e.Detail += ": " + detail
		}
	}
	if op.State == wire.Released {
		e.Detail = "the source gave the task up, and " + e.Detail
	}
	if status == Lost && op.Checkpoint && op.State != wire.Kept {
		e.Keeper = m.Host(op.Host)
		e.Detail += keptBy(e.Keeper.Name)
	}
	return e
}
