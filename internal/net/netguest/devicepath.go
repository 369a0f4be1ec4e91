package netguest

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/wire"
)

const (
	// A device's turn ends after this many reads or bytes, so that tasks share a lane equally.
	turnReads, turnBytes = 64, 96 << 10
	// A read of TCP counts for so many. Its connection waits for an answer, which the next host can then begin on.
	tcpWeight = 8
	// A device that is behind is read so many times more for each packet that it was given. Answers to datagrams must leave as
	// fast as the questions come, or a backlog moves from the socket into the device.
	answersEach = 2
	// These bound a device's ICMP errors.
	explainEvery, explainBurst = time.Millisecond, 64
)

// packetPath is what a runtime's devices share.
type packetPath struct {
	buffers [wire.Buckets]*buffers // each is made on first use, and belongs to its bucket's lane
	drops   [dropEnd]atomic.Uint64
}

// buffers serve all the devices of one bucket.
type buffers struct {
	in      frame
	out     joiner
	writing *device // nil while out is empty
	flush   timer.Timer
}

// drop counts a discarded packet. It is safe anywhere.
func (p *packetPath) drop(why Drop) { p.drops[why].Add(1) }

// Drops adds the counts of discarded packets to a table.
func (p *packetPath) Drops(table map[string]uint64) {
	for why := dropNone + 1; why < dropEnd; why++ {
		table[why.String()] = p.drops[why].Load()
	}
}

func (d *device) buffers() *buffers {
	place := &d.runtime.buffers[wire.Bucket(d.ID)]
	if *place == nil {
		b := new(buffers)
		b.flush.Fire = func(time.Time) { b.writeOut() }
		*place = b
	}
	return *place
}

// start lets the device's packets flow, unless they do already. It runs on the loop.
func (d *device) start() {
	if d.flowing() || d.gone {
		return
	}
	watch, err := d.runtime.cfg.Watch(d.ID, d.fd, d.turn)
	if err != nil {
		d.runtime.cfg.Logger.Error("cannot read the task's device", "task", d.ID, "error", err)
	}
	d.watch, d.turned = watch, time.Now()
}

// pause stops the flow, on the loop. All that was read has then been sent, and all that was delivered is in the
// kernel. Packets that were not read stay queued there.
func (d *device) pause() {
	if b := d.runtime.buffers[wire.Bucket(d.ID)]; b != nil && b.writing == d {
		b.writeOut()
	}
	if d.rest.Pending() {
		d.port.Timers().Stop(&d.rest)
	}
	if d.watch != nil {
		d.watch.Stop()
		d.watch = nil
	}
}

func (d *device) flowing() bool { return d.watch != nil || d.rest.Pending() }

// Rest implements path.Restable.
func (g *guest) Rest(until time.Time) {
	d := g.device
	if d == nil || d.watch == nil {
		return
	}
	d.watch.Stop()
	d.watch, d.rest.Fire = nil, func(time.Time) { d.start() }
	d.port.Timers().Set(&d.rest, until)
}

// UnreadSince implements path.Backlogged.
func (g *guest) UnreadSince() time.Time {
	if g.device == nil || g.device.watch == nil {
		return time.Time{}
	}
	return g.device.behind.since
}

// turn is a loop.Turn.
func (d *device) turn(now time.Time) (bytes int, more bool) {
	gap := now.Sub(d.turned)
	if d.turned = now; gap >= longGap {
		return d.sendBacklog(now), !d.rest.Pending()
	}
	most, weight := turnReads, tcpWeight
	if d.behind.pressed(now) { // TCP now goes only as far as the outlet, so only turnBytes bounds it
		most, weight = turnReads+answersEach*d.given, 0
	}
	d.given = 0
	bytes, more = d.readSome(now, most, weight)
	d.behind.note(now, more)
	return bytes, more
}

