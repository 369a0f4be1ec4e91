package table

import (
	"slices"

	"perch.example/perch/addr"
)

// chunkSize identifiers share a chunk. It is part of the stored format. At
// 24 KiB, the copy that a write makes after a clone takes a few microseconds.
const chunkSize = 1024

func split(id addr.ID) (index int, slot uint16) {
	return int((id - 1) / chunkSize), uint16((id - 1) % chunkSize)
}

func join(index int, slot uint16) addr.ID {
	return addr.ID(index)*chunkSize + addr.ID(slot) + 1
}

type entry struct {
	locator addr.Locator
	version addr.Revision
	epoch   uint32
	slot    uint16
	deleted bool
}

func (e *entry) mapping(id addr.ID, floor addr.Revision) addr.Mapping {
	return addr.Mapping{ID: id, Locator: e.locator, Version: max(e.version, floor), Epoch: e.epoch}
}

func (e *entry) digest(index int) uint64 {
	rest := uint64(e.epoch) << 1
	if e.deleted {
		rest |= 1
	}
	return Hash(uint64(join(index, e.slot)), uint64(e.locator), uint64(e.version), rest)
}

// Hash mixes four words into one. A sum of such hashes is a digest of a set
// that can be updated one member at a time.
func Hash(a, b, c, d uint64) uint64 {
	return mix(mix(mix(mix(a)^b)^c) ^ d)
}

// mix is one step of SplitMix64.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

type chunk struct {
	entries   []entry // sorted by slot; entries[slot] until the first compaction
	tombstone entry   // answers for every slot that compaction dropped; zero until then
	deleted   uint16  // deletions among entries
	owned     bool    // no other table shares entries
}

func (c *chunk) find(slot uint16) (int, bool) {
	if !c.tombstone.deleted {
		return int(slot), true
	}
	return slices.BinarySearchFunc(c.entries, slot, func(e entry, slot uint16) int {
		return int(e.slot) - int(slot)
	})
}

// own makes entries safe to write.
func (c *chunk) own() {
	if c.owned {
		return
	}
	room := chunkSize
	if c.tombstone.deleted {
		room = len(c.entries)
	}
	c.entries = append(make([]entry, 0, room), c.entries...)
	c.owned = true
}

// compact folds the deletions into the tombstone, which keeps their highest
// version so that no identifier's version goes back.
func (c *chunk) compact() {
	kept := make([]entry, 0, len(c.entries)-int(c.deleted))
	for _, e := range c.entries {
		if !e.deleted {
			kept = append(kept, e)
			continue
		}
		c.tombstone.deleted = true
		c.tombstone.version = max(c.tombstone.version, e.version)
		c.tombstone.epoch = max(c.tombstone.epoch, e.epoch)
	}
	c.entries, c.deleted, c.owned = kept, 0, true
}

func (c *chunk) digest(index int) uint64 {
	var sum uint64
	if c.tombstone.deleted {
		sum = c.tombstone.digest(index)
	}
	for i := range c.entries {
		sum += c.entries[i].digest(index)
	}
	return sum
}
