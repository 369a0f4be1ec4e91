package path

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// The bounds on packets held for moving tasks. Beyond them packets are dropped, and streams resend.
const (
	MaxHeldPerTask = 16 << 20
	MaxHeldPerHost = 64 << 20

	heldOverhead = 64 // charged for each packet, so that empty ones count too

	// HeldPerTick is how many held packets a task that runs again is given between two reads of the socket.
	// Each draws replies, so giving it all of a long freeze's at once would overflow the socket.
	HeldPerTick = 16
)

type heldPacket struct {
	from    addr.ID
	epoch   uint32
	taken   bool // ahead of its turn
	number  tick
	payload []byte
}

// heldBytes is what all of a host's lanes hold.
type heldBytes struct{ now, peak atomic.Int64 }

// reserve reports whether there was room.
func (h *heldBytes) reserve(size int64) bool {
	total := h.now.Add(size)
	if total > MaxHeldPerHost {
		h.now.Add(-size)
		return false
	}
	for peak := h.peak.Load(); total > peak && !h.peak.CompareAndSwap(peak, total); {
		peak = h.peak.Load()
	}
	return true
}

func (t *slot) Reserve(bytes int) bool { return t.lane.path.held.reserve(int64(bytes)) }
func (t *slot) Unreserve(bytes int)    { t.lane.path.held.now.Add(-int64(bytes)) }

// hold keeps duplicates too. Only the host that runs the task next can tell them.
func (l *Lane) hold(t *slot, m *wire.Data) {
	size := len(m.Payload) + heldOverhead
	if t.heldLen+size > MaxHeldPerTask || !l.path.held.reserve(int64(size)) {
		t.drop(DropHoldFull)
		return
	}
	t.held = append(t.held, heldPacket{from: m.Src.ID, epoch: m.Src.Epoch, number: m.Number, payload: slices.Clone(m.Payload)})
	t.heldLen += size
}

// queueBacklog is for a task that runs again. From then on, its held packets are in order of sender.
func (l *Lane) queueBacklog(t *slot) {
	if len(t.held) > 0 {
		// Each sender's packets then go in together, and their replies share packets and one wake-up.
		slices.SortStableFunc(t.held, func(x, y heldPacket) int { return cmp.Compare(x.from, y.from) })
		l.behind = append(l.behind, t)
	}
}

// deliverBacklog takes one turn at the tasks that are behind.
func (l *Lane) deliverBacklog(now time.Time) {
	l.behindAt = now
	l.behind = slices.DeleteFunc(l.behind, func(t *slot) bool {
		if t.state == running {
			l.deliverHeld(now, t, HeldPerTick)
		}
		return t.state != running || len(t.held) == 0
	})
}

// deliverHeld delivers the first of a task's held packets.
func (l *Lane) deliverHeld(now time.Time, t *slot, limit int) {
	for limit > 0 && len(t.held) > 0 {
		first := &t.held[0]
		t.held = t.held[1:]
		if !first.taken {
			l.deliverOne(now, t, first)
			limit--
		}
	}
	if len(t.held) == 0 {
		t.held = nil
	}
}

// deliverHeldFrom makes way for a new packet, which must not overtake those held from the same sender.
func (l *Lane) deliverHeldFrom(now time.Time, t *slot, from addr.ID) {
	i, _ := slices.BinarySearchFunc(t.held, from, func(h heldPacket, id addr.ID) int { return cmp.Compare(h.from, id) })
	for ; i < len(t.held) && t.held[i].from == from && !t.held[i].taken; i++ {
		l.deliverOne(now, t, &t.held[i])
	}
}

func (l *Lane) deliverOne(now time.Time, t *slot, h *heldPacket) {
	payload := h.payload
	h.taken, h.payload = true, nil
	l.unhold(t, len(payload)+heldOverhead)
	l.deliver(now, t.find(h.from, l.path.clock.read(now)), h.epoch, h.number, payload)
}

func (l *Lane) dropHeld(t *slot) {
	t.held = nil
	l.unhold(t, t.heldLen)
}

func (l *Lane) unhold(t *slot, size int) {
	t.heldLen -= size
	l.path.held.now.Add(-int64(size))
}
