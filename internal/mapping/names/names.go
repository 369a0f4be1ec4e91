// Package names holds tasks' names in memory, both ways, for replicas and routers. It is pure.
//
// The text lies in pages of neighbouring identifiers, and a hash index points back at them. So the collector
// sees one object for 64 names, and a clone shares all that neither copy then writes.
package names

import (
	"iter"
	"math/bits"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/table"
)

const pageSize = 64

// A page is records in order of slot, each a slot, a length and a name. They are replaced and never changed.
type page struct {
	first   addr.ID
	records string
	live    uint64 // a bit for each slot. A removal only clears it, so that a bulk deletion copies little.
}

func bit(id addr.ID) uint64 { return 1 << (id % pageSize) }

// all yields the live records.
func (p page) all(yield func(record string) bool) {
	for rest := p.records; rest != ""; {
		end := 2 + int(rest[1])
		if p.live&bit(addr.ID(rest[0])) != 0 && !yield(rest[:end]) {
			return
		}
		rest = rest[end:]
	}
}

// remove drops the dead records each time that the live ones have halved.
func (p *page) remove(id addr.ID) {
	if p.live &^= bit(id); bits.OnesCount(uint(bits.OnesCount64(p.live))) == 1 {
		p.records = strings.Join(slices.Collect(p.all), "")
	}
}

func (p *page) put(id addr.ID, name string) {
	start, end := p.find(id)
	p.records = p.records[:start] + string([]byte{byte(id % pageSize), byte(len(name))}) + name + p.records[end:]
	p.live |= bit(id)
}

// find returns where a task's record starts and ends. They are equal, and where it would go, if it has none.
func (p page) find(id addr.ID) (start, end int) {
	slot := byte(id % pageSize)
	for start < len(p.records) && p.records[start] <= slot {
		if end = start + 2 + int(p.records[start+1]); p.records[start] == slot {
			return start, end
		}
		start = end
	}
	return start, start
}

// An Index pairs tasks with names, one to one. The zero value is empty. Reads may run concurrently with each
// other, but not with Set or Clone.
type Index struct {
	pages   []page // sorted, and none is empty
	holders hashed // of each name, its task
	parents hashed // of each proper suffix, how many names have it
	len     int
	bytes   int
	digest  uint64
}

// Len returns the number of names.
func (x *Index) Len() int { return x.len }

// Bytes is at least the length of the encoding, less its count.
func (x *Index) Bytes() int { return x.bytes }

// Cost is what a name adds to Bytes.
func Cost(name string) int { return len(name) + 8 }

// Digest returns a checksum in constant time. It is zero if there are no names.
func (x *Index) Digest() uint64 { return x.digest }

func (x *Index) page(id addr.ID) (int, bool) {
	i := sort.Search(len(x.pages), func(i int) bool { return x.pages[i].first+pageSize > id })
	return i, i < len(x.pages) && x.pages[i].first <= id
}

// Of returns a task's name, or "". The result shares memory with its neighbours, so clone it to keep it for long.
func (x *Index) Of(id addr.ID) string {
	if i, ok := x.page(id); ok && x.pages[i].live&bit(id) != 0 {
		start, end := x.pages[i].find(id)
		return x.pages[i].records[start+2 : end]
	}
	return ""
}

// Find returns the task that has a name, or 0.
func (x *Index) Find(name string) addr.ID {
	key := keyOf(name)
	for _, e := range x.holders.from(key) {
		if e.key != key {
			break
		}
		if x.Of(addr.ID(e.value)) == name {
			return addr.ID(e.value)
		}
	}
	return 0
}

// IsParent reports whether some name ends in a dot and then this. It is wrongly true once in 2^64 for each parent.
func (x *Index) IsParent(name string) bool { return x.parents.count(keyOf(name)) > 0 }

// Set gives a task a name, which any other task loses. The name is empty, for none, or has passed addr.CheckName.
func (x *Index) Set(id addr.ID, name string) {
	if name != "" {
		if holder := x.Find(name); holder != 0 {
			x.Set(holder, "")
		}
	}
	old := x.Of(id)
	if old == name {
		return
	}
	x.account(id, old, -1)
	x.account(id, name, +1)
	i, ok := x.page(id)
	if !ok {
		x.pages = slices.Insert(x.pages, i, page{first: id - id%pageSize})
	}
	if p := &x.pages[i]; name != "" {
		p.put(id, name)
	} else if p.remove(id); p.live == 0 {
		x.pages = slices.Delete(x.pages, i, i+1)
	}
}

// account adds a pair to all but the pages, or with a sign of -1 takes it out.
func (x *Index) account(id addr.ID, name string, sign int) {
	if name == "" {
		return
	}
	if e := (entry{keyOf(name), uint64(id)}); sign > 0 {
		x.holders.insert(e)
	} else {
		x.holders.remove(e)
	}
	x.tally(id, name, sign)
	_, parent, _ := strings.Cut(name, ".")
	x.addParents(parent, sign)
}

func (x *Index) tally(id addr.ID, name string, sign int) {
	x.len += sign
	x.bytes += sign * Cost(name)
	x.digest += uint64(sign) * table.Hash(uint64(id), xxhash.Sum64String(name), 0, 0)
}

// addParents counts n more names under a parent, and under each of its own.
func (x *Index) addParents(parent string, n int) {
	for ; parent != ""; _, parent, _ = strings.Cut(parent, ".") {
		x.parents.add(keyOf(parent), n)
	}
}

// All yields the pairs in order of identifier.
func (x *Index) All() iter.Seq2[addr.ID, string] {
	return func(yield func(addr.ID, string) bool) {
		for _, p := range x.pages {
			for record := range p.all {
				if !yield(p.first+addr.ID(record[0]), record[2:]) {
					return
				}
			}
		}
	}
}

// Clone returns an independent copy. It counts as a write to x. The two may then be used concurrently.
func (x *Index) Clone() *Index {
	clone := *x
	clone.pages, clone.holders, clone.parents = slices.Clone(x.pages), x.holders.clone(), x.parents.clone()
	return &clone
}
