package kernelstate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// A message is: the format's number; the ids of the snapshot and of its base; the schema, if it has no base; the
// obstacles; steps that make its entries from the base's; and a checksum.
const format = 1

const (
	stepEnd  = iota
	stepKeep // so many of the base's entries, as they are
	stepDrop // one of the base's entries
	stepEdit // one of the base's entries, with the bytes that differ
	stepAdd  // a key, with the bytes in which its entry differs from the one before it
)

// maxDecodedSize bounds what a message can make Decode allocate. A million connections take less.
const maxDecodedSize = 1 << 30

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Encode appends a message from which [Decode] makes the snapshot again. base is nil, or an earlier snapshot from the
// same [Reader] that the receiver has: entries that are the same in it are left out.
func (s *Snapshot) Encode(out []byte, base *Snapshot) []byte {
	start := len(out)
	var schema []byte
	if base == nil || base.schema != s.schema {
		base = &Snapshot{}
		if s.schema != nil {
			schema = s.schema.encoded
		}
	}
	out = append(out, format)
	out = binary.AppendUvarint(out, s.id)
	out = binary.AppendUvarint(out, base.id)
	out = appendText(out, schema)
	out = binary.AppendUvarint(out, uint64(len(s.obstacles)))
	for _, d := range s.obstacles {
		out = appendText(appendText(appendKey(append(out, byte(d.Kind)), d.Entry), d.Member), d.Detail)
	}

	old, kept := base.entries, uint64(0)
	begin := func(step byte) {
		if kept > 0 {
			out, kept = binary.AppendUvarint(append(out, stepKeep), kept), 0
		}
		out = append(out, step)
	}
	var previous [streams][]byte
	for _, e := range s.entries {
		for len(old) > 0 && old[0].key.compare(e.key) < 0 {
			begin(stepDrop)
			old = old[1:]
		}
		now := e.data
		if len(old) == 0 || old[0].key != e.key {
			begin(stepAdd)
			out = appendKey(out, e.key)
			out = appendEdits(out, now, previous)
		} else {
			before := old[0].data
			old = old[1:]
			if bytes.Equal(now[settledStream], before[settledStream]) && bytes.Equal(now[liveStream], before[liveStream]) {
				kept++
			} else {
				begin(stepEdit)
				out = appendEdits(out, now, before)
			}
		}
		previous = now
	}
	begin(stepEnd)
	return binary.LittleEndian.AppendUint32(out, crc32.Checksum(out[start:], castagnoli))
}

func appendKey(out []byte, k Key) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(out, byte(k.Class)), k.Number), k.item)
}

func (c *cursor) key() Key { return Key{Class(c.byte()), c.number(), c.number()} }

// appendEdits appends, for each stream, its size and then pairs: how many bytes are as before, and the bytes that follow.
func appendEdits(out []byte, now, before [streams][]byte) []byte {
	for in := range now {
		now, before := now[in], before[in]
		common := min(len(now), len(before))
		out = binary.AppendUvarint(out, uint64(len(now)))
		for at := 0; at < len(now); {
			from := at
			for at+8 <= common && binary.LittleEndian.Uint64(now[at:]) == binary.LittleEndian.Uint64(before[at:]) {
				at += 8
			}
			for at < common && now[at] == before[at] {
				at++
			}
			out, from = binary.AppendUvarint(out, uint64(at-from)), at
			// A new pair costs two bytes, so a shorter stretch of equal bytes is sent.
			for at < len(now) && (at+3 > common || !bytes.Equal(now[at:at+3], before[at:at+3])) {
				at++
			}
			out = appendText(out, now[from:at])
		}
	}
	return out
}

var errDamaged = errors.New("the snapshot of the process is damaged; send it again")

// Decode returns the snapshot in a message. base is what the message's base was decoded as, or nil if it had none.
func Decode(message []byte, base *Snapshot) (*Snapshot, error) {
	end := len(message) - crc32.Size
	if end < 1 || crc32.Checksum(message[:end], castagnoli) != binary.LittleEndian.Uint32(message[end:]) {
		return nil, errDamaged
	}
	in := &cursor{rest: message[:end]}
	if got := in.byte(); got != format {
		return nil, fmt.Errorf("the snapshot of the process has format %d, and this release reads only %d; upgrade this host", got, format)
	}
	s := &Snapshot{id: in.number()}
	baseID, schema := in.number(), in.text()
	switch {
	case baseID == 0:
		var err error
		s.schema, err = decodeSchema(schema)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errDamaged, err)
		}
		base = &Snapshot{}
	case base == nil || base.id != baseID:
		return nil, errors.New("the snapshot of the process holds only changes to one that this host lacks; send it whole")
	default:
		s.schema = base.schema
		s.entries = make([]entry, 0, len(base.entries))
	}
	for count := in.number(); count > 0 && !in.failed; count-- {
		d := Difference{Kind: Kind(in.byte()), Entry: in.key(), Member: string(in.text()), Detail: string(in.text())}
		if d.Kind >= kinds {
			return nil, errDamaged
		}
		s.obstacles = append(s.obstacles, d)
	}
	(&decoder{Snapshot: s, in: in}).decodeEntries(base)
	if in.failed || len(in.rest) > 0 {
		return nil, errDamaged
	}
	return s, nil
}

// A decoder makes a snapshot's entries.
type decoder struct {
	*Snapshot
	in      *cursor
	arena   arena
	scratch []byte
	size    int // of all that it has made
}

func (d *decoder) decodeEntries(base *Snapshot) {
	in, old := d.in, base.entries
	for step := in.byte(); step != stepEnd; step = in.byte() {
		switch {
		case step == stepKeep:
			count := in.number()
			if count == 0 || count > uint64(len(old)) {
				in.fail()
				return
			}
			d.add(old[:count]...)
			old = old[count:]
		case step == stepDrop && len(old) > 0:
			old = old[1:]
		case step == stepEdit && len(old) > 0:
			d.decodeEdits(old[0].key, old[0].data)
			old = old[1:]
		case step == stepAdd:
			var previous [streams][]byte
			if len(d.entries) > 0 {
				previous = d.entries[len(d.entries)-1].data
			}
			d.decodeEdits(in.key(), previous)
		default:
			in.fail()
		}
	}
}

func (d *decoder) decodeEdits(k Key, before [streams][]byte) {
	e := entry{key: k}
	for i := range e.data {
		d.scratch = d.scratch[:0]
		for size := d.in.number(); uint64(len(d.scratch)) < size; {
			same, fresh := d.in.number(), d.in.text()
			rest := before[i][min(len(d.scratch), len(before[i])):]
			if d.in.failed || same > uint64(len(rest)) || d.size > maxDecodedSize {
				d.in.fail()
				return
			}
			d.scratch = append(append(d.scratch, rest[:same]...), fresh...)
		}
		e.data[i], d.size = d.arena.keep(d.scratch), d.size+len(d.scratch)
	}
	d.add(e)
}

// add takes some entries that are in order.
func (d *decoder) add(next ...entry) {
	if k := next[0].key; k.Class >= classes || len(d.entries) > 0 && d.entries[len(d.entries)-1].key.compare(k) >= 0 {
		d.in.fail()
	}
	d.entries = append(d.entries, next...)
}
