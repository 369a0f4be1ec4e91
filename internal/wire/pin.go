package wire

// TypePin is the type of a Pin.
const TypePin Type = 97

var _ = register[Pin]()

// Pin is a replica's question to a router, which witnesses the store's pins, or the router's reply.
type Pin struct {
	Age
	Reply bool
	// Broken says that all pins up to this number are broken. A reply has the highest that the router's Process has heard.
	Broken  uint64
	Process Process
	// Nonce is the replica's, and comes back in the reply.
	Nonce uint64
}

// Type implements Message.
func (*Pin) Type() Type { return TypePin }

func (m *Pin) code(c *coder) {
	flag(c, &m.Reply)
	u64(c, &m.Broken)
	u64(c, &m.Process)
	u64(c, &m.Nonce)
}
