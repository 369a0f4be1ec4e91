package packed

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// ChecksumSize is the length of the CRC-32C that ends a stored format.
const ChecksumSize = crc32.Size

// Castagnoli is that checksum's table, for writers that sum as they go.
var Castagnoli = crc32.MakeTable(crc32.Castagnoli)

// AppendChecksum appends the checksum of b, big-endian.
func AppendChecksum(b []byte) []byte {
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, Castagnoli))
}

// CutChecksum undoes AppendChecksum, and reports whether the checksum was right.
func CutChecksum(b []byte) (body []byte, ok bool) {
	end := len(b) - ChecksumSize
	if end < 0 || crc32.Checksum(b[:end], Castagnoli) != binary.BigEndian.Uint32(b[end:]) {
		return nil, false
	}
	return b[:end:end], true
}

// OpenSnapshot returns what lies between a snapshot's magic and format byte, and its checksum. Damage is
// reported as ErrCorrupt, and another format is not.
func OpenSnapshot(b []byte, magic string, format byte) ([]byte, error) {
	header := len(magic) + 1
	if len(b) < header+ChecksumSize || !bytes.HasPrefix(b, []byte(magic)) {
		return nil, fmt.Errorf("not a snapshot: %w", ErrCorrupt)
	}
	body, ok := CutChecksum(b)
	switch {
	case !ok:
		return nil, fmt.Errorf("snapshot fails its checksum: %w", ErrCorrupt)
	case body[header-1] != format:
		return nil, fmt.Errorf("snapshot has format %d, and this build reads %d", body[header-1], format)
	}
	return body[header:], nil
}
