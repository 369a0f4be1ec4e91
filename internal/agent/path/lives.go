package path

import (
	"encoding/binary"
	"errors"
	"iter"
	"sync/atomic"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	livesPerBucket = 512
	// A peer's entry is within lifeProbes of its hash. If those are all taken, it goes to the Ledger.
	lifeProbes = 16
	lifeWords  = wire.Buckets * 2 * livesPerBucket
)

// lives has the latest epoch of each restarted peer that a bucket's tasks have heard, as pairs of an identifier and an
// epoch. It is in the marks' memory, so a task that outlives its agent still refuses the peer's older copies.
type lives []tick

func (m *marks) lives(task addr.ID) lives {
	if m.live == nil {
		return nil
	}
	return m.live[floorWords+wire.Bucket(task)*2*livesPerBucket:][:2*livesPerBucket]
}

// entry returns a peer's, or the one that it would take, or nil.
func (l lives) entry(peer addr.ID) []tick {
	for probe := range uint64(lifeProbes) {
		if e := l[(addr.Mix(uint64(peer), 0)+probe)%livesPerBucket*2:][:2]; e[0] == tick(peer) || e[0] == 0 {
			return e
		}
	}
	return nil
}

// outlived reports whether a later life of a peer has been heard.
func (l lives) outlived(peer addr.ID, epoch uint32) bool {
	if l == nil {
		return false
	}
	e := l.entry(peer)
	return e != nil && e[0] == tick(peer) && tick(epoch) < e[1]
}

// note saves a peer's epoch. If it has no room, it appends that to spilled.
func (l lives) note(peer addr.ID, epoch uint32, spilled []byte) []byte {
	if l == nil || epoch <= 1 {
		return spilled
	}
	e := l.entry(peer)
	if e == nil {
		return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(spilled, uint64(peer)), epoch)
	}
	if e[0] != tick(peer) {
		atomic.StoreUint64(&e[1], 0) // first, so that no kill leaves a peer with another's epoch
		atomic.StoreUint64(&e[0], tick(peer))
	}
	e[1] = max(e[1], tick(epoch))
	return spilled
}

func (l lives) all() iter.Seq2[addr.ID, uint32] {
	return func(yield func(addr.ID, uint32) bool) {
		for i := 0; i < len(l); i += 2 {
			if l[i] != 0 && !yield(addr.ID(l[i]), uint32(l[i+1])) {
				return
			}
		}
	}
}

// A Ledger keeps records for each task, for the agent's next process. It is safe for concurrent use.
type Ledger interface {
	// Append adds all of some records or none.
	Append(task addr.ID, records []byte) error
	Records(task addr.ID) []byte
	Drop(task addr.ID)
}

// SpillTo is for a path that has Config.Marks, before any task is attached. Without it, tasks hear only so many restarted peers.
func (p *Path) SpillTo(l Ledger) { p.marks.ledger = l }

const spilledSize = 12

// spill saves the epochs that the lives had no room for.
func (t *slot) spill(spilled []byte) error {
	if len(spilled) == 0 {
		return nil
	} else if t.lane.path.marks.ledger == nil {
		return errors.New("no room for another restarted peer")
	}
	return t.lane.path.marks.ledger.Append(t.mapping.ID, spilled)
}

// recall takes back what the task has spilled.
func (t *slot) recall() {
	if t.lane.path.marks.ledger == nil {
		return
	}
	for b := t.lane.path.marks.ledger.Records(t.mapping.ID); len(b) >= spilledSize; b = b[spilledSize:] {
		if p, epoch := t.find(addr.ID(binary.BigEndian.Uint64(b)), 0), binary.BigEndian.Uint32(b[8:]); p.epoch < epoch {
			t.openWindow(p, epoch)
		}
	}
}
