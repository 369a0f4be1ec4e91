package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"

	"perch.example/perch/addr"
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

// A Cipher is the costly half of a Codec, which keeps no state between datagrams. Copies may be used at once.
type Cipher struct {
	keys  []sealer
	extra [clearSize + 8]byte
}

func newCipher(keys []Key) (*Cipher, error) {
	if len(keys) == 0 {
		return nil, errors.New("wire: no datagram key")
	}
	c := &Cipher{keys: make([]sealer, len(keys))}
	for i, k := range keys {
		block, err := aes.NewCipher(k.Secret[:])
		if err != nil {
			return nil, fmt.Errorf("wire: key %d: %w", k.ID, err)
		}
		aead, err := cipher.NewGCM(block)
		if err != nil {
			return nil, fmt.Errorf("wire: key %d: %w", k.ID, err)
		}
		c.keys[i] = sealer{k.ID, aead}
	}
	return c, nil
}

// Encrypt finishes in place a datagram from Codec.Encode.
func (c *Cipher) Encrypt(datagram []byte, to addr.Locator) {
	datagram[2] = c.keys[0].id
	plain := datagram[headerSize : len(datagram)-tagSize]
	c.keys[0].aead.Seal(plain[:0], datagram[clearSize:headerSize], plain, c.associated(datagram, to))
}

// Decrypt readies a datagram for Codec.Decode, in place.
func (c *Cipher) Decrypt(datagram []byte, to addr.Locator) error {
	if len(datagram) < headerSize+senderSize+tagSize || len(datagram) > MaxDatagram {
		return ErrMalformed
	}
	if datagram[0] != Version {
		return ErrVersion
	}
	for _, k := range c.keys {
		if k.id != datagram[2] {
			continue
		}
		sealed := datagram[headerSize:]
		if _, err := k.aead.Open(sealed[:0], datagram[clearSize:headerSize], sealed, c.associated(datagram, to)); err != nil {
			break
		}
		return nil
	}
	return ErrUnauthenticated
}

func (c *Cipher) associated(header []byte, to addr.Locator) []byte {
	copy(c.extra[:], header[:clearSize])
	binary.BigEndian.PutUint64(c.extra[clearSize:], uint64(to))
	return c.extra[:]
}
