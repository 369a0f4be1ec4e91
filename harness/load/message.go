package load

import (
	"bytes"
	"encoding/binary"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/harness/scenario"
)

// A Message is its slot and sequence number, then bytes that follow from those and from both tasks' identifiers. Any
// receiver can so check all of it with no state.
type Message struct {
	Slot, Seq uint32
	From, To  addr.ID // of the original; an echo is the same bytes
}

// HeaderSize is also the smallest message: a scenario's smaller ones are padded.
const HeaderSize = 8

func (m Message) key() uint64 {
	return scenario.Hash(uint64(m.Slot)<<32|uint64(m.Seq), uint64(m.From), uint64(m.To))
}

func (s *Script) size(m Message) int {
	return max(s.plan.Size(int(m.Slot), m.Seq), HeaderSize)
}

// SizeOf returns the length of the message that begins with a header, or false if the plan has none such.
func (s *Script) SizeOf(header []byte) (int, bool) {
	m := Message{Slot: binary.LittleEndian.Uint32(header), Seq: binary.LittleEndian.Uint32(header[4:])}
	if int(m.Slot) >= s.plan.Slots() {
		return 0, false
	}
	return s.size(m), true
}

// Encode returns the bytes of m, in buffer if they fit.
func (s *Script) Encode(buffer []byte, m Message) []byte {
	size := s.size(m)
	b := slices.Grow(buffer[:0], size)[:size]
	binary.LittleEndian.PutUint32(b, m.Slot)
	binary.LittleEndian.PutUint32(b[4:], m.Seq)
	fill(b[HeaderSize:], m.key())
	return b
}

// Decode reports whether b is exactly a message of the plan between these two tasks.
func (s *Script) Decode(b []byte, from, to addr.ID) (Message, bool) {
	if len(b) < HeaderSize {
		return Message{}, false
	}
	m := Message{binary.LittleEndian.Uint32(b), binary.LittleEndian.Uint32(b[4:]), from, to}
	return m, int(m.Slot) < s.plan.Slots() && len(b) == s.size(m) && filled(b[HeaderSize:], m.key())
}

// Each word is step more than the last. It is odd, so no two words of a message are equal and a shifted copy never passes.
const step = 0x9e3779b97f4a7c15

var le = binary.LittleEndian

// fill writes b from a word on, and returns the word that follows b's last whole one.
func fill(b []byte, word uint64) uint64 {
	for ; len(b) >= 32; b = b[32:] {
		le.PutUint64(b, word)
		le.PutUint64(b[8:], word+step)
		le.PutUint64(b[16:], word+step+step)
		le.PutUint64(b[24:], word+step+step+step)
		word = word + step + step + step + step
	}
	for ; len(b) >= 8; b, word = b[8:], word+step {
		le.PutUint64(b, word)
	}
	for i := range b {
		b[i] = byte(word >> (56 - 8*i))
	}
	return word
}

func filled(b []byte, word uint64) bool {
	var wrong uint64
	for ; len(b) >= 32; b = b[32:] {
		wrong |= (le.Uint64(b) ^ word) | (le.Uint64(b[8:]) ^ (word + step)) |
			(le.Uint64(b[16:]) ^ (word + step + step)) | (le.Uint64(b[24:]) ^ (word + step + step + step))
		word = word + step + step + step + step
	}
	var rest [32]byte
	fill(rest[:len(b)], word)
	return wrong == 0 && bytes.Equal(b, rest[:len(b)])
}
