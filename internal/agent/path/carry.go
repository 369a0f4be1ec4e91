package path

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/routes"
	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/wire"
)

// A moving task takes with it what keeps its packets unique, and those that await an echo, in varints:
//
//	clock | highest number sent | count of floors, and each: index | floor
//	count of windows
//	each window: distance from the last identifier | epoch | floor | count of blocks
//	each block: first number | bits
//	count of packets, and each: destination | number | payload
//
// Numbers after the clock are signed distances below it.

// These keep the freeze short. Past them, a packet that was overtaken or lost just before it is left to its transport.
const (
	carriedBlocks  = 4
	carriedPackets = 16
)

func (t *slot) pack(now time.Time) (b []byte) {
	clock := t.lane.path.clock.read(now)
	number := func(n tick) { b = binary.AppendVarint(b, int64(clock-n)) }
	if t.lane.path.marks.earlier != nil { // it may have heard these under the agent's last process
		for id, epoch := range t.lives().all() {
			if p := t.find(id, clock); p.epoch < epoch {
				t.openWindow(p, epoch)
			}
		}
	}
	t.sweep(clock)
	ids := make([]addr.ID, 0, t.peers.byID.Len())
	for id := range t.peers.byID.All() {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	unechoed := t.packFlights(ids, clock)
	ids = slices.DeleteFunc(ids, func(id addr.ID) bool { return t.peers.byID.Get(id).epoch == 0 })
	b = packed.AppendUints(b, clock)
	number(t.sent)
	b = t.packFloors(b, clock)
	b = packed.AppendUints(b, uint64(len(ids)))
	var last addr.ID
	for _, id := range ids {
		p := t.peers.byID.Get(id)
		w := &p.window
		w.trim(1, carriedBlocks, ticks(maxWait))
		if top := w.top(); top+ticks(recovery) < clock { // nothing below it is still being retried
			w.floor, w.blocks = top, nil
		}
		b, last = packed.AppendUints(b, uint64(id-last), uint64(p.epoch)), id
		number(w.floor)
		b = packed.AppendUints(b, uint64(len(w.blocks)))
		for _, block := range w.blocks {
			number(block.first)
			b = packed.AppendUints(b, block.bits)
		}
	}
	return append(b, unechoed...)
}

func (t *slot) packFloors(b []byte, clock tick) []byte {
	var raised []byte
	var count uint64
	for i, n := range cmp.Or(t.peers.floors, &floors{}) {
		if n != 0 {
			raised = binary.AppendVarint(append(raised, byte(i)), int64(clock-n))
			count++
		}
	}
	return append(packed.AppendUints(b, count), raised...)
}

func (t *slot) packFlights(ids []addr.ID, clock tick) []byte {
	var b []byte
	var count uint64
	for _, id := range ids {
		f := t.peers.byID.Get(id).flight
		if f == nil {
			continue
		}
		for _, c := range f.packets {
			if c.flags == 0 && len(c.payload) <= t.PayloadRoom() && count < carriedPackets {
				b = binary.AppendVarint(packed.AppendUints(b, uint64(id)), int64(clock-c.number))
				b = packed.AppendBlob(b, c.payload)
				count++
			}
		}
	}
	return append(packed.AppendUints(nil, count), b...)
}

func (t *slot) unpack(now time.Time, b []byte) error {
	r := packed.NewReader(b)
	theirs := r.UpTo(math.MaxInt64)
	number := func() tick { return theirs - tick(r.Int()) }
	t.sent, t.peers.floors = number(), nil
	t.inherited = t.sent
	clock := t.lane.path.clock.meet(now, theirs)
	t.mark(0, 0, t.sent)
	for range r.Count(2) {
		i, n := int(r.Byte()), number()
		t.raiseFloor(i, n)
		t.lane.path.marks.raise(t.mapping.ID, i, n)
	}
	var id addr.ID
	var spilled []byte
	for range r.Count(4) {
		id += addr.ID(r.Uint())
		p := t.find(id, clock)
		p.epoch = uint32(r.UpTo(math.MaxUint32))
		p.window = window{floor: number(), blocks: make([]block, r.UpTo(carriedBlocks))}
		for i := range p.window.blocks {
			p.window.blocks[i] = block{number(), r.Uint()}
			p.window.last = max(p.window.last, p.window.blocks[i].first+blockSize)
		}
		t.mark(id, p.epoch, p.window.top())
		spilled = t.lives().note(id, p.epoch, spilled)
	}
	for range r.UpTo(carriedPackets) {
		p := t.find(addr.ID(r.Uint()), clock)
		m := wire.Data{Number: number(), Payload: r.Bytes(int(r.UpTo(wire.MaxPayload)))}
		p.sent = max(p.sent, m.Number)
		t.lane.keep(now, p, &m, attempt{at: now}, routes.Answer{})
	}
	if err := r.Finish(); err != nil {
		return fmt.Errorf("its packets' numbers: %w", err)
	}
	if err := t.spill(spilled); err != nil {
		return fmt.Errorf("save its peers' epochs: %w", err)
	}
	return nil
}
