package wire

import (
	"time"

	"github.com/dustin/go-humanize"

	"perch.example/perch/addr"
)

// Resources are amounts of a machine's memory and disk, in bytes.
type Resources struct{ Memory, Disk uint64 }

// MaxResource bounds each amount, so that no sum of them overflows.
const MaxResource = 1 << 50

// Unlimited is what a host that measures nothing has free.
var Unlimited = Resources{MaxResource, MaxResource}

// Plus returns the sum, up to MaxResource.
func (r Resources) Plus(more Resources) Resources {
	add := func(a, b uint64) uint64 { return min(min(a, MaxResource)+min(b, MaxResource), MaxResource) }
	return Resources{add(r.Memory, more.Memory), add(r.Disk, more.Disk)}
}

// Minus returns what is left, down to zero.
func (r Resources) Minus(taken Resources) Resources {
	return Resources{r.Memory - min(r.Memory, taken.Memory), r.Disk - min(r.Disk, taken.Disk)}
}

// Holds reports whether there is enough of both.
func (r Resources) Holds(need Resources) bool { return need.Memory <= r.Memory && need.Disk <= r.Disk }

// Lack says, for people, what is short of a need that r does not hold.
func (r Resources) Lack(need Resources) string {
	if need.Memory > r.Memory {
		return "it needs " + humanize.IBytes(need.Memory) + " of memory, and " + humanize.IBytes(r.Memory) + " is free"
	}
	return "it needs " + humanize.IBytes(need.Disk) + " of disk, and " + humanize.IBytes(r.Disk) + " is free"
}

// Bytes returns the memory and the disk together.
func (r Resources) Bytes() uint64 { return r.Memory + r.Disk }

func resources(c *coder, r *Resources) {
	varint(c, &r.Memory)
	varint(c, &r.Disk)
}

// ColdPolicy says whether a task may be moved cold: stopped, and started afresh at its target.
type ColdPolicy uint8

// The policies.
const (
	ColdImpossible ColdPolicy = iota // its runtime cannot start it elsewhere
	ColdForbidden
	ColdIfAsked // by the drain or the move
	ColdAllowed // whenever it cannot move live
)

// Possible reports whether a caller may have the task moved cold.
func (p ColdPolicy) Possible() bool { return p == ColdIfAsked || p == ColdAllowed }

// Allowed reports whether a drain may move the task cold, given whether it has asked to.
func (p ColdPolicy) Allowed(asked bool) bool { return p == ColdAllowed || (asked && p == ColdIfAsked) }

// WhyNot explains a policy that is not Possible.
func (p ColdPolicy) WhyNot() string {
	if p == ColdForbidden {
		return "the task forbids a cold move"
	}
	return "the task cannot be started afresh on another host"
}

// MaxNeeds is the longest Assessment.Needs.
const MaxNeeds = 512

// An Assessment is what a host knows of a task's move without disturbing the task.
type Assessment struct {
	// Size is what the task will hold on its target.
	Size Resources
	// SourceExtra and TargetExtra are held only during a live move.
	SourceExtra, TargetExtra Resources
	// Obstacle is why a live move would fail, or empty. Remedy is what would remove it.
	Obstacle, Remedy string
	// Failed says that the task could not be checked just now. Obstacle then says why, and the rest is zero.
	Failed bool
	Cold   ColdPolicy
	// StopTimeout is how long the task may take to stop for a cold move.
	StopTimeout time.Duration
	// Needs is for a target's runtime to check.
	Needs []byte
	// Scheduled says that only the task's scheduler can ready a target for it, so a drain waits for that to move it.
	Scheduled bool
	// OtherDisk is the part of Size.Disk that is on file systems which no Room measures.
	OtherDisk uint64
	// Paths are those that the task needs to itself on its target.
	Paths []string
	// Demands come only from a target.
	Demands []Demand
	// Engine is set only without an Obstacle, whose room it takes.
	Engine Engine
	// Stall takes that room too. MaxStall is the task's own limit on it, or zero.
	Stall    StallForecast
	MaxStall time.Duration
}

// A Demand is what a task's files would take of one file system.
type Demand struct{ Device, Need, Free uint64 }

// RoomDevice is the Device of the file system that Room measures. A target that has any Demands has one for it, unless
// it is of release 0.6, which gives that file system its own number.
const RoomDevice = 0

// MaxDemands fit in the place of Needs.
const MaxDemands = 16

// AddPaths takes as many as fit in a message, beside the obstacle and its remedy.
func (a *Assessment) AddPaths(paths []string) {
	const spare, lengthSize = 64, 2
	room := spare + 2*MaxDetail - min(len(a.Obstacle), MaxDetail) - min(len(a.Remedy), MaxDetail) - min(len(a.Engine.NotStandby), MaxDetail) -
		len(a.Stall.Cause) - len(a.Stall.Remedy)
	for _, path := range paths {
		if size := lengthSize + len(path); size <= room && len(path) <= MaxDetail {
			a.Paths, room = append(a.Paths, path), room-size
		}
	}
}

// Held returns what the task will hold of its target's Room.
func (a *Assessment) Held() Resources { return a.Size.Minus(Resources{Disk: a.OtherDisk}) }

// AtSource returns the room that a move takes at its source.
func (a *Assessment) AtSource(cold bool) Resources {
	if cold {
		return Resources{}
	}
	return a.SourceExtra
}

