package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/internal/census"
	"perch.example/perch/internal/feed"
	"perch.example/perch/internal/table"
	"perch.example/perch/internal/wire"
)

// The lost history may have gone further than anyone in reach remembers, so each counter leaps past the
// highest that is known. Revisions also follow the census's base, which is the time in microseconds, and
// epochs follow revisions, so both rise even if nobody remembers anything.
const (
	revisionLeap = 1 << 28
	// IDLeap identifiers take about 1 MiB of each table.
	IDLeap    = 1 << 24
	epochLeap = 1 << 10
	epochZero = 1_700_000_000 // the second at which epochs would have reached 0
)

// UnknownKind is the kind of a task that a router remembers and no host runs.
const UnknownKind = "unknown"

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

func (op *Reconcile) apply(m *Machine, _ request) Outcome {
	r := m.recovery
	if r.base == 0 || op.Base != r.base || op.Pieces != len(r.staged) {
		return outdated
	}
	findings, err := census.ParseFindings([]byte(strings.Join(r.staged, "")))
	if err != nil {
		return Refusal(WrongState, "%v", err)
	}
	whole, err := newReconciler(m, findings).image().rebuild(m.logSize)
	if err != nil {
		return Refusal(WrongState, "%v", err)
	}
	*m = *whole
	return Outcome{Status: Committed}
}

type reconciler struct {
	old      *Machine
	findings *census.Findings
	// latest is the furthest that the lost history can be seen: a router's view, or else the machine's own.
	latest *census.Router
	// dead is the mapping of every identifier that is skipped or deleted, and holds the new counters.
	dead addr.Mapping
	live map[addr.Locator]*census.Host
}

func newReconciler(m *Machine, f *census.Findings) *reconciler {
	own := census.RouterOf(m.feed)
	f.Merge(own.Highest)
	version := max(addr.Revision(m.recovery.base), f.Revision+revisionLeap)
	byClock := uint32(min(max(version/1e6, epochZero)-epochZero, 1<<31))
	return &reconciler{old: m, findings: f, latest: cmp.Or(f.Router, own), dead: addr.Mapping{
		ID:      f.ID + IDLeap,
		Version: version,
		Epoch:   max(max(f.Epoch, m.recovery.leastEpoch)+epochLeap, byClock),
	}}
}

func (r *reconciler) image() *image {
	im := r.old.freeze()
	im.recent, im.moves, im.recovery = nil, nil, recovery{leastEpoch: r.dead.Epoch}
	im.drains = slices.DeleteFunc(im.drains, func(d Drain) bool { return !d.Ended })
	r.chooseHosts()
	tasks := r.tasks(im, r.chooseOwners())
	routers := slices.DeleteFunc(slices.Clone(r.latest.Routers), func(l addr.Locator) bool { return r.live[l] != nil })
	im.feed = feed.Assemble(r.dead.Version, table.Build(tasks, r.dead), slices.Sorted(maps.Keys(r.live)), routers)
	r.hosts(im)
	return im
}

// chooseHosts leaves out the incarnations that are known to have been given up.
func (r *reconciler) chooseHosts() {
	r.live = make(map[addr.Locator]*census.Host)
	named := make(map[string]addr.Locator)
	for _, at := range slices.Sorted(maps.Keys(r.findings.Hosts)) {
		h := r.findings.Hosts[at]
		_, listed := slices.BinarySearch(r.latest.Hosts, at)
		rival := r.live[named[h.Name]]
		if !listed && h.Incarnation <= uint64(r.latest.Revision) || rival != nil && rival.Incarnation > h.Incarnation ||
			(&RegisterHost{Name: h.Name, Rack: h.Rack, Locator: at, Kinds: h.Kinds}).check() != nil {
			continue
		}
		delete(r.live, named[h.Name])
		r.live[at], named[h.Name] = h, at
	}
}

func (r *reconciler) deleted(id addr.ID) bool { return id <= r.latest.ID && !r.latest.Has(id) }

// chooseOwners leaves out the copies whose hosts had yet to hear that they were deleted or lost.
func (r *reconciler) chooseOwners() []census.Claim {
	return slices.DeleteFunc(census.Owners(r.live), func(c census.Claim) bool {
		t, status := r.old.feed.Table().Get(c.ID)
		return r.deleted(c.ID) || status == table.Deleted || t.Epoch > c.Epoch
	})
}

// tasks returns the new mappings in order, and sets their kinds.
func (r *reconciler) tasks(im *image, owners []census.Claim) []addr.Mapping {
	tasks := make([]addr.Mapping, 0, len(owners))
	im.kinds = kindIndex{}
	add := func(id addr.ID) {
		t, kind := addr.Mapping{ID: id, Version: r.dead.Version, Epoch: r.dead.Epoch}, UnknownKind
		if len(owners) > 0 && owners[0].ID == id {
			t.Locator, t.Epoch, kind = owners[0].At, owners[0].Epoch, owners[0].Kind
			owners = owners[1:]
		} else if _, status := r.old.feed.Table().Get(id); status == table.Present {
			kind = r.old.Kind(id)
		}
		if n := len(im.kinds.runs); n == 0 || im.kinds.runs[n-1].kind != kind {
			im.kinds.runs = append(im.kinds.runs, kindRun{id, kind})
		}
		tasks = append(tasks, t)
	}
	for _, run := range r.latest.Tasks {
		for id := run.First; id <= run.Last; id++ {
			add(id)
		}
	}
	for len(owners) > 0 { // created after the latest view, since chooseOwners left out those that it shows deleted
		add(owners[0].ID)
	}
	im.kinds.pruned = len(im.kinds.runs)
	return tasks
}

// hosts switches every host off, and then takes back those that answered.
func (r *reconciler) hosts(im *image) {
	places, haunted := make(map[string]int), make(map[addr.Locator]bool)
	for i, old := range im.hosts {
		im.hosts[i] = Host{Name: old.Name, Rack: old.Rack, Kinds: old.Kinds, Locator: old.Locator,
			Incarnation: old.Incarnation, Cordoned: old.Cordoned, Retired: old.Retired, Off: true}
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
		h.Rack, h.Kinds, h.Locator, h.Incarnation = found.Rack, slices.Compact(slices.Sorted(slices.Values(found.Kinds))), at, found.Incarnation
		h.Off, h.Retired, h.Acked = false, false, r.old.recovery.base
		give := func(op wire.Op, t addr.Mapping) {
			h.orders = append(h.orders, order{last: h.LastOrder() + 1, count: 1, op: op, task: t})
		}
		for _, c := range found.Copies {
			if t, _ := im.feed.Table().Get(c.ID); t.Locator != at {
				give(wire.OpDrop, t)
			}
		}
		give(wire.OpRebase, addr.Mapping{Version: r.dead.Version})
	}

	// Whatever runs at the other locators is fenced, whichever incarnation the lost history gave it.
	haunt := func(h *Host) {
		if h.Off && r.live[h.Locator] == nil && !haunted[h.Locator] {
			h.Ghost, haunted[h.Locator] = Ghost{h.Locator, uint64(r.dead.Version) - 1}, true
		}
	}
	for i := range im.hosts {
		haunt(&im.hosts[i])
	}
	for _, at := range slices.Concat(r.findings.Silent, slices.Sorted(maps.Keys(r.findings.Hosts))) {
		if _, taken := places[at.String()]; !taken && r.live[at] == nil && !haunted[at] {
			h := named(at.String())
			h.Locator = at
			haunt(h)
		}
	}
}
