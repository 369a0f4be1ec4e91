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
//	entry = (skippedSlots<<1 | deleted) locator versionDelta epoch
//
// The caller's envelope supplies the format version and the checksum.
const (
	minChunkBytes = 3
	minEntryBytes = 4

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
	for i := range t.chunks {
		c := &t.chunks[i]
		b = binary.AppendUvarint(b, uint64(c.tombstone.version))
		b = binary.AppendUvarint(b, uint64(c.tombstone.epoch))
		b = binary.AppendUvarint(b, uint64(len(c.entries)))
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
		b = drain(b)
	}
	return b
}

// Decode reads a table that Append wrote, none of whose versions may be above
// newest. The result is meaningless if r has failed.
func Decode(r *packed.Reader, newest addr.Revision) *Table {
	t := &Table{last: addr.ID(r.UpTo(uint64(r.Len()/minChunkBytes) * chunkSize))}
	t.chunks = make([]chunk, (t.last+chunkSize-1)/chunkSize)
	d := decoder{r: r, newest: newest}
	for index := 0; index < len(t.chunks) && r.Err() == nil; index++ {
		c := d.chunk(t.issued(index))
		t.chunks[index] = c
		t.present += len(c.entries) - int(c.deleted)
		t.digest += c.digest(index)
	}
	return t
}

type decoder struct {
	r       *packed.Reader
	newest  addr.Revision
	version addr.Revision // of the previous entry
}

func (d *decoder) chunk(issued int) chunk {
	r := d.r
	var c chunk
	c.tombstone.version = addr.Revision(r.UpTo(uint64(d.newest)))
	c.tombstone.epoch = uint32(r.UpTo(math.MaxUint32))
	c.tombstone.deleted = c.tombstone.version != 0
	count := r.Count(minEntryBytes)
	if compacted := count < issued; count > issued || compacted != c.tombstone.deleted || compacted && issued < chunkSize {
		r.Failf("chunk has %d entries for %d identifiers", count, issued)
		return c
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
			return c
		}
		if e.deleted {
			c.deleted++
		}
		c.entries[i], next = e, slot+1
	}
	return c
}
