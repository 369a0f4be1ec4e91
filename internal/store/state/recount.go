package state

import (
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

func uncounted(h *Host) Outcome {
	return Refusal(WrongState, "host %q has not answered since the store was restored, so what runs there is unknown; "+
		"bring it back, or state that it is off", h.Name)
}

// Uncounted returns the hosts that have yet to answer the last census.
func (m *Machine) Uncounted() (hosts []*Host) {
	if m.counts.UnreachableHosts > 0 {
		hosts = slices.DeleteFunc(slices.Clone(m.hosts), func(h *Host) bool { return h.Uncounted == 0 })
	}
	return hosts
}

// Recount is the late account of a host that a census went on without. With no account, it raises the base from
// which that host is asked to count its orders, as BeginCensus does.
type Recount struct {
	Host    HostID
	Base    uint64
	Account string
}

func (*Recount) opcode() opcode { return opRecount }
func (*Recount) check() error   { return nil }

func (op *Recount) code(c *codec) {
	number(c, &op.Host)
	number(c, &op.Base)
	text(c, &op.Account)
}

func (op *Recount) apply(m *Machine, _ request) Outcome {
	h := m.Host(op.Host)
	if h == nil || h.Uncounted == 0 || op.Base < h.Acked || op.Base > maxBase {
		return outdated
	}
	if op.Account == "" {
		m.edit(h, func() { h.Acked = op.Base })
		return Outcome{Status: Committed}
	}
	found, _, err := census.Parse([]byte(op.Account))
	if err != nil || found == nil || op.Base != h.Acked || !wellNamed(found) {
		return outdated
	}
	version, rack := h.Uncounted, h.Rack
	m.giveName(h, found.Name)
	m.edit(h, func() {
		m.setRack(h, found.Rack)
		h.Kinds, h.Incarnation = slices.Compact(slices.Sorted(slices.Values(found.Kinds))), found.Incarnation
		h.Uncounted, h.Unreachable = 0, false
	})
	m.announce(feed.HostChanged, h)
	if h.Rack != rack {
		m.joined(h)
	}
	m.keepOwners(h, func() { m.takeCopies(h, found.Copies) })
	m.order(h, order{op: wire.OpRebase, task: addr.Mapping{Version: version}})
	m.noteEmpty(h)
	return Outcome{Status: Committed}
}

// nameless reports whether a census kept the host's tasks without knowing who it is.
func (h *Host) nameless() bool { return h.Uncounted != 0 && h.Name == h.Locator.String() }

// giveName tells an uncounted host who it is, unless one that has answered has that name. The backup's record of the name
// is retired if it is off, and is nameless again if it is uncounted too.
func (m *Machine) giveName(h *Host, name string) {
	rename := func(h *Host, name string) {
		m.edit(h, func() {
			if m.byName[h.Name] == h {
				delete(m.byName, h.Name)
			}
			h.Name, m.byName[name] = name, h
		})
	}
	other := m.byName[name]
	if other == nil {
		rename(h, name)
		return
	}
	spare := other.Locator.String()
	if other.Off {
		spare = h.Locator.String()
	}
	if holder := m.byName[spare]; other == h || !other.Off && other.Uncounted == 0 || holder != nil && holder != h {
		return
	}
	rename(h, name)
	if rename(other, spare); !other.Off {
		m.edit(other, func() { m.setRack(other, "") })
	} else if !other.Retired {
		(&Retire{Selection{Hosts: []string{spare}}}).apply(m, request{}) // or it stays listed as off
	}
}

// inheritCordon gives a host that has registered the cordon which a census kept under its address, for want of its name.
func (m *Machine) inheritCordon(h *Host) {
	kept := m.byName[h.Locator.String()]
	if kept == nil || !kept.Off || kept.Incarnation > 1 || !slices.Contains(kept.CordonReasons(), RestoredReason) {
		return
	}
	m.cordon("", []*Host{h}, CordonEntry{Reason: RestoredReason})
	(&Retire{Selection{Hosts: []string{kept.Name}}}).apply(m, request{}) // or it stays listed as off
}

// takeCopies loses the tasks that a host was thought to have and has not, and has it drop those that it should not have.
func (m *Machine) takeCopies(h *Host, copies []census.Copy) {
	kept := make(map[addr.ID]bool, len(copies))
	var kinds []kindRun
	for _, c := range copies {
		if t, _ := m.feed.Table().Get(c.ID); t.Locator == h.Locator && t.Epoch == c.Epoch && c.Stage != census.Released { // one that arrives is mapped here only if it was released
			if kept[c.ID] = true; m.Kind(c.ID) != c.Kind {
				kinds = append(kinds, kindRun{c.ID, c.Kind})
			}
		}
	}
	if len(kinds) > 0 {
		m.changeKinds(kinds...)
		m.findPinned()
	}
	for _, id := range m.TasksOn(h) {
		if !kept[id] {
			t, _ := m.feed.Table().Get(id)
			t = m.lose(t)
			m.depart(h, id)
			m.lostOn(h, t)
		}
	}
	for _, c := range copies {
		if !kept[c.ID] {
			t, _ := m.feed.Table().Get(c.ID)
			m.order(h, order{op: wire.OpDrop, task: t})
		}
	}
}
