package path

import (
	"iter"
	"sync/atomic"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	livesPerBucket = 512
	// A peer's entry is within lifeProbes of its hash. If those are all taken, the first is given up.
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

// entry returns a peer's, or the one that it would take.
func (l lives) entry(peer addr.ID) []tick {
	at := func(probe uint64) []tick { return l[(addr.Mix(uint64(peer), 0)+probe)%livesPerBucket*2:][:2] }
	for probe := range uint64(lifeProbes) {
		if e := at(probe); e[0] == tick(peer) || e[0] == 0 {
			return e
		}
	}
	return at(0)
}

// admit notes a peer's epoch, and reports false if a later one has been heard.
func (l lives) admit(peer addr.ID, epoch uint32) bool {
	if l == nil {
		return true
	}
	e := l.entry(peer)
	if e[0] == tick(peer) && tick(epoch) < e[1] {
		return false
	}
	if epoch > 1 {
		if e[0] != tick(peer) {
			atomic.StoreUint64(&e[1], 0) // first, so that no kill leaves a peer with another's epoch
			atomic.StoreUint64(&e[0], tick(peer))
		}
		e[1] = tick(epoch)
	}
	return true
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
