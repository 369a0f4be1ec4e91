package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/flat"
)

const (
	// A datagram's number is four bits of its class and then a count within its channel. A key seals no more
	// datagrams than one channel can count, which is also as many bytes as TLS 1.3 allows one key.
	countBits = 28
	keyLife   = 1<<countBits - 1

	// maxChannels bounds a Sealer's counts, which it can forget only by changing its key.
	maxChannels = 1 << 18
	// keptKeys is how many senders' keys an Opener is sure to keep. Each takes about 800 bytes.
	keptKeys = 1 << 14
)

// The reasons that a datagram or a record is dropped.
var (
	ErrMalformed       = errors.New("malformed datagram")
	ErrVersion         = errors.New("datagram has an unknown format version")
	ErrUnauthenticated = errors.New("datagram is not sealed with a known key")
	ErrReplayed        = errors.New("datagram has come before, or is too late to tell")
	ErrUnknownType     = errors.New("message is of a type that this release does not know")
)

var errNoKey = errors.New("wire: no datagram key")

// Key is a secret that the whole fleet shares. Nothing is sealed with it, only with keys derived from it.
type Key struct {
	ID     uint8
	Secret [32]byte
}

// A keyName is the part of a header that names a derived key: key id, sender and salt.
type keyName [numberAt - keyAt]byte

func (k *Key) derive(name keyName) cipher.AEAD {
	secret := must(hkdf.Expand(sha256.New, k.Secret[:], "perch datagram 2"+string(name[:]), 32))
	return must(cipher.NewGCM(must(aes.NewCipher(secret))))
}

// must is for calls that fail only on a wrong size of key.
func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("wire: derive a key: %v", err))
	}
	return v
}

type nonce [12]byte

func (n *nonce) of(to addr.Locator, header []byte) []byte {
	binary.BigEndian.PutUint64(n[:], uint64(to)<<8|uint64(header[SteerAt]))
	copy(n[8:], header[numberAt:HeaderSize])
	return n[:]
}

// A Sealer seals datagrams under a key of its own, which it changes before that is worn. It is not safe for
// concurrent use: each thread that sends has one.
type Sealer struct {
	self    addr.Locator
	entropy io.Reader
	fleet   Key

	name   keyName
	aead   cipher.AEAD
	left   int                      // of the key's life
	counts flat.Map[uint64, uint32] // by all of the nonce but the count
	nonce  nonce
}

// NewSealer returns a sealer that derives its keys from the first of some. entropy gives the salts, and must not fail later.
func NewSealer(self addr.Locator, keys []Key, entropy io.Reader) (*Sealer, error) {
	if len(keys) == 0 {
		return nil, errNoKey
	}
	s := &Sealer{self: self, entropy: entropy, fleet: keys[0]}
	return s, s.rekey()
}

// SetKeys replaces the fleet's keys.
func (s *Sealer) SetKeys(keys []Key) error {
	if len(keys) == 0 {
		return errNoKey
	}
	if keys[0] != s.fleet {
		s.fleet, s.left = keys[0], 0
	}
	return nil
}

func (s *Sealer) rekey() error {
	c := coder{buf: append(s.name[:0], s.fleet.ID)}
	locator(&c, &s.self)
	if _, err := io.ReadFull(s.entropy, s.name[SaltAt-keyAt:]); err != nil {
		return fmt.Errorf("wire: draw a salt: %w", err)
	}
	s.aead, s.left, s.counts = s.fleet.derive(s.name), keyLife, flat.Map[uint64, uint32]{}
	return nil
}

// Seal appends to buf the datagram that carries records from a [Writer], and any zeros that follow them.
// records must not overlap buf's spare capacity, unless it starts HeaderSize bytes into that.
func (s *Sealer) Seal(buf []byte, ch Channel, records []byte) []byte {
	if s.left == 0 || s.counts.Len() == maxChannels {
		if err := s.rekey(); err != nil {
			panic(err)
		}
	}
	s.left--
	queue := ch.Class >> 4 // switches queue by the class's high bits
	series := uint64(ch.To)<<12 | uint64(ch.Steer)<<4 | uint64(queue)
	count := s.counts.Add(series)
	*count++

	start := len(buf)
	buf = append(append(buf, Version, byte(ch.Steer)), s.name[:]...)
	buf = binary.BigEndian.AppendUint32(buf, uint32(queue)<<countBits|*count)
	header := buf[start:]
	return s.aead.Seal(buf, s.nonce.of(ch.To, header), records, header)
}

// An Opener opens one node's datagrams. It keeps the keys of recent senders, and allocates only to derive
// another. It is not safe for concurrent use.
type Opener struct {
	self    addr.Locator
	fleet   []Key
	derived recent[derivedKey] // by the start of the salt
	nonce   nonce
}

type derivedKey struct {
	name keyName
	aead cipher.AEAD
}

// NewOpener returns an opener for keys derived from any of some.
func NewOpener(self addr.Locator, keys []Key) *Opener {
	o := &Opener{self: self}
	o.SetKeys(keys)
	return o
}

// SetKeys replaces the fleet's keys.
func (o *Opener) SetKeys(keys []Key) {
	if !slices.Equal(keys, o.fleet) {
		o.fleet, o.derived = slices.Clone(keys), recent[derivedKey]{}
	}
}

// Opened is an authentic datagram, which may yet be a replay.
type Opened struct {
	From    addr.Locator
	Steer   Steer
	series  uint64
	count   uint32
	records []byte
}

// AppendTo copies the datagram's content to the end of buf, which it then refers to.
func (d *Opened) AppendTo(buf []byte) []byte {
	buf = append(buf, d.records...)
	d.records = buf[len(buf)-len(d.records):]
	return buf
}

// Open decrypts a datagram in place.
func (o *Opener) Open(datagram []byte) (Opened, error) {
	if len(datagram) < Overhead || len(datagram) > MaxLongDatagram {
		return Opened{}, ErrMalformed
	}
	if datagram[0] != Version {
		return Opened{}, ErrVersion
	}
	header, sealed := datagram[:HeaderSize], datagram[HeaderSize:]
	name, salt := keyName(header[keyAt:]), binary.BigEndian.Uint64(header[SaltAt:])
	var aead cipher.AEAD
	k := o.derived.find(salt, keptKeys)
	known := k != nil && k.name == name
	if known {
		aead = k.aead
	} else {
		i := slices.IndexFunc(o.fleet, func(k Key) bool { return k.ID == header[keyAt] })
		if i < 0 {
			return Opened{}, ErrUnauthenticated
		}
		aead = o.fleet[i].derive(name)
	}
	records, err := aead.Open(sealed[:0], o.nonce.of(o.self, header), sealed, header)
	if err != nil {
		return Opened{}, ErrUnauthenticated
	}
	if !known { // only now, so that forgeries cannot push real senders out
		o.derived.put(salt, derivedKey{name, aead}, keptKeys)
	}
	number := binary.BigEndian.Uint32(header[numberAt:])
	d := Opened{From: SenderOf(header[:]), Steer: Steer(header[SteerAt]), count: number & keyLife, records: records}
	d.series = addr.Mix(salt, uint64(d.From)<<12|uint64(d.Steer)<<4|uint64(number>>countBits))
	return d, nil
}

// SenderOf returns the node that a sealed datagram claims to be from, or zero.
func SenderOf(datagram []byte) addr.Locator {
	if len(datagram) < HeaderSize {
		return 0
	}
	return addr.Locator(binary.BigEndian.Uint64(datagram[senderAt:]) >> 16)
}
