package trace

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// pthread_cancel unwinds a thread from wherever it waits. In code that has no description it would stop, and skip the
// program's cleanups. So this file describes the finisher's gate, in the formats of .eh_frame and .eh_frame_hdr.

// describeGate returns what is to lie at an offset in the vDSO, and the offset of the gate's own entry.
func describeGate(at uint64) (description []byte, entryAt uint64) {
	const defineFrame, savedAt = 0x0c, 0x80
	const stack, instruction = 7, 16 // These are DWARF's numbers for registers.
	// The common entry has its version, factors of 1 and -8, the return address's column, and a 4-byte relative encoding of addresses.
	description = appendEntry(nil, []byte{0, 0, 0, 0, 1, 'z', 'R', 0, 1, 0x78, instruction, 1, 0x1b})
	entryAt = at + uint64(len(description))
	var entry []byte
	for _, word := range []uint64{entryAt + 4 - at, gateAt - (entryAt + 8), uint64(len(gateCode))} { // the common entry, and the code
		entry = binary.LittleEndian.AppendUint32(entry, uint32(word))
	}
	entry = binary.AppendUvarint(append(entry, 0, defineFrame, stack), finisherDepth)
	entry = binary.AppendUvarint(append(entry, savedAt|instruction), (finisherDepth-8)/8)
	return appendEntry(description, entry), entryAt
}

// appendEntry pads one with instructions that do nothing, and puts its length first.
func appendEntry(to, entry []byte) []byte {
	entry = append(entry, make([]byte, -len(entry)&3)...)
	return append(binary.LittleEndian.AppendUint32(to, uint32(len(entry))), entry...)
}

// indexGate returns what puts the gate first in an image's index, which is sorted by address. The index cannot grow, so it loses the
// vDSO's last function, which never waits. No patch is needed if the gate is there, or if no unwinder could use the index.
func indexGate(image []byte, index, entryAt uint64) (_ patch, isNeeded bool) {
	const countAt, rowsAt, rowSize = 8, 12, 8
	usualEncodings := []byte{1, 0x1b, 0x03, 0x3b}
	if index == 0 || index+rowsAt > uint64(len(image)) || !bytes.HasPrefix(image[index:], usualEncodings) {
		return patch{}, false
	}
	rows, size := image[index+rowsAt:], uint64(binary.LittleEndian.Uint32(image[index+countAt:]))*rowSize
	own := bytesOf(&[2]int32{int32(gateAt - index), int32(entryAt - index)})
	if size == 0 || size > uint64(len(rows)) || bytes.HasPrefix(rows, own) {
		return patch{}, false
	}
	return patch{index + rowsAt, slices.Concat(own, rows[:size-rowSize])}, true
}
