package wire

// KeyCheck asks any node which credentials it has loaded, or answers that.
type KeyCheck struct {
	Reply bool
	// Fingerprint is set in a reply. It gives nothing of a secret away.
	Fingerprint uint64
	// Expires is when its certificate stops working, in Unix seconds. It too is set in a reply.
	Expires uint64
	// Certificate tells one issue of that from another. It is zero for a machine's own, which renews itself.
	Certificate uint64
	// Step is the node's in a reply, and the store's in a question from the Leader.
	Leader bool
	Step   KeyStep
}

// Type implements Message.
func (*KeyCheck) Type() Type { return TypeKeyCheck }

func (m *KeyCheck) code(c *coder) {
	flag(c, &m.Reply)
	u64(c, &m.Fingerprint)
	u64(c, &m.Expires)
	u64(c, &m.Certificate)
	later(c, func() {
		flag(c, &m.Leader)
		u32(c, &m.Step)
	})
}

// KeyID returns the id of the key that a whole datagram claims to be sealed under.
func KeyID(datagram []byte) uint8 { return datagram[keyAt] }

// A KeyStep says how far the store has got in replacing the datagram key. Each generation of the key takes three steps:
// it is accepted, it is used, and the one before is dropped. So nodes at neighbouring steps understand each other.
type KeyStep uint32

// SettledAt returns the step at which one generation alone is accepted.
func SettledAt(generation uint32) KeyStep { return KeyStep(3 * generation) }

// Newest returns the latest generation that is accepted.
func (s KeyStep) Newest() uint32 { return (uint32(s) + 2) / 3 }

// InUse returns the generation that seals.
func (s KeyStep) InUse() uint32 { return (uint32(s) + 1) / 3 }

// Oldest returns the earliest generation that is accepted.
func (s KeyStep) Oldest() uint32 { return uint32(s) / 3 }
