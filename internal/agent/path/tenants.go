package path

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/peering"
	"perch.example/perch/internal/wire"
)

// Each packet names its sender's tenant, and the receiving host compares that with its task's. Nothing that is cached
// or moved takes part. Only a packet between two tenants comes to this file.

// maxCallers bounds the tasks whose tenants one of a gateway's tasks remembers.
const maxCallers = 1 << 16

// tenancy is a slot's part in that.
type tenancy struct {
	tenant           wire.Tenant
	tenantName       addr.Tenant
	gateway, machine bool
	// callers are the tasks to which a gateway's task speaks as another tenant than its own. It is its lane's.
	callers map[addr.ID]wire.Tenant
}

// SetTenant implements handoff.Slot.
func (t *slot) SetTenant(name addr.Tenant, kind string) {
	t.tenancy = tenancy{tenant: wire.TenantOf(name), tenantName: name, gateway: kind == wire.GatewayKind, machine: kind == wire.MachineKind}
}

// SetPeerings implements handoff.Path.
func (p *Path) SetPeerings(s peering.Set) {
	p.peered = make(map[peering.Pair]bool, len(s.Pairs))
	for _, pair := range s.Pairs {
		p.peered[pair] = true
	}
}

// reaches reports whether the task and another tenant's may reach each other.
func (t *slot) reaches(other wire.Tenant) bool {
	return other == t.tenant || t.lane.path.peered[peering.PairOf(t.tenant, other)]
}

// tenantFor returns the tenant that the task's packets to a peer name.
func (t *tenancy) tenantFor(peer addr.ID) wire.Tenant {
	if t.callers != nil {
		if tenant, known := t.callers[peer]; known {
			return tenant
		}
	}
	return t.tenant
}

// screen judges a packet that is of another tenant, or a denial. It reports whether the task may take it.
func (l *Lane) screen(now time.Time, t *slot, m *wire.Data) bool {
	admitted := t.mayTake(m)
	switch {
	case m.Denied:
		t.flood.harm(l.path.clock.read(now))
		l.takeDenial(now, t, m, admitted && t.gateway)
	case admitted:
		return true
	case m.Flags&wire.FlagBare == 0:
		t.drop(DropTenant)
		l.deny(now, t, m)
	}
	return false
}

func (t *slot) mayTake(m *wire.Data) bool {
	switch {
	case t.gateway:
		return t.serves(m.Src.ID, m.Tenant)
	case m.Flags&wire.FlagProbe != 0: // its payload is no packet
		return t.reaches(m.Tenant)
	case wire.WayOf(m.Payload) == wire.Inward: // a peering does not lend a tenant's gateways
		return false
	}
	return t.reaches(m.Tenant) || t.isMachinesCall(m)
}

// serves also notes the caller's tenant.
func (t *slot) serves(caller addr.ID, tenant wire.Tenant) bool {
	if known, ok := t.callers[caller]; ok && known == tenant {
		return true
	}
	if !t.lane.path.routes.Gateways.Serves(tenant) {
		return false
	}
	if t.callers == nil || len(t.callers) >= maxCallers {
		t.callers = make(map[addr.ID]wire.Tenant)
	}
	t.callers[caller] = tenant
	return true
}

// isMachinesCall reports whether a packet is of a TCP connection that the machine's address has opened to a task on the
// same host, as kubelet does for probes. The machine has that task's memory anyway. The task can open none in return.
func (t *slot) isMachinesCall(m *wire.Data) bool {
	p := t.lane.path
	isTCP, opens := wire.OpensTCP(m.Payload)
	if m.Origin != p.self || !isTCP && m.Flags&wire.FlagBare == 0 {
		return false
	}
	sender := p.slots.Get(m.Src.ID)
	return sender != nil && sender.machine || t.machine && !opens
}

// deny answers a packet that asks for an echo, by the way that it came. It keeps nothing of the sender. A task that has
// yet to run here leaves that to its source.
func (l *Lane) deny(now time.Time, t *slot, m *wire.Data) {
	if m.Flags&wire.FlagAsk == 0 || m.Old || !t.present() {
		return
	}
	l.data = t.denial(m.Src.ID, m.Number)
	l.Send(m.Origin, &l.data)
	if routers := &l.path.routes.Routers; m.Flags&wire.FlagRetry != 0 && len(routers.All()) > 0 { // the direct way may be cut
		l.data.Flags = wire.FlagBare
		l.Send(routers.At(routers.First(now)), &l.data)
	}
}

func (t *slot) denial(to addr.ID, number tick) wire.Data {
	return wire.Data{Flags: wire.FlagBare | wire.FlagTwin, Denied: true, Origin: t.lane.path.self, Src: t.mapping, Tenant: t.tenant, Dst: to, Echo: number}
}

// A Deniable inbox is given back its packets that another tenant's host has turned away. A Refusable that is not one
// gets them as refused.
type Deniable interface {
	// Denied runs on the task's lane, and must not send.
	Denied(now time.Time, peer addr.ID, payload []byte)
}

// takeDenial gives the task back its packets up to the one that was denied. A gateway that has only now learnt the peer's
// tenant sends them again.
func (l *Lane) takeDenial(now time.Time, t *slot, m *wire.Data, learnt bool) {
	p := t.peers.byID.Get(m.Src.ID)
	if p == nil || p.flight == nil || t.state != running || m.Echo < p.flight.first || m.Echo > p.sent {
		return
	}
	f := p.flight
	denied := slices.IndexFunc(f.packets, func(c *packet) bool { return c.number > m.Echo })
	if denied < 0 {
		denied = len(f.packets)
	} else if denied == 0 {
		return // it is a second copy
	}
	if learnt {
		for _, c := range f.packets {
			l.resend(p, c, wire.FlagAsk, f.last)
		}
		return
	}
	l.unregister(now, p, m.Echo)
	for _, c := range f.packets[:denied] {
		t.giveBack(now, p.id, c)
	}
	if l.discard(f, denied); len(f.packets) == 0 {
		l.endFlight(f)
	} else { // a peering may have begun since, so the later ones need a verdict of their own
		l.resend(p, f.packets[len(f.packets)-1], wire.FlagAsk, f.last)
	}
}

func (t *slot) giveBack(now time.Time, peer addr.ID, c *packet) {
	if c.flags&wire.FlagProbe != 0 {
		return
	}
	switch inbox := t.inbox.(type) {
	case Deniable:
		inbox.Denied(now, peer, c.payload)
	case Refusable:
		inbox.Refused(now, peer, c.payload)
	}
}
