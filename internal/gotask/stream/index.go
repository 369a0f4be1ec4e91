package stream

import (
	"slices"

	"perch.example/perch/addr"
)

// key names a stream by its peer and by the number that its dialer gave it.
type key struct {
	peer addr.ID
	tag  uint64 // the number, above one bit that says whether this end dialed
}

const maxNumber = 1<<62 - 1

func makeKey(peer addr.ID, number uint64, dialed bool) key {
	k := key{peer, number << 1}
	if dialed {
		k.tag |= 1
	}
	return k
}

func (k key) number() uint64 { return k.tag >> 1 }
func (k key) dialed() bool   { return k.tag&1 != 0 }

func (k key) less(o key) bool { return k.peer < o.peer || k.peer == o.peer && k.tag < o.tag }

func (k key) next() key { return key{k.peer, k.tag + 1} }

// pageSize bounds what one insertion or removal has to shift.
const pageSize = 128

// index is a sorted table, in pages. Unlike a map it has a fixed order, costs nothing while empty, and is
// rebuilt from a checkpoint without hashing. Pointers into it are valid until it next changes.
type index[V any] struct {
	pages [][]entry[V] // none is empty
	len   int
}

type entry[V any] struct {
	value V
	key   key
}

// indexOf returns an index that takes over entries, which are in order.
func indexOf[V any](entries []entry[V]) index[V] {
	return index[V]{slices.Collect(slices.Chunk(entries, pageSize)), len(entries)}
}

// seek returns the place of the first entry at or after k, or the end of the last page.
func (x *index[V]) seek(k key) (page, i int) {
	for hi := len(x.pages) - 1; page < hi; {
		mid := (page + hi) / 2
		if p := x.pages[mid]; p[len(p)-1].key.less(k) {
			page = mid + 1
		} else {
			hi = mid
		}
	}
	p := x.pages[page]
	for hi := len(p); i < hi; {
		if mid := (i + hi) / 2; p[mid].key.less(k) {
			i = mid + 1
		} else {
			hi = mid
		}
	}
	return page, i
}

// ceiling returns the first entry at or after k that is of the same peer, or nil.
func (x *index[V]) ceiling(k key) *entry[V] {
	if c := x.from(k); c.at(k.peer) {
		return c.pop()
	}
	return nil
}

// find returns k's value, or nil.
func (x *index[V]) find(k key) *V {
	if e := x.ceiling(k); e != nil && e.key == k {
		return &e.value
	}
	return nil
}

// insert adds a key that is not there yet.
func (x *index[V]) insert(k key, v V) *V {
	if x.len++; x.len == 1 {
		x.pages = append(x.pages, []entry[V]{{v, k}})
		return &x.pages[0][0].value
	}
	page, i := x.seek(k)
	if p := x.pages[page]; len(p) == pageSize {
		const half = pageSize / 2
		x.pages[page] = p[:half]
		x.pages = slices.Insert(x.pages, page+1, slices.Clone(p[half:]))
		clear(p[half:])
		if i > half {
			page, i = page+1, i-half
		}
	}
	x.pages[page] = slices.Insert(x.pages[page], i, entry[V]{v, k})
	return &x.pages[page][i].value
}

func (x *index[V]) remove(k key) {
	if x.find(k) == nil {
		return
	}
	x.len--
	page, i := x.seek(k)
	p := slices.Delete(x.pages[page], i, i+1)
	switch {
	case len(p) == 0:
		x.pages = slices.Delete(x.pages, page, page+1)
	case len(p) < cap(p)/8:
		x.pages[page] = slices.Clone(p)
	default:
		x.pages[page] = p
	}
}

// filter drops the entries that match.
func (x *index[V]) filter(drop func(entry[V]) bool) {
	*x = indexOf(slices.Clone(slices.DeleteFunc(slices.Concat(x.pages...), drop)))
}

// cursor reads an index in order, until the index changes.
type cursor[V any] struct {
	page []entry[V] // empty at the end
	rest [][]entry[V]
}

// from returns a cursor at the first entry at or after k.
func (x *index[V]) from(k key) cursor[V] {
	if x.len == 0 {
		return cursor[V]{}
	}
	page, i := x.seek(k)
	return cursor[V]{x.pages[page][i:], x.pages[page+1:]}
}

func (c *cursor[V]) more() bool           { return len(c.page) > 0 }
func (c *cursor[V]) at(peer addr.ID) bool { return c.more() && c.page[0].key.peer == peer }

func (c *cursor[V]) pop() *entry[V] {
	e := &c.page[0]
	if c.page = c.page[1:]; len(c.page) == 0 && len(c.rest) > 0 {
		c.page, c.rest = c.rest[0], c.rest[1:]
	}
	return e
}
