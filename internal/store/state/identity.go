package state

import (
	"github.com/cespare/xxhash/v2"

	"perch.example/perch/internal/wire"
)

// UpgradedID is the id of every history that began in edition 1. Nothing in those tells one from another, and any copy of
// one must get the same id, whenever it is upgraded.
const UpgradedID wire.StoreID = 2

// StoreID returns the id of this history, or 0 if it has none yet.
func (m *Machine) StoreID() wire.StoreID { return m.feed.Store() }

// LacksID reports whether the state has changes from edition 1 and no id. Any entry gives it one.
func (m *Machine) LacksID() bool { return m.feed.Store() == 0 && m.feed.Revision() > 0 }

// identify names a history after its first entry, which holds the time, the nanoseconds since its leader's election,
// and mostly a random request id. A restored state waits for its census, which may find the fleet's.
func (m *Machine) identify(entry []byte, upgraded bool) {
	switch {
	case m.feed.Store() != 0 || m.edition < edition2 || m.Rewound():
	case upgraded:
		m.feed.SetStore(UpgradedID)
	default:
		m.feed.SetStore(wire.StoreID(xxhash.Sum64(entry) | 1))
	}
}
