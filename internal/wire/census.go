package wire

import (
	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
)

// Census is sent by a store that has lost part of its history. It asks a host or router for its account,
// from an offset on. A host first gives up the moves that it has not released or restored, and counts its orders from
// Base, so that none from the lost history is obeyed afterwards.
type Census struct {
	Base   uint64
	Offset uint32
	// Incarnation must be the host's own. Any other changes nothing, and the host names the right one. So a census
	// can look before it takes the fleet, and a late copy does nothing to the next process at that address.
	Incarnation uint64
	// Final asks a host for a fresh account, after which it runs no arriving copy until the store has decided.
	Final bool
}

// Type implements Message.
func (*Census) Type() Type { return TypeCensus }

func (m *Census) code(c *coder) {
	u64(c, &m.Base)
	u32(c, &m.Offset)
	u64(c, &m.Incarnation)
	flag(c, &m.Final)
	var none []addr.Locator // release 0.4 asked routers about these hosts
	list(c, &none, locator)
	c.bad = c.bad || len(none) > 0
}

// MaxHoldings is the most of an account that fits one datagram.
const MaxHoldings = MaxBody - 39 - 2 - 9 - 9*6 // with nine replicas

// Holdings is one page of an account, which package census lays out. A node that finds a Census's base
// too low sends no page, and names the least that it would take.
type Holdings struct {
	Base uint64
	// Sum tells one account from another, in case the node restarted between two pages.
	Sum           uint32
	Offset, Total uint32
	Chunk         []byte
	Final         bool   // the account is one that Census.Final asked for
	Incarnation   uint64 // a host's
	// Rival, in place of a page, is the leader of another store that a router hears now.
	Rival addr.Locator
	// Replicas are those of the store that the node obeys. They come with a host's Incarnation, and a router's pages.
	Replicas []addr.Locator
	// Routers come with a host's Incarnation, since the backup may list none that is left.
	Routers []addr.Locator
	// Digest, with a router's page, is that of its table.
	Digest uint64
	// Version comes with Replicas, and is the cluster version that the node follows.
	Version version.Number
}

// Type implements Message.
func (*Holdings) Type() Type { return TypeHoldings }

func (m *Holdings) code(c *coder) {
	u64(c, &m.Base)
	u32(c, &m.Sum)
	u32(c, &m.Offset)
	u32(c, &m.Total)
	blob(c, &m.Chunk)
	flag(c, &m.Final)
	u64(c, &m.Incarnation)
	locator(c, &m.Rival)
	list(c, &m.Replicas, locator)
	list(c, &m.Routers, locator)
	later(c, func() {
		u64(c, &m.Digest)
		later(c, func() { u8(c, &m.Version) })
	})
}
