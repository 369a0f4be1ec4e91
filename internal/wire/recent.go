package wire

import "perch.example/perch/internal/base/flat"

// recent is a map that keeps at least the n keys used last, and at most twice as many. The zero value is empty.
type recent[V any] struct{ young, old flat.Map[uint64, V] }

// find returns the place of a key's value, which is valid until the next call, or nil.
func (r *recent[V]) find(k uint64, n int) *V {
	if v := r.young.Find(k); v != nil {
		return v
	}
	if v := r.old.Find(k); v != nil {
		return r.put(k, *v, n)
	}
	return nil
}

func (r *recent[V]) put(k uint64, v V, n int) *V {
	if r.young.Len() == n {
		r.old, r.young = r.young, flat.Map[uint64, V]{}
	}
	place := r.young.Add(k)
	*place = v
	return place
}
