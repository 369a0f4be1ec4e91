package wire

// Census is sent by a store that has lost part of its history. It asks a host or router for its account,
// from an offset on. A host first gives up the moves that it has not released, and counts its orders from
// Base, so that none from the lost history is obeyed afterwards.
type Census struct {
	Base   uint64
	Offset uint32
}

// Type implements Message.
func (*Census) Type() Type { return TypeCensus }

func (m *Census) code(c *coder) {
	u64(c, &m.Base)
	u32(c, &m.Offset)
}

// MaxHoldings is the most of an account that fits one datagram.
const MaxHoldings = MaxBody - 22

// Holdings is one page of an account, which package census lays out. A node that finds a Census's base
// too low sends no page, and names the least that it would take.
type Holdings struct {
	Base uint64
	// Sum tells one account from another, in case the node restarted between two pages.
	Sum           uint32
	Offset, Total uint32
	Chunk         []byte
}

// Type implements Message.
func (*Holdings) Type() Type { return TypeHoldings }

func (m *Holdings) code(c *coder) {
	u64(c, &m.Base)
	u32(c, &m.Sum)
	u32(c, &m.Offset)
	u32(c, &m.Total)
	blob(c, &m.Chunk)
}
