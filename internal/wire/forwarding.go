package wire

import "perch.example/perch/addr"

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
	// FlagUnheard marks a packet to a host that its sender has found silent. It lasts for one hop. That host learns that
	// the sender may not hear it, which its own pings would not show while the sender's packets kept coming.
	FlagUnheard
)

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
	// Stamp is the mapping version or move id that chose the latest host, or zero after a cache miss.
	Stamp addr.Revision
	// Epoch is Dst's epoch under that stamp, or zero after a cache miss.
	Epoch   uint32
	Payload []byte
}

// Type implements Message.
func (*Data) Type() Type { return TypeData }

func (m *Data) code(c *coder) {
	u8(c, &m.Flags)
	u64(c, &m.Origin)
	mapping(c, &m.Src)
	u64(c, &m.Dst)
	u64(c, &m.Stamp)
	u32(c, &m.Epoch)
	blob(c, &m.Payload)
	c.bad = c.bad || len(m.Payload) > MaxPayload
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
	// Doubt is a host's word that the task is not there. Only ID and Version, the packet's stamp, are set.
	Doubt
	// Lead is where a router that keeps up only by Detours sent a packet. It is never cached.
	Lead
	// Moving is a lead to the target of an open move. Version is the move's id.
	Moving
)

// MaxHints is the most hints that fit one datagram.
const MaxHints = (MaxBody - 3) / (mappingSize + 8)

// Hints corrects a host's cache.
type Hints struct {
	Age
	Kind  HintKind
	Hints []Hint
}

// Type implements Message.
func (*Hints) Type() Type { return TypeHints }

func (m *Hints) code(c *coder) {
	enum(c, &m.Kind, Moving)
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

// Ping asks a host or a router that has been silent whether it is alive. The answer has Reply set.
type Ping struct {
	Age
	Reply bool
	// Stranded marks the reply of a router that forwards but sends no hints. One that is catching up does
	// not answer.
	Stranded bool
}

// Type implements Message.
func (*Ping) Type() Type { return TypePing }

func (m *Ping) code(c *coder) {
	var kind uint8
	if m.Stranded {
		kind = 2
	} else if m.Reply {
		kind = 1
	}
	if u8(c, &kind); c.reading {
		m.Reply, m.Stranded, c.bad = kind > 0, kind == 2, c.bad || kind > 2
	}
}
