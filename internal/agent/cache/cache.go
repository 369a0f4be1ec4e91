// Package cache owns the one rule by which a host learns mappings: a version never goes back, even for
// an identifier that has been evicted. It is pure.
//
// The table is open-addressed and holds no pointers, so the garbage collector never scans it.
package cache

import (
	"iter"
	"sync/atomic"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// DefaultLimit entries take 4 MiB, and hold the peers of a task that a whole fleet talks to. The table
// grows only as it fills: 5,000 entries take 256 KiB.
const DefaultLimit = 1 << 16

// Entry is a cached mapping. A lost or deleted task keeps one, without a locator.
type Entry struct {
	ID      addr.ID
	Locator addr.Locator
	Version addr.Revision
	Epoch   uint32

	marks uint32 // read and written atomically, as Use may run in parallel
}

const (
	idleMask = 1<<8 - 1 // calls of Age since it was learned or used
	used     = 1 << 8   // since the eviction hand last passed
	doubted  = 1 << 9
	unlisted = 1 << 10
)

func (e *Entry) marked(mask uint32) uint32 { return atomic.LoadUint32(&e.marks) & mask }

// Idle returns how often the cache has aged since the entry was last used, up to 255.
func (e *Entry) Idle() int { return int(e.marked(idleMask)) }

// Doubted reports whether news of the task may have been missed.
func (e *Entry) Doubted() bool { return e.marked(doubted) != 0 }

// Doubt marks the entry until a hint confirms or replaces it.
func (e *Entry) Doubt() { e.marks |= doubted }

// Unlisted reports whether the host has stopped asking for news of the task.
func (e *Entry) Unlisted() bool { return e.marked(unlisted) != 0 }

// Unlist marks the entry as unlisted, and so as doubted.
func (e *Entry) Unlist() { e.marks |= unlisted | doubted }

// List says that the host asks for news of the task.
func (e *Entry) List() { e.marks &^= unlisted }

// Mapping returns the entry's mapping.
func (e *Entry) Mapping() addr.Mapping {
	return addr.Mapping{ID: e.ID, Locator: e.Locator, Version: e.Version, Epoch: e.Epoch}
}

// Cache holds a bounded number of mappings. Entries that it returns are valid until the next Learn.
// Peek, Use and Wants may run in parallel with each other, and with nothing that changes the cache.
type Cache struct {
	slots     []Entry // a power of two, at most three quarters full; ID 0 is free
	len       int
	limit     int
	hand      int
	floor     addr.Revision
	evictions uint64
}

// New returns an empty cache of at most limit entries, or DefaultLimit for zero. The host must never
// have used a version above floor.
func New(limit int, floor addr.Revision) *Cache {
	if limit <= 0 {
		limit = DefaultLimit
	}
	return &Cache{slots: make([]Entry, 8), limit: limit, floor: floor}
}

// Len returns the number of entries.
func (c *Cache) Len() int { return c.len }

// Floor returns a revision no lower than any version that the cache has forgotten.
func (c *Cache) Floor() addr.Revision { return c.floor }

// Evictions returns how many entries have made way for others.
func (c *Cache) Evictions() uint64 { return c.evictions }

// Peek returns an identifier's entry, or nil.
func (c *Cache) Peek(id addr.ID) *Entry {
	if e := &c.slots[c.find(id)]; e.ID != 0 {
		return e
	}
	return nil
}

// Use is Peek, and also puts off the entry's eviction.
func (c *Cache) Use(id addr.ID) *Entry {
	e := c.Peek(id)
	if e != nil && e.marked(used|idleMask) != used {
		atomic.StoreUint32(&e.marks, e.marked(doubted|unlisted)|used)
	}
	return e
}

// Wants reports whether Learn would install a hint.
func (c *Cache) Wants(h wire.Hint) bool {
	if e := c.Peek(h.ID); e != nil {
		return h.Version > e.Version
	}
	// A hint that held at or after the floor is at least as new as whatever was forgotten. Identifiers
	// that were never issued have version zero, and a flood of them must not push out real entries.
	return h.AsOf >= c.floor && h.Version != 0 && h.ID != 0
}

// Learn applies a hint of any kind, and reports whether it installed a new version.
func (c *Cache) Learn(h wire.Hint) bool {
	e, fresh := c.Peek(h.ID), Entry{ID: h.ID, Locator: h.Locator, Version: h.Version, Epoch: h.Epoch}
	if !c.Wants(h) {
		if e != nil && h.Version == e.Version {
			e.marks &^= doubted
		}
		return false
	}
	if e != nil {
		fresh.marks = e.marked(used | idleMask)
		*e = fresh
		return true
	}
	if c.len == c.limit {
		c.evict()
	} else if 4*(c.len+1) > 3*len(c.slots) {
		c.grow()
	}
	c.slots[c.find(h.ID)] = fresh
	c.len++
	return true
}

// Age marks the end of a period, for Idle.
func (c *Cache) Age() {
	for e := range c.All() {
		if e.Idle() < idleMask {
			e.marks++
		}
	}
}

// All visits the entries. The loop must not call Learn.
func (c *Cache) All() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for i := range c.slots {
			if e := &c.slots[i]; e.ID != 0 && !yield(e) {
				return
			}
		}
	}
}

func (c *Cache) home(id addr.ID) int { return int(addr.Mix(0, uint64(id))) & (len(c.slots) - 1) }

// find returns the identifier's slot, or the free one where it belongs.
func (c *Cache) find(id addr.ID) int {
	i := c.home(id)
	for c.slots[i].ID != id && c.slots[i].ID != 0 {
		i = (i + 1) & (len(c.slots) - 1)
	}
	return i
}

func (c *Cache) grow() {
	old := c.slots
	c.slots = make([]Entry, 2*len(old))
	for _, e := range old {
		if e.ID != 0 {
			c.slots[c.find(e.ID)] = e
		}
	}
}

// evict removes an entry that has not been used for a turn of the hand. The hand moves in long odd
// strides: sweeping slot by slot would empty one end of the table and pack the other into long runs.
func (c *Cache) evict() {
	stride := len(c.slots)*5/13 | 1
	for {
		c.hand = (c.hand + stride) & (len(c.slots) - 1)
		e := &c.slots[c.hand]
		if e.ID != 0 && e.marked(used) == 0 {
			c.floor = max(c.floor, e.Version)
			c.remove(c.hand)
			c.evictions++
			return
		}
		e.marks &^= used
	}
}

// remove frees a slot, and moves back the entries whose probes passed through it.
func (c *Cache) remove(hole int) {
	mask := len(c.slots) - 1
	for i := (hole + 1) & mask; c.slots[i].ID != 0; i = (i + 1) & mask {
		if (i-c.home(c.slots[i].ID))&mask >= (i-hole)&mask {
			c.slots[hole], hole = c.slots[i], i
		}
	}
	c.slots[hole] = Entry{}
	c.len--
}
