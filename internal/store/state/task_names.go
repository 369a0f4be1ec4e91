package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/names"
	"perch.example/perch/internal/mapping/table"
)

// Name returns a task's name, or "".
func (m *Machine) Name(id addr.ID) string { return m.feed.Names().Of(id) }

// NoSuchName is the refusal of a name that no task has.
func NoSuchName(name string) Outcome { return Refusal(NotFound, "no task is named %q", name) }

// SetName gives a task a name, or with an empty one removes it. The task may be moving or lost, and keeps its version.
type SetName struct {
	Task Ref
	// Name is within the task's tenant. Tenant is for a caller that has spelt that out, and must then be right.
	Name   string
	Tenant addr.Tenant
	Take   bool // from the task that has it, with no moment at which neither does
}

func (*SetName) opcode() opcode { return opSetName }

func (op *SetName) code(c *codec) {
	codeRef(c, &op.Task)
	text(c, &op.Name)
	flag(c, &op.Take)
	added(c, edition3, func() { codeTenant(c, &op.Tenant) })
}

func (op *SetName) check() error {
	if op.Name == "" {
		return nil
	}
	return cmp.Or(checkNameIn(addr.DefaultTenant, op.Name), op.Tenant.Check())
}

// stored returns the name that the task would have.
func (op *SetName) stored(m *Machine) string {
	return cmp.Or(op.Tenant, m.Tenant(op.Task.ID)).Qualify(op.Name)
}

func (op *SetName) apply(m *Machine, _ request) Outcome {
	t, refusal, ok := m.existing(op.Task)
	if !ok {
		return refusal
	}
	name := op.stored(m)
	if err := checkNameIn(m.Tenant(t.ID), name); name != "" && err != nil {
		return Refusal(WrongState, "%v", err)
	}
	if m.Name(t.ID) != name {
		holder := m.feed.Names().Find(name)
		if holder != 0 && !op.Take {
			return m.nameTaken(name)
		}
		if name != "" && holder == 0 && !m.roomForNames(names.Cost(name)) {
			return noRoomForNames
		}
		if op.unnoticed(m) {
			return Unnoticed
		}
		m.commit(feed.Change{Kind: feed.TaskNamed, ID: t.ID, Name: name})
		if holder != 0 { // it has already lost the name, and this tells its watchers
			m.commit(feed.Change{Kind: feed.TaskNamed, ID: holder})
		}
	}
	return Outcome{Status: Committed, Task: t}
}

func (m *Machine) nameTaken(name string) Outcome {
	t, _ := m.feed.Table().Get(m.feed.Names().Find(name))
	if t.Locator == 0 {
		return Refusal(Conflict, "the name %q belongs to task %v, which is lost; restart it or delete it", name, t.ID)
	}
	return Refusal(Conflict, "the name %q belongs to task %v", name, t.ID)
}

var noRoomForNames = Refusal(WrongState, "tasks' names already take the %d MiB that they may", MaxNameBytes>>20)

func (m *Machine) roomForNames(cost int) bool { return m.feed.Names().Bytes()+cost <= MaxNameBytes }

func (op *Create) checkNames() error {
	var seen map[string]bool
	for _, g := range op.Groups {
		if g.Name == "" {
			continue
		}
		if err := checkNameIn(g.Tenant, g.Name); err != nil {
			return err
		}
		if g.Count != 1 || seen[g.Name] {
			return fmt.Errorf("only one task can be named %q", g.Name)
		}
		if seen == nil {
			seen = make(map[string]bool, len(op.Groups))
		}
		seen[g.Name] = true
	}
	return checkNamed(len(seen))
}

func checkNamed(n int) error {
	if n > MaxNamed {
		return fmt.Errorf("one request takes at most %d names, not %d", MaxNamed, n)
	}
	return nil
}

// namesFree refuses a creation whose names cannot all be given.
func (op *Create) namesFree(m *Machine) (refusal Outcome, ok bool) {
	cost := 0
	for _, g := range op.Groups {
		if g.Name == "" {
			continue
		}
		if cost += names.Cost(g.Name); m.feed.Names().Find(g.Name) != 0 {
			return m.nameTaken(g.Name), false
		}
	}
	return noRoomForNames, cost == 0 || m.roomForNames(cost)
}

// deleteTask commits a deletion, which carries the name that it frees.
func (m *Machine) deleteTask(t addr.Mapping) addr.Mapping {
	m.setSpreadGroup(t.ID, "")
	return m.commit(feed.Change{Kind: feed.TaskDeleted, ID: t.ID, Epoch: m.nextEpoch(t), Name: strings.Clone(m.Name(t.ID))})
}

