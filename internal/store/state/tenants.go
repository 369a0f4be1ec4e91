package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/peering"
	"perch.example/perch/internal/wire"
)

// Every host is given every peering, by orders. So a host judges each packet alone, and any one of them can tell a
// restored store what its backup lacks. See journal/tenants.md.

// MaxTenants counts every name that was ever used: to forget one would free its number, which gateways may still serve.
const MaxTenants = 1 << 20

// tenancy is a section. Its slices only grow or are replaced, so snapshots share them.
type tenancy struct {
	names    []addr.Tenant // in order of first use
	peerings peering.Set
}

func freezeTenancy(m *Machine) section { return new(m.tenancy) }

func codeTenant(c *codec, t *addr.Tenant) { text(c, (*string)(t)) }

func (t *tenancy) code(c *codec) {
	if list(c, &t.names, codeTenant); c.in != nil {
		t.peerings = peering.Read(c.in)
	} else {
		c.out = t.peerings.Append(c.out)
	}
}

func (t *tenancy) install(m *Machine) error {
	for _, name := range t.names {
		if err := name.Check(); err != nil {
			return err
		}
		m.noteTenant(name)
	}
	m.setPeerings(t.peerings)
	return nil
}

// doubtPeerings lets the hosts' peerings win over changes that may never have committed.
func (m *Machine) doubtPeerings(committed addr.Revision) {
	if s := m.tenancy.peerings; s.Version > committed {
		m.setPeerings(peering.Set{Version: max(committed, 1), Pairs: s.Pairs})
	}
}

// Tenant returns that of a task that exists.
func (m *Machine) Tenant(id addr.ID) addr.Tenant { return m.kinds.of(id).tenant }

// TenantNamed returns the name of a tenant's number. After a restore it may be unknown, until a task or a request has it.
func (m *Machine) TenantNamed(number wire.Tenant) (name addr.Tenant, known bool) {
	name, known = m.tenants[number]
	return name, known || number == 0
}

// TenantText shows a tenant to people: by its name, or by its number if that is all that is known.
func (m *Machine) TenantText(number wire.Tenant) string {
	if name, known := m.TenantNamed(number); known {
		return name.String()
	}
	return fmt.Sprintf("#%08x", uint32(number))
}

// Peerings returns those that stand.
func (m *Machine) Peerings() peering.Set { return m.tenancy.peerings }

func (m *Machine) noteTenant(name addr.Tenant) {
	number := wire.TenantOf(name)
	if _, known := m.TenantNamed(number); !known {
		m.tenants[number], m.tenancy.names = name, append(m.tenancy.names, name)
		m.sum += hash(m, 0, &name, codeTenant)
	}
}

// mayNoteTenants refuses tenants that packets could not tell from each other, or from a known one.
func (m *Machine) mayNoteTenants(names ...addr.Tenant) (refusal Outcome, ok bool) {
	fresh := make(map[wire.Tenant]addr.Tenant)
	for _, name := range names {
		number := wire.TenantOf(name)
		holder, known := m.TenantNamed(number)
		if !known {
			holder = cmp.Or(fresh[number], name)
			fresh[number] = holder
		}
		if holder != name {
			return Refusal(Conflict, "packets could not tell tenant %q from %q, which has the same hash; choose another name", name, holder), false
		}
	}
	if len(fresh) > 0 && len(m.tenants)+len(fresh) > MaxTenants {
		return Refusal(WrongState, "the store has already known %d tenants", MaxTenants), false
	}
	return Outcome{}, true
}

func (op *Create) tenants() (names []addr.Tenant) {
	for _, g := range op.Groups {
		if g.Tenant != addr.DefaultTenant {
			names = append(names, g.Tenant)
		}
	}
	return names
}

// checkNameIn rejects a name that a task of some tenant cannot have.
func checkNameIn(tenant addr.Tenant, name string) error {
	if _, owner := addr.SplitName(name); owner != tenant {
		return fmt.Errorf("the name %q is not one of the task's tenant, %v", name, tenant)
	}
	return addr.CheckName(name)
}

// tenantFor returns the tenant in which a task restarts. One that a restore has left unknown may have been in any.
func (op *Restart) tenantFor(m *Machine) (tenant addr.Tenant, refusal Outcome, ok bool) {
	id := op.Task.ID
	given, _ := addr.ParseTenant(op.Tenant) // it has been checked
	switch known := !m.feed.Table().Missing(id) && m.Kind(id) != UnknownKind; {
	case known && op.Tenant != "" && given != m.Tenant(id):
		return "", Refusal(WrongState, "task %v is of tenant %q, not %q", id, m.Tenant(id), given), false
	case known:
		return m.Tenant(id), Outcome{}, true
	case op.Tenant == "" && len(m.tenants) > 0:
		return "", Refusal(WrongState, "the tenant of task %v was lost in a restore; name one to restart it", id), false
	}
	refusal, ok = m.mayNoteTenants(given)
	return given, refusal, ok
}

// SetPeering lets two tenants reach each other, or ends that.
type SetPeering struct {
	A, B   addr.Tenant
	Peered bool
}

func (*SetPeering) opcode() opcode { return opSetPeering }

