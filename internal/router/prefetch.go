package router

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A prefetcher keeps a batch's data packets from its node until the batch ends, and reads their table
// entries in one tight loop first. The table is far larger than the CPU's caches, and that way the
// misses overlap instead of each stalling its own packet.
type prefetcher struct {
	wire.Node
	view    *view
	count   int
	from    [32]addr.Locator
	packets [32]packetCopy
}

func (p *prefetcher) Receive(now time.Time, from addr.Locator, m wire.Message) {
	data, ok := m.(*wire.Data)
	if !ok {
		p.Node.Receive(now, from, m)
		return
	}
	p.from[p.count] = from
	p.packets[p.count].set(data)
	if p.count++; p.count == len(p.packets) {
		p.release(now)
	}
}

func (p *prefetcher) Tick(now time.Time) {
	p.release(now)
	p.Node.Tick(now)
}

func (p *prefetcher) release(now time.Time) {
	packets := p.packets[:p.count]
	p.count = 0
	if len(packets) > 1 {
		p.view.mu.RLock()
		table := p.view.state.Table()
		for i := range packets {
			table.Get(packets[i].data.Src.ID)
			table.Get(packets[i].data.Dst)
		}
		p.view.mu.RUnlock()
	}
	for i := range packets {
		p.Node.Receive(now, p.from[i], &packets[i].data)
	}
}
