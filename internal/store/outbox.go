package store

import (
	"sync"
	"sync/atomic"

	"perch.example/perch/addr"
	"perch.example/perch/transport"
)

const (
	// Up to directBatch datagrams are sent on the spot, so that a lone move waits for no goroutine.
	directBatch = 8
	outboxLanes = 4
	laneSize    = 4096
)

// outboxNetwork gives its sockets an outbox.
type outboxNetwork struct{ transport.Network }

func (n outboxNetwork) ListenPacket(l addr.Locator) (transport.PacketConn, error) {
	conn, err := n.Network.ListenPacket(l)
	if err != nil {
		return nil, err
	}
	return &outbox{PacketConn: conn}, nil
}

// An outbox sends bursts on other goroutines. The kernel takes longer over a datagram of orders than the
// log's thread takes over the write that caused it. Datagrams to one node keep their order, since a host
// ignores orders past a gap. Calls of Send must not overlap.
type outbox struct {
	transport.PacketConn
	lanes   [outboxLanes]lane
	busy    atomic.Int32 // lanes whose goroutine is running
	dropped atomic.Int64 // by them, and not yet reported
}

type lane struct {
	mu           sync.Mutex
	running      bool
	queue, spare parcel // the goroutine owns spare
}

type parcel struct {
	datagrams []transport.Datagram
	bytes     []byte
}

// Send reports a drop in a later call if the datagram had been queued.
func (o *outbox) Send(batch []transport.Datagram) (dropped int) {
	if len(batch) <= directBatch && o.busy.Load() == 0 {
		dropped = o.PacketConn.Send(batch)
	} else {
		for _, d := range batch {
			if !o.queue(&o.lanes[addr.Mix(0, uint64(d.To))%outboxLanes], d) {
				dropped++
			}
		}
	}
	return dropped + int(o.dropped.Swap(0))
}

func (o *outbox) queue(l *lane, d transport.Datagram) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	q := &l.queue
	if len(q.datagrams) == laneSize {
		return false
	}
	q.bytes = append(q.bytes, d.Data...)
	q.datagrams = append(q.datagrams, transport.Datagram{To: d.To, Data: q.bytes[len(q.bytes)-len(d.Data):]})
	if !l.running {
		l.running = true
		o.busy.Add(1)
		go o.empty(l)
	}
	return true
}

func (o *outbox) empty(l *lane) {
	defer o.busy.Add(-1)
	for {
		l.mu.Lock()
		taken := l.queue
		if l.running = len(taken.datagrams) > 0; !l.running {
			l.mu.Unlock()
			return
		}
		l.queue, l.spare = parcel{l.spare.datagrams[:0], l.spare.bytes[:0]}, taken
		l.mu.Unlock()
		o.dropped.Add(int64(o.PacketConn.Send(taken.datagrams)))
	}
}
