package table

import (
	"fmt"
	"iter"
	"slices"
	"sort"

	"perch.example/perch/addr"
)

// MissingEpoch is the epoch of an identifier under which a task may yet turn up. No deletion has
// it, and it fences no copy.
const MissingEpoch = 1

func (c *chunk) hasMissing() bool { return c.tombstone.deleted && c.tombstone.epoch == MissingEpoch }

// Missing reports whether an identifier was skipped, and no task has been found under it. Get calls it deleted.
func (t *Table) Missing(id addr.ID) bool {
	if id == 0 || id > t.last {
		return false
	}
	index, slot := split(id)
	c := t.chunk(index)
	_, held := c.find(slot)
	return !held && c.hasMissing()
}

// Find adds a task that was Missing, or a life that began after its deletion on another timeline.
func (t *Table) Find(m addr.Mapping) error {
	old, status := t.Get(m.ID)
	if !t.Missing(m.ID) && (status != Deleted || m.Epoch <= old.Epoch) {
		return fmt.Errorf("table: %v is not missing", m.ID)
	}
	if m.Version <= old.Version {
		return fmt.Errorf("table: %v from %d to %d: %w", m.ID, old.Version, m.Version, ErrOlder)
	}
	t.Overwrite(m)
	return nil
}

// Overwrite gives an identifier up to Last a mapping, whatever the table said of it.
func (t *Table) Overwrite(m addr.Mapping) {
	index, slot := split(m.ID)
	t.separate(index)
	c, e := t.chunk(index), entry{locator: m.Locator, version: m.Version, epoch: m.Epoch, slot: slot}
	c.own()
	t.digest += e.digest(index)
	i, held := c.find(slot)
	if held {
		if t.digest -= c.entries[i].digest(index); c.entries[i].deleted {
			c.deleted--
			t.present++
		}
		c.entries[i] = e
		return
	}
	t.present++
	if c.entries = slices.Insert(c.entries, i, e); len(c.entries) == chunkSize {
		t.digest -= c.tombstone.digest(index)
		c.tombstone = entry{}
	}
}

// RaiseVersions gives every identifier a version that is at least floor, in constant time. The encoding leaves it out.
func (t *Table) RaiseVersions(floor addr.Revision) { t.floor = floor }

// Floor returns what RaiseVersions was last given.
func (t *Table) Floor() addr.Revision { return t.floor }

// Skip makes the unissued identifiers Missing as of a version, up to the end of the chunk that has through.
func (t *Table) Skip(through addr.ID, version addr.Revision) {
	missing, first := entry{version: version, epoch: MissingEpoch, deleted: true}, t.indexes()
	if t.last%chunkSize != 0 { // it was never compacted, so its deletions have entries of their own
		t.chunk(first - 1).tombstone = missing
		t.digest += missing.digest(first - 1)
	}
	if t.last = (max(through, t.last) + chunkSize - 1) / chunkSize * chunkSize; t.indexes() > first {
		t.push(chunk{tombstone: missing}, first, t.indexes())
	}
}

// separate splits the gap that an index is in, if any, so that it has a chunk of its own.
func (t *Table) separate(index int) {
	i := sort.Search(len(t.gaps), func(i int) bool { return t.gaps[i].end > index })
	if i == len(t.gaps) || t.gaps[i].first > index {
		return
	}
	g, parts := t.gaps[i], Table{}
	whole := t.chunks[g.place]
	for _, span := range [][2]int{{g.first, index}, {index, index + 1}, {index + 1, g.end}} {
		if span[0] < span[1] {
			parts.push(chunk{tombstone: whole.tombstone}, span[0], span[1])
		}
	}
	for j := range parts.gaps {
		parts.gaps[j].place += g.place
	}
	for j := i + 1; j < len(t.gaps); j++ {
		t.gaps[j].place += len(parts.chunks) - 1
	}
	t.gaps = slices.Replace(t.gaps, i, i+1, parts.gaps...)
	t.chunks = slices.Replace(t.chunks, g.place, g.place+1, parts.chunks...)
	t.digest += parts.digest - whole.digest(g.first)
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
