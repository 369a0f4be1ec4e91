package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/names"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// The lost history may have gone further than anyone in reach remembers, so each counter leaps past the
// highest that is known. Revisions also follow the census's base, which is the time in microseconds, epochs
// follow revisions, and identifiers the clock, so all rise even if nobody remembers anything.
const (
	revisionLeap = 1 << 28
	idLeap       = 1 << 24
	epochLeap    = 1 << 10
	// An identifier every 16 µs is more than a store issues for long, and leaves half of them for 70 years.
	idEvery = 16
	// If the clock is behind the identifiers, they leap by up to idScatter more. That is a 256th of them.
	idScatter = 1 << 40
)

// Reconcile makes the state whole again from the staged findings. Every task gets one new version, where
// its host says that it runs, and is lost if none does. Open moves and drains are dropped.
type Reconcile struct {
	Base   uint64
	Pieces int
}

func (*Reconcile) opcode() opcode { return opReconcile }
func (*Reconcile) check() error   { return nil }

func (op *Reconcile) code(c *codec) {
	number(c, &op.Base)
	number(c, &op.Pieces)
}

func (op *Reconcile) current(m *Machine) bool {
	return m.recovery.base != 0 && op.Base == m.recovery.base && op.Pieces == len(m.recovery.staged)
}

func (op *Reconcile) apply(m *Machine, _ request) Outcome { return m.remake(op) }

func (*Reconcile) remake(im *image, logSize int) (*Machine, error) { return im.reconcile(logSize) }

// reconcile uses the image up.
func (im *image) reconcile(logSize int) (*Machine, error) {
	r, size := im.recovery, 0
	for _, piece := range r.staged {
		size += len(piece)
	}
	encoded := make([]byte, 0, size)
	for _, piece := range r.staged {
		encoded = append(encoded, piece...)
	}
	findings, err := census.ParseFindings(encoded)
	if err != nil {
		return nil, err
	}
	named, err := im.latestNames(findings)
	if err != nil {
		return nil, err
	}
	// A backup with no id is older than the cordons that routers keep. Hosts hear of no cordon, so they cannot show that a
	// router has missed one.
	routerKnows := findings.Router != nil && findings.Router.Revision >= findings.Revision && im.feed.Store() != 0 &&
		(findings.Current || findings.Clock == 0)
	reconciler, err := newReconciler(im, findings)
	if err != nil {
		return nil, err
	}
	m, err := reconciler.image(im, named).rebuild(logSize)
	if err == nil && m.edition >= edition2 {
		reconciler.keepCordons(m, routerKnows)
		m.feed.SetStore(findings.Store)
		noteOccupants(m)
		m.unspread.after, m.unspread.last = 0, 0 // every router has answered or been given up, and starts again from these names
	}
	return m, err
}

// noteOccupants tells a feed that no registrations led to who its hosts are.
func noteOccupants(m *Machine) {
	for at, h := range m.byLocator {
		t := feed.Occupant{Host: uint32(h.ID)}
		if h.Uncounted == 0 {
			t.Incarnation = addr.Revision(h.Incarnation)
		}
		m.feed.SetOccupant(at, t)
	}
}

// keepCordons cordons the hosts that a router saw cordoned. Unless it is sure to have seen all, any empty
// host may have been drained.
func (r *reconciler) keepCordons(m *Machine, sure bool) {
	f := r.findings
	cordoned := func(h *Host) (found bool) {
		if f.Router != nil {
			_, found = slices.BinarySearch(f.Router.Cordoned, h.Locator)
		}
		return found
	}
	for _, h := range m.hosts {
		// If the router has got further, the backup's reasons may have been lifted for others.
		if cordoned(h) && (!h.Off && !h.Cordoned || h.Cordoned && f.Router.Revision > r.committed) {
			m.cordon("", []*Host{h}, CordonEntry{Reason: RestoredReason})
		}
	}
	perhapsCordoned := func(h *Host) bool { return (h.Off || !sure) && h.takesWork() || cordoned(h) }
	for _, name := range r.newcomers {
		if h := m.byName[name]; perhapsCordoned(h) { // or else the rack's cordon had been lifted, at least from this host
			m.joined(h)
		}
	}
	m.cordonAfterCensus(f.Rules, perhapsCordoned, cordoned, r.formerRacks)
	for _, h := range m.hosts {
		// Merely being off is not passed on, or the next census would take it for a sign of a drained rack.
		if merelyOff := h.Off && !cordoned(h) && slices.Equal(h.CordonReasons(), []string{RestoredReason}); merelyOff {
			m.feed.ForgetCordon(uint32(h.ID))
		} else if h.Cordoned {
			m.feed.NoteCordon(uint32(h.ID), h.Locator)
		}
	}
}

