package agent

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// The bounds on packets held for moving tasks. Beyond them packets are dropped, and streams resend.
const (
	MaxHeldPerTask = 16 << 20
	MaxHeldPerHost = 64 << 20

	heldOverhead = 64 // charged for each packet, so that empty ones count too

	// heldPerTick is how many held packets a task that runs again is given between two reads of the socket.
	// Each draws replies, so giving it all of a long freeze's at once would overflow the socket.
	heldPerTick = 16
)

type heldPacket struct {
	from    addr.ID
	epoch   uint32
	payload []byte
}

func (a *Agent) hold(t *task, m *wire.Data) {
	size := len(m.Payload) + heldOverhead
	if t.heldLen+size > MaxHeldPerTask || a.stats.HeldBytes+size > MaxHeldPerHost {
		a.drop(DropHoldFull)
		return
	}
	t.held = append(t.held, heldPacket{m.Src.ID, m.Src.Epoch, append([]byte(nil), m.Payload...)})
	t.heldLen += size
	a.stats.HeldBytes += size
	a.stats.HeldBytesPeak = max(a.stats.HeldBytesPeak, a.stats.HeldBytes)
}

// run lets a task go on. From then on, its held packets are in order of sender.
func (a *Agent) run(now time.Time, t *task) {
	t.state = running
	t.guest.Resume(now)
	if len(t.held) > 0 {
		// Each sender's packets then go in together, and their replies share packets and one wake-up.
		slices.SortStableFunc(t.held, func(x, y heldPacket) int { return cmp.Compare(x.from, y.from) })
		a.behind = append(a.behind, t)
	}
}

// deliverBacklog takes one turn at the tasks that are behind.
func (a *Agent) deliverBacklog(now time.Time) {
	a.behindAt = now
	a.behind = slices.DeleteFunc(a.behind, func(t *task) bool {
		if t.state == running {
			a.deliverHeld(now, t, heldPerTick)
		}
		return t.state != running || len(t.held) == 0
	})
}

func (a *Agent) deliverHeld(now time.Time, t *task, limit int) {
	for _, p := range a.takeHeld(t, limit) {
		t.guest.Deliver(now, p.from, p.epoch, p.payload)
	}
}

// deliverHeldFrom makes way for a new packet, which must not overtake those held from the same sender.
func (a *Agent) deliverHeldFrom(now time.Time, t *task, from addr.ID) {
	first, found := slices.BinarySearchFunc(t.held, from, func(p heldPacket, id addr.ID) int { return cmp.Compare(p.from, id) })
	if !found {
		return
	}
	end := first + 1
	for end < len(t.held) && t.held[end].from == from {
		end++
	}
	// Three reversals bring them to the front, and keep every order.
	slices.Reverse(t.held[:first])
	slices.Reverse(t.held[first:end])
	slices.Reverse(t.held[:end])
	a.deliverHeld(now, t, end-first)
}

// takeHeld removes the first of a task's held packets.
func (a *Agent) takeHeld(t *task, limit int) []heldPacket {
	taken := t.held[:min(limit, len(t.held))]
	if t.held = t.held[len(taken):]; len(t.held) == 0 {
		t.held = nil
	}
	for _, p := range taken {
		t.heldLen -= len(p.payload) + heldOverhead
		a.stats.HeldBytes -= len(p.payload) + heldOverhead
	}
	return taken
}
