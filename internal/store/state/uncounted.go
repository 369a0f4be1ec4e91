package state

import (
	"cmp"
	"net/netip"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/table"
)

func uncounted(h *Host) Outcome {
	if h.account != nil {
		return Refusal(WrongState, "host %q has not rejoined since the store was restored, so what runs there is unknown; see `perch status`", h.Name)
	}
	if !h.Unreachable {
		return Refusal(WrongState, "host %q has a task from a move that was open when the store was restored, and waits for that move's source; "+
			"bring that back, or state that it is off", h.Name)
	}
	return Refusal(WrongState, "host %q has not answered since the store was restored, so what runs there is unknown; "+
		"bring it back, or state that it is off", h.Name)
}

// Uncounted returns the hosts that have yet to rejoin.
func (m *Machine) Uncounted() (hosts []*Host) {
	if m.uncounted > 0 {
		hosts = slices.DeleteFunc(slices.Clone(m.hosts), func(h *Host) bool { return h.Uncounted == 0 })
	}
	return hosts
}

// nameless reports whether the store awaits a host of which it knows only the address.
func (h *Host) nameless() bool { return h.Uncounted != 0 && h.Name == h.Locator.String() }

// outlivesAMove reports whether a copy is of a later life than one that is moving, which it can replace only after the move.
func (m *Machine) outlivesAMove(c census.Copy) bool {
	_, moving := m.feed.Move(c.ID)
	return moving && c.Stage == census.Running && c.Epoch > m.mapping(c.ID).Epoch
}

// MayClaim reports whether a task that is not mapped to a machine may yet turn out to be there, once its host is counted.
func (m *Machine) MayClaim(machine netip.Addr, id addr.ID) bool {
	t, status := m.feed.Table().Get(id)
	holder, blind := m.byLocator[t.Locator], m.feed.BlindSpot()
	open := m.feed.Table().Missing(id) || status == table.Present && t.Epoch < m.recovery.leastEpoch &&
		(t.Locator == 0 || holder != nil && holder.Uncounted != 0 && t.Locator.AddrPort().Addr() != machine)
	return open && blind.Before != 0 && !slices.ContainsFunc(m.hosts, func(h *Host) bool {
		return h.Locator.AddrPort().Addr() == machine && h.Uncounted == 0 && (h.statedOff || !m.feed.MissedHost(h.Locator, uint64(blind.After)+1))
	})
}

// Unconfirmed reports whether a task is mapped to a host only on the word of a state that has lost history.
func (m *Machine) Unconfirmed(t addr.Mapping) bool {
	holder := m.byLocator[t.Locator]
	return holder != nil && holder.Uncounted != 0 && !holder.account.runs(t.ID)
}

// mayBeAmong returns an awaited host that the backup lacked, and that may therefore be in a rack, or one of some hosts.
func (m *Machine) mayBeAmong(rack string, hosts []*Host) *Host {
	namesOff := slices.ContainsFunc(hosts, func(h *Host) bool { return h.Off })
	if rack == "" && !namesOff {
		return nil
	}
	for _, h := range m.Uncounted() {
		if rack != "" && h.Rack == "" || namesOff && h.nameless() {
			return h
		}
	}
	return nil
}

// mislay loses a task that a host which has yet to be counted may be running. Its epoch rises only when it is
// restarted or deleted, so until then nothing fences that copy, and its host can claim it.
func (m *Machine) mislay(t addr.Mapping) addr.Mapping {
	if m.feed.BlindSpot().Before == 0 || t.Epoch >= m.recovery.leastEpoch {
		return m.lose(t)
	}
	return m.loseAt(t, t.Epoch)
}

// Seek makes the store await a host that it does not list. The incarnation is the one that has called, or 0 if an
// operator has named the address.
type Seek struct {
	Locator     addr.Locator
	Incarnation uint64
}

func (*Seek) opcode() opcode { return opSeek }
func (*Seek) check() error   { return nil }

func (op *Seek) code(c *codec) {
	number(c, &op.Locator)
	number(c, &op.Incarnation)
}

// Applies reports whether the command would change anything.
func (op *Seek) Applies(m *Machine) bool {
	return m.feed.MissedHost(op.Locator, cmp.Or(op.Incarnation, uint64(m.Timeline())-1)) && m.mayAwait(op.Locator)
}

func (op *Seek) apply(m *Machine, _ request) Outcome {
	if !op.Applies(m) {
		return outdated
	}
	m.await(op.Locator)
	return Outcome{Status: Committed}
}

func (m *Machine) mayAwait(at addr.Locator) bool {
	h := m.byName[at.String()]
	vacant := at != 0 && m.byLocator[at] == nil && !slices.Contains(m.feed.Routers(), at)
	return vacant && (h == nil || h.Off && len(h.drains) == 0) && !m.fleetFull(h)
}