type reconciler struct {
	old      image
	findings *census.Findings
	// latest is the furthest that the lost history can be seen: a router's view, or else the machine's own, as far as that committed.
	latest *census.Router
	// earlier has what earlier censuses left open, and this one does too.
	earlier *census.Router
	// own is the machine's view with the entries that may not have. They decide only about tasks that no host runs.
	own       *census.Router
	committed addr.Revision
	// lastSure is the last identifier that is known to have been issued. The lost history may have given later ones to other tasks.
	lastSure addr.ID
	// dead is the mapping of every identifier that is skipped or deleted, and holds the new counters.
	dead addr.Mapping
	live map[addr.Locator]*census.Host
	held map[addr.Locator]bool // those that stay uncounted
	// span is what this census may not have seen.
	span feed.Span
	// formerRacks are where the backup has the uncounted hosts that have registered since.
	formerRacks map[string][]HostID
	// newcomers are the names of the hosts that the backup does not have in their racks.
	newcomers []string
}

func newReconciler(m *image, f *census.Findings) (*reconciler, error) {
	own := census.RouterOf(m.feed)
	sure := own
	if account := m.recovery.sure.account; account != "" {
		var err error
		if _, sure, err = census.Parse([]byte(account)); sure == nil {
			return nil, fmt.Errorf("the state before the vouch is unreadable: %w", err)
		}
	}
	f.Merge(own.Highest)
	// Two restores of one backup must not leap to one place, or each would take the other's hosts for ones that it gave up.
	version := max(addr.Revision(m.recovery.base), f.Revision+revisionLeap+addr.Revision(f.Clock%revisionLeap))
	byClock := uint32(min(max(version/1e6, epochZero)-epochZero, 1<<31))
	latest := cmp.Or(f.Router, sure)
	earlier := latest
	if f.Clock == 0 {
		earlier = &census.Router{Highest: latest.Highest}
	}
	return &reconciler{old: *m, findings: f, latest: latest, earlier: earlier, own: own, lastSure: sure.ID, committed: m.recovery.committed(m.feed), dead: addr.Mapping{
		ID:      lastSkipped(m, f, version),
		Version: version,
		Epoch:   max(max(f.Epoch, m.recovery.leastEpoch)+epochLeap, byClock),
	}}, nil
}

// lastSkipped returns the identifier after which the store goes on. It never passes a clock that may be right, since a
// later census may have nothing else to go by. If the clock is surely wrong, only chance can keep two restores apart.
func lastSkipped(m *image, f *census.Findings, version addr.Revision) addr.ID {
	leapt := f.ID + idLeap
	switch {
	case m.edition < edition2:
		return leapt
	case f.Clock == 0:
		const slack = 24 * 3600e6
		if leapt = max(leapt, idAt(uint64(version))); m.recovery.base+slack >= uint64(max(f.Revision, epochZero*1e6)) {
			return leapt
		}
	case idAt(f.Clock) > f.ID:
		return idAt(f.Clock)
	}
	if leapt < wire.MaxShortID/4*3 {
		leapt += addr.ID(f.Luck % idScatter)
	}
	return leapt
}

// idAt returns the identifier that stands for a time in microseconds.
func idAt(clock uint64) addr.ID {
	return min(addr.ID(max(clock, epochZero*1e6)-epochZero*1e6)/idEvery, wire.MaxShortID/2)
}

