package wire

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"perch.example/perch/addr"
)

// coder reads or writes fields, so that each layout is written once for both directions.
type coder struct {
	buf     []byte // what was written, or what is left to read
	reading bool
	bad     bool
}

// take returns the next n bytes to read, or nil once the input is short.
func (c *coder) take(n uint64) []byte {
	if c.bad || n > uint64(len(c.buf)) {
		c.bad = true
		return nil
	}
	b := c.buf[:n:n]
	c.buf = c.buf[n:]
	return b
}

func u8[T ~uint8](c *coder, v *T) {
	if !c.reading {
		c.buf = append(c.buf, uint8(*v))
	} else if b := c.take(1); b != nil {
		*v = T(b[0])
	}
}

// enum codes a value from 1 to last.
func enum[T ~uint8](c *coder, v *T, last T) {
	u8(c, v)
	c.bad = c.bad || *v == 0 || *v > last
}

func flag(c *coder, v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	u8(c, &b)
	if c.reading {
		*v, c.bad = b == 1, c.bad || b > 1
	}
}

func u32[T ~uint32](c *coder, v *T) {
	if !c.reading {
		c.buf = binary.BigEndian.AppendUint32(c.buf, uint32(*v))
	} else if b := c.take(4); b != nil {
		*v = T(binary.BigEndian.Uint32(b))
	}
}

// u48 codes a number that is known to be under 2^48.
func u48[T ~uint64](c *coder, v *T) {
	if !c.reading {
		c.buf = binary.BigEndian.AppendUint16(c.buf, uint16(*v>>32))
		c.buf = binary.BigEndian.AppendUint32(c.buf, uint32(*v))
		c.bad = c.bad || *v>>48 != 0
	} else if b := c.take(6); b != nil {
		*v = T(binary.BigEndian.Uint16(b))<<32 | T(binary.BigEndian.Uint32(b[2:]))
	}
}

// locator codes an IPv4 address and a port, in six bytes.
func locator(c *coder, v *addr.Locator) { u48(c, v) }

func u64[T ~uint64 | ~int64](c *coder, v *T) {
	if !c.reading {
		c.buf = binary.BigEndian.AppendUint64(c.buf, uint64(*v))
	} else if b := c.take(8); b != nil {
		*v = T(binary.BigEndian.Uint64(b))
	}
}

// later codes the last fields of a message, which a release added and earlier ones ignore. They are left out while all
// are zero, and read as zero if they are absent. The next release's group goes inside, last.
func later(c *coder, fields func()) {
	switch {
	case !c.reading:
		start := len(c.buf)
		fields()
		if !slices.ContainsFunc(c.buf[start:], func(b byte) bool { return b != 0 }) {
			c.buf = c.buf[:start]
		}
	case len(c.buf) == 0:
		c.buf = absent[:]
		fields()
		c.buf = nil
	default:
		fields()
	}
}

var absent [256]byte

// varint codes a number in the fewest bytes, and accepts no longer form.
func varint[T ~uint64 | ~uint32](c *coder, v *T) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	x, n := binary.Uvarint(c.buf)
	if n <= 0 || n > 1 && c.buf[n-1] == 0 || uint64(T(x)) != x {
		c.bad = true
		return
	}
	*v, c.buf = T(x), c.buf[n:]
}

func varintSize(x uint64) int { return (bits.Len64(x|1) + 6) / 7 }

// length codes a count as a u16. Every element takes a byte or more, which bounds what is allocated.
func length(c *coder, n int) int {
	if !c.reading {
		c.buf = binary.BigEndian.AppendUint16(c.buf, uint16(n))
		return n
	}
	if b := c.take(2); b != nil {
		if n = int(binary.BigEndian.Uint16(b)); n <= len(c.buf) {
			return n
		}
	}
	c.bad = true
	return 0
}

// blob codes bytes after their length. What is read points into the datagram.
func blob(c *coder, v *[]byte) {
	n := length(c, len(*v))
	if c.reading {
		*v = c.take(uint64(n))
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// rest codes bytes that last to the end of the message, which can therefore never gain a field.
func rest(c *coder, v *[]byte) {
	if c.reading {
		*v = c.take(uint64(len(c.buf)))
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// resize codes a slice's count, and reuses the slice when it reads.
func resize[T any](c *coder, v *[]T) {
	if n := length(c, len(*v)); c.reading {
		*v = append((*v)[:0], make([]T, n)...)
	}
}

// list codes elements after their count.
func list[T any](c *coder, v *[]T, each func(*coder, *T)) {
	resize(c, v)
	for i := range *v {
		each(c, &(*v)[i])
	}
}

const mappingSize = 28

func mapping(c *coder, m *addr.Mapping) {
	u64(c, &m.ID)
	u64(c, &m.Locator)
	u64(c, &m.Version)
	u32(c, &m.Epoch)
}