func (op *SetPeering) code(c *codec) {
	codeTenant(c, &op.A)
	codeTenant(c, &op.B)
	flag(c, &op.Peered)
}

func (op *SetPeering) check() error {
	if op.A == op.B {
		return errors.New("a peering is of two tenants; the tasks of one always reach each other")
	}
	return cmp.Or(op.A.Check(), op.B.Check())
}

func (op *SetPeering) apply(m *Machine, _ request) Outcome {
	was, pair := m.tenancy.peerings, peering.PairOf(wire.TenantOf(op.A), wire.TenantOf(op.B))
	switch refusal, ok := m.mayNoteTenants(op.A, op.B); {
	case m.Closed(): // the change would outrank a later set that some host has yet to bring
		return Refusal(WrongState, "the store has lost part of its history, and changes no peering until `perch store reopen`")
	case !ok:
		return refusal
	case was.Has(pair) == op.Peered && m.uncounted == 0: // or else a host that rejoins could undo this answer
		return Outcome{Status: Committed, Detail: PeeringUnchanged}
	case op.Peered && !was.Has(pair) && len(was.Pairs) >= peering.MaxPairs:
		return Refusal(WrongState, "there are already %d peerings, which is the limit", peering.MaxPairs)
	}
	if op.Peered {
		m.noteTenant(op.A)
		m.noteTenant(op.B)
	}
	patch := peering.Change(pair, op.Peered, m.change(feed.PeeringsChanged, 0, 0, 0).Version)
	m.setPeerings(was.With(patch))
	m.orderPatches(m.hosts, patch)
	if was.Has(pair) == op.Peered {
		return Outcome{Status: Committed, Detail: PeeringUnchanged}
	}
	return Outcome{Status: Committed}
}

// PeeringUnchanged is the Detail of a SetPeering that found things as it would leave them.
const PeeringUnchanged = "that was so already"

func (m *Machine) setPeerings(s peering.Set) {
	sum := func(s peering.Set) uint64 { return xxhash.Sum64(s.Append(nil)) }
	m.sum += sum(s) - sum(m.tenancy.peerings)
	m.tenancy.peerings = s
}

func (m *Machine) orderPatches(hosts []*Host, patches ...peering.Patch) {
	for _, patch := range patches {
		args := string(patch.Encode())
		for _, h := range hosts {
			if !h.Off && h.Uncounted == 0 {
				m.order(h, order{op: wire.OpPeerings, args: args})
			}
		}
	}
}

// tellPeerings gives hosts the whole set. A closed store's may still have peerings that the lost history ended.
func (m *Machine) tellPeerings(hosts ...*Host) {
	if s := m.tenancy.peerings; s.Version != 0 && !m.Closed() {
		m.orderPatches(hosts, s.Patches()...)
	}
}

// adoptPeerings takes those of a host that rejoins, if they are later than the store's. Once an operator has
// reopened the store, a late host can only end peerings: it may have missed an unpeering that nobody else remembers.
func (m *Machine) adoptPeerings(s peering.Set) {
	if kept := m.tenancy.peerings; s.Version > kept.Version {
		if !m.Closed() && m.edition >= edition6 {
			s.Pairs = slices.DeleteFunc(slices.Clone(s.Pairs), func(p peering.Pair) bool { return !kept.Has(p) })
		}
		m.change(feed.PeeringsChanged, 0, 0, 0)
		m.setPeerings(s)
		m.tellPeerings(m.hosts...)
	}
	m.hearWitness(s)
}

// MayLackPeerings reports whether a host that has applied so many orders may have others than the store.
func (m *Machine) MayLackPeerings(h *Host, applied uint64) bool {
	pending := h.orders[h.findOrder(applied+1):]
	unsure := m.tenancy.peerings.Version != 0 && (h.Uncounted != 0 || m.Closed())
	return !h.Off && (unsure || slices.ContainsFunc(pending, func(o order) bool { return o.op == wire.OpPeerings }))
}

// DoubtsTenant refuses a request that brings a new tenant while a host is awaited, which may know another with its hash.
func (m *Machine) DoubtsTenant(op Op) (refusal Outcome, doubted bool) {
	if m.uncounted == 0 {
		return refusal, false
	}
	for _, name := range tenantsOf(op) {
		if _, known := m.TenantNamed(wire.TenantOf(name)); !known {
			return Refusal(Overloaded, "tenant %q is new to the restored store, and host %q may run another with the same hash; "+
				"wait for that host, or state that it is off", name, m.Uncounted()[0].Name), true
		}
	}
	return refusal, false
}

// tenantsOf returns those that an operation would make known.
func tenantsOf(op Op) (names []addr.Tenant) {
	switch op := op.(type) {
	case *Create:
		return op.tenants()
	case *SetPeering:
		if op.Peered {
			return []addr.Tenant{op.A, op.B}
		}
	case *Restart:
		given, _ := addr.ParseTenant(op.Tenant) // it has been checked
		return []addr.Tenant{given}
	case *RestartMany:
		for i := range op.Tasks {
			names = append(names, tenantsOf(&op.Tasks[i])...)
		}
	}
	return names
}
