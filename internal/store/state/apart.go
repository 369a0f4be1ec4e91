package state

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"perch.example/perch/addr"
)

// The tasks of a spread group, such as one service's replicas, must not fail together. Wherever the store chooses a host
// for one, it takes a rack that has no other, or else a host that has none, or else one of those with the fewest.

// Choosing a host looks at each task of the group, and a snapshot copies the list of groups.
const (
	MaxSpreadGroup = 1024
	MaxSpreadTasks = 1 << 22
)

// spreadGroups is the section that holds each group's tasks, by the group's name with its tenant. Each list is sorted,
// and only ever replaced or added to at its end, so snapshots share them.
type spreadGroups map[string][]addr.ID

func freezeSpreadGroups(m *Machine) section { return new(maps.Clone(m.spreadGroups)) }

func (all *spreadGroups) code(c *codec) {
	names := slices.Sorted(maps.Keys(*all))
	list(c, &names, func(c *codec, name *string) {
		text(c, name)
		tasks := (*all)[*name]
		list(c, &tasks, number)
		if c.in != nil {
			(*all)[*name] = tasks
		}
	})
}

func (all *spreadGroups) install(m *Machine) error {
	for name, tasks := range *all {
		for _, task := range tasks {
			if name == "" || m.spreadGroupOf[task] != "" {
				return fmt.Errorf("task %v is in no spread group, or in two", task)
			}
			m.setSpreadGroup(task, name)
		}
	}
	return nil
}

// SpreadGroup returns a task's, as in db@acme, or "".
func (m *Machine) SpreadGroup(task addr.ID) string { return m.spreadGroupOf[task] }

// setSpreadGroup is the only way to change a task's. The empty name is none.
func (m *Machine) setSpreadGroup(task addr.ID, name string) {
	if old := m.spreadGroupOf[task]; old != "" {
		m.sum -= hash(m, uint64(task), new(old), text)
		delete(m.spreadGroupOf, task)
		m.spreadGroups[old] = slices.DeleteFunc(slices.Clone(m.spreadGroups[old]), func(id addr.ID) bool { return id == task })
		if len(m.spreadGroups[old]) == 0 {
			delete(m.spreadGroups, old)
		}
	}
	if name != "" {
		m.sum += hash(m, uint64(task), new(name), text)
		m.spreadGroupOf[task] = name
		tasks := m.spreadGroups[name]
		at, _ := slices.BinarySearch(tasks, task)
		if at < len(tasks) { // A new task goes at the end, which no snapshot reads, and so costs no copy.
			tasks = slices.Clip(tasks)
		}
		m.spreadGroups[name] = slices.Insert(tasks, at, task)
	}
}

// mayJoin refuses a request that would add so many tasks to each of some groups.
func (m *Machine) mayJoin(joining map[string]int) (refusal Outcome, ok bool) {
	if len(joining) == 0 {
		return Outcome{}, true
	}
	total := len(m.spreadGroupOf)
	for _, name := range slices.Sorted(maps.Keys(joining)) {
		if size := len(m.spreadGroups[name]) + joining[name]; size > MaxSpreadGroup {
			return Refusal(WrongState, "the spread group %q would have %d tasks, and may have %d", name, size, MaxSpreadGroup), false
		}
		total += joining[name]
	}
	if total > MaxSpreadTasks {
		return Refusal(Overloaded, "%d tasks are already in spread groups", len(m.spreadGroupOf)), false
	}
	return Outcome{}, true
}

// SetSpreadGroup puts tasks in a group of their own tenant's, or with no name in none. It moves nothing.
type SetSpreadGroup struct {
	Tasks []Ref
	Name  string
}

func (*SetSpreadGroup) opcode() opcode { return opSetSpreadGroup }
func (op *SetSpreadGroup) tasks() int  { return len(op.Tasks) }

func (op *SetSpreadGroup) code(c *codec) {
	list(c, &op.Tasks, codeRef)
	text(c, &op.Name)
}

func (op *SetSpreadGroup) check() error {
	if n := len(op.Tasks); n < 1 || n > MaxSpreadGroup {
		return fmt.Errorf("one request sets the spread group of 1 to %d tasks, not %d", MaxSpreadGroup, n)
	}
	return addr.CheckSpreadGroup(op.Name)
}

func (op *SetSpreadGroup) apply(m *Machine, _ request) Outcome {
	names, joining := make(map[addr.ID]string), make(map[string]int)
	for _, ref := range op.Tasks {
		if _, refusal, ok := m.existing(ref); !ok {
			return refusal
		}
		name := m.Tenant(ref.ID).Qualify(op.Name)
		if name != "" && name != m.spreadGroupOf[ref.ID] && names[ref.ID] == "" {
			joining[name]++
		}
		names[ref.ID] = name
	}
	if refusal, ok := m.mayJoin(joining); !ok {
		return refusal
	}
	for task, name := range names {
		m.setSpreadGroup(task, name)
	}
	return Outcome{Status: Committed}
}

