package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"perch.example/perch/internal/base/packed"
)

// ErrDamaged is wrapped by errors that mean a file is not what was written.
var ErrDamaged = errors.New("damaged")

const (
	// Version 2 adds to the first frames. It also keeps out the release that skipped entries which it could not read.
	version = 2
	// A frame is its payload's length and checksum, a checksum of those two, and
	// the payload. The second checksum makes it cheap to look for frames after a hole.
	frameHeader = 12
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, packed.Castagnoli) }

// appendFrame appends a frame whose payload is what fill appends.
func appendFrame(b []byte, fill func([]byte) []byte) []byte {
	start := len(b)
	b = fill(append(b, make([]byte, frameHeader)...))
	header, payload := b[start:], b[start+frameHeader:]
	binary.LittleEndian.PutUint32(header, uint32(len(payload)))
	binary.LittleEndian.PutUint32(header[4:], checksum(payload))
	binary.LittleEndian.PutUint32(header[8:], checksum(header[:8]))
	return b
}

// frameSize returns the size of the frame that b starts with, if its header is whole.
func frameSize(b []byte) (int64, bool) {
	if len(b) < frameHeader || checksum(b[:8]) != binary.LittleEndian.Uint32(b[8:]) {
		return 0, false
	}
	return frameHeader + int64(binary.LittleEndian.Uint32(b)), true
}

func cutFrame(b []byte) (payload, rest []byte, ok bool) {
	size, ok := frameSize(b)
	if !ok || size > int64(len(b)) || checksum(b[frameHeader:size]) != binary.LittleEndian.Uint32(b[4:]) {
		return nil, b, false
	}
	return b[frameHeader:size:size], b[size:], true
}

// appendHead appends a file's first frame, which begins with its kind and version.
func appendHead(b []byte, magic string, fill func([]byte) []byte) []byte {
	return appendFrame(b, func(b []byte) []byte { return fill(append(append(b, magic...), version)) })
}

// cutHead is the inverse of appendHead. A version that this release does not know
// is not damage: such a file must be left alone.
func cutHead(b []byte, magic string) (payload, rest []byte, err error) {
	payload, rest, ok := cutFrame(b)
	if !ok || len(payload) <= len(magic) || string(payload[:len(magic)]) != magic {
		return nil, nil, fmt.Errorf("%w: no %q header", ErrDamaged, magic)
	}
	if v := payload[len(magic)]; v == 0 || v > version {
		return nil, nil, fmt.Errorf("%s has format version %d, and this release reads up to version %d", magic, v, version)
	}
	return payload[len(magic)+1:], rest, nil
}
