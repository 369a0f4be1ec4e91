package bypass

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"sync"
)

// A frame is a big-endian offset and length, and then so many bytes of the stream. On the socket those are sealed by AES-GCM,
// which also covers the header. An empty frame there asks for a receipt as soon as the stream has been read up to its offset.
const (
	headerSize, tagSize = 12, 16
	// maxFrame fits a processor's second cache.
	maxFrameBits = 18
	maxFrame     = 1 << maxFrameBits
	// window is how far the socket may run ahead of the target's reader. It bounds what each mover holds, and fills 25 Gbit/s over a
	// round trip of 2 ms.
	window = 8 << 20
)

type frame struct {
	offset uint64
	size   int
	// number is its place among the socket's frames.
	number uint64
	buffer []byte
}

// framePools has the frames that are not in use, by the power of two that their buffers have room for.
var framePools [maxFrameBits + 1]sync.Pool

func sizeClass(size int) int { return bits.Len(uint(max(size, 1) - 1)) }

// newFrame returns one that has its header, and room for its data and a tag.
func newFrame(offset uint64, size int) *frame {
	class := sizeClass(size)
	f, _ := framePools[class].Get().(*frame)
	if f == nil {
		f = &frame{buffer: make([]byte, headerSize+1<<class+tagSize)}
	}
	f.offset, f.size = offset, size
	appendHeader(f.buffer[:0], offset, size)
	return f
}

func appendHeader(b []byte, offset uint64, size int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, offset), uint32(size))
}

func (f *frame) free() { framePools[sizeClass(f.size)].Put(f) }

func (f *frame) end() uint64    { return f.offset + uint64(f.size) }
func (f *frame) header() []byte { return f.buffer[:headerSize] }
func (f *frame) data() []byte   { return f.buffer[headerSize : headerSize+f.size] }

// sealed returns all of a frame that is for the socket.
func (f *frame) sealed() []byte { return f.buffer[:headerSize+f.size+tagSize] }

// readFrame reads one whose data is followed by so many more bytes. It gives io.EOF only between frames.
func readFrame(from io.Reader, tag int) (*frame, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(from, header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[8:])
	if size > maxFrame {
		return nil, fmt.Errorf("%w: a frame has %d bytes", errGarbled, size)
	}
	f := newFrame(binary.BigEndian.Uint64(header[:]), int(size))
	_, err := io.ReadFull(from, f.buffer[headerSize:headerSize+f.size+tag])
	if errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	}
	return f, err
}

var errGarbled = errors.New("it has changed on its way between the movers")

// A receipt says how far the target has got. Each replaces those before it.
type receipt struct {
	// frames counts those that have arrived by the socket.
	frames uint64
	// taken is the offset up to which the stream has been read.
	taken uint64
}

const receiptSize = 16 + tagSize

// A sealer has one connection's key. A nonce is a direction and a message's number, so none can be repeated, dropped or reflected.
type sealer struct{ aead cipher.AEAD }

const toTarget, toSource = 0, 1

func newSealer(key []byte) (*sealer, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	return &sealer{aead}, err
}

func nonce(direction uint32, number uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(make([]byte, 0, 12), direction), number)
}

func (s *sealer) sealFrame(number, offset uint64, data []byte) *frame {
	f := newFrame(offset, len(data))
	f.number = number
	s.aead.Seal(f.data()[:0], nonce(toTarget, number), data, f.header())
	return f
}

// openFrame appends the data of a sealed frame to some bytes, which may be the empty start of that data.
func (s *sealer) openFrame(to []byte, f *frame) ([]byte, error) {
	return s.aead.Open(to, nonce(toTarget, f.number), f.sealed()[headerSize:], f.header())
}

func (s *sealer) sealReceipt(number uint64, r receipt) []byte {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, receiptSize), r.frames), r.taken)
	return s.aead.Seal(b[:0], nonce(toSource, number), b, nil)
}

func (s *sealer) readReceipt(from io.Reader, number uint64) (receipt, error) {
	b := make([]byte, receiptSize)
	if _, err := io.ReadFull(from, b); err != nil {
		return receipt{}, err
	}
	b, err := s.aead.Open(b[:0], nonce(toSource, number), b, nil)
	if err != nil {
		return receipt{}, err
	}
	return receipt{frames: binary.BigEndian.Uint64(b), taken: binary.BigEndian.Uint64(b[8:])}, nil
}
