// Package packed owns what Perch's stored formats and streams share: reading the varints that they
// write with encoding/binary, and the checksum at a format's end. It imports nothing of Perch's.
package packed

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrCorrupt is wrapped by every error that a Reader reports.
var ErrCorrupt = errors.New("corrupt encoding")

// A Reader consumes varints from a byte slice. After the first failure every
// read returns zero, so callers check Err once at the end.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a Reader of b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Uint reads an unsigned varint.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Failf("truncated or overlong number")
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int reads a signed varint.
func (r *Reader) Int() int64 {
	u := r.Uint()
	return int64(u>>1) ^ -int64(u&1)
}

// UpTo reads an unsigned varint that may not exceed limit.
func (r *Reader) UpTo(limit uint64) uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 && uint64(r.rest[0]) <= limit { // most numbers take one byte
		v := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(v)
	}
	v := r.Uint()
	if v > limit {
		r.Failf("%d is over the limit of %d", v, limit)
		return 0
	}
	return v
}

// Count reads the length of a list whose items take at least itemBytes each.
// It fails if the input is too short for them, so the result is safe to allocate.
func (r *Reader) Count(itemBytes int) int {
	return int(r.UpTo(uint64(len(r.rest) / itemBytes)))
}

// Bytes reads n bytes, which it does not copy.
func (r *Reader) Bytes(n int) []byte {
	if n > len(r.rest) {
		r.Failf("%d bytes are missing", n-len(r.rest))
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Bytes(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Failf records a failure, unless there already is one.
func (r *Reader) Failf(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
	}
	r.rest = nil
}

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// Finish is Err, but also fails if bytes are left over.
func (r *Reader) Finish() error {
	if len(r.rest) > 0 {
		r.Failf("%d trailing bytes", len(r.rest))
	}
	return r.err
}
