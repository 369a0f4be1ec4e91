package tcpstate

import (
	"slices"
	"time"
)

const (
	// freePasses is how many connections may be opening before a listener is asked for its backlog.
	freePasses = 4
	// Handshakes may take a third of a backlog, which leaves room under the kernel's half for those that the Watch missed.
	handshakeShare = 3
	// handshakeLife is how long the kernel waits for a handshake to end.
	handshakeLife = 63 * time.Second
	// gatePatience is how long a listener may have no room before its SYNs are dropped, as the kernel would have done.
	gatePatience = 5 * time.Second
	gatePoll     = 250 * time.Microsecond
	// gateRound bounds the SYNs that pass together, since the task's other packets wait meanwhile.
	gateRound = 64
)

// A gate gives listeners their SYNs as their queues have room, near a move and until the SYNs that it piled up have
// gone. The kernel answers more handshakes than it has room to complete, and those wait for seconds. Once half a backlog
// is under way it also forgets the ones that are 7 s old, and resets their clients.
type gate struct {
	doors  map[uint16]*door
	frozen bool
}

// A door is one port's part of the gate.
type door struct {
	port    uint16
	backlog int // when it was last asked for
	queue   []*opening
	pumping bool
}

// admit decides whether a new connection's SYN is held.
func (w *Watch) admit(o *opening) {
	d := w.gate.doors[o.local]
	switch {
	case d != nil && len(d.queue) > 0:
	case !w.keeping, len(w.opening) <= freePasses && d == nil, d != nil && len(w.opening) <= d.backlog/handshakeShare:
		return
	}
	w.pump(w.gate.hold(o))
}

func (g *gate) hold(o *opening) *door {
	d := g.doors[o.local]
	if d == nil {
		d = &door{port: o.local}
		put(&g.doors, d.port, d)
	}
	o.held, d.queue = true, append(d.queue, o)
	return d
}

func (w *Watch) pump(d *door) {
	if d.pumping || len(d.queue) == 0 || w.gate.frozen {
		return
	}
	d.pumping = true
	go func(kernel Kernel) {
		moved := time.Now()
		err := withTable(kernel, w.self, func(t *table) error {
			for {
				began := time.Now()
				passed, more := w.letThrough(d, t, began.Sub(moved) > gatePatience)
				if !more {
					return nil
				} else if passed {
					moved = began
				}
				time.Sleep(max(gatePoll, time.Since(began), began.Sub(moved)/16))
			}
		})
		if err != nil {
			w.letThrough(d, nil, true)
		}
	}(w.kernel)
}

// letThrough delivers the SYNs for which there is room, or drops them all, and reports whether the pump must go on.
func (w *Watch) letThrough(d *door, t *table, giveUp bool) (passed, more bool) {
	w.mu.Lock()
	defer w.unlock()
	if d.pumping = w.gate.doors[d.port] == d && !w.gate.frozen; !d.pumping {
		return false, false
	}
	room := 0
	if !giveUp {
		room = w.room(d, t)
	}
	d.queue = slices.DeleteFunc(d.queue, func(o *opening) bool {
		switch {
		case !giveUp && (room <= 0 || w.isSilent(o.peer)):
			return false
		case w.opening[o.flow] != o:
		case giveUp:
			w.forget(o.flow)
		default:
			o.held, o.began, passed = false, time.Now(), true
			_ = w.kernel.Inject(o.received[0].Clone().Seal().Packet) // as if lost, which the peer repairs
			room--
		}
		return true
	})
	if d.pumping = len(d.queue) > 0; !d.pumping && d.backlog == 0 {
		delete(w.gate.doors, d.port)
	}
	return passed, d.pumping
}

// room returns how many more connections a door's listener can take in one round.
func (w *Watch) room(d *door, t *table) int {
	listener, err := t.find(flow{d.queue[0].peer, d.port, 0}) // no connection has that port
	if d.backlog = 0; err != nil || listener.state != stateListen {
		return gateRound // the kernel has its own answer
	}
	d.backlog = max(int(listener.queued), 1)
	room, since := min(d.backlog-int(listener.unread), max(d.backlog/handshakeShare, freePasses)), time.Now().Add(-handshakeLife)
	for _, o := range w.opening {
		if o.local == d.port && !o.held && !o.completed && o.began.After(since) && !w.isSilent(o.peer) {
			// The kernel gets a packet just after the Watch has seen it, so one that has just completed still counts.
			o.completed = o.confirmed()
			room--
		}
	}
	return min(room, gateRound)
}
