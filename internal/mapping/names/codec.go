package names

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// AppendParts appends the encoding to b, and passes b through drain now and then. It is varints, and each name
// is given by how it differs from the one before:
//
//	names = count (gap shared-start shared-end length middle)...
func (x *Index) AppendParts(b []byte, drain func([]byte) []byte) []byte {
	b = packed.AppendUints(b, uint64(x.len))
	var lastID addr.ID
	var last string
	for id, name := range x.All() {
		start, end, most := 0, 0, min(len(name), len(last))
		for start < most && name[start] == last[start] {
			start++
		}
		for start+end < most && name[len(name)-1-end] == last[len(last)-1-end] {
			end++
		}
		middle := name[start : len(name)-end]
		b = drain(append(packed.AppendUints(b, uint64(id-lastID-1), uint64(start), uint64(end), uint64(len(middle))), middle...))
		lastID, last = id, name
	}
	return b
}

// Append appends the encoding to b.
func (x *Index) Append(b []byte) []byte {
	return x.AppendParts(b, func(b []byte) []byte { return b })
}

// Decode reads what Append wrote. Failures go to r.
func Decode(r *packed.Reader) *Index {
	x, count := new(Index), r.Count(4)
	var (
		id, first     addr.ID
		name, records []byte
		last          []byte
		live          uint64
	)
	turnPage := func() {
		if len(records) > 0 {
			x.pages, records, live = append(x.pages, page{first, string(records), live}), records[:0], 0
		}
	}
	for range count {
		id += 1 + addr.ID(r.UpTo(math.MaxInt64-uint64(min(id, math.MaxInt64))))
		start := int(r.UpTo(uint64(len(last))))
		end := int(r.UpTo(uint64(len(last) - start)))
		name = append(append(append(name[:0], last[:start]...), r.Blob()...), last[len(last)-end:]...)
		if r.Err() != nil || len(name) > addr.MaxName || id > math.MaxInt64 {
			r.Failf("task %d has an impossible name", uint64(id))
			return new(Index)
		}
		if id-id%pageSize != first {
			turnPage()
			first = id - id%pageSize
		}
		records = append(append(records, byte(id%pageSize), byte(len(name))), name...)
		name, last, live = last, name, live|bit(id)
	}
	turnPage()
	tallied := make(chan error) // a router's start waits for both halves, which share only the pages
	go func() { tallied <- x.tallyAll() }()
	held := x.findHolders(count)
	if err := cmp.Or(<-tallied, held); err != nil {
		r.Failf("%v", err)
	}
	return x
}

// A parentRun is neighbours that differ only in their first label, as most do.
type parentRun struct {
	parent string
	names  int
}

// tallyAll checks the names in the pages, and works out all but holders.
func (x *Index) tallyAll() error {
	var run parentRun
	for id, name := range x.All() {
		if err := addr.CheckName(name); err != nil {
			return err
		}
		x.tally(id, name, +1)
		if _, parent, _ := strings.Cut(name, "."); parent != run.parent {
			x.addParents(run.parent, run.names)
			run = parentRun{parent: parent}
		}
		run.names++
	}
	x.addParents(run.parent, run.names)
	return nil
}

// findHolders fills holders from the pages. Sorting each bucket once takes a fraction of the time of inserting in order.
func (x *Index) findHolders(count int) error {
	x.holders = sized(count)
	for id, name := range x.All() {
		key := keyOf(name)
		b := x.holders.own(key)
		b.entries = append(b.entries, entry{key, uint64(id)})
	}
	x.holders.sort()
	for _, b := range x.holders {
		for i, e := range b.entries {
			for _, other := range b.entries[i+1:] {
				if other.key != e.key {
					break
				}
				if name := x.Of(addr.ID(e.value)); name == x.Of(addr.ID(other.value)) {
					return fmt.Errorf("two tasks are named %q", name)
				}
			}
		}
	}
	return nil
}
