package table

import (
	"fmt"
	"iter"
	"slices"

	"perch.example/perch/addr"
)

// MissingEpoch is the epoch of an identifier under which a task may yet turn up. No deletion has
// it, and it fences no copy.
const MissingEpoch = 1

func (c *chunk) hasMissing() bool { return c.tombstone.deleted && c.tombstone.epoch == MissingEpoch }

// Missing reports whether Build left an identifier open, and no task has been found under it. Get calls it deleted.
func (t *Table) Missing(id addr.ID) bool {
	if id == 0 || id > t.last {
		return false
	}
	index, slot := split(id)
	c := t.chunk(index)
	_, held := c.find(slot)
	return !held && c.hasMissing()
}

// Find adds a task that was Missing.
func (t *Table) Find(m addr.Mapping) error {
	if !t.Missing(m.ID) {
		return fmt.Errorf("table: %v is not missing", m.ID)
	}
	index, slot := split(m.ID)
	if since := t.chunk(index).tombstone.version; m.Version <= since {
		return fmt.Errorf("table: %v from %d to %d: %w", m.ID, since, m.Version, ErrOlder)
	}
	t.separate(index)
	c := t.chunk(index)
	t.digest -= c.digest(index)
	c.own()
	i, _ := c.find(slot)
	c.entries = slices.Insert(c.entries, i, entry{locator: m.Locator, version: m.Version, epoch: m.Epoch, slot: slot})
	if len(c.entries) == chunkSize {
		c.tombstone = entry{}
	}
	t.digest += c.digest(index)
	t.present++
	return nil
}

// separate splits the gap that an index is in, if any, so that it has a chunk of its own.
func (t *Table) separate(index int) {
	if !slices.ContainsFunc(t.gaps, func(g gap) bool { return g.first <= index && index < g.end }) {
		return
	}
	old := *t
	*t = Table{last: old.last}
	for first := 0; first < old.indexes(); {
		place, end := old.locate(first)
		if first < index {
			end = min(end, index)
		} else if first == index {
			end = index + 1
		}
		t.push(old.chunks[place], first, end)
		first = end
	}
}

// MissingRuns yields the first and last of each run of Missing identifiers, in order. Runs may adjoin.
func (t *Table) MissingRuns() iter.Seq2[addr.ID, addr.ID] {
	return func(yield func(first, last addr.ID) bool) {
		for index := 0; index < t.indexes(); {
			place, end := t.locate(index)
			if c, first := &t.chunks[place], join(index, 0); c.hasMissing() {
				for _, e := range c.entries {
					id := join(index, e.slot)
					if id > first && !yield(first, id-1) {
						return
					}
					first = id + 1
				}
				if first < join(end, 0) && !yield(first, join(end, 0)-1) {
					return
				}
			}
			index = end
		}
	}
}
