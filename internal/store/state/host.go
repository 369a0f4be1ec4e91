package state

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
)

// HostID numbers hosts from 1, in the order in which their names were first registered. No number is used twice.
type HostID uint32

// A Host is what the store knows under one host name.
type Host struct {
	ID         HostID
	Name, Rack string
	Zone       string // as this incarnation has named it
	Kinds      []string
	Locator    addr.Locator
	// Incarnation is the revision of its latest registration.
	Incarnation uint64
	// Cordoned hosts have entries in Cordons, and are given no tasks. Safe ones may be switched off; see safe.go.
	Cordoned, Safe bool
	Cordons        []CordonEntry
	// wasSafe says that a drain has emptied the host, though a restore or a gateway's return to duty has withdrawn Safe.
	// It counts against the budget until it is uncordoned or retired.
	wasSafe bool
	Off     bool
	// Retired hosts are off, in no rack, and shown to nobody. They are kept until ForgetHosts, for
	// the outcomes that name them.
	Retired   bool
	RetiredAt time.Duration // on the machine's clock
	// Suspect hosts have lately been silent or failed a move, and are chosen last.
	Suspect bool
	// Unreachable hosts have stopped answering the leader's datagrams. They keep their tasks and get no more.
	Unreachable bool
	// Uncounted is the timeline that this host has yet to rejoin, or 0. Until it has given
	// its account it gets no work, its tasks cannot change, and its incarnation may be later than the one here.
	Uncounted addr.Revision
	account   *account
	// statedOff says that it went off on this timeline without having rejoined.
	statedOff bool
	// Fenced is the latest incarnation that is gone and yet may still be running, since no newer one
	// has taken its socket.
	Fenced FencedIncarnation
	// Clones are the addresses from which the name was asked for while this incarnation answered.
	Clones []addr.Locator
	// Member is the name in its machine's own certificate, or empty if it has the shared one.
	Member string
	// machine is the hash of the secret that it registered with, if any.
	machine string
	owned   []ownership
	// checkpoints keep it from being empty.
	checkpoints []checkpoint
	// Acked is the number of the last order that the host is known to have applied.
	Acked  uint64
	orders []order // those after Acked

	// The rest follows from the state, and is rebuilt by Restore.
	tasks    idList // its tasks, among some that have left
	tidy     bool   // tasks is sorted and exact
	count    int
	pinned   []addr.ID // of those, the ones that stay; see pinned.go
	moves    []*Move   // open ones that this incarnation is party to, by id
	incoming int       // of those, the ones that it is the target of
	outgoing int       // open moves off it, whichever its incarnation
	seats    []*seat
	drains   []*Drain // open ones that have yet to finish with it
	sum      uint64   // its share of the digest, without the orders
}

// A FencedIncarnation is an incarnation that the store has given up, and where it listened. The zero FencedIncarnation is none.
type FencedIncarnation struct {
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
	number(c, &h.Fenced.Locator)
	number(c, &h.Fenced.Incarnation)
	number(c, &h.Acked)
	added(c, edition2, func() {
		flag(c, &h.Unreachable)
		number(c, &h.RetiredAt)
		flag(c, &h.Safe)
		codeCordons(c, &h.Cordons)
		number(c, &h.Uncounted)
		list(c, &h.Clones, number)
		text(c, &h.machine)
		list(c, &h.owned, codeOwnership)
	})
	added(c, edition3, func() {
		codeAccount(c, &h.account)
		flag(c, &h.statedOff)
		text(c, &h.Member)
		list(c, &h.checkpoints, codeCheckpoint)
		text(c, &h.Zone)
	})
	added(c, edition6, func() { flag(c, &h.wasSafe) })
}

// stored returns the host with no orders, and none of what follows from the rest of the state.
func (h *Host) stored() Host {
	out, copied := codec{edition: latestEdition}, Host{ID: h.ID}
	codeHost(&out, h)
	in := reader(out.out)
	in.edition = latestEdition
	codeHost(in, &copied)
	return copied
}

// Tasks returns how many tasks are mapped to the host, without the pinned ones.
func (h *Host) Tasks() int { return h.count - len(h.pinned) }

// Moves returns the open moves that this incarnation is the source or target of.
func (h *Host) Moves() []*Move { return h.moves }

