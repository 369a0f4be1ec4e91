package handoff

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/peering"
)

// Path is the packet path, as the keeper drives it. Each call has taken effect when it returns.
type Path interface {
	// Attach makes the slot of a task that has none. It holds the task's packets until Run.
	Attach(m addr.Mapping) Slot
	// Learn takes a committed mapping.
	Learn(now time.Time, m addr.Mapping)
	// Quiet returns how long it is since a packet came for a task that is not here.
	Quiet(now time.Time) time.Duration
	// Overrun reports whether the host is so short of CPU that its tasks' packets wait in a lasting queue.
	Overrun(now time.Time) bool
	// Highest returns the highest numbers that the path has seen, for a census.
	Highest() census.Highest
	// Rebase follows a census, after which the store's revisions have leapt to version.
	Rebase(version addr.Revision)
	// SetPeerings says which tenants reach each other from now on.
	SetPeerings(peering.Set)
	// Mute ends all sending, as if the process had been killed.
	Mute()
}

// A Slot is one task's place on the path. Remap, Packets and Close may come in any state, and the rest in this order:
//
//	[Restored] Run { Freeze [Keep] Frozen [Keep] Run } Freeze Frozen Release
//
// A recovered agent may call Release straight after Attach.
type Slot interface {
	// SetTenant follows Attach at once.
	SetTenant(tenant addr.Tenant, kind string)
	// Restored says that the task's source may release it at any time. carried is what Frozen returned there, or nil
	// for a task that was adopted.
	Restored(now time.Time, carried []byte) error
	// Run lets the task send. Its packets, the held ones first, go to inbox, but not during this call.
	Run(inbox Inbox)
	// Freeze delivers what is still held. Later packets are held, and copied to the move's target.
	Freeze(now time.Time, target addr.Locator, move addr.Revision)
	// Frozen drops what the task sends from now on. It returns what must travel with the task.
	Frozen(now time.Time) (carried []byte)
	// Keep ends the copying, since the move will not happen.
	Keep()
	// Release drops the held packets, and sends later ones after the task.
	Release(target addr.Locator, move addr.Revision)
	// Remap gives the task's newly committed mapping.
	Remap(m addr.Mapping)
	// Packets returns how many the task has sent and been given on this host.
	Packets() uint64
	// Close removes the slot.
	Close()

	// The rest are the task's own, through its Port.
	SendMore(now time.Time, to addr.ID, payload []byte)
	PayloadRoom() int
	RoomTo(now time.Time, to addr.ID, bytes int) int
	Dropped()
	Reserve(bytes int) bool
	Unreserve(bytes int)
	Send(now time.Time, to addr.ID, payload []byte)
	Congestion(now time.Time, to addr.ID) time.Duration
	Settled(now time.Time, to addr.ID) time.Time
	// Parked reports whether packets of the task wait for the routers to name the gateways, or for a busy lane.
	Parked() bool
	AskDNS(now time.Time, query []byte, answer func(now time.Time, reply []byte))
	Timers() *timer.Heap
}

// An Inbox takes a running task's packets.
type Inbox interface {
	// Deliver hands a running task one packet, which is reused after the call.
	Deliver(now time.Time, from addr.ID, fromEpoch uint32, payload []byte)
}
