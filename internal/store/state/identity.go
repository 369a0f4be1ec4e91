package state

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"perch.example/perch/internal/wire"
)

// StoreID returns the id of this history, or 0 if it has none yet.
func (m *Machine) StoreID() wire.StoreID { return m.feed.Store() }

// LacksID reports whether the state has changes from edition 1 and no id. Any entry gives it one.
func (m *Machine) LacksID() bool { return m.feed.Store() == 0 && m.feed.Revision() > 0 }

// UpgradeID returns the id that the next entry gives a state that LacksID, and otherwise 0. It follows from the state
// alone, so a copy that was taken at the upgrade gets the same.
func (m *Machine) UpgradeID() wire.StoreID {
	if !m.LacksID() {
		return 0
	}
	return wire.StoreID(m.Digest()&^1 | 2)
}

// identify names a new history after its first entry, which holds the time, the nanoseconds since its leader's election,
// and mostly a random request id. A restored state waits for its timeline, which may find the fleet's.
func (m *Machine) identify(entry []byte, upgradeID wire.StoreID) {
	if m.feed.Store() == 0 && m.edition >= edition2 && !m.Rewound() {
		m.feed.SetStore(cmp.Or(upgradeID, wire.StoreID(xxhash.Sum64(entry)|1)))
	}
}

// Stamp gives a state that LacksID the id that an operator says it has.
func (m *Machine) Stamp(id wire.StoreID) { m.feed.SetStore(id) }