// Outgoing returns how many moves off the host are open, those of earlier incarnations included.
func (h *Host) Outgoing() int { return h.outgoing }

// MayLose reports whether switching the host off could lose a task or a checkpoint.
func (h *Host) MayLose() bool {
	return h.Tasks()+len(h.moves)+len(h.checkpoints) > 0 || h.Uncounted != 0
}

func (h *Host) load() int { return h.Tasks() + h.incoming }

// Resting reports whether the host is silent after a drain called it safe to switch off, which is no fault.
// An uncounted one may have been given tasks in the history that was lost.
func (h *Host) Resting() bool { return h.Unreachable && h.Safe && h.Uncounted == 0 }

func (h *Host) active() bool { return !h.Cordoned && !h.Off && !h.Unreachable && h.Uncounted == 0 }

// Host returns a host, or nil. A host that an open move or a kept drain names is never nil.
func (m *Machine) Host(id HostID) *Host {
	if i := int(id) - 1; i >= 0 && i < len(m.hosts) && m.hosts[i].ID == id { // until a host has been forgotten
		return m.hosts[i]
	}
	if i, ok := slices.BinarySearchFunc(m.hosts, id, func(h *Host, id HostID) int { return cmp.Compare(h.ID, id) }); ok {
		return m.hosts[i]
	}
	return nil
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

// edit is the only way to change a host's stored fields, other than its rack and orders. It tells watchers
// of what they would see differently in a list, except for the start and end of an incarnation.
func (m *Machine) edit(h *Host, change func()) {
	cordoned, unreachable, retired, incarnation := h.Cordoned, h.Unreachable, h.Retired, h.Incarnation
	wasOff := h.Off
	m.unindex(h)
	if change(); h.Off && !wasOff {
		m.noteGone(h)
		if h.Uncounted != 0 {
			h.giveUpUncounted()
			m.missWitness()
		}
	}
	m.index(h)
	if h.Retired && !retired {
		m.announce(feed.HostRetired, h)
		return
	}
	switch {
	case h.Cordoned && !cordoned:
		m.announce(feed.HostCordoned, h)
	case !h.Cordoned && cordoned:
		m.announce(feed.HostUncordoned, h)
	}
	switch {
	case h.Off || h.Incarnation != incarnation:
	case h.Unreachable && !unreachable:
		m.announce(feed.HostUnreachable, h)
	case !h.Unreachable && unreachable:
		m.announce(feed.HostReachable, h)
	}
}

// announce gives a change of a host its revision and its event. Edition 1 had none of these.
func (m *Machine) announce(kind feed.Kind, h *Host) {
	if m.edition >= edition2 {
		m.changeHost(kind, h, h.Locator)
	}
}

// changeHost commits the next revision, and returns it.
func (m *Machine) changeHost(kind feed.Kind, h *Host, at addr.Locator) addr.Revision {
	id := h.ID
	if m.edition < edition2 {
		id = 0
	}
	return m.change(kind, 0, at, uint32(id)).Version
}

func (m *Machine) index(h *Host) {
	m.rehash(h)
	m.tally(h, 1)
	if !h.Off {
		m.byLocator[h.Locator] = h
	}
	for _, k := range h.checkpoints {
		m.keepers[k.task] = h
	}
	m.seat(h)
}

func (m *Machine) unindex(h *Host) {
	m.tally(h, -1)
	if !h.Off {
		delete(m.byLocator, h.Locator)
	}
	for _, k := range h.checkpoints {
		delete(m.keepers, k.task)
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
	if h.drained() {
		m.drainedHosts += n
	}
	if h.Unreachable {
		m.counts.UnreachableHosts += n
	}
	if h.Uncounted != 0 {
		m.uncounted += n
	}
	if h.Resting() {
		m.counts.RestingHosts += n
	}
}

// addHost numbers the host if it has no number.
func (m *Machine) addHost(h *Host) {
	h.ID = cmp.Or(h.ID, m.lastHost+1)
	m.lastHost = max(m.lastHost, h.ID)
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
func (m *Machine) depart(h *Host, id addr.ID) {
	h.count--
	h.pinned = without(h.pinned, id)
	h.tidy = false
	if h.tasks.len > 2*h.count+8 {
		m.TasksOn(h)
	}
	h.reseat()
}
