package names

import (
	"cmp"
	"hash/maphash"
	"slices"
)

// The seed keeps whoever chooses names from filling one bucket. Nothing that an Index returns depends on it.
var seed = maphash.MakeSeed()

func keyOf(name string) uint64 { return maphash.String(seed, name) }

// With 2 million names a bucket takes 4 KiB, which is what a write moves, or copies after a clone.
const buckets = 1 << 13

type entry struct{ key, value uint64 }

func compare(a, b entry) int {
	if a.key != b.key {
		return cmp.Compare(a.key, b.key)
	}
	return cmp.Compare(a.value, b.value)
}

type bucket struct {
	entries []entry // sorted
	owned   bool    // no clone shares them
}

// seek returns where an entry is or would go. Keys are uniform, so it starts close and reads few cache lines.
func (b *bucket) seek(e entry) int {
	i := int((e.key >> 32) * uint64(len(b.entries)) >> 32)
	for i > 0 && compare(b.entries[i-1], e) >= 0 {
		i--
	}
	for i < len(b.entries) && compare(b.entries[i], e) < 0 {
		i++
	}
	return i
}

// hashed is a set of entries that can be cloned without copying them. It is nil until the first is added.
type hashed []bucket

// from returns a key's entries, and then some others.
func (h hashed) from(key uint64) []entry {
	if h == nil {
		return nil
	}
	b := &h[key%buckets]
	return b.entries[b.seek(entry{key: key}):]
}

// own returns a key's bucket, safe to write.
func (h *hashed) own(key uint64) *bucket {
	if *h == nil {
		*h = make(hashed, buckets)
	}
	b := &(*h)[key%buckets]
	if n := len(b.entries); !b.owned || n == cap(b.entries) { // append would leave up to half unused
		*b = bucket{append(make([]entry, 0, n+n/8+1), b.entries...), true}
	}
	return b
}

func (h *hashed) insert(e entry) {
	b := h.own(e.key)
	b.entries = slices.Insert(b.entries, b.seek(e), e)
}

func (h *hashed) remove(e entry) {
	b := h.own(e.key)
	if i := b.seek(e); i < len(b.entries) && b.entries[i] == e {
		b.entries = slices.Delete(b.entries, i, i+1)
	}
}

// count and add are for a set that has one entry for each key.
func (h hashed) count(key uint64) uint64 {
	if found := h.from(key); len(found) > 0 && found[0].key == key {
		return found[0].value
	}
	return 0
}

func (h *hashed) add(key uint64, n int) {
	h.own(key)
	switch found := h.from(key); {
	case len(found) == 0 || found[0].key != key:
		h.insert(entry{key, uint64(n)})
	case found[0].value+uint64(n) == 0:
		h.remove(found[0])
	default:
		found[0].value += uint64(n)
	}
}

func (h hashed) clone() hashed {
	for i := range h {
		h[i].owned = false
	}
	return slices.Clone(h)
}

// sized returns an empty set in which n entries seldom make a bucket grow.
func sized(n int) hashed {
	if n < buckets {
		return nil
	}
	h := make(hashed, buckets)
	for i := range h {
		h[i] = bucket{make([]entry, 0, n/buckets+n/buckets/8+1), true}
	}
	return h
}

// sort orders buckets that were appended to. Keys are uniform, so placing each by its first byte leaves little to do.
func (h hashed) sort() {
	var unsorted []entry
	for _, b := range h {
		if len(b.entries) < 2 {
			continue
		}
		var next [1<<8 + 1]int
		for _, e := range b.entries {
			next[e.key>>56+1]++
		}
		for i := 1; i < len(next); i++ {
			next[i] += next[i-1]
		}
		unsorted = append(unsorted[:0], b.entries...)
		for _, e := range unsorted {
			b.entries[next[e.key>>56]] = e
			next[e.key>>56]++
		}
		start := 0
		for _, end := range next[:1<<8] {
			if end-start > 1 {
				slices.SortFunc(b.entries[start:end], compare)
			}
			start = end
		}
	}
}
