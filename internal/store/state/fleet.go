package state

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

func checkLocator(l addr.Locator) error {
	switch {
	case l == 0:
		return errors.New("a locator is needed")
	case l.AddrPort().Addr().As4() == [4]byte{255, 255, 255, 255}:
		return fmt.Errorf("%v is the broadcast address, and no node's", l)
	}
	return nil
}

// RegisterHost starts a new incarnation of a host, so the last one is gone. A cordon stays. It is refused
// while a host is in its way; see InTheWay.
type RegisterHost struct {
	Name, Rack string
	Locator    addr.Locator
	Kinds      []string
	// Previous must be the host's latest incarnation, or 0 for a new name. Otherwise a delayed request
	// from a process that has died could replace its live successor.
	Previous uint64
	// Cordon, if set, is the reason for which a host is cordoned if it is new to the fleet.
	Cordon string
	// Machine is the hash of a secret that the machine keeps across reboots, or empty.
	Machine string
	Credential
}

func (*RegisterHost) opcode() opcode { return opRegisterHost }

func (op *RegisterHost) code(c *codec) {
	text(c, &op.Name)
	text(c, &op.Rack)
	number(c, &op.Locator)
	texts(c, &op.Kinds)
	number(c, &op.Previous)
	added(c, edition2, func() {
		text(c, &op.Cordon)
		text(c, &op.Machine)
	})
	added(c, edition3, func() {
		text(c, &op.Member)
		number(c, &op.Stamp)
	})
}

func (op *RegisterHost) check() error {
	return cmp.Or(checkLocator(op.Locator), checkText("a host name", op.Name, MaxName), checkOptional("a rack", op.Rack), checkOptional("a reason", op.Cordon),
		checkOptional("a member", op.Member), checkTexts("a kind", op.Kinds, MaxKinds, wire.MaxKind))
}

func (op *RegisterHost) apply(m *Machine, _ request) Outcome {
	if err := m.mayRegister(op); err != nil {
		return Refusal(WrongState, "%v", err)
	}
	h := m.byName[op.Name]
	var latest uint64
	if h != nil {
		latest = h.Incarnation
	}
	if other := m.byLocator[op.Locator]; other != nil && other.nameless() && op.Previous == latest {
		if m.branched() { // the caller has its socket
			m.changeHost(feed.HostOff, other, op.Locator)
			m.vacate(other)
		} else {
			m.giveName(other, op.Name)
		}
		h = m.byName[op.Name]
	}
	switch other := m.byLocator[op.Locator]; {
	case op.Previous != latest:
		o := otherIncarnation(op.Name, latest, op.Previous)
		o.Incarnation = latest
		return o
	case other != nil && other != h:
		return Refusal(Conflict, "%v belongs to host %q; switch that host off first", op.Locator, other.Name)
	case slices.Contains(m.feed.Routers(), op.Locator):
		return Refusal(Conflict, "%v belongs to a router", op.Locator)
	case m.edition >= edition2 && h != nil && !h.Off && h.Locator != op.Locator:
		return Refusal(Conflict, "host %q is registered at %v; give this machine a name of its own, or switch that host off first", h.Name, h.Locator)
	case m.fleetFull(h):
		return Refusal(Overloaded, "the store already has %d hosts", MaxHosts)
	}
	var lost uint32
	newcomer := h == nil || h.Retired
	if newcomer && m.recovery.unlisted { // it may be of the lost history
		m.missWitness()
	}
	joinsRack := newcomer || h.Rack != op.Rack
	if h == nil {
		h = &Host{Name: op.Name, Rack: op.Rack, Off: true}
		m.addHost(h)
	} else if !h.Off {
		lost = m.gone(h)
		if h.Locator != op.Locator {
			m.changeHost(feed.HostOff, h, h.Locator)
		}
	}
	incarnation := m.changeHost(feed.HostRegistered, h, op.Locator)
	m.edit(h, func() {
		m.setRack(h, op.Rack)
		h.Zone = ""
		h.Locator, h.Incarnation, h.Off, h.Retired, h.RetiredAt = op.Locator, uint64(incarnation), false, false, 0
		h.Kinds, h.machine, h.Clones = slices.Compact(slices.Sorted(slices.Values(op.Kinds))), op.Machine, nil
		h.Member = op.Member
		if h.Fenced.Locator == h.Locator {
			h.Fenced = FencedIncarnation{}
		}
	})
	if m.recallMember(op.Credential); m.edition >= edition4 { // a nameless host may have taken the address along
		m.recallCredential(h, op.Credential)
	}
	m.needGateway(h)
	m.tellPeerings(h)
	m.tellCordon(h)
	if newcomer && op.Cordon != "" {
		m.cordon("", []*Host{h}, CordonEntry{Reason: op.Cordon})
	}
	m.inheritCordon(h)
	if joinsRack {
		m.joined(h)
	}
	m.touched(h)
	return Outcome{Status: Committed, Incarnation: h.Incarnation, Count: lost}
}

func (op *RegisterHost) amends(m *Machine) bool {
	h := m.byName[op.Name]
	return h != nil && m.untold(h)
}

