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
	body, _, err := OpenFormats(b, magic, format, format)
	return body, err
}

// OpenFormats is OpenSnapshot for a reader of several formats. It also says which one it found.
func OpenFormats(b []byte, magic string, oldest, latest byte) (body []byte, format byte, err error) {
	header := len(magic) + 1
	if len(b) < header+ChecksumSize || !bytes.HasPrefix(b, []byte(magic)) {
		return nil, 0, fmt.Errorf("not a snapshot: %w", ErrCorrupt)
	}
	body, ok := CutChecksum(b)
	if !ok {
		return nil, 0, fmt.Errorf("snapshot fails its checksum: %w", ErrCorrupt)
	}
	format = body[header-1]
	if format < oldest || format > latest {
		return nil, 0, fmt.Errorf("snapshot has format %d, and this build reads %d", format, min(max(format, oldest), latest))
	}
	return body[header:], format, nil
}
