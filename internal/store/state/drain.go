package state

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
)

// A Drain empties some hosts. Its events are replicated, so a caller can follow it from one leader
// to the next. They cover every move off its hosts, whoever asked for it.
type Drain struct {
	Hosts        []HostID // sorted
	Stages       []Stage  // of each host
	Targets      []HostID // sorted; empty means any
	ExcludeRacks []string
	Over         time.Duration
	Parallel     uint32
	Total        uint32 // tasks at the start
	Moved, Lost  uint32
	// Events[i] has the sequence number Dropped+i+1. They never change, so snapshots share them.
	Events  []Event
	Dropped uint64
	Ended   bool

	request request
	unsafe  int    // hosts that are not yet safe
	sum     uint64 // its share of the digest
}

// Stage is how far a drain is with one host.
type Stage uint8

// The stages, in order.
const (
	Emptying Stage = iota
	Empty
	SafeToStop
)

// EventType says what an Event reports.
type EventType uint8

// The numbers are part of the stored format.
const (
	MoveStarted EventType = iota + 1
	// MoveEnded has no Move if the task was lost with its host, or if no move could begin.
	MoveEnded
	HostEmptied
	HostSafe
)

// An Event is one step of a drain.
type Event struct {
	Type     EventType
	Status   Status
	Reason   Reason
	From, To HostID
	Task     addr.Mapping
	Move     addr.Revision
	Revision addr.Revision // the store's, after the event
	Detail   string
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
}

// codeDrainPlan covers what never changes. The digest takes the rest from the events.
func codeDrainPlan(c *codec, d *Drain) {
	codeRequest(c, &d.request)
	list(c, &d.Hosts, number)
	list(c, &d.Targets, number)
	texts(c, &d.ExcludeRacks)
	number(c, &d.Over)
	number(c, &d.Parallel)
	number(c, &d.Total)
}

func codeDrain(c *codec, d *Drain) {
	codeDrainPlan(c, d)
	list(c, &d.Stages, number)
	number(c, &d.Moved)
	number(c, &d.Lost)
	list(c, &d.Events, codeEvent)
	number(c, &d.Dropped)
	flag(c, &d.Ended)
}

// Key returns the key of the request that began the drain.
func (d *Drain) Key() Key { return d.request.key }

// Sequence returns the number of the latest event.
func (d *Drain) Sequence() uint64 { return d.Dropped + uint64(len(d.Events)) }

// stage returns where the stage of a host is kept, or nil if the drain does not name it.
func (d *Drain) stage(id HostID) *Stage {
	if i, ok := slices.BinarySearch(d.Hosts, id); ok {
		return &d.Stages[i]
	}
	return nil
}

// Drain returns a drain that is open or ended within Retention, or nil.
func (m *Machine) Drain(k Key) *Drain { return m.drains[k] }

// Drains returns the drains that Drain would, in a fixed order.
func (m *Machine) Drains() []*Drain {
	return slices.SortedFunc(maps.Values(m.drains), byKey)
}

func byKey(a, b *Drain) int { return bytes.Compare(a.request.key[:], b.request.key[:]) }

// Drains returns the open drains that have yet to finish with the host.
func (h *Host) Drains() []*Drain { return h.drains }

// StartDrain cordons hosts and opens a drain of them. It needs a Key.
type StartDrain struct {
	Selection
	Targets      []string
	ExcludeRacks []string
	Over         time.Duration
	Parallel     uint32
}

func (*StartDrain) opcode() opcode { return opStartDrain }

func (op *StartDrain) code(c *codec) {
	op.Selection.code(c)
	texts(c, &op.Targets)
	texts(c, &op.ExcludeRacks)
	number(c, &op.Over)
	number(c, &op.Parallel)
}

func (op *StartDrain) check() error {
	if op.Over < 0 || op.Over > MaxOver {
		return fmt.Errorf("a drain can be spread over at most %v", MaxOver)
	}
	return cmp.Or(op.Selection.check(), checkTexts("a host name", op.Targets, MaxBulk, MaxName),
		checkTexts("a rack", op.ExcludeRacks, MaxRacks, MaxName))
}

func (op *StartDrain) apply(m *Machine, r request) Outcome {
	hosts, refusal := op.resolve(m)
	switch {
	case r.key == Key{}:
		return outdated
	case hosts == nil:
		return refusal
	case m.counts.Drains >= MaxDrains:
		return Refusal(Overloaded, "%d drains are already open", MaxDrains)
	}
	d := &Drain{request: r, Stages: make([]Stage, len(hosts)), ExcludeRacks: op.ExcludeRacks, Over: op.Over, Parallel: op.Parallel}
	for _, h := range hosts {
		d.Hosts = append(d.Hosts, h.ID)
		d.Total += uint32(h.load())
	}
	if len(op.Targets) > 0 {
		targets, refusal := (&Selection{Hosts: op.Targets}).resolve(m)
		if targets == nil {
			return refusal
		}
		for _, h := range targets {
			d.Targets = append(d.Targets, h.ID)
		}
	}
	if kind, stuck := m.unplaceable(d); stuck {
		return Refusal(NoTarget, "no host that qualifies would be left to run tasks of kind %q", kind)
	}
	m.addDrain(d)
	for _, h := range hosts {
		m.edit(h, func() { h.Cordoned = true })
		m.noteEmpty(h)
	}
	m.drainChanged(d)
	return Outcome{Status: Open}
}

