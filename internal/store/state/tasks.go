package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// A Group is some new tasks that are alike.
type Group struct {
	Kind, Args  string
	Count       uint32
	Host, Rack  string // optional
	Owner       uint64 // optional, for one task on a named host; see Machine.Owned
	Name        string // optional, for one task; it includes the tenant
	Tenant      addr.Tenant
	SpreadGroup string // optional; it does not include the tenant
}

// Create creates every task of every group, or none.
type Create struct{ Groups []Group }

func (*Create) opcode() opcode { return opCreate }

func (op *Create) code(c *codec) {
	list(c, &op.Groups, func(c *codec, g *Group) {
		text(c, &g.Kind)
		text(c, &g.Args)
		number(c, &g.Count)
		text(c, &g.Host)
		text(c, &g.Rack)
	})
	added(c, edition2, func() {
		for i := range op.Groups {
			number(c, &op.Groups[i].Owner)
			text(c, &op.Groups[i].Name)
		}
	})
	added(c, edition3, func() {
		for i := range op.Groups {
			codeTenant(c, &op.Groups[i].Tenant)
		}
	})
	added(c, edition5, func() {
		for i := range op.Groups {
			text(c, &op.Groups[i].SpreadGroup)
		}
	})
}

func (op *Create) check() error {
	for _, g := range op.Groups {
		if g.Owner != 0 && (g.Count != 1 || g.Host == "" || len(op.Groups) > 1) {
			return errors.New("a request that names an owner must create one task, on a named host")
		}
		if err := cmp.Or(checkText("a kind", g.Kind, wire.MaxKind), checkArgs(g.Args), checkBulk(int(g.Count)), g.checkPinned(len(op.Groups)),
			checkOptional("a host name", g.Host), checkOptional("a rack", g.Rack), g.Tenant.Check(), addr.CheckSpreadGroup(g.SpreadGroup)); err != nil {
			return err
		}
	}
	return cmp.Or(checkBulk(op.tasks()), op.checkNames())
}

func checkBulk(n int) error {
	if n < 1 || n > MaxBulk {
		return fmt.Errorf("one request takes 1 to %d tasks, not %d", MaxBulk, n)
	}
	return nil
}

func (op *Create) tasks() (n int) {
	for _, g := range op.Groups {
		n += int(g.Count)
	}
	return n
}

func (op *Create) apply(m *Machine, _ request) Outcome {
	if c := m.Counts(); m.edition >= edition2 && c.Tasks+op.tasks() > maxTasks(c.Hosts) {
		return Refusal(Overloaded, "there are %d tasks, and the limit for %d hosts is %d", c.Tasks, c.Hosts, maxTasks(c.Hosts))
	}
	if refusal, ok := m.mayNoteTenants(op.tenants()...); !ok {
		return refusal
	}
	if refusal, ok := op.namesFree(m); !ok {
		return refusal
	}
	if refusal, ok := m.mayJoin(op.joining()); !ok {
		return refusal
	}
	if refusal, ok := m.mayReadCrowds(op); !ok {
		return refusal
	}
	for _, g := range op.Groups {
		if h, refusal := g.place(m); h == nil {
			return refusal
		} else if g.Owner != 0 && len(h.owned) >= MaxOwned && len(m.ownerships(h)) >= MaxOwned {
			return Refusal(Overloaded, "host %q already has %d tasks with an owner", h.Name, MaxOwned)
		}
	}
	o := Outcome{Status: Committed}
	for batch := range op.batches() {
		o.Count += uint32(countOf(batch))
		g := batch[0]
		if g.isKeptApart() {
			m.createApart(batch, &o)
			continue
		}
		var shares []Placement
		if g.Host != "" {
			shares = []Placement{m.byName[g.Host].placement(int(g.Count))}
		} else {
			shares = m.pool(g.Kind, g.Rack).spread(int(g.Count))
		}
		for _, share := range shares {
			o.Task = cmp.Or(o.Task, m.create(m.Host(share.Host), g, share.Count))
		}
		o.Placements = append(o.Placements, shares...)
	}
	m.pruneKinds()
	return o
}

