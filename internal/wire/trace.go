package wire

import "perch.example/perch/addr"

// Query asks any node what it knows of a task. It changes nothing.
type Query struct {
	Nonce uint64
	Task  addr.ID
}

// Type implements Message.
func (*Query) Type() Type { return TypeQuery }

func (m *Query) code(c *coder) {
	u64(c, &m.Nonce)
	u64(c, &m.Task)
}

// Standing says how far a node trusts what it knows.
type Standing uint8

const (
	// Current is a host, a serving router, or a replica that follows a leader.
	Current Standing = iota + 1
	// Leading is the replica that leads.
	Leading
	// Alone is a stranded router, or a replica with no leader. All that it knows has committed.
	Alone
	// Behind is a node that is catching up. A replica then shows no table.
	Behind
)

// Presence is what a host has of a task.
type Presence uint8

// The kinds of presence. A router or replica has no task.
const (
	TaskAbsent Presence = iota + 1
	TaskArriving
	TaskRunning
	TaskFrozen
	TaskReleased
)

// Account answers a Query.
type Account struct {
	Nonce    uint64
	Standing Standing
	// Revision is that of the table. A host has none.
	Revision addr.Revision
	// Known is the table's or the cache's mapping. Its version is zero if there is none.
	Known addr.Mapping
	// Deleted tells a deleted task from a lost one, and Target is that of its open move. Hosts set neither.
	Deleted bool
	Target  addr.Locator
	// Suspect says that a host doubts Known, or draws no echo from its locator.
	Suspect  bool
	Presence Presence
	// Vacant says that the task runs, but has no namespace to take its packets.
	Vacant bool
	// Copy is the committed mapping of the host's own copy of the task.
	Copy addr.Mapping
	// Routers are all those registered. A host gives none if it last found them all silent.
	Routers []addr.Locator
	// Unknown says that no host has claimed the task since the store lost history, and one still may.
	Unknown bool
}

// Type implements Message.
func (*Account) Type() Type { return TypeAccount }

func (m *Account) code(c *coder) {
	u64(c, &m.Nonce)
	enum(c, &m.Standing, Behind)
	u64(c, &m.Revision)
	mapping(c, &m.Known)
	flag(c, &m.Deleted)
	u64(c, &m.Target)
	flag(c, &m.Suspect)
	enum(c, &m.Presence, TaskReleased)
	flag(c, &m.Vacant)
	mapping(c, &m.Copy)
	list(c, &m.Routers, u64)
	later(c, func() { flag(c, &m.Unknown) })
}

const (
	// ProbePayload is the least payload of a probe: its nonce u64, whom to tell u64, and how many hosts
	// have had it u8. Carrying all that lets a host take part in a trace without keeping anything.
	ProbePayload = 17
	// MaxData is the datagram that carries a full payload.
	MaxData = MaxDatagram - MaxBody + 60 + MaxPayload
)

// Probe asks a host to send a packet as one of its tasks would, marked with FlagProbe. Every host that
// the packet reaches sends the asker a Sighting.
type Probe struct {
	Nonce    uint64
	Src, Dst addr.ID
	// Large makes the packet as long as any can be.
	Large bool
}

// Type implements Message.
func (*Probe) Type() Type { return TypeProbe }

func (m *Probe) code(c *coder) {
	u64(c, &m.Nonce)
	u64(c, &m.Src)
	u64(c, &m.Dst)
	flag(c, &m.Large)
}

// Fate is what a host did with a probe.
type Fate uint8

const (
	// Sent: the host sent it or passed it on.
	Sent Fate = iota + 1
	// Arrived: the task runs there, and would have been given it.
	Arrived
	// Held: the task is there but frozen or not yet released, and it would have waited.
	Held
	// Unroutable: the host knows neither the task's place nor a router.
	Unroutable
	// SourceFenced: it came from a copy of a task that has been replaced.
	SourceFenced
	// SourceAbsent: the host that was asked for it does not run its source.
	SourceAbsent
	// Denied: its task's tenant may not be reached from its source's.
	Denied
)

// Sighting is one host's word on a probe.
type Sighting struct {
	Nonce uint64
	// Hop counts the hosts that had the probe before.
	Hop  uint8
	Fate Fate
	// From and To are the nodes before and after this one, or zero.
	From, To addr.Locator
	// Stamp is the one that the probe left with, or else came with.
	Stamp addr.Revision
	// Tenant is that of the probe's source on its first host, and that of its task on one that denies it.
	Tenant addr.Tenant
}

// Type implements Message.
func (*Sighting) Type() Type { return TypeSighting }

func (m *Sighting) code(c *coder) {
	u64(c, &m.Nonce)
	u8(c, &m.Hop)
	enum(c, &m.Fate, Denied)
	u64(c, &m.From)
	u64(c, &m.To)
	u64(c, &m.Stamp)
	later(c, func() { tenantName(c, &m.Tenant) })
}
