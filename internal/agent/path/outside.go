package path

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

const (
	// maxParked bounds the bytes of a task's packets that wait for a router to name the gateways. Each counts parkCost more.
	maxParked, parkCost = 4 << 20, 64
	parkPoll            = time.Millisecond / 4
	// repeatAfter is how long a packet that must not arrive twice stays with a silent gateway.
	repeatAfter = 2 * maxWait
)

// parked is those packets.
type parked struct {
	payloads [][]byte
	size     int
	to       map[netip.Addr]bool
	since    time.Time
	timer    timer.Timer
}

func (p *parked) add(payload []byte) {
	p.payloads, p.size, p.to[wire.Outsider(payload)] = append(p.payloads, payload), p.size+len(payload)+parkCost, true
}

func (t *slot) Parked() bool { return t.parked != nil || t.outlet != nil }

// sendOutside sends an Outward payload to a gateway. A refusal may overwrite the lane's buffers, so it waits for a timer too.
// It returns the gateway's task, or zero if the payload has not left yet.
func (t *slot) sendOutside(now time.Time, payload []byte) addr.ID {
	l, outsider := t.lane, wire.Outsider(payload)
	to, final := l.path.routes.Gateways.Choose(now, l, t.mapping.ID, t.tenant, outsider)
	switch chosen := to != 0 && final; {
	case chosen && (t.parked == nil || !t.parked.to[outsider]): // it never waits for another address's
		t.Send(now, to, payload)
		return to
	case chosen:
		l.timers.Set(&t.parked.timer, now)
	case t.parked == nil:
		t.parked = &parked{since: now, to: map[netip.Addr]bool{}}
		t.parked.timer.Fire = t.unpark
		l.timers.Set(&t.parked.timer, now)
	}
	if t.parked.size >= maxParked {
		t.drop(DropNoGateway)
		return 0
	}
	t.parked.add(bytes.Clone(payload))
	return 0
}

func (t *slot) unpark(now time.Time) {
	l, p := t.lane, t.parked
	waited, all := now.Sub(p.since), p.payloads
	p.payloads, p.size = nil, 0
	clear(p.to)
	for _, payload := range all {
		switch to, final := l.path.routes.Gateways.Choose(now, l, t.mapping.ID, t.tenant, wire.Outsider(payload)); {
		case to != 0 && final:
			t.sendParked(now, to, payload)
		case !final && waited < retryFor:
			p.add(payload)
		default:
			t.drop(DropNoGateway)
			// Silence from the routers does not show that there is no way.
			if inbox, wants := t.inbox.(Refusable); wants && final && t.state == running {
				inbox.Refused(now, wire.ToOutside, payload)
			}
		}
	}
	if len(p.payloads) == 0 {
		t.parked = nil
		return
	}
	l.timers.Set(&p.timer, now.Add(max(parkPoll, waited/4)))
}

// sendParked sends a payload even if its task has been frozen, or has ended, since it was sent. Once a move has committed,
// the gateway would take the packet to show that the task is back here.
func (t *slot) sendParked(now time.Time, to addr.ID, payload []byte) {
	if !t.present() && t.mapping.Locator != t.lane.path.self {
		t.drop(DropNotRunning)
		return
	}
	t.launch(now, to, payload, false)
}

// divert takes a flight that a gateway has not echoed to the next gateway, and reports whether any was left.
// The first may only be slow, and a packet would then arrive twice. TCP does not mind that. Other packets stay until
// the first has probably failed, and then start a contest, while later ones take the next.
func (l *Lane) divert(now time.Time, f *flight) bool {
	t, gateways := f.peer.slot, &l.path.routes.Gateways
	if len(f.packets) == 0 || t.state != running {
		return false
	}
	gateways.Shun(now, f.peer.id)
	if now.Sub(f.packets[0].sent) < repeatAfter && slices.ContainsFunc(f.packets, (*packet).mindsRepeats) {
		return false
	}
	if next, _ := gateways.Choose(now, l, t.mapping.ID, t.tenant, f.outsider); next == 0 || gateways.Silent(now, next) {
		return false
	}
	var payloads [][]byte
	var left []offer
	for _, c := range f.packets {
		if c.flags == 0 {
			payloads, left = append(payloads, bytes.Clone(c.payload)), append(left, f.offer(c.number))
		}
	}
	l.endFlight(f)
	l.counters.Failovers++
	for i, payload := range payloads {
		to := t.sendOutside(now, payload)
		if to == 0 || !mindsRepeats(payload) {
			continue
		}
		// Every outward packet joins a flight, unless it is dropped as part of a flood.
		if p := t.find(to, l.path.clock.read(now)); p.flight != nil {
			t.noteOffer(left[i], p.flight.offer(p.sent))
		}
	}
	return true
}

func (c *packet) mindsRepeats() bool { return c.flags == 0 && mindsRepeats(c.payload) }
