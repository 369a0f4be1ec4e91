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

// An account is what an uncounted host has told the store so far. It is replaced and never changed, so snapshots share it.
type account struct {
	// sum tells it from the next that the host may make, and read is how many of its total bytes have taken effect.
	sum, read, total uint32
	last             addr.ID // of the copies read
	rack             string
	running          []census.Run  // the tasks that go on there
	moving           []census.Copy // the copies that do not run
	reused           bool          // it has said nothing, and a router has another host at its address
}

func codeAccount(c *codec, held **account) {
	has := *held != nil
	if flag(c, &has); !has {
		return
	}
	if c.in != nil {
		*held = new(account)
	}
	a := *held
	number(c, &a.sum)
	number(c, &a.read)
	number(c, &a.total)
	number(c, &a.last)
	text(c, &a.rack)
	list(c, &a.running, func(c *codec, r *census.Run) {
		number(c, &r.First)
		number(c, &r.Last)
	})
	list(c, &a.moving, func(c *codec, x *census.Copy) {
		number(c, &x.ID)
		number(c, &x.Epoch)
		text(c, &x.Kind)
		number(c, &x.Stage)
		number(c, &x.Move)
		number(c, &x.Peer)
		flag(c, &x.Checkpoint)
	})
	added(c, edition4, func() { flag(c, &a.reused) })
}

func (a *account) whole() bool { return a != nil && a.total > 0 && a.read == a.total }

func (a *account) runs(id addr.ID) bool { return a != nil && census.Covers(a.running, id) }

// AccountRead returns which account of an uncounted host the store is reading, and how far it has got.
func (h *Host) AccountRead() (sum, offset uint32) {
	if h.account == nil {
		return 0, 0
	}
	return h.account.sum, h.account.read
}

// Rejoin is one page of an uncounted host's account. A copy that the page cuts short belongs to the next. The host is
// counted at the last, or if it then waits for a peer, at an empty one later on.
type Rejoin struct {
	Locator            addr.Locator
	Base               uint64
	Sum, Offset, Total uint32
	Page               string
}

func (*Rejoin) opcode() opcode { return opRejoin }
func (*Rejoin) check() error   { return nil }
func (op *Rejoin) tasks() int  { return 1 + len(op.Page)/8 }

func (op *Rejoin) code(c *codec) {
	number(c, &op.Locator)
	number(c, &op.Base)
	number(c, &op.Sum)
	number(c, &op.Offset)
	number(c, &op.Total)
	text(c, &op.Page)
}

func (op *Rejoin) apply(m *Machine, _ request) Outcome {
	h := m.byLocator[op.Locator]
	if h == nil || h.Uncounted == 0 || op.Base != h.Acked {
		return outdated
	}
	a, header, copies, ok := op.read(h)
	if !ok || slices.ContainsFunc(copies, m.outlivesAMove) {
		return outdated // it is asked again
	}
	if ahead := m.outrunBy(header, copies); ahead != 0 {
		return (&Outrun{ahead}).apply(m, request{})
	}
	rivals := m.rivals(h, header, copies)
	for _, rival := range rivals {
		if rival.answersSinceRestore() || m.amended && (header == nil || header.Name == rival.Name) {
			return Refusal(Conflict, "it registered with a store that the fleet never saw, and would displace host %q or a task of that", rival.Name)
		}
	}
	waits := m.amended && len(rivals) > 0
	if waits { // its other tasks go on, and the page is read again until those hosts answer or are off
		a.read, copies = 0, slices.DeleteFunc(copies, func(c census.Copy) bool { return c.Stage != census.Running || m.replaces(c) })
	}
	if header != nil {
		if m.edition >= edition5 {
			header.Name = m.nameOnReturn(h, header, len(copies) > 0 || !a.whole())
		}
		m.renameEarlierNamesake(h, header)
		if h = m.admit(h, header); h == nil {
			return outdated
		}
		m.noteReleases(header.Releases)
		m.adoptPeerings(header.Peerings)
		m.recallCredential(h, Credential{header.Member, header.Stamp})
	}
	if m.takePage(h, a, copies); waits {
		return Outcome{Status: Committed}
	}
	if !h.account.whole() || m.WaitsForPeer(h) {
		return Outcome{Status: Open}
	}
	m.countHost(h)
	return Outcome{Status: Committed}
}

