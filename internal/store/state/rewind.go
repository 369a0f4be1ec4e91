package state

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/table"
)

// History says whether the state can be believed.
type History uint8

// The numbers are part of the stored format.
const (
	// Whole is a state that holds every commit.
	Whole History = iota
	// Doubted is a state that turned out to be behind a router, or to have a rival. It waits for an operator.
	Doubted
	// Rewound is a state that was restored or vouched for. A census makes it whole again.
	Rewound
)

// recovery is how far the machine has got with being made whole. Until it is, it takes no other
// command, and nobody may be shown its mappings.
type recovery struct {
	history History
	base    uint64   // of the present census, or 0 before the first
	staged  []string // the census's findings, in pieces; they never change, so snapshots share them
	// leastEpoch is above every epoch that a lost history may have issued.
	leastEpoch uint32
	rival      addr.Locator // what made the history Doubted, if that was another store's replica
	foreign    bool         // or else that the fleet has another history
	sure       certainty
}

// A certainty is the last point at which a state that was vouched for is known to have committed. The entries after it
// are kept, since they may have been confirmed, but the lost history may have overwritten them. It is zero if there are none.
type certainty struct {
	revision addr.Revision
	clock    time.Duration
	account  string // of the state then, as a router would give it
}

// afresh returns what outlasts one attempt at a census.
func (r recovery) afresh(history History) recovery {
	return recovery{history: history, leastEpoch: r.leastEpoch, sure: r.sure}
}

func codeRecovery(c *codec, r *recovery) {
	number(c, &r.history)
	number(c, &r.base)
	texts(c, &r.staged)
	number(c, &r.leastEpoch)
	added(c, edition2, func() {
		number(c, &r.rival)
		flag(c, &r.foreign)
		number(c, &r.sure.revision)
		number(c, &r.sure.clock)
		text(c, &r.sure.account)
	})
}

func (m *Machine) setRecovery(r recovery) {
	m.sum -= m.recoverySum
	m.recovery, r.staged = r, nil // too large to copy, so hashed where they are
	m.recoverySum = hash(m, 0, &r, codeRecovery)
	for i, piece := range m.recovery.staged {
		m.recoverySum += table.Hash(uint64(i), xxhash.Sum64String(piece), 0, 0)
	}
	m.sum += m.recoverySum
}

// History says whether the state can be believed.
func (m *Machine) History() History { return m.recovery.history }

// Rival returns a replica of the store that had the fleet when a census was halted, or 0.
func (m *Machine) Rival() addr.Locator { return m.recovery.rival }

// Foreign reports whether a census was halted because the fleet comes from another init than this state.
func (m *Machine) Foreign() bool { return m.recovery.foreign }

// CensusBase returns the number that names the present census, or 0 if none has begun.
func (m *Machine) CensusBase() uint64 { return m.recovery.base }

// Rewind says that commits may be missing.
func (m *Machine) Rewind() { m.setRecovery(m.recovery.afresh(Rewound)) }

// Mark implements replica.Rewinder.
func (m *Machine) Mark() (rewind func()) {
	then, clock, digest, earlier := m.feed.Clone(), m.clock, m.Digest(), m.recovery.sure
	return func() {
		r := m.recovery.afresh(Rewound)
		if r.sure = earlier; earlier.account == "" && m.Digest() != digest {
			r.sure = certainty{then.Revision(), clock, string(census.RouterOf(then).Append(nil))}
		}
		m.setRecovery(r)
	}
}

// Committed returns the last revision that is known to have committed. Only a vouch leaves the state past it.
func (m *Machine) Committed() addr.Revision { return m.recovery.committed(m.feed) }

func (r recovery) committed(f *feed.State) addr.Revision {
	if r.sure.account == "" {
		return f.Revision()
	}
	return r.sure.revision
}

// Rewound implements replica.Rewinder.
func (m *Machine) Rewound() bool { return m.recovery.history != Whole }

// nextEpoch returns an epoch that the task has never had.
func (m *Machine) nextEpoch(t addr.Mapping) uint32 { return max(t.Epoch+1, m.recovery.leastEpoch) }

// NotWhole is the outcome of a request to a machine that has lost history.
var NotWhole = Refusal(Overloaded, "the store has lost part of its history and is not yet whole again; see `perch status`")

// recovers reports whether an operation may run while the history is not whole.
func recovers(op Op) bool {
	switch op.(type) {
	case *Halt, *BeginCensus, *StageFindings, *Reconcile:
		return true
	}
	return false
}

// Doubt is the leader's finding that a router has a revision which it has not. If that is still so once
// the command has committed, then the leader is not merely deposed: commits are missing.
type Doubt struct{ Seen addr.Revision }

func (*Doubt) opcode() opcode   { return opDoubt }
func (op *Doubt) code(c *codec) { number(c, &op.Seen) }
func (*Doubt) check() error     { return nil }

func (op *Doubt) apply(m *Machine, _ request) Outcome {
	if op.Seen <= m.feed.Revision() {
		return outdated
	}
	m.setRecovery(m.recovery.afresh(Doubted))
	return Outcome{Status: Committed}
}

// BeginCensus starts a census, or starts it again under a higher base. The base is committed before any
// host hears it, so that a deposed leader cannot renumber a host's orders after its successor has.
type BeginCensus struct{ Base uint64 }

func (*BeginCensus) opcode() opcode   { return opBeginCensus }
func (op *BeginCensus) code(c *codec) { number(c, &op.Base) }
func (*BeginCensus) check() error     { return nil }

func (op *BeginCensus) apply(m *Machine, _ request) Outcome {
	if !m.Rewound() || op.Base <= m.recovery.base || op.Base > maxBase {
		return outdated
	}
	r := m.recovery.afresh(Rewound)
	r.base = op.Base
	m.setRecovery(r)
	return Outcome{Status: Committed}
}

const maxBase = 1 << 61

// Halt ends a census that found that the fleet has another store, or with no Rival, a fleet of another history. It is
// committed so that a store which was restored only as a drill does not take the fleet at the other's next outage.
type Halt struct {
	Base  uint64
	Rival addr.Locator
}

func (*Halt) opcode() opcode { return opHalt }
func (*Halt) check() error   { return nil }

func (op *Halt) code(c *codec) {
	number(c, &op.Base)
	number(c, &op.Rival)
}

func (op *Halt) apply(m *Machine, _ request) Outcome {
	if m.recovery.base == 0 || op.Base != m.recovery.base {
		return outdated
	}
	r := m.recovery.afresh(Doubted)
	r.rival, r.foreign = op.Rival, op.Rival == 0
	m.setRecovery(r)
	return Outcome{Status: Committed}
}

// StageFindings carries one piece of a census's findings, which are too large for one command. Piece 0
// starts them afresh.
type StageFindings struct {
	Base  uint64
	Piece int
	Bytes string
}

func (*StageFindings) opcode() opcode { return opStageFindings }
func (*StageFindings) check() error   { return nil }

func (op *StageFindings) code(c *codec) {
	number(c, &op.Base)
	number(c, &op.Piece)
	text(c, &op.Bytes)
}

func (op *StageFindings) apply(m *Machine, _ request) Outcome {
	r := m.recovery
	if r.base == 0 || op.Base != r.base || op.Piece > len(r.staged) {
		return outdated
	}
	r.staged = append(slices.Clip(r.staged[:op.Piece]), op.Bytes)
	m.setRecovery(r)
	return Outcome{Status: Committed}
}