func (r *reconciler) image(im *image, named *names.Index) *image {
	im.recent, im.moves, im.recovery = nil, nil, recovery{leastEpoch: r.dead.Epoch}
	im.drains = slices.DeleteFunc(im.drains, func(d Drain) bool { return !d.Ended })
	im.doubtOutcomes(r.old.recovery.sure)
	r.span = feed.Span{After: r.latest.Revision, Before: r.dead.Version, Reach: r.reach()}
	r.chooseHosts()
	r.keepUncounted()
	tasks := r.table(im)
	routers := slices.DeleteFunc(slices.Clone(r.latest.Routers), func(l addr.Locator) bool { return r.live[l] != nil })
	if r.findings.Unclaimed { // an empty one would follow whichever store called it, and this store's own will register
		routers = nil
	}
	im.feed = feed.Assemble(r.dead.Version, tasks, namesOf(tasks, named), slices.Sorted(maps.Keys(r.live)), routers)
	unsettled := r.findUnsettled(im)
	if !r.findings.Conclusive {
		decided := slices.Concat(r.findings.Silent, slices.Collect(maps.Keys(r.findings.Hosts)), slices.Collect(maps.Keys(r.findings.Uncounted)))
		slices.Sort(decided)
		r.span.Decided = slices.Compact(decided)
		blind := r.earlier.Blind.Widen(r.span)
		blind.Current, blind.Unsettled = r.findings.Current, unsettled.targets(tasks)
		im.feed.SetBlindSpot(blind)
	}
	r.hosts(im)
	return im
}

// findUnsettled lists the copies whose fate only a silent host knows, and holds back the hosts that have them.
func (r *reconciler) findUnsettled(im *image) (all unsettledMoves) {
	r.held = make(map[addr.Locator]bool)
	for _, at := range slices.Sorted(maps.Keys(r.live)) {
		silent := r.findings.Uncounted[at] != nil
		if r.held[at] = silent; len(r.findings.Uncounted) == 0 {
			continue
		}
		for c := range r.live[at].All() {
			if c.Move == 0 || !silent && c.Stage != census.Arriving {
				continue
			}
			if t, _ := im.feed.Table().Get(c.ID); r.findings.Uncounted[t.Locator] != nil {
				all, r.held[at] = append(all, unsettled{c.ID, c.Move, at}), true
			}
		}
	}
	for i, s := range im.sections {
		if _, ok := s.(*unsettledMoves); ok {
			im.sections[i] = &all
		}
	}
	return all
}

// chooseHosts leaves out the incarnations that are known to have been given up.
func (r *reconciler) chooseHosts() {
	r.live = make(map[addr.Locator]*census.Host)
	named := make(map[string]addr.Locator)
	var losers []addr.Locator
	for _, at := range slices.Sorted(maps.Keys(r.findings.Hosts)) {
		h := r.findings.Hosts[at]
		_, listed := slices.BinarySearch(r.latest.Hosts, at)
		if !listed && h.Incarnation <= uint64(r.latest.Revision) && !r.latest.Blind.Hides(at, h.Incarnation) || at == 0 || !wellNamed(h) {
			continue
		}
		if rival, taken := named[h.Name]; taken {
			if r.keepsName(rival, at) {
				losers = append(losers, at)
				continue
			}
			losers = append(losers, rival)
			delete(r.live, rival)
		}
		r.live[at], named[h.Name] = h, at
	}
	r.keepNamesakes(losers, named)
}

// keepUncounted adds the silent hosts as the backup knew them, with the tasks that a router had there. One that it
// did not know is named by its locator.
func (r *reconciler) keepUncounted() {
	taken := make(map[string]bool, len(r.live))
	for _, h := range r.live {
		taken[h.Name] = true
	}
	r.formerRacks = make(map[string][]HostID)
	byLocator, byID := make(map[addr.Locator]*Host), make(map[HostID]*Host)
	for i := range r.old.hosts {
		h := &r.old.hosts[i]
		if byID[h.ID] = h; !h.Off {
			byLocator[h.Locator] = h
		}
	}
	for _, at := range slices.Sorted(maps.Keys(r.findings.Uncounted)) {
		h, occupant := r.findings.Uncounted[at], r.latest.Occupant(at)
		h.Name, h.Incarnation = at.String(), 1
		// Unless it is the backup's incarnation, another machine may have taken the address, or this one another rack.
		old := byLocator[at]
		same := old != nil && (old.Incarnation == uint64(occupant.Incarnation) || occupant.Incarnation == 0 &&
			(len(h.Copies) == 0 || slices.ContainsFunc(h.Copies, func(c census.Copy) bool { return c.Version <= r.committed })))
		if r.latest.Revision >= r.committed+revisionLeap { // another census may have given the backup's numbers to other hosts
			occupant.Host = 0
		}
		if !same || occupant.Host != 0 && old.ID != HostID(occupant.Host) {
			old, same = byID[HostID(occupant.Host)], false
		}
		if old != nil && !taken[old.Name] {
			if h.Name, h.Kinds = old.Name, old.Kinds; same {
				h.Rack, h.Incarnation = old.Rack, old.Incarnation
			} else {
				r.formerRacks[old.Rack] = append(r.formerRacks[old.Rack], old.ID)
			}
		}
		for i, c := range h.Copies {
			h.Copies[i].Kind = r.kindOf(c.ID)
		}
		if !taken[h.Name] {
			r.live[at], taken[h.Name] = h, true
		}
	}
}

