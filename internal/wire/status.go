package wire

import "perch.example/perch/addr"

// RouterStatus is what a router tells the replicas and the other routers.
type RouterStatus struct {
	Age
	// Applied is the revision of its table.
	Applied addr.Revision
	// Announced is how far all its hosts have been sent the news.
	Announced addr.Revision
	// Ready is false until it has caught up after a start, while it sends no hints.
	Ready bool
}

// Type implements Message.
func (*RouterStatus) Type() Type { return TypeRouterStatus }

func (m *RouterStatus) code(c *coder) {
	u64(c, &m.Applied)
	u64(c, &m.Announced)
	flag(c, &m.Ready)
}

// StoreStatus is what a replica that has caught up tells the routers.
type StoreStatus struct {
	Age
	Applied addr.Revision
	Leader  bool
	// Replicas are the members, which only a leader lists.
	Replicas []addr.Locator
}

// Type implements Message.
func (*StoreStatus) Type() Type { return TypeStoreStatus }

func (m *StoreStatus) code(c *coder) {
	u64(c, &m.Applied)
	flag(c, &m.Leader)
	list(c, &m.Replicas, u64)
}
