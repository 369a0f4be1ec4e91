package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"perch.example/perch/addr"
)

// The reasons that a datagram is dropped.
var (
	ErrMalformed       = errors.New("malformed datagram")
	ErrVersion         = errors.New("datagram has an unknown format version")
	ErrUnauthenticated = errors.New("datagram is not sealed with a known key")
)

// Key is a secret that the whole fleet shares.
type Key struct {
	ID     uint8
	Secret [32]byte
}

type sealer struct {
	id   uint8
	aead cipher.AEAD
}

// Codec seals and opens one node's datagrams without allocating. It is not safe for concurrent use.
type Codec struct {
	self     addr.Locator
	keys     []sealer
	nonceHi  uint32
	nonceLo  uint64
	coder    coder
	extra    [clearSize + 8]byte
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
	if len(keys) == 0 {
		return errors.New("wire: no datagram key")
	}
	sealers := make([]sealer, len(keys))
	for i, k := range keys {
		block, err := aes.NewCipher(k.Secret[:])
		if err != nil {
			return fmt.Errorf("wire: key %d: %w", k.ID, err)
		}
		aead, err := cipher.NewGCM(block)
		if err != nil {
			return fmt.Errorf("wire: key %d: %w", k.ID, err)
		}
		sealers[i] = sealer{k.ID, aead}
	}
	c.keys = sealers
	return nil
}

// Seal appends to buf the datagram that carries m to one node. A message that breaks the format's
// limits is the caller's bug, and panics.
func (c *Codec) Seal(buf []byte, to addr.Locator, m Message) []byte {
	start := len(buf)
	if c.nonceLo++; c.nonceLo == 0 {
		c.nonceHi++
	}
	buf = append(buf, Version, byte(m.Type()), c.keys[0].id)
	buf = binary.BigEndian.AppendUint32(buf, c.nonceHi)
	buf = binary.BigEndian.AppendUint64(buf, c.nonceLo)
	c.coder = coder{buf: buf}
	u64(&c.coder, &c.self)
	m.code(&c.coder)
	buf = c.coder.buf
	if size := len(buf) - start + tagSize; size > MaxDatagram || c.coder.bad {
		panic(fmt.Sprintf("wire: invalid %T of %d bytes", m, size))
	}
	body := start + headerSize
	return c.keys[0].aead.Seal(buf[:body], buf[start+clearSize:body], buf[body:], c.associated(buf[start:], to))
}

// Open decrypts a datagram in place, and sets its Age. The message is valid until the next call.
func (c *Codec) Open(datagram []byte) (from addr.Locator, m Message, err error) {
	if len(datagram) < headerSize+senderSize+tagSize || len(datagram) > MaxDatagram {
		return 0, nil, ErrMalformed
	}
	if datagram[0] != Version {
		return 0, nil, ErrVersion
	}
	for _, k := range c.keys {
		if k.id != datagram[2] {
			continue
		}
		sealed := datagram[headerSize:]
		plain, err := k.aead.Open(sealed[:0], datagram[clearSize:headerSize], sealed, c.associated(datagram, c.self))
		if err != nil {
			break
		}
		from, m, err = c.decode(Type(datagram[1]), plain)
		if a, ok := m.(aged); ok {
			a.age().Old = !c.newest.advance(from, Type(datagram[1]), datagram[clearSize:headerSize])
		}
		return from, m, err
	}
	return 0, nil, ErrUnauthenticated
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

func (c *Codec) associated(header []byte, to addr.Locator) []byte {
	copy(c.extra[:], header[:clearSize])
	binary.BigEndian.PutUint64(c.extra[clearSize:], uint64(to))
	return c.extra[:]
}
