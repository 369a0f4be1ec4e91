package state

import (
	"slices"

	"perch.example/perch/addr"
)

// A Newcomer is a router that the others may not have heard of. Until they have, they form quorums without it.
type Newcomer struct {
	Locator addr.Locator
	Added   addr.Revision
}

// unspread holds the changes that a quorum of routers may lack, so that a replica still knows them after a restart.
// It decides no command's outcome, and has no share of the digest.
type unspread struct {
	after, last addr.Revision // the namings lie between these; both are zero if there are none
	newcomers   []Newcomer    // oldest first; never changed in place, so snapshots share them
}

func freezeUnspread(m *Machine) section { return new(m.unspread) }

func (u *unspread) code(c *codec) {
	number(c, &u.after)
	number(c, &u.last)
	list(c, &u.newcomers, func(c *codec, n *Newcomer) {
		number(c, &n.Locator)
		number(c, &n.Added)
	})
}

func (u *unspread) install(m *Machine) error {
	m.unspread = *u
	return nil
}

func (u *unspread) named(revision addr.Revision) {
	if u.last == 0 {
		u.after = revision - 1
	}
	u.last = revision
}

func (u *unspread) dropNewcomers(drop func(Newcomer) bool) {
	u.newcomers = slices.DeleteFunc(slices.Clone(u.newcomers), drop)
}

// noteNewcomer follows the addition of a router. Edition 1 had no names, and the first router changes nobody's quorum.
func (m *Machine) noteNewcomer(l addr.Locator) {
	if m.edition >= edition2 && len(m.feed.Routers()) > 1 {
		m.unspread.newcomers = append(slices.Clip(m.unspread.newcomers), Newcomer{l, m.feed.Revision()})
	}
}

// LastNamed returns the revision of the last change that gave a name, or zero if that is known to have spread.
func (m *Machine) LastNamed() addr.Revision { return m.unspread.last }

// NamesSpread returns the revision up to which every name is known to have spread.
func (m *Machine) NamesSpread() addr.Revision {
	if m.unspread.last == 0 {
		return m.feed.Revision()
	}
	return m.unspread.after
}

// Newcomers returns the routers whose addition is not known to have spread, oldest first.
func (m *Machine) Newcomers() []Newcomer { return m.unspread.newcomers }

// Spread is the leader's word that no quorum of routers lacks a revision.
type Spread struct{ Revision addr.Revision }

func (*Spread) opcode() opcode   { return opSpread }
func (op *Spread) code(c *codec) { number(c, &op.Revision) }
func (*Spread) check() error     { return nil }

// Applies reports whether it would change anything.
func (op *Spread) Applies(m *Machine) bool {
	u := &m.unspread
	return u.last != 0 && op.Revision > u.after || len(u.newcomers) > 0 && op.Revision >= u.newcomers[0].Added
}

func (op *Spread) apply(m *Machine, _ request) Outcome {
	u := &m.unspread
	if u.after = max(u.after, op.Revision); u.after >= u.last {
		u.after, u.last = 0, 0
	}
	u.dropNewcomers(func(n Newcomer) bool { return n.Added <= op.Revision })
	return Outcome{Status: Committed}
}
