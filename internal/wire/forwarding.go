package wire

import (
	"time"

	"perch.example/perch/addr"
)

// Flags record what has happened to a packet on its way.
type Flags uint8

const (
	// FlagMissed marks a packet that reached a host without its task. From then on it goes to a host
	// only with a strictly higher stamp, so it cannot loop.
	FlagMissed Flags = 1 << iota
	// FlagRouted marks a packet that has crossed a router.
	FlagRouted
	// FlagTwin marks a second copy, sent to where its task may be, such as the target of an open move. A host
	// that has not had the task drops it.
	FlagTwin
	// FlagProbe marks a trace's packet. It travels like any other, but no task is given it.
	FlagProbe
	// FlagAsk asks the task's host to echo the packet's Number soon.
	FlagAsk
	// FlagRetry marks a packet that is sent again, because it drew no echo.
	FlagRetry
	// FlagBare marks a message that only carries an echo. No task is given it.
	FlagBare
	// FlagRelayed qualifies the echo: of late, Dst's packets have come only by way of routers.
	FlagRelayed
)

// A form says which optional fields a Data has. They follow it in this order, and take their room from the payload.
// Release 0.4 knows the first three bits, and drops a packet with any other.
type form uint8

const (
	formEcho        form = 1 << iota
	formEchoOfRetry      // in place of formEcho
	formJammed
	formWide // the top 16 bits of the source's identifier
	formTenant
	formReceipt
	formDenied
	formRegistered

	echoSize, wideSize, tenantSize = 8, 2, 4
)

const (
	// PortablePayload is the longest payload that fits whatever its task's identifier and tenant.
	PortablePayload = MaxPayload - wideSize - tenantSize
	// MaxEchoPayload is the longest that also leaves room for an echo.
	MaxEchoPayload = PortablePayload - echoSize
	// MaxReceiptPayload is the longest that leaves room for both an echo and a receipt.
	MaxReceiptPayload = MaxEchoPayload - receiptSize
)

// PayloadRoom returns the longest payload that a task can send.
func PayloadRoom(src addr.ID, tenant Tenant) int {
	room := MaxPayload
	if src > MaxShortID {
		room -= wideSize
	}
	if tenant != 0 {
		room -= tenantSize
	}
	return room
}

// Data carries one packet from a task to a task. The datagram's destination is the locator half of
// the address.
type Data struct {
	Age
	Flags Flags
	// Origin is the host that first sent the packet. Hints about Dst go there.
	Origin addr.Locator
	// Src is the sending task's committed mapping, which holds as of its own version. Its locator
	// differs from Origin between a handoff and its commit.
	Src addr.Mapping
	Dst addr.ID
	// Stamp is the mapping version or move id that chose the latest host, or zero if none did.
	Stamp addr.Revision
	// Epoch is Dst's epoch under that stamp, or zero.
	Epoch uint32
	// Number tells the packet from all others between the same two tasks. It rises, and follows the origin's clock in
	// nanoseconds. Every copy of a packet has the same.
	Number uint64
	// Echo is the highest Number that has come from Dst to Src, or zero for none.
	Echo uint64
	// EchoOfRetry means that the first copy of that packet to come was a retry.
	EchoOfRetry bool
	// Jammed means that a long queue stands on the way to Origin, which copies would only keep full.
	Jammed bool
	// Registered means that Origin keeps the packet until it has a receipt.
	Registered bool
	// Receipt is for registered packets that have come from Dst to Src.
	Receipt DataReceipt
	// Tenant is that of Src, or zero for the default one.
	Tenant Tenant
	// Denied, with FlagBare, says that the packet numbered Echo was turned away, as one of another tenant. With no
	// Echo it says only that Dst sends much to a host which other tenants use.
	Denied  bool
	Payload []byte

	// Port is not sent. It chooses among the sender's source ports, and so among the network's paths.
	Port uint8
	// Via is not sent. Unless it is zero, it chooses the socket for an IP packet or an echo, in the place of Dst.
	Via Via
	// Waited is not sent. It is how long the packet lay in the queues of the host that is handling it.
	Waited time.Duration
}

// Type implements Message.
func (*Data) Type() Type { return TypeData }

// marks says how the network should carry a packet: to which bucket's socket, with which IP class, and how far from
// that bucket's source port, to get round a bad path.
func (m *Data) marks() (bucket int, class, shift uint8) {
	if IsPooled(m) {
		return NodeBucket(m.Origin), 0, m.Port
	}
	if m.Via != 0 {
		return m.Via.bucket(), m.class(), m.Port
	}
	return ViaTask(m.Dst).bucket(), m.class(), m.Port
}

func (m *Data) form() (f form) {
	switch {
	case m.Echo != 0 && m.EchoOfRetry:
		f = formEchoOfRetry
	case m.Echo != 0:
		f = formEcho
	}
	if m.Jammed {
		f |= formJammed
	}
	if m.Src.ID > MaxShortID {
		f |= formWide
	}
	if m.Tenant != 0 {
		f |= formTenant
	}
	if m.Denied {
		f |= formDenied
	}
	if m.Receipt.Bits != 0 {
		f |= formReceipt
	}
	if m.Registered {
		f |= formRegistered
	}
	return f
}