// A crowd counts the tasks of one group on each host, and in each rack.
type crowd struct {
	hosts map[HostID]uint32
	racks map[string]uint32
	// shunsSuspects ranks a host's failures and silence above the group. Stored entries from before edition 6 do not.
	shunsSuspects bool
	// hasEveryRack spares a search of the whole fleet for another.
	hasEveryRack bool
}

func (c crowd) add(h *Host) {
	c.hosts[h.ID]++
	if h.Rack != "" {
		c.racks[h.Rack]++
	}
}

// crowdOf leaves out one task, and the hosts that a drain is emptying. A task in mid-move may end at either of its hosts.
func (m *Machine) crowdOf(group string, except addr.ID, emptied func(*Host) bool) crowd {
	if group == "" {
		return crowd{}
	}
	c := crowd{hosts: make(map[HostID]uint32), racks: make(map[string]uint32), shunsSuspects: m.edition >= edition6}
	for _, task := range m.spreadGroups[group] {
		if task == except {
			continue
		}
		move, _ := m.feed.Move(task)
		for _, at := range [...]addr.Locator{m.mapping(task).Locator, move.Target} {
			if h := m.byLocator[at]; h != nil && !emptied(h) {
				c.add(h)
			}
		}
	}
	c.hasEveryRack = !m.hasRackWithout(c)
	return c
}

// hasRackWithout reports whether any active host is in a rack that has no task of a crowd's, or in none.
func (m *Machine) hasRackWithout(c crowd) bool {
	for rack, hosts := range m.racks {
		if c.racks[rack] == 0 && slices.ContainsFunc(hosts, (*Host).active) {
			return true
		}
	}
	return false
}

// crowdFor returns what a task is to be kept apart from. That is nothing if its caller has named a host.
func (m *Machine) crowdFor(task addr.ID, host string) crowd {
	if host != "" {
		return crowd{}
	}
	return m.crowdOf(m.spreadGroupOf[task], task, m.beingEmptied)
}

// beingEmptied reports whether a host's tasks are about to leave. Those of a paused drain may well stay.
func (m *Machine) beingEmptied(h *Host) bool {
	d := h.MovedBy()
	return d != nil && (!d.Paused || m.edition < edition6)
}

// keepApart gives a search more and more hosts to choose from, until it finds one. A refusal as overloaded ends it too,
// since a host that is only busy still has room.
func (c crowd) keepApart(search func(apart func(*Host) bool) (*Host, Outcome)) (*Host, Outcome) {
	if len(c.hosts) == 0 {
		return search(anywhere)
	}
	for _, apart := range c.tiers() {
		if h, refusal := search(apart); h != nil || refusal.Reason == Overloaded {
			return h, refusal
		}
	}
	return search(anywhere)
}

// tiers returns the sets of hosts that are better than just any, best first.
func (c crowd) tiers() []func(*Host) bool {
	var tiers []func(*Host) bool
	if len(c.racks) > 0 && !c.hasEveryRack {
		tiers = append(tiers, func(h *Host) bool { return c.racks[h.Rack] == 0 && c.hosts[h.ID] == 0 && !h.Suspect })
	}
	counts := slices.Compact(slices.Sorted(maps.Values(c.hosts)))
	if c.shunsSuspects {
		for _, fewerThan := range append(slices.Clip(counts), math.MaxUint32) {
			tiers = append(tiers, func(h *Host) bool { return c.hosts[h.ID] < fewerThan && !h.Suspect })
		}
	}
	for _, fewerThan := range counts {
		tiers = append(tiers, func(h *Host) bool { return c.hosts[h.ID] < fewerThan })
	}
	return tiers
}

func anywhere(*Host) bool { return true }

// placeApart is place for a task whose group has that crowd. The wish has no exception of its own.
func (m *Machine) placeApart(c crowd, name string, w wish) (*Host, Outcome) {
	return c.keepApart(func(apart func(*Host) bool) (*Host, Outcome) {
		w.except = func(h *Host) bool { return !apart(h) }
		return m.place(name, w)
	})
}

// joining counts the new tasks of each spread group. It returns nil if they have none.
func (op *Create) joining() (counts map[string]int) {
	for _, g := range op.Groups {
		if g.SpreadGroup == "" {
			continue
		}
		if counts == nil {
			counts = make(map[string]int)
		}
		counts[g.spreadName()] += int(g.Count)
	}
	return counts
}

func (g Group) spreadName() string { return g.Tenant.Qualify(g.SpreadGroup) }

// Neighbours counts the others of a task's spread group on one host, and in its rack.
type Neighbours struct{ Host, Rack uint32 }

// Neighbours returns those that a task would have on a host.
func (m *Machine) Neighbours(task addr.ID, h *Host) Neighbours {
	c := m.crowdFor(task, "")
	return Neighbours{c.hosts[h.ID], c.racks[h.Rack]}
}
