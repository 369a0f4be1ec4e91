package table

import "perch.example/perch/addr"

// Build returns a table that holds just these tasks, which are in order. Every other identifier up to
// dead.ID, and on to the end of its chunk, is deleted as of dead's version and epoch.
func Build(tasks []addr.Mapping, dead addr.Mapping) *Table {
	t := &Table{chunks: make([]chunk, (dead.ID+chunkSize-1)/chunkSize), present: len(tasks)}
	t.last = addr.ID(len(t.chunks)) * chunkSize
	for index := range t.chunks {
		c, n := &t.chunks[index], 0
		for n < len(tasks) && tasks[n].ID <= join(index, chunkSize-1) {
			n++
		}
		c.entries = make([]entry, n)
		for i, m := range tasks[:n] {
			_, slot := split(m.ID)
			c.entries[i] = entry{locator: m.Locator, version: m.Version, epoch: m.Epoch, slot: slot}
		}
		if tasks = tasks[n:]; n < chunkSize {
			c.tombstone = entry{version: dead.Version, epoch: dead.Epoch, deleted: true}
		}
		t.digest += c.digest(index)
	}
	if len(tasks) > 0 {
		panic("table: built with a task past the last identifier")
	}
	return t
}
