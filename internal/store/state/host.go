package state

import (
	"slices"

	"perch.example/perch/addr"
)

// HostID numbers hosts from 1, in the order in which their names were first registered.
type HostID uint32

// A Host is what the store knows under one host name.
type Host struct {
	ID         HostID
	Name, Rack string
	Kinds      []string
	Locator    addr.Locator
	// Incarnation is the revision of its latest registration.
	Incarnation uint64
	Cordoned    bool
	Off         bool
	// Retired hosts are off, in no rack, and shown to nobody. They keep their ids for old outcomes.
	Retired bool
	// Suspect hosts have lately been silent or failed a move, and are chosen last.
	Suspect bool
	// Ghost is the latest incarnation that is gone and yet may still be running, since no newer one
	// has taken its socket.
	Ghost Ghost
	// Acked is the number of the last order that the host is known to have applied.
	Acked  uint64
	orders []order // those after Acked

	// The rest follows from the state, and is rebuilt by Restore.
	tasks    idList // its tasks, among some that have left
	tidy     bool   // tasks is sorted and exact
	count    int
	moves    []*Move // open ones that this incarnation is party to, by id
	incoming int     // of those, the ones that it is the target of
	outgoing int     // open moves off it, whichever its incarnation
	seats    []*seat
	drains   []*Drain // open ones that have yet to finish with it
	sum      uint64   // its share of the digest, without the orders
}

// A Ghost is an incarnation that must be fenced if it turns up. The zero Ghost is none.
type Ghost struct {
	Locator     addr.Locator
	Incarnation uint64
}

func codeHost(c *codec, h *Host) {
	text(c, &h.Name)
	text(c, &h.Rack)
	texts(c, &h.Kinds)
	number(c, &h.Locator)
	number(c, &h.Incarnation)
	flag(c, &h.Cordoned)
	flag(c, &h.Off)
	flag(c, &h.Retired)
	flag(c, &h.Suspect)
	number(c, &h.Ghost.Locator)
	number(c, &h.Ghost.Incarnation)
	number(c, &h.Acked)
}

// Tasks returns how many tasks are mapped to the host.
func (h *Host) Tasks() int { return h.count }

// Moves returns the open moves that this incarnation is the source or target of.
func (h *Host) Moves() []*Move { return h.moves }

// Outgoing returns how many moves off the host are open, those of earlier incarnations included.
func (h *Host) Outgoing() int { return h.outgoing }

func (h *Host) load() int { return h.count + h.incoming }

func (h *Host) active() bool { return !h.Cordoned && !h.Off }

// Host returns a host, or nil.
func (m *Machine) Host(id HostID) *Host {
	if id == 0 || int(id) > len(m.hosts) {
		return nil
	}
	return m.hosts[id-1]
}

// Hosts returns all hosts, by id.
func (m *Machine) Hosts() []*Host { return m.hosts }

// Rack returns the hosts of a rack, by id.
func (m *Machine) Rack(name string) []*Host { return m.racks[name] }

// HostNamed returns a host, or nil.
func (m *Machine) HostNamed(name string) *Host { return m.byName[name] }

// HostAt returns the host that listens at a locator and is not off, or nil.
func (m *Machine) HostAt(l addr.Locator) *Host { return m.byLocator[l] }

// current returns a host if that incarnation of it is not gone, and otherwise nil.
func (m *Machine) current(id HostID, incarnation uint64) *Host {
	if h := m.Host(id); h != nil && !h.Off && h.Incarnation == incarnation {
		return h
	}
	return nil
}

// edit is the only way to change a host's stored fields, other than its rack and orders.
func (m *Machine) edit(h *Host, change func()) {
	m.unindex(h)
	change()
	m.index(h)
}

func (m *Machine) index(h *Host) {
	m.rehash(h)
	m.tally(h, 1)
	if !h.Off {
		m.byLocator[h.Locator] = h
	}
	m.seat(h)
}

func (m *Machine) unindex(h *Host) {
	m.tally(h, -1)
	if !h.Off {
		delete(m.byLocator, h.Locator)
	}
	m.unseat(h)
}

func (m *Machine) rehash(h *Host) {
	m.sum -= h.sum
	h.sum = hash(m, uint64(h.ID), h, codeHost)
	m.sum += h.sum
}

func (m *Machine) tally(h *Host, n int) {
	switch {
	case h.Retired:
		m.retired += n
	case h.Off:
		m.counts.OffHosts += n
	case h.Cordoned:
		m.counts.CordonedHosts += n
	}
}

func (m *Machine) addHost(h *Host) {
	h.ID = HostID(len(m.hosts) + 1)
	m.hosts = append(m.hosts, h)
	m.byName[h.Name] = h
	m.racks[h.Rack] = append(m.racks[h.Rack], h)
	m.index(h)
}

func (m *Machine) setRack(h *Host, rack string) {
	if h.Rack == rack {
		return
	}
	if m.racks[h.Rack] = without(m.racks[h.Rack], h); len(m.racks[h.Rack]) == 0 {
		delete(m.racks, h.Rack)
	}
	h.Rack = rack
	i, _ := slices.BinarySearchFunc(m.racks[rack], h, byID)
	m.racks[rack] = slices.Insert(m.racks[rack], i, h)
}

func byID(a, b *Host) int { return int(a.ID) - int(b.ID) }

func without[T comparable](all []T, v T) []T {
	return slices.DeleteFunc(all, func(x T) bool { return x == v })
}

// TasksOn returns the tasks that are mapped to a host, in order. The caller may keep them.
func (m *Machine) TasksOn(h *Host) []addr.ID {
	ids := h.tasks.all()
	if !h.tidy {
		slices.Sort(ids)
		ids = slices.DeleteFunc(slices.Compact(ids), func(id addr.ID) bool {
			t, _ := m.feed.Table().Get(id)
			return t.Locator != h.Locator
		})
		h.tasks, h.tidy = idList{}, true
		for _, id := range ids {
			h.tasks.add(id)
		}
	}
	return ids
}

// arrive notes that n tasks from first on are now mapped to h.
func (m *Machine) arrive(h *Host, first addr.ID, n int) {
	if h.tasks.last >= first {
		h.tidy = false
	}
	for i := range addr.ID(n) {
		h.tasks.add(first + i)
	}
	h.count += n
	h.reseat()
}

// depart notes that a task is no longer mapped to h. The list is left until half of it is stale,
// which makes a departure cost a constant amount on average however many tasks h has.
func (m *Machine) depart(h *Host) {
	h.count--
	h.tidy = false
	if h.tasks.len > 2*h.count+8 {
		m.TasksOn(h)
	}
	h.reseat()
}
