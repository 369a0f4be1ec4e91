package state

import (
	"cmp"
	"fmt"

	"perch.example/perch/addr"
)

// RestartMany restarts every task that it names, or none. The outcome has one Placement for each, in order.
type RestartMany struct{ Tasks []Restart }

func (*RestartMany) opcode() opcode { return opRestartMany }

func (op *RestartMany) code(c *codec) { list(c, &op.Tasks, func(c *codec, r *Restart) { r.code(c) }) }

func (op *RestartMany) tasks() int { return len(op.Tasks) }

func (op *RestartMany) check() error {
	seen := make(map[addr.ID]bool, len(op.Tasks))
	for _, r := range op.Tasks {
		if err := r.check(); err != nil {
			return err
		}
		if seen[r.Task.ID] && r.Task.ID != 0 { // zero stands for a name
			return fmt.Errorf("task %v is named twice", r.Task.ID)
		}
		seen[r.Task.ID] = true
	}
	return checkBulk(len(op.Tasks))
}

func (op *RestartMany) apply(m *Machine, _ request) Outcome {
	allowed := make([]*Host, len(op.Tasks))
	for i, r := range op.Tasks {
		h, refusal := r.place(m)
		if h == nil {
			return refusal
		}
		allowed[i] = h
	}
	o := Outcome{Status: Committed}
	for i, r := range op.Tasks {
		if t, _ := m.feed.Table().Get(r.Task.ID); t.Locator != 0 {
			continue // named twice, which only check rules out
		}
		// Each is placed again, to level the loads. Only this request's own orders can make that fail.
		best, _ := r.place(m)
		h := cmp.Or(best, allowed[i])
		r.start(m, h)
		o.Count++
		o.Placements = append(o.Placements, h.placement(1))
	}
	return o
}
