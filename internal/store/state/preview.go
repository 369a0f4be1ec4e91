package state

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
)

// A Preview is what a drain would have to do if it began now. It shares nothing with the machine.
type Preview struct {
	Tasks     []PreviewTask // in the plan's order
	Targets   []PreviewHost // all that the drain could move a task to
	AllowCold bool
	Gateways  []HostID // those of its hosts, which others must stand in for
	Deadline  time.Duration
	Bandwidth uint64 // as a drain's
	// Waits are what else the drain would wait for: another drain, the budget of hosts, and the checkpoints of lost tasks.
	Waits []string

	crowds    map[string]crowd // of its tasks' spread groups
	crowdedAt int
}

// A PreviewTask is a task on one of the drain's hosts, or on its way to one.
type PreviewTask struct {
	Step
	Name, Kind, SpreadGroup string
	From                    PreviewHost   // where it runs now
	MaxStall                time.Duration // that its live move would have
	// Held is why the drain would leave the task alone, whatever its host says of it, or else empty.
	Held, Remedy string
}

// A PreviewHost is a source or a target.
type PreviewHost struct {
	ID         HostID
	Name       string
	Locator    addr.Locator
	Kinds      []string
	Load       int
	Suspect    bool
	Rack, Zone string
}

func (h *Host) preview() PreviewHost {
	return PreviewHost{h.ID, h.Name, h.Locator, h.Kinds, h.load(), h.Suspect, h.Rack, h.Zone}
}

// Preview takes a command that was made from a StartDrain. It changes nothing. It returns nil and a refusal if the
// drain would be refused for anything but the want of a target. A drain with a plan may also meet another drain, since a
// scheduler that moves the other's tasks asks about each in this way.
func (m *Machine) Preview(c Command) (*Preview, Outcome) {
	op := c.op.(*StartDrain)
	if refusal, ok := m.lookUpNames(op, c.names); !ok {
		return nil, refusal
	}
	d, hosts, refusal := op.draft(m, c.request)
	if d == nil {
		return nil, refusal
	}
	p, listed := &Preview{AllowCold: d.AllowsCold(), Deadline: d.Deadline, Bandwidth: d.Bandwidth}, make(map[addr.ID]bool)
	if refusal, ok := m.mayEnter(d, hosts); !ok && m.edition >= edition2 {
		if d.Mode != MovePlanned || refusal.Reason != Conflict {
			return nil, refusal
		}
		p.Waits = append(p.Waits, refusal.Detail)
	}
	for _, h := range m.hosts {
		if h.active() && !d.has(h) && !d.rulesOut(h) {
			p.Targets = append(p.Targets, h.preview())
		}
	}
	for _, h := range hosts {
		if h.IsGateway() && !h.Off {
			p.Gateways = append(p.Gateways, h.ID)
		}
		for _, id := range h.CheckpointedTasks() {
			if m.mapping(id).Locator == 0 { // Any other goes by itself, once its task runs.
				p.Waits = append(p.Waits, m.CheckpointWait(id, h))
			}
		}
		for _, id := range m.ListedOn(h) {
			if !h.Pins(id) && !listed[id] {
				listed[id], p.Tasks = true, append(p.Tasks, m.previewTask(d, h, d.Task(id)))
			}
		}
	}
	if why := m.BudgetWait(d); why != "" {
		p.Waits = append(p.Waits, why)
	}
	p.crowds, p.crowdedAt = make(map[string]crowd), m.crowdedAt()
	emptied := func(h *Host) bool { return d.has(h) || m.beingEmptied(h) }
	for _, t := range p.Tasks {
		if _, counted := p.crowds[t.SpreadGroup]; !counted && t.SpreadGroup != "" {
			p.crowds[t.SpreadGroup] = m.crowdOf(t.SpreadGroup, 0, emptied)
		}
	}
	slices.SortStableFunc(p.Tasks, func(a, b PreviewTask) int { return cmp.Compare(a.Order, b.Order) })
	return p, Outcome{}
}

func (m *Machine) previewTask(d *Drain, on *Host, t DrainTask) PreviewTask {
	p := PreviewTask{Step: t.Step, Name: m.Name(t.Task), Kind: m.Kind(t.Task), SpreadGroup: m.SpreadGroup(t.Task), From: on.preview(), MaxStall: m.stallLimitOf(d, on)}
	if mv := m.MoveOf(t.Task); mv != nil {
		p.From = m.Host(mv.From).preview()
	}
	switch {
	case !m.Covers(d, t):
		p.Held, p.Remedy = "it is not the drain's to move", "plan, move or delete it"
	case (t.Group != "" && d.Holds(t.Group)) || on.HeldGroup(t.Task) != "":
		p.Held, p.Remedy = "its group has a limit of 0", "raise the limit"
	case t.To != "":
		if to, refusal := m.place(t.To, wish{kind: p.Kind}); to == nil && refusal.Reason != Overloaded {
			p.Held, p.Remedy = refusal.Detail, "plan another target"
		}
	}
	return p
}