func (r *reconciler) kindOf(id addr.ID) string {
	if _, status := r.old.feed.Table().Get(id); status == table.Present && (id <= r.lastSure || r.findings.Rules < census.SureKinds) {
		return r.old.kinds.of(id).kind
	}
	return UnknownKind
}

// wellNamed is what edition 1 asked of a registration. It decides the outcome of stored entries, and hosts
// that passed it still run, so it must not follow RegisterHost.check.
func wellNamed(h *census.Host) bool {
	fits := func(s string, least, most int) bool {
		return len(s) >= least && len(s) <= most && !strings.ContainsFunc(s, func(r rune) bool { return r == utf8.RuneError || !unicode.IsPrint(r) })
	}
	return fits(h.Name, 1, MaxName) && fits(h.Rack, 0, MaxName) && fits(h.Member, 0, MaxName) && len(h.Kinds) <= MaxKinds &&
		!slices.ContainsFunc(h.Kinds, func(kind string) bool { return !fits(kind, 1, wire.MaxKind) })
}

// outlived reports whether a copy's host had yet to hear that it was deleted or lost.
func (r *reconciler) outlived(c census.Claim) bool {
	t, status := r.old.feed.Table().Get(c.ID)
	deleted := status == table.Deleted && !r.old.feed.Table().Missing(c.ID)
	return r.latest.Deleted(c.ID) || (deleted || t.Epoch > c.Epoch) && t.Version <= r.committed
}

// listed returns the tasks that exist, whether or not a host runs them.
func (r *reconciler) listed() []census.Run {
	runs := slices.Clone(r.latest.Tasks)
	for _, run := range r.own.Tasks {
		if run.Last > r.latest.ID && r.own.Revision > r.latest.Revision {
			runs = append(runs, census.Run{First: max(run.First, r.latest.ID+1), Last: run.Last})
		}
	}
	return runs
}

// deletedSince reports whether an entry that no router has deleted a task.
func (r *reconciler) deletedSince(id addr.ID) bool {
	return r.own.Revision > r.latest.Revision && r.own.Deleted(id)
}

// table returns the new mappings, and sets their kinds.
func (r *reconciler) table(im *image) *table.Table {
	im.kinds = kindIndex{}
	defer func() { im.kinds.pruned = len(im.kinds.runs) }()
	var missing []census.Run
	if !r.findings.Conclusive {
		missing = r.earlier.Unseen()
	}
	return table.Build(func(yield func(addr.Mapping) bool) { // Build takes them all
		add := func(id addr.ID, at addr.Locator, epoch uint32, kind string) {
			if n := len(im.kinds.runs); n == 0 || im.kinds.runs[n-1].kind != kind {
				im.kinds.runs = append(im.kinds.runs, kindRun{id, class{kind: kind}})
			}
			yield(addr.Mapping{ID: id, Locator: at, Version: r.dead.Version, Epoch: epoch})
		}
		listed, next := r.listed(), addr.ID(0)
		loseBelow := func(end addr.ID) {
			for ; len(listed) > 0; listed = listed[1:] {
				for next = max(next, listed[0].First); next <= listed[0].Last && next < end; next++ {
					if kind := r.kindOf(next); !r.deletedSince(next) && (!pinnedKind(kind) || im.edition < edition2) {
						add(next, 0, r.lostEpoch(next), kind)
					}
				}
				if next <= listed[0].Last {
					return
				}
			}
		}
		for c := range census.Owners(r.claimants()) {
			if !r.outlived(c) { // so it is listed, or was created after the latest view
				loseBelow(c.ID)
				add(c.ID, c.At, c.Epoch, c.Kind)
				next = c.ID + 1
			}
		}
		loseBelow(r.dead.ID)
	}, r.dead, im.edition >= edition2, missing)
}

