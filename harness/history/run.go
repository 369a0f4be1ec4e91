package history

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/scenario"
)

// Run is the coordinator's log, on the coordinator's clock, together with the nodes' journals.
type Run struct {
	Start      Time          // the traffic's clock started
	End        Time          // the coordinator stopped waiting for echoes and answers
	Warmup     time.Duration // from launch to Start
	ClockError time.Duration // what may remain of the offsets between machines

	Hosts       []addr.Locator // the address of each host, spares included
	Tasks       []addr.ID      // the identifier of each of the plan's tasks
	Created     []Creation     // the tasks that events added
	Unconfirmed int            // tasks that events asked for, with no answer
	Deleted     []addr.ID      // the tasks that churn asked to delete
	Moves       []Move
	Drains      []Drain
	Faults      []Fault
	Logs        []ReplicaLog
	Table       []addr.Mapping // the store's mapping of every task that is not deleted, after End; nil if unreadable
	Journals    []Journal
	Usage       Usage
}

// Creation is a task that the store confirmed while the clock ran.
type Creation struct {
	Task  addr.ID
	Host  int
	Asked Time
}

// Outcome is the answer to a move.
type Outcome string

// The outcomes. A move with no answer by the end of the run is Unknown.
const (
	Committed Outcome = "committed"
	Refused   Outcome = "refused"
	Aborted   Outcome = "aborted"
	Lost      Outcome = "lost"
	Unknown   Outcome = "unknown"
)

// Move is one request to move a task. Asking again after a refusal or an abort is another Move; repeating a request
// id after an unknown outcome is not.
type Move struct {
	Task       addr.ID
	Event, Hop int  // indexes in Scenario.Events and among the task's hops, the same each time the move is asked for
	From, To   int  // hosts; To is -1 if none was ever chosen
	Asked      Time // in a drain, when its turn came; 0 if it never did
	Answered   Time
	Outcome    Outcome
	ID         addr.Revision // the revision of its begin; 0 if it never began
	Mapping    addr.Mapping  // what was committed
}

// Drain is one drain event.
type Drain struct {
	Rack  int
	Asked Time
	Done  Time // its last host was safe to switch off, or with "when: committed" its last move committed

	Ended map[int]Time // when each host got as far as Done asks
	Safe  map[int]Time // when each host was reported safe to switch off
}

// FaultKind is what a Fault did.
type FaultKind string

// The faults.
const (
	Kill  FaultKind = "kill"
	Pause FaultKind = "pause"
	Cut   FaultKind = "cut"
	// Strike is the kill of a host that a drain or a hop has left. The product said that it could go, so it excuses nothing.
	Strike FaultKind = "strike"
)

// Fault is something done to nodes. Start is taken just before it is applied, and Healed just after it is undone or
// the node is started again; Healed is 0 if that never happened. Healing is taken just before, so the fault ended
// between the two.
type Fault struct {
	Kind                   FaultKind
	Nodes                  []scenario.Node
	From                   []scenario.Node // the other side of a cut; nil is everything else
	OneWay                 bool
	Start, Healing, Healed Time
}

// ReplicaLog is what one replica's disk held when it was read: at the end, or before the disk was replaced. A replica
// that keeps a journal records Saved there instead, which also shows that it saved a commit before the answer.
type ReplicaLog struct {
	Replica  int
	Snapshot addr.Revision   // its snapshot covers every change up to here
	Commits  []addr.Revision // the ids of the moves whose commits are in its log
}

// Usage is what the coordinator counted. The report copies it.
type Usage struct {
	Processes           int
	CacheEntriesPerHost int // the mean once warm
	Retransmitted       uint64
	Load                Load
	CPU                 CPU
	RSS                 RSS
}

// Load covers the time that the clock runs.
type Load struct {
	StoreRequestsPerSecondPeak        float64 `json:"store_requests_per_s_peak"`
	StoreBytesOut                     uint64  `json:"store_bytes_out"`
	RouterBytesOut                    uint64  `json:"router_bytes_out"`
	BusiestRouterPacketsPerSecondPeak float64 `json:"busiest_router_packets_per_s_peak"`
	ControlBytesPerHostPerSecond      float64 `json:"control_bytes_per_host_per_s"`
	DataPackets                       uint64  `json:"data_packets"`
	ViaRouter                         uint64  `json:"via_router"`
	Echoes                            uint64  `json:"echoes"`
	Retries                           uint64  `json:"retries"`
}

// CPU is the seconds that all the processes of each role used.
type CPU struct {
	Store   float64 `json:"store"`
	Routers float64 `json:"routers"`
	Hosts   float64 `json:"hosts"`
	Tasks   float64 `json:"tasks,omitempty"` // on TCP, with their movers
}

// RSS is the most MiB that any one process of each role held.
type RSS struct {
	Store       float64 `json:"store"`
	Router      float64 `json:"router"`
	HostProcess float64 `json:"host_process"`
}