func (m *Data) code(c *coder) {
	if c.reading {
		m.Src.ID, m.Echo, m.Tenant, m.Port, m.Via, m.Waited, m.Receipt = 0, 0, 0, 0, 0, 0, DataReceipt{}
	}
	f, low, high := m.form(), m.Src.ID&MaxShortID, [wideSize]uint8{uint8(m.Src.ID >> 56), uint8(m.Src.ID >> 48)}
	u8(c, &m.Flags)
	locator(c, &m.Origin)
	u48(c, &low)
	locator(c, &m.Src.Locator)
	u64(c, &m.Src.Version)
	u32(c, &m.Src.Epoch)
	u64(c, &m.Dst)
	u64(c, &m.Stamp)
	u32(c, &m.Epoch)
	u64(c, &m.Number)
	u8(c, &f)
	room := MaxPayload
	if f&(formEcho|formEchoOfRetry) != 0 {
		u64(c, &m.Echo)
		room -= echoSize
	}
	if f&formWide != 0 {
		u8(c, &high[0])
		u8(c, &high[1])
		room -= wideSize
	}
	if f&formTenant != 0 {
		u32(c, &m.Tenant)
		room -= tenantSize
	}
	if f&formReceipt != 0 {
		u32(c, &m.Receipt.Block)
		u64(c, &m.Receipt.Bits)
		room -= receiptSize
	}
	rest(c, &m.Payload)
	if IsIP(m.Payload) {
		room += MaxLongPayload - MaxPayload
	}
	if c.reading {
		m.Src.ID = addr.ID(high[0])<<56 | addr.ID(high[1])<<48 | low
		m.EchoOfRetry, m.Jammed, m.Denied = f&formEchoOfRetry != 0, f&formJammed != 0, f&formDenied != 0
		m.Registered = f&formRegistered != 0
	}
	// Comparing the forms refuses unknown bits, and fields that are present but zero.
	c.bad = c.bad || len(m.Payload) > room || f != m.form()
}

// Hint says that at revision AsOf, this was the mapping. Hosts copy AsOf and never raise it.
// An identifier that had not been issued by AsOf has no locator and version zero.
type Hint struct {
	addr.Mapping
	AsOf addr.Revision
}

func hint(c *coder, h *Hint) {
	mapping(c, &h.Mapping)
	u64(c, &h.AsOf)
}

// HintKind says why hints were sent.
type HintKind uint8

const (
	// Redirect is a router's reply to packets that it forwarded or could not place.
	Redirect HintKind = iota + 1
	// Answer is a router's reply to a Lookup.
	Answer
	// Stale is a host's word that it knows a newer mapping.
	Stale
	// Lead is where a router that keeps up only by Detours sent a packet. It is never cached.
	Lead
	// Moving is a lead to the target of an open move. Version is the move's id.
	Moving
	// Deleted is a Redirect for a task that is deleted. Unlike a loss, no later change undoes that.
	Deleted
	// Lost is a Redirect for a task that is lost, from a router that keeps up with the leader. Any other may have missed a restart.
	Lost
	// Guess is where a router that cannot confirm its table sent a packet. Unlike a Lead, it does not count as an
	// answer, so the host goes on to other routers.
	Guess
)

// MaxHints is the most hints that fit one datagram.
const MaxHints = (MaxBody - 11) / (mappingSize + 8)

// Hints corrects a host's cache.
type Hints struct {
	Age
	Kind HintKind
	// Number is the highest among the packets that drew the hints, or zero. It tells their origin an answer from a replay.
	Number uint64
	Hints  []Hint
}

// Type implements Message.
func (*Hints) Type() Type { return TypeHints }

func (m *Hints) code(c *coder) {
	enum(c, &m.Kind, Guess)
	u64(c, &m.Number)
	list(c, &m.Hints, hint)
}

// Lookup asks a router for mappings. It holds at most MaxHints identifiers, so that one datagram
// answers it.
type Lookup struct {
	// Floor is the lowest AsOf that the host can use. A router that is behind it learns that it lags.
	Floor addr.Revision
	IDs   []addr.ID
}

// Type implements Message.
func (*Lookup) Type() Type { return TypeLookup }

func (m *Lookup) code(c *coder) {
	u64(c, &m.Floor)
	list(c, &m.IDs, u64)
	c.bad = c.bad || len(m.IDs) > MaxHints
}

// Ping asks a router whether it serves, or a host whether it lives. The answer has Reply set.
type Ping struct {
	Age
	Reply bool
	// Process is that of a router which asks a host. The host echoes it only if it lists that router.
	Process Process
}

// Type implements Message.
func (*Ping) Type() Type { return TypePing }

func (m *Ping) code(c *coder) {
	flag(c, &m.Reply)
	later(c, func() { u64(c, &m.Process) })
}