// lostEpoch returns the epoch of a task that no host in the findings runs. See mislay.
func (r *reconciler) lostEpoch(id addr.ID) uint32 {
	if r.findings.Conclusive {
		return r.dead.Epoch
	}
	epoch := r.latest.EpochOf(id)
	was, _ := r.old.feed.Table().Get(id)
	if _, givenUp := slices.BinarySearch(r.findings.Silent, was.Locator); givenUp && was.Epoch == epoch && r.findings.Current {
		return epoch + 1 // as in loseUnseen
	}
	return epoch
}

// hosts switches every host off, and then takes back those that answered.
func (r *reconciler) hosts(im *image) {
	places, haunted := make(map[string]int), make(map[addr.Locator]bool)
	for i, old := range im.hosts {
		im.hosts[i] = Host{ID: old.ID, RetiredAt: old.RetiredAt, Name: old.Name, Rack: old.Rack, Kinds: old.Kinds, Locator: old.Locator,
			Incarnation: old.Incarnation, Cordoned: old.Cordoned, Cordons: old.Cordons, Retired: old.Retired, Off: true,
			Clones: old.Clones, machine: old.machine, owned: r.ownerships(&old, im)}
		places[old.Name] = i
	}
	named := func(name string) *Host {
		if _, known := places[name]; !known {
			places[name], im.hosts = len(im.hosts), append(im.hosts, Host{Name: name, Off: true})
		}
		return &im.hosts[places[name]]
	}
	for _, at := range slices.Sorted(maps.Keys(r.live)) {
		found := r.live[at]
		h := named(found.Name)
		if h.Incarnation != found.Incarnation { // another machine may have been given the name since
			h.machine = ""
		}
		if h.Rack != found.Rack && r.findings.Rules >= census.NewcomersJoin {
			r.newcomers = append(r.newcomers, h.Name)
		}
		h.Rack, h.Kinds, h.Locator, h.Incarnation = found.Rack, slices.Compact(slices.Sorted(slices.Values(found.Kinds))), at, found.Incarnation
		h.Off, h.Retired, h.RetiredAt, h.Acked = false, false, 0, r.old.recovery.base
		if im.edition >= edition2 {
			h.owned = withPrograms(h.owned, h.Locator, found, im.feed.Table())
		}
		if r.held[at] {
			h.Uncounted, h.Unreachable = r.dead.Version, r.findings.Uncounted[at] != nil
			continue
		}
		give := func(op wire.Op, t addr.Mapping) {
			h.orders = append(h.orders, order{last: h.LastOrder() + 1, count: 1, op: op, task: t})
		}
		for c := range found.All() {
			if t, _ := im.feed.Table().Get(c.ID); t.Locator != at {
				give(wire.OpDrop, t)
			}
		}
		give(wire.OpRebase, addr.Mapping{Version: r.dead.Version})
	}

	if r.findings.Unclaimed { // those that were this store's will ask it
		return
	}
	// Whatever runs at the other locators is fenced, whichever incarnation the lost history gave it, unless nobody has
	// decided against one that a census may have missed.
	blind := im.feed.BlindSpot()
	haunt := func(h *Host) {
		if h.Off && r.live[h.Locator] == nil && !haunted[h.Locator] {
			h.Fenced, haunted[h.Locator] = FencedIncarnation{h.Locator, uint64(r.dead.Version) - 1}, true
			if seen, hides := blind.SeenThrough(h.Locator); hides { // but a registration there was the end of those before it
				h.Fenced.Incarnation = max(seen, min(h.Incarnation, uint64(r.latest.Revision)))
			}
		}
	}
	for i := range im.hosts {
		haunt(&im.hosts[i])
	}
	var cordoned []addr.Locator // of which the backup may lack some, whose records then keep the cordon for them
	if r.findings.Router != nil {
		cordoned = r.findings.Router.Cordoned
	}
	for _, at := range slices.Concat(r.findings.Silent, slices.Sorted(maps.Keys(r.findings.Hosts)), cordoned) {
		if _, taken := places[at.String()]; !taken && r.live[at] == nil && !haunted[at] {
			h := named(at.String())
			h.Locator = at
			haunt(h)
		}
	}
}
