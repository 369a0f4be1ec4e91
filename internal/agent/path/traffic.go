package path

import (
	"cmp"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// peerTraffic is what a task has exchanged with one peer.
type peerTraffic struct {
	in, out  uint64
	reported uint64 // their sum at the last query
}

func (p peerTraffic) lately() uint64 { return p.in + p.out - p.reported }

// countIn takes a packet that the task is given.
func (t *slot) countIn(p *peer, payload []byte) {
	t.traffic.PacketsIn++
	t.traffic.BytesIn += uint64(len(payload))
	p.traffic.in += uint64(len(payload))
}

// countOut takes one that it sends.
func (t *slot) countOut(p *peer, payload []byte) {
	t.traffic.PacketsOut++
	t.traffic.BytesOut += uint64(len(payload))
	p.traffic.out += uint64(len(payload))
}

// drop counts a packet of the task's, or for it.
func (t *slot) drop(why Drop) {
	t.Dropped()
	t.lane.drop(why)
}

// Dropped implements handoff.Slot.
func (t *slot) Dropped() { t.traffic.Drops++ }

// Packets implements handoff.Slot.
func (t *slot) Packets() uint64 { return t.traffic.PacketsIn + t.traffic.PacketsOut }

func (p *Path) reportTraffic(asker addr.Locator, q *wire.TrafficQuery) {
	if q.Old { // the answer is far larger
		return
	}
	var ids []addr.ID
	for id, t := range p.slots.All() {
		if id >= q.First && t.present() {
			ids = keepFirst(ids, id, wire.MaxTrafficTasks+1, cmp.Compare)
		}
	}
	m := &wire.Traffic{Nonce: q.Nonce}
	if len(ids) > wire.MaxTrafficTasks {
		ids, m.Next = ids[:wire.MaxTrafficTasks], ids[wire.MaxTrafficTasks]
	}
	for _, id := range ids {
		t := p.slots.Get(id)
		row := t.traffic
		row.ID, row.Peers = id, t.busiestPeers()
		m.Tasks = append(m.Tasks, row)
	}
	control{p}.Send(asker, m)
}

// busiestPeers ranks them by their bytes since the last call, and then by all their bytes.
func (t *slot) busiestPeers() (volumes []wire.Volume) {
	type ranked struct {
		id addr.ID
		peerTraffic
	}
	busier := func(a, b ranked) int {
		return cmp.Or(cmp.Compare(b.lately(), a.lately()), cmp.Compare(b.reported, a.reported), cmp.Compare(a.id, b.id))
	}
	var best []ranked
	for id, p := range t.peers.byID.All() {
		if total := p.traffic.in + p.traffic.out; total > 0 {
			best = keepFirst(best, ranked{id, p.traffic}, wire.MaxTrafficPeers, busier)
			p.traffic.reported = total
		}
	}
	for _, r := range best {
		volumes = append(volumes, wire.Volume{ID: r.id, BytesIn: r.in, BytesOut: r.out})
	}
	return volumes
}

// keepFirst adds to a sorted list, and cuts that to n.
func keepFirst[T any](sorted []T, v T, n int, compare func(a, b T) int) []T {
	i, _ := slices.BinarySearchFunc(sorted, v, compare)
	sorted = slices.Insert(sorted, i, v)
	return sorted[:min(len(sorted), n)]
}
