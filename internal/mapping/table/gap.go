package table

import "sort"

// minGap empty chunks in a row are worth keeping as one.
const minGap = 16

// A gap is a run of chunks in which no task is left, as when a restored store skips identifiers. It is stored as one
// chunk with only a tombstone.
type gap struct {
	first, end int // the indexes that it covers
	place      int // in Table.chunks
}

// locate returns where a chunk is stored, and the index of the one that is stored next.
func (t *Table) locate(index int) (place, next int) {
	if len(t.gaps) == 0 || index < t.gaps[0].first {
		return index, index + 1
	}
	g := t.gaps[sort.Search(len(t.gaps), func(i int) bool { return t.gaps[i].first > index })-1]
	if index < g.end {
		return g.place, g.end
	}
	return g.place + 1 + index - g.end, index + 1
}

func (t *Table) chunk(index int) *chunk {
	place, _ := t.locate(index)
	return &t.chunks[place]
}

// indexes returns how many chunks the identifiers up to Last span.
func (t *Table) indexes() int { return int((t.last + chunkSize - 1) / chunkSize) }

// push stores the next chunk of a table that is being made, for the indexes from first up to end.
func (t *Table) push(c chunk, first, end int) {
	if end > first+1 {
		t.gaps = append(t.gaps, gap{first, end, len(t.chunks)})
	}
	t.chunks = append(t.chunks, c)
	t.present += len(c.entries) - int(c.deleted)
	t.digest += c.digest(first)
}
