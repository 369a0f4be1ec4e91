// Package aliases settles by which IPv4 address gateways show each task whose identifier does not fit one. Every router
// works that out alike from its table, and gateways ask them. See journal/ipv4.md.
package aliases

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/table"
)

const (
	// FirstLate is the first identifier that does not fit.
	FirstLate addr.ID = 1 << 27
	// Count is how many aliases there are for such tasks.
	Count = 1 << 26
	// most keeps the search for a free one short.
	most = Count / 4 * 3
	// batch identifiers take about 20 ms.
	batch = 1 << 17
)

// A Number is an alias's place among those.
type Number uint32

// Hash returns an address's first choice, in a range of any size.
func Hash(address [16]byte) uint32 {
	hash := sha256.Sum256(address[:])
	return binary.BigEndian.Uint32(hash[:])
}

func firstChoice(id addr.ID) Number { return Number(Hash(id.Addr().As16()) % Count) }

// A Registry gives each identifier that was ever issued, in order, the first free alias from its first choice on. So a task's
// depends on no later task, and on no deletion. It does that only once it is asked. The zero value is ready, and is safe for
// concurrent use.
type Registry struct {
	mu sync.Mutex
	registry
}

type registry struct {
	through   addr.ID
	given     int
	taken     []uint64           // a bit for each alias
	holders   map[Number]addr.ID // but for those that had been deleted by then
	displaced map[addr.ID]Number // those of them that lack their first choice
}

// Reset must follow any change to which of the table's earlier identifiers were issued.
func (r *Registry) Reset() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.registry = registry{}
}

// An Entry joins a task to its alias. One without a task says that there is none.
type Entry struct {
	Task  addr.ID
	Alias Number
}

// Find completes an entry that has a task, or else one that has only an alias. It reports false if it cannot tell yet.
func (r *Registry) Find(tasks *table.Table, e Entry) (found Entry, sure bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(tasks)
	if alias, ok := r.displaced[e.Task]; ok {
		e.Alias = alias
	} else if e.Task != 0 {
		e.Alias = firstChoice(e.Task)
	}
	if holder := r.holders[e.Alias]; holder != 0 && (e.Task == 0 || e.Task == holder) {
		return Entry{holder, e.Alias}, true
	}
	return Entry{}, r.through >= max(tasks.Last(), e.Task)
}

func (r *registry) advance(tasks *table.Table) {
	if len(r.holders) > 2*tasks.Len()+batch { // most have been deleted
		*r = registry{}
	}
	if r.through = max(r.through, FirstLate-1); r.through >= tasks.Last() {
		return
	} else if r.taken == nil {
		r.taken, r.holders, r.displaced = make([]uint64, Count/64), map[Number]addr.ID{}, map[addr.ID]Number{}
	}
	left := batch
	reach := func(last addr.ID) bool {
		for ; r.through < last && left > 0; left-- {
			r.through++
			r.give(tasks, r.through)
		}
		return r.through >= last
	}
	for first, last := range tasks.MissingRuns() {
		if !reach(first - 1) {
			return
		}
		r.through = max(r.through, last)
	}
	reach(tasks.Last())
}

func (r *registry) give(tasks *table.Table, id addr.ID) {
	if r.given == most {
		return
	}
	first := firstChoice(id)
	alias := first
	for r.taken[alias/64]&(1<<(alias%64)) != 0 {
		alias = (alias + 1) % Count
	}
	r.taken[alias/64] |= 1 << (alias % 64)
	r.given++
	if _, status := tasks.Get(id); status == table.Present {
		if r.holders[alias] = id; alias != first {
			r.displaced[id] = alias
		}
	}
}