// AtTarget returns the room that a move takes at its target.
func (a *Assessment) AtTarget(cold bool) Resources {
	if cold {
		return a.Held()
	}
	return a.Held().Plus(a.TargetExtra)
}

// Pinned reports whether no live move can succeed until someone acts.
func (a *Assessment) Pinned() bool { return a.Obstacle != "" && !a.Failed }

func assessment(c *coder, a *Assessment) {
	resources(c, &a.Size)
	resources(c, &a.SourceExtra)
	resources(c, &a.TargetExtra)
	detail(c, &a.Obstacle)
	detail(c, &a.Remedy)
	flag(c, &a.Failed)
	u8(c, &a.Cold)
	u64(c, &a.StopTimeout)
	blob(c, &a.Needs)
	flag(c, &a.Scheduled)
}

// detail codes a text of at most MaxDetail bytes.
func detail(c *coder, v *string) {
	text := []byte(*v)
	blob(c, &text)
	if c.reading {
		*v, c.bad = string(text), c.bad || len(text) > MaxDetail
	}
}

// The types of the messages by which the leader learns what hosts have room for.
const (
	TypeCheck      Type = 80
	TypeCheckReply Type = 81
	TypeRoom       Type = 82
)

var _ = []Type{register[Check](), register[CheckReply](), register[Room]()}

// Check asks a host about a move that has not begun, and changes nothing. The leader repeats it until it has the result.
type Check struct {
	Age
	Nonce uint64
	Task  addr.ID
	// AsTarget asks whether the host could take a task with those Needs. Otherwise it is the source.
	AsTarget bool
	Needs    []byte
	// Peer is the other host, if one has been chosen.
	Peer addr.Locator
	// RunsAt, unless it is zero, asks only whether the task runs on the host under that epoch.
	RunsAt uint32
}

// Type implements Message.
func (*Check) Type() Type { return TypeCheck }

func (m *Check) code(c *coder) {
	u64(c, &m.Nonce)
	u64(c, &m.Task)
	flag(c, &m.AsTarget)
	blob(c, &m.Needs)
	u64(c, &m.Peer)
	u32(c, &m.RunsAt)
}

// CheckReply answers a Check. A target's Assessment has only an obstacle, its remedy and demands.
type CheckReply struct {
	Nonce uint64
	// Pending says only that the host is at work on it.
	Pending    bool
	Assessment Assessment
	Free       Resources // as in Room
	Runs       bool      // answers Check.RunsAt
}

// Type implements Message.
func (*CheckReply) Type() Type { return TypeCheckReply }

func (m *CheckReply) code(c *coder) {
	u64(c, &m.Nonce)
	flag(c, &m.Pending)
	flag(c, &m.Runs)
	assessment(c, &m.Assessment)
	resources(c, &m.Free)
	later(c, func() {
		varint(c, &m.Assessment.OtherDisk)
		list(c, &m.Assessment.Paths, detail)
		later(c, func() {
			list(c, &m.Assessment.Demands, func(c *coder, d *Demand) {
				varint(c, &d.Device)
				varint(c, &d.Need)
				varint(c, &d.Free)
			})
			later(c, func() {
				u8(c, &m.Assessment.Engine.Name)
				detail(c, &m.Assessment.Engine.NotStandby)
				later(c, func() {
					u64(c, &m.Assessment.MaxStall)
					u64(c, &m.Assessment.Stall.Time)
					detail(c, &m.Assessment.Stall.Cause)
					detail(c, &m.Assessment.Stall.Remedy)
				})
			})
		})
	})
}

// Room tells the leader what a host has free. Only a host whose runtime assesses tasks sends it: beside its reports and copies,
// about once a second at most, and whenever it admits a move or refuses one.
type Room struct {
	Age
	Incarnation uint64
	Kind        []byte // of the tasks that it measures
	Free        Resources
	// Sent is all the bytes of state that the agent has delivered, and Copies are its open moves'.
	Sent   uint64
	Copies []Copy
	// Busiest has the running tasks of that kind that have lately had many packets, those with the most first.
	Busiest []addr.ID
	// HeldUp has the moves that have waited some seconds for their targets to take more, and whose tasks still run.
	HeldUp []addr.Revision
}

// A Copy is how far a source has got with a move.
type Copy struct {
	Move       addr.Revision
	Sent, Left uint64
	Rounds     uint32
}

// MaxCopies, MaxBusiest and MaxHeldUp fit in a Room together.
const MaxCopies, MaxBusiest, MaxHeldUp = 32, 32, 8

// Type implements Message.
func (*Room) Type() Type { return TypeRoom }

func (m *Room) code(c *coder) {
	u64(c, &m.Incarnation)
	blob(c, &m.Kind)
	resources(c, &m.Free)
	later(c, func() {
		varint(c, &m.Sent)
		list(c, &m.Copies, func(c *coder, v *Copy) {
			u64(c, &v.Move)
			varint(c, &v.Sent)
			varint(c, &v.Left)
			varint(c, &v.Rounds)
		})
		later(c, func() {
			list(c, &m.Busiest, u64)
			list(c, &m.HeldUp, u64)
		})
	})
}

// coldArg is the Args of both hosts' orders for a cold move.
const coldArg = "cold"

// MoveArgs returns the Args of a move's OpMoveOut and OpMoveIn.
func MoveArgs(cold bool) string {
	if cold {
		return coldArg
	}
	return ""
}

// Cold reports whether the order opens a cold move.
func (o *Order) Cold() bool { return string(o.Args) == coldArg }
