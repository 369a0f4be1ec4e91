package state

import (
	"fmt"
	"slices"

	"perch.example/perch/internal/wire"
)

// This file holds the rules for moves, cordons and drains under which entries of edition 1 replay.

func (m *Machine) cordon1(hosts []*Host, undo bool) {
	for _, h := range hosts {
		m.edit(h, func() { h.Cordoned = !undo })
		for undo && len(h.drains) > 0 {
			if d := h.drains[0]; *d.stage(h.ID) == Emptying {
				m.endDrain(d, Outcome{Status: Aborted, Detail: fmt.Sprintf("host %q was uncordoned", h.Name)})
			} else {
				m.leaveDrain(d, h, SafeToStop)
			}
		}
	}
}

func (m *Machine) evict1(d *Drain, from *Host, op *Evict) Outcome {
	t, _ := m.feed.Table().Get(op.Task)
	o := m.begin(&Move{Task: t}, "", wish{only: d.Targets, excludeRacks: d.ExcludeRacks})
	if o.Reason == NoTarget {
		m.addEvent(d, from, Event{Type: MoveEnded, Status: Refused, Reason: o.Reason, Detail: o.Detail, Task: t})
	}
	return o
}

func (op *MoveReport) detail1(status Status) string {
	switch {
	case op.State == wire.Kept:
		return "the source kept the task: the target did not answer in time, or the task could not be copied"
	case op.State == wire.Released:
		return "the source gave the task up, and the target is gone"
	case status == Lost:
		return "the target did not take the task, and the source is gone"
	}
	return "the target did not take the task"
}

// upgradeCordons gives each cordon its entry, and keeps as safe those hosts that a drain called so and that still are.
func upgradeCordons(m *Machine) {
	for _, h := range m.Hosts() {
		if h.Cordoned {
			m.setCordons(h, []CordonEntry{{}})
		}
	}
	for _, d := range m.Drains() {
		for i, id := range d.Hosts {
			h := m.Host(id)
			if d.Stages[i] == SafeToStop && h.Cordoned && h.empty() {
				m.setSafe(h)
			}
			if slices.Contains(h.drains, d) {
				m.cordon("", []*Host{h}, d.cordonEntry())
			}
		}
	}
}
