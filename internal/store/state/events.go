package state

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// EventType says what an Event reports.
type EventType uint8

// The numbers are part of the stored format.
const (
	MoveStarted EventType = iota + 1
	// MoveEnded has no Move if the task was lost with its host, or if no move could begin.
	MoveEnded
	HostEmptied
	// HostSafe is true of the moment at which it was recorded. Machine.AsOfNow says whether it still is.
	HostSafe
	HostJoined
	HostWithdrawn
	// TaskUnmovable says that the drain has stopped trying to move a task.
	TaskUnmovable
)

// An Event is one step of a drain.
type Event struct {
	Type      EventType
	Status    Status
	Reason    Reason
	Cause     Cause
	From, To  HostID
	Task      addr.Mapping
	Move      addr.Revision
	Revision  addr.Revision // the store's, after the event
	Detail    string
	Group     string        // of the task, in the drain's plan
	Cold      bool          // the move is
	Engine    wire.Engine   // of a move that has committed, if its target said
	Frozen    time.Duration // by a move that has ended
	OverLimit bool          // that was longer than its limit
}

func codeEvent(c *codec, e *Event) {
	number(c, &e.Type)
	number(c, &e.Status)
	number(c, &e.Reason)
	number(c, &e.From)
	number(c, &e.To)
	codeMapping(c, &e.Task)
	number(c, &e.Move)
	number(c, &e.Revision)
	text(c, &e.Detail)
	added(c, edition2, func() {
		number(c, &e.Cause)
		text(c, &e.Group)
	})
	added(c, edition3, func() { flag(c, &e.Cold) })
	codeEngine(c, &e.Engine)
	added(c, edition5, func() {
		number(c, &e.Frozen)
		flag(c, &e.OverLimit)
	})
}

// Sequence returns the number of the latest event.
func (d *Drain) Sequence() uint64 { return d.Dropped + uint64(len(d.Events)) }

func (m *Machine) hashEvent(d *Drain, i int) uint64 {
	return hash(m, d.Dropped+uint64(i), &d.Events[i], codeEvent)
}

func (m *Machine) drainChanged(d *Drain) {
	if e := m.effects; e != nil && (len(e.Drains) == 0 || e.Drains[len(e.Drains)-1] != d) {
		e.Drains = append(e.Drains, d)
	}
}

// tell gives an event about a task on h to the drains of h.
func (m *Machine) tell(h *Host, e Event) {
	for _, d := range h.drains {
		m.addEvent(d, h, e)
	}
}

func (m *Machine) lostOn(h *Host, t addr.Mapping) {
	m.tell(h, Event{Type: MoveEnded, Status: Lost, Detail: "the task failed, or its host is gone", Task: t})
}

// staysIn reports whether a task that has moved or been lost is still a drain's to move, and so keeps its step.
func (m *Machine) staysIn(d *Drain, t addr.Mapping) bool {
	on := cmp.Or(m.byLocator[t.Locator], m.keepers[t.ID])
	return m.edition >= edition4 && on != nil && slices.Contains(on.drains, d) && d.tasks[t.ID].Planned
}

func (m *Machine) addEvent(d *Drain, h *Host, e Event) {
	e.From, e.Revision, e.Group = h.ID, m.feed.Revision(), d.tasks[e.Task.ID].Group
	switch e.Status {
	case Committed:
		d.Moved++
	case Lost:
		d.Lost++
	default:
	}
	d.Freezes.add(e)
	if (e.Status == Committed || e.Status == Lost) && !m.staysIn(d, e.Task) {
		m.setTask(d, DrainTask{Step: Step{Task: e.Task.ID}})
	}
	if len(d.Events) == cap(d.Events) { // append grows by a quarter, and each copy stops the replica's thread
		d.Events = slices.Grow(d.Events, min(len(d.Events), MaxEvents/4))
	}
	d.Events = append(d.Events, e)
	m.addToSum(d, m.hashEvent(d, len(d.Events)-1))
	if len(d.Events) > MaxEvents {
		m.addToSum(d, -m.hashEvent(d, 0))
		d.Events, d.Dropped = d.Events[1:], d.Dropped+1
	}
	m.drainChanged(d)
}
