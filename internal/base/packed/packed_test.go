package packed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"pgregory.net/rapid"
)

func TestReadsWhatEncodingBinaryWrote(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		u, i := rapid.Uint64().Draw(t, "u"), rapid.Int64().Draw(t, "i")
		r := NewReader(binary.AppendVarint(binary.AppendUvarint(nil, u), i))
		if gotU, gotI := r.Uint(), r.Int(); gotU != u || gotI != i || r.Finish() != nil {
			t.Fatalf("read %d, %d, %v", gotU, gotI, r.Err())
		}
	})
}

func TestFailures(t *testing.T) {
	for name, c := range map[string]struct {
		input []byte
		read  func(*Reader)
	}{
		"empty":          {nil, func(r *Reader) { r.Uint() }},
		"truncated":      {[]byte{0x80}, func(r *Reader) { r.Uint() }},
		"overlong":       {append(bytes.Repeat([]byte{0xff}, 10), 1), func(r *Reader) { r.Uint() }},
		"over the limit": {[]byte{6, 1}, func(r *Reader) { r.UpTo(5) }},
		"long list":      {[]byte{2, 1, 1, 1}, func(r *Reader) { r.Count(3) }},
		"trailing bytes": {[]byte{1, 1}, func(r *Reader) { r.Uint() }},
	} {
		r := NewReader(c.input)
		c.read(r)
		first := r.Finish()
		if !errors.Is(first, ErrCorrupt) {
			t.Errorf("%s: error is %v", name, first)
		}
		if v := r.Uint(); v != 0 || !errors.Is(r.Err(), first) {
			t.Errorf("%s: a later read gave %d, %v", name, v, r.Err())
		}
	}
}

func FuzzCount(f *testing.F) {
	f.Add([]byte{2, 1, 1, 1, 1}, uint8(1))
	f.Fuzz(func(t *testing.T, b []byte, size uint8) {
		itemBytes := int(size) + 1
		if n := NewReader(b).Count(itemBytes); n < 0 || n*itemBytes > len(b) {
			t.Fatalf("%d items of %d bytes in %d bytes", n, itemBytes, len(b))
		}
	})
}
