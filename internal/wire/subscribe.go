package wire

import "perch.example/perch/addr"

// A Ticket names one host's subscription at one router, which draws it. It is never zero.
type Ticket uint32

// Interest is a task that a host has cached, and the version that it has.
type Interest struct {
	ID      addr.ID
	Version addr.Revision
}

func interest(c *coder, i *Interest) {
	varint(c, &i.ID)
	varint(c, &i.Version)
}

// Size returns what i takes of InterestRoom.
func (i *Interest) Size() int { return varintSize(uint64(i.ID)) + varintSize(uint64(i.Version)) }

// Stage says where a Subscribe leaves its subscription.
type Stage uint8

const (
	// Partial means that the host has more to list.
	Partial Stage = iota + 1
	// Complete means that the host has now listed its whole cache, so the router may leave out other news.
	Complete
	// Cancelled ends the subscription. With no ticket, it ends whichever the host has.
	Cancelled
)

const (
	// InterestRoom is the space for interests in a Subscribe.
	InterestRoom = MaxBody - 11
	// ReceiptRoom is the space for news in a Receipt.
	ReceiptRoom = MaxBody - 14
)

// Subscribe adds to the tasks that a host wants news of. It may be repeated.
type Subscribe struct {
	Age
	Ticket Ticket
	// Serial is not zero, and comes back in the Receipt.
	Serial    uint32
	Stage     Stage
	Interests []Interest
}

// Type implements Message.
func (*Subscribe) Type() Type { return TypeSubscribe }

func (m *Subscribe) code(c *coder) {
	u32(c, &m.Ticket)
	u32(c, &m.Serial)
	enum(c, &m.Stage, Cancelled)
	list(c, &m.Interests, interest)
}

// Receipt answers a Subscribe. With no serial, it invites a host to subscribe.
type Receipt struct {
	Age
	Ticket Ticket
	Serial uint32
	// Taken counts the interests, from the first, that the router has added.
	Taken uint32
	// News is what the host lacks about those: newer mappings, and open moves. It is in no order.
	News []News
}

// Type implements Message.
func (*Receipt) Type() Type { return TypeReceipt }

func (m *Receipt) code(c *coder) {
	u32(c, &m.Ticket)
	u32(c, &m.Serial)
	u32(c, &m.Taken)
	list(c, &m.News, func(c *coder, n *News) { n.code(c, 0) })
	c.bad = c.bad || m.Ticket == 0
}