// await lists a nameless host at an address that has none.
func (m *Machine) await(at addr.Locator) {
	if m.mayAwait(at) {
		m.list(at.String(), at, 1, m.Timeline())
	}
}

// list brings up an uncounted host, under a name that is new or off.
func (m *Machine) list(name string, at addr.Locator, incarnation uint64, timeline addr.Revision) *Host {
	h := m.byName[name]
	if h == nil {
		h = &Host{Name: name, Off: true}
		m.addHost(h)
	}
	m.changeHost(feed.HostFound, h, at)
	m.edit(h, func() {
		h.Locator, h.Incarnation, h.Off, h.Retired, h.RetiredAt, h.Safe, h.statedOff = at, incarnation, false, false, 0, false, false
		h.Uncounted, h.Acked, h.account, h.machine, h.Clones = timeline, uint64(timeline), new(account), "", nil
		if h.Fenced.Locator == at {
			h.Fenced = FencedIncarnation{}
		}
	})
	m.touched(h)
	return h
}

// admit returns the record of the host whose account begins so, in place of the one that the store has at its address.
// Of two hosts with one name, the later incarnation has replaced the other. It returns nil if this one is the earlier,
// or must wait for a drain of that name to end.
func (m *Machine) admit(listed *Host, found *census.Host) *Host {
	at, timeline, base, h := listed.Locator, listed.Uncounted, listed.Acked, m.byName[found.Name]
	rival := h != nil && h != listed && !h.Off
	switch {
	case h == listed && h.Incarnation == found.Incarnation:
		m.dropOrders(h, h.LastOrder()) // those of an earlier account
	case rival && h.Incarnation > found.Incarnation:
		m.changeHost(feed.HostFound, listed, at) // so that it is fenced, and not found again
		m.changeHost(feed.HostOff, listed, at)
		m.vacate(listed)
		m.edit(listed, func() { listed.Fenced = FencedIncarnation{at, found.Incarnation} })
		return nil
	case h != nil && len(h.drains) > 0, m.fleetFull(h):
		return nil
	case h == listed:
		m.dropOrders(h, h.LastOrder())
		m.changeHost(feed.HostFound, h, at)
		m.edit(h, func() { h.Incarnation, h.machine, h.Clones = found.Incarnation, "", nil })
	default:
		witnesses := m.witnesses()
		if m.vacate(listed); rival {
			m.switchOff(h)
		}
		m.setWitnesses(witnesses) // this host has succeeded those, and speaks for them
		h = m.list(found.Name, at, found.Incarnation, timeline)
	}
	m.edit(h, func() {
		h.Acked, h.account, h.Kinds = base, new(account), slices.Compact(slices.Sorted(slices.Values(found.Kinds)))
	})
	return h
}

// vacate ends an uncounted host whose address turns out to be another's. The address stays listed, or routers would fence that one.
func (m *Machine) vacate(h *Host) {
	nameless := h.nameless()
	if m.gone(h); nameless {
		(&Retire{Selection{Hosts: []string{h.Name}}}).apply(m, request{})
	} else {
		m.announce(feed.HostChanged, h)
	}
}

func (m *Machine) switchOff(h *Host) (lost uint32) {
	if h.addressReused() { // the word is not about the host that has it now
		defer m.await(h.Locator)
	}
	m.changeHost(feed.HostOff, h, h.Locator)
	return m.gone(h)
}

func (h *Host) addressReused() bool { return h.account != nil && h.account.reused }

// giveUpUncounted is the part of going off that is special to an uncounted host. If the store knows it by name, then the
// word is about the incarnation that it knows: the lost history may have given the address to another machine.
func (h *Host) giveUpUncounted() {
	if h.statedOff = h.account != nil; !h.statedOff || h.nameless() {
		h.Fenced.Incarnation = uint64(h.Uncounted) - 1
	}
	h.Uncounted, h.account = 0, nil
}

// stillOrUnknown is still, but also passes an identifier that a lost history may have issued. The caller must adopt it.
func (m *Machine) stillOrUnknown(r Ref) (t addr.Mapping, refusal Outcome, ok bool) {
	if t := m.mapping(r.ID); m.branched() && m.feed.Table().Missing(r.ID) && (r.Version == 0 || r.Version == t.Version) {
		return t, refusal, true
	}
	return m.still(r)
}

// adopt takes a caller's word that a Missing identifier is a task's.
func (m *Machine) adopt(id addr.ID) {
	if m.feed.Table().Missing(id) {
		m.change(feed.TaskFound, id, 0, table.MissingEpoch)
		m.counts.LostTasks++
	}
}
