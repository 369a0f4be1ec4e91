package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/feed"
	"perch.example/perch/internal/wire"
)

// A Move has begun and not yet closed. It is between the incarnations that From and To had at its
// begin; SourceGone and TargetGone say that those have ended.
type Move struct {
	ID                     addr.Revision
	Task                   addr.Mapping // as at the begin
	From, To               HostID
	SourceGone, TargetGone bool
	// Told is the number of the order that tells the remaining host that the other is gone.
	Told  uint64
	Begun time.Duration // on the machine's clock

	request request
}

func codeMove(c *codec, mv *Move) {
	number(c, &mv.ID)
	codeMapping(c, &mv.Task)
	number(c, &mv.From)
	number(c, &mv.To)
	flag(c, &mv.SourceGone)
	flag(c, &mv.TargetGone)
	number(c, &mv.Told)
	number(c, &mv.Begun)
	codeRequest(c, &mv.request)
}

// A ClosedMove is a move and how it ended.
type ClosedMove struct {
	*Move
	Status Status
}

// Move returns an open move, or nil.
func (m *Machine) Move(id addr.Revision) *Move { return m.moves[id] }

// MoveOf returns a task's open move, or nil.
func (m *Machine) MoveOf(task addr.ID) *Move {
	mv, _ := m.feed.Move(task)
	return m.moves[mv.ID]
}

// Moves returns the open moves, oldest first.
func (m *Machine) Moves() []*Move {
	return slices.SortedFunc(maps.Values(m.moves), func(a, b *Move) int { return cmp.Compare(a.ID, b.ID) })
}

// Begin opens a move.
type Begin struct {
	Task         Ref
	To           string // optional
	ExcludeRacks []string
}

func (*Begin) opcode() opcode { return opBegin }

func (op *Begin) code(c *codec) {
	codeRef(c, &op.Task)
	text(c, &op.To)
	texts(c, &op.ExcludeRacks)
}

func (op *Begin) check() error {
	return cmp.Or(checkOptional("a host name", op.To), checkTexts("a rack", op.ExcludeRacks, MaxRacks, MaxName))
}

func (op *Begin) apply(m *Machine, r request) Outcome {
	t, refusal, ok := m.still(op.Task)
	if !ok {
		return refusal
	}
	if t.Locator == 0 {
		return Refusal(WrongState, "task %v is lost; restart it instead", t.ID)
	}
	return m.begin(r, t, op.To, wish{excludeRacks: op.ExcludeRacks})
}

// begin opens a move of a running task, to the named host or else the best one for w.
func (m *Machine) begin(r request, t addr.Mapping, name string, w wish) Outcome {
	from := m.byLocator[t.Locator]
	w.kind = m.Kind(t.ID)
	w.except = func(h *Host) bool { return h == from || h.full() }
	if name == "" && m.choose(w) == nil { // so that a fleet that is only busy is told from an unfit one
		w.except = func(h *Host) bool { return h == from }
	}
	to, refusal := m.place(name, w)
	switch {
	case to == nil:
		return refusal
	case to == from:
		return Refusal(NoTarget, "task %v is already on host %q", t.ID, to.Name)
	case to.full():
		return busy(to)
	case from.full():
		return busy(from)
	case len(m.moves) >= MaxOpenMoves:
		return Refusal(Overloaded, "%d moves are already open", MaxOpenMoves)
	}
	id := m.change(feed.MoveBegun, t.ID, to.Locator, 0).Version
	m.addMove(&Move{ID: id, Task: t, From: from.ID, To: to.ID, Begun: m.clock, request: r})
	// The target first, so that it is likely to know of the move when the source asks.
	m.order(to, order{op: wire.OpMoveIn, move: id, task: t, peer: from.Locator, kind: w.kind})
	m.order(from, order{op: wire.OpMoveOut, move: id, task: t, peer: to.Locator})
	m.tell(from, Event{Type: MoveStarted, Task: t, Move: id, To: to.ID})
	return Outcome{Status: Open, Move: id}
}

func (h *Host) full() bool { return len(h.moves) >= MaxHostMoves || h.backlogged() }

func (m *Machine) addMove(mv *Move) {
	m.moves[mv.ID] = mv
	m.sum += hash(m, 0, mv, codeMove)
	from, to := m.Host(mv.From), m.Host(mv.To)
	if from.outgoing++; !mv.SourceGone {
		from.moves = append(from.moves, mv)
	}
	if !mv.TargetGone {
		to.moves = append(to.moves, mv)
		to.incoming++
		to.reseat()
	}
}

