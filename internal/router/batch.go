package router

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A batcher keeps a socket's data packets until the end of their batch, and routes them together. That
// takes the lock that all shards share once instead of for each packet, and lets the reads of a table far
// larger than the CPU's caches overlap. Its node gets only what the lane cannot finish.
type batcher struct {
	wire.Node
	lane    *Lane
	count   int
	from    [32]addr.Locator
	packets [32]packetCopy
	routes  [32]route
}

func (b *batcher) Receive(now time.Time, from addr.Locator, m wire.Message) {
	data, ok := m.(*wire.Data)
	if !ok {
		b.Node.Receive(now, from, m)
		return
	}
	b.from[b.count] = from
	b.packets[b.count].set(data)
	if b.count++; b.count == len(b.packets) {
		b.release(now)
	}
}

func (b *batcher) Tick(now time.Time) {
	if b.count > 0 {
		b.release(now)
	}
	b.Node.Tick(now)
}

func (b *batcher) release(now time.Time) {
	packets, v := b.packets[:b.count], b.lane.view
	b.count = 0
	v.mu.RLock()
	for i := range packets { // only to fetch the entries, in a loop short enough to run many at once
		v.state.Table().Get(packets[i].data.Src.ID)
		v.state.Table().Get(packets[i].data.Dst)
	}
	for i := range packets {
		b.routes[i] = v.routeLocked(now, &packets[i].data)
	}
	v.mu.RUnlock()
	for i := range packets {
		if m := &packets[i].data; !b.lane.take(now, m, &b.routes[i]) {
			b.Node.Receive(now, b.from[i], m)
		}
	}
}
