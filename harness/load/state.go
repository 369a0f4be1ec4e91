package load

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// Life counts what has happened to a task's state.
type Life struct {
	Arrivals    uint32 // how often it has been restored, which orders the task's copies
	Checkpoints uint32
}

// A checkpoint is a stateHeader, a body that depends on the kind of task, the scenario's bytes of state, and a CRC-32C
// of all that. Those bytes are made afresh each time, because two million tasks could not each keep 4 KiB.
type stateHeader struct {
	Task addr.ID
	Life
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrBadState says that a checkpoint is not one that the task wrote.
var ErrBadState = errors.New("load: the task's state does not match its hash")

// Save counts a checkpoint in life, and returns it.
func (s *Script) Save(id addr.ID, life *Life, body []byte) []byte {
	life.Checkpoints++
	header, size := stateHeader{id, *life}, s.plan.StateSize(uint64(id))
	b, _ := binary.Append(nil, binary.LittleEndian, header) // fails only on a type of no fixed size
	b = append(slices.Grow(b, len(body)+size+crc32.Size), body...)
	fill(b[len(b):len(b)+size], scenario.Hash(uint64(id), uint64(life.Checkpoints)))
	b = b[:len(b)+size]
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// Load checks a checkpoint, and returns its body and the life of the new copy.
func (s *Script) Load(id addr.ID, b []byte) (Life, []byte, error) {
	end := len(b) - crc32.Size
	if end < 0 || crc32.Checksum(b[:end], castagnoli) != binary.LittleEndian.Uint32(b[end:]) {
		return Life{}, nil, ErrBadState
	}
	var header stateHeader
	n, err := binary.Decode(b[:end], binary.LittleEndian, &header)
	end -= s.plan.StateSize(uint64(id))
	if err != nil || header.Task != id || end < n {
		return Life{}, nil, ErrBadState
	}
	header.Arrivals++
	return header.Life, b[n:end], nil
}

// Hold keeps a task that has just been saved for the scenario's freeze. Only the planned time is recorded as frozen, so
// oversleeping counts against the run.
func (s *Script) Hold(journal *history.Writer, id addr.ID, life Life) {
	if freeze := s.plan.Freeze(uint64(id), int(life.Checkpoints)); freeze > 0 {
		from := history.Now()
		journal.Append(history.Record{At: from, Task: id, Kind: history.Frozen, Value: uint64(freeze)})
		time.Sleep(from.Add(freeze).Sub(history.Now()))
	}
}
