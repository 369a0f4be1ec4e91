package wire

import (
	"time"

	"perch.example/perch/addr"
)

// TypeDNS is that of DNS.
const TypeDNS Type = 28

const (
	// MaxDNS is the longest DNS message, which with its headers fits IPv6's least MTU.
	MaxDNS = 1232
	// DNSPatience is how long a host waits for a question that a router has passed upstream.
	DNSPatience = 5 * time.Second
)

var _ = register[DNS]()

// DNS carries a task's question from its host to a router, and the reply back. A router that may be behind says nothing.
type DNS struct {
	Task addr.ID
	// Ticket is the host's number for the question, which it never uses again.
	Ticket uint64
	Reply  bool
	// Message is in DNS's own format. A reply with none says that the question has gone upstream.
	Message []byte
	// Tenant is the asker's in a question. In a reply it is the one whose names were consulted.
	Tenant addr.Tenant
}

// Type implements Message.
func (*DNS) Type() Type { return TypeDNS }

func (m *DNS) code(c *coder) {
	u64(c, &m.Task)
	u64(c, &m.Ticket)
	flag(c, &m.Reply)
	blob(c, &m.Message)
	later(c, func() { tenantName(c, &m.Tenant) })
}
