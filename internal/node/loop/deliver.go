package loop

import (
	"math/bits"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A letter is a message on its way to a lane, or with none to control. The zero letter ends a sequence.
type letter struct {
	from addr.Locator
	m    wire.Message
	lane *Lane
}

// receive opens a batch of datagrams, delivers what is for this worker's lanes, and posts the rest.
func (w *worker) receive(batch [][]byte, congested bool) {
	opened, d := w.open(batch), (*wire.Opened)(nil)
	w.reader.Reset(&wire.Opened{}, false) // Close may have cut the last batch short
	w.deliver(func() letter {
		for {
			m := w.next()
			if m == nil {
				if len(opened) == 0 {
					return letter{}
				}
				d, opened = &opened[0], opened[1:]
				w.begin(d)
				continue
			}
			w.received++
			if d.Steer.Control() {
				return letter{from: d.From, m: m}
			}
			if congested {
				wire.MarkCongested(m)
			}
			if lane := w.sort(d.From, m); lane != nil {
				return letter{d.From, m, lane}
			}
		}
	})
}

// sort returns the lane of the message just read, if this worker should give it that now.
func (w *worker) sort(from addr.Locator, m wire.Message) *Lane {
	data, ok := m.(*wire.Data)
	if !ok {
		w.stats.Malformed++
		w.loop.complaints.unreadable(from, w.reading.Steer)
		return nil
	}
	lane := w.loop.laneOf(wire.Bucket(data.Dst))
	lane.fedBy(w.socket)
	if w.owns(lane) && !w.inward.holds(lane) {
		data.Waited = w.waited
		return lane
	}
	record, overtaken := w.reader.Last()
	var old uint8
	if overtaken {
		old = 1
	}
	p := w.parcelFor(&w.inward, lane)
	if len(p.letters) == 0 {
		p.arrived = w.now.Add(-w.waited)
	}
	p.letters = append(appendEnvelope(p.letters, from, old, 0), record...)
	return nil
}

// readMail gives a lane a turn at what other workers have opened for it, and reports whether it has more.
func (w *worker) readMail(lane *Lane) (more bool) {
	w.taken, more = lane.inbound.take(w.taken[:0])
	left, letters, waited := w.taken, []byte(nil), time.Duration(0)
	w.deliver(func() letter {
		if len(letters) == 0 {
			if len(left) == 0 {
				return letter{}
			}
			waited = max(w.now.Sub(left[0].arrived), 0)
			lane.mailRead.set(w.now, waited)
			letters, left = left[0].letters, left[1:]
		}
		from, old, _, rest := cutEnvelope(letters)
		record, rest := wire.CutRecord(rest)
		letters = rest
		w.received++
		data := w.reader.Again(record, old == 1).(*wire.Data)
		data.Waited = waited
		return letter{from, data, lane}
	})
	if !more {
		lane.mailRead.set(w.now, 0)
	}
	w.recycleTaken()
	return more
}

func (w *worker) recycleTaken() {
	for _, p := range w.taken {
		p.recycle()
	}
	clear(w.taken)
}

// route queues a message from one of the worker's lanes. All streams' packets for one node leave by one lane's owner,
// so that they share sends however many workers there are.
func (w *worker) route(to addr.Locator, m wire.Message) {
	gate := w.loop.laneOf(wire.NodeBucket(to))
	if !wire.IsPooled(m) || w.owns(gate) && !w.outward.holds(gate) {
		w.queue(to, m)
		return
	}
	ch, p := wire.ChannelOf(to, m), w.parcelFor(&w.outward, gate)
	p.letters = w.writer.AppendRecord(appendEnvelope(p.letters, to, uint8(ch.Steer), ch.Class), m)
	w.queued++
}

// collect queues some of what other workers have routed by way of a lane, and reports whether there is more.
func (w *worker) collect(gate *Lane) (more bool) {
	w.taken, more = gate.outbound.take(w.taken[:0])
	for _, p := range w.taken {
		for letters := p.letters; len(letters) > 0; w.queued++ {
			to, steer, class, rest := cutEnvelope(letters)
			record, rest := wire.CutRecord(rest)
			w.outbox.SendRecord(wire.Channel{To: to, Steer: wire.Steer(steer), Class: class}, record)
			letters = rest
		}
	}
	w.recycleTaken()
	return more
}

// deliver hands letters to their lanes. Once one needs control, that takes all the rest, so that the other lanes
// stop only once.
func (w *worker) deliver(next func() letter) {
	var held *Lane
	var unticked uint32
	l := next()
	for ; l.lane != nil; l = next() {
		if l.lane != held {
			if held != nil {
				unticked |= 1 << held.index
				w.release(held)
			}
			if held = l.lane; !w.enter(held) {
				return
			}
		}
		if !held.node.Handle(held.entered, l.from, l.m) {
			break
		}
	}
	if held != nil {
		unticked &^= 1 << held.index
		w.leave(held)
	}
	for ; unticked != 0; unticked &= unticked - 1 {
		if lane := w.loop.lanes[bits.TrailingZeros32(unticked)]; w.enter(lane) {
			w.leave(lane)
		}
	}
	if l.m != nil {
		began := time.Now()
		w.loop.Do(func(now time.Time) {
			w.excuse(now.Sub(began))
			for ; l.m != nil; l = next() {
				w.loop.give(now, l.from, l.m)
			}
		})
	}
}