// subjects returns where an operation holds the tasks that it acts on. No task may be twice among the first distinct.
func subjects(op Op) (ids []*addr.ID, distinct int) {
	steps := func(p *Plan) {
		for i := range p.Steps {
			ids = append(ids, &p.Steps[i].Task)
		}
		distinct = len(ids)
	}
	switch op := op.(type) {
	case *Begin:
		ids = append(ids, &op.Task.ID)
	case *Cancel:
		ids = append(ids, &op.Task)
	case *Restart:
		ids = append(ids, &op.Task.ID)
	case *SetName:
		ids = append(ids, &op.Task.ID)
	case *Delete:
		for i := range op.Tasks {
			ids = append(ids, &op.Tasks[i].ID)
		}
	case *SetSpreadGroup:
		for i := range op.Tasks {
			ids = append(ids, &op.Tasks[i].ID)
		}
	case *RestartMany:
		for i := range op.Tasks {
			ids = append(ids, &op.Tasks[i].Task.ID)
		}
		distinct = len(ids)
	case *StartDrain:
		steps(&op.Plan)
	case *UpdateDrain:
		steps(&op.Plan)
		for i := range op.Unplan {
			ids = append(ids, &op.Unplan[i])
		}
	}
	return ids, distinct
}

// checkBlanks wants one name for each of an operation's tasks whose identifier is zero.
func checkBlanks(op Op, all []string) error {
	if len(all) == 0 {
		return nil
	}
	ids, _ := subjects(op)
	if blanks := slices.DeleteFunc(ids, func(id *addr.ID) bool { return *id != 0 }); len(blanks) != len(all) {
		return fmt.Errorf("the request has %d names for %d tasks that lack an address", len(all), len(blanks))
	}
	for _, name := range all {
		if err := addr.CheckName(name); err != nil {
			return err
		}
	}
	return checkNamed(len(all))
}

// applyByName fills in the tasks that a command gives by name, and applies it. The request is known by the names,
// so a repeat gets the first outcome whoever has them by then.
func (m *Machine) applyByName(c decoded) Outcome {
	if refusal, ok := m.lookUpNames(c.op, c.names); !ok {
		return refusal
	}
	return c.op.apply(m, c.request)
}

// lookUpNames drops from a plan the names that no task has, since tasks go while a caller plans. The leader has refused
// those that it takes for mistakes; see Unheard.
func (m *Machine) lookUpNames(op Op, rest []string) (refusal Outcome, ok bool) {
	if len(rest) == 0 {
		return Outcome{}, true
	}
	ids, distinct := subjects(op)
	plan, plans := op.(interface{ dropBlanks() })
	seen := make(map[addr.ID]bool, distinct)
	for i, id := range ids {
		if *id == 0 && len(rest) > 0 {
			if *id = m.feed.Names().Find(rest[0]); *id == 0 && (!plans || m.edition < edition3) {
				return NoSuchName(rest[0]), false
			}
			if rest = rest[1:]; *id == 0 {
				continue
			}
		}
		if i < distinct {
			if seen[*id] {
				return Refusal(Conflict, "task %v is given twice", *id), false
			}
			seen[*id] = true
		}
	}
	if plans && m.edition >= edition3 {
		plan.dropBlanks()
	}
	return Outcome{}, true
}

func (p *Plan) dropBlanks() {
	p.Steps = slices.DeleteFunc(p.Steps, func(s Step) bool { return s.Task == 0 })
}

// Unheard returns the first of some names that no task has, or had in the changes that this replica keeps, or "".
func (m *Machine) Unheard(all []string) string {
	missing := make(map[string]bool)
	for _, name := range all {
		if m.feed.Names().Find(name) == 0 {
			missing[name] = true
		}
	}
	const page = 4096
	var changes []feed.Change
	for end := m.log.Last(); end > m.log.Base() && len(missing) > 0; end -= addr.Revision(len(changes)) {
		n := min(page, end-m.log.Base())
		changes, _ = m.log.Read(changes[:0], end-n, int(n))
		for i := range changes {
			delete(missing, changes[i].Name)
		}
	}
	if i := slices.IndexFunc(all, func(name string) bool { return missing[name] }); i >= 0 {
		return all[i]
	}
	return ""
}

// latestNames returns those of the furthest view of the lost history. Hosts know none, so with no router's they are the backup's.
func (im *image) latestNames(f *census.Findings) (*names.Index, error) {
	if f.Router != nil {
		return f.Router.TaskNames()
	}
	return im.feed.Names(), nil
}

// namesOf removes the names of tasks that are not in a table.
func namesOf(tasks *table.Table, kept *names.Index) *names.Index {
	var gone []addr.ID
	for id := range kept.All() {
		if _, status := tasks.Get(id); status != table.Present {
			gone = append(gone, id)
		}
	}
	for _, id := range gone {
		kept.Set(id, "")
	}
	return kept
}
