package wire

import "perch.example/perch/addr"

// TypeRelay is the type of a Relay.
const TypeRelay Type = 70

var _ = register[Relay]()

// relayOverhead is what a Relay adds to the message that it carries.
const relayOverhead = 6 + 2 + recordHead

// Relay passes between the leader and a node that reaches a host which the leader does not. It carries Orders for that
// host, or a Report from it. The host sees no Relay: it takes the other node for the leader.
type Relay struct {
	Age
	Host   addr.Locator
	Record []byte
}

// Type implements Message.
func (*Relay) Type() Type { return TypeRelay }

func (m *Relay) code(c *coder) {
	locator(c, &m.Host)
	blob(c, &m.Record)
}

// NewRelay wraps a message to or from a host. It returns nil if that does not fit.
func NewRelay(host addr.Locator, m Message) *Relay {
	record := new(Writer).AppendRecord(nil, m)
	if len(record)-recordHead+relayOverhead > MaxBody {
		return nil
	}
	return &Relay{Host: host, Record: record}
}

// Carried returns the message, which points into Record, or nil if it cannot be read.
func (m *Relay) Carried() Message { return new(Reader).Again(m.Record, m.Old) }

// IsOld reports whether a message has an Age that says so.
func IsOld(m Message) bool {
	a, ok := m.(aged)
	return ok && a.age().Old
}