// InTheWay returns the hosts that alone keep the registration from committing: the one that has its name at
// another address and, if the name is known, the one that has its address. Either may have rebooted, or may be
// running, and only the leader can find out which. It returns none if the name is another machine's, or if the host
// has something to lose and the caller cannot be shown to be its machine: no silence makes up for that. A clone has
// the machine's secret too, so that also takes its IP address.
func (op *RegisterHost) InTheWay(m *Machine) (hosts []*Host) {
	h := m.byName[op.Name]
	if h == nil || h.Incarnation != op.Previous || slices.Contains(m.feed.Routers(), op.Locator) || m.mayRegister(op) != nil {
		return nil
	}
	if !h.Off && h.Locator != op.Locator {
		cloned := slices.Contains(h.Clones, op.Locator) || len(h.Clones) >= maxClones
		switch {
		case h.machine != "" && strings.TrimSuffix(h.machine, WithoutRoot) != strings.TrimSuffix(op.Machine, WithoutRoot),
			ipOf(h.Locator) != ipOf(op.Locator) && h.MayLose(),
			(cloned || h.machine == "") && h.Tasks()+len(h.moves) > 0:
			return nil
		}
		hosts = append(hosts, h)
	}
	if other := m.byLocator[op.Locator]; other != nil && other != h {
		hosts = append(hosts, other)
	}
	return hosts
}

// maxClones are remembered for one host. After that every other address counts as one.
const maxClones = 64

// NoteClone is the leader's finding that a host answered after its name was asked for from another address. A clone
// keeps trying, and must not win at the host's next pause, whoever leads by then.
type NoteClone struct {
	Host        HostID
	Incarnation uint64
	At          addr.Locator
}

func (*NoteClone) opcode() opcode { return opNoteClone }
func (*NoteClone) check() error   { return nil }

func (op *NoteClone) code(c *codec) {
	number(c, &op.Host)
	number(c, &op.Incarnation)
	number(c, &op.At)
}

func (op *NoteClone) apply(m *Machine, _ request) Outcome {
	h := m.current(op.Host, op.Incarnation)
	if h == nil || slices.Contains(h.Clones, op.At) || len(h.Clones) >= maxClones {
		return outdated
	}
	m.edit(h, func() { h.Clones = append(slices.Clip(h.Clones), op.At) })
	return Outcome{Status: Committed}
}

// fleetFull reports whether there is no room for a host, which is nil for a new name.
func (m *Machine) fleetFull(h *Host) bool {
	if m.edition < edition2 {
		return h == nil && len(m.hosts) >= MaxHosts
	}
	return (h == nil || h.Retired) && len(m.hosts)-m.retired >= MaxHosts || h == nil && m.lastHost == math.MaxUint32
}

// gone ends a host's incarnation, and returns how many tasks are lost with it so far. A task in
// mid-move is left to the word of the other host.
func (m *Machine) gone(h *Host) uint32 {
	defer m.because(Why{Origin: m.why.Origin, Cause: HostGone, Detail: fmt.Sprintf("host %q is gone", h.Name)})()
	m.noteAbandoned(h)
	lostBefore := m.counts.LostTasks
	tasks, pinned, moves, lose := m.TasksOn(h), h.pinned, h.moves, m.lose
	if h.Uncounted != 0 {
		lose = m.loseUnseen
	}
	if h.account != nil {
		m.disownUnless(h, h.account.runs)
	}
	m.dropOrders(h, h.LastOrder())
	m.edit(h, func() {
		h.Off, h.Suspect, h.Acked, h.Fenced = true, false, 0, FencedIncarnation{h.Locator, h.Incarnation}
		h.tasks, h.count, h.pinned, h.moves, h.incoming, h.Unreachable = idList{}, 0, nil, nil, 0, false
		h.checkpoints = nil
	})
	m.keepOwners(h, func() {
		for _, id := range tasks {
			t, _ := m.feed.Table().Get(id)
			if slices.Contains(pinned, id) {
				m.deleteTask(t)
			} else if _, moving := m.feed.Move(id); moving || m.passOn(t, 0) {
				continue
			} else if m.dials(h, t) {
				m.deleteTask(t)
			} else {
				m.lostOn(h, lose(t))
			}
		}
	})
	m.dropUnsettled(func(u unsettled) bool { return u.at == h.Locator })
	for _, mv := range moves {
		m.peerGone(mv, h)
	}
	m.noteEmpty(h)
	m.touched(h)
	return uint32(m.counts.LostTasks - lostBefore)
}

func otherIncarnation(name string, is, expected uint64) Outcome {
	return Refusal(VersionMismatch, "host %q is at incarnation %d, not %d", name, is, expected)
}

func noHost(name string) Outcome { return Refusal(NotFound, "there is no host %q", name) }

// SetRouter adds a router, or removes it.
type SetRouter struct {
	Locator addr.Locator
	Remove  bool
	// Stopped is the operator's word that the router needs no notice. It is for the leader, and is not logged.
	Stopped bool
}

func (*SetRouter) opcode() opcode { return opRouter }

func (op *SetRouter) code(c *codec) {
	number(c, &op.Locator)
	flag(c, &op.Remove)
}

func (op *SetRouter) check() error {
	if op.Remove && op.Locator != 0 { // an earlier release may have registered any
		return nil
	}
	return checkLocator(op.Locator)
}

func (op *SetRouter) apply(m *Machine, _ request) Outcome {
	switch known := slices.Contains(m.feed.Routers(), op.Locator); {
	case op.Remove && !known:
		return Refusal(NotFound, "there is no router at %v", op.Locator)
	case op.Remove:
		m.change(feed.RouterRemoved, 0, op.Locator, 0)
		m.sum -= hashRouter(op.Locator)
	case known:
	case m.byLocator[op.Locator] != nil:
		return Refusal(Conflict, "%v belongs to host %q", op.Locator, m.byLocator[op.Locator].Name)
	case len(m.feed.Routers()) >= MaxRouters:
		return Refusal(Overloaded, "the store already has %d routers", MaxRouters)
	default:
		m.change(feed.RouterAdded, 0, op.Locator, 0)
		m.sum += hashRouter(op.Locator)
	}
	return Outcome{Status: Committed}
}

func hashRouter(l addr.Locator) uint64 { return table.Hash(uint64(l), 0, 0, 0) }
