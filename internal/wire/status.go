package wire

import (
	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
)

// A StoreID tells the history that began with one init from any other under the same keys. Backups keep it. It is zero
// before a store's first entry, and in files that are older than it.
type StoreID uint64

// Upgraded reports whether the history began before there were ids. Copies of it that were upgraded apart can have different ones.
func (id StoreID) Upgraded() bool { return id != 0 && id%2 == 0 }

// A Process tells one run of a router from its others. A message that echoes it was written since that run began, so it
// is no replay from an earlier one.
type Process uint64

// RouterStatus is what a router tells the replicas and the other routers.
type RouterStatus struct {
	Age
	// Applied is the revision of its table.
	Applied addr.Revision
	// Announced is how far all its hosts have been sent the news, and Prompt how far all but that of drains' moves.
	Announced, Prompt addr.Revision
	// Room is how many moves may have begun that it has yet to announce.
	Room uint32
	// Ready is false until it has caught up after a start, while it sends no hints.
	Ready bool
	// Replicas is how many a leader last said that the store has, or 0.
	Replicas uint32
	// Store is whose table it has. Unproven says that it has not heard that store since it started.
	Store    StoreID
	Unproven bool
	// Witness says that it has every notice that the store has acted on, so another router that catches up with it has too.
	Witness bool
	// Notices is false for a router of release 0.4, which calls itself a witness though it may have missed a handover.
	Notices bool
	// Unused is a revision that only release 0.4 sets and reads.
	Unused addr.Revision
	// Process is the router's own, and Echo that of the router which it tells, as last heard.
	Process, Echo Process
	// Known is a revision that it has for some time known of and lacked, or 0.
	Known addr.Revision
	// Leaderless is for how many whole seconds it has run without hearing a leader.
	Leaderless uint32
}

// Type implements Message.
func (*RouterStatus) Type() Type { return TypeRouterStatus }

func (m *RouterStatus) code(c *coder) {
	u64(c, &m.Applied)
	u64(c, &m.Announced)
	u64(c, &m.Prompt)
	u32(c, &m.Room)
	flag(c, &m.Ready)
	u32(c, &m.Replicas)
	u64(c, &m.Store)
	flag(c, &m.Unproven)
	flag(c, &m.Witness)
	u64(c, &m.Unused)
	later(c, func() {
		flag(c, &m.Notices)
		u64(c, &m.Process)
		u64(c, &m.Echo)
		u64(c, &m.Known)
		later(c, func() { u32(c, &m.Leaderless) })
	})
}

// StoreStatus is what a replica that has caught up tells the routers.
type StoreStatus struct {
	Age
	Applied addr.Revision
	Leader  bool
	// Replicas are the members, which only a leader lists.
	Replicas []addr.Locator
	Store    StoreID
	// Version is the cluster version.
	Version version.Number
	// Echo is the router's Process, as last heard.
	Echo Process
}

// Type implements Message.
func (*StoreStatus) Type() Type { return TypeStoreStatus }

func (m *StoreStatus) code(c *coder) {
	u64(c, &m.Applied)
	flag(c, &m.Leader)
	list(c, &m.Replicas, u64)
	u64(c, &m.Store)
	later(c, func() {
		u8(c, &m.Version)
		u64(c, &m.Echo)
	})
}
