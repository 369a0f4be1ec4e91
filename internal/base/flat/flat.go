// Package flat is a map for the packet path. A busy host's tables are seldom in the processor's cache, and a lookup in
// Go's own map follows two to five pointers, each of which waits for memory. Here it reads one place.
package flat

import (
	"iter"
	"math/bits"
	"math/rand/v2"
)

// seed keeps anyone from choosing keys that collide.
var seed = rand.Uint64()

// Map uses linear probing. The zero Map is empty. Reads may run in parallel with each other.
type Map[K ~uint64, V any] struct {
	places []place[K, V] // a power of two, at most three quarters full; key zero is free
	len    int
	zero   *V // the value of key zero
}

type place[K, V any] struct {
	key   K
	value V
}

// Len returns the number of keys.
func (m *Map[K, V]) Len() int { return m.len }

func (m *Map[K, V]) home(k K) int {
	hi, lo := bits.Mul64(uint64(k)^seed, 0x9e3779b97f4a7c15)
	return int((hi ^ lo) * 0xd6e8feb86659fd93 >> (64 - bits.TrailingZeros(uint(len(m.places)))))
}

// seek returns the place that has k, or else the free one where it belongs.
func (m *Map[K, V]) seek(k K) int {
	i := m.home(k)
	for m.places[i].key != k && m.places[i].key != 0 {
		i = (i + 1) & (len(m.places) - 1)
	}
	return i
}

// Find returns the place of a key's value, or nil. It is valid until the keys change.
func (m *Map[K, V]) Find(k K) *V {
	if k == 0 {
		return m.zero
	}
	if m.places == nil {
		return nil
	}
	if p := &m.places[m.seek(k)]; p.key == k {
		return &p.value
	}
	return nil
}

// Get returns a key's value, or the zero value.
func (m *Map[K, V]) Get(k K) (v V) {
	if p := m.Find(k); p != nil {
		v = *p
	}
	return v
}

// Add is Find, and gives a key that is absent the zero value.
func (m *Map[K, V]) Add(k K) *V {
	if v := m.Find(k); v != nil {
		return v
	}
	m.len++
	if k == 0 {
		m.zero = new(V)
		return m.zero
	}
	if 4*m.len > 3*len(m.places) {
		old := m.places
		m.places = make([]place[K, V], max(4, 2*len(old)))
		for _, p := range old {
			if p.key != 0 {
				m.places[m.seek(p.key)] = p
			}
		}
	}
	p := &m.places[m.seek(k)]
	p.key = k
	return &p.value
}

// Delete removes a key, if it is there.
func (m *Map[K, V]) Delete(k K) {
	if m.Find(k) == nil {
		return
	}
	m.len--
	if k == 0 {
		m.zero = nil
		return
	}
	// Each later key of the run moves into the hole, unless that is before its home.
	hole, mask := m.seek(k), len(m.places)-1
	for i := (hole + 1) & mask; m.places[i].key != 0; i = (i + 1) & mask {
		if (i-m.home(m.places[i].key))&mask >= (i-hole)&mask {
			m.places[hole], hole = m.places[i], i
		}
	}
	m.places[hole] = place[K, V]{}
}

// All yields the keys and values in no fixed order. The keys must not change meanwhile.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		if m.zero != nil && !yield(0, *m.zero) {
			return
		}
		for _, p := range m.places {
			if p.key != 0 && !yield(p.key, p.value) {
				return
			}
		}
	}
}
