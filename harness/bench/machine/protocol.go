// Package machine owns one machine's share of a run: its directories, its fault board, and its node
// processes, which it starts, signals, measures and never leaves behind. A coordinator drives it through
// the same few typed operations whether it is in the same process or on a worker.
package machine

import (
	"time"

	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/bench/node"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// protocolVersion changes with the operations or the plan's draws.
const protocolVersion = 5

// None is an empty argument or reply.
type None = node.None

// Greeting is what a machine says of itself.
type Greeting struct {
	Version int
	Ports   layout.Ports
	Cores   int
	Now     history.Time
}

// Setup describes a run.
type Setup struct {
	Scenario     *scenario.Scenario
	Layout       layout.Layout
	Index        int               // of this machine
	Cluster      map[string][]byte // the files of the cluster directory
	Profile      bool
	Batch, Round time.Duration // as in node.Config
}

// Change is one step on a fault board. Every machine of a run, and the coordinator, makes the same ones.
type Change struct {
	Kill, Revive []scenario.Node
	Cut          *Cut
	Heal         []int // the IDs of cuts
}

// Cut is a partition.
type Cut struct {
	ID          int
	Nodes, From []scenario.Node // no From is everything else
	OneWay      bool
}

// Damage says what killed nodes lose.
type Damage struct {
	Nodes  []scenario.Node
	Disk   scenario.Disk
	Reboot bool
}

// Tick is how often the counters of replicas and routers are read.
const Tick = 200 * time.Millisecond

// RoleUsage is what the processes of one role did on one machine while the clock ran.
type RoleUsage struct {
	Counters node.Counters
	Depths   node.Depths // the greatest that were sampled
	Drops    node.Drops
	CPU      time.Duration
	PeakRSS  uint64 // bytes, of the largest process, warm-up included
}

// Usage is what a machine measured.
type Usage struct {
	Roles        map[scenario.Role]RoleUsage
	Nice         int // of its least favoured node
	CacheEntries int // in all its hosts, once warm
	// StoreRequests has the requests of each Tick, and RouterPackets the packets, by router.
	StoreRequests []uint64
	RouterPackets map[int][]uint64
}

// Footprint is what the processes of one role hold at one moment.
type Footprint struct {
	Processes  int
	Memory     uint64 // bytes of anonymous memory, which leaves out the program's text and the journals
	Goroutines int
	Disk       uint64 // bytes
}

// Profile is one process's CPU profile.
type Profile struct {
	Node scenario.Node
	Data []byte
}
