package wire

import "perch.example/perch/addr"

// TypeSeek is that of Seek.
const TypeSeek Type = 44

// MaxSought is the most tasks that a Seek asks about.
const MaxSought = 8

var _ = register[Seek]()

// Seek has a host look tasks up for a router that is cut off from its sources, and too far behind for a Detour. The host
// puts a Query to Source, or else to its own routers, and sends each sender a Guess.
type Seek struct {
	Age
	Router, Source addr.Locator
	Sought         []Sought
}

// Sought is a task, and a host that has a packet for it.
type Sought struct {
	Task   addr.ID
	Sender addr.Locator
}

// Type implements Message.
func (*Seek) Type() Type { return TypeSeek }

func (m *Seek) code(c *coder) {
	locator(c, &m.Router)
	locator(c, &m.Source)
	list(c, &m.Sought, func(c *coder, s *Sought) {
		u64(c, &s.Task)
		locator(c, &s.Sender)
	})
}
