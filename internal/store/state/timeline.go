package state

import (
	"cmp"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// A timeline's number is its first revision, and is the time in microseconds unless that is too low. Its identifiers and
// epochs start from that number too, and all three rise more slowly than the clock. So a timeline repeats nothing of
// an earlier one, even if no node remembers that one. See journal/timelines.md.
const (
	epochZero = 1_700_000_000 // the second at which epochs and identifiers would have been 0
	// idShift gives each microsecond 4,096 identifiers, which lasts until 2095. A timeline starts at random among idLuck of
	// them, half a second's worth, for when the clock has been set back too.
	idShift = 12
	idLuck  = 1 << 31

	// TimelineStep is the least from one timeline to the next: one epoch, and twice idLuck.
	TimelineStep addr.Revision = 1e6
	// minTimeline has identifiers above those of release 0.4.
	minTimeline addr.Revision = epochZero*1e6 + 1<<37
	// MaxTimeline leaves room for identifiers.
	MaxTimeline addr.Revision = epochZero*1e6 + 1<<(63-idShift) - 1<<40
)

// timelineAfter returns the first timeline that begins past all these numbers.
func timelineAfter(h census.Highest) addr.Revision {
	byID, byEpoch := addr.Revision(h.ID>>idShift+1), (addr.Revision(h.Epoch)+1)*TimelineStep
	return max(h.Revision+1, epochZero*1e6+max(byID, byEpoch), minTimeline)
}

// LeastTimeline returns the lowest number that the next timeline can have, as far as the state knows.
func (m *Machine) LeastTimeline() addr.Revision {
	seen := max(m.feed.Revision(), m.recovery.ahead)
	return timelineAfter(census.Highest{Revision: seen + census.Margin, ID: m.feed.Table().Last(), Epoch: m.recovery.leastEpoch})
}

// Timeline is feed.State.Timeline.
func (m *Machine) Timeline() addr.Revision { return m.feed.Timeline() }

// branched tells a timeline that Branch began from one that a census of an earlier release did.
func (m *Machine) branched() bool { return m.feed.Table().Floor() != 0 }

// UnknownKind is the kind of a task that only the lost history knew.
const UnknownKind = "unknown"

// Branch has a state that lost history serve again, on a new timeline. The store is then closed and every host is
// uncounted. Open moves and drains are dropped, and every task gets a new version.
type Branch struct {
	Timeline addr.Revision
	Luck     uint64
	// Store is the id to go on under, since the state may have none.
	Store wire.StoreID
	// Witnessed says that a router has this very table, so all of a vouched log has committed.
	Witnessed bool
	// Hosts and Routers are where the lost history had more of them.
	Hosts, Routers []addr.Locator
	// Reused are the addresses of this state's hosts that the lost history gave to others.
	Reused []addr.Locator
	// Unlisted says that no router has the lost history's hosts, so a task may run on one that nobody awaits.
	Unlisted bool
	// Reach is above every revision that this state's own nodes have seen, or 0 if none of its routers ran throughout.
	Reach addr.Revision
}

func (*Branch) opcode() opcode { return opBranch }
func (*Branch) check() error   { return nil }

func (op *Branch) code(c *codec) {
	number(c, &op.Timeline)
	number(c, &op.Luck)
	number(c, &op.Store)
	flag(c, &op.Witnessed)
	list(c, &op.Hosts, number)
	list(c, &op.Routers, number)
	added(c, edition4, func() {
		list(c, &op.Reused, number)
		flag(c, &op.Unlisted)
		number(c, &op.Reach)
	})
}

func (op *Branch) current(m *Machine) bool {
	return m.Rewound() && m.edition >= edition3 && m.LeastTimeline() <= op.Timeline && op.Timeline <= MaxTimeline
}

func (op *Branch) apply(m *Machine, _ request) Outcome { return m.remake(op) }

func (op *Branch) remake(im *image, logSize int) (*Machine, error) {
	was := im.recovery
	if op.Witnessed {
		was.sure = certainty{}
	}
	released := im.dropOpenWork()
	doubted, err := im.doubtTail(was.sure)
	if err != nil {
		return nil, err
	}
	for i := range im.hosts {
		h := &im.hosts[i]
		reused := !was.rehearsal && (h.addressReused() || slices.Contains(op.Reused, h.Locator))
		if im.uncount(h, op.Timeline); h.account != nil {
			h.account.reused = reused
		}
	}
	if was.rehearsal { // its keys are another cluster's
		im.sections = slices.DeleteFunc(slices.Clone(im.sections), func(s section) bool { _, is := s.(*membership); return is })
	}
	age := op.Timeline - epochZero*1e6
	committed := was.committed(im.feed)
	im.feed.Branch(committed, op.Timeline, addr.ID(age)<<idShift+addr.ID(op.Luck%idLuck))
	im.feed.SetStore(cmp.Or(op.Store, im.feed.Store()))
	im.recent, im.recovery = nil, recovery{leastEpoch: uint32(age / TimelineStep), unlisted: !was.rehearsal && (op.Unlisted || was.unlisted), reach: op.Reach}
	m, err := im.rebuild(logSize)
	if err != nil {
		return nil, err
	}
	m.noteReleases(released)
	m.endInvitations()
	m.doubtPeerings(committed)
	m.setWitnesses(noWitnessYet)
	for _, at := range slices.Concat(op.Hosts, doubted) {
		m.await(at)
	}
	for _, at := range without(slices.Clone(op.Routers), 0) {
		(&SetRouter{Locator: at}).apply(m, request{}) // or it registers by itself
	}
	if was.rehearsal {
		m.disown()
	}
	return m, nil
}

// dropOpenWork returns the moves whose sources are known to have released their tasks.
func (im *image) dropOpenWork() (released []addr.Revision) {
	for _, mv := range im.moves {
		if mv.Released {
			released = append(released, mv.ID)
		}
		if t := mv.Task; mv.SourceGone {
			if t.Locator = 0; !mv.TargetGone {
				open, _ := im.feed.Move(t.ID)
				t.Locator = open.Target
			}
			im.feed.Table().Overwrite(t)
		}
	}
	im.moves, im.drains = nil, slices.DeleteFunc(im.drains, func(d Drain) bool { return !d.Ended })
	return released
}

// uncount forgets what the lost history may have changed about a host.
func (im *image) uncount(h *Host, timeline addr.Revision) {
	*h = h.stored()
	h.checkpoints = nil // its account has them
	var owned []ownership
	for _, o := range h.owned {
		// A lost container may have been restarted since, and be a scheduler's. A listener never leaves its machine.
		if t, _ := im.feed.Table().Get(o.ID); t.Version == o.Version && (t.Locator != 0 || o.listens()) {
			owned = append(owned, ownership{Ref{o.ID, timeline}, o.owner})
		}
	}
	h.withdrawSafe(im.edition)
	h.owned, h.statedOff = owned, false
	if !h.Off {
		h.Uncounted, h.Acked, h.account = timeline, uint64(timeline), new(account)
	}
}

// Rehearse is Rewind for a copy of the state in another cluster, which is to have none of the hosts and routers.
func (m *Machine) Rehearse() {
	m.enter(latestEdition)
	r := m.recovery.afresh(Rewound)
	r.rehearsal = true
	m.setRecovery(r)
}

// Rehearsal reports whether the next timeline is to be that of such a copy.
func (m *Machine) Rehearsal() bool { return m.recovery.rehearsal }

// disown leaves the store no reason to send anything to the nodes that it lists.
func (m *Machine) disown() {
	for _, h := range m.hosts {
		if !h.Off {
			m.switchOff(h)
		}
		m.edit(h, func() { h.Fenced = FencedIncarnation{} })
	}
	for _, at := range slices.Clone(m.feed.Routers()) {
		(&SetRouter{Locator: at, Remove: true}).apply(m, request{})
	}
}

// Closed reports whether the store has lost history, and no operator has reopened it since. Cordons may be missing, and
// so may hosts. So it places no task, calls no host safe to switch off, and calls no task lost.
func (m *Machine) Closed() bool { return m.feed.Closed() }

var storeClosed = Refusal(NoTarget, "the store has lost part of its history, and places no task until `perch store reopen`")

// takesWork is false for a host that runs only its own program. It is given nothing, and that program must be able to dial.
func (h *Host) takesWork() bool { return !slices.Equal(h.Kinds, []string{wire.ProgramKind}) }

// Reopen is an operator's word that the cordons are as they should be, and that the tasks which no host has claimed are lost.
type Reopen struct {
	// LeaveSilent goes on without the hosts that have yet to rejoin. They keep their tasks, and the unclaimed ones stay unknown.
	LeaveSilent bool
	// LoseUnclaimed states that the store knows of every host, if no router could.
	LoseUnclaimed bool
	// Peerings is for the leader alone. The log has only what follows from it: a mark, or unpeerings.
	Peerings PeeringsFate
}

func (*Reopen) opcode() opcode { return opReopen }
func (*Reopen) check() error   { return nil }

func (op *Reopen) code(c *codec) {
	flag(c, &op.LeaveSilent)
	added(c, edition4, func() { flag(c, &op.LoseUnclaimed) })
}

func (op *Reopen) apply(m *Machine, _ request) Outcome {
	if !m.Closed() && !op.LoseUnclaimed {
		return Outcome{Status: Committed}
	}
	if m.uncounted > 0 && !op.LeaveSilent {
		return m.stillAwaited()
	}
	o := Outcome{Status: Committed}
	if m.amended && m.Closed() && len(m.tenancy.peerings.Pairs) > 0 {
		o.Detail = m.endPeerings()
	}
	if m.Closed() {
		m.attested = 0
		m.change(feed.StoreReopened, 0, 0, 0)
		m.tellPeerings(m.hosts...)
	}
	if r := m.recovery; op.LoseUnclaimed {
		r.unlisted = false
		m.setRecovery(r)
	}
	if m.uncounted == 0 {
		m.loseUnclaimed()
		o.Count = uint32(m.Counts().LostTasks)
	}
	return o
}

func (op *Reopen) amends(m *Machine) bool { return m.edition >= edition4 && op.fate(m) == EndPeerings }

func (m *Machine) stillAwaited() Outcome {
	return Refusal(WrongState, "%d of the hosts have yet to rejoin, such as %q; wait for them, state that they are off, or reopen with --leave-silent",
		m.uncounted, m.Uncounted()[0].Name)
}

// countUnknown comes before each change. The unknown tasks are counted from the reopening on, after which they only dwindle.
func (m *Machine) countUnknown(c feed.Change) {
	if c.Kind == feed.StoreReopened {
		m.counts.UnknownTasks = m.counts.LostTasks
	}
	if _, remaps := c.Mapping(); !remaps || m.counts.UnknownTasks == 0 {
		return
	}
	if t, status := m.feed.Table().Get(c.ID); status == table.Present && m.feed.Unclaimed(t) {
		m.counts.UnknownTasks--
	}
}

// loseUnclaimed acts once the store is open, and no host is awaited or may be unknown. It leaves the epochs as they are, so a host that nobody
// knew of keeps the tasks that nobody has restarted.
func (m *Machine) loseUnclaimed() {
	if !m.branched() || m.Closed() || m.uncounted > 0 || m.recovery.unlisted || m.counts.LostTasks == 0 {
		return
	}
	defer m.because(Why{Origin: m.why.Origin, Detail: "no host has claimed it since the store lost history"})()
	lose := func(t addr.Mapping) {
		if m.feed.Unclaimed(t) {
			m.counts.LostTasks--
			m.loseAt(t, t.Epoch)
		}
	}
	for _, h := range m.hosts {
		m.keepOwners(h, func() {
			for _, t := range m.Owned(h) {
				lose(t.Mapping)
			}
		})
	}
	var rest []addr.Mapping
	for t := range m.feed.Table().From(1) {
		if t.Locator == 0 {
			rest = append(rest, t)
		}
	}
	for _, t := range rest {
		lose(t)
	}
}

// Outrun is the leader's finding that a host which was to rejoin has been on a later timeline than this one.
type Outrun struct{ Seen addr.Revision }

func (*Outrun) opcode() opcode   { return opOutrun }
func (*Outrun) check() error     { return nil }
func (op *Outrun) code(c *codec) { number(c, &op.Seen) }

func (op *Outrun) apply(m *Machine, _ request) Outcome {
	if op.Seen > MaxTimeline-census.Margin-1 {
		return outdated
	}
	r := m.recovery.afresh(Rewound)
	r.ahead = op.Seen
	m.setRecovery(r)
	return Outcome{Status: Committed}
}
