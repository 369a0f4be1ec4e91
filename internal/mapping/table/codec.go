package table

import (
	"encoding/binary"
	"math"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// The encoding is all varints:
//
//	table = last chunk...
//	chunk = tombstoneVersion tombstoneEpoch count entry...
//	      | tombstoneVersion tombstoneEpoch (chunkSize + the chunks in a gap)
//	entry = (skippedSlots<<1 | deleted) locator versionDelta epoch
//
// The caller's envelope supplies the format version and the checksum.
const (
	// TypicalEntryBytes is a generous estimate, for sizing buffers.
	TypicalEntryBytes = 13
)

// Append appends the table's encoding to b.
func (t *Table) Append(b []byte) []byte {
	return t.AppendParts(b, func(b []byte) []byte { return b })
}

// AppendParts is Append, but hands the buffer to drain after each chunk, and
// carries on with the one that drain returns.
func (t *Table) AppendParts(b []byte, drain func([]byte) []byte) []byte {
	b = binary.AppendUvarint(b, uint64(t.last))
	var version addr.Revision
	for index := 0; index < t.indexes(); {
		place, end := t.locate(index)
		c := &t.chunks[place]
		b = binary.AppendUvarint(b, uint64(c.tombstone.version))
		b = binary.AppendUvarint(b, uint64(c.tombstone.epoch))
		count := len(c.entries)
		if end > index+1 {
			count = chunkSize + end - index
		}
		b = binary.AppendUvarint(b, uint64(count))
		var next uint16
		for _, e := range c.entries {
			head := uint64(e.slot-next) << 1
			if e.deleted {
				head |= 1
			}
			b = binary.AppendUvarint(b, head)
			b = binary.AppendUvarint(b, uint64(e.locator))
			b = binary.AppendVarint(b, int64(e.version-version))
			b = binary.AppendUvarint(b, uint64(e.epoch))
			next, version = e.slot+1, e.version
		}
		b, index = drain(b), end
	}
	return b
}

// Decode reads a table that Append wrote, none of whose versions may be above
// newest. The result is meaningless if r has failed.
func Decode(r *packed.Reader, newest addr.Revision) *Table {
	t := &Table{last: addr.ID(r.UpTo(1 << 62))}
	d := decoder{r: r, newest: newest}
	for index := 0; index < t.indexes() && r.Err() == nil; {
		c, span := d.chunk(t.issued(index), int(t.last/chunkSize)-index)
		t.push(c, index, index+span)
		index += span
	}
	if r.Err() != nil { // callers may look at it before they look at r
		return new(Table)
	}
	return t
}

type decoder struct {
	r       *packed.Reader
	newest  addr.Revision
	version addr.Revision // of the previous entry
}

// chunk reads one, or a gap of at most room.
func (d *decoder) chunk(issued, room int) (c chunk, span int) {
	r := d.r
	c.tombstone.version = addr.Revision(r.UpTo(uint64(d.newest)))
	c.tombstone.epoch = uint32(r.UpTo(math.MaxUint32))
	c.tombstone.deleted = c.tombstone.version != 0
	count := int(r.UpTo(uint64(chunkSize + room)))
	if count > chunkSize+1 && c.tombstone.deleted {
		return c, count - chunkSize
	}
	if compacted := count < issued; count > issued || compacted != c.tombstone.deleted || compacted && issued < chunkSize {
		r.Failf("chunk has %d entries for %d identifiers", count, issued)
		return c, 1
	}
	c.entries = make([]entry, count)
	next := 0
	for i := range c.entries {
		head := r.UpTo(2 * chunkSize)
		slot := next + int(head>>1)
		e := entry{slot: uint16(slot), deleted: head&1 != 0, locator: addr.Locator(r.Uint())}
		d.version += addr.Revision(r.Int())
		e.version, e.epoch = d.version, uint32(r.UpTo(math.MaxUint32))
		if slot >= issued || e.version == 0 || e.version > d.newest || e.deleted && e.locator != 0 {
			r.Failf("impossible entry in slot %d at version %d", slot, e.version)
			return c, 1
		}
		if e.deleted {
			c.deleted++
		}
		c.entries[i], next = e, slot+1
	}
	return c, 1
}
