package path

import (
	"slices"
	"sync"
	"time"

	"perch.example/perch/internal/wire"
)

// A flood is packets that draw no answers, so that nothing slows their sender. It keeps the agents at both ends busy with
// full batches, behind which every other task's packets wait. So a task's flood is held to floodRate while it is denied,
// or while another tenant uses either host. The excess stays in the task's own device. See journal/floods.md.
const (
	floodRate = 5000 // packets a second
	// Each packet that a task gets excuses so many that it sends, up to floodGrace in all.
	answerExcuses, floodGrace = 64, 4096
	mostExcess                = floodGrace + 4*floodBatch
	// A flood is looked at once in floodBatch packets.
	floodBatch = 16
	floodRest  = floodBatch * time.Second / floodRate
	// A rest would stall the task's TCP too, and a full device leaves no large datagram all its fragments. So while it has
	// either, the excess is dropped instead, up to shedBatch in a floodRest.
	shedBatch = 16 * floodBatch
	// longestShed pays for the largest datagram.
	longestShed = 8 * floodRest
	// The fragments of several senders mingle, so this many dropped datagrams are remembered.
	mostBeheaded = 64

	// A tenant counts as using a host for crowdedFor after a packet. Its tasks say so once in attendEvery.
	crowdedFor, attendEvery = 250 * time.Millisecond, 50 * time.Millisecond
)

// A Restable inbox can leave its task's packets unread for a while.
type Restable interface {
	// Rest runs on the task's lane, inside the task's call of Send.
	Rest(until time.Time)
}

// attendance is the last two tenants that have used a host. It is safe for concurrent use.
type attendance struct {
	mu           sync.Mutex
	last, before attendee
}

type attendee struct {
	tenant wire.Tenant
	until  tick
}

// note reports whether another tenant uses the host too.
func (a *attendance) note(tenant wire.Tenant, clock tick) (crowded bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last.tenant != tenant {
		a.before = a.last
	}
	a.last = attendee{tenant, clock + ticks(crowdedFor)}
	return clock < a.before.until
}

// flood is a slot's part in that.
type flood struct {
	attendAt   tick
	inThen     uint64 // its packets at the last attendance
	outThen    uint64
	harmUntil  tick // its flood would harm another tenant
	excess     int  // packets beyond what answers and floodRate excuse
	sent       uint
	drainedAt  tick
	awakeUntil tick        // it has lately sent on a connection, or a fragment
	shedUntil  tick        // its flood is dropped
	shed       int         // packets, since that began
	beheaded   []uint32    // the latest datagrams whose first fragments it dropped, and so drops the rest of
	attendee   wire.Tenant // as which it last attended, which varies only at a gateway
}

// attend reports whether the task has lately got many packets and sent few, on a host that another tenant uses.
// It looks once in attendEvery, and when a gateway that seemed to have one tenant meets another.
func (t *slot) attend(p *peer) (swamped bool) {
	f, clock, tenant := &t.flood, p.active, t.tenantFor(p.id)
	if clock < f.attendAt && (tenant == f.attendee || clock+ticks(crowdedFor-attendEvery) < f.harmUntil) {
		return false
	}
	f.attendee = tenant
	in, out := t.traffic.PacketsIn-f.inThen, t.traffic.PacketsOut-f.outThen
	f.attendAt, f.inThen, f.outThen = clock+ticks(attendEvery), t.traffic.PacketsIn, t.traffic.PacketsOut
	if t.machine || !t.lane.path.attendance.note(tenant, clock) {
		return false
	}
	f.harm(clock)
	return in > (out+1)*answerExcuses
}

func (f *flood) harm(clock tick) { f.harmUntil = clock + ticks(crowdedFor) }

// watchIn follows countIn. Now and then it tells a swamped task's latest sender, which is most likely the flood's.
func (t *slot) watchIn(p *peer) {
	f := &t.flood
	p.unrequited = 0
	if f.excess = max(f.excess-answerExcuses, 0); t.attend(p) && p.heard.Host != 0 {
		t.lane.Send(p.heard.Host, new(t.denial(p.id, 0)))
	}
}

// watchOut follows countOut, and reports whether the packet may go.
func (t *slot) watchOut(now time.Time, p *peer, payload []byte) bool {
	f, clock := &t.flood, p.active
	if t.attend(p); clock >= f.harmUntil {
		return true
	}
	if isTCP, opens := wire.OpensTCP(payload); isTCP && !opens || wire.WayOf(payload) != wire.Between && wire.OutsideTCP(payload) {
		f.awakeUntil = clock + ticks(promise)
		return true // one acknowledgement may be for hundreds
	}
	inbox, can := t.inbox.(Restable)
	if !can {
		return true
	}
	p.unrequited = min(p.unrequited+1, answerExcuses)
	datagram, fragment, later := wire.Fragment(payload)
	sheds := clock < f.shedUntil && p.unrequited == answerExcuses
	if later {
		sheds = slices.Contains(f.beheaded, datagram)
	} else if fragment {
		f.awakeUntil = clock + ticks(promise)
		f.beheaded = slices.DeleteFunc(f.beheaded, func(earlier uint32) bool { return earlier == datagram })
		if sheds {
			f.beheaded = append(f.beheaded[max(len(f.beheaded)+1-mostBeheaded, 0):], datagram)
		}
	}
	if sheds {
		if f.shed++; f.shed == shedBatch {
			inbox.Rest(now.Add(floodRest))
		}
		t.drop(DropFlood)
		return false
	}
	if f.excess, f.sent = f.excess+1, f.sent+1; f.sent%floodBatch != 0 {
		return true
	}
	earned := min((clock-f.drainedAt)/ticks(time.Second/floodRate), mostExcess)
	f.excess, f.drainedAt = max(min(f.excess, mostExcess)-int(earned), 0), clock
	switch {
	case f.excess < floodGrace:
	case clock < f.awakeUntil && clock >= f.shedUntil:
		f.shedUntil, f.shed = clock+ticks(floodRest), 0
	case later && clock < f.shedUntil && f.shedUntil < clock+ticks(longestShed): // whatever its task calls a fragment, a datagram must end
		f.shedUntil += ticks(floodRest)
	default:
		inbox.Rest(now.Add(floodRest))
	}
	return true
}
