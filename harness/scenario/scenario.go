package scenario

import "time"

// Scenario is a checked scenario file with its defaults filled in. It survives encoding/json.
type Scenario struct {
	Name     string
	Seed     int64
	Duration time.Duration
	Fleet    Fleet
	Traffic  Traffic
	Moves    Moves
	Network  Network
	Events   []Event // in the order of the file
	// Containers is nil unless the tasks are such.
	Containers *Containers
}

// Fleet sizes the cluster. Racks, hosts and routers are numbered from 0.
type Fleet struct {
	Hosts         int
	Processes     int
	HostsPerRack  int
	Tasks         int
	StoreReplicas int
	Routers       int
	Zones         int
	CacheEntries  int // 0 is the product's default
}

// Racks returns the number of racks. The last may be partly filled.
func (f Fleet) Racks() int { return (f.Hosts + f.HostsPerRack - 1) / f.HostsPerRack }

// RackOf returns the rack of a host.
func (f Fleet) RackOf(host int) int { return host / f.HostsPerRack }

// ZoneOf returns the zone of a node. Racks, routers and replicas are each dealt out in turn.
func (f Fleet) ZoneOf(n Node) int {
	if n.Role == Host {
		n.Index = f.RackOf(n.Index)
	}
	return n.Index % max(f.Zones, 1)
}

func (f Fleet) zoneNodes(zone int) (nodes []Node) {
	add := func(role Role, count int) {
		for i := range count {
			if n := (Node{role, i}); f.ZoneOf(n) == zone {
				nodes = append(nodes, n)
			}
		}
	}
	add(Replica, f.StoreReplicas)
	add(Router, f.Routers)
	add(Host, f.Hosts)
	return nodes
}

// RackHosts returns the hosts of a rack as the interval [first, end).
func (f Fleet) RackHosts(rack int) (first, end int) {
	return rack * f.HostsPerRack, min((rack+1)*f.HostsPerRack, f.Hosts)
}

// HostOf returns the host that a task starts on. Tasks are numbered from 0, host by host.
func (f Fleet) HostOf(task int) int { return ((task+1)*f.Hosts - 1) / f.Tasks }

// HostTasks returns the tasks that start on a host as the interval [first, end).
func (f Fleet) HostTasks(host int) (first, end int) {
	return host * f.Tasks / f.Hosts, (host + 1) * f.Tasks / f.Hosts
}

// RackTasks returns the tasks that start in a rack as the interval [first, end).
func (f Fleet) RackTasks(rack int) (first, end int) {
	firstHost, endHost := f.RackHosts(rack)
	return firstHost * f.Tasks / f.Hosts, endHost * f.Tasks / f.Hosts
}

// Traffic describes the warm-up and the streams.
type Traffic struct {
	PeersPerHost int
	Zipf         float64
	Transport    Transport
	Streams      []Group
}

// Transport is what carries the streams.
type Transport string

// The transports.
const (
	Streams Transport = "streams" // the product's own, between tasks in the agents' processes
	TCP     Transport = "tcp"     // the kernel's, between network namespaces
)

// Group is a set of like streams.
type Group struct {
	Name     string
	Count    int
	From, To TaskSelector
	Rate     float64                // messages a second on each stream
	Size     Range[int]             // bytes
	Active   []Range[time.Duration] // in order and disjoint; empty is always
	Lifetime time.Duration          // 0 is the whole run
}

// Range is a closed interval. A single value has Min == Max.
type Range[T int | time.Duration] struct{ Min, Max T }

// Pick maps 64 random bits to a uniformly drawn value of the range.
func (r Range[T]) Pick(random uint64) T { return r.Min + T(random%(uint64(r.Max-r.Min)+1)) }

// Moves describes what moving a task costs its runtime.
type Moves struct {
	Freeze Range[time.Duration]
	State  Range[int] // bytes
}

// Network describes the faults applied to every packet.
type Network struct {
	Delay, Jitter   time.Duration
	ZoneDelay       time.Duration // more, between nodes of different zones
	Loss, Duplicate float64
	HintDelay       Range[time.Duration]
}

// Event is something that happens at a set time. Exactly one of its pointers is set.
type Event struct {
	At      time.Duration
	Line    int // in the file
	Drain   *Drain
	Migrate *Migrate
	Hop     *Hop
	Churn   *Churn
	Kill    *Kill
	Pause   *Pause
	Hog     *Hog
	Cut     *Cut
}

// Strike is what happens to a host once its tasks have left.
type Strike string

// The strikes.
const (
	ThenKeep  Strike = "keep"
	ThenKill  Strike = "kill"
	ThenReuse Strike = "reuse"
)

// When is the moment at which a drain strikes a host.
type When string

// The moments.
const (
	WhenCommitted When = "committed"
	WhenDrained   When = "drained"
)

// Disk is the disk that a killed node restarts with.
type Disk string

// The disks.
const (
	DiskIntact Disk = "intact"
	DiskEmpty  Disk = "empty"
	DiskOld    Disk = "old"
)

// Drain moves every task out of a rack.
type Drain struct {
	Rack int
	Over time.Duration // 0 is as fast as it can
	Then Strike
	When When
}

// Migrate moves single tasks at a steady rate.
type Migrate struct {
	Tasks     TaskSelector
	PerSecond float64
	For       time.Duration
}

// Hop moves each of Count tasks Hops times in a row.
type Hop struct {
	Tasks       TaskSelector
	Count, Hops int
	Gap         time.Duration
	Back        bool
	Then        Strike
}

// Spares returns how many empty hosts the event adds to the fleet.
func (h Hop) Spares() int {
	if h.Then == ThenKeep {
		return 0
	}
	return h.Count * (h.Hops - 1)
}

// Churn deletes tasks that no stream uses, and creates as many.
type Churn struct {
	PerSecond float64
	For       time.Duration
}

// Kill ends nodes without warning.
type Kill struct {
	Nodes        NodeSelector
	Restart      bool // whether the file gives restart_after
	RestartAfter time.Duration
	Disk         Disk
	Reboot       bool
}

// Pause stops nodes for a while.
type Pause struct {
	Nodes NodeSelector
	For   time.Duration // 0 is until the run ends
}

// Hog runs busy loops, at ordinary priority, on each machine that has hosts.
type Hog struct {
	Loops int
	For   time.Duration
}

// Cut partitions the network.
type Cut struct {
	Nodes  NodeSelector
	From   *NodeSelector // nil is everything else
	For    time.Duration // 0 is until the run ends
	OneWay bool
}

// Spares returns how many empty hosts the hop events add. They are numbered from Fleet.Hosts.
func (s *Scenario) Spares() int {
	n := 0
	for _, e := range s.Events {
		if e.Hop != nil {
			n += e.Hop.Spares()
		}
	}
	return n
}

// Drains reports whether some drain names the rack. No move may be aimed at such a rack.
func (s *Scenario) Drains(rack int) bool {
	for _, e := range s.Events {
		if e.Drain != nil && e.Drain.Rack == rack {
			return true
		}
	}
	return false
}