// read returns what is in the page, and the host's account once it has got that far.
func (op *Rejoin) read(h *Host) (a account, header *census.Host, copies []census.Copy, ok bool) {
	rest := []byte(op.Page)
	if sum, offset := h.AccountRead(); op.Offset == 0 {
		var err error
		if header, rest, err = census.CutHeader(rest); err != nil || !wellNamed(header) {
			return a, nil, nil, false
		}
		a = account{sum: op.Sum, total: op.Total, rack: header.Rack}
	} else if op.Sum == sum && op.Offset == offset {
		a = *h.account
	} else {
		return a, nil, nil, false
	}
	copies, rest = census.CutCopies(rest, a.last)
	a.read += uint32(len(op.Page) - len(rest))
	return a, header, copies, a.read > op.Offset || a.whole()
}

// outrunBy returns the timeline that an account calls for if it has numbers that this one may use, and otherwise 0.
func (m *Machine) outrunBy(header *census.Host, copies []census.Copy) addr.Revision {
	var seen census.Highest
	if header != nil {
		seen.Revision = header.Revision
	}
	for _, c := range copies {
		seen.Merge(census.Highest{ID: c.ID, Epoch: c.Epoch})
	}
	if seen.Revision > m.feed.Revision() || seen.ID > m.feed.Table().Last() || seen.Epoch >= m.recovery.leastEpoch {
		return timelineAfter(seen)
	}
	return 0
}

func (m *Machine) takePage(h *Host, a account, copies []census.Copy) {
	a.running, a.moving = slices.Clone(a.running), slices.Clip(a.moving)
	var running []census.Copy
	var released []addr.Revision
	for _, c := range copies {
		if a.last = c.ID; c.Stage == census.Running {
			running = append(running, c)
			continue
		}
		if a.moving = append(a.moving, c); c.Stage == census.Released {
			released = append(released, c.Move)
			m.passToTarget(c)
		}
		statedOff := func(peer *Host) bool { return peer.statedOff && peer.Locator == c.Peer }
		if c.Stage != census.Lost && m.feed.MissedHost(c.Peer, uint64(c.Move)) && !slices.ContainsFunc(m.hosts, statedOff) {
			m.await(c.Peer)
		}
	}
	m.noteReleases(released)
	for _, c := range m.settleCopies(h, running) {
		a.running = census.Extend(a.running, c.ID, c.ID)
	}
	m.edit(h, func() { h.account = &a })
}

// passToTarget maps a released task to the host that waits with its only copy, so that it is not lost in between.
func (m *Machine) passToTarget(released census.Copy) {
	arriving := func(c census.Copy) bool { return c.Move == released.Move && c.Stage == census.Arriving }
	if target := m.byLocator[released.Peer]; target != nil && target.account != nil && slices.ContainsFunc(target.account.moving, arriving) {
		m.settleCopy(target, released)
	}
}

// settleCopies returns those of a host's copies that go on there. The host gets its orders once it is counted.
func (m *Machine) settleCopies(h *Host, copies []census.Copy) (kept []census.Copy) {
	defer m.because(Why{Detail: fmt.Sprintf("host %q had it when it rejoined", h.Name)})()
	var kinds []kindRun
	for _, c := range copies {
		if !m.settleCopy(h, c) {
			m.order(h, order{op: wire.OpDrop, task: m.mapping(c.ID)})
			continue
		}
		if _, k := m.checkpointOf(c.ID); k.epoch != c.Epoch {
			m.discardCheckpoint(m.mapping(c.ID))
		}
		if t := m.mapping(c.ID); t.Version != h.Uncounted {
			m.order(h, order{op: wire.OpFound, task: t})
		}
		c.Dials = c.Dials && m.edition >= edition4
		if kept = append(kept, c); m.kinds.of(c.ID) != classOf(c) {
			kinds = append(kinds, kindRun{c.ID, classOf(c)})
		}
		if h.pinned = without(h.pinned, c.ID); pinnedKind(c.Kind) {
			h.pinned = append(h.pinned, c.ID)
		}
	}
	if len(kinds) > 0 {
		m.changeKinds(kinds...)
	}
	m.edit(h, func() { h.owned = withPrograms(m.ownerships(h), h.Locator, &census.Host{Copies: kept}, m.feed.Table()) })
	return kept
}

