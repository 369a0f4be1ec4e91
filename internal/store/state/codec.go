package state

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// A codec reads values from in, or appends them to out if in is nil. Each type describes its
// layout once, in a function that serves both directions and the digest. Writing never modifies
// a value, so frozen data can be encoded while others read it.
type codec struct {
	in   *packed.Reader
	out  []byte
	sink *summingWriter // set while writing a snapshot, which is too large to hold
	// edition is that of the entry or snapshot, or else bare.
	edition edition
	// needs is the earliest edition that holds all the added fields that were written.
	needs edition
	// upTo is set while an outcome is written, to the edition that the log has entered. Later fields are left out,
	// since replicas of that edition's release must remember the same bytes. blanks counts the empty groups so far.
	upTo   edition
	blanks int
}

// bare is the form in which values are hashed. It leaves out added fields that are zero.
const bare edition = 0

// spill passes on what has been written, once that is at least so many bytes.
func (c *codec) spill(least int) {
	if c.sink != nil && len(c.out) >= least {
		_, _ = c.sink.Write(c.out) // it keeps its error
		c.out = c.out[:0]
	}
}

func reader(b []byte) *codec { return &codec{in: packed.NewReader(b)} }

type integer interface {
	~uint8 | ~uint32 | ~uint64 | ~int | ~int64
}

// number codes a non-negative integer as a varint.
func number[T integer](c *codec, v *T) {
	if c.in == nil {
		c.out = binary.AppendUvarint(c.out, uint64(*v))
		return
	}
	x := c.in.Uint()
	if T(x) < 0 || uint64(T(x)) != x {
		c.in.Failf("%d is out of range", x)
		return
	}
	*v = T(x)
}

func flag(c *codec, v *bool) {
	switch {
	case c.in != nil:
		*v = c.in.UpTo(1) == 1
	case *v:
		c.out = append(c.out, 1)
	default:
		c.out = append(c.out, 0)
	}
}

// length codes the size of a collection. Every element takes at least a byte, so input cannot
// make the reader allocate out of proportion to its size.
func length(c *codec, n int) int {
	if c.in != nil {
		return c.in.Count(1)
	}
	number(c, &n)
	return n
}

// text copies what it reads, so that state never pins a log entry.
func text(c *codec, v *string) {
	if n := length(c, len(*v)); c.in != nil {
		*v = string(c.in.Bytes(n))
	} else {
		c.out = append(c.out, *v...)
	}
}

func texts(c *codec, v *[]string) { list(c, v, text) }

func list[T any](c *codec, v *[]T, each func(*codec, *T)) {
	if n := length(c, len(*v)); c.in != nil && n > 0 {
		*v = make([]T, n)
	}
	for i := range *v {
		each(c, &(*v)[i])
	}
}

func codeKey(c *codec, k *Key) {
	if c.in != nil {
		copy(k[:], c.in.Bytes(len(k)))
	} else {
		c.out = append(c.out, k[:]...)
	}
}

func codeMapping(c *codec, m *addr.Mapping) {
	number(c, &m.ID)
	number(c, &m.Locator)
	number(c, &m.Version)
	number(c, &m.Epoch)
}

// hash returns v's share of the digest, which is a sum of such shares. The salt tells apart equal
// values in different places.
func hash[T any](m *Machine, salt uint64, v *T, layout func(*codec, *T)) uint64 {
	c := &m.scratch
	c.out = binary.AppendUvarint(c.out[:0], salt)
	layout(c, v)
	return xxhash.Sum64(c.out)
}
