package wire

import "perch.example/perch/addr"

// MaxDetour is the space for changes in a Detour.
const MaxDetour = MaxBody - 43

// Detour carries the feed to a router that is cut off from its sources. The router sends it to a host, which passes
// it on to Source, and at revision zero also to one other host. The reply comes back by the last host.
type Detour struct {
	Age
	Router, Source addr.Locator
	Reply          bool
	// Revision is how far its author has got, in the history of Store if it is a reply.
	Store    StoreID
	Revision addr.Revision
	// Changes, in a reply, are the first that the router lacks, as package feed encodes them. There are
	// none if it needs a snapshot, or has caught up with a source that serves.
	Changes []byte
	// Status, in a request, is what the router would tell the source directly.
	Status RouterStatus
	// Echo, in a reply, is the Process that asked.
	Echo Process
}

// Type implements Message.
func (*Detour) Type() Type { return TypeDetour }

func (m *Detour) code(c *coder) {
	u64(c, &m.Router)
	u64(c, &m.Source)
	flag(c, &m.Reply)
	u64(c, &m.Store)
	u64(c, &m.Revision)
	if blob(c, &m.Changes); m.Reply {
		later(c, func() { u64(c, &m.Echo) })
	} else {
		m.Status.code(c)
	}
}
