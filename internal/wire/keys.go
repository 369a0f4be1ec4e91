package wire

// KeyCheck asks any node which credentials it has loaded, or answers that.
type KeyCheck struct {
	Reply bool
	// Fingerprint is set in a reply. It gives nothing of a secret away.
	Fingerprint uint64
}

// Type implements Message.
func (*KeyCheck) Type() Type { return TypeKeyCheck }

func (m *KeyCheck) code(c *coder) {
	flag(c, &m.Reply)
	u64(c, &m.Fingerprint)
}
