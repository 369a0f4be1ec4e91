// Package load owns the task that a benchmark runs. It plays the plan's streams open loop, echoes what it receives,
// checks every byte, carries its place through moves, and journals what it sees. It judges nothing, and uses only the
// product's public packages.
package load

import (
	"sync"
	"sync/atomic"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// KindName is the kind to create tasks with. They take no arguments: a task learns its streams from Host.Open, and one
// that is given none only echoes.
const KindName = "load"

// A Script is what the hosts of one process all read and none changes: the plan, the tasks' identifiers and the time
// at which the clock starts. It is safe for concurrent use.
type Script struct {
	plan  *scenario.Plan
	ids   atomic.Pointer[func(task int) addr.ID]
	start atomic.Int64

	slotsByHost func() map[int][]scenario.Slot // by the host that the sender starts on
}

// NewScript returns the script of a plan.
func NewScript(plan *scenario.Plan) *Script {
	return &Script{plan: plan, slotsByHost: sync.OnceValue(func() map[int][]scenario.Slot {
		slots := map[int][]scenario.Slot{}
		for i := range plan.Slots() {
			slot := plan.Slot(i)
			home := plan.Fleet.HostOf(slot.Sender)
			slots[home] = append(slots[home], slot)
		}
		return slots
	})}
}

// SetTasks gives the identifier of each of the plan's tasks. It must come before Host.Open, and before any task moves
// to one of the script's hosts.
func (s *Script) SetTasks(id func(task int) addr.ID) { s.ids.Store(&id) }

// SetStart gives the time, on this machine's clock, from which the schedule counts.
func (s *Script) SetStart(at history.Time) { s.start.Store(int64(at)) }

// ID returns the identifier of one of the plan's tasks.
func (s *Script) ID(task int) addr.ID { return (*s.ids.Load())(task) }

// Started returns the start of the schedule, or 0 if it is not yet known.
func (s *Script) Started() history.Time { return history.Time(s.start.Load()) }

// Plan returns the script's plan.
func (s *Script) Plan() *scenario.Plan { return s.plan }

// SlotsOn returns the slots whose senders start on a host.
func (s *Script) SlotsOn(host int) []scenario.Slot { return s.slotsByHost()[host] }
