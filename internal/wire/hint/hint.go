// Package hint limits and batches the hints that hosts and routers send. It is pure.
package hint

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// Interval is how long a hint is not repeated for. It is short, so that a lost hint is soon replaced.
	Interval = 5 * time.Millisecond

	// MaxPending is the most hints that wait for one Flush.
	MaxPending = 4096
)

// Stats counts hints.
type Stats struct {
	Sent, Suppressed, Shed uint64
}

// Batcher collects hints until Flush. The zero Batcher is ready, and takes no memory until it is used.
type Batcher struct {
	// Slots is how many recent hints are remembered; zero means 128. Forgetting one only repeats it.
	Slots int
	Stats Stats

	recent  []sent
	pending []pending
	message wire.Hints
}

type sent struct {
	key uint64
	at  time.Time
}

type pending struct {
	to     addr.Locator
	kind   wire.HintKind
	hint   wire.Hint
	number uint64
}

// Add queues a hint that the packet of some number drew, unless the same version of the same mapping has just gone to the same host.
func (b *Batcher) Add(now time.Time, to addr.Locator, kind wire.HintKind, h wire.Hint, number uint64) {
	if b.recent == nil {
		b.recent = make([]sent, cmp.Or(b.Slots, 128))
	}
	key := addr.Mix(addr.Mix(uint64(to)<<8|uint64(kind), uint64(h.ID)), uint64(h.Version))
	switch slot := &b.recent[key%uint64(len(b.recent))]; {
	case slot.key == key && now.Sub(slot.at).Abs() < Interval:
		b.Stats.Suppressed++
	case len(b.pending) == MaxPending:
		b.Stats.Shed++
	default:
		*slot = sent{key, now}
		b.pending = append(b.pending, pending{to, kind, h, number})
	}
}

// Flush sends what is queued, in as few datagrams as it fits.
func (b *Batcher) Flush(out wire.Sender) {
	slices.SortFunc(b.pending, func(x, y pending) int {
		return cmp.Or(cmp.Compare(x.to, y.to), cmp.Compare(x.kind, y.kind))
	})
	m := &b.message
	for i, p := range b.pending {
		m.Kind, m.Number, m.Hints = p.kind, max(m.Number, p.number), append(m.Hints, p.hint)
		next := b.pending[i+1:]
		if len(next) == 0 || next[0].to != p.to || next[0].kind != p.kind || len(m.Hints) == wire.MaxHints {
			out.Send(p.to, m)
			m.Number, m.Hints = 0, m.Hints[:0]
		}
	}
	b.Stats.Sent += uint64(len(b.pending))
	b.pending = b.pending[:0]
}
