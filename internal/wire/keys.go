package wire

// KeyCheck asks any node which credentials it has loaded, or answers that.
type KeyCheck struct {
	Reply bool
	// Fingerprint is set in a reply. It gives nothing of a secret away.
	Fingerprint uint64
	// Expires is when its certificate stops working, in Unix seconds. It too is set in a reply.
	Expires uint64
	// Certificate tells one issue of that from another.
	Certificate uint64
}

// Type implements Message.
func (*KeyCheck) Type() Type { return TypeKeyCheck }

func (m *KeyCheck) code(c *coder) {
	flag(c, &m.Reply)
	u64(c, &m.Fingerprint)
	u64(c, &m.Expires)
	u64(c, &m.Certificate)
}

// KeyID returns the id of the key that a whole datagram claims to be sealed under.
func KeyID(datagram []byte) uint8 { return datagram[keyAt] }
