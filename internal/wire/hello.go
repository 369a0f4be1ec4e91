package wire

import (
	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
)

// TypeHello is the type of a Hello.
const TypeHello Type = 64

var _ = register[Hello]()

// A Verdict is what a replica says of the host that it answers.
type Verdict uint32

const (
	// NoVerdict comes from hosts and routers, and from a replica that cannot tell.
	NoVerdict Verdict = iota + 1
	// Listed means that the incarnation is the store's present one.
	Listed
	// Unheard is Listed, except that the leader's datagrams draw no answer. The leader also sends it unasked.
	Unheard
)

// Hello shows that datagrams pass both ways: every node replies to one. A host also names its incarnation, and
// if the store has given that up, a replica or router replies with the Orders that fence it.
type Hello struct {
	Age
	Incarnation uint64
	// Verdict is zero in a question, and set in a reply.
	Verdict Verdict
	// Routers, with a verdict on a host, are those registered at Revision. The host may know of none that is left.
	Revision addr.Revision
	Routers  []addr.Locator
	// Supports, in a reply of a replica or a router, is its release.
	Supports version.Number
	// Nonce, in a question, asks for a verdict that reflects every commit before it. Only the leader gives one, and
	// repeats the Nonce. Any other verdict may be stale. Release 0.7 ignores it.
	Nonce uint64
}

// Type implements Message.
func (*Hello) Type() Type { return TypeHello }

func (m *Hello) code(c *coder) {
	u64(c, &m.Incarnation)
	varint(c, &m.Verdict)
	u64(c, &m.Revision)
	list(c, &m.Routers, u64)
	later(c, func() {
		u8(c, &m.Supports)
		later(c, func() { u64(c, &m.Nonce) })
	})
}

// Fence returns the message that stops an incarnation, by naming a higher one. A successor at the same locator is
// at least that high, so it ignores the message or takes it for a probe. The revision is the sender's own.
func Fence(incarnation uint64, revision addr.Revision) *Orders {
	return &Orders{Incarnation: incarnation + 1, Token: uint64(revision), First: 1}
}