// Word is a host's final word on its side of a move.
type Word struct {
	Move        addr.Revision
	Host        HostID
	Incarnation uint64
	State       wire.MoveState
	Applied     uint64 // the last order that the host had applied when it spoke
}

func (*Word) opcode() opcode { return opWord }

func (op *Word) code(c *codec) {
	number(c, &op.Move)
	number(c, &op.Host)
	number(c, &op.Incarnation)
	number(c, &op.State)
	number(c, &op.Applied)
}

func (*Word) check() error { return nil }

// Verdict returns how the word closes its move, or Open if it does not. This is the whole rule:
// besides it, only both hosts being gone closes a move, and time never does.
func (op *Word) Verdict(m *Machine) Status {
	mv := m.moves[op.Move]
	if mv == nil || m.current(op.Host, op.Incarnation) == nil {
		return Open
	}
	// A later incarnation knows nothing of what the one in the move did.
	source := op.Host == mv.From && !mv.SourceGone
	target := op.Host == mv.To && !mv.TargetGone
	switch {
	case target && op.State == wire.Running:
		return Committed
	case target && op.State == wire.Refused && mv.SourceGone:
		return Lost
	case target && op.State == wire.Refused, source && op.State == wire.Kept:
		return Aborted
	case source && op.State == wire.Released && mv.TargetGone && op.Applied >= mv.Told:
		// Before it was told, the source might still have thawed the task on the target's refusal.
		return Lost
	}
	return Open
}

func (op *Word) apply(m *Machine, _ request) Outcome {
	status := op.Verdict(m)
	if status == Open {
		return outdated
	}
	var why string
	switch op.State {
	case wire.Kept:
		why = "the source kept the task: the target did not answer in time, or the task could not be copied"
	case wire.Refused:
		if why = "the target did not take the task"; status == Lost {
			why += ", and the source is gone"
		}
	case wire.Released:
		why = "the source gave the task up, and the target is gone"
	case wire.Running:
	}
	m.closeMove(m.moves[op.Move], status, why)
	return Outcome{Status: Committed}
}

// peerGone handles the end of the incarnation of h that is party to mv.
func (m *Machine) peerGone(mv *Move, h *Host) {
	m.sum -= hash(m, 0, mv, codeMove)
	other := m.Host(mv.From)
	if h == other {
		mv.SourceGone, other = true, m.Host(mv.To)
	} else {
		mv.TargetGone = true
	}
	both := mv.SourceGone && mv.TargetGone
	if !both {
		m.order(other, order{op: wire.OpPeerGone, move: mv.ID, task: mv.Task})
		mv.Told = other.LastOrder()
	}
	m.sum += hash(m, 0, mv, codeMove)
	if both {
		m.closeMove(mv, Lost, "the source and the target are both gone")
	}
}

func (m *Machine) closeMove(mv *Move, status Status, why string) {
	from, to := m.Host(mv.From), m.Host(mv.To)
	o := order{op: wire.OpAbort, move: mv.ID, task: mv.Task}
	switch status {
	case Committed:
		o.op, o.task = wire.OpCommit, m.change(feed.TaskMoved, mv.Task.ID, to.Locator, mv.Task.Epoch)
		m.arrive(to, mv.Task.ID, 1)
	case Lost:
		o.task = m.lose(mv.Task)
	default:
		m.change(feed.MoveAborted, mv.Task.ID, 0, 0)
	}
	delete(m.moves, mv.ID)
	m.sum -= hash(m, 0, mv, codeMove)
	if !mv.TargetGone {
		to.moves = without(to.moves, mv)
		to.incoming--
		to.reseat()
		m.order(to, o)
	}
	if from.outgoing--; !mv.SourceGone {
		from.moves = without(from.moves, mv)
		if status != Aborted {
			m.depart(from)
		}
		m.order(from, o)
	}
	if m.effects != nil {
		m.effects.Closed = append(m.effects.Closed, ClosedMove{mv, status})
	}
	m.settle(mv.request, Outcome{Status: status, Detail: why, Task: o.task, Kind: m.Kind(o.task.ID), Move: mv.ID, From: mv.From, To: mv.To})
	m.tell(from, Event{Type: MoveEnded, Status: status, Detail: why, Task: o.task, Move: mv.ID, To: mv.To})
	m.noteEmpty(from)
	m.noteEmpty(to)
}
