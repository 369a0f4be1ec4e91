package state

import (
	"encoding/binary"

	"perch.example/perch/addr"
)

// An idList holds identifiers as the differences between them, in one to four bytes each in place of eight.
// Every task is in one, so they would otherwise take a third as much memory as the table.
type idList struct {
	steps []byte
	last  addr.ID
	len   int
}

func (l *idList) add(id addr.ID) {
	l.steps = binary.AppendVarint(l.steps, int64(id-l.last))
	l.last = id
	l.len++
}

func (l *idList) all() []addr.ID {
	ids, id := make([]addr.ID, l.len), addr.ID(0)
	for i, rest := 0, l.steps; i < len(ids); i++ {
		step, size := binary.Varint(rest)
		id, rest = id+addr.ID(step), rest[size:]
		ids[i] = id
	}
	return ids
}
