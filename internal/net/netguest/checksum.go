package netguest

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"

	"perch.example/perch/internal/base/packed"
)

// A mover checks its own stream. The agent's parts of a preface and of a state pass through the same buffers, and include the
// bytes that connections have queued. So each part ends with a checksum. See journal/bugs/garbled-state.md.

var errGarbled = errors.New("the task's network state has changed on its way between the agents")

// A partFormat says how the agent's parts of one move are encoded. The source chooses it, and the preface names it.
type partFormat struct {
	// hasChecksums is false below cluster version 0.8.
	hasChecksums bool
}

// seal ends a part.
func (f partFormat) seal(part []byte) []byte {
	if !f.hasChecksums {
		return part
	}
	return packed.AppendChecksum(part)
}

// open undoes seal.
func (f partFormat) open(sealed []byte) ([]byte, error) {
	if !f.hasChecksums {
		return sealed, nil
	}
	part, ok := packed.CutChecksum(sealed)
	if !ok {
		return nil, errGarbled
	}
	return part, nil
}

// read is open for a part that has more after it. parse must read exactly that part.
func (f partFormat) read(from io.Reader, parse func(io.Reader) error) error {
	if !f.hasChecksums {
		return parse(from)
	}
	sum := crc32.New(packed.Castagnoli)
	if err := parse(io.TeeReader(from, sum)); err != nil {
		return err
	}
	var got [packed.ChecksumSize]byte
	if _, err := io.ReadFull(from, got[:]); err != nil {
		return err
	}
	if !bytes.Equal(got[:], sum.Sum(nil)) {
		return errGarbled
	}
	return nil
}
