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

// index is a sorted table. Unlike a map it iterates in a fixed order, costs nothing while empty, and
// is rebuilt from a checkpoint by appending.
type index[V any] []entry[V]

type entry[V any] struct {
	value V
	key   key
}

// seek returns the place of the first entry at or after k.
func (x index[V]) seek(k key) int {
	lo, hi := 0, len(x)
	for lo < hi {
		if mid := (lo + hi) / 2; x[mid].key.less(k) {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

// find returns k's value, which is valid until the index next changes, or nil.
func (x index[V]) find(k key) *V {
	if i := x.seek(k); i < len(x) && x[i].key == k {
		return &x[i].value
	}
	return nil
}

// span returns the bounds of one peer's entries.
func (x index[V]) span(peer addr.ID) (from, to int) {
	return x.seek(key{peer, 0}), x.seek(key{peer, ^uint64(0)})
}

func (x *index[V]) insert(k key, v V) *V {
	i := x.seek(k)
	*x = slices.Insert(*x, i, entry[V]{v, k})
	return &(*x)[i].value
}

func (x *index[V]) remove(k key) {
	if i := x.seek(k); i < len(*x) && (*x)[i].key == k {
		x.cut(i, i+1)
	}
}

func (x *index[V]) cut(from, to int) {
	*x = slices.Delete(*x, from, to)
	if cap(*x) > 64 && len(*x) < cap(*x)/4 {
		*x = append(index[V](nil), *x...)
	}
}
