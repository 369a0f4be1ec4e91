package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"perch.example/perch/addr"
)

// The reasons that a datagram is dropped.
var (
	ErrMalformed       = errors.New("malformed datagram")
	ErrVersion         = errors.New("datagram has an unknown format version")
	ErrUnauthenticated = errors.New("datagram is not sealed with a known key")
)

// Codec seals and opens one node's datagrams without allocating. It is not safe for concurrent use.
type Codec struct {
	self     addr.Locator
	cipher   Cipher
	shared   atomic.Pointer[Cipher] // the same keys, which nothing writes to
	nonceHi  uint32
	nonceLo  uint64
	coder    coder
	messages [typeEnd]Message
	newest   newest
}

// NewCodec returns a codec that seals with the first key and opens with any of them.
//
// Nonces count up from a point drawn from entropy. Two nodes' runs then overlap far less often
// than independently drawn nonces would collide, which matters with one key for a whole fleet.
func NewCodec(self addr.Locator, keys []Key, entropy io.Reader) (*Codec, error) {
	var start [nonceSize]byte
	if _, err := io.ReadFull(entropy, start[:]); err != nil {
		return nil, fmt.Errorf("wire: draw a nonce: %w", err)
	}
	c := &Codec{self: self, nonceHi: binary.BigEndian.Uint32(start[:]), nonceLo: binary.BigEndian.Uint64(start[4:])}
	c.newest.index = map[uint64]int32{}
	return c, c.SetKeys(keys)
}

// SetKeys replaces the keys, as NewCodec takes them.
func (c *Codec) SetKeys(keys []Key) error {
	next, err := newCipher(keys)
	if err == nil {
		c.cipher = *next
		c.shared.Store(next)
	}
	return err
}

// Cipher returns one with the present keys. Unlike the other methods, it may be called at any time.
func (c *Codec) Cipher() Cipher { return *c.shared.Load() }

// Seal appends to buf the datagram that carries m to one node. A message that breaks the format's
// limits is the caller's bug, and panics.
func (c *Codec) Seal(buf []byte, to addr.Locator, m Message) []byte {
	start := len(buf)
	buf = c.Encode(buf, m)
	c.cipher.Encrypt(buf[start:], to)
	return buf
}

// Encode is Seal without Cipher.Encrypt, which must follow.
func (c *Codec) Encode(buf []byte, m Message) []byte {
	start := len(buf)
	if c.nonceLo++; c.nonceLo == 0 {
		c.nonceHi++
	}
	buf = append(buf, Version, byte(m.Type()), 0)
	buf = binary.BigEndian.AppendUint32(buf, c.nonceHi)
	buf = binary.BigEndian.AppendUint64(buf, c.nonceLo)
	c.coder = coder{buf: buf}
	u64(&c.coder, &c.self)
	m.code(&c.coder)
	var tag [tagSize]byte
	buf = append(c.coder.buf, tag[:]...)
	if size := len(buf) - start; size > MaxDatagram || c.coder.bad {
		panic(fmt.Sprintf("wire: invalid %T of %d bytes", m, size))
	}
	return buf
}

// Open decrypts a datagram in place, and sets its Age. The message is valid until the next call.
func (c *Codec) Open(datagram []byte) (from addr.Locator, m Message, err error) {
	if err := c.cipher.Decrypt(datagram, c.self); err != nil {
		return 0, nil, err
	}
	return c.Decode(datagram)
}

// Decode is Open for a datagram that Cipher.Decrypt has accepted.
func (c *Codec) Decode(datagram []byte) (from addr.Locator, m Message, err error) {
	from, m, err = c.decode(Type(datagram[1]), datagram[headerSize:len(datagram)-tagSize])
	if a, ok := m.(aged); ok {
		a.age().Old = !c.newest.advance(from, Type(datagram[1]), datagram[clearSize:headerSize])
	}
	return from, m, err
}

func (c *Codec) decode(t Type, plain []byte) (from addr.Locator, m Message, err error) {
	if t == 0 || t >= typeEnd {
		return 0, nil, ErrMalformed
	}
	if c.messages[t] == nil {
		c.messages[t] = newMessage(t)
	}
	m = c.messages[t]
	c.coder = coder{buf: plain, reading: true}
	u64(&c.coder, &from)
	m.code(&c.coder)
	if c.coder.bad || len(c.coder.buf) > 0 {
		return 0, nil, ErrMalformed
	}
	return from, m, nil
}
