package guest

import (
	"encoding/binary"
	"errors"
	"fmt"

	"perch.example/perch/internal/packed"
	"perch.example/perch/internal/stream"
)

// A checkpoint is, with integers big-endian:
//
//	version u8 | length of streams u32 | streams | the task's state | CRC-32C of all that u32
const (
	checkpointVersion = 1
	headerSize        = 5
)

// checkpoint may run off the loop.
func (g *guest) checkpoint() ([]byte, error) {
	var state []byte
	err := protect(func() (err error) {
		state, err = g.task.Checkpoint()
		return err
	})
	if err != nil {
		return nil, err
	}
	size := headerSize + len(state) + packed.ChecksumSize
	if g.streams != nil {
		size += g.streams.SizeHint()
	}
	b := make([]byte, headerSize, size)
	if g.streams != nil {
		b = g.streams.AppendCheckpoint(b)
	}
	b[0] = checkpointVersion
	binary.BigEndian.PutUint32(b[1:], uint32(len(b)-headerSize))
	b = append(b, state...)
	return packed.AppendChecksum(b), nil
}

// restore may run off the loop.
func (g *guest) restore(kind Kind, checkpoint []byte) error {
	streams, state, err := split(checkpoint)
	if err != nil {
		return err
	}
	if len(streams) > 0 {
		if g.streams, err = stream.Restore(&g.runtime.streams, (*link)(g), g.port.Epoch(), streams); err != nil {
			return err
		}
	}
	return g.build(kind.Restore, state)
}

func split(b []byte) (streams, state []byte, err error) {
	if len(b) < headerSize+packed.ChecksumSize {
		return nil, nil, errors.New("checkpoint is cut short")
	}
	if b[0] != checkpointVersion {
		return nil, nil, fmt.Errorf("checkpoint has format %d, and this build reads %d", b[0], checkpointVersion)
	}
	n := binary.BigEndian.Uint32(b[1:])
	b, ok := packed.CutChecksum(b)
	if !ok || uint64(n) > uint64(len(b)-headerSize) {
		return nil, nil, errors.New("checkpoint is corrupt")
	}
	body := b[headerSize:]
	return body[:n], body[n:], nil
}
