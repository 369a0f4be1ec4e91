package table

import (
	"iter"
	"slices"

	"perch.example/perch/addr"
)

// Build returns a table that holds just these tasks, which are in order. Every other identifier up to
// dead.ID, and on to the end of its chunk, is deleted as of dead's version and epoch. Those take memory unless
// gaps are allowed, which change the digest.
func Build(tasks iter.Seq[addr.Mapping], dead addr.Mapping, gaps bool) *Table {
	t := &Table{last: (dead.ID + chunkSize - 1) / chunkSize * chunkSize}
	open, entries := 0, make([]entry, 0, chunkSize)
	closeUpTo := func(index int) {
		for open < index {
			c := chunk{entries: slices.Clip(append([]entry{}, entries...))}
			if len(entries) < chunkSize {
				c.tombstone = entry{version: dead.Version, epoch: dead.Epoch, deleted: true}
			}
			end := open + 1
			if gaps && len(entries) == 0 && index-open >= minGap {
				end = index
			}
			t.push(c, open, end)
			open, entries = end, entries[:0]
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
	closeUpTo(t.indexes())
	return t
}
