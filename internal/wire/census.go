package wire

import "perch.example/perch/addr"

// Census is sent by a store that has lost part of its history. It asks a host or router for its account,
// from an offset on. A host first gives up the moves that it has not released, and counts its orders from
// Base, so that none from the lost history is obeyed afterwards.
type Census struct {
	Base   uint64
	Offset uint32
	// Incarnation must be the host's own. Any other changes nothing, and the host names the right one. So a census
	// can look before it takes the fleet, and a late copy does nothing to the next process at that address.
	Incarnation uint64
	// About, if set, asks a router for what it has on these hosts instead.
	About []addr.Locator
}

// MaxAbout is the most hosts that a Census can ask about.
const MaxAbout = 200

// Type implements Message.
func (*Census) Type() Type { return TypeCensus }

func (m *Census) code(c *coder) {
	u64(c, &m.Base)
	u32(c, &m.Offset)
	u64(c, &m.Incarnation)
	list(c, &m.About, locator)
}

// MaxHoldings is the most of an account that fits one datagram.
const MaxHoldings = MaxBody - 36 - 2 - 9*6 // with nine replicas

// Holdings is one page of an account, which package census lays out. A node that finds a Census's base
// too low sends no page, and names the least that it would take.
type Holdings struct {
	Base uint64
	// Sum tells one account from another, in case the node restarted between two pages.
	Sum           uint32
	Offset, Total uint32
	Chunk         []byte
	Incarnation   uint64 // a host's
	// Rival, in place of a page, is the leader of another store that a router hears now.
	Rival addr.Locator
	// Replicas are those of the store that the node obeys. They come with a host's Incarnation, and a router's pages.
	Replicas []addr.Locator
}

// Type implements Message.
func (*Holdings) Type() Type { return TypeHoldings }

func (m *Holdings) code(c *coder) {
	u64(c, &m.Base)
	u32(c, &m.Sum)
	u32(c, &m.Offset)
	u32(c, &m.Total)
	blob(c, &m.Chunk)
	u64(c, &m.Incarnation)
	locator(c, &m.Rival)
	list(c, &m.Replicas, locator)
}
