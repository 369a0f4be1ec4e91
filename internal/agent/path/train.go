package path

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// The kernel hands over TCP in pieces of up to 64 KiB. The packets of one piece are a train: they leave at one instant,
// and its transport finds the loss of any from those behind it. So only the first is routed, and none is registered.

// A departure is the train that a lane is sending.
type departure struct {
	peer *peer // nil if there is none
	at   time.Time
	host addr.Locator
	data wire.Data
}

func (t *slot) SendMore(now time.Time, to addr.ID, payload []byte) {
	l := t.lane
	d := &l.departure
	p := d.peer
	follows := p != nil && p.slot == t && p.id == to && t.state == running
	if !follows || !now.Equal(d.at) || len(payload) > len(d.data.Payload) {
		t.send(now, to, payload, true)
		return
	}
	p.earn(p.active)
	t.countOut(p, payload)
	p.sharing.count()
	d.data.Number, d.data.Payload = p.number(p.active), payload
	l.counters.DataPackets++
	l.Send(d.host, &d.data)
}

// depart lets others follow a packet that went to one host alone.
func (l *Lane) depart(p *peer, m *wire.Data, a attempt) {
	if w := a.way; w.host != 0 && a.routers == 0 && w.twins == [2]addr.Locator{} {
		l.departure = departure{p, a.at, w.host, wire.Data{
			Origin: m.Origin, Src: m.Src, Tenant: m.Tenant, Dst: m.Dst, Stamp: w.stamp, Epoch: w.epoch,
			Jammed: m.Jammed, Port: m.Port, Via: m.Via, Payload: m.Payload,
		}}
	}
}

// An arrival is the packet that a lane has last given to a task, in the batch that it is handling.
type arrival struct {
	peer   *peer // nil if there is none
	at     time.Time
	header header
}

// A header is all that a packet with no flags, echo or receipt tells a host, but for its number.
type header struct {
	origin         addr.Locator
	src            addr.Mapping
	dst            addr.ID
	epoch          uint32
	tenant         wire.Tenant
	jammed, denied bool
}

func headerOf(m *wire.Data) header {
	return header{m.Origin, m.Src, m.Dst, m.Epoch, m.Tenant, m.Jammed, m.Denied}
}

// followedBy reports whether a packet says nothing that the last has not, so that the same checks would pass again.
func (a *arrival) followedBy(now time.Time, m *wire.Data) bool {
	plain := m.Flags == 0 && m.Echo|m.Receipt.Bits == 0 && !m.Registered
	if !plain || m.Waited >= overdueAfter || !a.current(now) || headerOf(m) != a.header {
		return false
	}
	return m.Tenant == a.peer.slot.tenant || a.peer.slot.mayTake(m) // which may depend on the payload
}

func (a *arrival) current(now time.Time) bool {
	return a.peer != nil && now.Equal(a.at) && a.peer.slot.state == running
}

// takeFollower is take for such a packet.
func (l *Lane) takeFollower(now time.Time, m *wire.Data) {
	p := l.arrival.peer
	if m.Number > p.latest {
		p.latest, p.retried = m.Number, false
	}
	p.unechoed = true
	l.deliver(now, p, m.Src.Epoch, m.Number, m.Payload)
}