// settleCopy maps a task to a host that has it, unless the store has seen that life end or knows of a later one.
func (m *Machine) settleCopy(h *Host, c census.Copy) bool {
	t, status := m.feed.Table().Get(c.ID)
	kind, holder := feed.TaskRestarted, m.byLocator[t.Locator]
	claimed := holder != nil && (holder.Uncounted == 0 || holder.account.runs(c.ID))
	switch _, moving := m.feed.Move(c.ID); {
	case m.feed.Table().Missing(c.ID), status == table.Deleted && c.Epoch > t.Epoch && m.edition >= edition4:
		kind = feed.TaskFound
	case status != table.Present, t.Epoch > c.Epoch, moving:
		return false
	case holder == nil:
		m.counts.LostTasks--
	case t.Epoch < c.Epoch:
	case holder == h:
		return true
	case claimed:
		return false
	default:
		kind = feed.TaskMoved
	}
	if t = m.change(kind, c.ID, h.Locator, c.Epoch); holder == h {
		return true
	}
	if m.arrive(h, c.ID, 1); holder != nil {
		m.depart(holder, c.ID)
	}
	if claimed {
		m.order(holder, order{op: wire.OpDrop, task: t})
		m.noteEmpty(holder)
	}
	return true
}

// WaitsForPeer reports whether only the account of another host can settle one of a host's moves.
func (m *Machine) WaitsForPeer(h *Host) bool {
	unread := func(peer *Host) bool { return peer != nil && peer.Uncounted != 0 && !peer.account.whole() }
	return h.account.whole() && slices.ContainsFunc(h.account.moving, func(c census.Copy) bool {
		switch {
		case c.Stage == census.Lost:
			return false
		case m.arrived(c):
			c.Stage = census.Running
			return m.outlivesAMove(c)
		case c.Peer == 0:
			return slices.ContainsFunc(m.hosts, unread)
		}
		return unread(m.byLocator[c.Peer])
	})
}

// arrived reports whether a copy is one that its source has released, and so the only one.
func (m *Machine) arrived(c census.Copy) bool {
	_, released := slices.BinarySearch(m.releases, c.Move)
	return released && c.Stage == census.Arriving
}

// countHost ends a host's account. The tasks that it did not claim may be on a host that has yet to rejoin.
func (m *Machine) countHost(h *Host) {
	a, timeline := h.account, h.Uncounted
	var arrived []census.Copy
	for _, c := range a.moving {
		if m.arrived(c) {
			arrived = append(arrived, c)
		}
	}
	arrived = m.settleCopies(h, arrived)
	m.dropUnclaimed(h, func(id addr.ID) bool {
		return a.runs(id) || slices.ContainsFunc(arrived, func(c census.Copy) bool { return c.ID == id })
	})
	for _, c := range a.moving {
		if !m.arrived(c) && !m.findCheckpoint(h, c) {
			m.order(h, order{op: wire.OpDrop, task: m.mapping(c.ID)})
		}
	}
	m.order(h, order{op: wire.OpRebase, task: addr.Mapping{Version: timeline}})
	joins := h.Rack != a.rack
	m.edit(h, func() {
		m.setRack(h, a.rack)
		h.Uncounted, h.Unreachable, h.account = 0, false, nil
	})
	m.tellPeerings(h)
	if m.announce(feed.HostChanged, h); joins {
		m.joined(h)
	}
	m.noteEmpty(h)
}

func (m *Machine) dropUnclaimed(h *Host, claimed func(addr.ID) bool) {
	defer m.because(Why{Detail: fmt.Sprintf("host %q did not have it when it rejoined", h.Name)})()
	m.disownUnless(h, claimed)
	m.keepOwners(h, func() {
		for _, id := range m.TasksOn(h) {
			switch {
			case claimed(id):
				continue
			case h.Pins(id):
				m.deleteTask(m.mapping(id))
			default:
				m.mislay(m.mapping(id))
			}
			m.depart(h, id)
		}
	})
}

// disownUnless keeps a host from deleting containers that may have moved in the lost history.
func (m *Machine) disownUnless(h *Host, claimed func(addr.ID) bool) {
	m.edit(h, func() {
		h.owned = slices.DeleteFunc(m.ownerships(h), func(o ownership) bool { return !o.listens() && !claimed(o.ID) })
	})
}

// releases are the moves, in order, that were open when the store lost history and whose sources gave their tasks up.
// They never change in place, so snapshots share them.
type releases []addr.Revision

func freezeReleases(m *Machine) section { return new(m.releases) }

func (r *releases) code(c *codec) { list(c, (*[]addr.Revision)(r), number) }

func (r *releases) install(m *Machine) error {
	m.noteReleases(*r)
	return nil
}

func (r releases) sum() (sum uint64) {
	for _, move := range r {
		sum += table.Hash(0, uint64(move), 0, 0)
	}
	return sum
}

func (m *Machine) noteReleases(moves []addr.Revision) {
	if len(moves) == 0 {
		return
	}
	all := slices.Concat(m.releases, moves)
	slices.Sort(all)
	all = slices.Compact(all)
	all = all[max(len(all)-2*MaxOpenMoves, 0):]
	m.sum += all.sum() - m.releases.sum()
	m.releases = all
}