func (g Group) place(m *Machine) (*Host, Outcome) {
	if pinnedKind(g.Kind) {
		return m.placePinned(g)
	}
	return m.place(g.Host, wish{kind: g.Kind, rack: g.Rack})
}

// create puts n new tasks on h, and returns the first.
func (m *Machine) create(h *Host, g Group, n uint32) addr.Mapping {
	first := m.commit(feed.Change{Kind: feed.TaskCreated, ID: m.feed.Table().Last() + 1, Locator: h.Locator, Epoch: 1, Name: g.Name})
	for i := addr.ID(1); i < addr.ID(n); i++ {
		m.change(feed.TaskCreated, first.ID+i, h.Locator, 1)
	}
	m.setKind(first.ID, class{g.Kind, g.Tenant})
	m.noteTenant(g.Tenant)
	for i := addr.ID(0); i < addr.ID(n) && g.SpreadGroup != ""; i++ {
		m.setSpreadGroup(first.ID+i, g.spreadName())
	}
	for i := addr.ID(0); i < addr.ID(n) && pinnedKind(g.Kind); i++ {
		h.pinned = append(h.pinned, first.ID+i)
	}
	m.arrive(h, first.ID, int(n))
	if g.Owner != 0 {
		m.own(h, first, g.Owner)
	}
	m.order(h, order{op: wire.OpStart, count: n, task: first, kind: g.Kind, tenant: g.Tenant, args: g.Args})
	return first
}

// A Ref names a task at a version. Version zero matches any.
type Ref struct {
	ID      addr.ID
	Version addr.Revision
}

func codeRef(c *codec, r *Ref) {
	number(c, &r.ID)
	number(c, &r.Version)
}

// existing returns a task that exists and is at the expected version. For any other it returns a refusal.
func (m *Machine) existing(r Ref) (t addr.Mapping, refusal Outcome, ok bool) {
	t, status := m.feed.Table().Get(r.ID)
	switch {
	case m.branched() && m.feed.Table().Missing(r.ID):
		refusal = Refusal(WrongState, "task %v is unknown: no host has claimed it since the store was restored", r.ID)
	case status == table.Unissued || m.feed.Table().Missing(r.ID):
		refusal = Refusal(NotFound, "there is no task %v", r.ID)
	case status == table.Deleted:
		refusal = Refusal(NotFound, "task %v was deleted", r.ID)
	case r.Version != 0 && r.Version != t.Version:
		refusal = Refusal(VersionMismatch, "task %v is at version %d, not %d", r.ID, t.Version, r.Version)
	default:
		ok = true
	}
	return t, refusal, ok
}

// still returns a task that exists, is at the expected version and has no open move. For any other
// it returns a refusal.
func (m *Machine) still(r Ref) (t addr.Mapping, refusal Outcome, ok bool) {
	t, refusal, exists := m.existing(r)
	switch mv, moving := m.feed.Move(r.ID); {
	case !exists:
	case moving:
		refusal = Refusal(Moving, "task %v has move %d open", r.ID, mv.ID)
	case t.Locator != 0 && m.byLocator[t.Locator].Uncounted != 0:
		refusal = uncounted(m.byLocator[t.Locator])
	default:
		ok = true
	}
	return t, refusal, ok
}

// Delete deletes every task that it names, or none.
type Delete struct{ Tasks []Ref }

func (*Delete) opcode() opcode   { return opDelete }
func (op *Delete) code(c *codec) { list(c, &op.Tasks, codeRef) }
func (op *Delete) tasks() int    { return len(op.Tasks) }
func (op *Delete) check() error  { return checkBulk(len(op.Tasks)) }

