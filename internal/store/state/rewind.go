package state

import (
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
	// Rewound is a state that was restored or vouched for. Branch makes it whole again.
	Rewound
)

// recovery is how far the machine has got with being made whole. Until it is, it takes no other
// command, and nobody may be shown its mappings.
type recovery struct {
	history History
	// leastEpoch is above every epoch that a lost history may have issued.
	leastEpoch uint32
	sure       certainty
	ahead      addr.Revision // that a node is known to have seen
	rehearsal  bool
	// unlisted and reach are as in the Branch that began the timeline.
	unlisted bool
	reach    addr.Revision

	// The rest is for replay.go.
	base    uint64       // of the present census, or 0 before the first
	staged  []string     // its findings, in pieces; they never change, so snapshots share them
	rival   addr.Locator // another store's replica, if that halted it
	foreign bool         // or else that the fleet has another history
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
	return recovery{history: history, leastEpoch: r.leastEpoch, sure: r.sure, ahead: r.ahead, rehearsal: r.rehearsal, unlisted: r.unlisted}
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
	added(c, edition3, func() {
		number(c, &r.ahead)
		flag(c, &r.rehearsal)
	})
	added(c, edition4, func() {
		flag(c, &r.unlisted)
		number(c, &r.reach)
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
	case *RaiseVersion, *Branch, *Halt, *BeginCensus, *StageFindings, *Reconcile:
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
