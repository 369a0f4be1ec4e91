package store

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/transport"
)

// numberedConn notes the number in each datagram, by receiver.
type numberedConn struct {
	transport.PacketConn
	mu  sync.Mutex
	got map[addr.Locator][]uint32
}

func (c *numberedConn) Send(batch []transport.Datagram) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range batch {
		c.got[d.To] = append(c.got[d.To], binary.BigEndian.Uint32(d.Data))
	}
	return 0
}

func TestOutboxKeepsOrderAndCountsWhatItDrops(t *testing.T) {
	conn := &numberedConn{got: make(map[addr.Locator][]uint32)}
	o, r := &outbox{PacketConn: conn}, rand.New(rand.NewPCG(1, 1))
	var sent, dropped int
	var buffers [4 * directBatch][4]byte // reused, as the loop's are
	send := func(size int) {
		batch := make([]transport.Datagram, size)
		for i := range batch {
			sent++
			batch[i] = transport.Datagram{To: addr.Locator(r.IntN(10)), Data: binary.BigEndian.AppendUint32(buffers[i][:0], uint32(sent))}
		}
		dropped += o.Send(batch)
	}
	for range 2000 {
		send(r.IntN(len(buffers)))
	}
	conn.mu.Lock() // a socket that is slow
	for range 4 * outboxLanes * laneSize / len(buffers) {
		send(len(buffers))
	}
	conn.mu.Unlock()
	for o.busy.Load() > 0 {
		runtime.Gosched()
	}
	arrived := 0
	for to, numbers := range conn.got {
		arrived += len(numbers)
		for i := 1; i < len(numbers); i++ {
			if numbers[i] <= numbers[i-1] {
				t.Fatalf("node %d got datagram %d after %d", to, numbers[i], numbers[i-1])
			}
		}
	}
	if dropped == 0 || arrived+dropped != sent {
		t.Fatalf("of %d datagrams, %d arrived and %d were counted as dropped", sent, arrived, dropped)
	}
}
