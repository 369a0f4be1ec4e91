package wire

import (
	"cmp"

	"perch.example/perch/addr"
)

// NewsKind says what happened to a task.
type NewsKind uint8

const (
	// Mapped is a new mapping: the task moved, was lost or was restarted.
	Mapped NewsKind = iota + 1
	// Begun opens a move. Version is the move's id and Locator its target.
	Begun
	// Aborted closes a move that left the task where it was.
	Aborted
	// Removed is Mapped for a deletion, which the task's last packets may still be behind. Its code is zero.
	Removed
)

// News is one committed change. Version is its revision.
type News struct {
	Kind NewsKind
	addr.Mapping
}

// Size returns the most that n takes of NewsRoom, after news of the given revision or a later one.
func (n *News) Size(after addr.Revision) int {
	var buf [MaxNewsSize]byte
	c := coder{buf: buf[:0]}
	n.code(&c, after)
	return len(c.buf)
}

// code packs the fields as varints, because a host that has not subscribed receives all the news.
func (n *News) code(c *coder, after addr.Revision) {
	head := uint64(n.Version-after)<<2 | uint64(n.Kind&3)
	varint(c, &head)
	if c.reading {
		n.Kind, n.Version = cmp.Or(NewsKind(head&3), Removed), after+addr.Revision(head>>2)
	}
	c.bad = c.bad || n.Kind == 0 || n.Version <= after
	varint(c, &n.ID)
	if n.Kind != Aborted {
		varint(c, &n.Locator)
	}
	if n.Kind == Mapped || n.Kind == Removed {
		varint(c, &n.Epoch)
	}
}

const (
	// NewsRoom is the space for news in a bulletin that lists no routers.
	NewsRoom = MaxBody - 30
	// MaxNewsSize is the most that one piece of news takes.
	MaxNewsSize = 35
	// MaxRouters is the most routers that a host is told of. They fit a bulletin without news.
	MaxRouters = 128
)

// Bulletin is all the news of the revisions above After and up to Through, in order. Because it is
// numbered by the store, any router can carry on where another stopped.
type Bulletin struct {
	Age
	After, Through addr.Revision
	News           []News
	// Routers, unless empty, is the set of routers at Through.
	Routers []addr.Locator
	// Replicas, unless empty, are the store's members. They come with Routers.
	Replicas []addr.Locator
	// Ticket, unless zero, names the subscription by which news was left out. It is absent from the datagram
	// otherwise, so a host that never subscribes need not know of it.
	Ticket Ticket
	// Near is how many of the first Routers are in the host's zone. It needs cluster version 0.5.
	Near uint8
}

// Type implements Message.
func (*Bulletin) Type() Type { return TypeBulletin }

func (m *Bulletin) code(c *coder) {
	varint(c, &m.After)
	varint(c, &m.Through)
	resize(c, &m.News)
	last := m.After
	for i := range m.News {
		m.News[i].code(c, last)
		last = m.News[i].Version
	}
	c.bad = c.bad || last > m.Through
	list(c, &m.Routers, u64)
	list(c, &m.Replicas, u64)
	if c.reading {
		m.Ticket, m.Near = 0, 0
	}
	if m.Ticket != 0 || m.Near != 0 || (c.reading && len(c.buf) > 0) {
		u32(c, &m.Ticket)
		later(c, func() { u8(c, &m.Near) })
		c.bad = c.bad || (m.Ticket == 0 && m.Near == 0) || int(m.Near) > len(m.Routers)
	}
}

// Resend asks a router for the news after a revision, which a host has found a gap in.
type Resend struct {
	Age
	After addr.Revision
}

// Type implements Message.
func (*Resend) Type() Type { return TypeResend }

func (m *Resend) code(c *coder) { u64(c, &m.After) }
