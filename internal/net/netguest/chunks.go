package netguest

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// A mover's state is of unknown length and has more after it, so it travels in chunks. Each is a big-endian u32 and
// that many bytes, and the last is empty.

const maxChunk = 1 << 30

type chunkWriter struct{ to io.Writer }

func (w chunkWriter) Write(p []byte) (written int, err error) {
	for chunk := range slices.Chunk(p, maxChunk) {
		if _, err := w.to.Write(binary.BigEndian.AppendUint32(nil, uint32(len(chunk)))); err != nil {
			return written, err
		}
		n, err := w.to.Write(chunk)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func lastChunk() []byte { return make([]byte, 4) }

type chunkReader struct {
	from  io.Reader
	left  int
	ended bool
}

func (r *chunkReader) Read(p []byte) (n int, err error) {
	if r.left == 0 && !r.ended {
		var size [4]byte
		_, err = io.ReadFull(r.from, size[:])
		r.left = int(binary.BigEndian.Uint32(size[:]))
		r.ended = err == nil && r.left == 0
	}
	if r.ended {
		return 0, io.EOF
	}
	if err == nil {
		n, err = r.from.Read(p[:min(len(p), r.left)])
		r.left -= n
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// rest returns what follows the last chunk.
func (r *chunkReader) rest() ([]byte, error) {
	if _, err := io.Copy(io.Discard, r); err != nil {
		return nil, err
	}
	return io.ReadAll(r.from)
}
