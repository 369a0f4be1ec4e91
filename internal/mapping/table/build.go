package table

import (
	"iter"
	"slices"

	"perch.example/perch/addr"
)

// Build returns a table that holds just these tasks, which are in order. Every other identifier up to
// dead.ID, and on to the end of its chunk, is deleted as of dead's version and epoch.
func Build(tasks iter.Seq[addr.Mapping], dead addr.Mapping) *Table {
	t := &Table{chunks: make([]chunk, (dead.ID+chunkSize-1)/chunkSize)}
	t.last = addr.ID(len(t.chunks)) * chunkSize
	open, entries := 0, make([]entry, 0, chunkSize)
	closeUpTo := func(index int) {
		for ; open < index; open, entries = open+1, entries[:0] {
			c := &t.chunks[open]
			if c.entries = slices.Clip(append([]entry{}, entries...)); len(entries) < chunkSize {
				c.tombstone = entry{version: dead.Version, epoch: dead.Epoch, deleted: true}
			}
			t.digest += c.digest(open)
			t.present += len(entries)
		}
	}
	for m := range tasks {
		if m.ID > t.last {
			panic("table: built with a task past the last identifier")
		}
		index, slot := split(m.ID)
		closeUpTo(index)
		entries = append(entries, entry{locator: m.Locator, version: m.Version, epoch: m.Epoch, slot: slot})
	}
	closeUpTo(len(t.chunks))
	return t
}
