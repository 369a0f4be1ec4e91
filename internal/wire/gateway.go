package wire

import (
	"net/netip"
	"slices"
	"time"

	"perch.example/perch/addr"
)

// The messages by which hosts find gateways.
const (
	TypeGateway      Type = 22
	TypeGatewayQuery Type = 23
	TypeGateways     Type = 24
	TypeExit         Type = 25
)

var _ = []Type{register[Gateway](), register[GatewayQuery](), register[Gateways](), register[Exit]()}

// The bounds of one gateway.
const (
	MaxGatewayTasks    = 16
	MaxGatewayPrefixes = 32
)

// GatewayLife is how long a router lists a gateway that has fallen silent. A gateway speaks ten times in it.
const GatewayLife = time.Second

// Gateway is what a gateway keeps telling every router.
type Gateway struct {
	Age
	At addr.Locator
	// Tasks take the packets for outside. Any of them takes any packet.
	Tasks    []addr.ID
	Prefixes []netip.Prefix
	Served   Served
}

// Type implements Message.
func (*Gateway) Type() Type { return TypeGateway }

// Clone returns a copy that shares no memory with the message.
func (m *Gateway) Clone() Gateway {
	return Gateway{At: m.At, Tasks: slices.Clone(m.Tasks), Prefixes: slices.Clone(m.Prefixes), Served: m.Served.Clone()}
}

// Size returns the most that it takes of MaxGateways.
func (m *Gateway) Size() int { return 10 + 8*len(m.Tasks) + 17*len(m.Prefixes) + m.Served.size() }

func (m *Gateway) code(c *coder) {
	m.codeRoutes(c)
	later(c, func() { served(c, &m.Served) })
}

func (m *Gateway) codeRoutes(c *coder) {
	locator(c, &m.At)
	list(c, &m.Tasks, u64)
	list(c, &m.Prefixes, prefix)
	c.bad = c.bad || len(m.Tasks) == 0 || len(m.Tasks) > MaxGatewayTasks || len(m.Prefixes) > MaxGatewayPrefixes
}

func ipv6(c *coder, a *netip.Addr) {
	if !c.reading {
		raw := a.As16()
		c.buf = append(c.buf, raw[:]...)
	} else if b := c.take(16); b != nil {
		*a = netip.AddrFrom16([16]byte(b))
	}
}

func prefix(c *coder, p *netip.Prefix) {
	address, bits := p.Addr(), uint8(p.Bits())
	ipv6(c, &address)
	if u8(c, &bits); c.reading {
		*p = netip.PrefixFrom(address, int(bits))
	}
	c.bad = c.bad || !p.IsValid()
}

// GatewayQuery asks a router for the gateways that it hears.
type GatewayQuery struct{ Age }

// Type implements Message.
func (*GatewayQuery) Type() Type { return TypeGatewayQuery }

func (*GatewayQuery) code(*coder) {}

// MaxGateways is the space for the list in a Gateways.
const MaxGateways = MaxBody - 3

// Gateways is a router's answer, or part of one.
type Gateways struct {
	Age
	More bool // another part follows
	List []Gateway
}

// Type implements Message.
func (*Gateways) Type() Type { return TypeGateways }

func (m *Gateways) code(c *coder) {
	flag(c, &m.More)
	list(c, &m.List, func(c *coder, g *Gateway) { g.codeRoutes(c) })
	later(c, func() {
		for i := range m.List {
			served(c, &m.List[i].Served)
		}
	})
}

// Exit asks a host, for a trace, where a task's packets for an outside address would go. The answer is the Account of a
// gateway's task, whose Known.ID is zero if there is none. A host that has yet to hear from a router does not answer.
type Exit struct {
	Nonce uint64
	Task  addr.ID
	To    netip.Addr
}

// Type implements Message.
func (*Exit) Type() Type { return TypeExit }

func (m *Exit) code(c *coder) {
	u64(c, &m.Nonce)
	u64(c, &m.Task)
	ipv6(c, &m.To)
}
