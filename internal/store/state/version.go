package state

import (
	"fmt"

	"perch.example/perch/internal/version"
)

// versionLead is how far a release's number is above the edition that it brought.
const versionLead = version.V4 - version.Number(edition2)

func (e edition) version() version.Number { return version.Number(e) + versionLead }

func editionOf(v version.Number) edition { return edition(v - versionLead) }

// Version returns the cluster version. Entries are written in its layouts, so the first that this build proposes
// brings an Outdated state up to it.
func (m *Machine) Version() version.Number { return max(m.edition.version(), version.Oldest) }

// Outdated reports whether the log has yet to reach the oldest version that this build serves.
func (m *Machine) Outdated() bool { return m.edition.version() < version.Oldest }

// layouts returns the edition in which the state itself is written and hashed. It follows from the log alone, so that
// every release gets the same digests. Nothing writes edition 1.
func (m *Machine) layouts() edition { return max(m.edition, edition2) }

// Founded returns the state with which a new cluster begins: empty, and at the latest version.
func Founded() *Machine {
	m := New(0)
	m.enter(latestEdition)
	return m
}

// RaiseVersion raises the cluster version, for good.
type RaiseVersion struct {
	To version.Number
}

func (*RaiseVersion) opcode() opcode { return opRaiseVersion }

func (op *RaiseVersion) code(c *codec) { number(c, &op.To) }

func (op *RaiseVersion) check() error {
	// Stored entries are checked again as they replay, so the lower bound is not version.Oldest, which rises.
	if op.To < version.V4 || op.To > version.Latest {
		return fmt.Errorf("this build supports cluster versions %v to %v, and not %v", version.V4, version.Latest, op.To)
	}
	return nil
}

func (op *RaiseVersion) apply(m *Machine, _ request) Outcome {
	if err := op.check(); err != nil {
		return Refusal(WrongState, "%v", err)
	}
	m.enter(editionOf(op.To))
	return Outcome{Status: Committed}
}

// KnownTo reports whether a release has the command's operation, though perhaps not all of its fields.
func (c Command) KnownTo(v version.Number) bool {
	return c.op.opcode() <= opRaiseVersion || c.Needs() <= v
}

// NeedsVersion refuses a request that the cluster version does not yet allow.
func NeedsVersion(v version.Number) Outcome {
	return Refusal(WrongState, "this needs cluster version %v: upgrade every node, and run `perch upgrade finish`", v)
}
