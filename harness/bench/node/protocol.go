// Package node is one process of a run: a replica, a router, some hosts, or one host's tasks on TCP. It runs the product's own
// runtimes behind the fault network, and does nothing else unless its parent calls.
package node

import (
	"path/filepath"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// Nice is the priority that the package's units give to nodes.
const Nice = -20

// A node process inherits two descriptors.
const (
	controlFD = 3 // a socket on which the parent calls Process's methods
	boardFD   = 4 // the fault board
)

// None is an empty argument or reply.
type None struct{}

// Config is what every process of a run on one machine is told first.
type Config struct {
	Scenario *scenario.Scenario
	Layout   layout.Layout
	Dirs     Dirs
	// Batch, unless zero, is the least time between a host process's looks at its sockets and timers.
	Batch time.Duration
	// Round, unless zero, is the longest that a host lets packets wait for company while the machine is short of cores.
	Round time.Duration
	// Favoured asks for the package's priority. On a crowded machine that would only starve the coordinator.
	Favoured bool
}

// Dirs says where a run keeps its files on one machine.
type Dirs struct {
	Disk   string // on a real disk
	Memory string // outlives a process, and costs no disk write
}

// Cluster returns the directory of the run's keys.
func (d Dirs) Cluster() string { return filepath.Join(d.Disk, "cluster") }

// Data returns a node's disk.
func (d Dirs) Data(n scenario.Node) string { return filepath.Join(d.Disk, "data", layout.Name(n)) }

// Runtime returns the directory that a node loses at a reboot.
func (d Dirs) Runtime(n scenario.Node) string { return filepath.Join(d.Memory, "run", layout.Name(n)) }

// Namespaces returns a host's directory for namespaces. No two share one, so each counts as a machine.
func (d Dirs) Namespaces(host int) string { return d.Runtime(layout.Host(host)) }

// Mover returns the socket of a host's mover.
func (d Dirs) Mover(host int) string { return filepath.Join(d.Namespaces(host), "mover") }

// Journals returns the directory of all nodes' journals.
func (d Dirs) Journals() string { return filepath.Join(d.Memory, "journals") }

// Profiles returns the directory of all processes' CPU profiles.
func (d Dirs) Profiles() string { return filepath.Join(d.Disk, "profiles") }

// Launch names nodes to start.
type Launch struct {
	Nodes []scenario.Node
	// Clock is when the traffic started. Zero means that the cluster is new.
	Clock history.Time
}

// Warmup says that the plan's tasks exist.
type Warmup struct {
	Revision addr.Revision // of the last creation
}

// Counters are what the nodes of a process have done since the clock started.
type Counters struct {
	Requests      uint64 // replicas
	BytesOut      uint64 // replicas and routers
	Dropped       uint64 // datagrams that found a queue of a replica or router full
	TurnedAway    uint64 // calls and connections that replicas had no room for
	Packets       uint64 // that routers received
	ViaRouter     uint64 // that routers forwarded, or hosts sent to them
	DataPackets   uint64 // hosts, as are the rest
	Echoes        uint64
	Retries       uint64
	ControlBytes  uint64
	Retransmitted uint64
}

// Plus returns c+d.
func (c Counters) Plus(d Counters) Counters { return c.combine(d, 1) }

// Minus returns c-d.
func (c Counters) Minus(d Counters) Counters { return c.combine(d, ^uint64(0)) }

func (c Counters) combine(d Counters, sign uint64) Counters {
	return Counters{
		c.Requests + sign*d.Requests,
		c.BytesOut + sign*d.BytesOut,
		c.Dropped + sign*d.Dropped,
		c.TurnedAway + sign*d.TurnedAway,
		c.Packets + sign*d.Packets,
		c.ViaRouter + sign*d.ViaRouter,
		c.DataPackets + sign*d.DataPackets,
		c.Echoes + sign*d.Echoes,
		c.Retries + sign*d.Retries,
		c.ControlBytes + sign*d.ControlBytes,
		c.Retransmitted + sign*d.Retransmitted,
	}
}

// Depths say how much is waiting in one node, or the most in any of several.
type Depths struct {
	SocketBytes int // in the UDP sockets of a replica or router, as the kernel counts them
	Goroutines  int // of a replica, which has one or more for each handshake and call
	Held        int // a router's packets, or the most bytes that a host has held
	// Restart is how long a restarted host took to register, or has taken so far.
	Restart time.Duration
}

// Max returns the greater of each.
func (d Depths) Max(e Depths) Depths {
	return Depths{max(d.SocketBytes, e.SocketBytes), max(d.Goroutines, e.Goroutines), max(d.Held, e.Held), max(d.Restart, e.Restart)}
}

// Drops counts the packets that living hosts have discarded since they started, by reason.
type Drops map[string]uint64

// Plus returns d+e, without the reasons that are at zero.
func (d Drops) Plus(e Drops) Drops {
	sum := Drops{}
	for _, part := range []Drops{d, e} {
		for reason, n := range part {
			if n > 0 {
				sum[reason] += n
			}
		}
	}
	return sum
}

// Sample is a process's state at one moment.
type Sample struct {
	Counters     Counters
	Depths       Depths
	Drops        Drops
	Pending      int // messages that wait for an echo
	CacheEntries int
	Unsubscribed int // hosts
	Goroutines   int
}
