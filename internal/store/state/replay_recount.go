package state

import (
	"fmt"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// FindHost is the leader's finding that a host runs which a census missed. The host becomes an uncounted one,
// with no name and no tasks. It is cordoned, since it may have been drained.
type FindHost struct {
	Locator     addr.Locator
	Incarnation uint64
}

func (*FindHost) opcode() opcode { return opFindHost }
func (*FindHost) check() error   { return nil }

func (op *FindHost) code(c *codec) {
	number(c, &op.Locator)
	number(c, &op.Incarnation)
}

// Applies reports whether the command would change anything. A drain that has the address as an empty host must end first.
func (op *FindHost) Applies(m *Machine) bool {
	h := m.byName[op.Locator.String()]
	missed := op.Incarnation <= m.Revision() && m.feed.MissedHost(op.Locator, op.Incarnation)
	return missed && (h == nil || h.Off && len(h.drains) == 0) && !m.fleetFull(h) && !slices.Contains(m.feed.Routers(), op.Locator)
}

func (op *FindHost) apply(m *Machine, _ request) Outcome {
	if !op.Applies(m) {
		return outdated
	}
	h, version := m.byName[op.Locator.String()], m.feed.BlindSpot().Before
	if h == nil {
		h = &Host{Name: op.Locator.String(), Off: true}
		m.addHost(h)
	}
	m.changeHost(feed.HostFound, h, op.Locator)
	m.edit(h, func() {
		h.Locator, h.Incarnation, h.Off, h.Retired, h.RetiredAt, h.Fenced = op.Locator, op.Incarnation, false, false, 0, FencedIncarnation{}
		h.Uncounted, h.Unreachable, h.Acked, h.machine = version, true, uint64(version), ""
		h.Safe = false
	})
	m.cordon("", []*Host{h}, CordonEntry{Reason: RestoredReason})
	m.touched(h)
	return Outcome{Status: Committed}
}

// Recount is the late account of a host that a census went on without. With no account, it raises the base from
// which that host is asked to count its orders, as BeginCensus does. It is Open if the host must wait for
// another; see unsettled. An account with an arriving copy must be final.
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
	if found.Revision > m.feed.Revision() || found.ID > m.feed.Table().Last() {
		m.Rewind() // the counters did not leap far enough, and only a census can raise them
		return Outcome{Status: Committed}
	}
	if slices.ContainsFunc(found.Copies, func(c census.Copy) bool { return m.outlivesAMove(c) || m.yieldsOnHearsay(h, found.Incarnation, c) }) {
		return outdated // it is asked again
	}
	if m.keepOwners(h, func() { m.takeCopies(h, found.Incarnation, found.Copies) }); m.Awaits(h) {
		return Outcome{Status: Open}
	}
	version, rack := h.Uncounted, h.Rack
	m.giveName(h, found.Name)
	m.edit(h, func() {
		if m.setRack(h, found.Rack); h.Incarnation != found.Incarnation { // another machine may have been given the name since
			h.machine = ""
		}
		h.Kinds, h.Incarnation = slices.Compact(slices.Sorted(slices.Values(found.Kinds))), found.Incarnation
		h.Uncounted, h.Unreachable = 0, false
		h.owned = withPrograms(m.ownerships(h), h.Locator, found, m.feed.Table())
	})
	m.announce(feed.HostChanged, h)
	if h.Rack != rack {
		m.joined(h)
	}
	for _, c := range found.Copies {
		if t := m.mapping(c.ID); t.Locator != h.Locator {
			m.order(h, order{op: wire.OpDrop, task: t})
		} else if t.Version != version {
			m.order(h, order{op: wire.OpFound, task: t})
		}
	}
	m.order(h, order{op: wire.OpRebase, task: addr.Mapping{Version: version}})
	m.noteEmpty(h)
	return Outcome{Status: Committed}
}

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
	for _, reason := range other.CordonReasons() {
		if reason != RestoredReason { // which it has merely for being off
			m.cordon("", []*Host{h}, CordonEntry{Reason: reason})
		}
	}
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

// takeCopies maps to an uncounted host the tasks that go on there, and no others.
func (m *Machine) takeCopies(h *Host, incarnation uint64, copies []census.Copy) {
	kept, released, awaited := make(map[addr.ID]bool, len(copies)), make(map[addr.ID]addr.Revision), make(map[addr.ID]bool)
	mustRun := make(map[addr.ID]bool)
	for _, u := range m.unsettled {
		mustRun[u.task] = mustRun[u.task] || u.at == h.Locator
	}
	var kinds []kindRun
	for _, c := range copies {
		switch t := m.mapping(c.ID); {
		case c.Stage == census.Released:
			released[c.ID] = c.Move
		case c.Stage == census.Running:
			kept[c.ID] = t.Locator == h.Locator && t.Epoch == c.Epoch || !m.yields(incarnation, c) && m.claim(h, c)
		case t.Locator == h.Locator:
			kept[c.ID] = t.Epoch == c.Epoch && !mustRun[c.ID]
		default:
			awaited[c.ID] = true
		}
		if kept[c.ID] && m.Kind(c.ID) != c.Kind {
			kinds = append(kinds, kindRun{c.ID, classOf(c)})
		}
	}
	if len(kinds) > 0 {
		m.changeKinds(kinds...)
	}
	if slices.ContainsFunc(copies, func(c census.Copy) bool { return kept[c.ID] && pinnedKind(c.Kind) && !h.Pins(c.ID) }) {
		m.findPinned()
	}
	for _, id := range m.TasksOn(h) {
		if !kept[id] {
			if t := m.mapping(id); !m.passOn(t, released[id]) {
				m.lostOn(h, m.mislay(t))
			}
			m.depart(h, id)
		}
	}
	m.dropUnsettled(func(u unsettled) bool {
		return kept[u.task] || u.at == h.Locator && !awaited[u.task] || m.mapping(u.task).Locator == 0
	})
}

// claim maps a task to a host that turns out to run it, unless the store has since given the task a later life, or
// ended it, or has a counted host's word for the same life.
func (m *Machine) claim(h *Host, c census.Copy) bool {
	t, status := m.feed.Table().Get(c.ID)
	kind, holder := feed.TaskRestarted, m.byLocator[t.Locator]
	switch {
	case m.feed.Table().Missing(c.ID):
		kind = feed.TaskFound
	case status != table.Present || t.Epoch > c.Epoch:
		return false
	case t.Locator == 0:
		m.counts.LostTasks--
	case t.Epoch < c.Epoch:
	case holder == nil || holder.Uncounted == 0:
		return false
	default:
		kind = feed.TaskMoved
	}
	defer m.because(Why{Detail: fmt.Sprintf("a host that the census did not reach was running it, at %v", h.Locator)})()
	if t = m.change(kind, c.ID, h.Locator, c.Epoch); holder != nil {
		m.depart(holder, c.ID)
		if holder.Uncounted == 0 {
			m.order(holder, order{op: wire.OpDrop, task: t})
			m.noteEmpty(holder)
		}
	}
	m.arrive(h, c.ID, 1)
	return true
}

// loseUnseen loses the task of an uncounted host that is gone. Its copy there is fenced, if no other host can have the same
// life, but not a later life on a host that has yet to be counted.
func (m *Machine) loseUnseen(t addr.Mapping) addr.Mapping {
	if m.feed.BlindSpot().Current {
		return m.loseAt(t, t.Epoch+1)
	}
	return m.mislay(t)
}