// readSome forwards the task's packets, for so many reads at most. A read of TCP counts for weight.
func (d *device) readSome(now time.Time, most, weight int) (bytes int, more bool) {
	f := &d.buffers().in
	for reads := 0; reads < most && bytes < turnBytes; reads++ {
		switch packet, errno := d.read(f); errno {
		case 0:
			bytes += len(packet)
			if len(packet) > atNextHeader && packet[atNextHeader] == unix.IPPROTO_TCP {
				reads += weight - 1
			}
			if d.forward(now, packet, f.offload); d.rest.Pending() {
				return bytes, false
			}
		case errHeld:
		case unix.EAGAIN:
			return bytes, false
		case unix.EBADFD:
			d.abandon()
			return bytes, false
		default:
			d.runtime.drop(DropDevice)
		}
	}
	return bytes, true
}

// abandon gives up a device that has been deleted from its namespace.
func (d *device) abandon() {
	d.pause()
	d.gone = true
	d.runtime.working.Go(func() {
		d.runtime.cfg.Enter(func(time.Time) { d.removed(d) })
		_ = d.close() // nothing is buffered
	})
}

// send sends a complete IPv6 packet of the task's, which it may overwrite. It runs on the loop or the task's lane.
func (d *device) send(now time.Time, packet []byte) { d.forward(now, packet, offload{}) }

func (d *device) forward(now time.Time, packet []byte, o offload) {
	if !d.tap.sent(packet) {
		return
	}
	to, why := addressee(d.ID, packet)
	if why == dropNone && to == addr.Resolver {
		why = d.askResolver(now, packet, o)
	} else if why == dropNone && to == wire.ToOutside {
		why = splitOutside(packet, o, wire.Outward, func(payload []byte) { d.port.Send(now, to, payload) })
	} else if why == dropNone {
		why = d.sendToTask(now, to, packet, o)
	}
	if why != dropNone {
		d.dropped()
		d.runtime.drop(why)
		d.explain(now, packet, why)
	}
}

func (d *device) sendToTask(now time.Time, to addr.ID, packet []byte, o offload) Drop {
	room := d.port.PayloadRoom()
	if len(packet) > room+netns.Elided {
		room = d.port.RoomTo(now, to, len(packet))
	}
	return fitter{room + netns.Elided, func(p []byte, unsummed, more bool) {
		if more {
			d.port.SendMore(now, to, pack(p, unsummed))
		} else {
			d.port.Send(now, to, pack(p, unsummed))
		}
	}}.fit(packet, o)
}

// explain tells the task why its packet was dropped, as a router would.
func (d *device) explain(now time.Time, packet []byte, why Drop) {
	if d.gone || !d.explained.Take(now, explainEvery, explainBurst) {
		return
	}
	b := d.buffers()
	b.writeOut()
	b.out.offload = offload{}
	if answer := appendICMPError(b.out.packet[:0], packet, why); len(answer) > 0 {
		d.give(&b.out.frame, len(answer))
	} else if answer := ipv4.NoRoute(packet); answer != nil {
		d.write(b.out.bytes(copy(b.out.packet[:], answer)))
	}
}

// deliver queues a payload that isPacket for the kernel, until the lane has handled the datagrams that came with it.
func (d *device) deliver(now time.Time, from addr.ID, payload []byte) {
	b := d.buffers()
	if b.writing == d && b.out.join(from, payload) {
		return
	}
	if d.gone {
		d.runtime.drop(DropDetached)
		return
	}
	b.writeOut()
	b.writing = d
	b.out.begin(from, d.ID, payload, d.joinsUDP)
	if wire.IsLateOpening(payload) {
		b.writeIf(d.tap.ReceivedLateOpening)
		return
	}
	d.port.Timers().Advance(&b.flush, now)
}

func (b *buffers) writeOut() {
	if d := b.writing; d != nil {
		b.writeIf(d.tap.received)
	}
}

// writeIf ends the write that has begun, and gives its packet to the kernel if the tap admits it.
func (b *buffers) writeIf(admits func(packet []byte) bool) {
	d := b.writing
	_, packet := b.out.finish()
	b.writing = nil
	d.given++
	if admits(packet) {
		d.give(&b.out.frame, len(packet))
	}
}

func (d *device) write(frame []byte) {
	if _, errno := d.transfer(unix.SYS_WRITE, frame); errno != 0 {
		d.runtime.drop(DropDevice)
	}
}