// unplaceable returns a kind that has tasks on the drain's hosts and nowhere to go.
func (m *Machine) unplaceable(d *Drain) (string, bool) {
	w := wish{only: d.Targets, excludeRacks: d.ExcludeRacks, except: func(h *Host) bool { return d.stage(h.ID) != nil }}
	placeable := make(map[string]bool)
	for _, id := range d.Hosts {
		for _, task := range m.TasksOn(m.Host(id)) {
			if w.kind = m.Kind(task); !placeable[w.kind] && m.choose(w) == nil {
				return w.kind, true
			}
			placeable[w.kind] = true
		}
	}
	return "", false
}

func (m *Machine) addDrain(d *Drain) {
	m.drains[d.Key()] = d
	d.sum = hash(m, 0, d, codeDrainPlan)
	for i := range d.Events {
		d.sum += m.hashEvent(d, i)
	}
	m.sum += d.sum
	if d.Ended {
		return
	}
	m.counts.Drains++
	for i, id := range d.Hosts {
		if d.Stages[i] == SafeToStop {
			continue
		}
		h := m.Host(id)
		// Sorted, because drains that end together are remembered in this order.
		at, _ := slices.BinarySearchFunc(h.drains, d, byKey)
		h.drains = slices.Insert(h.drains, at, d)
		d.unsafe++
	}
}

func (m *Machine) hashEvent(d *Drain, i int) uint64 {
	return hash(m, d.Dropped+uint64(i), &d.Events[i], codeEvent)
}

func (m *Machine) endDrain(d *Drain, o Outcome) {
	d.Ended = true
	m.counts.Drains--
	for _, id := range d.Hosts {
		h := m.Host(id)
		h.drains = without(h.drains, d)
	}
	m.settle(d.request, o)
	m.drainChanged(d)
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

func (m *Machine) addEvent(d *Drain, h *Host, e Event) {
	e.From, e.Revision = h.ID, m.feed.Revision()
	switch e.Status {
	case Committed:
		d.Moved++
	case Lost:
		d.Lost++
	default:
	}
	d.Events = append(d.Events, e)
	delta := m.hashEvent(d, len(d.Events)-1)
	if len(d.Events) > MaxEvents {
		delta -= m.hashEvent(d, 0)
		d.Events, d.Dropped = d.Events[1:], d.Dropped+1
	}
	d.sum += delta
	m.sum += delta
	m.drainChanged(d)
}

// noteEmpty must follow whatever may have left a host with no task and no open move.
func (m *Machine) noteEmpty(h *Host) {
	if h.load()+h.outgoing > 0 {
		return
	}
	for _, d := range h.drains {
		if stage := d.stage(h.ID); *stage == Emptying {
			*stage = Empty
			m.addEvent(d, h, Event{Type: HostEmptied})
		}
	}
}

// Evict begins a drain's move of one task.
type Evict struct {
	Drain Key
	Task  addr.ID
}

func (*Evict) opcode() opcode { return opEvict }

func (op *Evict) code(c *codec) {
	codeKey(c, &op.Drain)
	number(c, &op.Task)
}

func (*Evict) check() error { return nil }

func (op *Evict) apply(m *Machine, _ request) Outcome {
	d := m.drains[op.Drain]
	t, _, ok := m.still(Ref{ID: op.Task})
	from := m.byLocator[t.Locator]
	if !ok || from == nil || !slices.Contains(from.drains, d) {
		return outdated
	}
	o := m.begin(request{}, t, "", wish{only: d.Targets, excludeRacks: d.ExcludeRacks})
	if o.Reason == NoTarget {
		m.addEvent(d, from, Event{Type: MoveEnded, Status: Refused, Reason: o.Reason, Detail: o.Detail, Task: t})
	}
	return o
}

// Safe is the leader's finding that a host which a drain has emptied may be switched off.
type Safe struct {
	Drain Key
	Host  HostID
}

func (*Safe) opcode() opcode { return opSafe }

func (op *Safe) code(c *codec) {
	codeKey(c, &op.Drain)
	number(c, &op.Host)
}

func (*Safe) check() error { return nil }

func (op *Safe) apply(m *Machine, _ request) Outcome {
	d := m.drains[op.Drain]
	if d == nil || d.Ended {
		return outdated
	}
	stage := d.stage(op.Host)
	if stage == nil || *stage != Empty {
		return outdated
	}
	m.leaveDrain(d, m.Host(op.Host))
	return Outcome{Status: Committed}
}

// leaveDrain finishes with a host that is empty.
func (m *Machine) leaveDrain(d *Drain, h *Host) {
	*d.stage(h.ID) = SafeToStop
	h.drains = without(h.drains, d)
	m.addEvent(d, h, Event{Type: HostSafe})
	if d.unsafe--; d.unsafe == 0 {
		m.endDrain(d, Outcome{Status: Committed})
	}
}

// undrain takes a host out of its drains, and aborts those that have yet to empty it.
func (m *Machine) undrain(h *Host) {
	for len(h.drains) > 0 {
		if d := h.drains[0]; *d.stage(h.ID) == Emptying {
			m.endDrain(d, Outcome{Status: Aborted, Detail: fmt.Sprintf("host %q was uncordoned", h.Name)})
		} else {
			m.leaveDrain(d, h)
		}
	}
}
