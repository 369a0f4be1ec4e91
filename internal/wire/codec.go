package wire

import (
	"io"
	"slices"

	"perch.example/perch/addr"
)

// Codec is all the parts of one node's envelope, for a caller that puts one message in each datagram. It is not
// safe for concurrent use.
type Codec struct {
	sealer *Sealer
	opener *Opener
	filter Filter
	writer Writer
	reader Reader
}

// NewCodec returns a codec that seals under the first key and opens under any of them.
func NewCodec(self addr.Locator, keys []Key, entropy io.Reader) (*Codec, error) {
	sealer, err := NewSealer(self, keys, entropy)
	if err != nil {
		return nil, err
	}
	return &Codec{sealer: sealer, opener: NewOpener(self, keys)}, nil
}

// Seal appends to buf the datagram that carries m to one node.
func (c *Codec) Seal(buf []byte, to addr.Locator, m Message) []byte {
	start := len(buf)
	var header [HeaderSize]byte
	buf = slices.Grow(c.writer.AppendRecord(append(buf, header[:]...), m), TagSize)
	return c.sealer.Seal(buf[:start], ChannelOf(to, m), buf[start+HeaderSize:])
}

// Open decrypts a datagram in place, and returns its first message, which is valid until the next call.
func (c *Codec) Open(datagram []byte) (from addr.Locator, m Message, err error) {
	d, err := c.opener.Open(datagram)
	if err != nil {
		return 0, nil, err
	}
	overtaken, err := c.filter.Admit(&d)
	if err != nil {
		return 0, nil, err
	}
	c.reader.Reset(&d, overtaken)
	m, err = c.reader.Next()
	return d.From, m, err
}
