package netguest

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/base/pace"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/aliases"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// A packet for a task that is not cached costs a router some work. Each class of outside addresses may cause one each
// missEvery, so a scan neither overloads the routers nor shuts out most other clients.
const (
	missClasses = 16
	missEvery   = time.Millisecond
	missBurst   = 1024
)

var missSeed = maphash.MakeSeed()

// A queue is one of a gateway's tasks, and one queue of its device. It belongs to its lane.
type queue struct {
	tun
	gateway *Gateway
	port    *agent.Port
	watch   *loop.Watch
	behind  unread
	stall   stallWatch
	pulses  timer.Timer

	in      frame
	out     joiner
	writing bool
	flush   timer.Timer

	misses  [missClasses]pace.Allowance
	answers pace.Allowance

	widener   ipv4.Widener
	inquiries map[aliases.Entry]*inquiry
	answered  [][]byte // frames that have waited for one, and are read first
}

// turn is a loop.Turn.
func (q *queue) turn(now time.Time) (bytes int, more bool) {
	packets, passed := 0, 0
	if q.port.Version() >= version.V8 { // An older agent would drop a packet that is marked as late.
		q.stall.begin(now)
	}
	defer func() {
		for _, held := range q.stall.end(now, &q.gateway.handshakes, more) {
			q.port.Send(now, held.to, held.payload)
		}
		q.gateway.inward.add(packets, passed)
		q.behind.note(now, more)
	}()
	for reads := 0; reads < turnReads && bytes < turnBytes; reads++ {
		switch packet, errno := q.read(now); errno {
		case 0:
			bytes += len(packet)
			if n := q.forward(now, packet); n > 0 {
				packets, passed = packets+n, passed+len(packet)
			}
		case errHeld:
		case unix.EAGAIN:
			return bytes, false
		case unix.EBADFD:
			q.pause()
			q.gateway.cfg.Failed(errors.New("the gateway's device was deleted"))
			return bytes, false
		default:
			q.gateway.drop(DropDevice)
		}
	}
	return bytes, true
}

// UnreadSince implements path.Backlogged.
func (q *queue) UnreadSince() time.Time { return q.behind.since }

// forward returns how many packets it has sent for one from outside.
func (q *queue) forward(now time.Time, packet []byte) (sent int) {
	g := q.gateway
	to, why := g.admit(packet)
	g.handshakes.note(packet)
	if why == dropNone && !g.cfg.Placed(to) && !q.mayMiss(now, packet[atSource:atDestination]) {
		why = DropMissLimit
	}
	if why == dropNone {
		opening, isLate := q.stall.lateOpening(&g.handshakes, packet)
		why = splitOutside(packet, q.in.offload, wire.Inward, func(payload []byte) {
			sent++
			if isLate && sent == 1 && q.stall.holds(to, opening, payload) {
				return
			}
			q.port.Send(now, to, payload)
		})
	}
	if why != dropNone {
		g.drop(why)
		q.answer(now, func() []byte { return appendICMPError(nil, packet, why) })
	}
	return sent
}

// mayMiss reports whether an outside address may cause the routers more work.
func (q *queue) mayMiss(now time.Time, source []byte) bool {
	return q.misses[maphash.Bytes(missSeed, source)%missClasses].Take(now, missEvery, missBurst)
}

// answer writes a packet of the gateway's own, if there is one and the rate allows.
func (q *queue) answer(now time.Time, build func() []byte) {
	if !q.answers.Take(now, explainEvery, explainBurst) {
		return
	}
	if packet := build(); len(packet) > 0 {
		q.writeOut()
		q.out.offload = offload{}
		q.give(copy(q.out.packet[:], packet))
	}
}

// Deliver implements agent.Guest.
func (q *queue) Deliver(now time.Time, from addr.ID, _ uint32, payload []byte) {
	switch g := q.gateway; {
	case !isPacket(payload) || wire.WayOf(payload) != wire.Outward:
		g.drop(DropNotIPv6)
	case !g.passes(wire.Outsider(payload)):
		g.drop(DropNotATask)
	case from >= aliases.FirstLate && g.translates(wire.Outsider(payload)) && !g.aliases.Shown(from.Addr()).IsValid():
		q.inquire(now, aliases.Entry{Task: from}, payload)
	case q.writing && q.out.join(from, payload):
	default:
		q.writeOut()
		q.writing = true
		q.out.begin(from, q.port.ID(), payload, q.joinsUDP)
		q.port.Timers().Advance(&q.flush, now)
	}
}

// Refused implements path.Refusable.
func (q *queue) Refused(now time.Time, peer addr.ID, payload []byte) {
	q.answer(now, func() []byte { return refusal(appendUnpacked(nil, q.port.ID(), peer, payload)) })
}

func (q *queue) writeOut() {
	if q.writing {
		_, packet := q.out.finish()
		q.gateway.handshakes.note(packet)
		if changed := q.gateway.handshakes.withoutEcho(packet); changed != nil {
			q.out.load(changed)
		}
		q.writing = false
		q.gateway.outward.add(q.out.count, len(packet))
		q.give(len(packet))
	}
}

func (q *queue) write(frame []byte) {
	if _, errno := q.transfer(unix.SYS_WRITE, frame); errno != 0 {
		q.gateway.drop(DropDevice)
	}
}

func (q *queue) pause() {
	if q.watch != nil {
		q.watch.Stop()
		q.watch = nil
		q.port.Timers().Stop(&q.pulses)
	}
}

// Resume implements agent.Guest.
func (q *queue) Resume(now time.Time, done agent.Done) {
	var err error
	if q.watch, err = q.gateway.cfg.Watch(q.port.ID(), q.fd, q.turn); err == nil {
		q.pulses.Fire = q.pulse
		q.port.Timers().Set(&q.pulses, now.Add(pulseEvery))
		q.gateway.cfg.Started(q.port.ID())
	}
	done(now, err)
}

// Stop implements agent.Guest. The kernel would go on giving the queue its share of the flows, so the whole gateway ends.
func (q *queue) Stop(_ time.Time, why agent.StopReason) {
	q.pause()
	q.port.Timers().Stop(&q.flush)
	if why != agent.StopShutdown {
		q.gateway.cfg.Failed(fmt.Errorf("the gateway's task %v was stopped: %v", q.port.ID(), why))
	}
}

// The steps of a move, which all fail.

func (*queue) PrepareOut(_ context.Context, now time.Time, _ agent.StateWriter, done agent.Done) {
	done(now, errStays)
}

func (*queue) PrepareIn(_ context.Context, now time.Time, _ agent.StateReader, done agent.Done) {
	done(now, errStays)
}

func (*queue) Freeze(_ context.Context, now time.Time, _ agent.StateWriter, done agent.Done) {
	done(now, errStays)
}

func (*queue) Restore(_ context.Context, now time.Time, _ agent.StateReader, done agent.Done) {
	done(now, errStays)
}

func (*queue) Stay(time.Time) {}
