package table

import (
	"cmp"
	"iter"
	"slices"

	"perch.example/perch/addr"
)

// Build returns a table that holds just these tasks, which are in order. Every other identifier up to
// dead.ID, and on to the end of its chunk, is deleted as of dead's version and epoch. Those take memory unless
// gaps are allowed, which change the digest. Unless missingFrom is 0, those from there on are only Missing.
func Build(tasks iter.Seq[addr.Mapping], dead addr.Mapping, gaps bool, missingFrom addr.ID) *Table {
	t := &Table{last: (dead.ID + chunkSize - 1) / chunkSize * chunkSize}
	border, firstMissing := split(cmp.Or(missingFrom, t.last+1))
	deleted := entry{version: dead.Version, epoch: dead.Epoch, deleted: true}
	open, entries := 0, make([]entry, 0, chunkSize)
	closeUpTo := func(index int) {
		for open < index {
			c, end := chunk{entries: slices.Clip(append([]entry{}, entries...)), tombstone: deleted}, index
			if open >= border {
				c.tombstone.epoch = MissingEpoch
			} else {
				end = min(end, border)
			}
			if open == border {
				c.fillBelow(firstMissing, deleted)
			}
			if len(c.entries) == chunkSize {
				c.tombstone = entry{}
			}
			if !gaps || len(c.entries) > 0 || end-open < minGap {
				end = open + 1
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

// fillBelow gives a deletion to each of the first slots that has no entry.
func (c *chunk) fillBelow(end uint16, deleted entry) {
	for deleted.slot = range end {
		if i, held := c.find(deleted.slot); !held {
			c.entries = slices.Insert(c.entries, i, deleted)
			c.deleted++
		}
	}
}