func (op *Delete) apply(m *Machine, _ request) Outcome {
	ids := make([]addr.ID, len(op.Tasks))
	for i, r := range op.Tasks {
		if _, refusal, ok := m.stillOrUnknown(r); !ok {
			return refusal
		}
		ids[i] = r.ID
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	for _, id := range ids {
		m.adopt(id)
		t, _ := m.feed.Table().Get(id)
		deleted := m.deleteTask(t)
		if t.Locator == 0 {
			m.discardCheckpoint(deleted)
			m.counts.LostTasks--
			continue
		}
		h := m.byLocator[t.Locator]
		m.stop(h, deleted)
		m.noteEmpty(h)
	}
	return Outcome{Status: Committed, Count: uint32(len(ids))}
}

// stop tells a host that a task which was on it is now mapped nowhere.
func (m *Machine) stop(h *Host, t addr.Mapping) {
	m.depart(h, t.ID)
	m.order(h, order{op: wire.OpStop, task: t})
}

// lose maps a task nowhere, under a new epoch, which fences any copy that is left.
func (m *Machine) lose(t addr.Mapping) addr.Mapping {
	if m.branched() { // but not a later life, which the lost history may have given it
		return m.loseAt(t, t.Epoch+1)
	}
	return m.loseAt(t, m.nextEpoch(t))
}

func (m *Machine) loseAt(t addr.Mapping, epoch uint32) addr.Mapping {
	if m.counts.LostTasks++; m.Closed() {
		return m.change(feed.TaskUnknown, t.ID, 0, epoch)
	}
	if m.effects != nil {
		m.losses++
	}
	return m.change(feed.TaskLost, t.ID, 0, epoch)
}

// Restart starts a lost task afresh.
type Restart struct {
	Task       Ref
	Host, Args string // optional
	// Kind is needed if the task's is UnknownKind, and must otherwise be empty or the task's own.
	Kind string
	// Tenant is as Kind, once the store knows of any. The default one is spelt out.
	Tenant string
	// FromCheckpoint resumes the checkpoint that a host keeps, which any other restart discards.
	FromCheckpoint bool
}

func (*Restart) opcode() opcode { return opRestart }

func (op *Restart) code(c *codec) {
	codeRef(c, &op.Task)
	text(c, &op.Host)
	text(c, &op.Args)
	added(c, edition2, func() { text(c, &op.Kind) })
	added(c, edition3, func() {
		flag(c, &op.FromCheckpoint)
		text(c, &op.Tenant)
	})
}

func (op *Restart) check() error {
	if op.FromCheckpoint && op.Args != "" {
		return errors.New("a restart from a checkpoint takes no arguments")
	}
	_, badTenant := addr.ParseTenant(addr.Tenant(op.Tenant).String())
	return cmp.Or(badTenant, checkOptional("a host name", op.Host), checkOptional("a kind", op.Kind), checkArgs(op.Args))
}

func (op *Restart) apply(m *Machine, _ request) Outcome {
	h, refusal := op.place(m)
	if h == nil {
		return refusal
	}
	return op.start(m, h)
}

// place returns where the task may restart, or nil and a refusal.
func (op *Restart) place(m *Machine) (*Host, Outcome) {
	t, refusal, ok := m.stillOrUnknown(op.Task)
	if !ok {
		return nil, refusal
	}
	if t.Locator != 0 {
		return nil, Refusal(WrongState, "task %v is not lost: it is on host %q", t.ID, m.byLocator[t.Locator].Name)
	}
	known := m.Kind(t.ID)
	if m.feed.Table().Missing(t.ID) {
		known = UnknownKind
	}
	kind := cmp.Or(op.Kind, known)
	if kind != known && known != UnknownKind {
		return nil, Refusal(WrongState, "task %v is of kind %q, not %q", t.ID, known, kind)
	}
	if pinnedKind(kind) {
		return nil, Refusal(WrongState, "task %v is of kind %q, which only its host creates; delete it instead", t.ID, kind)
	}
	if m.edition >= edition2 && kind == wire.ProgramKind && !strings.HasPrefix(op.Args, wire.ProgramToken) {
		return nil, Refusal(WrongState, "task %v is of kind %q, and only its program can bring it back, with Agent.ListenAgain; or else delete it", t.ID, kind)
	}
	if _, refusal, ok := op.tenantFor(m); !ok {
		return nil, refusal
	}
	if op.FromCheckpoint {
		return op.placeAtCheckpoint(m)
	}
	h, refusal := m.placeApart(m.crowdFor(t.ID, op.Host), op.Host, wish{kind: kind, returns: kind == wire.ProgramKind && m.edition >= edition4})
	if h == nil && kind == UnknownKind && m.edition >= edition2 {
		return nil, Refusal(WrongState, "the kind of task %v was lost in a restore; name one to restart it", t.ID)
	}
	return h, refusal
}

func (op *Restart) start(m *Machine, h *Host) Outcome {
	tenant, _, _ := op.tenantFor(m) // place has passed it
	m.adopt(op.Task.ID)
	t, _ := m.feed.Table().Get(op.Task.ID)
	kind := cmp.Or(op.Kind, m.Kind(t.ID))
	if c := (class{kind, tenant}); c != m.kinds.of(t.ID) {
		m.changeKinds(kindRun{t.ID, c})
	}
	t = m.change(feed.TaskRestarted, t.ID, h.Locator, max(t.Epoch, m.recovery.leastEpoch)) // see mislay
	m.counts.LostTasks--
	m.arrive(h, t.ID, 1)
	if m.edition >= edition2 && kind == wire.ProgramKind {
		m.own(h, t, wire.ListenerOwner)
	}
	if op.FromCheckpoint {
		m.revive(t)
	} else {
		m.discardCheckpoint(t)
		m.order(h, order{op: wire.OpStart, task: t, kind: kind, tenant: tenant, args: op.Args})
	}
	return Outcome{Status: Committed, Task: t, Kind: kind, Tenant: m.Tenant(t.ID), To: h.ID}
}

// Failed is a host's word that a task or a checkpoint of its own ended by itself or could not start.
type Failed struct {
	Host        HostID
	Incarnation uint64
	Task        addr.ID
	Epoch       uint32
}

func (*Failed) opcode() opcode { return opFailed }

func (op *Failed) code(c *codec) {
	number(c, &op.Host)
	number(c, &op.Incarnation)
	number(c, &op.Task)
	number(c, &op.Epoch)
}

func (*Failed) check() error { return nil }

// Applies reports whether the command would change anything. It would not while the task has an
// open move; the host keeps reporting the failure until the move has closed.
func (op *Failed) Applies(m *Machine) bool {
	h := m.current(op.Host, op.Incarnation)
	if keeper, k := m.checkpointOf(op.Task); h != nil && h == keeper {
		return k.epoch == op.Epoch
	}
	t, _, ok := m.still(Ref{ID: op.Task})
	return ok && h != nil && t.Locator == h.Locator && t.Epoch == op.Epoch
}

func (op *Failed) amends(m *Machine) bool { return m.edition >= edition4 && m.keepers[op.Task] != nil }

func (op *Failed) apply(m *Machine, _ request) Outcome {
	if !op.Applies(m) {
		return outdated
	}
	h := m.Host(op.Host)
	if m.keepers[op.Task] == h {
		if m.discardCheckpoint(m.mapping(op.Task)); m.amended {
			m.repeatLoss(op.Task, fmt.Sprintf("its checkpoint on host %q is gone", h.Name))
		}
		return Outcome{Status: Committed}
	}
	defer m.because(Why{Cause: TaskFailed, Detail: TaskFailed.explain(h, nil)})()
	t, _ := m.feed.Table().Get(op.Task)
	if m.dials(h, t) {
		m.stop(h, m.deleteTask(t))
	} else {
		m.keepOwners(h, func() { t = m.lose(t) })
		m.stop(h, t)
		m.lostOn(h, t)
	}
	m.noteEmpty(h)
	return Outcome{Status: Committed}
}
