package load

import (
	"encoding/binary"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/harness/scenario"
)

// A message is its slot and sequence number, then bytes that follow from those and from both tasks' identifiers. Any
// receiver can so check all of it with no state.
type message struct {
	slot, seq uint32
	from, to  addr.ID // of the original; an echo is the same bytes
}

// headerSize is also the smallest message: a scenario's smaller ones are padded.
const headerSize = 8

func (m message) key() uint64 {
	return scenario.Hash(uint64(m.slot)<<32|uint64(m.seq), uint64(m.from), uint64(m.to))
}

func (s *Script) size(m message) int {
	return max(s.plan.Size(int(m.slot), m.seq), headerSize)
}

// encode returns the bytes of m, in buffer if they fit.
func (s *Script) encode(buffer []byte, m message) []byte {
	size := s.size(m)
	b := slices.Grow(buffer[:0], size)[:size]
	binary.LittleEndian.PutUint32(b, m.slot)
	binary.LittleEndian.PutUint32(b[4:], m.seq)
	fill(b[headerSize:], m.key())
	return b
}

// decode reports whether b is exactly a message of the plan between these two tasks.
func (s *Script) decode(b []byte, from, to addr.ID) (message, bool) {
	if len(b) < headerSize {
		return message{}, false
	}
	m := message{binary.LittleEndian.Uint32(b), binary.LittleEndian.Uint32(b[4:]), from, to}
	return m, int(m.slot) < s.plan.Slots() && len(b) == s.size(m) && filled(b[headerSize:], m.key())
}

// step is a full-period generator, so no two words of a message are equal and a shifted copy never passes.
func step(word uint64) uint64 { return word*6364136223846793005 + 1442695040888963407 }

func fill(b []byte, word uint64) {
	for ; len(b) >= 8; b, word = b[8:], step(word) {
		binary.LittleEndian.PutUint64(b, word)
	}
	for i := range b {
		b[i] = byte(word >> (56 - 8*i))
	}
}

func filled(b []byte, word uint64) bool {
	for ; len(b) >= 8; b, word = b[8:], step(word) {
		if binary.LittleEndian.Uint64(b) != word {
			return false
		}
	}
	for i := range b {
		if b[i] != byte(word>>(56-8*i)) {
			return false
		}
	}
	return true
}
